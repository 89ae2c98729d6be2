//! A process that went on by its marker still asks its witnesses, if three of its peers doubt their disks.

use std::{ops::Range, sync::Arc, time::Duration};

use tallyport_archive::MemoryStore;
use tallyport_protocol::{Nonce, Outcome::Committed};
use tallyport_replica::{Limits, messages::PeerMessage};
use tokio::{sync::watch, time::sleep};

use crate::{archiving::Hanging, puppets::MS, replacements::Down, shard::Shard};

const ROLLED_BACK: Range<u8> = 0..3;
const BEHIND: Range<u8> = 3..5;
const INTACT: Range<u8> = 5..7;
const SECOND: Duration = Duration::from_secs(1);

/// Five start without a commit. Only one has a store that works, slowly, and it has its marker.
async fn lose_a_commit() -> Shard {
    let store = MemoryStore::default();
    let mut shard = Shard::with(0, Limits::default(), Arc::new(store.clone())).await;
    BEHIND.for_each(|index| shard.kill_process(index));
    let images = Vec::from_iter(ROLLED_BACK.map(|index| shard.disks[usize::from(index)].copy()));
    assert_eq!(shard.pay().await, Some(Committed));
    sleep(SECOND * 8).await;
    ROLLED_BACK.chain(INTACT).for_each(|index| shard.kill_process(index));
    shard.disks.iter_mut().zip(images).for_each(|(disk, image)| *disk = Arc::new(image));
    shard.store = Arc::new(Down);
    ROLLED_BACK.chain([BEHIND.end - 1]).for_each(|index| shard.start(index));
    let (is_up, told) = watch::channel(false);
    shard.store = Arc::new(Hanging(store, told));
    shard.start(BEHIND.start);
    sleep(MS * 1_400).await;
    is_up.send(true).unwrap();
    shard
}

async fn assert_waits_for_the_others(shard: &mut Shard) {
    assert_eq!(shard.pay().await, None, "the shard has forked");
    INTACT.for_each(|index| shard.start(index));
    sleep(SECOND * 3).await;
    let decided = async |index| shard.status(index).await.tip.unwrap().header.decided;
    assert_eq!(decided(BEHIND.start).await, decided(INTACT.start).await);
}

#[tokio::test(start_paused = true)]
async fn its_store_keeps_three_old_disks_from_undoing_a_commit() {
    assert_waits_for_the_others(&mut lose_a_commit().await).await;
}

/// The three vote by then, so the next process does not hear them rejoin.
#[tokio::test(start_paused = true)]
async fn a_restart_does_not_end_that_wait() {
    let mut shard = lose_a_commit().await;
    sleep(SECOND).await;
    shard.kill_process(BEHIND.start);
    shard.start(BEHIND.start);
    assert_waits_for_the_others(&mut shard).await;
}

#[tokio::test(start_paused = true)]
async fn intact_disks_go_on_together_and_it_earns_its_marker_again() {
    let mut shard = Shard::new(20).await;
    ROLLED_BACK.chain(INTACT).for_each(|index| shard.kill(index));
    BEHIND.for_each(|index| shard.kill_process(index));
    ROLLED_BACK.chain(BEHIND).for_each(|index| shard.start(index));
    assert_eq!(shard.pay_within(SECOND * 2).await, Some(Committed));
    shard.kill_process(BEHIND.start);
    shard.start(BEHIND.start);
    assert!(shard.status(BEHIND.start).await.voting);
}

/// Whether it still votes once these peers have said that they rejoin, and that they are back, a thousand times each.
async fn shrugs_off(shard: &Shard, peers: Range<u8>) -> bool {
    for peer in peers.cycle().take(3_000) {
        for message in [PeerMessage::Rejoin(Nonce::default()), PeerMessage::Back] {
            shard.wires.say(peer, BEHIND.start, &message, MS * u32::from(peer));
        }
    }
    sleep(MS * 50).await;
    shard.status(BEHIND.start).await.voting
}

#[tokio::test(start_paused = true)]
async fn two_liars_cannot_make_it_wait_nor_three_peers_once_it_has_signed_a_final_block() {
    let mut shard = Shard::new(0).await;
    (0..2).for_each(|index| shard.kill(index));
    shard.kill_process(BEHIND.start);
    shard.wires.state().cut_off = vec![6];
    shard.start(BEHIND.start);
    assert!(shrugs_off(&shard, 0..2).await);
    shard.wires.state().cut_off.clear();
    assert_eq!(shard.pay().await, Some(Committed));
    assert!(shrugs_off(&shard, 0..3).await);
}
