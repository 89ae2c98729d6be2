//! A store that can take only so many threads.
//!
//! Each operation on a folder blocks a thread, and giving up on the operation does not free it. A
//! mount that hangs would soon have every thread, and the replica's own disk none.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, stream::BoxStream};
use tokio::sync::Semaphore;

use super::{Reply, Store, StoreFailure};

/// How many operations may be under way. A replica has twice as many threads for its history.
const AT_ONCE: usize = 32;

/// Lists are left alone.
pub struct Rationed {
    store: Arc<dyn Store>,
    places: Arc<Semaphore>,
}

impl Rationed {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self { store, places: Arc::new(Semaphore::new(AT_ONCE)) }
    }

    /// An operation that has begun keeps its place until it ends, whether or not anyone still waits.
    #[expect(clippy::disallowed_methods, reason = "only a real folder is rationed")]
    fn in_turn<T: Send + 'static>(&self, reply: Reply<T>) -> Reply<T> {
        let places = self.places.clone();
        let rationed = async move {
            let place = places.acquire_owned().await;
            let ended = tokio::spawn(reply.inspect(|_| drop(place))).await;
            ended.unwrap_or_else(|stopped| Err(StoreFailure(stopped.to_string())))
        };
        rationed.boxed()
    }
}

impl Store for Rationed {
    fn get(&self, name: &str, most_bytes: u64) -> Reply<Option<Bytes>> {
        self.in_turn(self.store.get(name, most_bytes))
    }

    fn get_range(&self, name: &str, range: Range<u64>) -> Reply<Option<Bytes>> {
        self.in_turn(self.store.get_range(name, range))
    }

    fn put(&self, name: &str, bytes: Bytes) -> Reply<()> {
        self.in_turn(self.store.put(name, bytes))
    }

    fn delete(&self, name: &str) -> Reply<()> {
        self.in_turn(self.store.delete(name))
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>> {
        self.store.list(folder)
    }
}
