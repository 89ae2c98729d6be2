//! What something usually takes, when f of the seven leaders may make it take longer.

use std::time::Duration;

use crate::{FAULTS, QUORUM};

/// The third least of each leader's latest sample. That is the median of the correct ones if f of
/// them dawdle, even while no view but theirs succeeds.
#[derive(Debug, Default)]
pub struct Typical {
    /// By leader, oldest first.
    samples: Vec<(u8, Duration)>,
    /// What it usually takes.
    pub value: Duration,
}

impl Typical {
    /// A sample counts for at most twice the value plus `step`, so an outage leaves no long wait.
    pub fn add(&mut self, leader: u8, sample: Duration, step: Duration) {
        self.samples.retain(|&(other, _)| other != leader);
        self.samples.push((leader, sample.min(self.value * 2 + step)));
        let mut sorted = Vec::from_iter(self.samples.iter().map(|&(_, sample)| sample));
        self.value = *sorted.select_nth_unstable((self.samples.len() - 1).min(FAULTS)).1;
    }

    /// The least of the latest f + 1 leaders' samples. It is quicker to rise, and no liar's doing.
    pub fn latest(&self) -> Duration {
        let latest = self.samples.iter().rev().take(FAULTS + 1);
        latest.map(|&(_, sample)| sample).min().unwrap_or_default()
    }

    /// Whether enough leaders have given samples for most of those to be correct ones'.
    pub fn is_full(&self) -> bool {
        self.samples.len() >= QUORUM
    }
}
