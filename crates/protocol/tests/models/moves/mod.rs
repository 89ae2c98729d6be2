//! Moving a cooperative from one shard to another while transfers name it.
//!
//! A shard is one correct state machine, so liars and crashes appear only as delay. Streams keep their order, and a message
//! is taken only in its sender's epoch or later. The cooperative `c` begins on shard 0, and each move takes it to the other
//! of shards 0 and 1. The cooperatives `s`, `d`, `h` and `p` stay on shards 0 to 3.
//!
//! `transfers.rs` is the commit protocol, and `pausing.rs` the move. The copy is only what the handover carries.

mod pausing;
mod transfers;

use std::collections::VecDeque;

use stateright::{Model, Property};

use self::transfers::{Transfer, Yes};
use crate::{assert_breaks, assert_sound};

const ONE_SERVER: &str = "only the shard that serves the cooperative uses its state";
const ONE_PLACEMENT: &str = "all shards record a transfer under one placement";
const ONCE: &str = "no leg applies twice";
const AGREE: &str = "no two shards execute different amendments under one number";
const WHOLE: &str = "in the end nothing waits, and each transfer has a receipt or has not applied";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// The handover lacks the ids that the cooperative has used.
    IdsStayBehind,
    /// A shard answers without the other shards' markers.
    NoWaitForMessages,
    /// A marker may overtake a pledge.
    NoWaitForPledges,
    PledgesGoOn,
    /// An answer or a marker counts for any try.
    UnnumberedTries,
    /// A shard that has answered leaves the pause by its own clock.
    AHomeTimesOut,
    AnyShardMayBeFirst,
    NoWaitForTheArrival,
    /// A shard executes a fence while its answer stands.
    FencesAfterAnswering,
    AnswersAfterFencing,
    /// A shard notices a move only by executing it, which one that is resumed does not.
    FollowsOnlyTheStep,
}

/// An amendment that some shard has executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Law {
    Move,
    /// Any other amendment, which took a move's number.
    Rival,
    Halt(usize),
    Resume(usize),
}

/// An epoch, and a count within it.
type Try = (u8, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Message {
    Credit(Yes),
    Prepare(Yes),
    Draw(u8),
    Vote(u8, bool),
    Pledge(u8),
    Release(u8),
    Decision(u8, bool),
    Pause(Try),
    Flushed(Try),
    Quiet(Try),
    Go(Try),
    Handover(Book),
    Arrived,
}

/// The state of `c`, with a bit for each transfer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Book {
    ids: u8,
    entries: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    epoch: u8,
    has_fence: bool,
    pause: Option<Try>,
    has_flushed: bool,
    has_answered: bool,
    /// The latest marker of each shard.
    markers: [Option<Try>; 4],
    /// The shards whose answers it has as the source.
    answers: u8,
    is_awaiting: bool,
    /// It has this while it serves `c`.
    book: Option<Book>,
    /// Of its other cooperative.
    ids: u8,
    previewed: u8,
    /// By transfer, the shards whose votes it lacks, and where `c` was at the start.
    undecided: [Option<(u8, u8)>; 2],
    promises: Vec<Yes>,
    pledges: Vec<Yes>,
}

/// What has become of one transfer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Fate {
    /// The cooperatives whose legs have applied.
    applied: u8,
    /// The shards that have recorded it.
    recorded: u8,
    /// Where `c` was for them, and how many shards they say that it has.
    under: Option<(usize, u8)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    shards: Vec<Shard>,
    /// By sender and then receiver. Each message has its sender's epoch.
    streams: Vec<VecDeque<(u8, Message)>>,
    laws: Vec<Law>,
    /// A bit for each number whose first round is a signed move.
    signed: u8,
    tries: u8,
    fates: [Fate; 2],
    harm: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Take { from: usize, to: usize },
    Start { transfer: u8, is_covered: bool, at: usize },
    Pledge { transfer: u8, at: usize },
    TimeOut { transfer: u8, at: usize },
    SignMove,
    BeginTry(usize),
    Flush(usize),
    Answer(usize),
    CallOff(usize),
    LeavePause(usize),
    ExecuteMove(usize),
    Fence(usize),
    Enact(Law),
    Follow(usize),
}

#[derive(Clone)]
struct Moves {
    shards: usize,
    transfers: Vec<Transfer>,
    moves: u32,
    tries: u8,
    /// Whether the source's deadline may pass, and a home's.
    has_timeouts: bool,
    gives_up: bool,
    /// The shard that may be lost, halted and resumed. Its backup has all that other shards have seen of it.
    lost: Option<usize>,
    flaw: Option<Flaw>,
}

impl Moves {
    /// One move in one try, among three shards. `"h+d>c"` is a transfer that `h` submits, `d` co-pays and `c` receives.
    fn among(transfers: &[&str]) -> Self {
        Self {
            shards: 3,
            transfers: transfers.iter().map(|it| Transfer::parse(it)).collect(),
            moves: 1,
            tries: 1,
            has_timeouts: false,
            gives_up: false,
            lost: None,
            flaw: None,
        }
    }

    fn retried(self) -> Self {
        Self { tries: 2, has_timeouts: true, ..self }
    }

    fn and_back(self) -> Self {
        Self { moves: 2, tries: 2, ..self }
    }

    fn given_up(self) -> Self {
        Self { gives_up: true, ..self }
    }

    fn losing(self, shard: usize) -> Self {
        Self { gives_up: true, lost: Some(shard), ..self }
    }

    fn with(self, flaw: Flaw) -> Self {
        Self { flaw: Some(flaw), ..self }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_whole(&self, state: &State) -> bool {
        let mut actions = Vec::new();
        self.actions(state, &mut actions);
        let is_idle = |it: &Shard| {
            (it.promises.len(), it.pledges.len(), it.pause, it.is_awaiting) == (0, 0, None, false)
        };
        let book = state.shards[state.place(state.laws.len() as u8)].book;
        !actions.is_empty()
            || state.harm.is_some()
            || (state.shards.iter().all(is_idle)
                && state.streams.iter().all(VecDeque::is_empty)
                && book.is_some_and(|book| self.are_settled(state, book)))
    }
}

impl State {
    /// The shard of `c` in an epoch.
    fn place(&self, epoch: u8) -> usize {
        self.laws[..epoch.into()].iter().filter(|&&it| it == Law::Move).count() % 2
    }

    /// Where a shard takes it to be.
    fn place_for(&self, shard: usize) -> usize {
        self.place(self.shards[shard].epoch)
    }

    fn stream(&mut self, from: usize, to: usize) -> &mut VecDeque<(u8, Message)> {
        &mut self.streams[from * self.shards.len() + to]
    }

    fn send(&mut self, from: usize, to: usize, message: Message) {
        let epoch = self.shards[from].epoch;
        self.stream(from, to).push_back((epoch, message));
    }

    fn tell_all(&mut self, from: usize, message: Message) {
        (0..self.shards.len()).filter(|&to| to != from).for_each(|to| self.send(from, to, message));
    }

    fn is_halted_in(&self, shard: usize, epoch: u8) -> bool {
        self.laws[..epoch.into()].last() == Some(&Law::Halt(shard))
    }

    fn is_running(&self, shard: usize) -> bool {
        !self.is_halted_in(shard, self.laws.len() as u8)
    }
}

impl Model for Moves {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut shards = vec![Shard::default(); self.shards];
        shards[0].book = Some(Book::default());
        let streams = vec![VecDeque::new(); self.shards * self.shards];
        let (laws, fates) = Default::default();
        vec![State { shards, streams, laws, signed: 0, tries: 0, fates, harm: None }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.harm.is_some() {
            return;
        }
        for to in (0..self.shards).filter(|&it| state.is_running(it)) {
            let epoch = state.shards[to].epoch;
            for from in (0..self.shards).filter(|&it| !state.is_halted_in(it, epoch)) {
                if state.streams[from * self.shards + to].front().is_some_and(|it| it.0 <= epoch) {
                    actions.push(Action::Take { from, to });
                }
            }
            self.steps_of_transfers(state, to, actions);
            self.steps_of_a_move(state, to, actions);
        }
        self.steps_of_the_council(state, actions);
        // The ledger sends these as soon as it can, and sending one later would only delay it.
        let is_prompt = |it: &&Action| matches!(it, Action::Flush(_) | Action::Answer(_));
        if let Some(&prompt) = actions.iter().find(is_prompt) {
            *actions = vec![prompt];
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Take { from, to } => {
                let (_, message) = next.stream(from, to).pop_front()?;
                self.take_of_a_transfer(&mut next, from, to, message);
                self.take_of_a_move(&mut next, from, to, message);
            }
            Action::Start { transfer, is_covered, at } => {
                self.start(&mut next, at, transfer, is_covered)
            }
            Action::Pledge { transfer, at } => self.pledge(&mut next, at, transfer),
            Action::TimeOut { transfer, at } => self.decide(&mut next, at, transfer, false),
            _ => self.advance_move(&mut next, action),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_SERVER, |_, it: &State| it.harm != Some(ONE_SERVER)),
            Property::always(ONE_PLACEMENT, |_, it: &State| it.harm != Some(ONE_PLACEMENT)),
            Property::always(ONCE, |_, it: &State| it.harm != Some(ONCE)),
            Property::always(AGREE, |_, it: &State| it.harm != Some(AGREE)),
            Property::always(WHOLE, Self::is_whole),
            Property::sometimes(
                "every move is made, and every transfer",
                |it: &Self, state: &State| {
                    state.laws.iter().filter(|&&law| law == Law::Move).count() == it.moves as usize
                        && state.fates[..it.transfers.len()].iter().all(|fate| fate.applied > 0)
                },
            ),
            Property::sometimes(
                "a signed move gives way to another amendment",
                |it: &Self, state: &State| {
                    let is_other = |law: &Law| matches!(law, Law::Rival | Law::Halt(_));
                    !it.gives_up
                        || (state.signed & 1 == 1 && state.laws.first().is_some_and(is_other))
                },
            ),
            Property::sometimes("a resumed shard skips a move", |it: &Self, state: &State| {
                let is_behind = |shard: usize| {
                    state.laws == [Law::Move, Law::Halt(shard)] && state.shards[shard].epoch == 0
                };
                it.lost.is_none_or(|shard| shard == 0 || is_behind(shard))
            }),
        ]
    }
}

#[test]
fn transfers_survive_a_move_that_may_take_two_tries() {
    ["h>c", "c>d", "c+h>s"].into_iter().for_each(|it| assert_sound(Moves::among(&[it]).retried()));
}

#[test]
fn so_does_one_whose_pledge_comes_from_a_fourth_shard() {
    assert_sound(Moves { shards: 4, ..Moves::among(&["h+p>cd"]) });
}

#[test]
fn concurrent_transfers_survive_a_move() {
    for pair in [["h>c", "c>d"], ["c+h>s", "d>c"], ["h+c>d", "s+h>c"]] {
        assert_sound(Moves::among(&pair));
    }
}

#[test]
fn transfers_survive_a_move_there_and_back() {
    for kind in ["h>c", "c>d", "d>c", "c>s", "h+d>c", "c+h>s", "h+c>d", "s+h>c"] {
        assert_sound(Moves::among(&[kind]).and_back());
    }
    assert_sound(Moves::among(&["h+c>d", "c>s"]).and_back());
}

#[test]
fn any_one_shards_fence_gives_a_move_up() {
    assert_sound(Moves { has_timeouts: true, ..Moves::among(&["c>d"]).given_up() });
    assert_sound(Moves::among(&["h+c>d"]).given_up());
}

#[test]
fn each_shard_can_be_lost_and_resumed_at_any_point() {
    for shard in 0..3 {
        assert_sound(Moves::among(&["h>c"]).losing(shard));
    }
}

#[test]
fn any_weaker_rule_does_harm() {
    use Flaw::*;
    let among = |kind| Moves::among(&[kind]);
    for (model, flaw, invariant) in [
        (among("c>d"), IdsStayBehind, ONCE),
        (among("c>d"), NoWaitForMessages, ONE_PLACEMENT),
        (Moves { shards: 4, ..among("h+p>cd") }, NoWaitForPledges, ONE_PLACEMENT),
        (among("s+h>c"), PledgesGoOn, ONE_PLACEMENT),
        (among("h>c").retried(), UnnumberedTries, ONE_SERVER),
        (among("h>c"), AHomeTimesOut, ONE_SERVER),
        (among("c>d"), AnyShardMayBeFirst, ONE_PLACEMENT),
        (among("h>c"), NoWaitForTheArrival, ONE_SERVER),
        (among("h>c").given_up(), FencesAfterAnswering, AGREE),
        (among("h>c").given_up(), AnswersAfterFencing, AGREE),
        (among("h>c").losing(2), FollowsOnlyTheStep, ONE_SERVER),
    ] {
        assert_breaks(model.with(flaw), invariant);
    }
}
