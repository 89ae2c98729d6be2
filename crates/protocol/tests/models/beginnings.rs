//! The booked date of an empty shard that is given a cooperative, under any dates at all, in format 4.
//!
//! Two shards have cooperatives, and a third has none until the council admits one. Each makes blocks of any date, follows the
//! amendment when it likes, and takes the others' messages in any order. The auditor closes a period whenever it can.
//! The launch is left out: it only raises the booked date towards the own date, as any block here may.

use stateright::{Model, Property};

use crate::{assert_breaks, assert_sound};

const LAST_DATE: u8 = 5;
const LEAP: u8 = 2;
const EMPTY: usize = 2;

const CLOSED: &str = "the newcomer pays into no period that is over";
const OWN: &str = "no shard is booked beyond every date that it has had";

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    NobodyIsHeard,
    AnyWordWillDo,
    ToldDateIsTakenWhole,
}

struct Beginnings(Option<Flaw>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Shard {
    furthest: u8,
    booked: u8,
    has_followed: bool,
    /// What it has told the empty shard, until that is taken.
    telling: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    shards: [Shard; 3],
    is_admitted: bool,
    /// Every period before this is over for every cooperative.
    closed: u8,
    floor: Option<u8>,
    is_served: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Admit,
    /// A block of a shard, with its date, whether it follows the amendment, and whose message it takes.
    Block(usize, u8, bool, Option<usize>),
}

impl Beginnings {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }
}

impl Model for Beginnings {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Admit);
        for (shard, date) in (0..3).flat_map(|it| (0..=LAST_DATE).map(move |date| (it, date))) {
            actions.push(Action::Block(shard, date, false, None));
            actions.extend(state.is_admitted.then_some(Action::Block(shard, date, true, None)));
            let tellers = (0..EMPTY).filter(|&it| state.shards[it].telling.is_some());
            let tellers = tellers.filter(|_| shard == EMPTY);
            actions.extend(tellers.map(|it| Action::Block(shard, date, true, Some(it))));
        }
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let mut state = old.clone();
        let Action::Block(at, date, follows, teller) = action else {
            return Some(State { is_admitted: true, ..state });
        };
        let mut shard @ Shard { booked: mut from, .. } = state.shards[at];
        if follows && !shard.has_followed && at != EMPTY {
            shard.telling = Some(from);
        }
        shard.has_followed |= follows;
        if at == EMPTY && shard.has_followed && !state.is_served {
            state.is_served = match state.floor {
                Some(floor) => from >= floor || self.has(Flaw::AnyWordWillDo),
                None => self.has(Flaw::NobodyIsHeard),
            };
        }
        if let Some(told) = teller.and_then(|it| state.shards[it].telling.take())
            && !state.is_served
        {
            state.floor = Some(state.floor.map_or(told, |it| it.min(told)));
            from =
                from.max(if self.has(Flaw::ToldDateIsTakenWhole) { told } else { told.min(date) });
        }
        shard.booked = if date > from + LEAP { from + 1 } else { from.max(date) };
        // Only the empty shard's dates matter later.
        if at == EMPTY {
            shard.furthest = shard.furthest.max(date);
        }
        state.shards[at] = shard;
        // A header of the new epoch shows the auditor the newcomer, whose shard then has a say.
        let is_known = state.shards.iter().any(|it| it.has_followed);
        let asked = &state.shards[..EMPTY + usize::from(is_known)];
        state.closed = state.closed.max(asked.iter().map(|it| it.booked).min()?);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CLOSED, |_, it: &State| {
                !it.is_served || it.shards[EMPTY].booked >= it.closed
            }),
            Property::always(OWN, |_, it: &State| {
                it.shards[EMPTY].booked <= it.shards[EMPTY].furthest
            }),
            Property::sometimes("it is served while a shard is silent", |_, it: &State| {
                it.is_served && it.closed == LAST_DATE && !it.shards[0].has_followed
            }),
        ]
    }
}

#[test]
fn no_dates_let_a_newcomer_pay_into_a_period_that_is_over() {
    assert_sound(Beginnings(None));
}

#[test]
fn each_broken_rule_for_newcomers_does_harm() {
    assert_breaks(Beginnings(Some(Flaw::NobodyIsHeard)), CLOSED);
    assert_breaks(Beginnings(Some(Flaw::AnyWordWillDo)), CLOSED);
    assert_breaks(Beginnings(Some(Flaw::ToldDateIsTakenWhole)), OWN);
}
