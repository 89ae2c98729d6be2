//! A process that has lost no vote goes on at once, and no other does.

use std::{
    mem,
    sync::{Arc, Mutex},
    time::Duration,
};

use rand::{SeedableRng, rngs::StdRng};
use tallyport_archive::MemoryStore;
use tallyport_known_issue::known_issue;
use tallyport_protocol::Outcome::Committed;
use tallyport_replica::Limits;
use tallyport_store::{Disk, MemoryDisk};
use tokio::time::sleep;

use crate::{shard::Shard, wires::vote_in};

const VICTIM: u8 = 5;
const SLOT: usize = VICTIM as usize;

/// Starts it where no peer can help it to rejoin and no store knows of a later block, and kills its process again.
async fn votes_unaided(shard: &mut Shard) -> bool {
    shard.wires.state().cut_off = vec![VICTIM];
    let store = mem::replace(&mut shard.store, Arc::new(MemoryStore::default()));
    shard.start(VICTIM);
    shard.store = store;
    sleep(Duration::from_millis(700)).await;
    let is_voting = shard.status(VICTIM).await.voting;
    shard.kill_process(VICTIM);
    shard.wires.state().cut_off.clear();
    is_voting
}

/// A shard whose logs have been pruned.
pub async fn shard_with_short_logs() -> Shard {
    let (snapshot_interval_bytes, log_segment_bytes) = (64 << 10, 32 << 10);
    let limits = Limits { snapshot_interval_bytes, log_segment_bytes, ..Limits::default() };
    let mut shard = Shard::with(0, limits, Arc::new(MemoryStore::default())).await;
    for _ in 0..20 {
        assert_eq!(shard.pay().await, Some(Committed));
    }
    shard
}

/// Kills its process, and returns its disk and its marker as they were when each of its latest votes left.
async fn at_each_vote(shard: &mut Shard) -> Vec<(MemoryDisk, Vec<u8>)> {
    let (disk, marker) = (shard.disks[SLOT].clone(), shard.markers[SLOT].clone());
    let (moments, mut votes) = (Arc::new(Mutex::new(Vec::new())), Vec::new());
    let seen = moments.clone();
    shard.wires.tap(move |_, from, _, message| {
        if let Some(vote) = vote_in(message).filter(|it| from == VICTIM && !votes.contains(it)) {
            votes.push(vote);
            seen.lock().unwrap().push((disk.copy(), marker.read().unwrap()));
        }
        true
    });
    sleep(Duration::from_secs(1)).await;
    shard.wires.untap();
    shard.kill_process(VICTIM);
    let moments = Vec::from_iter(moments.lock().unwrap().drain(..));
    assert!(moments.len() >= 6);
    moments
}

/// Syncs are slow, so many kills fall inside one, and what was not synced is torn.
#[tokio::test(start_paused = true)]
async fn a_process_that_is_killed_at_any_instant_votes_at_once_though_its_log_is_pruned() {
    let (mut shard, rng) = (shard_with_short_logs().await, &mut StdRng::seed_from_u64(0));
    [0, 3].into_iter().for_each(|index| shard.kill(index));
    for after_ms in (0..400).step_by(7) {
        shard.disks[SLOT].set_delay(|| sleep(Duration::from_millis(4)));
        sleep(Duration::from_millis(after_ms)).await;
        shard.kill_process(VICTIM);
        shard.disks[SLOT] = Arc::new(shard.disks[SLOT].lose_power(rng));
        assert!(votes_unaided(&mut shard).await, "after {after_ms} ms");
        shard.start(VICTIM);
        assert_eq!(shard.pay().await, Some(Committed));
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_lacks_one_vote_is_not_trusted_however_often_it_is_started() {
    let mut shard = Shard::new(0).await;
    for pair in at_each_vote(&mut shard).await.windows(2) {
        let [(old, _), (whole, marker)] = pair else { unreachable!() };
        shard.markers[SLOT].write(marker).unwrap();
        shard.disks[SLOT] = Arc::new(old.copy());
        for start in 1..=3 {
            assert!(!votes_unaided(&mut shard).await, "at start {start}");
        }
        shard.disks[SLOT] = Arc::new(whole.copy());
        assert!(votes_unaided(&mut shard).await, "the marker was good all along");
    }
}

/// The process is killed between a vote's sync and the marker. The next one sends that vote.
#[tokio::test(start_paused = true)]
async fn a_vote_that_only_the_next_process_sends_is_covered_too() {
    let mut shard = Shard::new(0).await;
    let [(old, marker), (whole, _), ..] = &at_each_vote(&mut shard).await[..] else { panic!() };
    shard.markers[SLOT].write(marker).unwrap();
    shard.disks[SLOT] = Arc::new(whole.copy());
    assert!(votes_unaided(&mut shard).await);
    shard.disks[SLOT] = Arc::new(old.copy());
    assert!(!votes_unaided(&mut shard).await);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_empty_or_damaged_or_has_amnesia_is_not_trusted() {
    let mut shard = shard_with_short_logs().await;
    shard.kill_process(VICTIM);
    let whole = shard.disks[SLOT].copy();
    let [no_snapshot, no_layout, garbled, forgetful] = [(); 4].map(|()| whole.copy());
    no_snapshot.remove("snapshot").await.unwrap();
    no_layout.remove("log").await.unwrap();
    for (name, _) in garbled.files().iter().filter(|(name, _)| name.starts_with("log-")) {
        garbled.corrupt(name, 600);
    }
    forgetful.replace("amnesia", Default::default()).await.unwrap();
    let disks = [MemoryDisk::new(), no_snapshot, no_layout, garbled, forgetful];
    for (case, disk) in disks.into_iter().enumerate() {
        shard.disks[SLOT] = Arc::new(disk);
        for _ in 0..2 {
            assert!(!votes_unaided(&mut shard).await, "case {case}");
        }
    }
    shard.disks[SLOT] = Arc::new(whole);
    assert!(votes_unaided(&mut shard).await);
}

#[tokio::test(start_paused = true)]
async fn a_marker_ends_with_a_reboot_or_half_a_minute_after_its_process() {
    let mut shard = Shard::new(0).await;
    shard.kill(VICTIM);
    assert!(!votes_unaided(&mut shard).await);
    shard.start(VICTIM);
    sleep(Duration::from_secs(3)).await;
    shard.kill_process(VICTIM);
    sleep(Duration::from_secs(28)).await;
    assert!(votes_unaided(&mut shard).await);
    sleep(Duration::from_secs(31)).await;
    assert!(!votes_unaided(&mut shard).await);
}

/// Two replicas are down, so the others have long said all that they have to say. They repeat it only every 250 ms.
#[tokio::test(start_paused = true)]
async fn a_shard_that_waits_for_a_process_goes_on_within_two_round_trips_of_its_start() {
    let mut shard = Shard::new(20).await;
    [0, 3].into_iter().for_each(|index| shard.kill(index));
    for down_ms in (700..1_000).step_by(30) {
        sleep(Duration::from_secs(3)).await;
        shard.kill_process(VICTIM);
        sleep(Duration::from_millis(down_ms)).await;
        let view = shard.status(1).await.view;
        shard.start(VICTIM);
        sleep(Duration::from_millis(45)).await;
        assert!(shard.status(VICTIM).await.view > view, "after {down_ms} ms");
    }
}

/// The shard has gone on without it, and is idle. Any one peer may be down.
#[tokio::test(start_paused = true)]
async fn a_process_has_the_blocks_that_it_missed_within_two_round_trips_of_its_start() {
    for dead in [0, 1, 3, 6] {
        let mut shard = Shard::new(20).await;
        shard.kill(dead);
        shard.kill_process(VICTIM);
        assert_eq!(shard.pay().await, Some(Committed));
        sleep(Duration::from_secs(2)).await;
        let height = shard.status(2).await.tip.unwrap().header.height;
        shard.start(VICTIM);
        sleep(Duration::from_millis(40)).await;
        assert!(shard.status(VICTIM).await.tip.unwrap().header.height >= height, "without {dead}");
    }
}

/// The machine has been shut down, so there is no marker. The shard needs this replica, which would trust an intact log.
async fn rot_the_last_vote(loses_the_seal: bool) {
    let mut shard = Shard::new(0).await;
    let (disk, _) = at_each_vote(&mut shard).await.pop().unwrap();
    [0, 3].into_iter().for_each(|index| shard.kill(index));
    if loses_the_seal {
        disk.remove("log.end").await.unwrap();
    }
    let segment = disk.read("log-0000000000").await.unwrap().unwrap();
    assert!(
        disk.corrupt("log-0000000000", segment.iter().rposition(|&it| it != 0).unwrap() as u64)
    );
    shard.disks[SLOT] = Arc::new(disk);
    shard.markers[SLOT].write(&[]).unwrap();
    shard.start(VICTIM);
    sleep(Duration::from_secs(8)).await;
    assert!(!shard.status(VICTIM).await.voting);
    assert!(shard.disks[SLOT].read("amnesia").await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_log_whose_last_vote_has_rotted_gives_amnesia() {
    rot_the_last_vote(false).await;
}

#[tokio::test(start_paused = true)]
#[known_issue(L36)]
async fn even_if_a_power_cut_has_taken_the_seal() {
    rot_the_last_vote(true).await;
}
