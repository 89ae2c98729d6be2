//! How much log a replica keeps, and what that is good for.

use std::{sync::Arc, time::Duration};

use tallyport_protocol::wire::{ToClient, ToReplica};
use tallyport_replica::{Limits, messages::PeerMessage};
use tallyport_store::SECTOR_BYTES;

use crate::{shard::Shard, stage::Stage};

const STRETCH_VIEWS: u64 = 128;

/// A view takes two syncs, of a sector each.
const STRETCH_BYTES: u64 = STRETCH_VIEWS * 2 * SECTOR_BYTES as u64;

/// Plays for several stretches, and calls `check` with the latest height at points all through them.
async fn play(mut check: impl AsyncFnMut(&mut Stage, u64)) {
    let limits = Limits {
        snapshot_interval_bytes: STRETCH_BYTES,
        log_segment_bytes: STRETCH_BYTES / 16,
        ..Limits::default()
    };
    let mut shard = Shard::join(Stage::limited(limits).await).await;
    for view in 0..STRETCH_VIEWS * 5 {
        let header = shard.play_view(Duration::ZERO).await.expect("nobody is late");
        if view > STRETCH_VIEWS && view % 7 == 0 {
            check(&mut shard.stage, header.height).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_log_stays_little_longer_than_a_stretch() {
    play(async |stage, _| {
        let segments = stage.disk.files().into_iter().filter(|(name, _)| name.starts_with("log-"));
        let bytes: u64 = segments.map(|(_, bytes)| bytes).sum();
        assert!(bytes < STRETCH_BYTES * 3 / 2, "{bytes} bytes are kept");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_is_less_than_a_stretch_behind_never_needs_a_snapshot() {
    play(async |stage, height| {
        stage.say(6, &PeerMessage::WantChain(height - STRETCH_VIEWS * 3 / 4));
        let has_blocks = stage.hear(|answer| match answer {
            PeerMessage::Chain(blocks) => Some(!blocks.is_empty()),
            PeerMessage::Pruned => Some(false),
            _ => None,
        });
        assert!(has_blocks.await, "at height {height}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn what_is_kept_always_leads_from_the_snapshot_to_the_latest_blocks() {
    play(async |stage, height| {
        let mut restarted = Stage::start(Arc::new(stage.disk.copy()), 0, Duration::ZERO);
        restarted.ask(&ToReplica::Status(0));
        let said = restarted.play(Duration::from_millis(1), |_, _| None).await;
        let [ToClient::Status(_, status)] = &said[..] else { panic!("{said:?}") };
        let left = status.tip.as_ref().map_or(0, |tip| tip.header.height);
        // The latest certificates need not have been synced.
        assert!(left + 2 >= height, "{left} of {height} blocks are left");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_peer_for_which_a_snapshot_is_quicker_is_invited_to_take_one_and_still_gets_its_blocks() {
    // An account takes two bytes, so a snapshot is as long as half a stretch.
    let limits = Limits {
        snapshot_interval_bytes: STRETCH_BYTES / 64,
        log_segment_bytes: STRETCH_BYTES / 16,
        ..Limits::default()
    };
    let mut shard = Shard::join(Stage::large(STRETCH_BYTES as u32 / 4, limits).await).await;
    let mut height = 0;
    for _ in 0..STRETCH_VIEWS * 2 {
        height = shard.play_view(Duration::ZERO).await.expect("nobody is late").height;
    }
    for (behind, is_far) in [(STRETCH_VIEWS / 8, false), (STRETCH_VIEWS / 2, true)] {
        shard.stage.say(6, &PeerMessage::WantChain(height - behind));
        let blocks = shard.stage.hear(|answer| {
            // It would end the question, and the next peer would be asked for a copy.
            assert!(!matches!(answer, PeerMessage::Pruned), "the invitation came first");
            if let PeerMessage::Chain(blocks) = answer { Some(blocks) } else { None }
        });
        assert_eq!(blocks.await[0].0.header.height, height - behind + 1);
        let later = shard.stage.sent_to_replicas(Duration::from_millis(1)).await;
        let is_invited = later.iter().any(|(_, it)| matches!(it, PeerMessage::Pruned));
        assert_eq!(is_invited, is_far, "{behind} blocks behind");
    }
}
