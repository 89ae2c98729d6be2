//! The one clock of a run, which all of its threads read.

use std::time::Duration;

use tokio::time::Instant;

/// Microseconds since a run began.
#[derive(Clone, Copy)]
pub struct RunClock(Instant);

impl From<Instant> for RunClock {
    fn from(start: Instant) -> Self {
        Self(start)
    }
}

impl RunClock {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn now_us(self) -> u64 {
        self.0.elapsed().as_micros() as u64
    }

    pub fn instant(self, at_us: u64) -> Instant {
        self.0 + Duration::from_micros(at_us)
    }
}
