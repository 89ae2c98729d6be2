//! Every replica comes to have the proofs of where its shard's date has jumped.

use std::{sync::Arc, time::Duration};

use tallyport_archive::MemoryStore;
use tallyport_protocol::{Jump, Outcome::Committed, decode};
use tallyport_replica::{Limits, messages::PeerMessage};
use tallyport_store::Disk;
use tokio::time::sleep;

use crate::shard::{ALL, Shard};

const HOUR_MS: i64 = 3_600_000;
const SECOND: Duration = Duration::from_secs(1);

/// The whole hours of each jump on a replica's disk.
async fn kept(shard: &Shard, index: u8) -> Vec<i64> {
    let bytes = shard.disks[usize::from(index)].read("jumps").await.unwrap();
    let jumps: Vec<Jump> = bytes.map(|it| decode(&it).unwrap()).unwrap_or_default();
    let step_ms = |it: &Jump| it.to.header().time_ms as f64 - it.from.time_ms as f64;
    jumps.iter().map(|it| (step_ms(it) / HOUR_MS as f64).round() as i64).collect()
}

/// Its clocks were 100 hours ahead, so long ago that no log has those blocks.
async fn shard_that_has_jumped() -> Shard {
    let limits = Limits {
        snapshot_interval_bytes: 256 << 10,
        log_segment_bytes: 64 << 10,
        ..Limits::default()
    };
    let mut shard = Shard::with(0, limits, Arc::new(MemoryStore::default())).await;
    for skew_ms in [100 * HOUR_MS, 0] {
        shard.wires.state().skews_ms.fill(skew_ms);
        sleep(10 * SECOND).await;
    }
    sleep(150 * SECOND).await;
    assert_eq!(shard.pay().await, Some(Committed));
    assert_eq!(kept(&shard, 0).await, [100, -100]);
    shard
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_gets_them_from_the_peers_or_the_store() {
    for (has_peers, has_store) in [(true, false), (false, true), (false, false)] {
        let mut shard = shard_that_has_jumped().await;
        shard.wires.tap(move |_, _, _, it| has_peers || !matches!(it, PeerMessage::Jumps(_)));
        if !has_store {
            shard.store = Arc::new(MemoryStore::default());
        }
        shard.kill(0);
        shard.disks[0] = Arc::default();
        shard.start(0);
        sleep(10 * SECOND).await;
        assert_eq!(kept(&shard, 0).await.is_empty(), !has_peers && !has_store);

        shard.wires.untap();
        sleep(6 * SECOND).await;
        assert_eq!(kept(&shard, 0).await, [100, -100]);
        ALL.for_each(|index| shard.kill(index));
    }
}

#[tokio::test(start_paused = true)]
async fn one_disk_is_enough_after_a_power_cut() {
    let mut shard = shard_that_has_jumped().await;
    ALL.for_each(|index| shard.kill(index));
    for disk in &shard.disks[..6] {
        disk.remove("jumps").await.unwrap();
    }
    shard.store = Arc::new(MemoryStore::default());
    ALL.for_each(|index| shard.start(index));
    sleep(10 * SECOND).await;
    assert_eq!(kept(&shard, 0).await, [100, -100]);
}
