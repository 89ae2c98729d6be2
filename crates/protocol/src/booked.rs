//! The **booked date** of a block: the date at which its entries count.
//!
//! A period ends with the first block that is booked at its end or later. The booked date never falls, so a final figure
//! never changes. It is the block's own date, but for two cases:
//!
//! - After the date has stepped back, it stands still until the date has caught up.
//! - After a [leap](Jump::LEAP_MS), it follows at [`CATCH_UP`] times the speed of the steady clock. Nothing in a shard
//!   tells a long outage from a wrong date, and a moment in the year 2090 must not end every day until then.
//!
//! A header has only the *second* in which it is booked, in four bytes that format 2 left spare. The booked date is the
//! millisecond of that second which is nearest to the header's own date. Before format 3 it is that date.

use crate::{Header, Jump};

/// How many times faster than the steady clock the booked date follows a leap.
pub const CATCH_UP: u64 = 60;

/// How long after its plan a network's first payment can still bear a leap out.
pub const LATEST_LAUNCH_MS: u64 = 366 * 86_400_000;

impl Header {
    /// The date at which the block's entries count.
    pub fn booked_ms(&self) -> u64 {
        if !self.has_format_3() {
            return self.time_ms;
        }
        nearest_in(u32::from_le_bytes(self.stamp.spare), self.time_ms)
    }

    /// The same header, booked after a parent that was booked at `parent_ms`. The steady clock has moved by `step_ms` since.
    #[must_use]
    pub fn booked_after(self, parent_ms: u64, step_ms: u64) -> Self {
        if !self.has_format_3() {
            return self;
        }
        let spare = second(self.time_ms, parent_ms, step_ms).to_le_bytes();
        Self { stamp: self.stamp.with_spare(spare), ..self }
    }
}

/// The booked date that [`Header::booked_after`] gives a block of format 3 whose own date is `time_ms`.
pub fn after(time_ms: u64, parent_ms: u64, step_ms: u64) -> u64 {
    nearest_in(second(time_ms, parent_ms, step_ms), time_ms)
}

fn second(time_ms: u64, parent_ms: u64, step_ms: u64) -> u32 {
    let second = match time_ms.checked_sub(parent_ms) {
        // Within the parent's second, an earlier date would be nearest to an earlier millisecond.
        None => parent_ms.div_ceil(1_000),
        Some(..=Jump::LEAP_MS) => time_ms / 1_000,
        Some(_) => (parent_ms + CATCH_UP * step_ms) / 1_000,
    };
    u32::try_from(second).unwrap_or(u32::MAX)
}

fn nearest_in(second: u32, time_ms: u64) -> u64 {
    let second_ms = 1_000 * u64::from(second);
    time_ms.clamp(second_ms, second_ms + 999)
}
