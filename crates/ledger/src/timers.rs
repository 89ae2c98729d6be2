//! The ledger's own measure of time, which only goes forward.
//!
//! A block's date can jump either way, when clocks are set or an outage ends. So deadlines go by
//! the sum of the date's forward steps, and the date itself is only compared with requests' dates.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::Rules;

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

    pub fn elapsed_ms(&self) -> u64 {
        self.elapsed_ms
    }

    /// Whether the date has run evenly for `outage_grace_ms`.
    pub fn is_steady(&self) -> bool {
        self.elapsed_ms >= self.grace_ends_ms
    }
}
