//! Whether the disk is quick enough for a caller to wait for it on its own thread.
//!
//! Nothing foretells a stall, so the first one holds the caller up. After that the disk must earn its trust again, for
//! a multiple of the time that was lost. So one that stalls every second write costs the caller a small share of its time.
//!
//! A wait for a core is no stall. Writes that left the caller's thread for that would wait for a core twice.

use std::time::{Duration, Instant};

use tallyport_net::CoreTimes;

/// A write that takes longer than this is a stall.
const QUICK_WRITE: Duration = Duration::from_millis(10);

/// The disk is distrusted for this many times the excess, and for no longer than the longest.
const DISTRUST: u32 = 16;
const LONGEST_DISTRUST: Duration = Duration::from_secs(60);

/// Times a write, without the thread's waits for a core.
pub(super) struct Stopwatch {
    began: Instant,
    waited: Duration,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { waited: waited(), began: Instant::now() }
    }

    /// What the write has taken. Only a stall is worth asking the kernel again.
    pub fn read(&self) -> Duration {
        let took = self.began.elapsed();
        if took <= QUICK_WRITE {
            return took;
        }
        took.saturating_sub(waited().saturating_sub(self.waited))
    }
}

fn waited() -> Duration {
    CoreTimes::of_this_thread().unwrap_or_default().waited
}

#[derive(Debug, Default)]
pub(super) struct Stalls {
    distrusted_until: Option<Instant>,
    is_quick: bool,
}

impl Stalls {
    pub fn is_quick(&self) -> bool {
        self.is_quick
    }

    /// Notes a durable write, whoever waited for it.
    pub fn note(&mut self, took: Duration, ended: Instant) {
        let excess = took.saturating_sub(QUICK_WRITE);
        let until = ended + (excess * DISTRUST).min(LONGEST_DISTRUST);
        self.distrusted_until = self.distrusted_until.max(Some(until));
        self.is_quick = self.distrusted_until <= Some(ended);
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicBool, Ordering::Relaxed},
        thread,
    };

    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The share of the time for which writes of these lengths, in turn and 30 ms apart, hold their caller up.
    fn held_up(lengths_ms: &[u32]) -> f64 {
        let (start, mut stalls, mut waited) = (Instant::now(), Stalls::default(), Duration::ZERO);
        let mut now = start;
        for length in lengths_ms.iter().cycle().take(10_000).map(|&it| MS * it) {
            waited += length * stalls.is_quick().into();
            stalls.note(length, now + length);
            now += length + MS * 30;
        }
        waited.div_duration_f64(now - start)
    }

    #[test]
    fn a_disk_that_stalls_now_and_then_takes_little_of_its_callers_time() {
        for quick_writes in [0, 1, 10, 100, 1_000] {
            let lengths_ms = [vec![0; quick_writes], vec![500]].concat();
            assert!(held_up(&lengths_ms) < 1.0 / 15.0, "after {quick_writes} quick writes");
        }
    }

    #[test]
    fn a_quick_disk_is_waited_for_and_so_is_one_that_has_recovered() {
        assert!(held_up(&[10]) > 0.24);
        let (now, mut stalls) = (Instant::now(), Stalls::default());
        stalls.note(MS * 20, now + MS * 20);
        stalls.note(MS, now + MS * 201);
        assert!(stalls.is_quick());
    }

    /// Eight threads spin on one core, so each waits for seven eighths of the time.
    #[test]
    fn a_wait_for_a_core_is_not_held_against_the_disk_but_a_sleep_is() {
        let mut one = CpuSet::new();
        one.set(sched_getcpu());
        sched_setaffinity(None, &one).unwrap();
        let spin = || {
            let (stopwatch, before) = (Stopwatch::start(), waited());
            while waited() < before + MS * 200 {}
            stopwatch.read() + MS * 150 < stopwatch.began.elapsed()
        };
        let is_over = AtomicBool::new(false);
        let is_left_out = thread::scope(|scope| {
            (0..7).for_each(|_| {
                _ = scope.spawn(|| {
                    while !is_over.load(Relaxed) {
                        std::hint::spin_loop()
                    }
                })
            });
            let is_left_out = spin();
            is_over.store(true, Relaxed);
            is_left_out
        });
        assert!(is_left_out);

        let stopwatch = Stopwatch::start();
        thread::sleep(MS * 50);
        assert!(stopwatch.read() > QUICK_WRITE);
    }
}
