//! What something usually takes, when f of the seven leaders may make it take longer.

use std::{collections::VecDeque, time::Duration};

use tallyport_protocol::{FAULTS, REPLICAS};

/// The third least of one sample from each of the latest seven leaders. That is the median of the
/// correct ones if f of them dawdle.
#[derive(Debug, Default)]
pub(crate) struct Typical {
    samples: VecDeque<Duration>,
    pub value: Duration,
}

impl Typical {
    /// A sample counts for at most twice the value plus `step`, so an outage leaves no long wait.
    pub fn add(&mut self, sample: Duration, step: Duration) {
        if self.is_full() {
            self.samples.pop_front();
        }
        self.samples.push_back(sample.min(self.value * 2 + step));
        let mut sorted = Vec::from(self.samples.clone());
        self.value = *sorted.select_nth_unstable((self.samples.len() - 1).min(FAULTS)).1;
    }

    /// The least of the latest f + 1 samples. It is quicker to rise, and still no liar's doing.
    pub fn latest(&self) -> Duration {
        self.samples.iter().rev().take(FAULTS + 1).min().copied().unwrap_or_default()
    }

    pub fn is_full(&self) -> bool {
        self.samples.len() == REPLICAS
    }
}
