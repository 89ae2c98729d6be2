//! The places for connections, which strangers must not be able to hold against callers.
//!
//! A connection is a stranger's until it has shown a token. When every place is taken and strangers
//! have many of them, the oldest stranger makes room for the newest connection.
//!
//! The first places are on the gateway's own thread, and the rest with its [`Workers`].

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use futures::future::{AbortHandle, Abortable};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use rustix::process::{Resource, getrlimit};
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
};

use crate::workers::Workers;

/// One for each request that can be outstanding.
const MAX_PLACES: u64 = 16_384;

/// A transfer holds its connection until it is answered, so this many carry some thousands a second.
const OWN_THREAD_PLACES: usize = 256;

/// Files that are kept for the stores and the links. A store that cannot open one stops the gateway.
const KEPT_FILES: u64 = 3_072;

type Strangers = Arc<Mutex<BTreeMap<u64, AbortHandle>>>;

pub struct Places {
    count: usize,
    free: Arc<Semaphore>,
    /// In order of arrival.
    strangers: Strangers,
    arrivals: u64,
    taken: Gauge,
    on_own_thread: Arc<Semaphore>,
    workers: Workers,
}

/// One connection's place, until it is dropped.
pub struct Place {
    number: u64,
    is_kept: AtomicBool,
    strangers: Strangers,
    taken: Gauge,
    _permit: OwnedSemaphorePermit,
    on_own_thread: Option<OwnedSemaphorePermit>,
}

impl Places {
    /// As many as the process has files for. `taken` counts those in use.
    pub fn new(taken: Gauge) -> Self {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let count = files.saturating_sub(KEPT_FILES).max(files / 4).min(MAX_PLACES) as usize;
        let [free, on_own_thread] = [count, OWN_THREAD_PLACES].map(Semaphore::new).map(Arc::new);
        let (strangers, workers) = Default::default();
        Self { count, free, strangers, arrivals: 0, taken, on_own_thread, workers }
    }

    /// Waits for a free place.
    pub async fn free(&self) -> OwnedSemaphorePermit {
        self.make_room();
        self.free.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Starts a stranger's conversation in a free place.
    pub fn seat<F>(&mut self, _permit: OwnedSemaphorePermit, converse: impl FnOnce(Place) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.arrivals += 1;
        self.taken.inc();
        let (number, strangers, taken) =
            (self.arrivals, self.strangers.clone(), self.taken.clone());
        // It is listed before it starts, since it may leave the list at once.
        let (handle, registration) = AbortHandle::new_pair();
        self.strangers.lock().insert(number, handle);
        let on_own_thread = self.on_own_thread.clone().try_acquire_owned().ok();
        let place =
            Place { number, is_kept: false.into(), strangers, taken, _permit, on_own_thread };
        let threads =
            if place.on_own_thread.is_some() { Handle::current() } else { self.workers.handle() };
        threads.spawn(Abortable::new(converse(place), registration));
    }

    /// A few strangers may well be callers who have only just come, and those are left alone.
    fn make_room(&self) {
        let mut strangers = self.strangers.lock();
        if self.free.available_permits() == 0
            && strangers.len() > self.count / 4
            && let Some((_, oldest)) = strangers.pop_first()
        {
            oldest.abort();
        }
    }
}

impl Place {
    /// Notes that the connection has shown a token.
    pub fn keep(&self) {
        self.strangers.lock().remove(&self.number);
        self.is_kept.store(true, Relaxed);
    }

    pub fn is_kept(&self) -> bool {
        self.is_kept.load(Relaxed)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.strangers.lock().remove(&self.number);
        self.taken.dec();
    }
}
