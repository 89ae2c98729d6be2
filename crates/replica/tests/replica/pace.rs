//! How soon a replica proposes, given how long its votes take to come back.

use std::{iter::repeat_n, time::Duration};

use tallyport_protocol::leaders;

use crate::{
    shard::Shard,
    stage::{ME, Stage},
};

/// What the manifest declares.
const ROUND_TRIP_MS: u64 = 20;

/// The interval that follows from it.
const INTERVAL_MS: u16 = 40;

/// The most that the replica leaves between a block and its own, when votes come back after
/// `first_ms` for two rotations, and from then on after each of `later_ms` in turn.
async fn slowest_beat_ms(first_ms: u64, later_ms: &[u64]) -> u16 {
    let mut shard = Shard::join(Stage::apart(ROUND_TRIP_MS as u16).await).await;
    let mut slowest_ms = 0;
    for &trip_ms in repeat_n(&first_ms, 14).chain(later_ms.iter().cycle().take(70)) {
        let header = shard.play_view(Duration::from_millis(trip_ms)).await.expect("nobody is late");
        if leaders::leader(ME.shard, header.view) == ME.index {
            slowest_ms = slowest_ms.max(header.beat_ms);
        }
    }
    slowest_ms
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
