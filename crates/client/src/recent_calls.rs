//! How busy its callers keep a thread.
//!
//! The calls that are open are a poor measure, since they pile up whenever the network is slow. A thread that took
//! that for work would stop saving CPU just when CPU is short. So only calls that began lately count.

use std::time::Duration;

/// A call fades in about the time that it usually takes.
const FADES_IN: Duration = Duration::from_millis(100);

/// A fading count of the calls that have begun.
#[derive(Default)]
pub struct RecentCalls {
    count: f32,
    at: Duration,
}

impl RecentCalls {
    /// Counts calls that begin `now`, by any clock that never goes back.
    pub fn add(&mut self, now: Duration, calls: usize) {
        *self = Self { count: self.faded(now) + calls as f32, at: now };
    }

    /// How many of so many open calls are recent.
    pub fn among(&self, open: usize, now: Duration) -> usize {
        open.min(self.faded(now).ceil() as usize)
    }

    fn faded(&self, now: Duration) -> f32 {
        self.count * (1.0 - now.saturating_sub(self.at).div_duration_f32(FADES_IN)).max(0.0)
    }
}
