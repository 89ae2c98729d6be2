//! What the date is, when this machine's clock may be wrong, and which blocks' dates to vote for.
//!
//! **Dating.** Each replica tells its peers what its clock shows, and one whose own is far from the
//! median of the seven goes by that median. With at most f liars, it lies between two correct
//! replicas' readings. Only uncorrected readings are told. Each is late by its way here, and
//! corrected ones would drag one another back for ever.
//!
//! Over a distance every replica goes by the median, with a crossing added to each peer's reading.
//! A sender that is wrong about the timetable by a few milliseconds misses a whole block there, and
//! the medians of two shards differ by much less than two machines' clocks do.
//!
//! **Voting.** A replica judges a block's date by its own clock alone, so a wrong date needs three
//! wrong clocks. It accepts a date that:
//!
//! - goes forward, to at most `clock_tolerance_ms` ahead of its clock;
//! - stays at the parent's, if that is too close for the ledger to step back from;
//! - steps back, from a date that it would not have accepted to one that its clock agrees with.
//!
//! So once a quorum's clocks are right, the next correct leader's block is accepted, whatever the
//! clocks did before. Liars alone cannot move the date by more than the tolerance.
//!
//! **Old dates.** After a stall a liar can date its block just after the parent. That does harm only
//! if the block starts a request that has since expired, or commits on a standing vote that has since
//! lapsed. Such a block is **overdue** if it came more than the tolerance after that, and gets no vote.
//! A lease is too short for that tolerance, so it is also [timed](super::view_ages) without any date.
//! A correct leader's next block aborts the request or asks for the vote, so nothing waits on this.
//! A clock that is ahead would find every block overdue, so four peers' clocks must bear it out. And a
//! slow shard's leaders leave out the requests that would be overdue by the time their block came.

use std::{cmp::Ordering, time::Duration};

use tallyport_ledger::ShelfLife;
use tallyport_net::Clock;
use tallyport_protocol::{Header, QUORUM, REPLICAS, Request, Timing, allowance::PROMISE};

use super::Pacemaker;
use crate::messages::{Envelope, PeerMessage};

/// A reading is told again after this long, in case it was lost. Usually proposals carry it sooner.
const RETELL: Duration = Duration::from_secs(2);

/// Readings that keep pace with our clock for this long are not the backlog of a stall.
const STEADY: Duration = Duration::from_secs(1);

/// What a clock showed, and when by our monotonic clock.
#[derive(Clone, Copy)]
struct Reading {
    unix_ms: u64,
    taken: Duration,
}

impl Reading {
    fn run_on(self, now: Duration) -> u64 {
        self.unix_ms.saturating_add(now.saturating_sub(self.taken).as_millis() as u64)
    }
}

#[derive(Default)]
pub(super) struct Clocks {
    /// Each peer's latest.
    heard: [Option<Reading>; REPLICAS],
    /// Each peer's furthest on, since its clock last agreed with ours or ran [steadily](STEADY). A reading
    /// that was held up in a stall looks like a clock that has been set back, and must not excuse an old block.
    furthest: [Option<Reading>; REPLICAS],
    /// Each peer's earliest with which all its later ones agree.
    steady_since: [Option<Reading>; REPLICAS],
    told: Option<Reading>,
}

impl Clocks {
    /// A reading that is a little behind the last was probably held up, so it counts for only a
    /// millisecond. One that is far behind is of a clock that has been set.
    fn heard(&mut self, peer: u8, unix_ms: u64, now: Duration, timing: &Timing) {
        let heard = &mut self.heard[usize::from(peer)];
        let last_ms = heard.map(|it| it.run_on(now)).filter(|&it| !disagree(it, unix_ms, timing));
        let unix_ms = unix_ms.max(last_ms.unwrap_or(0).saturating_sub(1));
        *heard = Some(Reading { unix_ms, taken: now });
    }

    fn keep_furthest(&mut self, peer: u8, unix_ms: u64, own: Reading, timing: &Timing) {
        let since = &mut self.steady_since[usize::from(peer)];
        since.take_if(|it| disagree(it.run_on(own.taken), unix_ms, timing));
        let is_steady = since.get_or_insert(Reading { unix_ms, ..own }).taken + STEADY <= own.taken;
        let furthest = &mut self.furthest[usize::from(peer)];
        let unix_ms = match disagree(own.unix_ms, unix_ms, timing) {
            true if is_steady => unix_ms,
            true => unix_ms.max(furthest.map_or(0, |it| it.run_on(own.taken))),
            false => unix_ms.max(own.unix_ms),
        };
        *furthest = Some(Reading { unix_ms, ..own });
    }

    /// A peer that has not been heard counts as agreeing with us.
    fn median_ms(&self, own_ms: u64, now: Duration) -> u64 {
        let mut readings = self.heard.map(|reading| reading.map_or(own_ms, |it| it.run_on(now)));
        *readings.select_nth_unstable(REPLICAS / 2).1
    }

    /// The latest date that a quorum's clocks have reached, ours among them. A peer that has not
    /// been heard counts as agreeing with us, or liars could excuse an old block as a shard starts again.
    fn reached_ms(&self, own_ms: u64, now: Duration) -> u64 {
        let mut readings = self.furthest.map(|reading| reading.map_or(own_ms, |it| it.run_on(now)));
        own_ms.min(*readings.select_nth_unstable(REPLICAS - QUORUM).1)
    }
}

/// Whether two clocks disagree. A heartbeat is longer than a reading's way here.
fn disagree(one_ms: u64, other_ms: u64, timing: &Timing) -> bool {
    one_ms.abs_diff(other_ms) > u64::from(timing.heartbeat_ms)
}

impl Pacemaker {
    /// The time by which we date blocks and judge their age.
    pub fn date_ms(&self, clock: &dyn Clock) -> u64 {
        let (own_ms, timing) = (clock.unix_ms(), self.network.timing());
        let median_ms = self.clocks.median_ms(own_ms, clock.elapsed() + self.pace.crossing());
        let is_distant = timing.crossing_ms() > 0;
        if is_distant || disagree(own_ms, median_ms, timing) { median_ms } else { own_ms }
    }

    pub fn heard_clock(&mut self, peer: u8, unix_ms: u64, clock: &dyn Clock) {
        let own = Reading { unix_ms: clock.unix_ms(), taken: clock.elapsed() };
        self.clocks.heard(peer, unix_ms, own.taken, self.network.timing());
        self.clocks.keep_furthest(peer, unix_ms, own, self.network.timing());
    }

    /// Whether a peer's clock is so far from ours that it may refuse the blocks that we accept.
    pub(super) fn is_misdated(&self, peer: u8, clock: &dyn Clock) -> bool {
        let tolerance_ms = u64::from(self.network.timing().clock_tolerance_ms);
        let reading = self.clocks.heard[usize::from(peer)];
        reading
            .is_some_and(|it| it.run_on(clock.elapsed()).abs_diff(clock.unix_ms()) > tolerance_ms)
    }

    /// What to tell the peers of our clock.
    pub fn tell_clock(&mut self, clock: &dyn Clock) -> Envelope {
        let reading = Reading { unix_ms: clock.unix_ms(), taken: clock.elapsed() };
        self.clocks.told = Some(reading);
        Envelope::Shard(PeerMessage::Clock(reading.unix_ms))
    }

    /// Keeps the peers from going by a reading of a clock that has since been set.
    pub fn retell_clock(&mut self, clock: &dyn Clock, now: Duration) -> Option<Envelope> {
        let is_stale = |told: Reading| {
            told.taken + RETELL <= now
                || disagree(told.run_on(now), clock.unix_ms(), self.network.timing())
        };
        self.clocks.told.is_none_or(is_stale).then(|| self.tell_clock(clock))
    }

    /// Whether a block was overdue when it `arrived`. So a slow vote does not make it so.
    pub fn is_overdue(&self, clock: &dyn Clock, life: ShelfLife, arrived: Duration) -> bool {
        let now = clock.elapsed();
        let date_ms = self.clocks.reached_ms(clock.unix_ms(), now);
        let arrived_ms = date_ms.saturating_sub(now.saturating_sub(arrived).as_millis() as u64);
        let tolerance_ms = u64::from(self.network.timing().clock_tolerance_ms);
        arrived_ms.saturating_sub(life.until_ms) > tolerance_ms
            || self.had_lapsed(life.lease_view, arrived)
    }

    /// Whether starting this request could make a block of this date overdue, if the block's way to
    /// the voters takes as long as has passed since its parent. Each lost view adds to that.
    pub fn risks_being_overdue(&self, request: &Request, parent_ms: u64, time_ms: u64) -> bool {
        let tolerance_ms = u64::from(self.network.timing().clock_tolerance_ms);
        let margin_ms = time_ms.saturating_sub(parent_ms).saturating_sub(tolerance_ms);
        let margin_ms = margin_ms.min(PROMISE.as_millis() as u64);
        !request.has_expired(time_ms) && request.has_expired(time_ms.saturating_add(margin_ms))
    }

    /// Whether we would now vote for a block of this date, on a parent of that one.
    pub fn accepts_date(&self, clock: &dyn Clock, parent_ms: u64, time_ms: u64) -> bool {
        let (own_ms, timing) = (clock.unix_ms(), self.network.timing());
        let tolerance_ms = u64::from(timing.clock_tolerance_ms);
        let is_future = |time_ms: u64| time_ms.saturating_sub(own_ms) > tolerance_ms;
        match time_ms.cmp(&parent_ms) {
            Ordering::Greater => !is_future(time_ms),
            Ordering::Equal => Header::child_time_ms(parent_ms, own_ms) >= parent_ms,
            Ordering::Less => is_future(parent_ms) && time_ms.abs_diff(own_ms) <= tolerance_ms,
        }
    }
}
