//! The ledger's own measure of time, which only goes forward.
//!
//! A block's date can jump either way, when clocks are set or an outage ends. So deadlines go by
//! the sum of the date's forward steps, and the date itself is only compared with requests' dates.
//!
//! A lying leader can put the date a little ahead, and it then stands still until the clocks have
//! caught up. So each leader says what it makes the time, for those who need to know that it has passed.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{FAULTS, Rules};

/// A longer step between two blocks is an outage, or a change of the clocks: a shard with a quorum
/// answers within this.
const OUTAGE_MS: u64 = 10_000;

/// No deadline in the rules is longer, so no step need count for more.
const LONGEST_STEP_MS: u64 = u32::MAX as u64;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Timers {
    elapsed_ms: u64,
    /// Until then no id is forgotten.
    grace_ends_ms: u64,
    /// What the latest leaders made the elapsed time, newest first.
    claims_ms: [u64; FAULTS + 1],
    /// The most that so many leaders in a row have all made it.
    witnessed_ms: u64,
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

    /// Notes how far this block's leader finds its date ahead.
    pub fn witness(&mut self, ahead_ms: u16) {
        self.claims_ms.rotate_right(1);
        self.claims_ms[0] = self.elapsed_ms.saturating_sub(ahead_ms.into());
        self.witnessed_ms =
            self.witnessed_ms.max(self.claims_ms.into_iter().fold(u64::MAX, u64::min));
    }

    /// The elapsed time, by the word of this block's leader.
    pub fn claimed_ms(&self) -> u64 {
        self.claims_ms[0]
    }

    /// An elapsed time that a correct leader has seen come. It is usually two blocks old.
    pub fn witnessed_ms(&self) -> u64 {
        self.witnessed_ms
    }

    pub fn elapsed_ms(&self) -> u64 {
        self.elapsed_ms
    }

    /// Whether the date has run evenly for `outage_grace_ms`.
    pub fn is_steady(&self) -> bool {
        self.elapsed_ms >= self.grace_ends_ms
    }
}
