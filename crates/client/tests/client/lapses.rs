//! A request whose attempts lapse is cancelled, and only home's decision ends its call.

use tallyport_client::{Credentials, Decided, Error};
use tallyport_known_issue::known_issue;
use tallyport_protocol::{Frame, Outcome, SecretKey, SignedRequest, wire::ToReplica};
use tokio::{spawn, task::JoinHandle};

use crate::{
    home::EXPIRED,
    stage::{HOME, Stage, frames_in, still_waits},
};

/// A call that home has not started, once the client has sent its cancellation.
struct Cancelled {
    stage: Stage,
    request: SignedRequest,
    cancellation: SignedRequest,
    call: JoinHandle<Result<Decided, Error>>,
}

impl Cancelled {
    async fn new() -> Self {
        let stage = Stage::new();
        let request = stage.transfer(&[0]);
        let cancellation = SignedRequest::from(request.request.clone().cancellation());
        let call = spawn(stage.client.submit(request.clone()));
        for height in 1..60 {
            stage.set_tip(height);
            for (_, message) in stage.heard_after(100).await.0 {
                if let ToReplica::Withdrawals(frames) = message {
                    assert!(frames[0].requests().eq([&cancellation]));
                    return Self { stage, request, cancellation, call };
                }
            }
        }
        panic!("the client never cancelled it");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_cannot_start_ends_with_the_receipt_of_its_cancellation() {
    let Cancelled { stage, request, cancellation, call } = Cancelled::new().await;
    let repeat = stage.client.submit(request);
    assert!(still_waits(&call).await);
    let abort = stage.shards.decision(&cancellation, EXPIRED);
    stage.say(HOME.replica(0), stage.shards.block(HOME, 200, &[abort]));
    for answer in [call.await.unwrap(), repeat.await] {
        let receipt = answer.unwrap().receipt();
        assert_eq!(receipt.request, cancellation.request);
        assert_eq!(receipt.verify(&stage.shards.network, &mut rand::rng()).unwrap(), EXPIRED);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_starts_before_its_cancellation_commits() {
    let Cancelled { stage, request, call, .. } = Cancelled::new().await;
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 200, &request));
    assert_eq!(call.await.unwrap().unwrap().outcome(), Outcome::Committed);
}

#[tokio::test(start_paused = true)]
async fn the_cancellation_of_another_body_is_not_taken_for_its_own() {
    let Cancelled { stage, mut cancellation, call, .. } = Cancelled::new().await;
    cancellation.request.action = stage.transfer(&[1]).request.action;
    let abort = stage.shards.decision(&cancellation, EXPIRED);
    stage.say(HOME.replica(0), stage.shards.block(HOME, 200, &[abort]));
    assert!(matches!(call.await.unwrap(), Err(Error::IdReused(_))));
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_is_renewed_until_the_call_ends() {
    let (Cancelled { stage, cancellation, call: _call, .. }, mut until_ms) =
        (Cancelled::new().await, 0);
    for height in 60..148 {
        stage.set_tip(height);
        for frame in stage.heard_after(100).await.0.iter().flat_map(|it| frames_in(&it.1)) {
            assert!(frame.requests().eq([&cancellation]));
            until_ms = until_ms.max(frame.start_by_ms);
        }
    }
    assert!(until_ms > stage.elapsed_ms());
}

/// It is too late for a new attempt, and the old key's frame could only lapse.
#[tokio::test(start_paused = true)]
async fn an_attempt_that_is_under_way_is_signed_again_with_a_new_key() {
    let stage = Stage::new();
    let _call = spawn(stage.client.submit(stage.transfer(&[0])));
    for height in 1..40 {
        stage.set_tip(height);
        stage.heard_after(100).await;
    }
    let key = SecretKey::generate(&mut rand::rng());
    let own = stage.client.rights().cooperatives.into_iter().map(|it| (it, key.clone()));
    let auditor = stage.client.rights().auditor.then(|| key.clone());
    stage.client.replace_keys(Credentials { cooperatives: own.collect(), auditor });
    let heard = stage.heard_after(100).await;
    let mut frames = heard.0.iter().flat_map(|it| frames_in(&it.1));
    assert!(frames.any(|it| key.public().signed(&it.digest(&stage.shards.network), &it.signature)));
}

#[tokio::test(start_paused = true)]
#[known_issue(T31)]
async fn no_attempt_can_start_later_than_the_sum_of_the_ten_seconds_allows() {
    let stage = Stage::new();
    let _call = spawn(stage.client.submit(stage.transfer(&[0])));
    for height in 1..60 {
        stage.set_tip(height);
        for frame in stage.heard_after(100).await.0.iter().flat_map(|it| frames_in(&it.1)) {
            let cancels = frame.requests().all(|it| it.request.is_cancellation());
            assert!(
                cancels || frame.start_by_ms <= Frame::START_WITHIN_MS + 100,
                "{}",
                frame.start_by_ms
            );
        }
    }
}
