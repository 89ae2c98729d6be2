//! What the liars of another shard can make a replica do with true slices.

use std::{sync::Arc, time::Duration};

use tallyport_ledger::Ledger;
use tallyport_net::Peer;
use tallyport_protocol::{
    Batch, CooperativeId, Decision, DecisionProof, Delivery, Digest, Finality, Header, Inputs,
    Message, Outcome, RequestId, RequestKey, ShardId, Verified, encode, wire::MAX_ITEMS,
};
use tallyport_replica::messages::{PeerMessage, Proofs};

use crate::stage::{ME, Stage};

const SOURCE: ShardId = ShardId(1);

/// A true slice that is news. It has no tags, so each copy costs five signatures.
fn slice(stage: &Stage) -> PeerMessage {
    // An answer to a pledge is the least that makes a shard send anything.
    let batches = vec![Arc::new(Batch { messages: vec![Message::Pledge(Digest::ZERO)], paid: 0 })];
    let deliveries = vec![Delivery {
        epoch: 0,
        source: ME.shard,
        first: 0,
        batches,
        acknowledged: 0,
        sent: 1,
        view: 0,
    }];
    let inputs = Inputs { deliveries, ..Inputs::default() };
    let mut ledger = Ledger::genesis(stage.network.clone(), SOURCE, None).unwrap();
    ledger.finalize(ledger.settled().execute(1, 1, Verified::vouched_by_quorum(&inputs)));
    let certificate = stage.certify(ledger.header().clone()).certificate;
    PeerMessage::Slice(Box::new(ledger.slice(ME.shard, u32::MAX, &certificate)))
}

/// How many of the copies that a replica of the source sends at once are checked and passed on.
async fn passed_on(stage: &mut Stage, sender: u8, copies: usize) -> usize {
    let frame = encode(&slice(stage));
    (0..copies).for_each(|_| stage.deliver(Peer::Replica(SOURCE.replica(sender)), frame.clone()));
    let mut count = 0;
    let note = |_, message| {
        count += usize::from(matches!(message, PeerMessage::Slice(_)));
        None
    };
    stage.play(Duration::from_millis(1), note).await;
    count
}

#[tokio::test(start_paused = true)]
async fn attack_26_a_liar_of_another_shard_repeats_a_true_slice_without_end() {
    let mut stage = Stage::new().await;
    assert_eq!(passed_on(&mut stage, 2, 1_000).await, 1);
    assert_eq!(passed_on(&mut stage, 3, 1).await, 1, "a correct replica is still heard");
}

/// It would take the place of a useful one, at a proposer that keeps one from each peer.
#[tokio::test(start_paused = true)]
async fn a_true_slice_that_leaves_out_the_batch_that_is_due_is_not_passed_on() {
    let mut stage = Stage::new().await;
    let PeerMessage::Slice(whole) = slice(&stage) else { unreachable!() };
    let useless = PeerMessage::Slice(Box::new(whole.trimmed(1, u32::MAX).unwrap()));
    stage.deliver(Peer::Replica(SOURCE.replica(2)), encode(&useless));
    let sent = stage.sent_to_replicas(Duration::from_millis(10)).await;
    assert!(!sent.iter().any(|(_, message)| matches!(message, PeerMessage::Slice(_))));
}

/// The frame in which a source answers a relay that has asked for all that it may.
fn full_answer(stage: &Stage) -> Vec<u8> {
    let decisions = Vec::from_iter((0..MAX_ITEMS as u128).map(|number| Decision {
        key: RequestKey { submitter: CooperativeId(0), id: RequestId(number.to_be_bytes()) },
        request: Digest::ZERO,
        outcome: Outcome::Committed,
        shards: 2,
    }));
    let tree = Decision::tree(&decisions);
    let header =
        Header { shard: SOURCE, decisions: tree.root(), ..stage.genesis().header().clone() };
    let finality = Finality { certified: stage.certify(header), ancestors: Vec::new() };
    let proofs = (0..MAX_ITEMS).map(|at| DecisionProof::new(&decisions, &tree, at)).collect();
    encode(&PeerMessage::Proofs(vec![Proofs { finality, proofs }]))
}

/// A cooperative can order one such answer for each block, by looking up its own commits.
#[tokio::test(start_paused = true)]
async fn the_proofs_that_a_correct_replica_is_asked_for_do_not_hold_up_its_slices() {
    let mut stage = Stage::new().await;
    let (answer, interval_ms) = (full_answer(&stage), stage.network.timing().block_interval_ms);
    for _ in 0..600 {
        stage.play(Duration::from_millis(interval_ms.into()), |_, _| None).await;
        stage.deliver(Peer::Replica(SOURCE.replica(2)), answer.clone());
    }
    assert_eq!(passed_on(&mut stage, 2, 1).await, 1);
}

/// Nobody has subscribed to these proofs, so each frame that is read gets a reply.
#[tokio::test(start_paused = true)]
async fn a_long_frame_does_not_crowd_out_the_next_at_a_replica_that_has_time_for_both() {
    let mut stage = Stage::new().await;
    stage.play(Duration::from_secs(1), |_, _| None).await;
    (0..2).for_each(|_| stage.deliver(Peer::Replica(SOURCE.replica(2)), full_answer(&stage)));
    let sent = stage.sent_to_replicas(Duration::from_millis(10)).await;
    assert_eq!(sent.iter().filter(|(to, _)| to.shard == SOURCE).count(), 2);
}

#[tokio::test(start_paused = true)]
async fn over_a_distance_a_stray_slice_is_passed_on_to_two_proposers() {
    assert_eq!(passed_on(&mut Stage::apart(20).await, 2, 1).await, 2);
}

#[tokio::test(start_paused = true)]
async fn over_a_distance_other_shards_are_dialled_before_there_is_anything_to_send() {
    let mut stage = Stage::apart(20).await;
    stage.play(Duration::from_secs(1), |_, _| None).await;
    assert!(std::iter::from_fn(|| stage.dialled.try_recv().ok()).eq(SOURCE.replicas()));
}
