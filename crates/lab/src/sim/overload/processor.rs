//! A replica's processor, on which work takes simulated time.
//!
//! Work runs up a debt. The process's own clock and the frames that it sends are later by that debt, and
//! it does not run again until the debt is paid.
//!
//! Processors share a [`Machine`]. While more of them work than it has cores, work takes longer in
//! proportion, and one that wakes first waits for a core. So an idle replica seems far quicker than it will be.
//!
//! Costs are in the proportions of a real replica's, and are counted in legs executed.

use std::{future::poll_fn, pin::pin, sync::Arc, task::ready, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tallyport_net::{Clock, CoreTimes};

use crate::sim::time::Time;

/// What it costs to check a signature in a batch.
const SIGNATURE_LEGS: f64 = 2.0;

/// So many bytes of a frame cost as much as the frame itself.
const BYTES_PER_FRAME: f64 = 1_000.0;

/// How long a process keeps a core that others wait for.
const TIME_SLICE: Duration = Duration::from_millis(3);

#[derive(Clone)]
pub struct Machine {
    time: Time,
    state: Arc<Mutex<State>>,
}

struct State {
    cores: f64,
    legs_per_s: f64,
    /// When its cores will have done all the work so far. Nobody waits longer than that.
    idle_at: Duration,
    /// By processor.
    debts: Vec<Debt>,
}

#[derive(Default)]
struct Debt {
    paid_at: Duration,
    times: CoreTimes,
}

impl Machine {
    /// Without a number of cores, it has one for each processor.
    pub fn new(time: Time, cores: Option<f64>, legs_per_s: f64) -> Self {
        let (cores, idle_at) = (cores.unwrap_or(f64::INFINITY), Duration::ZERO);
        let state = State { cores, legs_per_s, idle_at, debts: Vec::new() };
        Self { time, state: Arc::new(Mutex::new(state)) }
    }

    /// Adds one on which sending or receiving a frame costs as much as this many legs.
    pub fn add_processor(&self, frame_legs: f64) -> Processor {
        let Self { time, state } = self.clone();
        let index = state.lock().debts.len();
        state.lock().debts.push(Debt::default());
        Processor { time, state, index, frame_legs }
    }

    pub fn slow_down(&self, times: f64) {
        self.state.lock().legs_per_s /= times;
    }
}

#[derive(Clone)]
pub struct Processor {
    time: Time,
    state: Arc<Mutex<State>>,
    index: usize,
    frame_legs: f64,
}

impl Processor {
    pub fn pause(&self, duration: Duration) {
        self.state.lock().debts[self.index].paid_at = self.elapsed() + duration;
    }

    /// All the time that it has spent on work, or waiting for a core.
    pub fn worked_for(&self) -> Duration {
        let CoreTimes { ran, waited } = self.state.lock().debts[self.index].times;
        ran + waited
    }

    pub fn handle_frame(&self, bytes: usize) {
        self.spend(self.frame_legs * (1.0 + bytes as f64 / BYTES_PER_FRAME));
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
        let (now, State { cores, legs_per_s, idle_at, debts }) =
            (self.time.now(), &mut *self.state.lock());
        let wakes = debts[self.index].paid_at <= now;
        let running = debts.iter().filter(|debt| debt.paid_at > now).count() + usize::from(wakes);
        let crowding = (running as f64 / *cores).max(1.0);
        let wait = if wakes { TIME_SLICE.mul_f64(crowding - 1.0) } else { Duration::ZERO };
        let work = Duration::from_secs_f64(legs / *legs_per_s);
        *idle_at = now.max(*idle_at) + work.div_f64(*cores);
        let Debt { paid_at, times } = &mut debts[self.index];
        let start = now.max(*paid_at);
        let took = (wait + work.mul_f64(crowding)).min(idle_at.saturating_sub(start)).max(work);
        *paid_at = start + took;
        *times = CoreTimes { ran: times.ran + work, waited: times.waited + (took - work) };
    }
}

impl Clock for Processor {
    fn unix_ms(&self) -> u64 {
        self.time.date_ms(0) + (self.elapsed() - self.time.now()).as_millis() as u64
    }

    fn elapsed(&self) -> Duration {
        self.state.lock().debts[self.index].paid_at.max(self.time.now())
    }

    fn sleep_until(&self, elapsed: Duration) -> BoxFuture<'static, ()> {
        self.time.sleep_until(elapsed).boxed()
    }

    fn worked(&self, legs: u32, signatures: usize) {
        self.spend(f64::from(legs) + signatures as f64 * SIGNATURE_LEGS);
    }

    fn core_times(&self) -> Option<CoreTimes> {
        Some(self.state.lock().debts[self.index].times)
    }
}
