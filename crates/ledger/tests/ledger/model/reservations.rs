//! Scenarios whose first request reserves 60 for a second, which a timeout of the payer's shard outlasts.

use stateright::Property;
use tallyport_protocol::{Manifest, Reason};

use super::{Scenario, State, aborted, committed, explore, scenario};
use crate::harness::with_standing_votes;

const RESERVE: (u64, &str) = (1, "reserve 1 0:0=60 -> 1:0=60");
const ACCEPT: (u64, &str) = (2, "accept 0 0:0=40 -> 1:0=40");
const REJECT: (u64, &str) = (3, "reject 0 0:0=60 -> 1:0=60");

/// How often the reservation has ended, given how many of the requests after the first are answers to it.
fn ends<const ANSWERS: usize>(state: &State) -> usize {
    state[0].expiries + (1..=ANSWERS).filter(|&it| committed(state, it)).count()
}

fn check<const ANSWERS: usize>(
    edit: fn(&mut Manifest),
    prelude: usize,
    requests: &[(u64, &str)],
    mut properties: Vec<Property<Scenario>>,
) {
    properties.extend([
        Property::always("it ends at most once", |_, s| ends::<ANSWERS>(s) <= 1),
        Property::always(
            "it holds all until it has ended, and the payee's shard hears of an expiry",
            |it: &Scenario, s| {
                let s = it.drained(s);
                let is_open = committed(&s, 0) && ends::<ANSWERS>(&s) == 0;
                s[0].position.as_ref().is_ok_and(|it| it.reserved == 60 * i128::from(is_open))
                    && s[0].expiries == s[1].expiries
            },
        ),
        Property::sometimes("it expires under a late acceptance", |_, s: &State| {
            s[0].expiries == 1 && aborted(s, 1, Reason::NoSuchReservation)
        }),
        Property::sometimes("it is accepted", |_, s| committed(s, 1)),
    ]);
    explore(Scenario { prelude, ..scenario(2, edit, requests, properties) });
}

#[test]
fn an_acceptance_and_a_rejection_race_each_other_and_the_deadline() {
    let witnesses = vec![
        Property::sometimes("a promise outlasts the deadline", |_, s: &State| {
            s[0].ledger.header().time_ms > 0 && s[0].position.as_ref().is_ok_and(|it| it.held == 60)
        }),
        Property::sometimes("one times out and the next wins", |_, s| {
            aborted(s, 1, Reason::ShardUnavailable) && committed(s, 2)
        }),
        Property::sometimes("one finds it promised", |_, s| aborted(s, 2, Reason::FundsHeld)),
    ];
    check::<2>(|_| (), 1, &[RESERVE, ACCEPT, REJECT], witnesses);
}

#[test]
fn a_reservation_races_its_acceptance_and_its_payers_spending() {
    let witnesses = vec![
        Property::sometimes("it holds the spending off", |_, s| aborted(s, 2, Reason::FundsHeld)),
        Property::sometimes("once it is made, it declines the spending", |_, s| {
            aborted(s, 2, Reason::InsufficientFunds) && !committed(s, 1)
        }),
        Property::sometimes("what is not accepted is spent", |_, s| {
            committed(s, 1) && committed(s, 2)
        }),
    ];
    check::<1>(|_| (), 0, &[RESERVE, ACCEPT, (3, "0:0=60 -> 0:1=60")], witnesses);
}

#[test]
fn a_reservation_ends_once_among_standing_votes() {
    check::<1>(with_standing_votes, 1, &[RESERVE, ACCEPT], Vec::new());
}
