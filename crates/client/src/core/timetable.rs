//! Who leads a shard's coming blocks, and when a frame must leave to make each.
//!
//! A leader proposes at a slot of the [timetable](leaders) by its own clock. A [clock offset](super::clock_offsets)
//! covers both its distance and that clock's error. It counts only as far as half an interval from the
//! median, so a liar can move the departure for its own turn, and no other.

use std::time::Duration;

use tallyport_protocol::{Header, REPLICAS, ReplicaId, Timing, leaders};

use super::clock_offsets::ClockOffsets;
use crate::clock::Moment;

/// The last chance to make one block.
#[derive(Clone, Copy)]
pub struct Slot {
    /// The block's likely proposer.
    pub leader: ReplicaId,
    /// When a frame should leave. That may have passed, by less than the margin.
    pub leave_at: Moment,
    /// When the block's decisions should have come.
    pub decided_by: Moment,
    /// The block's date in the timetable.
    pub due_ms: u64,
}

/// Whether a shard keeps to its timetable. Otherwise it is slow, or else idle and proposes as soon as it has work.
pub fn is_steady(tip: &Header, timing: &Timing) -> bool {
    u32::from(tip.beat_ms) < (timing.block_interval_ms * 2).min(timing.heartbeat_ms * 3 / 4)
}

/// The slots that can still be made, in order, for one round of the leaders. There are none unless the
/// manifest wants frames timed, and the shard has been sounded, and makes blocks at a steady beat.
pub fn slots(
    now: Moment,
    tip: &Header,
    clock_offsets: &ClockOffsets,
    timing: &Timing,
) -> Option<Vec<Slot>> {
    if timing.send_ahead_ms == 0 || !is_steady(tip, timing) {
        return None;
    }
    let median_ms = clock_offsets.median_date_offset_ms()?;
    let (now_ms, leeway_ms) = (now.as_millis() as i64, i64::from(timing.block_interval_ms / 2));
    let arrival_ms = u64::try_from(now_ms + median_ms - leeway_ms).ok()?;
    // A header from the future is a liar's.
    if arrival_ms + u64::from(timing.block_interval_ms) < tip.time_ms {
        return None;
    }
    let deciding =
        Duration::from_millis(timing.news_delay_ms() + u64::from(timing.block_interval_ms / 3));
    let turns = leaders::turns(tip, timing, arrival_ms).take(REPLICAS);
    let slots = turns.filter_map(|leaders::Turn { leader, due_ms }| {
        let offset_ms = clock_offsets.date_offset_ms(leader).unwrap_or(median_ms);
        let offset_ms = offset_ms.clamp(median_ms - leeway_ms, median_ms + leeway_ms);
        let latest = Duration::from_millis(due_ms.checked_add_signed(-offset_ms)?);
        let leave_at = latest.saturating_sub(Duration::from_millis(timing.send_ahead_ms.into()));
        let leader = tip.shard.replica(leader);
        (now < latest).then_some(Slot { leader, leave_at, decided_by: latest + deciding, due_ms })
    });
    Some(slots.collect())
}

/// One round of the likely proposers, from the first that a frame can reach if it leaves at `date_ms`.
/// The header came `since` ago.
pub fn proposers(
    tip: &Header,
    since: Duration,
    date_ms: u64,
    timing: &Timing,
) -> impl Iterator<Item = ReplicaId> {
    // The header's own time also counts its way here, if the two clocks seem to agree.
    let (here_ms, way_ms) = (since.as_millis() as u64, timing.news_delay_ms());
    let plausible = here_ms..here_ms + u64::from(timing.block_interval_ms) + 2 * way_ms;
    let age_ms = Some(date_ms.saturating_sub(tip.time_ms)).filter(|it| plausible.contains(it));
    let age_ms = age_ms.unwrap_or(here_ms + way_ms) + timing.crossing_ms();
    let turns = leaders::turns(tip, timing, tip.time_ms.saturating_add(age_ms));
    turns.take(REPLICAS).map(|turn| tip.shard.replica(turn.leader))
}
