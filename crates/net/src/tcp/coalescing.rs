//! Wake-up coalescing: sleeping through frames that can wait, and then reading them together.
//!
//! Waking a process costs several times what reading a frame does, and a proposer gets dozens of
//! frames that it has no use for until it proposes. While it sleeps, its thread waits on the sockets
//! of its own shard alone. All other frames gather in the kernel, and are read together.
//!
//! A client's thread waits on its links to replicas alone, through whatever else it has to read.

use std::{
    collections::BTreeMap,
    os::fd::{BorrowedFd, OwnedFd},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tallyport_protocol::ReplicaId;

/// What lets a thread coalesce its wake-ups. Clones share one state.
#[derive(Clone, Default)]
pub struct Coalescer(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// An urgent socket takes a second file, so there are none until someone means to coalesce.
    is_wanted: bool,
    until: Option<Instant>,
    /// The sockets that end the sleep.
    urgent: BTreeMap<ReplicaId, OwnedFd>,
}

/// Keeps a socket urgent until it is dropped.
pub(super) struct Urgent(Coalescer, ReplicaId);

impl Coalescer {
    /// Blocks until the sleep is over or an urgent link has brought something. Call it whenever
    /// the one thread that runs the links has nothing else to do.
    pub fn wait(&self) {
        let state = self.0.lock();
        let left = state.until.and_then(|until| until.checked_duration_since(Instant::now()));
        if let Some(Ok(timeout)) = left.map(Timespec::try_from) {
            let sockets = state.urgent.values().map(|socket| PollFd::new(socket, PollFlags::IN));
            // Whatever ends the wait, the runtime now finds out for itself what is ready.
            _ = poll(&mut Vec::from_iter(sockets), Some(&timeout));
        }
    }

    /// Starts a sleep, or with no time ends it, and [waits](Self::wait).
    pub fn wait_for(&self, duration: Duration) {
        self.set(duration);
        self.wait();
    }

    pub(super) fn want(&self) {
        self.0.lock().is_wanted = true;
    }

    pub(super) fn set(&self, duration: Duration) {
        self.0.lock().until = (!duration.is_zero()).then(|| Instant::now() + duration);
    }

    pub(super) fn watch(&self, peer: ReplicaId, socket: BorrowedFd<'_>) -> Option<Urgent> {
        let mut state = Some(self.0.lock()).filter(|state| state.is_wanted)?;
        state.urgent.insert(peer, socket.try_clone_to_owned().ok()?);
        Some(Urgent(self.clone(), peer))
    }
}

impl Drop for Urgent {
    fn drop(&mut self) {
        self.0.0.lock().urgent.remove(&self.1);
    }
}
