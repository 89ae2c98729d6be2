//! A replica vouches for, and reports as whole, only what a power cut would leave it.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tallyport_archive::history::{Custody, Offer};
use tallyport_protocol::REPLICAS;
use tallyport_store::{Disk, MemoryDisk};
use tokio::time::sleep;

use crate::rig::{Rig, pass};

const STEP: Duration = Duration::from_millis(10);

const ALL: Custody = Custody { from_segment: 0, until_decision: u64::MAX };

fn decided(rig: &Rig) -> u64 {
    rig.catalog().summaries().next_back().unwrap().decisions.end
}

fn covers_all(rig: &Rig, custody: Custody) -> bool {
    custody.from_segment == 0 && custody.until_decision == decided(rig)
}

/// Whether replica 0 vouches for all of history, or says that it lacks none.
fn claims_all(rig: &Rig) -> bool {
    covers_all(rig, rig.history(0).custody()) || rig.history(0).health().missing_segments == 0
}

fn silence_peers(rig: &Rig) {
    rig.wires.lock().lies.fill(Some(|offer| *offer = Offer::Archived(0)));
}

fn without_stores(segments: u64) -> Rig {
    let rig = Rig::new(segments);
    rig.stores.iter().for_each(|store| store.is_down.store(true, Relaxed));
    rig
}

async fn restart_on(rig: &mut Rig, disk: MemoryDisk) {
    rig.disks[0] = disk;
    rig.start(0).await;
    rig.record(0, 0..0);
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_at_any_step_of_a_backfill_takes_back_nothing_that_is_claimed_before_or_after()
{
    let (mut rig, rng) = (without_stores(4).run(1..2).await, &mut ChaCha8Rng::seed_from_u64(0));
    rig.disks[0].set_delay(|| sleep(STEP));
    rig.start(0).await;
    rig.record(0, 0..0);
    let mut cuts = Vec::<(MemoryDisk, bool)>::new();
    while cuts.last().is_none_or(|&(_, has_claimed)| !has_claimed) {
        assert!(cuts.len() < 1_000, "it never has all");
        sleep(STEP).await;
        cuts.extend((0..4).map(|_| (rig.disks[0].copy().lose_power(rng), claims_all(&rig))));
    }
    silence_peers(&rig);
    for (disk, has_claimed) in cuts {
        restart_on(&mut rig, disk).await;
        if has_claimed || claims_all(&rig) {
            rig.assert_whole(0).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn files_that_a_killed_process_had_not_synced_count_once_they_are_checked_and_synced() {
    let mut rig = without_stores(4);
    rig.start(0).await;
    let ended = rig.books.blocks.iter().rposition(|(filing, _)| filing.closing.is_some()).unwrap();
    rig.books.blocks.truncate(ended + 1);
    rig.record(0, 0..ended + 1);
    pass(1).await;
    assert!(rig.disks[0].corrupt("history-000000000001", 40));
    let disk = rig.disks[0].clone();
    restart_on(&mut rig, disk).await;
    assert_eq!(rig.history(0).vouch(rig.catalog(), ALL).await.until_decision, 0);
    rig.history(0).sync().await;
    assert_eq!(rig.history(0).custody().from_segment, 2);
    for number in [0, 2, 3] {
        let segment = rig.books.segment(number);
        assert!(rig.disks[0].any_durable(|file| file == segment.bytes()), "segment {number}");
    }
}

#[tokio::test(start_paused = true)]
async fn executed_blocks_are_vouched_for_only_after_a_sync_which_the_question_brings_about() {
    let mut rig = without_stores(4).run(0..1).await;
    assert_eq!(rig.history(0).custody().until_decision, 0);
    assert_eq!(rig.history(0).vouch(rig.catalog(), ALL).await.until_decision, 0);
    pass(1).await;
    assert!(covers_all(&rig, rig.history(0).vouch(rig.catalog(), ALL).await));
    let disk = rig.disks[0].lose_power(&mut ChaCha8Rng::seed_from_u64(0));
    restart_on(&mut rig, disk).await;
    assert!(covers_all(&rig, rig.history(0).custody()));
    rig.assert_whole(0).await;
}

/// A replica that has gone back to an older snapshot executes blocks whose files it has.
#[tokio::test(start_paused = true)]
async fn a_power_cut_takes_nothing_from_files_that_are_being_written_again() {
    let (mut rig, rng) = (without_stores(3).run(0..1).await, &mut ChaCha8Rng::seed_from_u64(0));
    rig.history(0).sync().await;
    rig.disks[0].set_delay(|| sleep(STEP));
    rig.record(0, 0..rig.books.blocks.len());
    let mut cuts = Vec::new();
    for _ in 0..30 {
        sleep(STEP).await;
        cuts.push(rig.disks[0].copy().lose_power(rng));
    }
    for disk in cuts {
        restart_on(&mut rig, disk).await;
        pass(1).await;
        rig.assert_whole(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_the_store_only_says_it_has_is_read_there_before_it_is_vouched_for() {
    let mut rig = Rig::new(40).run(0..1).await;
    let archive = rig.archive(0);
    archive.store().delete(&archive.segment_name(9)).await.unwrap();
    restart_on(&mut rig, MemoryDisk::new()).await;
    pass(10).await;
    rig.history(0).sync().await;
    assert!(rig.history(0).custody().from_segment > 9);
    let mut custody = Custody::default();
    for _ in 0..40 {
        custody = rig.history(0).vouch(rig.catalog(), ALL).await;
    }
    assert_eq!(custody.until_decision, rig.books.blocks_of(9)[0].numbers().start);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_says_it_has_everything_and_has_nothing_is_filled_from_peers() {
    let mut rig = Rig::new(20).run(1..REPLICAS).await;
    rig.archive(0).set_verified(0, u64::MAX).await.unwrap();
    restart_on(&mut rig, MemoryDisk::new()).await;
    pass(10).await;
    rig.assert_archived(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_that_hangs_holds_up_a_whole_backfill_for_less_than_a_second() {
    let rig = Rig::new(40);
    rig.stores.iter().for_each(|store| store.read_ms.store(3_600_000, Relaxed));
    let mut rig = rig.run(1..REPLICAS).await;
    // The first peer to be asked has lost a file, and must not look for it in its store.
    rig.disks[1].remove("history-000000000030").await.unwrap();
    restart_on(&mut rig, MemoryDisk::new()).await;
    sleep(Duration::from_millis(1_100)).await;
    assert_eq!(rig.history(0).health().missing_segments, 0);
}

#[tokio::test(start_paused = true)]
async fn what_only_a_slow_store_has_is_still_found_there() {
    let mut rig = Rig::new(5).run(0..1).await;
    rig.stores[0].read_ms.store(8_000, Relaxed);
    rig.books.blocks.retain(|(filing, _)| filing.segment == 5);
    restart_on(&mut rig, MemoryDisk::new()).await;
    rig.record(0, 0..rig.books.blocks.len());
    pass(120).await;
    assert_eq!(rig.history(0).health().missing_segments, 0);
}

#[tokio::test(start_paused = true)]
async fn blocks_that_a_seeded_replica_goes_past_are_copied_from_the_store_or_found_lacking() {
    let mut rig = Rig::new(4).run(0..1).await;
    restart_on(&mut rig, MemoryDisk::new()).await;
    let [ended, open] = [1, 4].map(|segment| rig.books.blocks_of(segment)[0].numbers());
    assert!(rig.history(0).take_custody(rig.catalog(), ended).await);
    assert!(!rig.history(0).take_custody(rig.catalog(), open).await);
    rig.history(0).sync().await;
    rig.stores[0].is_down.store(true, Relaxed);
    let disk = rig.disks[0].lose_power(&mut ChaCha8Rng::seed_from_u64(0));
    restart_on(&mut rig, disk).await;
    assert_eq!(rig.look_up(0, rig.key_in(1)).await.found.len(), 1);
}

/// Five peers are down, so each segment that is not to be had takes five seconds.
#[tokio::test(start_paused = true)]
async fn old_segments_that_no_peer_gives_do_not_keep_a_new_one_from_being_asked_for_again() {
    static FIRST_GIVEN: AtomicU64 = AtomicU64::new(u64::MAX);
    let mut rig = without_stores(100).run(1..2).await;
    rig.wires.lock().lies[1] = Some(|offer| {
        let Offer::Blocks(blocks) = offer else { return };
        blocks.retain(|block| block.numbers().start >= FIRST_GIVEN.load(Relaxed));
    });
    restart_on(&mut rig, MemoryDisk::new()).await;
    pass(20).await;
    FIRST_GIVEN.store(rig.books.blocks_of(99)[0].numbers().start, Relaxed);
    pass(180).await;
    assert_eq!(rig.look_up(0, rig.key_in(99)).await.found.len(), 1);
}

/// Each step takes this disk 50 ms, and the peer gives a segment in 20 ms.
#[tokio::test(start_paused = true)]
async fn a_backfill_does_not_pile_up_in_memory_while_the_disk_syncs() {
    let mut rig = without_stores(200).run(1..2).await;
    rig.disks[1].set_delay(|| sleep(2 * STEP));
    rig.disks[0].set_delay(|| sleep(5 * STEP));
    rig.start(0).await;
    rig.record(0, 0..0);
    let mut most_bytes = 0;
    for _ in 0..1_000 {
        sleep(10 * STEP).await;
        let inventory = rig.disks[0].files().into_iter().find(|(name, _)| name == "history-loose");
        most_bytes = most_bytes.max(inventory.map_or(0, |(_, bytes)| bytes));
    }
    assert_eq!(rig.history(0).health().missing_segments, 0);
    let segments = most_bytes / rig.books.segment(0).bytes().len() as u64;
    assert!(segments <= 20, "one sync wrote as much as {segments} segments that had no file");
}

/// A restart can leave the history ahead of the ledger, which stays so while the shard is stalled.
#[tokio::test(start_paused = true)]
async fn a_file_of_the_segment_that_the_ledger_has_yet_to_end_is_not_written_again_and_again() {
    static STEPS: AtomicU64 = AtomicU64::new(0);
    let mut rig = without_stores(1);
    rig.start(0).await;
    for (filing, block) in rig.books.blocks.iter().filter(|(filing, _)| filing.segment == 0) {
        rig.history(0).record(filing.clone(), (!block.decisions.is_empty()).then(|| block.clone()));
    }
    pass(10).await;
    rig.disks[0].set_delay(|| async {
        STEPS.fetch_add(1, Relaxed);
        sleep(STEP).await;
    });
    for _ in 0..1_000 {
        sleep(STEP).await;
        assert_eq!(rig.history(0).health().missing_segments, 0);
    }
    assert!(STEPS.load(Relaxed) < 30, "{STEPS:?} steps in 10 s");
}
