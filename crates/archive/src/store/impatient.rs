//! A store that never keeps its caller waiting for ever.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, stream::BoxStream};
use tallyport_net::Clock;

use super::{Reply, Store, StoreFailure};

/// How long one operation may take.
const PATIENCE: Duration = Duration::from_secs(20);

/// Fails what `store` has not done in time. Lists are left alone.
pub struct Impatient {
    pub store: Arc<dyn Store>,
    pub clock: Arc<dyn Clock>,
}

impl Impatient {
    fn limit<T: 'static>(&self, reply: Reply<T>) -> Reply<T> {
        let clock = self.clock.clone();
        let limited = async move {
            tokio::select! {
                biased;
                result = reply => result,
                () = clock.sleep_until(clock.elapsed() + PATIENCE) => {
                    Err(StoreFailure(format!("it did not answer in {PATIENCE:?}")))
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
