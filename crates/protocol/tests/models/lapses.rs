//! An attempt that lapses, and the caller who must not be led to pay twice.
//!
//! A caller wants one payment. Its first key goes to two gateways, which make attempts with
//! different deadlines. Anyone may hold a frame back, and put it in any later block. There are four
//! leaders, of which one lies, so two witness a time. A liar signs any lapse, so one correct replica's
//! word makes a quorum's, and that replica may be at any final block.

use stateright::{Model, Property};

use crate::{assert_breaks, assert_sound};

const TRUE_LAPSE: &str = "no attempt that has lapsed ever starts";
const PAYS_ONCE: &str = "the caller pays at most once";
const NOT_EARLY: &str = "no attempt lapses before its time has truly come";

/// The deadline of each gateway's attempt.
const START_BY: [u8; 2] = [0, 1];
const END_OF_TIME: u8 = 2;
const LIAR: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// Deadlines go by the date, which can step back.
    ByTheDate,
    /// They go by the latest time that any one leader has claimed.
    OneLeadersWord,
    /// A replica signs once the clock has reached the deadline, and not passed it.
    OffByOne,
    /// It signs from a block that is only notarized.
    Speculative,
    /// It takes an id with no decision yet for an unused one.
    UndecidedIsUnused,
    /// The gateway calls a lapse a final no.
    FinalNo,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Id {
    #[default]
    Fresh,
    /// It waits for another shard's vote on the attempt with this deadline.
    Undecided(u8),
    Committed(u8),
    Withdrawn,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Ledger {
    claims: [u8; 4],
    clock: u8,
    id: Id,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    true_time: u8,
    tip: Ledger,
    /// A child of the tip that is notarized, and may yet be dropped.
    draft: Option<Ledger>,
    /// The latest deadline that a lapse has been signed for. A signature lasts, so this covers replicas that lag.
    lapsed_until: Option<u8>,
    has_paid_by_new_key: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Input {
    Nothing,
    Attempt { start_by: u8 },
    Withdrawal,
    Vote,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Tick,
    Propose { leader: usize, claim: u8, input: Input },
    Finalize,
    SignLapse { until: u8 },
    PayByNewKey,
}

struct Lapses(Option<Flaw>);

impl Lapses {
    fn execute(&self, mut ledger: Ledger, leader: usize, claim: u8, input: Input) -> Ledger {
        ledger.claims[leader] = claim.max(ledger.claims[leader]);
        let mut claims = ledger.claims;
        claims.sort_unstable();
        ledger.clock = match self.0 {
            Some(Flaw::ByTheDate) => claim,
            Some(Flaw::OneLeadersWord) => claims[3],
            _ => claims[2],
        };
        ledger.id = match (ledger.id, input) {
            (Id::Fresh, Input::Attempt { start_by }) if ledger.clock <= start_by => {
                Id::Undecided(start_by)
            }
            (Id::Fresh, Input::Withdrawal) => Id::Withdrawn,
            (Id::Undecided(start_by), Input::Vote) => Id::Committed(start_by),
            (unchanged, _) => unchanged,
        };
        ledger
    }

    fn may_sign(&self, state: &State, until: u8) -> bool {
        let seen = state.draft.filter(|_| self.0 == Some(Flaw::Speculative)).unwrap_or(state.tip);
        let is_unused = match seen.id {
            Id::Fresh => true,
            Id::Undecided(_) => self.0 == Some(Flaw::UndecidedIsUnused),
            Id::Committed(_) | Id::Withdrawn => false,
        };
        is_unused && seen.clock + u8::from(self.0 == Some(Flaw::OffByOne)) > until
    }
}

impl Model for Lapses {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Tick, Action::Finalize, Action::PayByNewKey]);
        actions.extend(START_BY.map(|until| Action::SignLapse { until }));
        let attempts = START_BY.map(|start_by| Input::Attempt { start_by });
        for input in [Input::Nothing, Input::Withdrawal, Input::Vote].into_iter().chain(attempts) {
            for leader in 0..=LIAR {
                // A correct leader's clock may be slow, or be put back.
                let latest = if leader == LIAR { END_OF_TIME } else { state.true_time };
                actions.extend((0..=latest).map(|claim| Action::Propose { leader, claim, input }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Tick => next.true_time = END_OF_TIME.min(state.true_time + 1),
            Action::Propose { leader, claim, input } => {
                next.draft = Some(self.execute(state.tip, leader, claim, input));
            }
            Action::Finalize => next.tip = next.draft.take()?,
            Action::SignLapse { until } => {
                let signed = self.may_sign(state, until).then_some(until)?;
                next.lapsed_until = state.lapsed_until.max(Some(signed));
            }
            Action::PayByNewKey => {
                let is_misled = self.0 == Some(Flaw::FinalNo) && state.lapsed_until.is_some();
                next.has_paid_by_new_key |= state.tip.id == Id::Withdrawn || is_misled;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TRUE_LAPSE, |_, state: &State| match state.tip.id {
                Id::Undecided(start_by) | Id::Committed(start_by) => {
                    Some(start_by) > state.lapsed_until
                }
                Id::Fresh | Id::Withdrawn => true,
            }),
            Property::always(PAYS_ONCE, |_, state: &State| {
                !(state.has_paid_by_new_key && matches!(state.tip.id, Id::Committed(_)))
            }),
            Property::always(NOT_EARLY, |_, state: &State| {
                state.lapsed_until < Some(state.true_time)
            }),
            Property::always("three correct blocks end every wait", |model, state: &State| {
                let lead = |tip, leader| model.execute(tip, leader, END_OF_TIME, Input::Vote);
                let end = State { tip: (0..LIAR).fold(state.tip, lead), ..State::default() };
                matches!(end.tip.id, Id::Committed(_) | Id::Withdrawn)
                    || START_BY.iter().all(|&until| model.may_sign(&end, until))
            }),
            Property::sometimes("a key commits after a lapse", |_, state: &State| {
                state.lapsed_until.is_some() && matches!(state.tip.id, Id::Committed(_))
            }),
            Property::sometimes(
                "a withdrawal frees the caller after a lapse",
                |_, state: &State| state.lapsed_until.is_some() && state.has_paid_by_new_key,
            ),
        ]
    }
}

#[test]
fn a_lapse_is_true_for_good_and_leads_nobody_to_pay_twice() {
    assert_sound(Lapses(None));
}

#[test]
fn each_rule_of_signing_a_lapse_is_needed() {
    for flaw in [Flaw::ByTheDate, Flaw::OffByOne, Flaw::Speculative, Flaw::UndecidedIsUnused] {
        assert_breaks(Lapses(Some(flaw)), TRUE_LAPSE);
    }
}

#[test]
fn one_leaders_word_for_the_time_lets_a_liar_make_attempts_lapse() {
    assert_breaks(Lapses(Some(Flaw::OneLeadersWord)), NOT_EARLY);
}

#[test]
fn a_lapse_that_is_called_a_final_no_pays_twice() {
    assert_breaks(Lapses(Some(Flaw::FinalNo)), PAYS_ONCE);
}
