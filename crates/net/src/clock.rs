//! The only source of time for replicas and clients.

use std::time::{Duration, SystemTime};

use futures::{FutureExt, future::BoxFuture};
use tokio::time::Instant;

/// A clock, real or simulated.
pub trait Clock: Send + Sync + 'static {
    /// The time since the Unix epoch, which dates ids and blocks.
    fn unix_ms(&self) -> u64;

    /// The time since some fixed instant. It never goes back.
    fn elapsed(&self) -> Duration;

    /// Resolves once [`Self::elapsed`] has reached `elapsed`.
    fn sleep_until(&self, elapsed: Duration) -> BoxFuture<'static, ()>;

    /// Says that the caller has just executed this many legs, and checked this many signatures. Real
    /// time has passed by itself, and a simulated clock can make it.
    fn worked(&self, _legs: u32, _signatures: usize) {}
}

/// The system's time since the Unix epoch. Whatever runs in the simulator asks its [`Clock`] instead.
pub fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// The system's date and tokio's timers.
#[derive(Clone, Copy, Debug)]
pub struct TokioClock {
    start: Instant,
}

impl Default for TokioClock {
    fn default() -> Self {
        Self { start: Instant::now() }
    }
}

impl Clock for TokioClock {
    fn unix_ms(&self) -> u64 {
        unix_ms()
    }

    fn elapsed(&self) -> Duration {
        self.start.elapsed()
    }

    fn sleep_until(&self, elapsed: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep_until(self.start + elapsed).boxed()
    }
}
