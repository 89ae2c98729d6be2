//! Only the client refuses, and only what it has never sent.

use futures::FutureExt;
use tallyport_client::{Config, Error, Patience};
use tallyport_protocol::{Outcome, Request, RequestId, ShardId, SignedRequest, wire::ToClient};

use crate::stage::{HOME, Stage, pass, payment};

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

/// Home decides 20 requests in each tenth of a second, oldest first.
#[tokio::test(start_paused = true)]
async fn under_overload_the_excess_is_refused_and_home_is_neither_swamped_nor_idle() {
    let stage = Stage::new();
    let (mut queue, mut accepted) = (Vec::new(), 0);
    for tenth in 1..=300 {
        let offered = if tenth <= 200 { 40 } else { 10 };
        let fresh = (0..offered).map(|_| stage.transfer(&[0]));
        let sent = Vec::from_iter(fresh.filter(|request| !is_refused(&stage, request)));
        assert!(tenth <= 240 || sent.len() == offered, "the surge is over");
        accepted += sent.len();
        queue.extend(sent);
        assert!(queue.len() <= 20 * 40, "the last would wait over four seconds");
        assert!(tenth > 200 || queue.len() >= 20, "home has too little to do");
        pass(99).await;
        decide(&stage, tenth, &Vec::from_iter(queue.drain(..queue.len().min(20)))).await;
    }
    let copies: usize = stage.heard_after(1).await.batch_sizes().iter().sum();
    assert!(copies < accepted * 5 / 2, "{copies} copies of {accepted} requests were sent");
}

/// Home decides all that it has in each tenth of a second, and then stops.
#[tokio::test(start_paused = true)]
async fn a_shard_that_stops_is_sent_its_usual_load_for_two_seconds_and_not_for_three() {
    let stage = Stage::new();
    for tenth in 1..=100 {
        let offered = Vec::from_iter((0..20).map(|_| stage.transfer(&[0])));
        let refused = offered.iter().filter(|request| is_refused(&stage, request)).count();
        pass(99).await;
        match tenth {
            ..=60 => decide(&stage, tenth, &offered).await,
            _ => pass(1).await,
        }
        assert!(tenth > 80 || refused == 0, "{refused} were refused in tenth {tenth}");
        assert!(tenth < 90 || refused == offered.len());
    }
}

#[tokio::test(start_paused = true)]
async fn what_is_sent_to_a_shard_that_falls_to_a_fifth_of_its_speed_is_still_decided_in_time() {
    let (stage, mut queue) = (Stage::new(), Vec::new());
    for tenth in 1..=250 {
        let offered = (0..100).map(|_| stage.transfer(&[0]));
        queue.extend(offered.filter(|it| !is_refused(&stage, it)).map(|it| (tenth, it)));
        pass(99).await;
        let speed = queue.len().min(if tenth <= 80 { 100 } else { 20 });
        let (sent, decided): (Vec<_>, Vec<_>) = queue.drain(..speed).unzip();
        assert!(tenth - sent[0] < 90, "one waited for {} tenths", tenth - sent[0]);
        decide(&stage, tenth, &decided).await;
    }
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
    assert!(matches!(
        stage.client.check_room(&payment(0, &[1]), Patience::default()),
        Err(Error::Refused)
    ));
    for payees in [[0], [2]] {
        stage.client.check_room(&payment(0, &payees), Patience::default()).unwrap();
        assert!(!is_refused(&stage, &stage.transfer(&payees)));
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
async fn the_window_shrinks_only_when_more_than_f_replicas_of_home_are_busy_and_grows_back() {
    // So small that no backlog in it is ever full.
    let stage = stage_with_window(60);
    let busy = |from, requests: &[SignedRequest]| {
        stage.say(from, ToClient::Busy(requests.iter().map(|it| it.request.key).collect()));
    };
    let sent = fill(&stage);
    for from in [HOME.replica(0), HOME.replica(1), HOME.replica(1), ShardId(1).replica(2)] {
        busy(from, &sent);
    }
    decide(&stage, 1, &sent).await;
    let sent = fill(&stage);
    assert_eq!(sent.len(), 60);

    busy(HOME.replica(2), &sent);
    decide(&stage, 2, &sent).await;
    let halved = fill(&stage);
    assert_eq!(halved.len(), 30);
    pass(1_000).await;
    let regrown = fill(&stage);
    assert_eq!(regrown.len(), 30);

    decide(&stage, 3, &[halved, regrown].concat()).await;
    pass(5_000).await;
    assert_eq!(fill(&stage).len(), 60, "it grows no further than the whole");
}

#[tokio::test(start_paused = true)]
async fn requests_that_a_wrong_clock_dated_ahead_do_not_keep_the_window_full() {
    let stage = stage_with_window(10);
    for _ in 0..10 {
        let mut misdated = stage.transfer(&[0]);
        let Request { key, expires_ms, .. } = &mut misdated.request;
        key.id = RequestId::new(key.id.time_ms() + 3_600_000, &mut rand::rng());
        *expires_ms += 3_600_000;
        assert!(stage.client.submit(misdated).now_or_never().is_none());
    }
    assert!(!is_refused(&stage, &stage.transfer(&[0])));
}
