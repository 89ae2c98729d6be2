//! A disk that is not this replica's, and whose `identity` file no longer says so.

use std::{sync::Arc, time::Duration};

use tallyport_archive::MemoryStore;
use tallyport_protocol::{Outcome::Committed, catalog::SEGMENT_AGE_MS};
use tallyport_replica::Limits;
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
    let kept = shard.status(0).await.tip.unwrap().header;
    assert_eq!(shard.pay().await, Some(Committed));
    ALL.for_each(|index| shard.kill(index));
    let disk = shard.disks[6].clone();
    for resumed in [shard.resumed(&kept), shard.resumed_of_old(&kept)] {
        shard.wires = Wires::new(resumed, shard.wires.keyring.clone(), Duration::ZERO);
        for disk in nameless(&disk).await {
            shard.disks[6] = disk;
            shard.start(6);
            sleep(START).await;
            assert!(shard.has_stopped(6), "it runs with a payment that was voided");
            shard.kill(6);
        }
    }
}

/// The payment is in `history-loose`, or else in the file of a segment that has ended.
#[tokio::test(start_paused = true)]
async fn even_if_it_has_lost_its_log_too() {
    for age_ms in [0, SEGMENT_AGE_MS + 5_000] {
        let limits = Limits { snapshot_interval_bytes: 16 << 10, ..Limits::default() };
        let mut shard = Shard::with(0, limits, Arc::new(MemoryStore::default())).await;
        let tip = shard.status(0).await.tip.unwrap().header;
        for _ in 0..8 {
            assert_eq!(shard.pay().await, Some(Committed));
        }
        sleep(Duration::from_millis(age_ms)).await;
        shard.kill(6);
        for (name, _) in shard.disks[6].files() {
            let is_kept = name.starts_with("history") && name.contains("loose") == (age_ms == 0);
            if !is_kept {
                shard.disks[6].remove(&name).await.unwrap();
            }
        }
        let nameless = Arc::new(shard.disks[6].copy());
        shard.start(6);
        sleep(START).await;
        assert!(!shard.has_stopped(6), "it refuses history that is true");

        ALL.for_each(|index| shard.kill(index));
        for resumed in [shard.resumed(&tip), shard.resumed_of_old(&tip)] {
            shard.wires = Wires::new(resumed, shard.wires.keyring.clone(), Duration::ZERO);
            shard.disks[6] = Arc::new(nameless.copy());
            shard.start(6);
            sleep(START).await;
            assert!(
                shard.has_stopped(6),
                "it runs with payments that were voided {age_ms} ms later"
            );
            shard.kill(6);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_still_runs_stops_when_it_hears_of_the_resume() {
    let mut shard = Shard::new(0).await;
    let kept = shard.status(0).await.tip.unwrap().header;
    assert_eq!(shard.pay().await, Some(Committed));
    let news = shard.resumed(&kept).enactment(0).unwrap();
    shard.wires.deliver(6, tallyport_net::Event::Amended(news.into()));
    sleep(START).await;
    assert!(shard.has_stopped(6));
}
