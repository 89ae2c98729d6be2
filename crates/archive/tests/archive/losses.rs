//! A store that loses a segment, and says nothing.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tallyport_archive::history::Entries;
use tokio::time::sleep;

use crate::rig::{Rig, pass};

async fn lose(rig: &Rig, number: u64) {
    let archive = rig.archive(0);
    archive.store().delete(&archive.segment_name(number)).await.unwrap();
}

/// Gives the first replica an empty disk, and the open segment, which no store has.
async fn replace_disk(rig: &mut Rig) {
    rig.disks[0] = Default::default();
    rig.start(0).await;
    let open = rig.catalog().open_segment();
    let first = rig.books.blocks.partition_point(|(filing, _)| filing.segment < open);
    rig.record(0, first..rig.books.blocks.len());
}

/// Segment 255 carries the index of the fifteen before it, and that of all 256.
#[tokio::test(start_paused = true)]
async fn a_lost_segment_that_carries_indexes_hides_no_other() {
    let mut rig = Rig::new(260).run(0..1).await;
    lose(&rig, 255).await;
    replace_disk(&mut rig).await;
    pass(600).await;
    for number in [0, 15, 240, 254] {
        let lookup = rig.look_up(0, rig.key_in(number)).await;
        assert_eq!(lookup.found.len(), 1, "segment {number}");
    }
    let whose = rig.books.blocks_of(0)[0].entries.extracts[0].series.cooperative();
    assert!(matches!(rig.entries(0, whose, 1..2).await, Entries::Proved(_)));
    assert_eq!(rig.history(0).health().missing_segments, 1);
    assert_eq!(rig.look_up(0, rig.key_in(255)).await.unsearched, [rig.key_in(255)]);
}

#[tokio::test(start_paused = true)]
async fn a_new_disk_never_reports_nothing_missing_while_its_store_lacks_what_it_claims() {
    let mut rig = Rig::new(40).run(0..1).await;
    lose(&rig, 3).await;
    rig.stores[0].read_ms.store(30, Relaxed);
    replace_disk(&mut rig).await;
    for _ in 0..6_000 {
        sleep(Duration::from_millis(10)).await;
        assert_ne!(rig.history(0).health().missing_segments, 0);
    }
    assert_eq!(rig.history(0).health().missing_segments, 1);

    let rig = rig.run(1..2).await;
    pass(30).await;
    assert_eq!(rig.history(0).health().missing_segments, 0);
    rig.assert_archived(0).await;
}

#[tokio::test(start_paused = true)]
async fn what_nobody_reads_is_missed_within_a_minute_however_slow_the_scrub() {
    let rig = Rig::new(1_010).run(0..1).await;
    assert_eq!(rig.history(0).health().missing_segments, 0);
    for number in [3, 1_003] {
        lose(&rig, number).await;
    }
    pass(60).await;
    assert_eq!(rig.history(0).health().missing_segments, 2);
}
