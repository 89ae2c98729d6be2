//! A gateway's folder, and its parts put together.

use std::{
    convert::Infallible,
    fs::DirBuilder,
    mem,
    os::unix::fs::DirBuilderExt,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tallyport_client::{Client, Config, Credentials, Remembered, TokioClock, format_mark};
use tallyport_protocol::{CooperativeId, LiveNetwork, SecretKey, ShardId};
use tokio::time::sleep;

use crate::{
    Error, Neighbours, Tenant, Tokens,
    api::{BatchPlaces, Readiness, Register},
    dispatcher::{Dispatcher, MAX_OPEN, Parts},
    floor::Floor,
    knowledge::Knowledge,
    metrics::Metrics,
    request_store::DiskRequestStore,
    store::has_room,
    threads::Threads,
    webhook::Webhook,
};

/// How often the disk is looked at.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// What a gateway starts with.
pub struct Settings {
    /// Where it keeps its tokens and its stores. No other gateway may use it.
    pub folder: PathBuf,
    /// The network.
    pub network: LiveNetwork,
    /// Whom it acts for.
    pub cooperative: CooperativeId,
    /// That cooperative's key.
    pub key: SecretKey,
    /// What it keeps.
    pub limits: Limits,
    /// Those that share its port.
    pub neighbours: Neighbours,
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
    pub(crate) register: Register,
    pub(crate) webhook: Arc<Webhook>,
    pub(crate) shard: ShardId,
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

impl Gateway {
    /// Its connection to the network.
    pub fn client(&self) -> &Client {
        &self.dispatcher.client
    }

    /// Opens or creates its folder, and takes up the requests that were left unsettled. If the disk
    /// is full, that waits until it has room. The current thread becomes its own.
    pub async fn open(settings: Settings) -> Result<Self, Error> {
        let Settings { folder, network, cooperative, key, limits, neighbours } = settings;
        let shard = network.shard_of(cooperative);
        let shard = shard.ok_or(tallyport_client::Error::NoSuchCooperative(cooperative))?;
        let created = DirBuilder::new().recursive(true).mode(0o700).create(&folder);
        created.map_err(|cause| Error::file(&folder, cause))?;
        // All that is synced below rests on the names of these two, which the first start makes.
        folder.ancestors().take(2).for_each(|it| _ = tallyport_durable::sync_folder_of(it));
        let data = folder.join("data");
        format_mark::check(&data).map_err(|cause| Error::file(&data, cause))?;

        let metrics = Arc::new(Metrics::default());
        let (path, owner) = (folder.join("data/requests"), (network.id(), cooperative.0));
        let timer = metrics.commit_seconds("requests");
        let request_store = Arc::new(DiskRequestStore::new(path, owner, timer));
        let unsettled = match request_store.open(&network).await {
            Err(error) if error.is_a_refused_write() => Vec::new(),
            Err(error) if error.is_of_writing() && !has_room(&request_store.path).await => {
                Vec::new()
            }
            unsettled => unsettled?,
        };
        let (floor, seen) = Floor::open(&data, network.clone(), shard)?;
        let tokens = Tokens::open(&folder)?;

        // With a key that has been replaced it waits for the new one, as it would have if it had kept running.
        let was_listed = network.has_signed_with(cooperative, &key.public());
        let cooperatives = [(cooperative, key)].into();
        let credentials = Credentials { cooperatives, auditor: None };
        let config = Config {
            stands_witness: true,
            coalesces_wakeups: true,
            window: limits.pending_requests.min(MAX_OPEN),
            ..Config::kept_by(Arc::new(floor), seen)
        };
        let (dispatcher, work) = Dispatcher::open(Parts {
            cooperative,
            unsettled,
            client: match was_listed {
                true => Client::connect_unlisted(network, credentials, config),
                false => Client::connect(network, credentials, config)?,
            },
            clock: Box::new(TokioClock::default()),
            request_store: request_store.clone(),
            metrics: metrics.clone(),
        })?;
        neighbours.add(dispatcher.client.clone());
        let (readiness, work) = (Readiness::default(), Mutex::new(Some(work.boxed())));
        let gateway = Self {
            knowledge: dispatcher.client.remembered().into(),
            register: Register::new(&dispatcher, &data.join("register")),
            webhook: Webhook::new(&folder, dispatcher.client.clone(), cooperative),
            threads: Threads::new(Some(dispatcher.clone())),
            dispatcher,
            data,
            shard,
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

    /// What a thread that runs only this gateway should call whenever it has nothing to do. It may
    /// block for as long as one block takes.
    pub fn idle_hook(&self) -> impl Fn() + Send + Sync + use<> {
        let dispatcher = Arc::downgrade(&self.dispatcher);
        move || {
            dispatcher.upgrade().into_iter().for_each(|dispatcher| dispatcher.coalesce_wakeups())
        }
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

    async fn watch_disk(&self) -> Infallible {
        loop {
            self.webhook.reload(&self.threads);
            let fault = self.sweep().await.err().map(|error| error.to_string());
            if mem::replace(&mut *self.disk_fault.lock(), fault.clone()) != fault {
                match fault {
                    Some(error) => {
                        tracing::error!(error, "not ready, since it cannot count on its disk")
                    }
                    None => tracing::info!("it can count on its disk again"),
                }
            }
            sleep(SWEEP_INTERVAL).await;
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
        let bytes = request_store.disk_bytes()?;
        self.metrics.disk_bytes.set(bytes as i64);
        dispatcher.is_full.store(bytes > self.limits.disk_bytes, Relaxed);
        dispatcher.client.keeping_fault().map_or(Ok(()), |fault| Err(Error::Unkept(fault)))
    }
}
