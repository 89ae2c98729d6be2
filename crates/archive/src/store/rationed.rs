//! A store that can take only so many threads.
//!
//! Each operation on a folder blocks a thread, and giving up on the operation does not free it. A
//! mount that hangs would soon have every thread, and the replica's own disk none.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tokio::sync::Semaphore;

use super::{Reply, Store, StoreFailure};

/// How many operations may be under way. A replica has twice as many threads for its history.
const AT_ONCE: usize = 32;

/// How many names a list gives for one turn.
const NAMES_AT_ONCE: usize = 1_024;

#[derive(Clone)]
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
            ended.unwrap_or_else(|stopped| Err(StoreFailure::Failed(stopped.to_string())))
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

    fn sync(&self, name: &str) -> Reply<()> {
        self.in_turn(self.store.sync(name))
    }

    fn delete(&self, name: &str) -> Reply<()> {
        self.in_turn(self.store.delete(name))
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>> {
        let (own, list) = (self.clone(), self.store.list(folder).ready_chunks(NAMES_AT_ONCE));
        let turns = stream::try_unfold(list, move |mut list| {
            own.in_turn(async { Ok(list.next().await.map(|names| (names, list))) }.boxed())
        });
        turns.map_ok(stream::iter).try_flatten().boxed()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::pending;
    use parking_lot::Mutex;
    use tallyport_net::{Clock, TokioClock};

    use super::*;

    /// Each list that is begun takes a thread, which it never gives back.
    #[derive(Default)]
    struct Hung(Arc<Mutex<usize>>);

    impl Store for Hung {
        fn get_range(&self, _: &str, _: Range<u64>) -> Reply<Option<Bytes>> {
            pending().boxed()
        }

        fn put(&self, _: &str, _: Bytes) -> Reply<()> {
            pending().boxed()
        }

        fn delete(&self, _: &str) -> Reply<()> {
            pending().boxed()
        }

        fn list(&self, _: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>> {
            let threads = self.0.clone();
            stream::once(async move { *threads.lock() += 1 }.then(|()| pending())).boxed()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn lists_that_were_given_up_take_no_more_than_the_ration() {
        let hung = Arc::new(Hung::default());
        let (store, clock) = (Rationed::new(hung.clone()), TokioClock::default());
        for _ in 0..100 {
            let patience = clock.sleep_until(clock.elapsed() + Duration::from_secs(20));
            store.list("segments").take_until(patience).count().await;
        }
        assert_eq!(*hung.0.lock(), AT_ONCE);
    }
}
