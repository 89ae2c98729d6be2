//! A store that never keeps its caller waiting for ever.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, stream::BoxStream};
use parking_lot::Mutex;
use tallyport_net::Clock;

use super::{Reply, Store, StoreFailure};

/// How long one operation may take.
const PATIENCE: Duration = Duration::from_secs(20);

/// Fails what `store` has not done in time. Lists are left alone.
pub struct Impatient {
    store: Arc<dyn Store>,
    clock: Arc<dyn Clock>,
    /// When the first operation since the store's last answer began. Each that waits has a clone.
    unanswered: Arc<Mutex<Option<Duration>>>,
}

impl Impatient {
    pub fn new(store: Arc<dyn Store>, clock: Arc<dyn Clock>) -> Self {
        Self { store, clock, unanswered: Arc::default() }
    }

    /// For how long the store has been asked in vain. It is zero while nobody waits, since nothing
    /// would then show that the store is back.
    pub fn silence(&self) -> Duration {
        let since = self.unanswered.lock().filter(|_| Arc::strong_count(&self.unanswered) > 1);
        since.map_or(Duration::ZERO, |since| self.clock.elapsed().saturating_sub(since))
    }

    fn limit<T: 'static>(&self, reply: Reply<T>) -> Reply<T> {
        let (clock, unanswered) = (self.clock.clone(), self.unanswered.clone());
        let limited = async move {
            unanswered.lock().get_or_insert(clock.elapsed());
            tokio::select! {
                biased;
                result = reply => {
                    *unanswered.lock() = None;
                    result
                }
                () = clock.sleep_until(clock.elapsed() + PATIENCE) => {
                    Err(StoreFailure::Failed(format!("it did not answer in {PATIENCE:?}")))
                }
            }
        };
        limited.boxed()
    }
}

impl Store for Impatient {
    fn get(&self, name: &str, most_bytes: u64) -> Reply<Option<Bytes>> {
        self.limit(self.store.get(name, most_bytes))
    }

    fn get_range(&self, name: &str, range: Range<u64>) -> Reply<Option<Bytes>> {
        self.limit(self.store.get_range(name, range))
    }

    fn put(&self, name: &str, bytes: Bytes) -> Reply<()> {
        self.limit(self.store.put(name, bytes))
    }

    fn delete(&self, name: &str) -> Reply<()> {
        self.limit(self.store.delete(name))
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>> {
        self.store.list(folder)
    }
}
