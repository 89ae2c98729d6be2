//! A replica with a new store learns from its peers what has been pruned.

use std::{ops::Range, sync::atomic::Ordering::Relaxed};

use tallyport_archive::history::Offer;

use crate::{
    books::START_MS,
    rig::{DAY_MS, Rig, pass},
};

/// Replica 0 is new. Its peers have lost 20 of 40 old segments, and two of them say that all are pruned.
/// One still has those in memory that were `read`.
async fn newcomer_among_peers_that_say(pruned: u64, read: Range<u64>) -> Rig {
    let mut rig = Rig::new(40).run(1..7).await;
    for number in read {
        rig.look_up(6, rig.key_in(number)).await;
    }
    rig.date_ms.store(START_MS + rig.books.network.rules().retention_ms() + DAY_MS, Relaxed);
    for archive in (1..7).map(|index| rig.archive(index)) {
        archive.set_pruned(pruned).await.unwrap();
        for number in 0..20 {
            archive.delete(number).await.unwrap();
        }
    }
    rig.wires.lock().lies[1..3].fill(Some(|offer| {
        if let Offer::Horizon(below) = offer {
            *below = u64::MAX;
        }
    }));
    pass(60).await;
    rig.start(0).await;
    rig.record(0, 0..0);
    pass(120).await;
    rig
}

#[tokio::test(start_paused = true)]
async fn it_lacks_nothing_once_it_has_all_that_its_peers_have_kept() {
    let rig = newcomer_among_peers_that_say(20, 0..0).await;
    assert_eq!(rig.history(0).health().missing_segments, 0);
    assert_eq!(Vec::from_iter(rig.archive(0).list().await.unwrap()), [20..40; 1]);
    assert_eq!(rig.look_up(0, rig.key_in(3)).await.pruned, [rig.key_in(3)]);
}

#[tokio::test(start_paused = true)]
async fn two_liars_cannot_pass_a_loss_off_as_a_prune() {
    let rig = newcomer_among_peers_that_say(0, 0..0).await;
    assert_eq!(rig.history(0).health().missing_segments, 20);
}

#[tokio::test(start_paused = true)]
async fn an_oldest_segment_that_a_peer_still_has_does_not_hide_the_prune() {
    let rig = newcomer_among_peers_that_say(20, 0..6).await;
    assert_eq!(rig.history(0).health().missing_segments, 0);
}

#[tokio::test(start_paused = true)]
async fn it_does_not_wait_for_two_silent_peers_once_for_each_pruned_segment() {
    let mut rig = Rig::new(40).run(1..5).await;
    rig.date_ms.store(START_MS + rig.books.network.rules().retention_ms() + DAY_MS, Relaxed);
    for archive in (1..5).map(|index| rig.archive(index)) {
        archive.set_pruned(20).await.unwrap();
        for number in 0..20 {
            archive.delete(number).await.unwrap();
        }
    }
    pass(60).await;
    rig.start(0).await;
    rig.record(0, 0..0);
    pass(70).await;
    assert_eq!(rig.history(0).health().missing_segments, 0);
}
