//! A disk that is not this replica's, and whose `identity` file no longer says so.

use std::{sync::Arc, time::Duration};

use tallyport_protocol::{Digest, Outcome::Committed, REPLICAS, Resume};
use tallyport_store::{Disk, MemoryDisk};
use tokio::time::sleep;

use crate::{
    shard::{ALL, Shard},
    wires::Wires,
};

/// Longer than a start waits for a file that it cannot read.
const START: Duration = Duration::from_secs(10);

/// Three copies of a disk, whose `identity` is unreadable, damaged and missing.
async fn nameless(disk: &MemoryDisk) -> [Arc<MemoryDisk>; 3] {
    let [unreadable, damaged, missing] = [(); 3].map(|()| disk.copy());
    assert!(unreadable.make_unreadable("identity") && damaged.corrupt("identity", 0));
    missing.remove("identity").await.unwrap();
    [unreadable, damaged, missing].map(Arc::new)
}

#[tokio::test(start_paused = true)]
async fn another_replicas_disk_is_refused_and_still_serves_its_owner() {
    let mut shard = Shard::new(0).await;
    assert_eq!(shard.pay().await, Some(Committed));
    [1, 6].into_iter().for_each(|index| shard.kill(index));
    for disk in nameless(&shard.disks[1]).await {
        shard.disks[6] = disk;
        shard.start(6);
        sleep(START).await;
        assert!(shard.has_stopped(6), "it runs with another's votes for its own");
        shard.kill(6);

        shard.disks[1] = shard.disks[6].clone();
        shard.start(1);
        sleep(START).await;
        assert!(shard.status(1).await.voting);
        shard.kill(1);
    }
}

#[tokio::test(start_paused = true)]
async fn so_is_a_disk_with_the_blocks_that_a_resume_has_voided() {
    let mut shard = Shard::new(0).await;
    let resume =
        Resume::after(&shard.status(0).await.tip.unwrap().header, vec![Digest::ZERO; REPLICAS]);
    assert_eq!(shard.pay().await, Some(Committed));
    ALL.for_each(|index| shard.kill(index));
    let resumed = shard.wires.network.resumed([resume]).unwrap();
    shard.wires = Wires::new(resumed, shard.wires.keyring.clone(), Duration::ZERO);
    for disk in nameless(&shard.disks[6]).await {
        shard.disks[6] = disk;
        shard.start(6);
        sleep(START).await;
        assert!(shard.has_stopped(6), "it runs with a payment that was voided");
        shard.kill(6);
    }
}
