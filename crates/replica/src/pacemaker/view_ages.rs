//! How long ago each recent view ended, by this replica's monotonic clock, which no leader can move.
//!
//! A lease counts from a block of ours that the other shard has acknowledged. That shard was up after
//! the block became final, and so after a quorum had found it notarized. Any later quorum has a correct
//! replica of that one. So if each refuses a block that comes too long after, the lease cannot be
//! stretched by a stall, by a leader's date, or by any number of wrong clocks.
//!
//! The [marker](crate::storage::marker) has those times before a vote to finalize leaves, and hands them to the next process. A
//! replica that starts without it has lost them, and refuses every lease from before its first vote. A shard that
//! needs that vote would lose its views until they had all lapsed, so its leaders leave them unused.

use std::{collections::VecDeque, time::Duration};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{FAULTS, term};

use super::Pacemaker;

/// A lease is over long before so many views are.
const KEPT: usize = 4_096;

/// So many fit in a marker. That covers a lease at 100 views a second, and beyond that a restart takes some leases for older than they are.
const CARRIED: usize = 192;

/// A peer asks to rejoin on every tick, so it votes within about this long of when it last asked.
const LAST_ASKING: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(super) struct ViewAges {
    notes: ViewNotes,
    /// Some peer may have no note of the views that ended before this time.
    forgotten_until: Option<Duration>,
}

/// When this replica found views' blocks notarized.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct ViewNotes {
    /// Views up to this one may have ended any time ago, as before a reboot.
    unknown: Option<u64>,
    /// Ascending: a view, and its time in microseconds. An earlier process's can be negative.
    ended: VecDeque<(u64, i64)>,
}

impl ViewNotes {
    /// The same notes by a clock that reads `ours` when theirs reads `theirs`.
    pub fn retimed(mut self, theirs: Duration, ours: Duration) -> Self {
        self.ended.iter_mut().for_each(|(_, at)| *at += micros(ours) - micros(theirs));
        self
    }

    /// The latest view that is known to have ended.
    pub fn latest(&self) -> u64 {
        self.ended.back().map(|&(view, _)| view).max(self.unknown).unwrap_or(0)
    }

    /// How many are from more than `age` before `then`.
    fn count_older(&self, age: Duration, then: Duration) -> usize {
        self.ended.partition_point(|&(_, at)| at + micros(age) < micros(then))
    }

    /// The latest view that may have ended more than `age` before `then`.
    fn older_than(&self, age: Duration, then: Duration) -> u64 {
        self.latest_of(self.count_older(age, then)).unwrap_or(u64::MAX)
    }

    /// The latest view that is unknown, or in the oldest `count` notes.
    fn latest_of(&self, count: usize) -> Option<u64> {
        let latest = self.ended.range(..count).next_back().map_or(0, |&(view, _)| view);
        Some(self.unknown?.max(latest))
    }
}

fn micros(time: Duration) -> i64 {
    time.as_micros() as i64
}

impl Pacemaker {
    /// Notes that we may vote in this view, so that no later one can have ended here before a restart.
    pub fn takes_part(&mut self, view: u64) {
        self.view_ages.notes.unknown.get_or_insert(view.saturating_sub(1));
    }

    /// Notes that a view's block is notarized. This comes before our vote to finalize it.
    pub fn view_ended(&mut self, view: u64, now: Duration) {
        let ViewNotes { unknown, ended } = &mut self.view_ages.notes;
        if ended.back().is_none_or(|&(last, _)| last < view) {
            ended.push_back((view, micros(now)));
        }
        if ended.len() > KEPT {
            *unknown = ended.pop_front().map(|(view, _)| view).max(*unknown);
        }
    }

    /// The notes that a restart could still need.
    pub fn view_notes(&self, now: Duration) -> ViewNotes {
        let notes = &self.view_ages.notes;
        let old = notes.count_older(self.longest_lease(), now);
        let old = old.max(notes.ended.len().saturating_sub(CARRIED));
        ViewNotes {
            unknown: notes.latest_of(old),
            ended: notes.ended.range(old..).copied().collect(),
        }
    }

    /// Goes on from the last process's notes.
    pub fn inherit(&mut self, notes: ViewNotes) {
        self.view_ages.notes = notes;
    }

    /// Notes that a peer has started, and does not vote yet.
    pub fn peer_is_rejoining(&mut self, now: Duration) {
        self.view_ages.forgotten_until = Some(now + LAST_ASKING);
    }

    /// The [`Inputs::stale_view`](tallyport_protocol::Inputs::stale_view) of a block that we make now, for this view and with these `absent`.
    /// Liars can ask to rejoin for ever, so that counts only while more turns are lost than their own.
    /// They cannot begin a term, whose newcomer knows the age of no earlier view.
    pub fn stale_view(&self, view: u64, absent: u8, now: Duration) -> u64 {
        let ViewAges { notes, forgotten_until } = &self.view_ages;
        let forgotten_until = forgotten_until.filter(|_| absent.count_ones() as usize > FAULTS);
        let forgotten = forgotten_until.map_or(0, |then| notes.older_than(Duration::ZERO, then));
        notes.older_than(self.lease(), now).max(forgotten).max(term::start_of(view))
    }

    /// Whether a lease from this view had lapsed when a block `arrived`.
    pub(super) fn had_lapsed(&self, lease_view: u64, arrived: Duration) -> bool {
        lease_view < u64::MAX
            && lease_view <= self.view_ages.notes.older_than(self.longest_lease(), arrived)
    }

    /// A block's way here may take a quarter of a lease.
    fn longest_lease(&self) -> Duration {
        self.lease() * 5 / 4
    }

    fn lease(&self) -> Duration {
        Duration::from_millis(self.network.rules().lease_ms())
    }
}
