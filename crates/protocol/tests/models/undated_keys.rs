//! An idempotency key with no date, which callers repeat at rival gateways, with either of two bodies.
//!
//! A call may be killed at any step, which is like never taking the next. Its attempt may reach home at any later time, or never.
//! Time passes in periods that are longer than any call, and an attempt that outlives its period arrives as a cancellation. The
//! callers stop when the latest date that they were told has come, or else when the first call's has.

use stateright::{Model, Property};

use crate::{
    assert_breaks, assert_sound,
    once_keys::{Fate, Home, Request},
};

const PAID_ONCE: &str = "the key pays at most once";
const FINAL: &str = "a body that was told a final no never pays";

const CALLS: usize = 3;

/// For how many periods an attempt has its key remembered.
const LIFE: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// It calls its own transient abort final, and still tries again after another call's.
    CallsTransientAbortFinal,
    RetriesDecline,
    /// Later calls take the key over from a transient abort of another body, for which an earlier one was refused.
    ReplacesOtherBody,
    /// It tells the date of an attempt that home has not decided.
    PromisesWhilePending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum End {
    Committed,
    Declined,
    Transient,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    request: Request,
    body: u8,
    /// The holder that its decision names, once it has arrived.
    holder: Option<u8>,
    end: Option<End>,
    /// Whether its call still waits for it.
    is_awaited: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Key {
    home: Home,
    now: u8,
    attempts: Vec<Attempt>,
    promised_until: u8,
    is_refused: [bool; 2],
}

impl Key {
    fn attempt(&mut self, body: u8, after: Option<u8>) {
        let (id, until) = (self.attempts.len() as u8, self.now + LIFE);
        let request = Request { id, key: 0, also: None, until, after, under: None };
        self.attempts.push(Attempt { request, body, holder: None, end: None, is_awaited: true });
    }

    fn paid(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|it| it.end == Some(End::Committed))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Call(u8),
    Arrive(usize),
    Decide(usize, End),
    Hear(usize),
    /// A period passes, and the record is dropped if it is due.
    Wait,
}

struct Outbox(Option<Flaw>);

impl Outbox {
    fn hear(&self, key: &mut Key, number: usize) -> Option<()> {
        let own = key.attempts[number];
        let holder = key.attempts[usize::from(own.holder?)];
        let (end, is_same) = (holder.end?, holder.body == own.body);
        key.attempts[number].is_awaited = false;
        key.promised_until = key.promised_until.max(own.request.until);
        let may_go_on = holder != own && own.request.after.is_none();
        let retries = match (end, self.0) {
            (End::Transient, Some(Flaw::CallsTransientAbortFinal)) => is_same && may_go_on,
            (End::Transient, flaw) => {
                is_same || flaw == Some(Flaw::ReplacesOtherBody) && number > 1
            }
            (End::Declined, Some(Flaw::RetriesDecline)) => is_same && may_go_on,
            _ => false,
        };
        if retries && may_go_on {
            key.attempt(own.body, own.holder);
        } else if !retries && (!is_same || end != End::Committed) {
            key.is_refused[usize::from(own.body)] = true;
        }
        Some(())
    }
}

impl Model for Outbox {
    type State = Key;
    type Action = Event;

    fn init_states(&self) -> Vec<Key> {
        let mut key = Key { promised_until: LIFE, ..Key::default() };
        key.attempt(0, None);
        vec![key]
    }

    fn actions(&self, key: &Key, events: &mut Vec<Event>) {
        let calls = key.attempts.iter().filter(|it| it.request.after.is_none()).count();
        if calls < CALLS && key.now < key.promised_until {
            events.extend([0, 1].map(Event::Call));
        }
        for (number, it) in key.attempts.iter().enumerate() {
            events.extend(it.holder.is_none().then_some(Event::Arrive(number)));
            events.extend(it.is_awaited.then_some(Event::Hear(number)));
            if it.holder == Some(it.request.id) && it.end.is_none() {
                let ends = [End::Committed, End::Declined, End::Transient];
                events.extend(ends.map(|end| Event::Decide(number, end)));
            }
        }
        events.extend((key.now <= LIFE).then_some(Event::Wait));
    }

    fn next_state(&self, key: &Key, event: Event) -> Option<Key> {
        let mut next = key.clone();
        match event {
            Event::Call(body) => {
                next.attempt(body, None);
                if self.0 == Some(Flaw::PromisesWhilePending) {
                    next.promised_until = next.now + LIFE;
                }
            }
            Event::Arrive(number) => {
                let it = &mut next.attempts[number];
                let is_late = it.request.until < next.now + LIFE;
                let fate = if is_late { Fate::Aborted } else { Fate::Undecided };
                it.holder = Some(next.home.admit(it.request, fate, None)?);
                it.end = (is_late && it.holder == Some(it.request.id)).then_some(End::Transient);
            }
            Event::Decide(number, end) => {
                next.attempts[number].end = Some(end);
                next.home.records[0].as_mut()?.fate =
                    if end == End::Committed { Fate::Committed } else { Fate::Aborted };
            }
            Event::Hear(number) => self.hear(&mut next, number)?,
            Event::Wait => {
                next.now += 1;
                next.attempts.iter_mut().for_each(|it| it.is_awaited = false);
                if next.home.records[0].is_some_and(|it| it.kept_until <= next.now) {
                    next.home.sweep(0);
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PAID_ONCE, |_, key: &Key| key.paid().count() <= 1),
            Property::always(FINAL, |_, key: &Key| {
                key.paid().all(|it| !key.is_refused[usize::from(it.body)])
            }),
            Property::sometimes("a repeat pays after a transient abort", |_, key: &Key| {
                key.paid().any(|it| it.request.after.is_some())
            }),
            Property::sometimes("a repeat comes after the first call's date", |_, key: &Key| {
                key.attempts.iter().any(|it| it.request.until >= 2 * LIFE)
            }),
        ]
    }
}

#[test]
fn an_undated_key_pays_once_and_never_after_a_final_no() {
    assert_sound(Outbox(None));
}

#[test]
fn an_undated_key_needs_each_rule_of_its_clients() {
    for flaw in [Flaw::CallsTransientAbortFinal, Flaw::RetriesDecline, Flaw::ReplacesOtherBody] {
        assert_breaks(Outbox(Some(flaw)), FINAL);
    }
    assert_breaks(Outbox(Some(Flaw::PromisesWhilePending)), PAID_ONCE);
}
