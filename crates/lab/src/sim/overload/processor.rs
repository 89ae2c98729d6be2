//! A replica's processor, on which work takes simulated time.
//!
//! Work runs up a debt. The process's own clock and the frames that it sends are later by that debt, and
//! it does not run again until the debt is paid.
//!
//! Costs are in the proportions of a real replica's, and are counted in legs executed.

use std::{future::poll_fn, pin::pin, sync::Arc, task::ready, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tallyport_net::Clock;

use crate::sim::time::Time;

/// What it costs to check a signature in a batch, and to send or receive a frame.
const SIGNATURE_LEGS: f64 = 2.0;
const FRAME_LEGS: f64 = 1.0;

/// So many bytes of a frame cost as much as a leg.
const BYTES_PER_LEG: f64 = 1_000.0;

#[derive(Clone)]
pub struct Processor {
    time: Time,
    state: Arc<Mutex<State>>,
}

struct State {
    legs_per_s: f64,
    busy_until: Duration,
    worked: Duration,
}

impl Processor {
    pub fn new(time: Time, legs_per_s: f64) -> Self {
        let state = State { legs_per_s, busy_until: Duration::ZERO, worked: Duration::ZERO };
        Self { time, state: Arc::new(Mutex::new(state)) }
    }

    pub fn slow_down(&self, times: f64) {
        self.state.lock().legs_per_s /= times;
    }

    pub fn pause(&self, duration: Duration) {
        self.state.lock().busy_until = self.elapsed() + duration;
    }

    /// All the time that it has spent on work.
    pub fn worked_for(&self) -> Duration {
        self.state.lock().worked
    }

    pub fn handle_frame(&self, bytes: usize) {
        self.spend(FRAME_LEGS + bytes as f64 / BYTES_PER_LEG);
    }

    /// Polls `process` only while there is no debt.
    pub async fn run<F: Future>(self, process: F) -> F::Output {
        let (mut process, mut paying) = (pin!(process), None::<BoxFuture<'static, ()>>);
        poll_fn(|context| {
            loop {
                if let Some(debt) = &mut paying {
                    ready!(debt.poll_unpin(context));
                }
                // Frames that came meanwhile have added to the debt, and wait for the next turn.
                let is_free = paying.take().is_some() || self.elapsed() == self.time.now();
                if is_free {
                    return process.as_mut().poll(context);
                }
                paying = Some(self.time.sleep_until(self.elapsed()).boxed());
            }
        })
        .await
    }

    fn spend(&self, legs: f64) {
        let (start, state) = (self.elapsed(), &mut *self.state.lock());
        let took = Duration::from_secs_f64(legs / state.legs_per_s);
        (state.busy_until, state.worked) = (start + took, state.worked + took);
    }
}

impl Clock for Processor {
    fn unix_ms(&self) -> u64 {
        self.time.date_ms(0) + (self.elapsed() - self.time.now()).as_millis() as u64
    }

    fn elapsed(&self) -> Duration {
        self.state.lock().busy_until.max(self.time.now())
    }

    fn sleep_until(&self, elapsed: Duration) -> BoxFuture<'static, ()> {
        self.time.sleep_until(elapsed).boxed()
    }

    fn worked(&self, legs: u32, signatures: usize) {
        self.spend(f64::from(legs) + signatures as f64 * SIGNATURE_LEGS);
    }
}
