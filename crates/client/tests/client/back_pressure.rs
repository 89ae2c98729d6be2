//! Only the client refuses, and only what it has never sent.

use std::time::Duration;

use futures::FutureExt;
use tallyport_client::{Config, Error, Patience};
use tallyport_protocol::{
    Outcome, Request, RequestId, ShardId, SignedRequest,
    allowance::Grant,
    wire::{Status, ToClient, ToReplica},
};
use tokio::time::Instant;

use crate::{
    shards::{Block, Shards},
    stage::{HOME, Stage, pass, payment},
};

fn stage_with_window(window: usize) -> Stage {
    Stage::with(Config { window, ..Config::default() })
}

fn is_refused(stage: &Stage, request: &SignedRequest) -> bool {
    matches!(stage.client.submit(request.clone()).now_or_never(), Some(Err(Error::Refused)))
}

/// Submits until one is refused, and returns those that were not.
fn fill(stage: &Stage) -> Vec<SignedRequest> {
    let fresh = (0..20_000).map(|_| stage.transfer(&[0]));
    fresh.take_while(|request| !is_refused(stage, request)).collect()
}

async fn decide(stage: &Stage, height: u64, requests: &[SignedRequest]) {
    let decisions = requests.iter().map(|it| stage.shards.decision(it, Outcome::Committed));
    stage.say(HOME.replica(6), stage.shards.block(HOME, height, &Vec::from_iter(decisions)));
    pass(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_request_beyond_the_window_is_refused_and_never_sent() {
    let stage = stage_with_window(10);
    let sent = fill(&stage);
    assert_eq!(sent.len(), 10);
    let excess = stage.transfer(&[0]);
    assert!(is_refused(&stage, &excess));
    assert_eq!(stage.heard_after(3_000).await.submitted(&excess), []);
    decide(&stage, 1, &sent[..1]).await;
    assert!(!is_refused(&stage, &excess));
}

#[tokio::test(start_paused = true)]
async fn a_burst_is_not_refused_even_behind_a_straggler() {
    let stage = Stage::new();
    assert!(!is_refused(&stage, &stage.transfer(&[0])));
    pass(5_000).await;
    assert!((0..1_000).all(|_| !is_refused(&stage, &stage.transfer(&[0]))));
}

#[tokio::test(start_paused = true)]
async fn requests_that_wait_for_a_stalled_shard_hold_up_none_that_avoid_it() {
    let stage = stage_with_window(400);
    for payees in [&[1][..], &[1, 2]] {
        while !is_refused(&stage, &stage.transfer(payees)) {}
    }
    pass(3_000).await;
    assert!(matches!(stage.client.check_room(&payment(0, &[1])), Err(Error::Refused)));
    for payees in [[0], [2]] {
        stage.client.check_room(&payment(0, &payees)).unwrap();
        let request = stage.transfer(&payees);
        assert!(!is_refused(&stage, &request));
        assert_ne!(stage.heard_after(50).await.submitted(&request), [], "to {payees:?}");
    }
}

/// The client has no feed and no other traffic, so it sees no header that it does not ask for.
/// A light transfer may follow the payroll without one. A transfer of the payroll's weight may not.
#[tokio::test(start_paused = true)]
async fn a_payroll_that_waits_for_a_stalled_shard_has_no_transfer_to_its_other_shard_refused() {
    let cases = [(1, true), (1, false), (998, true), (998, false)];
    for ((payees, is_in_flight), first_liar) in
        cases.into_iter().flat_map(|it| (0..7).map(move |n| (it, n)))
    {
        let stage = Stage::on(Shards::new(16).assumed_to_do(500), Config::default(), 0);
        let payroll = stage.transfer(&[1, 2].repeat(499));
        let (shards, start) = (stage.shards.clone(), Instant::now());
        stage.script(move |replica, message| {
            let (&ToReplica::Status(serial), HOME) = (message, replica.shard) else { return None };
            // Two liars show headers that are true, and a second old.
            let lag_ms = if (replica.index + 7 - first_liar) % 7 < 2 { 1_000 } else { 0 };
            let ms = (start.elapsed().as_millis() as u64).saturating_sub(lag_ms);
            let grant = Grant::new([0; _], (ms > 1_200).then_some(ShardId(1)));
            let tip = Some(shards.granting(grant, HOME, 2 + ms, &[]).finality.certified);
            Some(ToClient::Status(serial, Box::new(Status { tip, ..Status::default() })))
        });
        drop(stage.client.submit(payroll.clone()));
        pass(50).await;
        for shard in [HOME, ShardId(2)].into_iter().filter(|_| is_in_flight) {
            stage.say(shard.replica(6), stage.shards.commit(shard, 1, &payroll));
        }
        pass(50).await;
        let request = stage.transfer(&[2].repeat(payees));
        drop(stage.client.submit(request.clone()));
        let sent = stage.heard_after(2_000).await.submitted(&request);
        assert_ne!(
            sent,
            [],
            "{payees} payees, in flight: {is_in_flight}, first liar: {first_liar}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn each_cooperative_has_its_own_window() {
    let stage = stage_with_window(10);
    fill(&stage);
    assert!(!is_refused(&stage, &stage.client.sign(payment(1, &[0])).unwrap()));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_was_ever_sent_is_never_refused() {
    let stage = stage_with_window(5_000);
    let decided = fill(&stage);
    decide(&stage, 1, &decided).await;
    let outstanding = fill(&stage);
    assert!(decided.iter().chain(&outstanding).all(|request| !is_refused(&stage, request)));
}

#[tokio::test(start_paused = true)]
async fn fewer_requests_are_outstanding_than_home_remembers_whatever_the_window() {
    let stage = stage_with_window(usize::MAX);
    let sent = fill(&stage);
    let repeats = sent.iter().map(|request| stage.client.submit(request.clone()).now_or_never());
    let (taken, turned_away): (Vec<_>, Vec<_>) = repeats.partition(Option::is_none);
    assert!(sent.len() + taken.len() < stage.shards.network.rules().remembered_ids as usize);
    assert!(turned_away.iter().all(|answer| matches!(answer, Some(Err(Error::Unknown { .. })))));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_every_replica_calls_busy_can_still_commit() {
    let stage = Stage::new();
    let request = stage.transfer(&[0]);
    let call = stage.client.submit(request.clone());
    stage.heard_after(1).await;
    HOME.replicas().for_each(|from| stage.say(from, ToClient::Busy(vec![request.request.key])));
    assert!(!stage.heard_after(2_000).await.submitted(&request).is_empty());
    decide(&stage, 1, &[request]).await;
    assert_eq!(call.await.unwrap().outcome(), Outcome::Committed);
}

#[tokio::test(start_paused = true)]
async fn only_the_newest_certified_grant_sets_the_allowance_and_it_grows_back() {
    let stage = Stage::on(Shards::new(16).assumed_to_do(320), Config::default(), 0);
    // How much of a burst is sent at once, when nothing is outstanding or has been earned lately.
    let allowed = async |grant, height, spoil: fn(&mut Block)| {
        pass(20_000).await;
        let requests = Vec::from_iter((0..100).map(|_| stage.transfer(&[0])));
        let hasty = Patience::Limited(Duration::from_millis(1));
        requests.iter().for_each(|it| drop(stage.client.submit_with_patience(it.clone(), hasty)));
        let heard = stage.heard_after(50).await;
        let sent = requests.iter().filter(|it| !heard.submitted(it).is_empty());
        let sent = Vec::from_iter(sent.map(|it| stage.shards.decision(it, Outcome::Committed)));
        let keys = Vec::from_iter(sent.iter().map(|decision| decision.key));
        HOME.replicas().for_each(|from| stage.say(from, ToClient::Busy(keys.clone())));
        let mut block = stage.shards.granting(grant, HOME, height, &sent);
        spoil(&mut block);
        stage.say(HOME.replica(6), block);
        sent.len()
    };
    let (idle, full) = (Grant::default(), Grant { spare_percent: 0, behind: 0 });
    let forged = |block: &mut Block| {
        let header = &mut block.finality.certified.header;
        header.stamp =
            Grant { spare_percent: header.grant().spare_percent ^ 100, behind: 0 }.stamp(0);
    };
    assert_eq!(allowed(idle, 1, forged).await, 80, "a new client has its share of the burst");
    assert_eq!(allowed(full, 5, |_| ()).await, 80, "neither a forgery nor a busy answer cut it");
    assert_eq!(allowed(idle, 4, |_| ()).await, 10, "a full shard grants only the reserve");
    assert_eq!(allowed(full, 6, forged).await, 10, "an older header did not raise it");
    assert_eq!(allowed(idle, 7, |_| ()).await, 10, "nor did a forgery");
    assert_eq!(allowed(idle, 8, |_| ()).await, 80);
}

#[tokio::test(start_paused = true)]
async fn requests_that_a_wrong_clock_dated_ahead_do_not_keep_the_window_full() {
    let stage = stage_with_window(10);
    submit_misdated(&stage);
    assert!(!is_refused(&stage, &stage.transfer(&[0])));
}

#[tokio::test(start_paused = true)]
async fn nor_do_they_keep_the_window_or_the_allowance_from_one_who_asks_first() {
    let tight = || Stage::on(Shards::new(16).assumed_to_do(40), Config::default(), 0);
    for stage in [stage_with_window(10), tight()] {
        submit_misdated(&stage);
        let request = stage.transfer(&[0]).request;
        stage.client.check_room(&request.action).unwrap();
        assert!(matches!(stage.client.reserve(&request).now_or_never(), Some(Ok(()))));
    }
}

fn submit_misdated(stage: &Stage) {
    for _ in 0..10 {
        let mut misdated = stage.transfer(&[0]);
        let Request { key, expires_ms, .. } = &mut misdated.request;
        key.id = RequestId::new(key.id.time_ms() + 3_600_000, &mut rand::rng());
        *expires_ms += 3_600_000;
        assert!(stage.client.submit(misdated).now_or_never().is_none());
    }
}
