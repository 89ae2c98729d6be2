//! **No answer leaves a client before what it has seen is kept.**
//!
//! Whoever tells of a commit must be able to defend it after a power cut: to refuse an older read, and
//! to show its header to replicas that have lost it. So every answer [waits](Keepings::kept) for the client's
//! [`Keeper`], and no route of a gateway, a command or the console has to think of that.
//!
//! Each keeper has one write under way at a time, which serves all the answers that came during the last. Nothing is
//! written while no answer waits, or for an answer that brings nothing new.
//!
//! A disk that fails or hangs holds no answer back. The replicas have the commit either way, and a payer
//! who is not told of it is worse off. The client then reports the [fault](crate::Client::keeping_fault), and keeps trying.

use std::{
    fmt::Debug,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::{BoxFuture, join_all};
use tallyport_protocol::{CooperativeId, Header, LiveNetwork};
use tokio::sync::{mpsc, watch};

use crate::{Clock, Config, Heights, Seen, core::Sightings};

/// A write that has taken this long holds no answer back. It leaves half of the promised time.
const PATIENCE: Duration = Duration::from_secs(5);

/// The pause before a write that has failed is tried again unasked.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Where a client keeps what it has seen, for [the next](crate::Config::heights).
pub trait Keeper: Debug + Send + Sync {
    /// Makes this durable, together with the network's amendments, or says why it could not.
    fn keep(self: Arc<Self>, seen: Seen) -> BoxFuture<'static, Result<(), String>>;

    /// Blocks the thread until the write that is under way has woken its task, or for this long. It may return sooner.
    fn block_for(&self, _patience: Duration) {}

    /// Whether it keeps only the shards of the client's cooperatives.
    fn keeps_only_homes(&self) -> bool {
        false
    }
}

/// A client's keepers, as one handle sees them.
#[derive(Clone)]
pub(crate) struct Keepings {
    all: Arc<[Keeping]>,
    /// The handle's cooperative, if it is only for one.
    only: Option<CooperativeId>,
}

/// The answers' side of one keeper.
struct Keeping {
    owner: Option<CooperativeId>,
    source: Source,
    keeper: Arc<dyn Keeper>,
    bell: mpsc::Sender<()>,
    written: watch::Receiver<Written>,
    waiting: AtomicUsize,
}

/// The keeper's side.
pub(crate) struct Writer {
    source: Source,
    keeper: Arc<dyn Keeper>,
    bell: mpsc::Receiver<()>,
    written: watch::Sender<Written>,
}

#[derive(Clone)]
struct Source {
    sightings: Sightings,
    network: LiveNetwork,
    only_homes: bool,
}

/// The last write.
#[derive(Default)]
struct Written {
    version: u64,
    heights: Heights,
    fault: Option<String>,
    hangs: bool,
}

/// Counts an answer that waits, until it is dropped.
struct Waiting<'a>(&'a AtomicUsize);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}

impl Source {
    /// It grows whenever there is something new to keep.
    fn version(&self) -> u64 {
        let changes = self.network.epoch() + self.network.rekeys().count();
        self.sightings.changes(self.only_homes) + u64::from(changes)
    }
}

impl Keepings {
    pub fn new(
        config: &Config,
        sightings: &Sightings,
        network: &LiveNetwork,
    ) -> (Self, Vec<Writer>) {
        let own = config.own_keepers.iter().map(|(&id, keeper)| (Some(id), keeper));
        let keepers = config.keeper.iter().map(|it| (None, it)).chain(own);
        let (all, writers): (Vec<_>, _) = keepers
            .map(|(owner, it)| Keeping::new(owner, it.clone(), sightings.clone(), network.clone()))
            .unzip();
        (Self { all: all.into(), only: None }, writers)
    }

    pub fn only_for(&self, cooperative: CooperativeId) -> Self {
        Self { all: self.all.clone(), only: Some(cooperative) }
    }

    fn own(&self) -> impl Iterator<Item = &Keeping> {
        self.all
            .iter()
            .filter(|it| it.owner.zip(self.only).is_none_or(|(owner, only)| owner == only))
    }

    /// Resolves once all that has been seen so far is kept.
    pub async fn kept(&self) {
        join_all(self.own().map(Keeping::kept)).await;
    }

    /// Whether a block may be told of without waiting. If not, it soon may.
    pub fn covers(&self, header: &Header) -> bool {
        self.own().filter(|it| !it.covers(header)).count() == 0
    }

    /// Whether an answer of any handle waits, or has yet to learn that it need not.
    pub fn is_awaited(&self) -> bool {
        self.all.iter().any(|it| it.waiting.load(SeqCst) > 0)
    }

    /// See [`Keeper::block_for`].
    pub fn block_for(&self, patience: Duration) {
        let awaited = self.all.iter().find(|it| it.waiting.load(SeqCst) > 0);
        awaited.into_iter().for_each(|it| it.keeper.block_for(patience));
    }

    pub fn fault(&self) -> Option<String> {
        self.own().find_map(|it| it.written.borrow().fault.clone())
    }
}

impl Keeping {
    fn new(
        owner: Option<CooperativeId>,
        keeper: Arc<dyn Keeper>,
        sightings: Sightings,
        network: LiveNetwork,
    ) -> (Self, Writer) {
        let source = Source { sightings, network, only_homes: keeper.keeps_only_homes() };
        let ((ring, rung), (writing, written)) =
            (mpsc::channel(1), watch::channel(Written::default()));
        let writer =
            Writer { source: source.clone(), keeper: keeper.clone(), bell: rung, written: writing };
        (Self { owner, source, keeper, bell: ring, written, waiting: 0.into() }, writer)
    }

    async fn kept(&self) {
        let version = self.source.version();
        let is_done = |it: &Written| it.version >= version || it.hangs;
        if !is_done(&self.written.borrow()) {
            self.waiting.fetch_add(1, SeqCst);
            let _waiting = Waiting(&self.waiting);
            _ = self.bell.try_send(());
            _ = self.written.clone().wait_for(is_done).await;
        }
    }

    fn covers(&self, header: &Header) -> bool {
        let written = self.written.borrow();
        let is_covered = written.heights.get(header.shard) >= header.height || written.hangs;
        if !is_covered {
            _ = self.bell.try_send(());
        }
        is_covered
    }
}

impl Writer {
    /// Ends when no answer can come any more.
    pub async fn run(mut self, clock: &dyn Clock) {
        loop {
            let has_failed = self.written.borrow().fault.is_some();
            tokio::select! {
                biased;
                rung = self.bell.recv() => if rung.is_none() { return },
                () = clock.sleep_until(clock.elapsed() + RETRY_PAUSE), if has_failed => {}
            }
            let version = self.source.version();
            if has_failed || version > self.written.borrow().version {
                self.write(version, clock).await;
            }
        }
    }

    async fn write(&self, version: u64, clock: &dyn Clock) {
        let seen = self.source.sightings.seen(self.source.only_homes);
        let (heights, mut writing) = (seen.heights.clone(), self.keeper.clone().keep(seen));
        let result = tokio::select! {
            biased;
            result = &mut writing => result,
            () = clock.sleep_until(clock.elapsed() + PATIENCE) => {
                let fault = format!("a write has taken over {} s", PATIENCE.as_secs());
                self.written.send_modify(|it| (it.fault, it.hangs) = (Some(fault), true));
                writing.await
            }
        };
        self.written.send_replace(Written { version, heights, fault: result.err(), hangs: false });
    }
}
