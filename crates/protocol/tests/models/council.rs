//! Rival proposals for one number, and how a council gives a round up.
//!
//! One member lies. It signs everything, and may keep its signature to itself, so a motion can
//! be complete though no correct member knows. Anyone may hand what is complete to any shard. The last
//! shard may seem dead, and then the council gives rounds up without it. It may come back at any time.

use stateright::{Model, Property};

use crate::{assert_breaks, assert_sound};

const AGREE: &str = "no two shards execute different amendments under one number";
const NEVER_STUCK: &str =
    "with every shard, the correct members can finish a round or open the next";
const SURVIVES_A_LOSS: &str = "they can without the last shard too, unless the round is contested";

const SHARDS: usize = 3;
const LAST: usize = SHARDS - 1;
const ROUNDS: usize = 3;
const THRESHOLD: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// A member signs once for each number, and that is all.
    NoGivingUp,
    /// A fence stands even against another shard's header.
    FenceIsFinal,
    /// A member signs both a round's amendment and a fence of that round which leaves a shard out.
    SignsBoth,
    /// A shard's fence goes on leaving a shard out in later rounds.
    KeepsTheList,
    /// A fence yields to the header of a shard that the amendment itself adds.
    HeedsANewShard,
    /// The council's signatures on a plain fence open the next round.
    CouncilsWordAlone,
    /// So does one shard's header.
    OneShardsFence,
    /// Three of five members make a threshold.
    BareMajority,
}

/// A correct member signs one of these in each round. It signs any plain fence of an open round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Motion {
    Amendment,
    Rival,
    FenceWithoutLast,
}

const AMENDMENTS: [Motion; 2] = [Motion::Amendment, Motion::Rival];

/// Of two fences, a shard keeps the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Fence {
    round: usize,
    leaves_out: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    fence: Option<Fence>,
    executed: Option<(usize, Motion)>,
}

impl Shard {
    fn bars(&self, round: usize) -> bool {
        self.fence.is_some_and(|it| it.round >= round)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// What each correct member has signed, by round. They are sorted, since they are alike.
    members: Vec<[Option<Motion>; ROUNDS]>,
    shards: [Shard; SHARDS],
}

impl State {
    fn is_complete(&self, round: usize, motion: Motion) -> bool {
        1 + self.members.iter().filter(|it| it[round] == Some(motion)).count() >= THRESHOLD
    }

    /// Whether the correct members could complete it by themselves.
    fn is_within_reach(&self, round: usize, motion: Motion) -> bool {
        let could_sign =
            |it: &&[Option<Motion>; ROUNDS]| it[round].is_none() || it[round] == Some(motion);
        self.members.iter().filter(could_sign).count() >= THRESHOLD
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Sign {
        member: usize,
        round: usize,
        motion: Motion,
    },
    Execute {
        shard: usize,
        round: usize,
        motion: Motion,
    },
    ExecuteFence(usize, Fence),
    /// Executes what another shard's header shows it to have executed.
    Follow {
        shard: usize,
        other: usize,
    },
}

struct Council(Option<Flaw>);

impl Council {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    /// Whether the shards' headers prove that the round before has been given up.
    fn is_open(&self, state: &State, round: usize) -> bool {
        let Some(last) = round.checked_sub(1) else { return true };
        let is_proof = |it: &Shard| it.fence >= Some(Fence { round: last, leaves_out: true });
        state.shards.iter().any(is_proof)
            || match self.0 {
                Some(Flaw::CouncilsWordAlone) => true,
                Some(Flaw::OneShardsFence) => state.shards.iter().any(|it| it.bars(last)),
                _ => state.shards.iter().all(|it| it.bars(last)),
            }
    }

    fn latest_round(&self, state: &State) -> usize {
        (0..=ROUNDS).rfind(|&it| self.is_open(state, it)).expect("the first is open")
    }

    /// Whether steps that need only correct members and the first `shards` lead to an amendment, or to the next round.
    fn can_go_on(&self, state: &State, shards: usize) -> bool {
        let (round, live) = (self.latest_round(state), &state.shards[..shards]);
        let after = |actions: Vec<Action>| {
            let step = |state: State, action| self.next_state(&state, action).unwrap_or(state);
            actions.into_iter().fold(state.clone(), step)
        };
        if let Some(other) = live.iter().position(|it| it.executed.is_some()) {
            let end = after((0..shards).map(|shard| Action::Follow { shard, other }).collect());
            return end.shards[..shards].iter().all(|it| it.executed.is_some());
        } else if round == ROUNDS {
            return true;
        }
        let plain = Fence { round, leaves_out: false };
        let fenced = after((0..shards).map(|it| Action::ExecuteFence(it, plain)).collect());
        let is_unfenced = live.iter().any(|it| !it.bars(round));
        self.is_open(&fenced, round + 1)
            || (is_unfenced && AMENDMENTS.iter().any(|&it| state.is_within_reach(round, it)))
            || (!self.has(Flaw::NoGivingUp)
                && state.is_within_reach(round, Motion::FenceWithoutLast))
    }

    /// Whether correct members have signed rivals in the latest round, or an amendment that every other shard bars.
    fn is_contested(&self, state: &State) -> bool {
        let round = self.latest_round(state);
        let signed = Vec::from_iter(state.members.iter().filter_map(|it| *it.get(round)?));
        let is_barred = state.shards[..LAST].iter().all(|it| it.bars(round));
        signed.iter().any(|&it| it != signed[0] || (is_barred && AMENDMENTS.contains(&it)))
    }
}

impl Model for Council {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let correct = if self.has(Flaw::BareMajority) { 4 } else { 3 };
        vec![State { members: vec![[None; ROUNDS]; correct], shards: Default::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for round in (0..ROUNDS).filter(|&it| self.is_open(state, it)) {
            for member in 0..state.members.len() {
                let motions = AMENDMENTS.into_iter().chain([Motion::FenceWithoutLast]);
                actions.extend(motions.map(|motion| Action::Sign { member, round, motion }));
            }
            for shard in 0..SHARDS {
                actions.extend(AMENDMENTS.map(|motion| Action::Execute { shard, round, motion }));
                let fences = [false, true].map(|leaves_out| Fence { round, leaves_out });
                actions.extend(fences.map(|it| Action::ExecuteFence(shard, it)));
            }
        }
        for shard in 0..SHARDS {
            actions.extend((0..SHARDS).map(|other| Action::Follow { shard, other }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let is_allowed = match action {
            Action::Sign { member, round, motion } => {
                next.members[member][round].replace(motion).is_none()
            }
            Action::Execute { shard, round, motion } => {
                next.shards[shard].executed.replace((round, motion)).is_none()
                    && (!state.shards[shard].bars(round) || self.has(Flaw::HeedsANewShard))
                    && state.is_complete(round, motion)
            }
            Action::ExecuteFence(shard, fence) => {
                let Shard { fence: earlier, executed } = state.shards[shard];
                let leaves_out = fence.leaves_out
                    || (self.has(Flaw::KeepsTheList) && earlier.is_some_and(|it| it.leaves_out));
                next.shards[shard].fence = Some(Fence { leaves_out, ..fence });
                let is_signed = !fence.leaves_out
                    || self.has(Flaw::SignsBoth)
                    || state.is_complete(fence.round, Motion::FenceWithoutLast);
                earlier < Some(fence)
                    && executed.is_none()
                    && is_signed
                    && !self.has(Flaw::NoGivingUp)
            }
            Action::Follow { shard, other } => {
                let (own, executed @ (round, _)) =
                    (state.shards[shard], state.shards[other].executed?);
                let is_unheeded = other == LAST && own.fence.is_some_and(|it| it.leaves_out);
                next.shards[shard].executed.replace(executed).is_none()
                    && !(own.bars(round) && (is_unheeded || self.has(Flaw::FenceIsFinal)))
            }
        };
        next.members.sort_unstable();
        is_allowed.then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREE, |_, state: &State| {
                let executed = Vec::from_iter(state.shards.iter().filter_map(|it| it.executed));
                executed.iter().all(|&it| it == executed[0])
            }),
            Property::always(NEVER_STUCK, |it: &Self, state| it.can_go_on(state, SHARDS)),
            Property::always(SURVIVES_A_LOSS, |it: &Self, state| {
                it.can_go_on(state, LAST) || it.is_contested(state)
            }),
            Property::sometimes("only a resume of every shard is left", |it: &Self, state| {
                !it.can_go_on(state, LAST)
            }),
            Property::sometimes(
                "a shard that missed every fence executes the last round's amendment",
                |_, state: &State| {
                    let Shard { fence, executed } = state.shards[LAST];
                    fence.is_none() && executed.is_some_and(|(round, _)| round == ROUNDS - 1)
                },
            ),
        ]
    }
}

#[test]
fn a_round_that_the_shards_have_fenced_can_be_given_up() {
    assert_sound(Council(None));
}

#[test]
fn a_council_that_cannot_give_a_round_up_can_be_stuck_for_ever() {
    assert_breaks(Council(Some(Flaw::NoGivingUp)), NEVER_STUCK);
}

#[test]
fn so_can_a_shard_whose_fence_lost_a_race_with_the_amendment() {
    assert_breaks(Council(Some(Flaw::FenceIsFinal)), NEVER_STUCK);
}

#[test]
fn any_weaker_rule_lets_shards_disagree() {
    use Flaw::*;
    for flaw in
        [SignsBoth, KeepsTheList, HeedsANewShard, CouncilsWordAlone, OneShardsFence, BareMajority]
    {
        assert_breaks(Council(Some(flaw)), AGREE);
    }
}
