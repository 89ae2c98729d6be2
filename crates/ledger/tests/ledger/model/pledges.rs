//! Scenarios in which any request may be previewed on any shard that it debits, at any time and again.

use stateright::Property;
use tallyport_protocol::{Message, Reason};

use super::{State, aborted, check_previewed, committed};

fn has_said(state: &State, source: usize, is_it: fn(&Message) -> bool) -> bool {
    state[source].sent.iter().flatten().flat_map(|batch| &batch.0.messages).any(is_it)
}

fn has_voted(state: &State, shard: usize) -> bool {
    has_said(state, shard, |message| matches!(message, Message::Vote { .. }))
}

fn has_released(state: &State, shard: usize) -> bool {
    has_said(state, shard, |message| matches!(message, Message::Release(_)))
}

#[test]
fn a_pledge_races_its_request_and_its_payers_own_spending() {
    let requests = [(1, "0:0=60 1:0=60 -> 1:1=120"), (2, "1:0=60 -> 1:2=60"), (3, "freeze 1:0")];
    let witnesses = vec![
        Property::sometimes("home commits before its draw has arrived", |_, s: &State| {
            committed(s, 0) && s[1].ledger.settled().received(s[0].id()) == 0
        }),
        Property::sometimes("the pledge is the only vote", |_, s: &State| {
            s[1].decided.iter().any(|decision| decision.0 == 0) && !has_voted(s, 1)
        }),
        Property::sometimes("it is released, and the draw commits", |_, s| {
            has_released(s, 0) && committed(s, 0)
        }),
        Property::sometimes("it is released, and the money goes", |_, s| {
            has_released(s, 0) && aborted(s, 0, Reason::InsufficientFunds)
        }),
        Property::sometimes("it holds the spending off", |_, s: &State| {
            aborted(s, 1, Reason::FundsHeld) && s[0].sent[1].is_empty()
        }),
    ];
    check_previewed(2, |_| (), &requests, witnesses);
}

#[test]
fn a_close_races_a_pledge_that_credits_its_account() {
    let requests = [(1, "0:0=60 1:1=60 -> 1:0=120"), (2, "1:0=100 -> 1:2=100"), (3, "close 1:0")];
    let witnesses = vec![
        Property::sometimes("the pledge keeps the account open", |_, s: &State| {
            aborted(s, 2, Reason::AccountInUse) && committed(s, 1) && s[0].sent[1].is_empty()
        }),
        Property::sometimes("a release lets it close", |_, s| {
            has_released(s, 0) && aborted(s, 0, Reason::AccountClosed)
        }),
    ];
    check_previewed(2, |_| (), &requests, witnesses);
}

#[test]
fn a_freeze_and_its_end_race_a_pledge() {
    let requests = [(1, "0:0=60 1:0=60 -> 0:1=120"), (2, "freeze 1:0"), (3, "unfreeze 1:0")];
    let witnesses = vec![
        Property::sometimes("the freeze wins", |_, s| aborted(s, 0, Reason::AccountFrozen)),
        Property::sometimes("the pledge is the only vote", |_, s: &State| {
            s[1].decided.iter().any(|decision| decision.0 == 0) && !has_voted(s, 1)
        }),
    ];
    check_previewed(2, |_| (), &requests, witnesses);
}

#[test]
fn both_bodies_of_one_id_are_pledged() {
    let requests = [(1, "0:0=10 1:0=40 -> 0:1=50"), (1, "0:0=10 1:0=50 -> 0:1=60")];
    let witnesses = vec![
        Property::sometimes("both hold at once", |_, s: &State| {
            s[1].position.as_ref().is_ok_and(|position| position.held == 90)
        }),
        Property::sometimes("one commits and the other is released", |_, s: &State| {
            committed(s, 1) && has_released(s, 0) && !has_voted(s, 1)
        }),
    ];
    check_previewed(2, |_| (), &requests, witnesses);
}

#[test]
fn two_homes_pledge_each_others_payer() {
    let requests = [(1, "0:0=60 1:0=60 -> 0:1=120"), (2, "1:0=60 0:0=60 -> 1:1=120")];
    let witnesses = vec![
        Property::sometimes("each is held off by a pledge", |_, s| {
            aborted(s, 0, Reason::FundsHeld) && aborted(s, 1, Reason::FundsHeld) && !has_voted(s, 0)
        }),
        Property::sometimes("one wins", |_, s| committed(s, 1)),
    ];
    check_previewed(2, |_| (), &requests, witnesses);
}

#[test]
fn one_shard_pledges_and_another_is_drawn_on() {
    let witnesses = vec![
        Property::sometimes("one vote of each kind commits", |_, s| {
            committed(s, 0) && !has_voted(s, 1) && has_voted(s, 2)
        }),
        Property::sometimes("it times out", |_, s| aborted(s, 0, Reason::ShardUnavailable)),
    ];
    check_previewed(3, |_| (), &[(1, "0:0=10 1:0=10 2:0=10 -> 0:1=30")], witnesses);
}
