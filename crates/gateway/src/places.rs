//! The places for connections, which nobody without the spending token can hold against those who have it.
//!
//! A connection is whoever's made its latest call, since a proxy may put anybody's calls on it. With HTTP/2
//! it is whoever's has shown the strongest token, and each of its calls needs a place of its own too.
//!
//! - It is a **stranger's** until it has shown a token. When every place is taken and strangers have over
//!   a quarter, the oldest stranger makes room for the newest connection.
//! - **Readers** may have half of the places.
//! - So a quarter are always left for **spenders**. Their first places are on the gateway's own thread.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::AbortHandle;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Scope;

/// One for each request that can be outstanding.
const MAX_PLACES: u64 = 16_384;

/// A transfer holds its connection until it is answered, so this many carry some thousands a second.
const OWN_THREAD_PLACES: usize = 256;

/// Files that are kept for the stores and the links. A store that cannot open one fails.
const KEPT_FILES: u64 = 3_072;

pub struct Places {
    count: usize,
    free: Arc<Semaphore>,
    for_readers: Arc<Semaphore>,
    on_own_thread: Arc<Semaphore>,
    /// In order of arrival.
    strangers: Mutex<BTreeMap<u64, AbortHandle>>,
    taken: Gauge,
}

/// One connection's place, until it is dropped.
pub struct Place {
    places: Arc<Places>,
    number: u64,
    closer: AbortHandle,
    /// Whose threads it is on, and its part of their bound. It has none at the door.
    seat: Mutex<Option<(Scope, Option<OwnedSemaphorePermit>)>>,
    _permit: OwnedSemaphorePermit,
}

impl Places {
    /// As many as the process has files for. `taken` counts those in use.
    pub fn new(taken: Gauge) -> Arc<Self> {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let count = files.saturating_sub(KEPT_FILES).max(files / 4).min(MAX_PLACES) as usize;
        let [free, for_readers, on_own_thread] =
            [count, count / 2, OWN_THREAD_PLACES].map(Semaphore::new).map(Arc::new);
        let strangers = Mutex::default();
        Arc::new(Self { count, free, for_readers, on_own_thread, strangers, taken })
    }

    /// Waits for a place for the connection that came as `number`. `closer` ends its conversation.
    pub async fn take(self: &Arc<Self>, number: u64, closer: AbortHandle) -> Place {
        self.make_room();
        let _permit = self.free.clone().acquire_owned().await.expect("it is never closed");
        self.taken.inc();
        let place = Place { places: self.clone(), number, closer, seat: Mutex::default(), _permit };
        place.expose();
        place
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
    /// Makes it a stranger's, which may be closed to make room.
    pub fn expose(&self) {
        *self.seat.lock() = None;
        self.places.strangers.lock().insert(self.number, self.closer.clone());
    }

    /// Notes that the connection has shown a token, and must not be closed.
    pub fn keep(&self) {
        self.places.strangers.lock().remove(&self.number);
    }

    pub fn is_seated_for(&self, scope: Scope) -> bool {
        self.seat.lock().as_ref().is_some_and(|(seated, _)| *seated == scope)
    }

    /// Makes it a reader's, unless readers have all that they may. Returns whether it did.
    pub fn seat_reader(&self) -> bool {
        let Ok(permit) = self.places.for_readers.clone().try_acquire_owned() else { return false };
        self.keep();
        *self.seat.lock() = Some((Scope::Read, Some(permit)));
        true
    }

    /// Makes it a spender's that takes no place on the gateway's own thread.
    pub fn seat_with_workers(&self) {
        self.keep();
        *self.seat.lock() = Some((Scope::Spend, None));
    }

    /// Makes it a spender's. Returns whether it is to be on the gateway's own thread.
    pub fn seat_spender(&self) -> bool {
        let permit = self.places.on_own_thread.clone().try_acquire_owned().ok();
        self.seat.lock().insert((Scope::Spend, permit)).1.is_some()
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.keep();
        self.places.taken.dec();
    }
}
