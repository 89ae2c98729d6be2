//! A snapshot is the whole state, and a header accepts exactly one.

use std::ops::Range;

use tallyport_ledger::{Ledger, SnapshotError};
use tallyport_protocol::{Ticket, encode};

use crate::harness::{World, with_standing_votes};

/// Shard 0 has something of every kind: forgotten and remembered ids, undecided transfers,
/// promises, acknowledged and unacknowledged batches, and accounts in every state.
fn busy() -> World {
    let mut world = World::with(|manifest| manifest.rules.remembered_ids = 2);
    world.play(
        "
        send old 0:0=5 -> 1:0=5
        send - open 0:30
        send - close 0:30
        send - freeze 3:1
        settle
        wait 60001
        send a 0:0=10 1:0=10 -> 2:0=20
        send b 3:0=10 -> 2:0=10
        send c 1:1=10 0:1=10 -> 3:2=20
        send d 2:1=10 -> 0:2=10
        deliver 1>0 2>0
        wait 500
        block 0
        ",
    );
    world
}

/// Shard 0 has standing votes that it holds, has given and is withdrawing, a credit that is not
/// acknowledged, a close that waits, a pledge, and a transfer that waits for one.
fn busy_with_standing_votes() -> World {
    let mut world = World::with(with_standing_votes);
    world.play(
        "
        send old 0:0=5 -> 1:0=3 2:0=2
        send - 1:9=1 -> 0:9=1
        send - 0:8=100 -> 0:9=100
        settle
        wait 400
        send a 0:0=10 -> 1:0=10
        expect a committed
        send b 0:1=10 2:1=10 -> 1:1=20
        send c 2:2=10 0:2=10 -> 2:3=20
        preview c
        expect 0:2 has 100 held 10
        send d close 0:8
        expect d undecided
        ",
    );
    world
}

/// Shard 0 has forgotten ids in a span, in filed traces and in a loose one.
fn with_traces() -> World {
    let mut world = World::with(|it| (it.rules.remembered_ids, it.rules.id_limit) = (1, 40));
    world.play(&"send - 0:0=1 -> 0:1=1 \n wait 60001 \n".repeat(12));
    world
}

fn restore(world: &World, snapshot: &[u8]) -> Result<Ledger, SnapshotError> {
    Ledger::restore(world.network.clone(), world.ledgers[0].header().clone(), snapshot)
}

#[test]
fn a_restored_ledger_goes_on_exactly_like_the_original() {
    for busy in [busy, busy_with_standing_votes] {
        let (mut original, mut restored) = (busy(), busy());
        restored.play("restart 0 1 2");
        for world in [&mut original, &mut restored] {
            world
                .play("submit old a b \n settle 0 1 \n wait 60001 \n send - open 0:50")
                .aftermath();
        }
        assert_eq!(original.history, restored.history);
        assert_eq!(original.ledgers[0].snapshot(), restored.ledgers[0].snapshot());
    }
}

#[test]
fn a_snapshot_with_any_byte_altered_missing_or_added_is_refused() {
    for world in [busy(), busy_with_standing_votes(), with_traces()] {
        let snapshot = world.ledgers[0].snapshot();
        assert!(restore(&world, &snapshot).is_ok());
        for at in 0..snapshot.len() {
            for flip in [0x01, 0x02, 0x80, 0xff] {
                let mut altered = snapshot.clone();
                altered[at] ^= flip;
                assert!(restore(&world, &altered).is_err(), "byte {at} is not checked");
            }
            assert!(restore(&world, &snapshot[..at]).is_err());
        }
        assert!(restore(&world, &[&snapshot[..], &[0]].concat()).is_err());
    }
}

#[test]
fn a_snapshot_of_another_height_or_shard_is_refused() {
    let mut world = busy();
    let earlier = world.ledgers[0].snapshot();
    world.play("send - freeze 0:10");
    assert!(matches!(restore(&world, &earlier), Err(SnapshotError::Mismatch)));
    assert!(matches!(restore(&world, &world.ledgers[1].snapshot()), Err(SnapshotError::Mismatch)));
}

/// A page hashes alike with an unknown account or without, so only the count in the leaf refuses it.
#[test]
fn a_snapshot_padded_with_an_unknown_account_is_refused() {
    let world = World::new();
    let (mut snapshot, shapes, values) = with_first_rows(&world);
    snapshot[4] += 1;
    // Its balance is one byte of zero, and its status a flipped bit.
    snapshot.splice(values.end..values.end, [0, 1]);
    snapshot.insert(shapes.end, 0x10);
    assert!(matches!(restore(&world, &snapshot), Err(SnapshotError::Mismatch)));
}

/// A new world's snapshot, and where the first register's shapes and values are. Each value is a balance of one byte.
fn with_first_rows(world: &World) -> (Vec<u8>, Range<usize>, Range<usize>) {
    let snapshot = world.ledgers[0].snapshot();
    // It starts with the number of registers, and then the first one's number of rows.
    assert_eq!(snapshot[4..28], [&[10, 0, 0, 0][..], &[0; 10], &[100; 10]].concat());
    (snapshot, 8..18, 18..28)
}

#[test]
fn a_snapshot_whose_accounts_are_true_but_not_packed_tightly_is_refused() {
    let world = World::new();
    for (shape, zeros) in [(0x01, 1), (0x08, 8), (0x10, 1), (0x80, 8), (0xf0, 8)] {
        let (mut snapshot, shapes, values) = with_first_rows(&world);
        snapshot[shapes.end - 1] = shape;
        snapshot.splice(values.end..values.end, vec![0; zeros]);
        assert!(matches!(restore(&world, &snapshot), Err(SnapshotError::Mismatch)), "{shape:x}");
    }
}

#[test]
fn a_snapshot_with_its_undecided_transfers_out_of_order_is_refused() {
    let mut world = World::new();
    world.play("send a 0:0=1 -> 1:0=1 \n send b 0:0=1 -> 1:0=1");
    let mut snapshot = world.ledgers[0].snapshot();
    // An entry starts with its ticket and then its key.
    let [a, b] = ["a", "b"].map(|name| {
        let key = encode(&world.named[name].request.key);
        snapshot.windows(key.len()).position(|bytes| bytes == key).unwrap() - size_of::<Ticket>()
    });
    snapshot[a..b + (b - a)].rotate_left(b - a);
    assert!(matches!(restore(&world, &snapshot), Err(SnapshotError::Decode(_))));
}
