//! A block is on the disk or verified in the store, at all times.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyport_archive::{Store, history::Reach};
use tallyport_protocol::REPLICAS;
use tokio::time::{sleep, timeout};

use crate::rig::{Rig, Watched, pass};

#[tokio::test(start_paused = true)]
async fn the_disk_keeps_the_newest_that_fit_and_everything_is_still_found() {
    let rig = Rig::new(40).keeping(32 << 10).run(0..1).await;
    let files = rig.disks[0].files();
    assert!((16 << 10..=32 << 10).contains(&files.iter().map(|(_, bytes)| bytes).sum::<u64>()));
    assert_eq!(files.last().unwrap().0, "history-000000000039");
    rig.assert_archived(0).await;
    rig.assert_whole(0).await;
    assert_eq!(
        rig.disks[0].syncs(),
        40 - rig.files(0),
        "only removals sync, until a sync is asked for"
    );
}

#[tokio::test(start_paused = true)]
async fn saved_fragments_leave_the_disk_once_they_are_safe_although_no_sync_is_asked_for() {
    for (shares_a_store, restarts) in [(false, false), (true, false), (false, true)] {
        let mut rig = Rig::new(20).keeping(8 << 10);
        if shares_a_store {
            rig.stores[0] = rig.stores[1].clone();
        }
        let used_bytes = |rig: &Rig| rig.disks[0].files().iter().map(|(_, it)| it).sum::<u64>();
        rig.start(0).await;
        let blocks = &rig.books.blocks;
        let inner = (0..blocks.len()).filter(|&at| blocks[at].0.closing.is_none());
        inner.for_each(|at| rig.record(0, at..at + 1));
        rig.history(0).sync().await;
        pass(10).await;
        assert!(used_bytes(&rig) > 2 * rig.history_bytes, "nobody else has the fragments");
        if restarts {
            rig.start(0).await;
            rig.record(0, 0..0);
        }

        let mut rig = rig.run(1..2).await;
        pass(100).await;
        assert!(used_bytes(&rig) <= rig.history_bytes, "{:?}", rig.disks[0].files());
        rig.disks[0] = rig.disks[0].lose_power(&mut ChaCha8Rng::seed_from_u64(0));
        rig.start(0).await;
        rig.record(0, 0..0);
        rig.assert_whole(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_share_a_store_write_each_segment_once() {
    let (mut rig, shared) = (Rig::new(20), Watched::in_memory());
    rig.stores.fill(shared.clone());
    let rig = rig.run(0..REPLICAS).await;
    assert_eq!(shared.segments_put.load(Relaxed), 20);
    assert!((0..REPLICAS).all(|index| rig.files(index) == 0));
}

#[tokio::test(start_paused = true)]
async fn nothing_is_dropped_while_the_store_is_down_or_only_pretends_to_write() {
    for is_down in [true, false] {
        let rig = Rig::new(20);
        let store = rig.stores[0].clone();
        let fault = if is_down { &store.is_down } else { &store.is_forgetful };
        fault.store(true, Relaxed);
        let rig = rig.run(0..1).await;
        pass(100).await;
        assert_eq!(rig.files(0), 20);
        assert!(rig.history(0).health().unarchived_bytes >= 20 << 12);
        rig.assert_whole(0).await;

        fault.store(false, Relaxed);
        pass(5).await;
        assert_eq!((rig.files(0), rig.history(0).health().unarchived_bytes), (0, 0));
        rig.assert_archived(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_is_not_dropped_on_the_strength_of_an_earlier_check_or_of_the_stores_word() {
    let mut rig = Rig::new(20).keeping(1 << 20).run(0..1).await;
    let archive = rig.archive(0);
    archive.store().delete(&archive.segment_name(3)).await.unwrap();
    archive.store().put(&archive.segment_name(4), Bytes::from_static(b"rot")).await.unwrap();
    archive.put(&rig.books.build(5, &rig.books.blocks_of(5)[1..])).await.unwrap();
    archive.set_verified(0, 20).await.unwrap();
    rig.history_bytes = 0;
    rig.start(0).await;
    pass(10).await;
    assert_eq!((rig.files(0), rig.history(0).health().repairs), (0, 3));
    rig.assert_archived(0).await;
    let set_aside = rig.stores[0].list(&archive.name("set-aside"));
    assert_eq!(futures::StreamExt::count(set_aside).await, 1, "the forgery is kept as evidence");
}

/// The log has all that came after the last sync that resolved, and a replay records that again.
#[tokio::test(start_paused = true)]
async fn recording_again_what_was_not_synced_mends_any_power_cut() {
    let mut rig = Rig::new(8);
    let count = rig.books.blocks.len();
    for seed in 0..150 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        (rig.disks[0], rig.stores[0]) = (Default::default(), Watched::in_memory());
        rig.stores[0].is_down.store(rng.random(), Relaxed);
        let (mut synced, mut recorded) = (0, 0);
        for _ in 0..4 {
            rig.disks[0].set_delay(|| sleep(Duration::from_millis(1)));
            rig.start(0).await;
            recorded = rng.random_range(recorded..=count);
            let snapshot = rng.random_range(synced..=recorded);
            rig.record(0, synced..snapshot);
            let mut sync = rig.history(0).sync().boxed();
            rig.record(0, snapshot..recorded);
            let most_ms = if rng.random() { 40 } else { 4_000 };
            sleep(Duration::from_millis(rng.random_range(0..most_ms))).await;
            // The power may also fail between the sync and the snapshot.
            if (&mut sync).now_or_never().is_some() && rng.random_ratio(3, 4) {
                synced = snapshot;
            }
            rig.disks[0] = rig.disks[0].lose_power(rng);
        }
        rig.start(0).await;
        rig.record(0, synced..count);
        pass(1).await;
        rig.assert_whole(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_stops_the_writer_and_lets_no_sync_resolve() {
    let rig = Rig::new(2);
    rig.disks[0].set_capacity(Some(1_000));
    let rig = rig.run(0..1).await;
    assert!(timeout(Duration::from_secs(60), rig.history(0).sync()).await.is_err());
    assert!(rig.has_stopped(0));
}

#[tokio::test(start_paused = true)]
async fn blocks_that_are_recorded_again_take_no_more_room() {
    let rig = Rig::new(8).keeping(1 << 20).run(0..1).await;
    rig.history(0).sync().await;
    let before = rig.disks[0].files();
    rig.record(0, 0..rig.books.blocks.len());
    pass(10).await;
    rig.history(0).sync().await;
    assert_eq!(rig.disks[0].files(), before);
}

#[tokio::test(start_paused = true)]
async fn a_replica_with_a_new_disk_does_not_read_its_whole_archive_again() {
    let mut rig = Rig::new(300).run(0..1).await;
    rig.disks[0] = Default::default();
    rig.stores[0].segment_reads.store(0, Relaxed);
    rig.start(0).await;
    assert_eq!(rig.stores[0].segment_reads.load(Relaxed), 0, "opening waits for no store");
    // No store has the open segment, and this replica has no peer to give it.
    let open = rig.books.blocks.partition_point(|(filing, _)| filing.segment < 300);
    rig.record(0, open..rig.books.blocks.len());
    pass(60).await;
    assert!(rig.stores[0].segment_reads.load(Relaxed) < 40);
    assert_eq!(rig.history(0).health().missing_segments, 0);
    let lookup = rig.history(0).look_up(rig.catalog(), vec![rig.key_in(0)], Reach::Store).await;
    assert_eq!(lookup.found.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn segments_that_the_store_refuses_hold_up_no_others() {
    let rig = Rig::new(30);
    *rig.stores[0].refused.lock() = Some("/000/00");
    assert_eq!(rig.run(0..1).await.files(0), 10);
}
