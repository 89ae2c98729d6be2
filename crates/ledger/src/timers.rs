//! The ledger's own measure of time, which only goes forward.
//!
//! A block's date can jump either way, when clocks are set or an outage ends. So deadlines go by
//! the sum of the date's forward steps, and the date itself is only compared with requests' dates.
//!
//! A lying leader can put the date a little ahead, and it then stands still until the clocks have
//! caught up. So each leader says what it makes the time. A time is **witnessed** once f + 1 different
//! leaders have said that it has come. Liars cannot bring that about, and can hold it up only while
//! they make most correct leaders lose their turns.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{FAULTS, Frame, Header, REPLICAS, Rules};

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
    /// What this block's leader makes the elapsed time.
    claimed_ms: u64,
    /// The most that each leader has made it, or the witnessed time if that is later.
    claims_ms: [u64; REPLICAS],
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
        let claim_ms = &mut self.claims_ms[usize::from(leader)];
        *claim_ms = self.claimed_ms.max(*claim_ms);
        let witnessed_ms = self.witnessed_ms();
        self.claims_ms = self.claims_ms.map(|claim_ms| claim_ms.max(witnessed_ms));
    }

    /// Takes the elapsed time as witnessed. After a resume no frame may start that the lost blocks had let lapse.
    pub fn resume(&mut self) {
        self.claims_ms = [self.elapsed_ms; REPLICAS];
    }

    /// The elapsed time, by the word of this block's leader, unless a later one has been witnessed.
    pub fn claimed_ms(&self) -> u64 {
        self.claimed_ms.max(self.witnessed_ms())
    }

    /// An elapsed time that a correct leader has seen come. It is usually two blocks old.
    pub fn witnessed_ms(&self) -> u64 {
        let mut claims_ms = self.claims_ms;
        *claims_ms.select_nth_unstable(REPLICAS - 1 - FAULTS).1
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
