//! Two proposals for one number, and how a council gives a round up.
//!
//! One member lies. It signs everything, and may keep its signature to itself, so an amendment can
//! be complete though no correct member knows. Anyone may hand what is complete to any shard. The last
//! shard may seem dead, and then the council goes on without it, and resumes it from a backup.

use stateright::{Model, Property};

use crate::{assert_breaks, assert_sound};

const AGREE: &str = "no two shards go on with different amendments under one number";
const NEVER_STUCK: &str = "the correct members can always finish a round, or open the next";

const SHARDS: usize = 3;
const LAST: usize = SHARDS - 1;
const THRESHOLD: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// A member signs once for each number, and that is all.
    NoGivingUp,
    /// A fence stands even against another shard's header.
    FenceIsFinal,
    /// A fence yields even to the header of a shard that it leaves out.
    HeedsTheLeftOut,
    /// It yields to the header of a shard that the first round's amendment adds.
    HeedsANewShard,
    /// The council's signatures on a fence open the next round.
    CouncilsWordAlone,
    /// So does one shard's header.
    OneShardsFence,
    /// Three of five members make a threshold.
    BareMajority,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Amendment {
    First,
    Rival,
    /// These two are of the second round.
    Second,
    ResumeLast,
}

impl Amendment {
    const ALL: [Self; 4] = [Self::First, Self::Rival, Self::Second, Self::ResumeLast];

    fn round(self) -> usize {
        usize::from(self >= Self::Second)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Fence {
    Whole,
    WithoutLast,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    /// By round.
    signed: [Option<Amendment>; 2],
    fence: Option<Fence>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    fence: Option<Fence>,
    executed: Option<Amendment>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// The correct ones, sorted, since they are alike.
    members: Vec<Member>,
    shards: [Shard; SHARDS],
}

impl State {
    fn is_complete(&self, has_signed: impl Fn(&Member) -> bool) -> bool {
        1 + self.members.iter().filter(|member| has_signed(member)).count() >= THRESHOLD
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Sign(usize, Amendment),
    SignFence(usize, Fence),
    Execute(usize, Amendment),
    ExecuteFence(usize, Fence),
    /// Executes what another shard's header shows it to have executed.
    Follow {
        shard: usize,
        other: usize,
    },
}

struct Council(Option<Flaw>);

impl Council {
    fn may_sign(&self, state: &State, amendment: Amendment) -> bool {
        let (needed, least) = match amendment {
            Amendment::First | Amendment::Rival => return true,
            Amendment::Second => (&state.shards[..], Fence::Whole),
            Amendment::ResumeLast => (&state.shards[..LAST], Fence::WithoutLast),
        };
        let is_fenced = |shard: &Shard| shard.fence >= Some(least);
        match self.0 {
            Some(Flaw::CouncilsWordAlone) => state.is_complete(|it| it.fence >= Some(least)),
            Some(Flaw::OneShardsFence) => needed.iter().any(is_fenced),
            _ => needed.iter().all(is_fenced),
        }
    }

    /// Takes the steps that need neither the liar nor the last shard, and sees where they lead.
    fn can_go_on(&self, state: &State) -> bool {
        let step = |state: State, action| self.next_state(&state, action).unwrap_or(state);
        let follows = [(0, 1), (1, 0)].map(|(shard, other)| Action::Follow { shard, other });
        // Each signature sorts the members anew, so each place is asked as often as there are members.
        let members = || (0..state.members.len()).flat_map(|_| 0..state.members.len());
        let signs = members().map(|member| Action::SignFence(member, Fence::WithoutLast));
        let fences = (0..LAST).map(|shard| Action::ExecuteFence(shard, Fence::WithoutLast));
        let end = follows.into_iter().chain(signs).chain(fences).fold(state.clone(), step);
        let is_open =
            |it| end.members.iter().all(|member| member.signed[0].is_none_or(|s| s == it));
        let is_unfenced = end.shards.iter().all(|shard| shard.fence.is_none());
        end.shards[..LAST].iter().all(|shard| shard.executed.is_some())
            || self.may_sign(&end, Amendment::ResumeLast)
            || (is_unfenced && (is_open(Amendment::First) || is_open(Amendment::Rival)))
    }
}

impl Model for Council {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let correct = if self.0 == Some(Flaw::BareMajority) { 4 } else { 3 };
        vec![State { members: vec![Member::default(); correct], shards: Default::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let fences = [Fence::Whole, Fence::WithoutLast];
        for member in 0..state.members.len() {
            actions.extend(Amendment::ALL.map(|it| Action::Sign(member, it)));
            actions.extend(fences.map(|it| Action::SignFence(member, it)));
        }
        for shard in 0..SHARDS {
            actions.extend(Amendment::ALL.map(|it| Action::Execute(shard, it)));
            actions.extend(fences.map(|it| Action::ExecuteFence(shard, it)));
            actions.extend((0..SHARDS).map(|other| Action::Follow { shard, other }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let is_allowed = match action {
            Action::Sign(member, amendment) => {
                next.members[member].signed[amendment.round()].replace(amendment).is_none()
                    && self.may_sign(state, amendment)
            }
            Action::SignFence(member, fence) => {
                next.members[member].fence.replace(fence) < Some(fence)
                    && self.0 != Some(Flaw::NoGivingUp)
            }
            Action::Execute(shard, amendment) => {
                next.shards[shard].executed.replace(amendment).is_none()
                    && (amendment.round() == 1
                        || state.shards[shard].fence.is_none()
                        || self.0 == Some(Flaw::HeedsANewShard))
                    && state.is_complete(|it| it.signed[amendment.round()] == Some(amendment))
            }
            Action::ExecuteFence(shard, fence) => {
                next.shards[shard].fence.replace(fence) < Some(fence)
                    && state.shards[shard].executed.is_none()
                    && state.is_complete(|it| it.fence >= Some(fence))
            }
            Action::Follow { shard, other } => {
                let is_left_out = other == LAST
                    && state.shards[shard].fence == Some(Fence::WithoutLast)
                    && self.0 != Some(Flaw::HeedsTheLeftOut);
                next.shards[shard].executed.replace(state.shards[other].executed?).is_none()
                    && !is_left_out
                    && (self.0 != Some(Flaw::FenceIsFinal) || state.shards[shard].fence.is_none())
            }
        };
        next.members.sort_unstable();
        is_allowed.then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // A resume voids whatever its shard had executed.
            Property::always(AGREE, |_, state: &State| {
                let [a, b, last] = state.shards.map(|shard| shard.executed);
                let agree = |a: Option<_>, b| a.zip(b).is_none_or(|(a, b)| a == b);
                let suits = |it| it == Some(Amendment::ResumeLast) || agree(it, last);
                agree(a, b) && suits(a) && suits(b)
            }),
            Property::always(NEVER_STUCK, Self::can_go_on),
            Property::sometimes("a second round is executed everywhere", |_, state: &State| {
                state.shards.iter().all(|shard| shard.executed == Some(Amendment::Second))
            }),
            Property::sometimes("a resume voids a first round", |_, state: &State| {
                let [a, _, last] = state.shards.map(|shard| shard.executed);
                (a, last) == (Some(Amendment::ResumeLast), Some(Amendment::First))
            }),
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
    use Flaw::{BareMajority, CouncilsWordAlone, HeedsANewShard, HeedsTheLeftOut, OneShardsFence};
    for flaw in [HeedsTheLeftOut, HeedsANewShard, CouncilsWordAlone, OneShardsFence, BareMajority] {
        assert_breaks(Council(Some(flaw)), AGREE);
    }
}
