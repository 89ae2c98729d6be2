//! Attacks on what one shard is shown of another's stream.

use std::sync::Arc;

use tallyport_protocol::{Amount, InvalidInputs, Message, ProofError, ShardId, Slice};

use crate::harness::World;

const SOURCE: ShardId = ShardId(0);
const RECEIVER: ShardId = ShardId(1);

fn three_batches() -> (World, Slice) {
    let mut world = World::new();
    world.play("send a 0:0=1 -> 1:0=1 \n send b 0:0=2 -> 1:0=2 \n send c 0:0=3 -> 1:0=3");
    let slice = world.slice(SOURCE, RECEIVER);
    (world, slice)
}

#[test]
fn attack_12_a_slice_is_meant_for_another_shard() {
    let (mut world, slice) = three_batches();
    let mut offer = |shard, slice: Slice| world.try_block(ShardId(shard), &[], &[slice]);
    let from = |source| {
        let mut slice = slice.clone();
        slice.delivery.source = ShardId(source);
        slice
    };
    assert_eq!(offer(2, from(0)), Err(ProofError::Path.into()));
    assert_eq!(offer(1, from(2)), Err(ProofError::Shard.into()));
    assert_eq!(offer(1, from(9)), Err(ProofError::Shard.into()));
    assert_eq!(offer(0, from(0)), Err(InvalidInputs::Deliveries));
    let twice = [slice.clone(), slice];
    assert_eq!(world.try_block(RECEIVER, &[], &twice), Err(InvalidInputs::Deliveries));
    world.aftermath();
}

#[test]
fn attack_12_a_slice_is_renumbered_reordered_or_changed() {
    let (mut world, genuine) = three_batches();
    let edits: [fn(&mut Slice); 6] = [
        |slice| drop(slice.delivery.batches.remove(1)),
        |slice| slice.delivery.batches.swap(0, 1),
        |slice| slice.delivery.batches[2] = slice.delivery.batches[0].clone(),
        |slice| Arc::make_mut(&mut slice.delivery.batches[2]).paid += 1,
        |slice| {
            let batch = Arc::make_mut(&mut slice.delivery.batches[0]);
            let Message::Prepare { postings, .. } = &mut batch.messages[0] else { panic!() };
            postings[0].amount = Amount(1_000);
        },
        |slice| {
            *slice = slice.trimmed(1, u32::MAX).unwrap();
            slice.delivery.first = 0;
        },
    ];
    for edit in edits {
        let mut slice = genuine.clone();
        edit(&mut slice);
        assert_eq!(world.try_block(RECEIVER, &[], &[slice]), Err(ProofError::Path.into()));
    }
    world.play("settle \n expect 1:0 has 106").aftermath();
}

#[test]
fn attack_12_a_genuine_slice_leaves_a_gap() {
    let (mut world, slice) = three_batches();
    world.block(RECEIVER, &[], &[slice.trimmed(1, u32::MAX).unwrap()]);
    assert_eq!(world.ledgers[1].settled().received(SOURCE), 0);
    world.play("settle \n expect 1:0 has 106").aftermath();
}

/// A receiver that believed it would keep the source's replicas from voting after their next start.
#[test]
fn attack_12_a_slice_names_another_view_than_its_proof() {
    let (mut world, genuine) = three_batches();
    for view in [0, genuine.delivery.view + 1] {
        let mut slice = genuine.clone();
        slice.delivery.view = view;
        assert_eq!(world.try_block(RECEIVER, &[], &[slice]), Err(ProofError::Path.into()));
    }
    world.play("settle \n expect 1:0 has 106").aftermath();
}

/// A sender that believed it would throw away batches that nobody has taken.
#[test]
fn attack_12_an_acknowledgement_is_forged() {
    let (mut world, _) = three_batches();
    let mut forged = world.slice(RECEIVER, SOURCE);
    forged.delivery.acknowledged = 3;
    assert_eq!(world.try_block(SOURCE, &[], &[forged]), Err(ProofError::Path.into()));
    assert_eq!(world.ledgers[0].unacknowledged(RECEIVER), 0..3);
    world.play("settle \n expect 1:0 has 106").aftermath();
}
