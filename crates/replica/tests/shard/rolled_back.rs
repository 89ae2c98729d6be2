//! A disk that is put back without a reboot is found out by its machine's marker.

use std::{io, ops::Range, sync::Arc, time::Duration};

use tallyport_archive::MemoryStore;
use tallyport_known_issue::known_issue;
use tallyport_protocol::Outcome::Committed;
use tallyport_replica::{MarkerStore, messages::PeerMessage};
use tallyport_store::{Disk, MemoryDisk};
use tokio::time::sleep;

use crate::{markers::shard_with_short_logs, shard::Shard};

const OLD: Range<u8> = 0..3;

/// The marker of a deployed replica.
pub struct Deployed(pub Arc<dyn MarkerStore>);

impl MarkerStore for Deployed {
    fn uptime(&self) -> Duration {
        self.0.uptime()
    }

    fn read(&self) -> Option<Vec<u8>> {
        self.0.read()
    }

    fn read_for_any_disk(&self) -> Option<Vec<u8>> {
        self.0.read()
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.write(bytes)
    }
}

/// A shard that has been down for a minute, and three disks from before a commit that no witness and neither 3 nor 4 knows of.
async fn stopped_after_a_commit() -> (Shard, Vec<MemoryDisk>) {
    let mut shard = Shard::new(0).await;
    for index in OLD {
        shard.kill_process(index);
        let marker = &mut shard.markers[usize::from(index)];
        *marker = Arc::new(Deployed(marker.clone()));
        shard.start(index);
    }
    [3, 4].into_iter().for_each(|index| shard.kill(index));
    let old = Vec::from_iter(OLD.map(|index| shard.disks[usize::from(index)].copy()));
    assert_eq!(shard.pay().await, Some(Committed));
    OLD.chain(5..7).for_each(|index| shard.kill_process(index));
    shard.store = Arc::new(MemoryStore::default());
    sleep(Duration::from_secs(60)).await;
    (shard, old)
}

#[tokio::test(start_paused = true)]
async fn three_old_disks_do_not_vote_however_often_they_are_put_back_until_an_operator_says_so() {
    let (mut shard, old) = stopped_after_a_commit().await;
    for _ in 0..2 {
        shard.disks.iter_mut().zip(&old).for_each(|(disk, old)| *disk = Arc::new(old.copy()));
        (0..5).for_each(|index| shard.start(index));
        sleep(Duration::from_secs(5)).await;
        for index in OLD {
            assert!(!shard.status(index).await.voting);
        }
        (0..5).for_each(|index| shard.kill_process(index));
    }
    shard.disks[0].remove("amnesia").await.unwrap();
    (0..5).for_each(|index| shard.start(index));
    sleep(Duration::from_secs(5)).await;
    assert!(shard.status(0).await.voting && !shard.status(1).await.voting);
}

#[tokio::test(start_paused = true)]
async fn intact_disks_go_on() {
    let (mut shard, _) = stopped_after_a_commit().await;
    (0..5).for_each(|index| shard.start(index));
    assert_eq!(shard.pay().await, Some(Committed));
}

/// A new disk's log begins again, so the image of an earlier disk can be the longer.
#[tokio::test(start_paused = true)]
async fn images_of_disks_that_have_since_been_replaced_do_not_vote() {
    let mut shard = Shard::new(0).await;
    sleep(Duration::from_secs(120)).await;
    shard.kill(4);
    let old = Vec::from_iter(shard.disks[..4].iter().map(|disk| Arc::new(disk.copy())));
    for index in 0..4 {
        let slot = usize::from(index);
        shard.kill_process(index);
        shard.markers[slot] = Arc::new(Deployed(shard.markers[slot].clone()));
        shard.disks[slot] = Arc::default();
        shard.start(index);
        sleep(Duration::from_secs(5)).await;
    }
    assert_eq!(shard.pay().await, Some(Committed));
    (0..4).chain(5..7).for_each(|index| shard.kill_process(index));
    shard.store = Arc::new(MemoryStore::default());
    shard.disks.iter_mut().zip(old).for_each(|(disk, old)| *disk = old);

    (0..5).for_each(|index| shard.start(index));
    assert_eq!(shard.pay().await, None, "they have gone on without the commit");
}

/// Restarts replica 0 with a deployed replica's marker and this disk, or its own, and keeps it from rejoining.
/// Returns whether the marker has given it amnesia.
async fn gets_amnesia(shard: &mut Shard, disk: Option<MemoryDisk>) -> bool {
    shard.kill_process(0);
    shard.markers[0] = Arc::new(Deployed(shard.markers[0].clone()));
    disk.into_iter().for_each(|disk| shard.disks[0] = Arc::new(disk));
    shard.wires.tap(|_, _, _, message| match message {
        PeerMessage::Chain(blocks) => !blocks.is_empty(),
        _ => !matches!(message, PeerMessage::Rejoin(_)),
    });
    shard.start(0);
    sleep(Duration::from_secs(1)).await;
    shard.disks[0].read("rolled-back").await.unwrap().is_some()
}

/// The earlier one catches up by a snapshot, so its log stays the shorter.
#[tokio::test(start_paused = true)]
async fn a_later_image_is_good_until_an_earlier_one_has_voted() {
    for has_voted in [false, true] {
        let mut shard = shard_with_short_logs().await;
        let earlier = shard.disks[0].copy();
        sleep(Duration::from_secs(120)).await;
        shard.kill_process(0);
        let later = shard.disks[0].copy();
        shard.start(0);
        assert!(gets_amnesia(&mut shard, Some(earlier)).await);
        if has_voted {
            shard.wires.untap();
            sleep(Duration::from_secs(5)).await;
            assert!(shard.status(0).await.voting);
        }
        assert_eq!(gets_amnesia(&mut shard, Some(later)).await, has_voted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_was_pruned_past_its_last_vote_is_not_taken_for_another() {
    let mut shard = shard_with_short_logs().await;
    shard.kill_process(0);
    sleep(Duration::from_secs(31)).await;
    shard.start(0);
    assert!(!gets_amnesia(&mut shard, None).await);
    sleep(Duration::from_secs(300)).await;
    assert!(!shard.status(0).await.voting);
    assert!(!gets_amnesia(&mut shard, None).await);
}

#[tokio::test(start_paused = true)]
async fn nor_is_one_that_was_pruned_on_another_machine() {
    let mut shard = shard_with_short_logs().await;
    let at_home = shard.markers[0].clone();
    shard.kill(0);
    shard.start(0);
    sleep(Duration::from_secs(300)).await;
    shard.markers[0] = at_home;
    assert!(!gets_amnesia(&mut shard, None).await);
}

#[tokio::test(start_paused = true)]
async fn nor_if_its_replica_was_not_voting_when_it_left() {
    let mut shard = shard_with_short_logs().await;
    shard.kill_process(0);
    sleep(Duration::from_secs(31)).await;
    shard.start(0);
    assert!(!gets_amnesia(&mut shard, None).await);
    sleep(Duration::from_secs(300)).await;
    assert!(!shard.status(0).await.voting);

    let at_home = shard.markers[0].clone();
    shard.kill(0);
    shard.wires.untap();
    shard.start(0);
    sleep(Duration::from_secs(300)).await;
    shard.markers[0] = at_home;
    assert!(!gets_amnesia(&mut shard, None).await);
}

#[test]
#[known_issue(H72)]
fn a_disk_that_was_replaced_on_another_machine_gets_no_amnesia_at_home() {
    async fn play() {
        let mut shard = shard_with_short_logs().await;
        sleep(Duration::from_secs(60)).await;
        let at_home = shard.markers[0].clone();
        shard.kill(0);
        shard.disks[0] = Arc::default();
        shard.start(0);
        sleep(Duration::from_secs(5)).await;
        assert!(shard.status(0).await.voting);
        shard.markers[0] = at_home;
        assert!(!gets_amnesia(&mut shard, None).await, "it has amnesia");
    }
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().start_paused(true).build().unwrap().block_on(play());
}

#[tokio::test(start_paused = true)]
async fn a_replaced_disk_gets_amnesia_although_its_log_begins_beyond_the_new_ones_end() {
    let mut shard = shard_with_short_logs().await;
    sleep(Duration::from_secs(300)).await;
    shard.kill_process(0);
    let replaced = std::mem::take(&mut shard.disks[0]).copy();
    shard.start(0);
    sleep(Duration::from_secs(5)).await;
    assert!(shard.status(0).await.voting);
    assert!(gets_amnesia(&mut shard, Some(replaced)).await);
}
