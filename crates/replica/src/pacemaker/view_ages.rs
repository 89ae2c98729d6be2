//! How long ago each recent view ended, by this replica's monotonic clock, which no leader can move.
//!
//! A lease counts from a block of ours that the other shard has acknowledged. That shard was up after
//! the block became final, and so after a quorum had found it notarized. Any later quorum has a correct
//! replica of that one. So if each refuses a block that comes too long after, the lease cannot be
//! stretched by a stall, by a leader's date, or by any number of wrong clocks.
//!
//! A replica that has restarted has lost those times, and refuses every lease from before its first vote. A shard that
//! needs that vote would lose its views until they had all lapsed, so its leaders leave them unused.

use std::{collections::VecDeque, time::Duration};

use super::Pacemaker;

/// A lease is over long before so many views are.
const KEPT: usize = 4_096;

/// A peer asks to rejoin on every tick, so it votes within about this long of when it last asked.
const LAST_ASKING: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(super) struct ViewAges {
    /// Views up to this one may have ended any time ago, as before a restart.
    unknown: Option<u64>,
    /// Ascending: a view, and when we found its block notarized.
    ended: VecDeque<(u64, Duration)>,
    /// Some peer may have no note of the views that ended before this time.
    forgotten_until: Duration,
}

impl ViewAges {
    /// The latest view that may have ended more than `age` before `then`.
    fn older_than(&self, age: Duration, then: Duration) -> u64 {
        let old = self.ended.partition_point(|&(_, at)| at + age < then);
        let latest = self.ended.range(..old).next_back().map_or(0, |&(view, _)| view);
        latest.max(self.unknown.unwrap_or(u64::MAX))
    }
}

impl Pacemaker {
    /// Notes that we may vote in this view, so that no later one can have ended here before a restart.
    pub fn takes_part(&mut self, view: u64) {
        self.view_ages.unknown.get_or_insert(view.saturating_sub(1));
    }

    /// Notes that a view's block is notarized. This comes before our vote to finalize it.
    pub fn view_ended(&mut self, view: u64, now: Duration) {
        let ViewAges { unknown, ended, .. } = &mut self.view_ages;
        if ended.back().is_none_or(|&(last, _)| last < view) {
            ended.push_back((view, now));
        }
        if ended.len() > KEPT {
            *unknown = ended.pop_front().map(|(view, _)| view).max(*unknown);
        }
    }

    /// Notes that a peer has started, and does not vote yet.
    pub fn peer_is_rejoining(&mut self, now: Duration) {
        self.view_ages.forgotten_until = now + LAST_ASKING;
    }

    /// The [`Inputs::stale_view`](tallyport_protocol::Inputs::stale_view) of a block that we make now, for this view.
    /// Liars can ask to rejoin for ever, so that counts only while more turns are lost than their own.
    pub fn stale_view(&self, view: u64, now: Duration) -> u64 {
        let ages = &self.view_ages;
        let lapsed = ages.older_than(self.lease(), now);
        if self.plain.are_correct_turns_lost(view) {
            lapsed.max(ages.older_than(Duration::ZERO, ages.forgotten_until))
        } else {
            lapsed
        }
    }

    /// Whether a lease from this view had lapsed when a block `arrived`. Its way here may take a quarter of a lease.
    pub(super) fn had_lapsed(&self, lease_view: u64, arrived: Duration) -> bool {
        lease_view < u64::MAX
            && lease_view <= self.view_ages.older_than(self.lease() * 5 / 4, arrived)
    }

    fn lease(&self) -> Duration {
        Duration::from_millis(self.network.rules().lease_ms())
    }
}
