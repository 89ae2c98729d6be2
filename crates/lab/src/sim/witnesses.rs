//! Whether a replica has been told enough to trust its log.
//!
//! Each of four peers must have twice named its latest final block, or said that it has nothing
//! newer, the first time at least two leader timeouts before the replica's first vote. That vote
//! must be beyond the blocks that they named.

use std::time::Duration;

use tallyport_protocol::{QUORUM, REPLICAS, Timing};

use super::time::DRIFT_PERCENT;

const TIMEOUTS: u32 = 2;

#[derive(Default)]
pub struct Witnesses([Vec<Answer>; REPLICAS]);

struct Answer {
    arrived: Duration,
    /// The view of the block that it names, or 0.
    view: u64,
}

impl Witnesses {
    pub fn heard(&mut self, peer: u8, view: u64, now: Duration) {
        self.0[usize::from(peer)].push(Answer { arrived: now, view });
    }

    pub fn suffice_for(&self, first_view: u64, timing: &Timing, now: Duration) -> bool {
        let wait = Duration::from_millis(timing.leader_timeout_ms.into()) * TIMEOUTS;
        // The replica goes by its own timers, which may be fast.
        let wait = wait * 100 / (100 + DRIFT_PERCENT);
        let is_witness = |answers: &&Vec<Answer>| {
            let mut taken = answers.iter().filter(|answer| answer.view < first_view);
            taken.next().is_some_and(|first| first.arrived + wait <= now) && taken.next().is_some()
        };
        self.0.iter().filter(is_witness).count() >= QUORUM - 1
    }
}
