//! The line in which new work waits for the gateway's CPU. Its delay decides what is refused.
//!
//! Each time the thread has gone round all its tasks, [`TURNS`] calls may leave the line. One round
//! can finish more calls than that, so work that has been taken goes before work that has not, and
//! a shortage of CPU shows here first. It does not matter what has taken the CPU. Turns that a round
//! leaves over are taken without waiting.
//!
//! **While the oldest call in the line has waited [`BEHIND`], new calls are refused without a turn.**
//!
//! A burst or a stall of the thread also makes calls wait, and refusing them would help nobody. So a line refuses nothing
//! until it has been [`STANDING`] for a while, unless it has lately had to.
//!
//! A connection that has yet to be served holds a call too, so it also [stands](Line::stand) in the line.
//!
//! A thread can be so slow that a single round takes seconds. So a call that has itself waited
//! [`TOO_LATE`] is refused as well. That wait is two rounds at least, and an accepted transfer takes
//! ten more, which leaves the network 7 s of the 10 that it promises.
//!
//! A thread that cooperatives share may be slow through another's fault. So one with few calls is [excused](Line::excused_by), and only waits.
//!
//! Refusing takes CPU too, and must not lengthen the rounds of the calls that have been taken. So one
//! round answers only [`REFUSALS`] refused calls. The others stand in the line too, so nothing new is
//! taken while they have long to wait.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    StreamExt,
    channel::{mpsc, oneshot},
};
use parking_lot::Mutex;
use tallyport_client::Clock;
use tokio::{sync::Semaphore, task::yield_now};

/// How many calls leave the line in one round of the thread. A refusal waits for a round or two, so rounds are short.
const TURNS: usize = 16;

/// How many refused calls are answered in one round. They cost about as much as those that are taken.
const REFUSALS: usize = 64;

const BEHIND: Duration = Duration::from_millis(250);
const TOO_LATE: Duration = Duration::from_millis(500);

/// For how long a line must have had calls before it refuses any, and for how long it stays ready to.
const STANDING: Duration = Duration::from_millis(1_500);

/// When a call joined, and its number.
type Ticket = (Duration, u64);

#[derive(Default)]
struct Tickets {
    /// Those of the calls that have yet to go on.
    waiting: BTreeSet<Ticket>,
    last_number: u64,
    /// When there last were none.
    empty_at: Duration,
    refused_at: Option<Duration>,
}

impl Tickets {
    fn may_refuse(&self, now: Duration) -> bool {
        self.empty_at + STANDING <= now || self.refused_at.is_some_and(|it| now < it + STANDING)
    }
}

/// Calls that wait for their turn.
pub struct Line {
    tickets: Arc<Mutex<Tickets>>,
    /// Bounded by the connections.
    turns: mpsc::UnboundedSender<oneshot::Sender<()>>,
    left_over: Arc<AtomicUsize>,
    refusals: Semaphore,
    is_excused: Arc<AtomicBool>,
}

/// The gateway has too little CPU for the call.
#[derive(Debug, PartialEq, Eq)]
pub struct Behind;

/// A call's place in the line, until it is dropped.
pub struct Waiting(Arc<Mutex<Tickets>>, Ticket);

impl Line {
    /// Makes a line, and the future that moves it. That must run on the thread that does the work.
    pub fn open() -> (Self, impl Future<Output = ()> + Send + 'static) {
        let (turns, waiting) = mpsc::unbounded::<oneshot::Sender<()>>();
        let left_over = Arc::<AtomicUsize>::default();
        let line = Self {
            tickets: Arc::default(),
            turns,
            left_over: left_over.clone(),
            refusals: Semaphore::new(REFUSALS),
            is_excused: Arc::default(),
        };
        let moving = async move {
            let mut rounds = waiting.ready_chunks(TURNS);
            while let Some(callers) = rounds.next().await {
                let spare = TURNS - callers.len();
                left_over.store(spare, Relaxed);
                callers.into_iter().for_each(|caller| _ = caller.send(()));
                if spare == 0 {
                    yield_now().await;
                }
            }
        };
        (line, moving)
    }

    /// The same line, which refuses nothing while this is set.
    #[must_use]
    pub fn excused_by(self, is_excused: Arc<AtomicBool>) -> Self {
        Self { is_excused, ..self }
    }

    /// Waits for a turn, unless the gateway is behind.
    pub async fn pass(&self, clock: &dyn Clock) -> Result<(), Behind> {
        let joined = clock.elapsed();
        if self.is_behind(joined) {
            return Err(Behind);
        }
        if self.left_over.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok() {
            return Ok(());
        }
        let _waiting = self.stand(joined);
        self.turn().await;
        let now = clock.elapsed();
        let is_in_time = now < joined + TOO_LATE || !self.tickets.lock().may_refuse(now);
        if is_in_time || self.is_excused.load(Relaxed) { Ok(()) } else { Err(Behind) }
    }

    /// The same for a call on a thread that makes no payments. Its wait may be that thread's fault, so
    /// it does not stand in the line.
    pub async fn pass_aside(&self, clock: &dyn Clock) -> Result<(), Behind> {
        if self.is_behind(clock.elapsed()) {
            return Err(Behind);
        }
        self.turn().await;
        Ok(())
    }

    /// Waits for a turn, however far behind the gateway is.
    pub async fn turn(&self) {
        let (caller, turn) = oneshot::channel();
        // These fail only when the gateway is stopping.
        let _ = self.turns.unbounded_send(caller);
        let _ = turn.await;
    }

    /// Whether a call that came `now` would be refused without a turn.
    pub fn is_behind(&self, now: Duration) -> bool {
        let tickets = self.tickets.lock();
        !self.is_excused.load(Relaxed)
            && tickets.waiting.first().is_some_and(|&(oldest, _)| oldest + BEHIND <= now)
            && tickets.may_refuse(now)
    }

    /// Waits until a call that did not pass may be answered.
    pub async fn refuse(&self, clock: &dyn Clock) {
        let now = clock.elapsed();
        let _waiting = self.stand(now);
        self.tickets.lock().refused_at = Some(now);
        let _permit = self.refusals.acquire().await;
        yield_now().await;
    }

    /// Counts something as waiting from `now` on.
    pub fn stand(&self, now: Duration) -> Waiting {
        let Tickets { waiting, last_number, empty_at, .. } = &mut *self.tickets.lock();
        if waiting.is_empty() {
            *empty_at = now;
        }
        *last_number += 1;
        waiting.insert((now, *last_number));
        Waiting(self.tickets.clone(), (now, *last_number))
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.lock().waiting.remove(&self.1);
    }
}
