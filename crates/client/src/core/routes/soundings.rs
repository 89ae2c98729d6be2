//! When a frame must leave to make each coming block of home.
//!
//! A leader proposes at a slot of the [timetable](leaders) by its own clock. A *sounding* is what that
//! clock showed when a ping reached it, less the moment at which the ping left. So one number covers
//! both the distance and the clock's error, and the client's own date plays no part.
//!
//! A replica's soundings count only as far as half an interval from the median. So a liar can move the
//! departure for its own turn, and no other.

use std::time::Duration;

use tallyport_protocol::{QUORUM, REPLICAS, ReplicaId, ShardId, leaders, wire::Serial};

use super::{Routes, TIP_GOOD_FOR};
use crate::clock::Moment;

/// The latest ping, and what the last two have shown.
#[derive(Default)]
pub(super) struct Soundings {
    ping: (Serial, Moment),
    /// Newest first, with the serial of its ping. A slow answer gives too much, so the lesser counts.
    offsets_ms: [Option<(Serial, [i64; 2])>; REPLICAS],
}

/// The last frame that can make one block.
#[derive(Clone, Copy)]
pub struct Departure {
    /// The block's likely proposer.
    pub to: ReplicaId,
    /// When the frame should leave. That may have passed, by less than the margin.
    pub at: Moment,
    /// When the block's decisions should have come.
    pub decided_by: Moment,
    /// The block's slot in the timetable.
    pub due_ms: u64,
}

impl Soundings {
    pub fn pinged(&mut self, now: Moment, serial: Serial) {
        self.ping = (serial, now);
    }

    pub fn answered(&mut self, from: ReplicaId, serial: Serial, date_ms: u64) {
        let known = &mut self.offsets_ms[usize::from(from.index)];
        if serial == self.ping.0 && known.is_none_or(|(latest, _)| latest < serial) {
            let offset_ms = date_ms.min(1 << 60) as i64 - self.ping.1.as_millis() as i64;
            *known = Some((serial, [offset_ms, known.map_or(offset_ms, |(_, [last, _])| last)]));
        }
    }

    fn offset_ms(&self, index: u8) -> Option<i64> {
        self.offsets_ms[usize::from(index)].map(|(_, [one, other])| one.min(other))
    }

    /// With a quorum of answers, it lies between those of two correct replicas.
    fn median_ms(&self) -> Option<i64> {
        let mut known = Vec::from_iter((0..REPLICAS as u8).filter_map(|it| self.offset_ms(it)));
        let count = known.len();
        (count >= QUORUM).then(|| *known.select_nth_unstable(count / 2).1)
    }
}

impl Routes {
    /// The departures that can still be made, in order, for one round of the leaders. There are none
    /// unless the shard has been sounded, and has lately been making blocks at a steady beat.
    pub fn departures(&self, now: Moment, shard: ShardId) -> impl Iterator<Item = Departure> {
        self.forecast(now, shard).into_iter().flatten()
    }

    fn forecast(&self, now: Moment, shard: ShardId) -> Option<impl Iterator<Item = Departure>> {
        let (route, timing) = (&self.shards[shard.index()], &self.timing);
        let (tip, _) = route.tip.as_ref().filter(|(_, at)| now < *at + TIP_GOOD_FOR)?;
        let median_ms = route.soundings.median_ms().filter(|_| timing.send_ahead_ms > 0)?;
        let (now_ms, leeway_ms) = (now.as_millis() as i64, i64::from(timing.block_interval_ms / 2));
        // An idle shard proposes as soon as it has work. A header from the future is a liar's.
        let is_busy = u32::from(tip.beat_ms)
            < (timing.block_interval_ms * 2).min(timing.heartbeat_ms * 3 / 4);
        let arrival_ms = u64::try_from(now_ms + median_ms - leeway_ms).ok()?;
        if !is_busy || arrival_ms + u64::from(timing.block_interval_ms) < tip.time_ms {
            return None;
        }
        let deciding =
            Duration::from_millis(timing.news_delay_ms() + u64::from(timing.block_interval_ms / 3));
        let turns = leaders::turns(tip, timing, arrival_ms).take(REPLICAS);
        Some(turns.filter_map(move |leaders::Turn { leader, due_ms }| {
            let offset_ms = route.soundings.offset_ms(leader).unwrap_or(median_ms);
            let offset_ms = offset_ms.clamp(median_ms - leeway_ms, median_ms + leeway_ms);
            let latest = Duration::from_millis(due_ms.checked_add_signed(-offset_ms)?);
            let at = latest.saturating_sub(Duration::from_millis(timing.send_ahead_ms.into()));
            let to = shard.replica(leader);
            let decided_by = latest + deciding;
            (now < latest && route.is_usable(now, to)).then_some(Departure {
                to,
                at,
                decided_by,
                due_ms,
            })
        }))
    }
}
