//! A reservation's end: two requests of the payee's shard race each other, and the deadline at the payer's.
//!
//! Streams deliver once and in order, at any time. The payee's shard is home to both requests, and may
//! give up on a vote at any time.

use std::collections::VecDeque;

use stateright::{Model, Property};

use crate::{assert_breaks, assert_sound};

const ONE_END: &str = "it ends in at most one way";
const CONSERVED: &str =
    "once all has arrived, the payee has what the payer lost, and nothing is promised";

const RESERVED: u8 = 3;

/// What each request takes: part of it, all of it, and nothing, which is a rejection.
const AMOUNTS: [u8; 3] = [2, RESERVED, 0];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    LapsesWhilePromised,
    VotesWhilePromised,
    /// Any abort opens it again, even that of a request which was refused.
    AnyAbortReopens,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Reservation {
    #[default]
    Open,
    Promised(usize),
    Settled,
    Lapsed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Request {
    #[default]
    Unsent,
    Undecided,
    Committed,
    Aborted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum ToPayer {
    Prepare(usize),
    Commit(usize),
    Abort(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    reservation: Reservation,
    paid: u8,
    requests: [Request; AMOUNTS.len()],
    to_payer: VecDeque<ToPayer>,
    votes: VecDeque<(usize, bool)>,
}

impl State {
    fn committed(&self) -> impl Iterator<Item = u8> {
        let amounts = self.requests.iter().zip(AMOUNTS);
        amounts.filter(|(request, _)| **request == Request::Committed).map(|(_, amount)| amount)
    }

    fn decide(&mut self, request: usize, is_commit: bool) {
        if self.requests[request] == Request::Undecided {
            let (outcome, message) = match is_commit {
                true => (Request::Committed, ToPayer::Commit(request)),
                false => (Request::Aborted, ToPayer::Abort(request)),
            };
            self.requests[request] = outcome;
            self.to_payer.push_back(message);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Start(usize),
    GiveUp(usize),
    DeliverToPayer,
    DeliverVote,
    Deadline,
}

struct Reservations(Option<Flaw>);

impl Reservations {
    fn is_open(&self, state: &State, despite_a_promise: Flaw) -> bool {
        match state.reservation {
            Reservation::Open => true,
            Reservation::Promised(_) => self.0 == Some(despite_a_promise),
            Reservation::Settled | Reservation::Lapsed => false,
        }
    }

    fn deliver(&self, state: &mut State, message: ToPayer) {
        match (message, state.reservation) {
            (ToPayer::Prepare(request), _) => {
                let is_yes = self.is_open(state, Flaw::VotesWhilePromised);
                if is_yes {
                    state.reservation = Reservation::Promised(request);
                }
                state.votes.push_back((request, is_yes));
            }
            (ToPayer::Commit(request), Reservation::Promised(to)) if request == to => {
                (state.reservation, state.paid) = (Reservation::Settled, AMOUNTS[request]);
            }
            (ToPayer::Abort(request), Reservation::Promised(to))
                if request == to || self.0 == Some(Flaw::AnyAbortReopens) =>
            {
                state.reservation = Reservation::Open;
            }
            _ => {}
        }
    }
}

impl Model for Reservations {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::DeliverToPayer, Action::DeliverVote, Action::Deadline]);
        actions.extend((0..AMOUNTS.len()).flat_map(|it| [Action::Start(it), Action::GiveUp(it)]));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Start(request) if state.requests[request] == Request::Unsent => {
                next.requests[request] = Request::Undecided;
                next.to_payer.push_back(ToPayer::Prepare(request));
            }
            Action::GiveUp(request) => next.decide(request, false),
            Action::DeliverToPayer => {
                let message = next.to_payer.pop_front()?;
                self.deliver(&mut next, message);
            }
            Action::DeliverVote => {
                let (request, is_yes) = next.votes.pop_front()?;
                next.decide(request, is_yes);
            }
            Action::Deadline if self.is_open(state, Flaw::LapsesWhilePromised) => {
                next.reservation = Reservation::Lapsed;
            }
            Action::Start(_) | Action::Deadline => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_END, |_, state: &State| {
                state.committed().count() + usize::from(state.reservation == Reservation::Lapsed)
                    <= 1
            }),
            Property::always(CONSERVED, |_, state: &State| {
                let is_busy = !state.to_payer.is_empty() || !state.votes.is_empty();
                let is_promised = matches!(state.reservation, Reservation::Promised(_));
                is_busy || (state.committed().sum::<u8>() == state.paid && !is_promised)
            }),
            Property::sometimes("a second try is accepted in part", |_, state: &State| {
                state.paid == AMOUNTS[0] && state.requests[1] == Request::Aborted
            }),
            Property::sometimes("it lapses under a late acceptance", |_, state: &State| {
                state.reservation == Reservation::Lapsed && state.requests[1] == Request::Aborted
            }),
        ]
    }
}

#[test]
fn a_reservation_is_accepted_or_rejected_or_lapses_and_only_one_of_those() {
    assert_sound(Reservations(None));
}

#[test]
fn a_promise_must_stand_against_the_deadline_and_against_every_other_request() {
    for flaw in [Flaw::LapsesWhilePromised, Flaw::VotesWhilePromised, Flaw::AnyAbortReopens] {
        assert_breaks(Reservations(Some(flaw)), ONE_END);
    }
}
