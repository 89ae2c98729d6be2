//! What is missing or spoiled is noticed, believed by nobody, and fetched from peers.

use std::sync::atomic::Ordering::Relaxed;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyport_archive::{
    Segment,
    history::{Entries, Offer, Want},
};
use tallyport_protocol::{CooperativeId, REPLICAS, catalog::Summary, encode};

use crate::{
    books::Books,
    rig::{Rig, Watched, pass},
};

/// The segment that carries the first index.
const CARRIER: u64 = 15;

/// Ways to spoil what a store has of the first segment, or the way to it. Each gives the segment
/// that is to be replaced, and what with.
fn harms(rig: &Rig) -> [(&'static str, u64, Option<Vec<u8>>); 5] {
    let (books, blocks) = (&rig.books, rig.books.blocks_of(0));
    let mut flipped = books.segment(0).bytes().to_vec();
    let middle = flipped.len() / 4;
    flipped[middle] ^= 1;
    let carrier = books.segment(CARRIER).prove(&books.network, &mut crate::books::rng()).unwrap();
    let mut indexes = carrier.indexes;
    indexes[0].0[0] = Summary::empty(0, 0);
    let hiding = Segment::build(&books.network, CARRIER, &carrier.blocks, &indexes);
    [
        ("deleted", 0, None),
        ("a flipped bit", 0, Some(flipped)),
        ("another segment", 0, Some(books.segment(1).bytes().to_vec())),
        ("its first block left out", 0, Some(books.build(0, &blocks[1..]).bytes().to_vec())),
        ("an index that says it has nothing", CARRIER, Some(hiding.bytes().to_vec())),
    ]
}

async fn harm(rig: &Rig, number: u64, bytes: Option<Vec<u8>>) {
    let archive = rig.archive(0);
    let (store, name) = (archive.store(), archive.segment_name(number));
    bytes
        .map_or_else(|| store.delete(&name), |bytes| store.put(&name, bytes.into()))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_spoiled_store_hides_no_decision_and_is_repaired_once_it_is_read() {
    for (what, number, bytes) in harms(&Rig::new(20)) {
        for is_lookup in [true, false] {
            let rig = Rig::new(20).run(0..REPLICAS).await;
            harm(&rig, number, bytes.clone()).await;
            if is_lookup {
                assert_eq!(
                    rig.look_up(0, rig.key_in(0)).await.unsearched,
                    [rig.key_in(0)],
                    "{what}"
                );
            } else {
                let whose = rig.books.blocks_of(0)[0].entries.extracts[0].series.cooperative();
                assert_eq!(rig.entries(0, whose, 1..2).await, Entries::Unavailable, "{what}");
            }
            pass(10).await;
            assert_eq!(rig.history(0).health().repairs, 1, "{what}");
            rig.assert_archived(0).await;
            rig.assert_whole(0).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_scrub_finds_what_nobody_reads() {
    for (what, number, bytes) in harms(&Rig::new(20)) {
        let mut rig = Rig::new(20).run(1..REPLICAS).await;
        rig.scrub_bytes_per_s = 2 << 20;
        let rig = rig.run(0..1).await;
        harm(&rig, number, bytes).await;
        pass(1_000).await;
        assert_eq!(rig.history(0).health().repairs, 1, "{what}");
        rig.assert_archived(0).await;
    }
}

/// The replica has no file of the carrier, and no peer.
#[tokio::test(start_paused = true)]
async fn it_mends_a_copy_of_indexes_too_but_never_from_a_forged_carrier() {
    for is_forged in [false, true] {
        let mut rig = Rig::new(20).keeping(0);
        rig.scrub_bytes_per_s = 2 << 20;
        let rig = rig.run(0..1).await;
        let archive = rig.archive(0);
        let name = archive.indexes_name(CARRIER).unwrap();
        let copy = archive.store().get(&name, 1 << 20).await.unwrap().unwrap();
        if is_forged {
            let [.., (_, number, hiding)] = harms(&rig);
            harm(&rig, number, hiding).await;
        } else {
            archive.store().put(&name, vec![0; copy.len()].into()).await.unwrap();
        }
        pass(30).await;
        assert!(archive.store().get(&name, 1 << 20).await.unwrap() == Some(copy), "{is_forged}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_with_nothing_gets_everything_although_two_peers_lie() {
    let lies: [fn(&mut Offer); 3] = [
        |offer| match offer {
            Offer::Blocks(blocks) => _ = blocks.drain(..blocks.len().min(1)),
            Offer::Index(index) => index.iter_mut().for_each(|index| index.0.swap(0, 1)),
            Offer::Piece(_) | Offer::Archived(_) | Offer::Horizon(_) | Offer::GivenUp(_) => {}
        },
        |offer| {
            let Offer::Blocks(blocks) = offer else { return };
            let frames = blocks.iter_mut().flat_map(|block| &mut block.frames);
            frames.for_each(|frame| frame.signature.0[0] ^= 1);
        },
        |offer| {
            let Offer::Blocks(blocks) = offer else { return };
            blocks
                .iter_mut()
                .for_each(|it| it.finality.certified.certificate.signatures.swap(0, 1));
        },
    ];
    for lie in lies {
        let mut rig = Rig::new(40).run(1..REPLICAS).await;
        rig.wires.lock().lies[1..3].fill(Some(lie));
        rig.start(0).await;
        rig.record(0, 0..0);
        assert_eq!(rig.history(0).health().missing_segments, 40);
        pass(10).await;
        assert_eq!(rig.history(0).health().missing_segments, 0);
        rig.assert_archived(0).await;
        rig.assert_whole(0).await;
    }
}

/// Each executed a different stretch, and jumped over the rest by snapshots. Then all restarted.
#[tokio::test(start_paused = true)]
async fn a_segment_of_which_every_replica_has_only_a_fragment_is_put_together() {
    let mut rig = Rig::new(3);
    for index in 0..REPLICAS {
        rig.start(index).await;
        for place in (index..rig.books.blocks.len()).step_by(REPLICAS) {
            rig.record(index, place..place + 1);
        }
        rig.history(index).sync().await;
    }
    for index in 0..REPLICAS {
        rig.start(index).await;
        rig.record(index, 0..0);
    }
    pass(30).await;
    for index in 0..REPLICAS {
        rig.assert_archived(index).await;
        rig.assert_whole(index).await;
    }
}

/// Otherwise replicas that lose their disks one after another would wear the copies down to none.
#[tokio::test(start_paused = true)]
async fn a_damaged_or_lost_disk_is_backfilled_even_while_every_store_is_down() {
    let rig = Rig::new(20);
    rig.stores.iter().for_each(|store| store.is_down.store(true, Relaxed));
    let mut rig = rig.run(0..REPLICAS).await;
    for index in 0..REPLICAS {
        rig.disks[index] = Default::default();
        rig.start(index).await;
        rig.record(index, 0..0);
        pass(5).await;
    }
    assert!(rig.disks[0].corrupt("history-000000000000", 40));
    assert_eq!(rig.entries(0, CooperativeId(0), 1..2).await, Entries::Unavailable);
    pass(5).await;
    rig.assert_whole(0).await;
}

/// Other leaders' blocks can take a replica beyond its limit, so even that is no bound on the backfill.
#[tokio::test(start_paused = true)]
async fn disks_that_are_lost_in_turn_lose_nothing_however_much_waits_for_the_stores() {
    let mut rig = Rig::new(20);
    rig.unarchived_bytes = 64 << 10;
    rig.stores.iter().for_each(|store| store.is_down.store(true, Relaxed));
    let mut rig = rig.run(0..REPLICAS).await;
    assert!(rig.history(0).health().unarchived_bytes > rig.unarchived_bytes);
    rig.wires.lock().lies[5..].fill(Some(|offer| match offer {
        Offer::Blocks(blocks) => blocks.clear(),
        Offer::Index(index) => *index = None,
        Offer::Piece(piece) => *piece = None,
        Offer::Archived(below) | Offer::Horizon(below) => *below = u64::MAX,
        Offer::GivenUp(_) => {}
    }));
    for index in 0..5 {
        rig.disks[index] = Default::default();
        rig.start(index).await;
        rig.record(index, 0..0);
        pass(5).await;
    }
    rig.stores.iter().for_each(|store| store.is_down.store(false, Relaxed));
    pass(10).await;
    for index in 0..5 {
        assert_eq!(rig.history(index).health().missing_segments, 0);
        rig.assert_archived(index).await;
    }
}

#[tokio::test(start_paused = true)]
async fn history_that_peers_have_archived_does_not_fill_the_room_of_a_replica_without_a_store() {
    let mut rig = Rig::new(40).run(1..REPLICAS).await;
    rig.unarchived_bytes = 128 << 10;
    rig.stores[0].is_down.store(true, Relaxed);
    rig.wires.lock().lies[1..3].fill(Some(|offer| {
        if let Offer::Archived(below) = offer {
            *below = 0
        }
    }));
    rig.start(0).await;
    rig.record(0, 0..0);
    pass(30).await;
    let used_bytes = rig.history(0).health().unarchived_bytes;
    assert!((1..rig.unarchived_bytes / 2).contains(&used_bytes), "{used_bytes}");
}

/// The store is down, so what the disk has lost can come only from peers.
#[tokio::test(start_paused = true)]
async fn a_corrupt_byte_in_any_file_costs_a_backfill_and_never_a_wrong_answer() {
    let mut rig = Rig::new(4).run(1..3).await;
    for seed in 0..64 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        (rig.disks[0], rig.stores[0]) = (Default::default(), Watched::in_memory());
        rig.stores[0].is_down.store(true, Relaxed);
        rig = rig.run(0..1).await;
        rig.history(0).sync().await;
        for _ in 0..rng.random_range(1..4) {
            let (name, bytes) = rig.disks[0].files().choose(rng).unwrap().clone();
            assert!(rig.disks[0].corrupt(&name, rng.random_range(0..bytes)));
        }
        rig.start(0).await;
        rig.record(0, 0..0);
        for decision in rig.books.blocks.iter().flat_map(|(_, block)| &block.decisions) {
            let lookup = rig.look_up(0, decision.key).await;
            let mut proofs = lookup.found.iter().flat_map(|(_, proofs)| proofs);
            assert!(proofs.all(|proof| proof.decision == *decision), "seed {seed}");
            assert!(lookup.absent.is_empty() && lookup.pruned.is_empty(), "seed {seed}");
        }
        pass(30).await;
        rig.assert_whole(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_backfill_ends_within_the_limit_and_with_the_newest_on_the_disk() {
    let mut rig = Rig::new(40).keeping(32 << 10).run(1..REPLICAS).await;
    rig.start(0).await;
    rig.record(0, 0..10);
    pass(30).await;
    // The backfill has synced the open segment, which its peers do only with a snapshot.
    rig.history(0).sync().await;
    rig.history(1).sync().await;
    assert_eq!(rig.disks[0].files(), rig.disks[1].files());
    rig.assert_archived(0).await;
    rig.assert_whole(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_peer_is_offered_the_first_blocks_that_it_wants_and_only_so_many_bytes() {
    const ANSWER_BYTES: usize = 256 << 10;
    let mut books = Books::new(1 << 20);
    books.fill(1, 50);
    let rig = Rig::of(books).run(0..1).await;
    let blocks = rig.books.blocks_of(0);
    let offered =
        async |numbers| match rig.history(0).offer(rig.catalog(), Want::Blocks(numbers)).await {
            Offer::Blocks(blocks) => blocks,
            other => panic!("{other:?}"),
        };
    let start = blocks[3].numbers().start;
    assert!(offered(start..blocks[5].numbers().end).await == blocks[3..6]);
    let most = offered(start..u64::MAX).await;
    let bytes = |count| most[..count].iter().map(|block| encode(block).len()).sum::<usize>();
    assert!(blocks[3..].starts_with(&most));
    assert!(bytes(most.len() - 1) < ANSWER_BYTES && ANSWER_BYTES <= bytes(most.len()));
}

#[tokio::test(start_paused = true)]
async fn a_segment_of_a_later_format_is_left_alone_and_a_flipped_bit_does_not_pass_for_one() {
    // A format's checksum covers its number. So format 5 has another, though its digit is only one bit away.
    for (digit, checksum, is_later) in [(b'7', 0, true), (b'5', 1, true), (b'4' ^ 1, 0, false)] {
        let rig = Rig::new(20).run(0..REPLICAS).await;
        let mut bytes = rig.books.segment(0).bytes().to_vec();
        bytes["tallyport segment ".len()] = digit;
        bytes["tallyport segment 2\n".len() + 4] ^= checksum;
        harm(&rig, 0, Some(bytes.clone())).await;
        rig.look_up(0, rig.key_in(0)).await;
        pass(60).await;
        let (archive, health) = (rig.archive(0), rig.history(0).health());
        let found = archive.store().get(&archive.segment_name(0), u64::MAX).await.unwrap();
        assert_eq!((found.unwrap() == bytes, health.failures > 0), (is_later, is_later));
        assert_eq!(health.repairs, u64::from(!is_later));
    }
}

/// How many tenths of a second an empty replica takes to refill from peers that each need a while to answer.
async fn refill_tenths(is_arriving: bool) -> usize {
    let mut rig = Rig::new(12).run(1..REPLICAS).await;
    rig.stores[1..].iter().for_each(|store| store.read_ms.store(150, Relaxed));
    rig.start(0).await;
    rig.record(0, 0..0);
    let mut tenths = 1;
    while rig.history(0).health().missing_segments > 0 {
        rig.history(0).look(|_| if is_arriving { tenths } else { 0 });
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        tenths += 1;
    }
    tenths
}

#[tokio::test(start_paused = true)]
async fn a_refill_leaves_a_line_that_it_has_filled_to_the_votes_for_most_of_the_time() {
    let (wide, narrow) = (refill_tenths(false).await, refill_tenths(true).await);
    assert!((2 * wide..5 * wide).contains(&narrow), "{wide} {narrow}");
}
