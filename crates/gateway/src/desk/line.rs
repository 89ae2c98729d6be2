//! The line in which new work waits for the gateway's CPU. Its delay decides what is refused.
//!
//! Each time the thread has gone round all its tasks, [`TURNS`] calls may leave the line. One round
//! can finish more calls than that, so work that has been taken goes before work that has not, and
//! a shortage of CPU shows here first. It does not matter what has taken the CPU.
//!
//! **While the oldest call in the line has waited [`BEHIND`], new calls are refused at once.**
//!
//! A thread can be so slow that a single round takes seconds. So a call that has itself waited
//! [`TOO_LATE`] is refused as well. That wait is two rounds at least, and an accepted transfer takes
//! ten more, which leaves the network 4 s of the 10 that it promises.

use std::{collections::BTreeSet, time::Duration};

use futures::{
    StreamExt,
    channel::{mpsc, oneshot},
};
use parking_lot::Mutex;
use tallyport_client::Clock;
use tokio::task::yield_now;

/// How many calls leave the line in one round of the thread.
const TURNS: usize = 64;

const BEHIND: Duration = Duration::from_millis(250);
const TOO_LATE: Duration = Duration::from_secs(1);

/// When a call joined, and its number.
type Ticket = (Duration, u64);

/// Calls that wait for their turn.
pub struct Line {
    /// The tickets of the calls that have yet to go on, and the last number given.
    tickets: Mutex<(BTreeSet<Ticket>, u64)>,
    /// Bounded by the connections.
    turns: mpsc::UnboundedSender<oneshot::Sender<()>>,
}

/// The gateway has too little CPU for the call.
#[derive(Debug, PartialEq, Eq)]
pub struct Behind;

/// A call's place in the line, until it is dropped.
struct Waiting<'a>(&'a Line, Ticket);

impl Line {
    /// Makes a line, and the future that moves it. That must run on the thread that does the work.
    pub fn open() -> (Self, impl Future<Output = ()> + Send + 'static) {
        let (turns, waiting) = mpsc::unbounded::<oneshot::Sender<()>>();
        let moving = waiting.ready_chunks(TURNS).for_each(async |callers| {
            let is_full_round = callers.len() == TURNS;
            callers.into_iter().for_each(|caller| _ = caller.send(()));
            if is_full_round {
                yield_now().await;
            }
        });
        (Self { tickets: Mutex::default(), turns }, moving)
    }

    /// Waits for a turn, unless the gateway is behind.
    pub async fn pass(&self, clock: &dyn Clock) -> Result<(), Behind> {
        let joined = clock.elapsed();
        let _waiting = self.join(joined)?;
        let (caller, turn) = oneshot::channel();
        // These fail only when the gateway is stopping.
        let _ = self.turns.unbounded_send(caller);
        let _ = turn.await;
        if clock.elapsed() < joined + TOO_LATE { Ok(()) } else { Err(Behind) }
    }

    fn join(&self, now: Duration) -> Result<Waiting<'_>, Behind> {
        let (tickets, number) = &mut *self.tickets.lock();
        if tickets.first().is_some_and(|&(oldest, _)| oldest + BEHIND <= now) {
            return Err(Behind);
        }
        *number += 1;
        tickets.insert((now, *number));
        Ok(Waiting(self, (now, *number)))
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.tickets.lock().0.remove(&self.1);
    }
}
