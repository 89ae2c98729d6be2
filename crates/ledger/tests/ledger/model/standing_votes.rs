//! Scenarios with standing votes. Their broken twins are the planted bugs that name them.

use stateright::Property;
use tallyport_protocol::Reason;

use super::{Scenario, State, aborted, committed, explore, previewed, scenario};
use crate::harness::with_standing_votes;

/// The first `prelude` requests have ended before the search begins, and left fresh votes behind.
fn check(shards: u16, prelude: usize, requests: &[&str], witnesses: Vec<Property<Scenario>>) {
    let requests = Vec::from_iter((1..).zip(requests.iter().copied()));
    let scenario = scenario(shards, with_standing_votes, &requests, witnesses);
    explore(Scenario { prelude, ..scenario });
}

/// How many transfers `home` has committed on the standing vote of `giver`.
fn credits(state: &State, home: usize, giver: usize) -> usize {
    state[home].sent[giver].iter().flat_map(|batch| batch.0.credits()).count()
}

#[test]
fn a_close_races_a_commit_on_a_standing_vote() {
    let requests = ["0:9=1 -> 1:9=1", "1:0=100 -> 1:1=100", "0:0=60 -> 1:0=60", "close 1:0"];
    let witnesses = vec![
        Property::sometimes("the credit keeps the account open", |_, s| {
            credits(s, 0, 1) == 1 && aborted(s, 3, Reason::AccountInUse)
        }),
        Property::sometimes("the close wins", |_, s| aborted(s, 2, Reason::AccountClosed)),
        Property::sometimes("the close gives up", |_, s| aborted(s, 3, Reason::ShardUnavailable)),
        Property::sometimes("the vote lapses, and the full vote commits", |_, s: &State| {
            committed(s, 2) && credits(s, 0, 1) == 0 && s[1].decided.iter().all(|it| it.0 != 3)
        }),
    ];
    check(2, 2, &requests, witnesses);
}

#[test]
fn a_close_races_the_first_standing_vote() {
    let requests = ["1:0=100 -> 1:1=100", "0:9=1 -> 1:9=1", "0:0=60 -> 1:0=60", "close 1:0"];
    let witnesses = vec![
        Property::sometimes("a vote that has just been given is used", |_, s| {
            credits(s, 0, 1) == 1 && committed(s, 2) && aborted(s, 3, Reason::AccountInUse)
        }),
        Property::sometimes("the close wins", |_, s| aborted(s, 2, Reason::AccountClosed)),
    ];
    check(2, 1, &requests, witnesses);
}

#[test]
fn a_freeze_and_its_end_race_a_close_and_a_standing_vote() {
    let requests = [
        "0:9=1 -> 1:9=1",
        "1:0=100 -> 1:1=100",
        "0:0=60 -> 1:0=60",
        "close 1:0",
        "freeze 1:0",
        "unfreeze 1:0",
    ];
    let witnesses = vec![
        Property::sometimes("the freeze wins", |_, s| aborted(s, 2, Reason::AccountFrozen)),
        Property::sometimes("the close wins", |_, s| aborted(s, 2, Reason::AccountClosed)),
        Property::sometimes("the credit wins", |_, s| credits(s, 0, 1) == 1 && committed(s, 4)),
    ];
    check(2, 2, &requests, witnesses);
}

#[test]
fn a_close_waits_for_two_homes() {
    let requests =
        ["0:9=1 -> 1:9=1", "2:9=1 -> 1:9=1", "1:0=100 -> 1:1=100", "2:0=60 -> 1:0=60", "close 1:0"];
    let witnesses = vec![
        Property::sometimes("the second home's credit keeps the account open", |_, s| {
            credits(s, 2, 1) == 1 && aborted(s, 4, Reason::AccountInUse)
        }),
        Property::sometimes("the close wins", |_, s| aborted(s, 3, Reason::AccountClosed)),
    ];
    check(3, 3, &requests, witnesses);
}

#[test]
fn a_standing_vote_is_withdrawn_while_a_transfer_waits_for_a_third_shard() {
    let requests =
        ["0:9=1 -> 1:9=1", "1:0=100 -> 1:1=100", "0:0=60 2:0=60 -> 1:0=120", "close 1:0"];
    let witnesses = vec![
        Property::sometimes("the transfer wins", |_, s| {
            committed(s, 2) && aborted(s, 3, Reason::AccountInUse)
        }),
        Property::sometimes("the close wins", |_, s| aborted(s, 2, Reason::AccountClosed)),
    ];
    check(3, 2, &requests, witnesses);
}

#[test]
fn a_close_races_a_transfer_that_needs_both_a_standing_vote_and_a_pledge() {
    let requests =
        ["0:9=1 -> 1:9=1", "1:0=100 -> 1:1=100", "0:0=60 2:0=60 -> 1:0=120", "close 1:0"];
    let requests = Vec::from_iter((1..).zip(requests));
    let witnesses = vec![
        Property::sometimes("the two commit it with no other vote", |_, s: &State| {
            credits(s, 0, 1) == 1 && s[2].ledger.settled().received(s[0].id()) == 0
        }),
        Property::sometimes("the close wins", |_, s| aborted(s, 2, Reason::AccountClosed)),
    ];
    let scenario = previewed(scenario(3, with_standing_votes, &requests, witnesses), &requests);
    explore(Scenario { prelude: 2, ..scenario });
}
