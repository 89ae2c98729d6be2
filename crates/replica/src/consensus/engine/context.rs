//! The runtime that the engine runs on: tasks inside one future, and our time and disk.

use std::{
    convert::Infallible,
    fmt::Display,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{
    BlobVersion, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
    signal::{Signal, Stopper},
    telemetry::metrics::{Metric, Registered},
};
use commonware_utils::{channel::oneshot, sync::Mutex};
use futures::{FutureExt, StreamExt, channel::mpsc, future::BoxFuture};
use rand::{SeedableRng, TryCryptoRng, TryRng};
use rand_chacha::ChaCha20Rng;

use super::{
    journal::{Journal, Section},
    time::Time,
};

#[derive(Clone)]
pub(super) struct Context {
    time: Time,
    journal: Journal,
    tasks: mpsc::UnboundedSender<BoxFuture<'static, ()>>,
    stopper: Arc<Mutex<Stopper>>,
    rng: Arc<Mutex<ChaCha20Rng>>,
}

impl Context {
    /// Also returns the future that runs whatever is spawned.
    pub fn new(time: Time, journal: Journal, seed: [u8; 32]) -> (Self, BoxFuture<'static, ()>) {
        let (tasks, spawned) = mpsc::unbounded();
        let stopper = Arc::new(Mutex::new(Stopper::new()));
        let rng = Arc::new(Mutex::new(ChaCha20Rng::from_seed(seed)));
        let running = spawned.for_each_concurrent(None, |task| task).boxed();
        (Self { time, journal, tasks, stopper, rng }, running)
    }
}

impl Supervisor for Context {
    fn name(&self) -> Name {
        Name::default()
    }

    fn child(&self, _: &'static str) -> Self {
        self.clone()
    }

    fn with_attribute(self, _: &'static str, _: impl Display) -> Self {
        self
    }
}

impl Spawner for Context {
    fn shared(self, _: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        self
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let (done, output) = oneshot::channel();
        let tasks = self.tasks.clone();
        _ = tasks.unbounded_send(task(self).map(|output| _ = done.send(Ok(output))).boxed());
        Handle::from_receiver(output)
    }

    async fn stop(self, value: i32, _: Option<Duration>) -> Result<(), Error> {
        let stopped = self.stopper.lock().stop(value);
        stopped.await.map_err(|_| Error::Closed)
    }

    fn stopped(&self) -> Signal {
        self.stopper.lock().stopped()
    }
}

impl Metrics for Context {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        _: N,
        _: H,
        metric: M,
    ) -> Registered<M> {
        Registered::detached(metric)
    }

    fn encode(&self) -> String {
        String::new()
    }
}

impl commonware_runtime::Clock for Context {
    fn current(&self) -> SystemTime {
        self.time.now()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.time.sleep_until(self.time.now() + duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.time.sleep_until(deadline)
    }
}

impl governor::clock::Clock for Context {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.time.now()
    }
}

impl governor::clock::ReasonablyRealtime for Context {}

impl TryRng for Context {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.rng.lock().try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.rng.lock().try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.rng.lock().try_fill_bytes(bytes)
    }
}

impl TryCryptoRng for Context {}

/// The engine uses one partition, its journal.
impl Storage for Context {
    type Blob = Section;

    async fn open_versioned(
        &self,
        _: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Section, u64, BlobVersion), Error> {
        let (section, length) = self.journal.open(name);
        Ok((section, length, *versions.end()))
    }

    async fn remove(&self, _: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.journal.remove(name);
        Ok(())
    }

    async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.journal.names())
    }
}
