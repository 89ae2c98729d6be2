//! What the liars of another shard can make a replica do with true slices.

use std::{sync::Arc, time::Duration};

use tallyport_ledger::Ledger;
use tallyport_net::Peer;
use tallyport_protocol::{Batch, Delivery, Digest, Inputs, Message, ShardId, Verified, encode};
use tallyport_replica::messages::PeerMessage;

use crate::stage::{ME, Stage};

const SOURCE: ShardId = ShardId(1);

/// A true slice that is news. It has no tags, so each copy costs five signatures.
fn slice(stage: &Stage) -> PeerMessage {
    // An answer to a pledge is the least that makes a shard send anything.
    let batches = vec![Arc::new(Batch { messages: vec![Message::Pledge(Digest::ZERO)], paid: 0 })];
    let deliveries =
        vec![Delivery { source: ME.shard, first: 0, batches, acknowledged: 0, sent: 1 }];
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
