//! A gateway's folder, and its parts put together.

use std::{
    convert::Infallible,
    fs::DirBuilder,
    mem,
    os::unix::fs::DirBuilderExt,
    path::PathBuf,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tallyport_client::{Client, Remembered, TokioClock, format_mark};
use tallyport_protocol::{CooperativeId, Network, SecretKey, ShardId};
use tokio::time::{sleep, timeout};

use crate::{
    Error, NamesFolder, Neighbours, Tenant, Tokens,
    api::{BatchPlaces, Readiness, Register},
    dispatcher::{DISK_PATIENCE, Dispatcher, MAX_OPEN, Parts, Record, Refusal},
    knowledge::Knowledge,
    metrics::Metrics,
    request_store::DiskRequestStore,
    store::has_room,
    threads::{Press, Threads},
    webhook::Webhook,
};

/// How often the disk is looked at.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// What a gateway starts with.
pub struct Settings {
    /// Where it keeps its tokens and its stores. No other gateway may use it.
    pub folder: PathBuf,
    /// Whom it acts for.
    pub cooperative: CooperativeId,
    /// That cooperative's key.
    pub key: SecretKey,
    /// Its keys for the names in the payments that it gets.
    pub names: NamesFolder,
    /// What it keeps.
    pub limits: Limits,
}

impl Settings {
    /// The folder of its stores.
    pub(crate) fn data(&self) -> PathBuf {
        self.folder.join("data")
    }
}

/// How much a gateway keeps.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How many of the latest entries it caches. It fetches any other from the network.
    pub cached_entries: u64,
    /// While its open requests take more than this, it refuses new ones.
    pub disk_bytes: u64,
    /// So it does while this many have been sent and have no outcome.
    pub pending_requests: usize,
}

impl Limits {
    /// The most that `pending_requests` can be.
    pub const MAX_PENDING: usize = MAX_OPEN;
}

/// One cooperative's gateway.
pub struct Gateway {
    pub(crate) dispatcher: Arc<Dispatcher>,
    pub(crate) threads: Arc<Threads>,
    pub(crate) knowledge: Mutex<Remembered<Arc<Knowledge>>>,
    /// The folder of its stores.
    pub(crate) data: PathBuf,
    pub(crate) names: NamesFolder,
    pub(crate) register: Register,
    pub(crate) webhook: Arc<Webhook>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) readiness: Readiness,
    pub(crate) batch_places: BatchPlaces,
    pub(crate) tokens: Tokens,
    pub(crate) neighbours: Neighbours,
    /// Why it cannot count on its disk, while it cannot.
    pub(crate) disk_fault: Mutex<Option<String>>,
    request_store: Arc<DiskRequestStore>,
    /// The dispatcher's work, until [`Self::start`] takes it.
    work: Mutex<Option<BoxFuture<'static, Infallible>>>,
    pub(crate) limits: Limits,
}

/// What a gateway opens before it has a client.
pub(crate) struct Stores {
    metrics: Arc<Metrics>,
    request_store: Arc<DiskRequestStore>,
    unsettled: Vec<Record>,
}

impl Stores {
    /// Opens or creates a gateway's folder, which no other process can then use. If the disk is full,
    /// the requests that were left unsettled are read once it has room.
    pub async fn open(settings: &Settings, network: &Network) -> Result<Self, Error> {
        let Settings { folder, cooperative, .. } = settings;
        let created = DirBuilder::new().recursive(true).mode(0o700).create(folder);
        created.map_err(|cause| Error::file(folder, cause))?;
        let data = settings.data();
        format_mark::check(&data).map_err(|cause| Error::file(&data, cause))?;

        let metrics = Arc::new(Metrics::default());
        let (path, owner) = (data.join("requests"), (network.id(), cooperative.0));
        let timer = metrics.commit_seconds("requests");
        let request_store = Arc::new(DiskRequestStore::new(path, owner, timer));
        let unsettled = match request_store.open(network).await {
            Err(error) if error.is_a_refused_write() => Vec::new(),
            Err(error) if error.is_of_writing() && !has_room(&request_store.path).await => {
                Vec::new()
            }
            unsettled => unsettled?,
        };
        Ok(Self { metrics, request_store, unsettled })
    }
}

impl Gateway {
    /// Its connection to the network.
    pub fn client(&self) -> &Client {
        &self.dispatcher.client
    }

    /// Whom it acts for.
    pub fn cooperative(&self) -> CooperativeId {
        self.dispatcher.cooperative
    }

    /// Takes up the requests that were left unsettled. The current thread becomes its own, and has a [`Press`] if it is shared.
    pub(crate) async fn open(
        settings: Settings,
        Stores { metrics, request_store, unsettled }: Stores,
        client: Client,
        press: Option<Press>,
        neighbours: Neighbours,
    ) -> Result<Self, Error> {
        let (data, Settings { folder, cooperative, limits, names, .. }) =
            (settings.data(), settings);
        let tokens = Tokens::open(&folder)?;
        let (dispatcher, work) = Dispatcher::open(Parts {
            cooperative,
            unsettled,
            client,
            clock: Box::new(TokioClock::default()),
            request_store: request_store.clone(),
            metrics: metrics.clone(),
        })?;
        let (readiness, work) = (Readiness::default(), Mutex::new(Some(work.boxed())));
        let gateway = Self {
            knowledge: dispatcher.client.remembered().into(),
            register: Register::new(&dispatcher, &data.join("register")),
            webhook: Webhook::new(&folder, dispatcher.client.clone(), cooperative, names.clone()),
            threads: Threads::new(Some(dispatcher.clone()), press),
            dispatcher,
            data,
            names,
            metrics,
            readiness,
            batch_places: BatchPlaces::default(),
            tokens,
            neighbours,
            disk_fault: Mutex::default(),
            request_store,
            work,
            limits,
        };
        gateway.known().entries.cache.open().await?;
        Ok(gateway)
    }

    /// The tokens that it accepts.
    pub fn tokens(&self) -> &Tokens {
        &self.tokens
    }

    /// The shard on which its cooperative lives now.
    pub(crate) fn shard(&self) -> ShardId {
        self.dispatcher.shard()
    }

    /// Returns what to [serve](crate::serve), and the work that its own thread must do. That goes on whatever
    /// becomes of its disk, and its tasks end with the runtime.
    pub fn start(self) -> (Tenant, impl Future<Output = Error>) {
        let gateway = Arc::new(self);
        (Tenant::of(&gateway), gateway.work())
    }

    async fn work(self: Arc<Self>) -> Error {
        // Tasks of their own, so that their frequent wake-ups do not poll all that is below.
        let work = tokio::spawn(self.work.lock().take().expect("a gateway starts once"));
        let follower = self.clone();
        self.threads.keep_running("entries", async move { follower.follow_entries().await });
        tokio::select! {
            never = self.watch_disk() => match never {},
            () = self.threads.panic() => {}
            _ = work => {}
        }
        Error::Stopped
    }

    /// This runs on the thread that pays, so all that touches a file is done on another.
    async fn watch_disk(&self) -> Infallible {
        loop {
            let mut sweep = pin!(async {
                self.webhook.reload(&self.threads).await;
                self.sweep().await
            });
            let swept = match timeout(DISK_PATIENCE, &mut sweep).await {
                Ok(swept) => swept,
                Err(_) => {
                    self.note_disk(Some(Refusal::DiskSilent.to_string()));
                    sweep.await
                }
            };
            self.note_disk(swept.err().map(|error| error.to_string()));
            sleep(SWEEP_INTERVAL).await;
        }
    }

    fn note_disk(&self, fault: Option<String>) {
        if mem::replace(&mut *self.disk_fault.lock(), fault.clone()) != fault {
            match fault {
                Some(error) => {
                    tracing::error!(error, "not ready, since it cannot count on its disk")
                }
                None => tracing::info!("it can count on its disk again"),
            }
        }
    }

    /// Opens the request store again if it has failed, and measures it.
    async fn sweep(&self) -> Result<(), Error> {
        let Self { request_store, dispatcher, .. } = self;
        if !has_room(&request_store.path).await {
            return Err(Error::DiskFull);
        }
        if !request_store.is_open() {
            dispatcher.resume(request_store.open(dispatcher.network()).await?).await;
        }
        let bytes = request_store.disk_bytes().await?;
        self.metrics.disk_bytes.set(bytes as i64);
        dispatcher.is_full.store(bytes > self.limits.disk_bytes, Relaxed);
        dispatcher.client.keeping_fault().map_or(Ok(()), |fault| Err(Error::Unkept(fault)))
    }
}
