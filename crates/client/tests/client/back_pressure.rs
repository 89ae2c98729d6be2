//! Only the client refuses, and only what it has never sent.

use futures::FutureExt;
use tallyport_client::{Config, Error};
use tallyport_known_issue::known_issue;
use tallyport_protocol::{Outcome, SignedRequest, wire::ToReplica};
use tokio::task::unconstrained;

use crate::{
    home::Home,
    stage::{HOME, Stage, pass, payment, requests_in},
};

fn stage_with_window(window: usize) -> Stage {
    Stage::with(Config { window, ..Config::default() })
}

fn is_refused(stage: &Stage, request: &SignedRequest) -> bool {
    matches!(
        unconstrained(stage.client.submit(request.clone())).now_or_never(),
        Some(Err(Error::Refused))
    )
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

#[tokio::test(start_paused = true)]
async fn a_request_that_waits_too_long_for_its_turn_is_refused_and_never_sent() {
    let mut home = Home::new(0);
    home.run(1, 450, &[0]).await;
    let late = home.stage.transfer(&[0]);
    let call = home.stage.client.submit(late.clone());
    home.run(45, 0, &[]).await;
    assert!(matches!(call.now_or_never(), Some(Err(Error::Refused))));
    home.speed = Some(usize::MAX);
    home.finish().await;
    assert_eq!(home.committed.len() + home.lapsed.len(), 450);
    assert!(!home.has_heard_of(late.request.key));
}

#[tokio::test(start_paused = true)]
async fn a_request_whose_repeat_was_sent_while_it_waited_is_not_refused() {
    let mut home = Home::new(0);
    home.run(1, 450, &[0]).await;
    let twin = home.stage.transfer(&[0]);
    [twin.clone(), twin].into_iter().for_each(|it| home.submit(it));
    home.finish().await;
    assert_eq!(home.lapsed.len(), 451);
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
async fn fewer_requests_are_outstanding_than_home_remembers_with_the_usual_window() {
    let stage = Stage::new();
    let sent = fill(&stage);
    let repeats = sent
        .iter()
        .map(|request| unconstrained(stage.client.submit(request.clone())).now_or_never());
    let (taken, turned_away): (Vec<_>, Vec<_>) = repeats.partition(Option::is_none);
    assert!(sent.len() + taken.len() < stage.shards.network.rules().remembered_ids as usize);
    assert!(turned_away.iter().all(|answer| matches!(answer, Some(Err(Error::Unknown { .. })))));
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_goes_beyond_a_full_window_in_a_frame_of_its_own() {
    let stage = stage_with_window(10);
    fill(&stage);
    let cancellation = SignedRequest::from(stage.transfer(&[0]).request.cancellation());
    assert!(!is_refused(&stage, &cancellation));
    let heard = stage.heard_after(1).await.0;
    let sent = heard.iter().find(|(_, it)| matches!(it, ToReplica::Withdrawals(_))).unwrap();
    assert_eq!(requests_in(&sent.1), [cancellation]);
}

/// They meet at the core's lock, so many are left in its inbox.
#[tokio::test(start_paused = true)]
async fn threads_that_submit_at_once_fill_the_window_exactly_and_all_of_that_is_sent() {
    let stage = stage_with_window(1_500);
    stage.widen_windows(&[0; 99]).await;
    let requests = Vec::from_iter((0..2_000).map(|_| stage.transfer(&[0])));
    let client = &stage.client;
    let answers = std::thread::scope(|scope| {
        let submit = |some: &[SignedRequest]| {
            Vec::from_iter(some.iter().map(|it| client.submit(it.clone())))
        };
        let threads =
            Vec::from_iter(requests.chunks(250).map(|some| scope.spawn(move || submit(some))));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    let heard = stage.heard_after(100).await;
    let mut refused = 0;
    for (request, answer) in requests.iter().zip(answers) {
        let is_refused =
            matches!(tokio::task::unconstrained(answer).now_or_never(), Some(Err(Error::Refused)));
        assert_eq!(heard.submitted(request).is_empty(), is_refused);
        refused += usize::from(is_refused);
    }
    assert_eq!(refused, 500);
}

#[tokio::test(start_paused = true)]
#[known_issue(N13)]
async fn nothing_is_refused_while_home_has_a_quorum() {
    let mut home = Home::new(20);
    home.may_refuse = true;
    home.run(200, 40, &[0]).await;
    assert_eq!(home.refused, 0);
}
