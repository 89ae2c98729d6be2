//! A stalled shard's open segment outlives all of its disks.

use std::ops::Range;

use rand::{SeedableRng, rngs::StdRng};
use tallyport_archive::history::{has_unended, prune_unended};
use tallyport_store::MemoryDisk;

use crate::rig::{Rig, Watched, pass};

#[tokio::test(start_paused = true)]
async fn a_new_store_has_the_open_segment_once_its_replica_is_backfilled() {
    let mut rig = Rig::new(2).run(1..2).await;
    assert!(!rig.catalog().summaries().next_back().unwrap().decisions.is_empty());
    rig.start(0).await;
    rig.record(0, 0..0);
    pass(5).await;

    rig.stores[1] = Watched::in_memory();
    for index in 0..2 {
        rig.disks[index] = MemoryDisk::default();
        rig.start(index).await;
    }
    (0..2).for_each(|index| rig.record(index, 0..0));
    pass(120).await;
    rig.assert_whole(0).await;
    rig.assert_whole(1).await;
}

#[tokio::test(start_paused = true)]
async fn it_is_copied_within_the_runbooks_seven_seconds_of_a_stall_and_not_while_blocks_come() {
    let mut rig = Rig::new(2);
    rig.start(0).await;
    rig.record(0, 0..rig.books.blocks.len());
    for _ in 0..4 {
        pass(1).await;
        rig.record(0, 0..0);
    }
    let copy = rig.archive(0).store().get_range(&rig.archive(0).name("unended/0"), 0..1);
    assert_eq!(copy.await.unwrap(), None);
    pass(6).await;

    rig.disks[0] = MemoryDisk::default();
    rig.start(0).await;
    rig.record(0, 0..0);
    pass(120).await;
    rig.assert_whole(0).await;
}

/// Restarts replica 0 on an empty disk, with these blocks, and lets it settle.
async fn lose_disk(rig: &mut Rig, blocks: Range<usize>) {
    rig.disks[0] = MemoryDisk::default();
    rig.start(0).await;
    rig.record(0, blocks);
    pass(120).await;
}

#[tokio::test(start_paused = true)]
async fn it_is_copied_although_an_older_segment_is_lost_for_good() {
    let mut rig = Rig::new(2);
    let kept = rig.books.blocks.partition_point(|(it, _)| it.segment == 0)..rig.books.blocks.len();
    lose_disk(&mut rig, kept).await;
    lose_disk(&mut rig, 0..0).await;
    assert_eq!(rig.look_up(0, rig.key_in(2)).await.found.len(), 1);
    assert_eq!(rig.history(0).health().missing_segments, 1);
}

/// Silent peers keep the backfill from the copy for longer than the next copy takes to be due.
#[tokio::test(start_paused = true)]
async fn a_copy_is_written_over_only_once_it_has_been_restored() {
    let mut rig = Rig::new(2);
    let is_empty = |rig: &Rig| rig.catalog().summaries().next_back().unwrap().decisions.is_empty();
    assert!(!is_empty(&rig));
    let copied = rig.books.blocks.len();
    lose_disk(&mut rig, 0..copied).await;
    rig.books.fill(3, 4);
    while is_empty(&rig) {
        rig.books.step(1);
    }
    let later = copied..rig.books.blocks.len();
    for blocks in [later, 0..0] {
        lose_disk(&mut rig, blocks).await;
        rig.assert_whole(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_part_of_a_lost_segment_is_kept_beside_the_next() {
    let mut rig = Rig::new(2);
    let is_empty = |rig: &Rig| rig.catalog().summaries().next_back().unwrap().decisions.is_empty();
    let (part, copied) =
        (rig.catalog().summaries().next_back().unwrap().clone(), rig.books.blocks.len());
    lose_disk(&mut rig, 0..copied).await;
    rig.books.fill(3, 4);
    while is_empty(&rig) {
        rig.books.step(1);
    }
    let open = rig.books.blocks.partition_point(|(it, _)| it.segment < 3)..rig.books.blocks.len();
    for blocks in [open, 0..0] {
        lose_disk(&mut rig, blocks).await;
    }
    assert_eq!(rig.look_up(0, rig.key_in(3)).await.found.len(), 1);
    let (archive, rng) = (rig.archive(0), &mut StdRng::seed_from_u64(0));
    for (below, is_kept) in [(2, true), (3, false)] {
        prune_unended(&archive, below).await.unwrap();
        assert_eq!(has_unended(&archive, &part, rng).await.unwrap(), is_kept);
    }
}
