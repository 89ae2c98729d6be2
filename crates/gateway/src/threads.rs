//! One cooperative's threads, and which of them serves a spender.
//!
//! A quiet gateway does everything on its own thread, since waking a second costs more than a step of a
//! transfer does. **It uses one *worker* for every [`CALLS_PER_WORKER`] [recent](RecentCalls) calls of spenders.** Its
//! own thread is then left with the client's core, which must be serial. If it shares that thread in a [pool](crate::pool),
//! it also uses a worker while the thread is [pressed](Press). The kernel then divides the cores among the cooperatives.
//!
//! A worker takes whole connections, with their TLS, HTTP and JSON, and has its own [lane](crate::dispatcher::lane)
//! of the dispatcher. Each thread is a runtime by itself, so it runs its tasks in their order and shares no timer.

use std::{
    convert::Infallible,
    future::{pending, ready},
    io,
    num::NonZero,
    panic::AssertUnwindSafe,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use futures::{FutureExt, future::join};
use parking_lot::Mutex;
use tallyport_client::RecentCalls;
use tokio::{
    runtime::{Builder, Handle},
    sync::Notify,
    time::Instant,
};

use crate::{
    dispatcher::{Dispatcher, lane::LaneId},
    moving::Mover,
};

/// A transfer is under way until it is answered, so this many are some thousands a second.
const CALLS_PER_WORKER: usize = 256;

/// How long a worker stays in use after it was last needed.
const LINGER: Duration = Duration::from_secs(10);

/// A shared thread is pressed once it has had no rest for this long.
const PRESSED_AFTER: Duration = Duration::from_millis(100);

/// Since when a shared thread has had no rest. Clones share it.
#[derive(Clone, Default)]
pub struct Press(Arc<Mutex<Option<Instant>>>);

impl Press {
    pub fn woke(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub fn rests(&self) {
        *self.0.lock() = None;
    }

    fn is_pressed(&self, now: Instant) -> bool {
        self.0.lock().is_some_and(|since| since + PRESSED_AFTER <= now)
    }
}

pub struct Threads {
    own: Handle,
    press: Option<Press>,
    readers: OnceLock<Handle>,
    /// Each starts when it is first needed. `None` is one that could not.
    workers: Box<[OnceLock<Option<Handle>>]>,
    /// The console has none.
    dispatcher: Option<Arc<Dispatcher>>,
    crowd: Mutex<Crowd>,
    numbered: AtomicUsize,
    has_grown: Notify,
    panicked: Arc<Notify>,
}

struct Crowd {
    calls: usize,
    recent: RecentCalls,
    began: Instant,
    workers: usize,
    needed_at: Instant,
}

/// Some spenders' calls that are under way, until it is dropped.
pub struct UnderWay {
    threads: Arc<Threads>,
    calls: usize,
    /// How many were in use when they began.
    workers: usize,
}

impl Threads {
    /// With the current thread as its own. The others end when that one's runtime does.
    pub fn new(dispatcher: Option<Arc<Dispatcher>>, press: Option<Press>) -> Arc<Self> {
        // Even on one core, a crowd of callers must not stand between the steps of a transfer.
        let spare_cores = thread::available_parallelism().map_or(1, NonZero::get) - 1;
        Arc::new(Self {
            own: Handle::current(),
            press,
            readers: OnceLock::new(),
            workers: vec![OnceLock::new(); spare_cores.clamp(1, LaneId::WORKERS)].into(),
            dispatcher,
            crowd: Mutex::new(Crowd {
                calls: 0,
                recent: RecentCalls::default(),
                began: Instant::now(),
                workers: 0,
                needed_at: Instant::now(),
            }),
            numbered: AtomicUsize::new(0),
            has_grown: Notify::new(),
            panicked: Arc::default(),
        })
    }

    /// A number for a connection or a batch. Consecutive ones go to different workers.
    pub fn next_number(&self) -> usize {
        self.numbered.fetch_add(1, Relaxed)
    }

    pub fn begin(self: &Arc<Self>, calls: usize) -> UnderWay {
        let (now, mut crowd) = (Instant::now(), self.crowd.lock());
        crowd.calls += calls;
        self.excuse_if_few(crowd.calls);
        let least = usize::from(self.press.as_ref().is_some_and(|it| it.is_pressed(now)));
        let elapsed = now.duration_since(crowd.began);
        crowd.recent.add(elapsed, calls);
        let needed = (crowd.recent.among(crowd.calls, elapsed) / CALLS_PER_WORKER)
            .clamp(least, self.workers.len());
        if needed >= crowd.workers || crowd.needed_at + LINGER <= now {
            (crowd.workers, crowd.needed_at) = (needed, now);
        }
        UnderWay { threads: self.clone(), calls, workers: crowd.workers }
    }

    pub fn readers(&self) -> &Handle {
        self.readers.get_or_init(|| start("readers", &self.own).unwrap_or(self.own.clone()))
    }

    /// The thread that runs a lane.
    pub fn of(&self, lane: LaneId) -> &Handle {
        let Some(index) = lane.worker() else { return &self.own };
        self.workers[index].get_or_init(|| self.start_worker(lane)).as_ref().unwrap_or(&self.own)
    }

    /// Runs `work` on the gateway's own thread until a worker starts, and from then on in a thread with this name.
    pub fn keep_running(
        self: &Arc<Self>,
        name: &'static str,
        work: impl Future<Output = Infallible> + Send + 'static,
    ) {
        let (threads, mover) = (self.clone(), Arc::<Mover>::default());
        let host = mover.clone();
        let leave = async move {
            threads.has_grown.notified().await;
            if let Some(thread) = start(name, &threads.own) {
                mover.move_to(thread, ready(()).boxed()).await;
            }
        };
        self.own.spawn(host.host(join(self.watched(work), leave).map(drop).boxed()));
    }

    /// Runs `work`, which must never end, in a new thread with this name.
    pub fn run_apart(&self, name: &str, work: impl Future + Send + 'static) {
        start(name, &self.own).unwrap_or(self.own.clone()).spawn(self.watched(work));
    }

    /// Resolves if such work, or a worker's lane, has stopped.
    pub async fn panic(&self) {
        self.panicked.notified().await;
    }

    /// A cooperative that needs no worker is not why a shared thread is behind.
    fn excuse_if_few(&self, calls: usize) {
        if let Some(dispatcher) = self.dispatcher.as_ref().filter(|_| self.press.is_some()) {
            dispatcher.excuse(calls < CALLS_PER_WORKER);
        }
    }

    fn start_worker(&self, lane: LaneId) -> Option<Handle> {
        let worker = start("worker", &self.own)?;
        if let Some(dispatcher) = &self.dispatcher {
            worker.spawn(self.watched(dispatcher.open_lane(lane)));
        }
        self.has_grown.notify_one();
        Some(worker)
    }

    fn watched<F: Future>(&self, work: F) -> impl Future<Output = ()> + use<F> {
        let panicked = self.panicked.clone();
        AssertUnwindSafe(work).catch_unwind().map(move |_| panicked.notify_one())
    }
}

impl UnderWay {
    /// Where the connection or the batch with this number belongs now.
    pub fn lane(&self, number: usize) -> LaneId {
        number.checked_rem(self.workers).map_or(LaneId::OWN, LaneId::of_worker)
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        let mut crowd = self.threads.crowd.lock();
        crowd.calls -= self.calls;
        self.threads.excuse_if_few(crowd.calls);
    }
}

/// Starts a thread that runs for as long as `owner` does.
pub fn start(name: &str, owner: &Handle) -> Option<Handle> {
    let start = || {
        // An answer is a wake-up from another thread, and must not wait behind all new calls.
        let runtime =
            Builder::new_current_thread().global_queue_interval(2).enable_all().build()?;
        let (handle, life) = (runtime.handle().clone(), owner.spawn(pending::<()>()));
        thread::Builder::new().name(name.to_owned()).spawn(move || {
            let _ = runtime.block_on(life);
            runtime.shutdown_background();
        })?;
        io::Result::Ok(handle)
    };
    start().inspect_err(|error| tracing::warn!(%error, "cannot start another thread")).ok()
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_crowd_goes_to_the_workers_and_later_calls_come_back() {
        let threads = Threads::new(None, None);
        let crowd = threads.begin(CALLS_PER_WORKER - 1);
        assert_eq!(crowd.lane(7), LaneId::OWN);
        assert_eq!(threads.begin(1).lane(7), LaneId::of_worker(0));
        drop(crowd);
        advance(LINGER / 2).await;
        assert_eq!(threads.begin(1).lane(7), LaneId::of_worker(0));
        advance(LINGER / 2).await;
        assert_eq!(threads.begin(1).lane(7), LaneId::OWN);
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_only_wait_for_a_slow_shard_start_no_worker() {
        let (threads, mut waiting) = (Threads::new(None, None), Vec::new());
        for _ in 0..2 * CALLS_PER_WORKER {
            waiting.push(threads.begin(1));
            advance(Duration::from_millis(4)).await;
        }
        assert!(waiting.iter().all(|it| it.lane(7) == LaneId::OWN));
    }

    #[tokio::test(start_paused = true)]
    async fn even_one_call_leaves_a_shared_thread_that_gets_no_rest() {
        let press = Press::default();
        let threads = Threads::new(None, Some(press.clone()));
        for (rests, lane) in [(true, LaneId::OWN), (false, LaneId::of_worker(0))] {
            press.woke();
            advance(PRESSED_AFTER).await;
            rests.then(|| press.rests());
            assert_eq!(threads.begin(1).lane(7), lane);
        }
    }
}
