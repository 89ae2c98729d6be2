//! The timings that a party accepts.
//!
//! Whoever assembles the manifest chooses its timing, and a bad one may show only once a replica
//! fails. So it must be what [`Timing::for_round_trip`] gives, but for a few values that operators
//! may tune within bounds.

use anyhow::{Result, ensure};
use tallyport_protocol::{Network, PROMISE, Timing};

use super::Change;

/// A cross-shard commit takes about 18 round trips, and home waits only five seconds for votes.
pub const MAX_ROUND_TRIP_MS: u16 = 200;

/// A larger network may keep to the block interval of one with this many shards.
const MANY_SHARDS: u16 = 100;

/// Refuses a timing with which outcomes could be late.
pub fn check(network: &Network) -> Result<()> {
    let changes = remedies(network);
    ensure!(
        changes.is_empty(),
        "the manifest's timing cannot keep the promise of an outcome within {PROMISE:?}. Have it \
         assembled again, or change {}",
        changes.join(", and ")
    );
    Ok(())
}

/// Each change that would make a timing acceptable.
pub fn remedies(network: &Network) -> Vec<String> {
    let nearest = nearest_accepted(network.shards().len() as u16, network.timing());
    Change::of_settings(network.timing(), &nearest).iter().map(Change::to_string).collect()
}

fn nearest_accepted(shards: u16, timing: &Timing) -> Timing {
    let round_trip_ms = timing.round_trip_ms.min(MAX_ROUND_TRIP_MS.into()) as u16;
    let usual = Timing::for_round_trip(shards, round_trip_ms);
    let quickest = Timing::for_round_trip(shards.min(MANY_SHARDS), round_trip_ms);
    let furthest = Timing::for_round_trip(shards, MAX_ROUND_TRIP_MS);
    let least_ahead_ms = if usual.in_step { usual.send_ahead_ms } else { 0 };
    let heartbeat_ms = timing.heartbeat_ms.clamp(usual.heartbeat_ms, slowest_heartbeat_ms(&usual));
    let timeout_ms = |it: &Timing, beat_ms| it.leader_timeout_ms - it.heartbeat_ms + beat_ms;
    Timing {
        block_interval_ms: timing.block_interval_ms.clamp(quickest.block_interval_ms, heartbeat_ms),
        heartbeat_ms,
        leader_timeout_ms: timing.leader_timeout_ms.clamp(
            timeout_ms(&usual, heartbeat_ms),
            timeout_ms(&furthest, slowest_heartbeat_ms(&furthest)),
        ),
        least_legs_per_s: timing.least_legs_per_s,
        send_ahead_ms: timing.send_ahead_ms.clamp(least_ahead_ms, furthest.send_ahead_ms),
        read_ahead_ms: timing.read_ahead_ms.min(furthest.read_ahead_ms),
        two_paths: timing.two_paths,
        two_relays: timing.two_relays,
        ..usual
    }
}

/// Between distant sites, a block may be given four crossings and 20 ms of work.
fn slowest_heartbeat_ms(usual: &Timing) -> u32 {
    usual.heartbeat_ms.max(2 * usual.round_trip_ms + 20)
}
