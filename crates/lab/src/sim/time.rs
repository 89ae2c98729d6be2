//! Simulated time and tasks. This is the only module that knows the scheduler, which is
//! commonware's deterministic runtime.

use std::{
    array,
    cell::Cell,
    fmt,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};

use commonware_runtime::{Clock as _, Runner as _, Spawner, Supervisor, deterministic};
use futures::{FutureExt, future::BoxFuture};
use tallyport_net::Clock;
use tracing_subscriber::fmt::{format::Writer, time::FormatTime};

use super::hosts::{Host, Hosts};

/// The date on which every run starts: the first instant of 2030.
pub const START_MS: u64 = 1_893_456_000_000;

pub const DAY_MS: u64 = 86_400_000;

/// How far off a date is when nothing is wrong with it.
pub const SKEW_MS: i64 = 300;

/// By how many percent a replica's timers may run fast or slow.
pub const DRIFT_PERCENT: u32 = 3;

/// The time that a turn of the scheduler takes.
const TURN: Duration = Duration::from_micros(10);

/// The true time, counted from the start of the run, and every host's idea of the date.
#[derive(Clone)]
pub struct Time(Arc<Shared>);

struct Shared {
    context: deterministic::Context,
    skews_ms: [AtomicI64; Hosts::LIMIT],
}

impl Time {
    /// Runs `main`, and what it spawns in an order drawn from `seed`, until it returns.
    pub fn run<F: Future>(seed: u64, main: impl FnOnce(Self) -> F) -> F::Output {
        let config = deterministic::Config::new().with_seed(seed).with_cycle(TURN);
        deterministic::Runner::new(config).start(|context| {
            main(Self(Arc::new(Shared { context, skews_ms: array::from_fn(|_| 0.into()) })))
        })
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        drop(self.0.context.child("task").spawn(|_| task));
    }

    pub fn now(&self) -> Duration {
        self.0.context.current().duration_since(UNIX_EPOCH).expect("the run starts at the epoch")
    }

    pub fn now_us(&self) -> u64 {
        self.now().as_micros() as u64
    }

    pub fn sleep_until(&self, time: Duration) -> impl Future<Output = ()> + Send + use<> {
        self.0.context.sleep_until(UNIX_EPOCH + time)
    }

    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + use<> {
        self.sleep_until(self.now() + duration)
    }

    /// The future's output, if it comes by `deadline`.
    pub async fn by<F: Future>(&self, deadline: Duration, future: F) -> Option<F::Output> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = self.sleep_until(deadline) => None,
        }
    }

    /// Moves these hosts' dates.
    pub fn shift_dates(&self, hosts: Hosts, by_ms: i64) {
        hosts.iter().for_each(|host| _ = self.0.skews_ms[host].fetch_add(by_ms, Relaxed));
    }

    /// The date, as a host has it.
    pub fn date_ms(&self, host: Host) -> u64 {
        let skew_ms = self.0.skews_ms[host].load(Relaxed);
        (START_MS + self.now().as_millis() as u64).saturating_add_signed(skew_ms)
    }

    /// The clock of a process that starts now, whose timers run at this share of the true pace.
    pub fn clock(&self, host: Host, pace_percent: u64) -> HostClock {
        HostClock { time: self.clone(), host, started: self.now(), pace_percent }
    }
}

impl FormatTime for Time {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{:9.6}", self.now().as_secs_f64())
    }
}

thread_local! {
    static LEGS: Cell<u64> = const { Cell::new(0) };
}

/// How many legs the processes on this thread have told their [`HostClock`]s of.
pub fn legs_executed() -> u64 {
    LEGS.get()
}

/// Time as one process sees it.
pub struct HostClock {
    time: Time,
    host: Host,
    started: Duration,
    pace_percent: u64,
}

impl Clock for HostClock {
    fn worked(&self, legs: u32, _signatures: usize) {
        LEGS.set(LEGS.get() + u64::from(legs));
    }

    fn unix_ms(&self) -> u64 {
        self.time.date_ms(self.host)
    }

    fn elapsed(&self) -> Duration {
        let true_ns = (self.time.now() - self.started).as_nanos() as u64;
        Duration::from_nanos(true_ns * self.pace_percent / 100)
    }

    fn sleep_until(&self, elapsed: Duration) -> BoxFuture<'static, ()> {
        let true_ns = (elapsed.as_nanos() * 100).div_ceil(self.pace_percent.into());
        let wait = Duration::from_nanos(true_ns.try_into().unwrap_or(u64::MAX));
        self.time.sleep_until(self.started + wait).boxed()
    }
}
