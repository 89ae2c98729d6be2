//! How soon a replica proposes, given how long its votes take to come back.

use std::{iter::repeat_n, time::Duration};

use tallyport_protocol::leaders;
use tallyport_replica::messages::PeerMessage;

use crate::{
    shard::Shard,
    stage::{ME, Stage},
};

/// What the manifest declares.
const ROUND_TRIP_MS: u64 = 20;

/// The interval that follows from it.
const INTERVAL_MS: u16 = 40;

/// What the replica leaves between a block and each of its own, when votes come back after each of
/// these in turn.
async fn beats_ms(round_trip_ms: u64, trips_ms: impl IntoIterator<Item = u64>) -> Vec<u16> {
    let mut shard = Shard::join(Stage::apart(round_trip_ms as u16).await).await;
    let mut beats_ms = Vec::new();
    for trip_ms in trips_ms {
        let header = shard.play_view(Duration::from_millis(trip_ms)).await.expect("nobody is late");
        if leaders::leader(ME.shard, header.view) == ME.index {
            beats_ms.push(header.beat_ms);
        }
    }
    beats_ms
}

/// The most that the replica leaves between a block and its own, when votes come back after
/// `first_ms` for two rotations, and from then on after each of `later_ms` in turn.
async fn slowest_beat_ms(first_ms: u64, later_ms: &[u64]) -> u16 {
    let later_ms = later_ms.iter().copied().cycle().take(70);
    beats_ms(ROUND_TRIP_MS, repeat_n(first_ms, 14).chain(later_ms))
        .await
        .into_iter()
        .fold(0, u16::max)
}

#[tokio::test(start_paused = true)]
async fn jitter_of_up_to_the_declared_round_trip_does_not_slow_the_beat() {
    assert_eq!(slowest_beat_ms(ROUND_TRIP_MS, &[39, 31, 20, 36, 40]).await, INTERVAL_MS);
}

/// A replica that lags votes when the certificate is already on its way.
#[tokio::test(start_paused = true)]
async fn a_round_trip_shorter_than_the_declared_one_is_not_taken_for_the_usual() {
    assert_eq!(slowest_beat_ms(0, &[39, 31, 20, 36, 40]).await, INTERVAL_MS);
}

#[tokio::test(start_paused = true)]
async fn votes_that_queue_for_longer_slow_the_beat() {
    assert!(slowest_beat_ms(ROUND_TRIP_MS, &[3 * ROUND_TRIP_MS]).await > INTERVAL_MS * 3 / 2);
}

/// On one machine, where the votes of the last few views before the replica's third turn are slow.
#[tokio::test(start_paused = true)]
async fn three_slow_views_in_a_row_slow_the_beat_at_once_and_two_liars_cannot() {
    for (slow, is_slowed) in [(2, false), (3, true)] {
        let trips_ms = repeat_n(1, 19 - slow).chain(repeat_n(10, slow)).chain([1]);
        let [_, usual, last] = beats_ms(0, trips_ms).await[..] else { panic!("not three turns") };
        assert_eq!(last > usual, is_slowed, "{usual} ms, and then {last} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn the_beat_slows_for_four_peers_that_wish_it_and_not_for_three() {
    for (wishers, is_slowed) in [(3, false), (4, true)] {
        let mut shard = Shard::join(Stage::apart(ROUND_TRIP_MS as u16).await).await;
        (1..=wishers).for_each(|peer| shard.stage.say(peer, &PeerMessage::Pressure(u16::MAX)));
        let mut slowest_ms = 0;
        for _ in 0..21 {
            let header = shard.play_view(Duration::ZERO).await.expect("nobody is late");
            if leaders::leader(ME.shard, header.view) == ME.index {
                slowest_ms = slowest_ms.max(header.beat_ms);
            }
        }
        assert_eq!(slowest_ms > INTERVAL_MS * 3 / 2, is_slowed, "{slowest_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_votes_queue_tells_its_peers_so() {
    let mut shard = Shard::join(Stage::apart(ROUND_TRIP_MS as u16).await).await;
    // Its turn comes in view 28.
    for trip_ms in repeat_n(ROUND_TRIP_MS, 14).chain(repeat_n(3 * ROUND_TRIP_MS, 12)) {
        shard.play_view(Duration::from_millis(trip_ms)).await.expect("nobody is late");
    }
    let wish_ms = shard.stage.hear(|message| match message {
        PeerMessage::Pressure(wish_ms) => Some(wish_ms),
        _ => None,
    });
    assert!(wish_ms.await > INTERVAL_MS / 2);
}
