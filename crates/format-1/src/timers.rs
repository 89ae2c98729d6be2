//! The ledger's own measure of time, which only goes forward.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{FAULTS, Header, REPLICAS, Rules};

const OUTAGE_MS: u64 = 10_000;

const LONGEST_STEP_MS: u64 = u32::MAX as u64;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Timers {
    pub elapsed_ms: u64,
    pub grace_ends_ms: u64,
    pub claimed_ms: u64,
    pub claims_ms: [u64; REPLICAS],
}

impl Timers {
    pub(crate) fn step(&mut self, parent_ms: u64, date_ms: u64, rules: &Rules) -> u64 {
        let step_ms = date_ms.saturating_sub(parent_ms).min(LONGEST_STEP_MS);
        self.elapsed_ms += step_ms;
        if date_ms.abs_diff(parent_ms) > OUTAGE_MS {
            self.grace_ends_ms = self.elapsed_ms + u64::from(rules.outage_grace_ms);
        }
        step_ms
    }

    pub(crate) fn witness(&mut self, leader: u8, ahead_ms: u16, has_date_moved: bool) {
        let most_ms = if has_date_moved { 0 } else { Header::MAX_STANDSTILL_MS };
        self.claimed_ms = self.elapsed_ms.saturating_sub(most_ms.min(ahead_ms.into()));
        let claim_ms = &mut self.claims_ms[usize::from(leader)];
        *claim_ms = self.claimed_ms.max(*claim_ms);
        let witnessed_ms = self.witnessed_ms();
        self.claims_ms = self.claims_ms.map(|claim_ms| claim_ms.max(witnessed_ms));
    }

    pub(crate) fn claimed_ms(&self) -> u64 {
        self.claimed_ms.max(self.witnessed_ms())
    }

    pub(crate) fn witnessed_ms(&self) -> u64 {
        let mut claims_ms = self.claims_ms;
        *claims_ms.select_nth_unstable(REPLICAS - 1 - FAULTS).1
    }

    pub(crate) fn witnessed_date_ms(&self, date_ms: u64) -> u64 {
        date_ms.saturating_sub(self.elapsed_ms - self.witnessed_ms())
    }

    pub(crate) fn elapsed_ms(&self) -> u64 {
        self.elapsed_ms
    }

    pub(crate) fn is_steady(&self) -> bool {
        self.elapsed_ms >= self.grace_ends_ms
    }
}
