//! A store that never keeps its caller waiting for ever.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, stream::BoxStream};
use parking_lot::Mutex;
use tallyport_net::Clock;

use super::{Reply, Store, StoreFailure};

/// How long one operation may take.
const PATIENCE: Duration = Duration::from_secs(20);

/// Fails what `store` has not done in time. Lists are left alone. So are the writes of a store that has a timeout of its own:
/// no client waits for one, and over a slow line it would never end if it were begun again and again.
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
        self.watch(reply, true)
    }

    fn watch<T: 'static>(&self, reply: Reply<T>, is_limited: bool) -> Reply<T> {
        let (clock, unanswered) = (self.clock.clone(), self.unanswered.clone());
        let limited = async move {
            unanswered.lock().get_or_insert(clock.elapsed());
            tokio::select! {
                biased;
                result = reply => {
                    *unanswered.lock() = None;
                    result
                }
                () = clock.sleep_until(clock.elapsed() + PATIENCE), if is_limited => {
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
        self.watch(self.store.put(name, bytes), !self.store.has_timeout())
    }

    fn sync(&self, name: &str) -> Reply<()> {
        self.limit(self.store.sync(name))
    }

    fn delete(&self, name: &str) -> Reply<()> {
        self.limit(self.store.delete(name))
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>> {
        self.store.list(folder)
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, net::TcpListener};

    use tallyport_net::TokioClock;

    use super::*;
    use crate::open_store;

    #[tokio::test(start_paused = true)]
    async fn a_write_to_a_bucket_has_that_buckets_timeout_and_a_read_has_not() {
        let (silent, folder) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
        let (address, file) = (silent.local_addr().unwrap(), folder.path().join("bucket.toml"));
        let settings = format!(
            "url = 's3://history'\nendpoint = 'http://{address}'\nallow_http = true\n\
             access_key_id = 'a'\nsecret_access_key = 'b'\ntimeout = '2m'\nconnect_timeout = '2m'"
        );
        fs::write(&file, settings).unwrap();
        let clock = Arc::new(TokioClock::default());
        let store = Impatient::new(open_store(file.to_str().unwrap()).unwrap(), clock.clone());
        store.get("segment", 1).await.unwrap_err();
        assert_eq!(clock.elapsed().as_secs(), 20);
        store.put("segment", Bytes::new()).await.unwrap_err();
        // The library bounds its retries by the real time, so here it makes them all.
        assert!(clock.elapsed().as_secs() >= 20 + 120);
    }
}
