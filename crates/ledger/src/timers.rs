//! The ledger's own measure of time, which only goes forward.
//!
//! A block's date can jump either way, when clocks are set or an outage ends. So deadlines go by
//! the sum of the date's forward steps, and the date itself is only compared with requests' dates.
//!
//! A lying leader can put the date a little ahead, and it then stands still until the clocks have
//! caught up. So each leader says what it makes the time. A time is **witnessed** once f + 1 different
//! leaders have said that it has come. Liars cannot bring that about, and can hold it up only while
//! they make most correct leaders lose their turns.
//!
//! That sum leaps with a date that is ahead, and nothing in a shard tells such a date from an outage. So whatever cannot
//! be undone goes by a second sum, the [`SteadyClock`], in which no step counts for more than 10 s.
//! From format 4 on, a jump of any size [counts for nothing](crate::stopwatches).

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{FAULTS, Frame, Header, REPLICAS, Rules};

/// A longer step between two blocks is an outage, or a change of the clocks: a shard with a quorum
/// answers within this.
pub(crate) const OUTAGE_MS: u64 = 10_000;

/// No deadline in the rules is longer, so no step need count for more.
const LONGEST_STEP_MS: u64 = u32::MAX as u64;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Timers {
    elapsed_ms: u64,
    /// Until then no id is forgotten.
    grace_ends_ms: u64,
    /// What this block's leader makes the elapsed time.
    claimed_ms: u64,
    claims: Claims,
}

/// The most that each leader has made a time, or the witnessed time if that is later.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
struct Claims([u64; REPLICAS]);

impl Claims {
    fn note(&mut self, leader: u8, claimed_ms: u64) {
        let claim_ms = &mut self.0[usize::from(leader)];
        *claim_ms = claimed_ms.max(*claim_ms);
        let witnessed_ms = self.witnessed_ms();
        self.0 = self.0.map(|claim_ms| claim_ms.max(witnessed_ms));
    }

    fn witnessed_ms(mut self) -> u64 {
        *self.0.select_nth_unstable(REPLICAS - 1 - FAULTS).1
    }
}

/// A time that never falls and cannot leap. An outage counts for 10 s at most, and so does a wrong date.
///
/// Before format 3 it is the elapsed time, and it goes on from there. So a deadline means the same after the switch.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct SteadyClock {
    now_ms: u64,
    claims: Claims,
}

impl SteadyClock {
    /// What a block adds to it, given how far the date has moved forward.
    pub fn step_ms(elapsed_ms: u64) -> u64 {
        elapsed_ms.min(OUTAGE_MS)
    }

    /// Whether a block is due, since a later one might not count all the time that has passed.
    pub fn is_step_long(elapsed_ms: u64) -> bool {
        elapsed_ms >= OUTAGE_MS / 2
    }

    pub fn advance(&mut self, step_ms: u64) {
        self.now_ms += step_ms;
    }

    /// Notes what a block's leader makes the time.
    pub fn claim(&mut self, leader: u8, claimed_ms: u64) {
        self.claims.note(leader, claimed_ms);
    }

    /// Moves on by one block of format 3, which `timers` have counted and witnessed.
    pub fn step(&mut self, elapsed_ms: u64, leader: u8, timers: &Timers) {
        self.advance(Self::step_ms(elapsed_ms));
        self.claim(leader, self.now_ms.saturating_sub(timers.ahead_ms()));
    }

    /// The time from which a deadline is set.
    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    /// A time that a correct leader has seen come. A deadline has passed once this has reached it.
    pub fn witnessed_ms(&self) -> u64 {
        self.claims.witnessed_ms()
    }
}

impl From<&Timers> for SteadyClock {
    fn from(timers: &Timers) -> Self {
        Self { now_ms: timers.elapsed_ms, claims: timers.claims }
    }
}

impl Timers {
    /// Moves on from one block's date to the next one's, and returns the time that has passed.
    pub fn step(&mut self, parent_ms: u64, date_ms: u64, rules: &Rules) -> u64 {
        let step_ms = date_ms.saturating_sub(parent_ms).min(LONGEST_STEP_MS);
        self.elapsed_ms += step_ms;
        if date_ms.abs_diff(parent_ms) > OUTAGE_MS {
            self.grace_ends_ms = self.elapsed_ms + u64::from(rules.outage_grace_ms);
        }
        step_ms
    }

    /// Notes how far this block's leader finds its date ahead. A date that has moved is the leader's
    /// own, and one that stands still does so only for a while, so no greater figure can be true.
    pub fn witness(&mut self, leader: u8, ahead_ms: u16, has_date_moved: bool) {
        let most_ms = if has_date_moved { 0 } else { Header::MAX_STANDSTILL_MS };
        self.claimed_ms = self.elapsed_ms.saturating_sub(most_ms.min(ahead_ms.into()));
        self.claims.note(leader, self.claimed_ms);
    }

    /// Takes the elapsed time as witnessed. After a resume no frame may start that the lost blocks had let lapse.
    pub fn resume(&mut self) {
        self.claims = Claims([self.elapsed_ms; REPLICAS]);
    }

    /// The elapsed time, by the word of this block's leader, unless a later one has been witnessed.
    pub fn claimed_ms(&self) -> u64 {
        self.claimed_ms.max(self.witnessed_ms())
    }

    /// How far this block's leader finds its date ahead.
    pub fn ahead_ms(&self) -> u64 {
        self.elapsed_ms - self.claimed_ms
    }

    /// An elapsed time that a correct leader has seen come. It is usually two blocks old.
    pub fn witnessed_ms(&self) -> u64 {
        self.claims.witnessed_ms()
    }

    /// Whether a frame with this deadline may start.
    pub fn allow_start(&self, start_by_ms: u64) -> bool {
        (self.witnessed_ms()..=self.elapsed_ms + Frame::MAX_LEAD_MS).contains(&start_by_ms)
    }

    pub fn elapsed_ms(&self) -> u64 {
        self.elapsed_ms
    }

    /// Whether the date has run evenly for `outage_grace_ms`.
    pub fn is_steady(&self) -> bool {
        self.elapsed_ms >= self.grace_ends_ms
    }
}
