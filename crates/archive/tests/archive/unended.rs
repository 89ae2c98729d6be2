//! A stalled shard's open segment outlives all of its disks.

use tallyport_store::MemoryDisk;

use crate::rig::{Rig, Watched, pass};

#[tokio::test(start_paused = true)]
async fn a_new_store_has_the_open_segment_once_its_replica_is_refilled() {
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
