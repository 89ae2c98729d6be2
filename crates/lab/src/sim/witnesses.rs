//! Whether a replica has been told enough to trust its log.
//!
//! Each of four peers must have twice named its latest final block, or said that it has nothing
//! newer, at least two leader timeouts apart. The replica's first vote must come after that, and
//! be beyond the blocks that they named.

use std::time::Duration;

use tallyport_protocol::{QUORUM, REPLICAS, Timing};

use super::time::DRIFT_PERCENT;

const TIMEOUTS: u32 = 2;

#[derive(Default)]
pub struct Witnesses {
    answers: [Vec<Answer>; REPLICAS],
    /// What comes during a pause arrives when that ends.
    paused_until: Duration,
}

struct Answer {
    arrived: Duration,
    /// The view of the block that it names, or 0.
    view: u64,
}

impl Witnesses {
    pub fn heard(&mut self, peer: u8, view: u64, now: Duration) {
        self.answers[usize::from(peer)].push(Answer { arrived: now.max(self.paused_until), view });
    }

    pub fn pause_until(&mut self, end: Duration) {
        self.paused_until = self.paused_until.max(end);
    }

    pub fn suffice_for(&self, first_view: u64, timing: &Timing) -> bool {
        let wait = Duration::from_millis(timing.leader_timeout_ms.into()) * TIMEOUTS;
        // The replica goes by its own timers, which may be fast, and reads a frame just after it came.
        let wait = wait * 100 / (100 + DRIFT_PERCENT) - Duration::from_millis(1);
        let is_witness = |answers: &&Vec<Answer>| {
            let mut taken = answers.iter().filter(|answer| answer.view < first_view);
            taken.next().is_some_and(|first| taken.any(|it| first.arrived + wait <= it.arrived))
        };
        self.answers.iter().filter(is_witness).count() >= QUORUM - 1
    }
}
