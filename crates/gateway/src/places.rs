//! The places for connections, which nobody without a spending token can hold against those who have one.
//!
//! A connection is whoever's made its latest call, since a proxy may put anybody's calls on it. With HTTP/2
//! it is whoever's first showed the strongest token, and each of its calls needs a place of its own too.
//!
//! - It is a **stranger's** until it has shown a token. When strangers have [`STRANGERS`], or every place is taken
//!   and they have over a quarter, the oldest stranger makes room for the newest connection.
//! - A stranger's is **bulky** once it has begun HTTP/2 or a long head. Beyond [`BULKY_STRANGERS`], the oldest is closed.
//! - **Readers** may have half of the places. So a quarter are always left for **spenders**.
//! - Where several cooperatives are served, readers have a quarter and spenders half. Half of each part is
//!   divided equally among the cooperatives, and the other half is for whoever comes first.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::AbortHandle;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Scope;

/// The most connections, however many files the process may open.
const MAX_PLACES: u64 = 16_384;

/// Each takes about 30 KB.
const STRANGERS: usize = 4_096;

/// Each can make the gateway keep some hundreds of kilobytes.
const BULKY_STRANGERS: usize = 256;

/// Files that are kept for the stores and the links. A store that cannot open one fails.
const KEPT_FILES: u64 = 3_072;

/// The least of those for each cooperative.
const FILES_PER_TENANT: u64 = 128;

/// Whose token a call has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holder {
    /// The cooperative's index among those that are served.
    pub tenant: usize,
    pub scope: Scope,
}

pub struct Places {
    count: usize,
    free: Arc<Semaphore>,
    for_readers: Seats,
    for_spenders: Seats,
    strangers: Mutex<Strangers>,
    /// For each cooperative, the connections that have shown its tokens.
    seated: Vec<Gauge>,
}

/// The places of one scope.
struct Seats {
    reserved: Vec<Arc<Semaphore>>,
    common: Arc<Semaphore>,
}

/// In order of arrival.
#[derive(Default)]
struct Strangers {
    all: BTreeMap<u64, AbortHandle>,
    bulky: BTreeMap<u64, AbortHandle>,
}

/// One connection's place, until it is dropped.
pub struct Place {
    places: Arc<Places>,
    number: u64,
    closer: AbortHandle,
    /// It has none at the door.
    seat: Mutex<Option<(Holder, OwnedSemaphorePermit)>>,
    _permit: OwnedSemaphorePermit,
}

impl Places {
    /// As many as the process has files for. Each cooperative has a gauge in `seated`.
    pub fn new(seated: Vec<Gauge>) -> Arc<Self> {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let kept = KEPT_FILES.max(FILES_PER_TENANT * seated.len() as u64);
        let count = files.saturating_sub(kept).max(files / 4).min(MAX_PLACES) as usize;
        let for_spenders = if seated.len() == 1 { count } else { count / 2 };
        Arc::new(Self {
            count,
            free: Semaphore::new(count).into(),
            for_readers: Seats::new(for_spenders / 2, seated.len()),
            for_spenders: Seats::new(for_spenders, seated.len()),
            strangers: Mutex::default(),
            seated,
        })
    }

    /// Waits for a place for the connection that came as `number`. `closer` ends its conversation.
    pub async fn take(self: &Arc<Self>, number: u64, closer: AbortHandle) -> Place {
        self.make_room();
        let _permit = self.free.clone().acquire_owned().await.expect("it is never closed");
        let place = Place { places: self.clone(), number, closer, seat: Mutex::default(), _permit };
        place.expose();
        place
    }

    /// A few strangers may well be callers who have only just come, and those are left alone.
    fn make_room(&self) {
        let strangers = &mut self.strangers.lock().all;
        let most = if self.free.available_permits() == 0 { self.count / 4 } else { STRANGERS };
        if strangers.len() > most
            && let Some((_, oldest)) = strangers.pop_first()
        {
            oldest.abort();
        }
    }
}

impl Seats {
    fn new(count: usize, tenants: usize) -> Self {
        let each = (count / 2 / tenants).max(1);
        let reserved = (0..tenants).map(|_| Semaphore::new(each).into()).collect();
        Self { reserved, common: Semaphore::new(count.saturating_sub(each * tenants)).into() }
    }

    fn take(&self, tenant: usize) -> Option<OwnedSemaphorePermit> {
        let mut choices = [&self.reserved[tenant], &self.common].into_iter();
        choices.find_map(|seats| seats.clone().try_acquire_owned().ok())
    }
}

impl Place {
    /// Makes it a stranger's, which may be closed to make room.
    pub fn expose(&self) {
        self.set_seat(None);
        self.places.strangers.lock().all.insert(self.number, self.closer.clone());
    }

    /// Notes that a connection which has shown no token takes much memory.
    pub fn weigh_down(&self) {
        let bulky = &mut self.places.strangers.lock().bulky;
        bulky.insert(self.number, self.closer.clone());
        if bulky.len() > BULKY_STRANGERS
            && let Some((_, oldest)) = bulky.pop_first()
        {
            oldest.abort();
        }
    }

    pub fn holder(&self) -> Option<Holder> {
        self.seat.lock().as_ref().map(|&(holder, _)| holder)
    }

    /// Makes it this holder's, unless that has all that it may. Returns whether it did.
    pub fn seat(&self, holder: Holder) -> bool {
        let seats = match holder.scope {
            Scope::Read => &self.places.for_readers,
            Scope::Spend => &self.places.for_spenders,
        };
        let Some(permit) = seats.take(holder.tenant) else { return false };
        self.leave_strangers();
        self.places.seated[holder.tenant].inc();
        self.set_seat(Some((holder, permit)));
        true
    }

    fn set_seat(&self, seat: Option<(Holder, OwnedSemaphorePermit)>) {
        if let Some((last, _)) = std::mem::replace(&mut *self.seat.lock(), seat) {
            self.places.seated[last.tenant].dec();
        }
    }

    fn leave_strangers(&self) {
        let Strangers { all, bulky } = &mut *self.places.strangers.lock();
        all.remove(&self.number);
        bulky.remove(&self.number);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.leave_strangers();
        self.set_seat(None);
    }
}
