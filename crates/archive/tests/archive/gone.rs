//! A new replica does without a segment only if its peers have lost it too.

use std::sync::atomic::Ordering::Relaxed;

use futures::TryStreamExt;
use tallyport_archive::{Store, history::Offer};
use tallyport_protocol::REPLICAS;

use crate::rig::{Rig, pass};

const LOST: u64 = 3;

/// Six replicas, of which these have lost a segment, and an empty one that has yet to start.
async fn after_a_loss(losers: impl IntoIterator<Item = usize>) -> Rig {
    let rig = Rig::new(8).run(1..REPLICAS).await;
    for archive in losers.into_iter().map(|it| rig.archive(it)) {
        archive.store().delete(&archive.segment_name(LOST)).await.unwrap();
    }
    rig
}

/// Starts replica 0, and returns whether it has all that is left at any time in ten minutes.
async fn is_ever_ready(rig: &mut Rig) -> bool {
    restart_peers(rig).await;
    ready_after_s(rig).await.is_some()
}

/// They drop the segments that they have in memory.
async fn restart_peers(rig: &mut Rig) {
    for index in 1..REPLICAS {
        rig.start(index).await;
        let open = rig.catalog().open_segment();
        let first = rig.books.blocks.partition_point(|(filing, _)| filing.segment < open);
        rig.record(index, first..rig.books.blocks.len());
    }
}

async fn ready_after_s(rig: &mut Rig) -> Option<u64> {
    rig.start(0).await;
    rig.record(0, 0..0);
    for waited_s in 0..600 {
        pass(1).await;
        if rig.history(0).has_all_that_is_left() {
            return Some(waited_s);
        }
    }
    None
}

/// It withholds the segments that it is asked for, and says that one is gone.
fn lie(offer: &mut Offer) {
    match offer {
        Offer::Blocks(blocks) => blocks.clear(),
        Offer::GivenUp(number) => *number = Some(LOST),
        _ => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_all_have_lost_is_not_waited_for_although_one_denies_that() {
    let mut rig = after_a_loss(1..REPLICAS).await;
    rig.wires.lock().lies[1] = Some(|offer| *offer = Offer::GivenUp(None));
    assert!(is_ever_ready(&mut rig).await);
    assert_eq!(rig.history(0).health().missing_segments, 1);
}

#[tokio::test(start_paused = true)]
async fn two_liars_cannot_keep_from_it_what_one_correct_peer_has() {
    let mut rig = after_a_loss(1..REPLICAS - 1).await;
    rig.wires.lock().lies[1..3].fill(Some(lie));
    assert!(is_ever_ready(&mut rig).await);
    assert_eq!(rig.history(0).health().missing_segments, 0);
}

#[tokio::test(start_paused = true)]
async fn a_segment_in_stores_that_are_down_is_not_gone() {
    let mut rig = after_a_loss([3, 4]).await;
    rig.wires.lock().lies[1..3].fill(Some(lie));
    rig.stores[5..].iter().for_each(|store| store.is_down.store(true, Relaxed));
    assert!(!is_ever_ready(&mut rig).await);
    assert_eq!(rig.history(0).health().missing_segments, 1);

    rig.stores[6].is_down.store(false, Relaxed);
    pass(60).await;
    assert!(rig.history(0).has_all_that_is_left());
    rig.assert_archived(0).await;
}

/// Six replicas whose stores have lost every object, and with them the index of the first segments.
async fn after_losing_all(segments: u64) -> Rig {
    let rig = Rig::new(segments).run(1..REPLICAS).await;
    for store in &rig.stores[1..] {
        for (name, _) in store.list("").try_collect::<Vec<_>>().await.unwrap() {
            store.delete(&name).await.unwrap();
        }
    }
    rig
}

#[tokio::test(start_paused = true)]
async fn segments_that_are_lost_with_their_index_are_not_waited_for() {
    let mut rig = after_losing_all(20).await;
    assert!(is_ever_ready(&mut rig).await);
    assert!(rig.history(0).health().missing_segments >= 16);
}

#[tokio::test(start_paused = true)]
async fn nor_are_they_if_peers_have_not_noticed() {
    let mut rig = after_losing_all(40).await;
    assert!(ready_after_s(&mut rig).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_dead_peer_is_not_awaited_for_each_lost_segment() {
    let mut rig = after_losing_all(36).await;
    restart_peers(&mut rig).await;
    rig.kill(6);
    let waited_s = ready_after_s(&mut rig).await;
    assert!(waited_s.is_some_and(|it| it < 60), "{waited_s:?}");
}
