//! A thread that runs one future, and drives the [`Switchboard`] between its turns.
//!
//! A replica's thread does nothing else, so a frame costs it one wait, one read and one turn. The tasks that open
//! connections run elsewhere, and so does whatever else needs tokio's sockets or timers.
//!
//! **It coalesces wake-ups.** Waking a process costs several times what reading a frame does, and a proposer gets
//! dozens of frames that it has no use for until it proposes. While it [sleeps](crate::Links::coalesce_wakeups), it
//! waits on the sockets of its own shard alone. All other frames gather in the kernel, and are read together.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    io,
    net::TcpStream,
    os::fd::OwnedFd,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU8, AtomicU64, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
    thread::{self, ThreadId},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rustix::event::{
    EventfdFlags, PollFd, PollFlags, Timespec,
    epoll::{self, CreateFlags, EventData, EventFlags},
    eventfd, poll,
};
use smallvec::SmallVec;
use tallyport_protocol::REPLICAS;
use tokio::time::Instant;

use super::switchboard::{BELL, Epoll, Report, Switchboard};
use crate::{Clock, CoreTimes, TokioClock};

/// Drives a replica's links. Nothing is read or written on them unless it [runs](Self::run).
pub struct Reactor {
    switchboard: Arc<Switchboard>,
    bell: Arc<Bell>,
    clock: ReactorClock,
}

impl Reactor {
    /// For the present thread.
    pub(super) fn new(switchboard: Arc<Switchboard>) -> io::Result<Self> {
        let file = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        epoll::add(&epoll, &file, EventData::new_u64(BELL), EventFlags::IN)?;
        _ = switchboard.epoll.set(Epoll::Own(epoll));
        let alarms = Alarms {
            clock: TokioClock::default(),
            thread: thread::current().id(),
            numbered: AtomicU64::new(0),
            set: Mutex::default(),
        };
        let bell = Arc::new(Bell { state: AtomicU8::new(RUNG), file });
        Ok(Self { switchboard, bell, clock: ReactorClock(Arc::new(alarms)) })
    }

    /// The system's clock, with timers that on the reactor's thread wake no other.
    pub fn clock(&self) -> impl Clock + use<> {
        self.clock.clone()
    }

    /// Runs `future` to its end. Call it on the thread that made the reactor.
    ///
    /// Whenever the future waits or yields, all that it has sent is written, and all that has come is read.
    pub fn run<T>(&mut self, future: impl Future<Output = T>) -> T {
        let (mut future, mut reports) = (pin!(future), Vec::new());
        let waker = Waker::from(self.bell.clone());
        waker.wake_by_ref();
        loop {
            if self.bell.state.swap(AWAKE, SeqCst) == RUNG
                && let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker))
            {
                self.switchboard.flush(&mut self.switchboard.lock());
                return output;
            }
            self.flush_and_wait(&waker, &mut reports);
            if reports.iter().any(|it| it.0.is_none()) {
                _ = rustix::io::read(&self.bell.file, &mut [0; size_of::<u64>()]);
            }
            let mut board = self.switchboard.lock();
            board.driver = None;
            self.switchboard.read(&mut board, &reports);
            drop(board);
            self.clock.0.ring();
        }
    }

    fn flush_and_wait(&self, waker: &Waker, reports: &mut Vec<Report>) {
        let (Self { switchboard, bell, clock }, mut board) = (self, self.switchboard.lock());
        switchboard.flush(&mut board);
        if board.has_work() || bell.state.compare_exchange(AWAKE, ASLEEP, SeqCst, SeqCst).is_err() {
            drop(board);
            return switchboard.wait(Some(Duration::ZERO), reports);
        }
        board.driver = Some(waker.clone());
        let now = Instant::now();
        let until = |end: Instant| end.saturating_duration_since(now);
        let patience =
            board.inbox.next_rest_end().map(until).into_iter().chain(clock.0.next()).min();
        if let Some(quiet) = board.quiet_until.map(until).filter(|it| !it.is_zero()) {
            let urgent: SmallVec<[_; REPLICAS]> = board.urgent_sockets().collect();
            drop(board);
            self.doze(&urgent, quiet.min(patience.unwrap_or(quiet)));
            switchboard.wait(Some(Duration::ZERO), reports);
        } else {
            drop(board);
            switchboard.wait(patience, reports);
        }
        _ = bell.state.compare_exchange(ASLEEP, AWAKE, SeqCst, SeqCst);
    }

    /// Waits on these sockets and the bell alone.
    fn doze(&self, sockets: &[(Arc<TcpStream>, PollFlags)], patience: Duration) {
        let sockets = sockets.iter().map(|(socket, flags)| PollFd::new(socket, *flags));
        let mut files: SmallVec<[_; REPLICAS]> =
            sockets.chain([PollFd::new(&self.bell.file, PollFlags::IN)]).collect();
        // Whatever ends the wait, the epoll then says what is ready.
        _ = poll(&mut files, Timespec::try_from(patience).ok().as_ref());
    }
}

/// The future has been polled since it was last woken, and the thread is running or about to.
const AWAKE: u8 = 0;
/// The same, but the thread is waiting or about to.
const ASLEEP: u8 = 1;
/// The future is to be polled.
const RUNG: u8 = 2;

/// The future's waker. It takes a system call only if the thread is asleep.
struct Bell {
    state: AtomicU8,
    file: OwnedFd,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.swap(RUNG, SeqCst) == ASLEEP {
            // It fails only if the count is full, which wakes the thread too.
            _ = rustix::io::write(&self.file, &1_u64.to_ne_bytes());
        }
    }
}

#[derive(Clone)]
struct ReactorClock(Arc<Alarms>);

/// The timers that the reactor's own thread waits for.
struct Alarms {
    clock: TokioClock,
    thread: ThreadId,
    numbered: AtomicU64,
    set: Mutex<BTreeMap<(Duration, u64), Waker>>,
}

/// One of them, which is cancelled when it is dropped.
struct Alarm(Arc<Alarms>, (Duration, u64));

impl Alarms {
    /// The time until the first.
    fn next(&self) -> Option<Duration> {
        self.set.lock().first_key_value().map(|(key, _)| key.0.saturating_sub(self.clock.elapsed()))
    }

    /// Wakes those whose time has come.
    fn ring(&self) {
        let (now, mut set) = (self.clock.elapsed(), self.set.lock());
        while let Some(first) = set.first_entry().filter(|it| it.key().0 <= now) {
            first.remove().wake();
        }
    }
}

impl Alarm {
    fn poll(&self, context: &mut Context<'_>) -> Poll<()> {
        let Self(alarms, key) = self;
        if key.0 <= alarms.clock.elapsed() {
            return Poll::Ready(());
        }
        let waker = context.waker();
        alarms.set.lock().entry(*key).or_insert_with(|| waker.clone()).clone_from(waker);
        Poll::Pending
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        self.0.set.lock().remove(&self.1);
    }
}

impl Clock for ReactorClock {
    fn unix_ms(&self) -> u64 {
        self.0.clock.unix_ms()
    }

    fn elapsed(&self) -> Duration {
        self.0.clock.elapsed()
    }

    /// It stays with the thread that first polls it.
    fn sleep_until(&self, elapsed: Duration) -> BoxFuture<'static, ()> {
        let alarms = self.0.clone();
        async move {
            if thread::current().id() != alarms.thread {
                return alarms.clock.sleep_until(elapsed).await;
            }
            let number = alarms.numbered.fetch_add(1, SeqCst);
            let alarm = Alarm(alarms, (elapsed, number));
            poll_fn(|context| alarm.poll(context)).await;
        }
        .boxed()
    }

    fn core_times(&self) -> Option<CoreTimes> {
        self.0.clock.core_times()
    }
}
