//! What the client takes for the proof of a lapse, and what it does not.

use tallyport_client::{Credentials, Decided, Error};
use tallyport_known_issue::known_issue;
use tallyport_protocol::{
    Frame, LapseQuestion, Outcome, QUORUM, ReplicaId, RequestKey, SecretKey, ShardId,
    SignedRequest,
    wire::{Serial, ToClient, ToReplica},
};
use tokio::{spawn, task::JoinHandle};

use crate::stage::{HOME, Stage, frames_in, pass, still_waits};

/// Two calls that home has not started, once the client has asked whether they have lapsed.
struct Asked {
    stage: Stage,
    requests: [SignedRequest; 2],
    calls: [JoinHandle<Result<Decided, Error>>; 2],
    serial: Serial,
    question: LapseQuestion,
}

impl Asked {
    async fn new() -> Self {
        let stage = Stage::new();
        let requests = [(); 2].map(|()| stage.transfer(&[0]));
        let calls = requests.clone().map(|it| spawn(stage.client.submit(it)));
        let mut latest_ms = 0;
        for height in 1..100 {
            stage.set_tip(height);
            for (_, message) in stage.heard_after(100).await.0 {
                latest_ms =
                    frames_in(&message).iter().map(|it| it.start_by_ms).fold(latest_ms, u64::max);
                if let ToReplica::AskLapse(serial, question) = message {
                    assert_eq!(question.until_ms, latest_ms, "it must cover every attempt");
                    return Self { stage, requests, calls, serial, question };
                }
            }
        }
        panic!("the client never gave up");
    }

    fn answer(&self, from: ReplicaId, is_unused: impl Fn(RequestKey) -> bool) {
        let answer = self.stage.shards.lapse_answer(from, &self.question, is_unused);
        self.stage.say(from, ToClient::Lapsed(self.serial, answer));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lapse_needs_the_true_signatures_of_a_quorum_of_home() {
    let asked = Asked::new().await;
    let too_few = HOME.replicas().take(QUORUM - 1);
    too_few
        .clone()
        .chain(too_few)
        .chain(ShardId(1).replicas())
        .for_each(|it| asked.answer(it, |_| true));
    let borrowed = asked.stage.shards.lapse_answer(HOME.replica(0), &asked.question, |_| true);
    asked.stage.say(HOME.replica(4), ToClient::Lapsed(asked.serial, borrowed));
    asked.answer(HOME.replica(5), |_| false);
    assert!(still_waits(&asked.calls[0]).await);

    let heard = asked.stage.heard_after(1_500).await;
    assert_eq!(heard.submitted(&asked.requests[0]), [], "no attempt follows the question");
    assert_eq!(
        heard.by(|it| matches!(it, ToReplica::AskLapse(..))),
        [4, 6].map(|it| HOME.replica(it))
    );
    asked.answer(HOME.replica(6), |_| true);
    assert!(!still_waits(&asked.calls[0]).await);
}

#[tokio::test(start_paused = true)]
async fn each_id_takes_whichever_five_replicas_agree_on_it() {
    let asked = Asked::new().await;
    let keys = asked.requests.each_ref().map(|it| it.request.key);
    for from in HOME.replicas().take(QUORUM + 1) {
        asked.answer(from, |key| keys.get(usize::from(from.index)) != Some(&key));
    }
    for (call, own) in asked.calls.into_iter().zip(keys) {
        let Err(Error::Lapsed { key, proof }) = call.await.unwrap() else {
            panic!("it has lapsed")
        };
        proof.verify(&asked.stage.shards.network, &mut rand::rng()).unwrap();
        assert_eq!((key, Vec::from_iter(proof.lapsed())), (own, vec![own]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_has_lapsed_may_be_submitted_again_and_commit() {
    let asked = Asked::new().await;
    HOME.replicas().for_each(|from| asked.answer(from, |_| true));
    let Asked { stage, requests: [request, _], calls: [call, _], question, .. } = asked;
    assert!(
        call.await
            .unwrap()
            .is_err_and(|it| matches!(it, Error::Lapsed { .. }) && !it.is_bad_input())
    );
    let again = stage.client.submit(request.clone());
    let heard = stage.heard_after(5).await;
    assert!(
        heard.0.iter().flat_map(|it| frames_in(&it.1)).any(|it| it.start_by_ms > question.until_ms)
    );
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 200, &request));
    assert_eq!(again.await.unwrap().outcome(), Outcome::Committed);
}

/// Two replicas are silent. Another client's attempt starts after four have answered, so no five ever agree.
#[tokio::test(start_paused = true)]
async fn a_call_that_one_replica_keeps_from_lapsing_asks_it_for_the_decision() {
    let asked = Asked::new().await;
    let (last, request) = (HOME.replica(QUORUM as u8 - 1), &asked.requests[0]);
    let commit = asked.stage.shards.commit(HOME, 200, request);
    HOME.replicas().take(QUORUM).for_each(|from| asked.answer(from, |_| from != last));
    asked.stage.script(move |replica, message| {
        (replica == last && matches!(message, ToReplica::Lookup(_))).then(|| commit.clone().into())
    });
    pass(2_000).await;
    assert!(!still_waits(&asked.calls[0]).await);
    let [call, _] = asked.calls;
    assert_eq!(call.await.unwrap().unwrap().outcome(), Outcome::Committed);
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
            assert!(frame.start_by_ms <= Frame::START_WITHIN_MS + 100, "{}", frame.start_by_ms);
        }
    }
}
