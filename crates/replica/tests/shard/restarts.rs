//! A replica that starts again, when its shard cannot do without it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use tallyport_archive::MemoryStore;
use tallyport_protocol::Outcome::Committed;
use tallyport_replica::{Limits, messages::PeerMessage};
use tallyport_store::Disk;
use tokio::time::sleep;

use crate::shard::Shard;

/// The liars nullify every block that has the nonce, and finalize empty ones of their own.
async fn restart_among(liars: &[u8], dead: Option<u8>, victim: u8, round_trip_ms: u16) {
    let mut shard = Shard::new(round_trip_ms).await;
    shard.wires.state().liars = liars.to_vec();
    dead.into_iter().for_each(|index| shard.kill(index));
    sleep(Duration::from_secs(3)).await;
    assert_eq!(shard.pay().await, Some(Committed), "the lie alone does no harm");
    shard.restart(victim).await;
    assert_eq!(shard.pay().await, Some(Committed), "liars {liars:?} keep {victim} out");
}

#[tokio::test(start_paused = true)]
async fn two_liars_cannot_keep_a_restarted_replica_out() {
    restart_among(&[0, 3], None, 5, 0).await;
    restart_among(&[0, 1], None, 4, 0).await;
    restart_among(&[0, 2], None, 1, 0).await;
    restart_among(&[0, 3], None, 6, 20).await;
    restart_among(&[0, 1], None, 2, 20).await;
}

#[tokio::test(start_paused = true)]
async fn nor_can_one_liar_while_another_replica_is_dead() {
    restart_among(&[0], Some(3), 5, 0).await;
}

/// Replica 5 has voted in blocks that its old disk lacks, and has been needed for each of them.
async fn shard_with_two_dead_and_an_old_disk() -> Shard {
    let mut shard = Shard::new(0).await;
    [0, 3].into_iter().for_each(|index| shard.kill(index));
    let old = shard.disks[5].copy();
    assert_eq!(shard.pay().await, Some(Committed));
    shard.kill(5);
    shard.disks[5] = Arc::new(old);
    shard.start(5);
    shard
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_finds_a_vote_of_its_own_missing_from_its_log_never_trusts_that_log() {
    let mut shard = shard_with_two_dead_and_an_old_disk().await;
    assert_eq!(shard.pay().await, None);
    assert!(!shard.status(5).await.voting);

    // Its log now has the blocks that gave it away, and looks whole.
    shard.restart(5).await;
    assert_eq!(shard.pay().await, None);
    assert!(!shard.status(5).await.voting);
}

/// The mark of amnesia never reaches the disk, and every later write does.
#[tokio::test(start_paused = true)]
async fn nor_does_it_after_a_crash_that_loses_its_note_of_that() {
    let limits = Limits { snapshot_interval_bytes: 64 << 10, ..Limits::default() };
    let mut shard = Shard::with(0, limits, Arc::new(MemoryStore::default())).await;
    [0, 3].into_iter().for_each(|index| shard.kill(index));
    let old = shard.disks[5].copy();
    for _ in 0..90 {
        assert_eq!(shard.pay().await, Some(Committed));
    }
    shard.kill(5);

    let (answered, hung) = (Arc::new(AtomicBool::new(false)), AtomicBool::new(false));
    let is_answered = answered.clone();
    old.set_delay(move || {
        let hangs = is_answered.load(SeqCst) && !hung.swap(true, SeqCst);
        sleep(Duration::from_secs(if hangs { 3_600 } else { 0 }))
    });
    shard.wires.tap(move |_, _, to, message| {
        let is_answer = matches!(message, PeerMessage::Chain(_) | PeerMessage::Pruned);
        answered.fetch_or(to == 5 && is_answer, SeqCst);
        true
    });
    shard.disks[5] = Arc::new(old);
    shard.start(5);
    sleep(Duration::from_secs(5)).await;
    assert!(!shard.status(5).await.voting);
    assert!(shard.disks[5].files().iter().all(|(name, _)| name != "amnesia"));

    shard.restart(5).await;
    assert_eq!(shard.pay().await, None);
    assert!(!shard.status(5).await.voting);
}

#[tokio::test(start_paused = true)]
async fn it_votes_again_once_the_shard_has_moved_on_without_it() {
    let mut shard = shard_with_two_dead_and_an_old_disk().await;
    shard.start(0);
    assert_eq!(shard.pay().await, Some(Committed));
    sleep(Duration::from_secs(2)).await;
    shard.kill(0);
    shard.restart(5).await;
    assert_eq!(shard.pay().await, Some(Committed));
}

/// These are the runbook's steps for three disks that are lost at once.
#[tokio::test(start_paused = true)]
async fn a_shard_with_three_old_disks_goes_on_once_one_replica_is_told_to_vote_regardless() {
    let (mut shard, rolled_back, chosen) = (Shard::new(0).await, 0..3, 0);
    let height = async |shard: &Shard, index| shard.status(index).await.tip.unwrap().header.height;
    let old = Vec::from_iter(rolled_back.clone().map(|index| shard.disks[index as usize].copy()));
    for _ in 0..20 {
        assert_eq!(shard.pay().await, Some(Committed));
    }
    rolled_back.clone().for_each(|index| shard.kill(index));
    for (index, disk) in rolled_back.clone().zip(old) {
        shard.disks[usize::from(index)] = Arc::new(disk);
        shard.start(index);
    }
    assert_eq!(shard.pay().await, None, "the three know that they have forgotten votes");

    for index in 3..7 {
        assert!(height(&shard, chosen).await >= height(&shard, index).await, "it has caught up");
    }
    shard.kill(chosen);
    shard.disks[usize::from(chosen)].remove("amnesia").await.unwrap();
    shard.start(chosen);
    assert_eq!(shard.pay().await, Some(Committed), "the shard is still stalled");
    sleep(Duration::from_secs(10)).await;
    for index in rolled_back {
        assert!(shard.status(index).await.voting, "replica {index} has not rejoined");
    }
}
