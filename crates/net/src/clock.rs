//! The only source of time for replicas and clients.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    time::{Duration, SystemTime},
};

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

    /// How the caller's thread has fared so far, if that is known.
    fn core_times(&self) -> Option<CoreTimes> {
        None
    }
}

/// What a thread has had of the machine since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct CoreTimes {
    /// How long it has had a core.
    pub ran: Duration,
    /// How long it has had work, and no core.
    pub waited: Duration,
}

impl CoreTimes {
    /// The kernel's figures. Whatever runs in the simulator asks its [`Clock`] instead.
    pub fn of_this_thread() -> Option<Self> {
        thread_local! {
            static STATISTICS: Option<File> = File::open("/proc/thread-self/schedstat").ok();
        }
        let mut line = [0; 64];
        let length = STATISTICS.with(|file| file.as_ref()?.read_at(&mut line, 0).ok())?;
        let figures = str::from_utf8(&line[..length]).ok()?.split(' ');
        let mut times = figures.map_while(|it| it.parse().ok()).map(Duration::from_nanos);
        Some(Self { ran: times.next()?, waited: times.next()? })
    }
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

    fn core_times(&self) -> Option<CoreTimes> {
        CoreTimes::of_this_thread()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_system_says_for_how_long_a_thread_has_run() {
        let clock = TokioClock::default();
        let ran = || clock.core_times().expect("Linux keeps these figures").ran;
        let before = ran();
        while ran() < before + Duration::from_millis(10) {
            assert!(clock.elapsed() < Duration::from_secs(60), "the figure stands still");
        }
    }
}
