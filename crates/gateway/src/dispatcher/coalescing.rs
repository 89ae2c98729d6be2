//! Wake-up coalescing: leaving new calls unread, and then reading them together.
//!
//! A transfer leaves in the next frame for home, however early it is read. Waking for it costs more
//! than reading it, and the code that reads it is cold each time. So between frames a busy gateway
//! wakes only for replicas. It reads its callers then, and once more just before the frame leaves.
//!
//! That delays no plain transfer. Any other call may wait, for less than one block.

use futures::task::AtomicWaker;
use std::{
    cell::RefCell,
    ops::RangeInclusive,
    sync::Arc,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    task::{Wake, Waker},
    time::Instant,
};

use super::Dispatcher;

/// With fewer open requests there is little to save. With more, reading those of a whole block could
/// take so long that they miss their frame.
const OPEN_REQUESTS: RangeInclusive<usize> = 2..=64;

/// Counts the requests that wait for a caller or for the disk, and so forbid coalescing.
#[derive(Default)]
pub struct Vigils(AtomicUsize);

/// One of those, until it is dropped.
pub struct Vigil<'a>(&'a Vigils);

impl Vigils {
    pub fn keep(&self) -> Vigil<'_> {
        self.0.fetch_add(1, Relaxed);
        Vigil(self)
    }
}

impl Drop for Vigil<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

impl Dispatcher {
    /// Blocks the thread for as long as that delays no transfer.
    pub(crate) fn coalesce_wakeups(&self) {
        let open = self.cases.lock().open_count();
        let may_wait = OPEN_REQUESTS.contains(&open) && self.vigils.0.load(Relaxed) == 0;
        let until =
            may_wait.then(|| self.client.lull(self.shard)).flatten().map(|it| Instant::now() + it);
        if until.is_some() {
            self.client.coalesce_wakeups(self.shard);
        }
        UNREAD.with_borrow_mut(|unread| {
            unread.until = until;
            unread.wake_if_due();
        });
    }
}

thread_local! {
    static UNREAD: RefCell<Unread> = RefCell::default();
}

/// The connections that have something to read, which are not woken with the links to replicas.
#[derive(Default)]
struct Unread {
    until: Option<Instant>,
    wakers: Vec<Waker>,
}

impl Unread {
    fn wake_if_due(&mut self) {
        if self.until.is_none_or(|until| until <= Instant::now()) {
            self.wakers.drain(..).for_each(Waker::wake);
        }
    }
}

/// Wakes a connection once its thread's lull is over.
#[derive(Default)]
pub struct Lulled(pub AtomicWaker);

impl Wake for Lulled {
    fn wake(self: Arc<Self>) {
        UNREAD.with_borrow_mut(|unread| {
            unread.wakers.extend(self.0.take());
            unread.wake_if_due();
        });
    }
}
