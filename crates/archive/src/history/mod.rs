//! All that one replica knows of its shard's past: in memory, on its disk, and in its archive.
//!
//! ```text
//! final block ─▶ loose ─segment ends─▶ local file ─upload─▶ object store
//!                  ▲                                              │
//!        peers ─backfill◀────────── missing or spoiled ◀─scrub, or any read
//! ```
//!
//! | File | Is about |
//! |---|---|
//! | [`holdings`], [`loose`] | What is where |
//! | [`held`], [`custody`] | What a restart cannot take back, and vouching for it |
//! | [`writer`] | The local disk |
//! | [`upload`] | Putting files in the store, and dropping them once they are verified there |
//! | [`clearing`] | Doing only that, on a disk that is full |
//! | [`backfill`], [`pieces`] | Getting what is nowhere from peers |
//! | [`review`] | Replacing what retired keys have made up |
//! | [`scrub`], [`roll_call`] | Reading the whole archive, slowly, and listing it, to find what it has lost |
//! | [`sources`], [`walk`] | Finding a segment by the catalog, and reading it from the nearest place |
//! | [`roster`], [`bookmarks`] | Not reading or proving one segment again and again |
//! | [`lookup`], [`search`], [`entries`] | Answering clients |
//!
//! **Kept.** A block that was recorded before a [sync](History::sync) is durable on this disk until
//! its whole segment has been read back from the store and found true. It is read back once more just
//! before the file is dropped. Nothing here deletes from the store, or goes by a date in dropping.
//!
//! **Held.** History counts only once it is synced, or has been read and synced in the store. Nothing is vouched
//! for, reported as whole or dropped on the strength of anything less.
//!
//! **Proved.** Whatever comes from the store or from a peer is checked against certificates and the
//! ledger's catalog before it is used. Only the replica's own disk is trusted, behind checksums.
//!
//! **Absent.** Only a replica of an id's home says that it was never decided, once its ledger will never admit the id and it has
//! searched every segment that could hold it. One that cannot read such a segment says nothing. "Too old" is said only of segments that
//! were pruned, and that the catalog dates beyond the retention. A shard cannot know of a credit that it has yet to take, so a client
//! believes "too old" from another shard only once a later header of home shows that this shard is not behind.

mod backfill;
mod bookmarks;
mod clearing;
mod custody;
mod entries;
mod held;
mod holdings;
mod lookup;
mod loose;
mod pieces;
mod review;
mod roll_call;
mod roster;
mod scrub;
mod search;
mod sources;
mod trail;
mod unended;
mod upload;
mod walk;
mod writer;

use std::{
    collections::BTreeMap,
    future::pending,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use futures::channel::{mpsc, oneshot};
use parking_lot::{Mutex, MutexGuard};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tallyport_net::Clock;
use tallyport_protocol::{
    BlockDecisions, Network, ShardId,
    catalog::{Catalog, Filing},
};
use tallyport_store::{Disk, StoreError};
use tokio::sync::Notify;

pub use self::{
    backfill::{Offer, Want, Wants},
    entries::Entries,
    held::Custody,
    holdings::Health,
    lookup::{Lookup, MAX_SEGMENTS_PER_LOOKUP},
    pieces::{Piece, Progress},
    sources::Reach,
    unended::{has_unended, last_unended, prune_unended, unended_blocks},
    writer::read_replaceable,
};
use self::{bookmarks::Bookmarks, holdings::Holdings, sources::Caches};
use crate::{Archive, store::Impatient};

/// What a history is given.
pub struct Setup {
    /// The replica's place in its shard.
    pub index: u8,
    /// Its disk.
    pub disk: Arc<dyn Disk>,
    /// Its archive.
    pub archive: Archive,
    /// Its clock.
    pub clock: Arc<dyn Clock>,
    /// Secret randomness.
    pub seed: [u8; 32],
    /// How much to keep on the disk, when the store has all the rest.
    pub history_bytes: u64,
    /// The most that should wait on the disk for the store.
    pub unarchived_bytes: u64,
    /// How fast the archive is read to find damage.
    pub scrub_bytes_per_s: u64,
}

/// A handle to a replica's history. Nothing is written anywhere unless [`History::keep`] runs.
#[derive(Clone)]
pub struct History(Arc<Shared>);

struct Shared {
    setup: Setup,
    /// The store of `setup`'s archive.
    store: Arc<Impatient>,
    /// Whether the backfill has stopped giving the store a head start.
    is_store_slow: AtomicBool,
    /// When the ledger last moved.
    followed: Mutex<Duration>,
    /// Held while a segment of unusual length is read from the store.
    long_read: tokio::sync::Mutex<()>,
    holdings: Mutex<Holdings>,
    caches: Mutex<Caches>,
    bookmarks: Mutex<Bookmarks>,
    rng: Mutex<ChaCha20Rng>,
    writing: Notify,
    uploading: Notify,
    backfilling: Notify,
    listing: Notify,
    wants: mpsc::UnboundedSender<(u8, Want)>,
    /// The peer that was asked last, and the way to the backfill that waits for it.
    asked: Mutex<Option<(u8, oneshot::Sender<Offer>)>>,
    /// When each peer that has given no answer since was first asked.
    unanswered: Mutex<BTreeMap<u8, Duration>>,
    /// Whether an answer is arriving.
    window: Mutex<tallyport_net::Window>,
}

impl History {
    /// Opens the history that is on the disk, or an empty one. It reads one small file and the names
    /// of the others, and nothing of the store. The caller must pass the [`Wants`] on to its peers.
    pub async fn open(mut setup: Setup) -> Result<(Self, Wants), StoreError> {
        let Setup { archive, clock, .. } = &setup;
        let store = Arc::new(Impatient::new(archive.store().clone(), clock.clone()));
        setup.archive =
            Archive::new(store.clone(), archive.live_network().clone(), archive.shard());
        let (wants, wanted) = mpsc::unbounded();
        let shared = Shared {
            holdings: Mutex::new(writer::recover(&*setup.disk, &*setup.clock).await?),
            followed: Mutex::new(setup.clock.elapsed()),
            long_read: tokio::sync::Mutex::default(),
            caches: Mutex::default(),
            bookmarks: Mutex::default(),
            rng: Mutex::new(ChaCha20Rng::from_seed(setup.seed)),
            writing: Notify::new(),
            uploading: Notify::new(),
            backfilling: Notify::new(),
            listing: Notify::new(),
            asked: Mutex::new(None),
            unanswered: Mutex::default(),
            window: Mutex::new(tallyport_net::Window::new(Duration::ZERO)),
            is_store_slow: AtomicBool::new(false),
            store,
            wants,
            setup,
        };
        Ok((Self(Arc::new(shared)), wanted))
    }

    /// Does all the writing, uploading and repairing, until the disk fails. It may run on any thread.
    pub async fn keep(self) -> StoreError {
        tokio::select! {
            biased;
            error = self.write() => error,
            error = self.salvage() => error,
            never = self.report() => match never {},
            never = self.upload() => match never {},
            never = self.archive_amendments() => match never {},
            never = self.copy_unended() => match never {},
            never = self.backfill() => match never {},
            never = self.search_slow_store() => match never {},
            never = self.scrub() => match never {},
            never = self.call_rolls() => match never {},
        }
    }

    /// Adds a final block that the ledger has just executed, or only its filing if it decided nothing.
    pub fn record(&self, filing: Filing, block: Option<BlockDecisions>) {
        let ends = filing.closing.is_some();
        self.holdings().record(filing, block);
        if ends {
            self.0.writing.notify_one();
        }
    }

    /// Learns how far the ledger has got, and so what is missing. Its blocks must be recorded first.
    pub fn follow(&self, catalog: &Catalog) {
        self.holdings().catalog.clone_from(catalog);
        *self.0.followed.lock() = self.now();
    }

    /// Resolves once all that was recorded before this call is durable, and never if the disk fails.
    /// It writes the whole of the open segment, so call it for each snapshot and not for each block.
    pub fn sync(&self) -> impl Future<Output = ()> + Send + use<> {
        let (synced, waiter) = oneshot::channel();
        self.holdings().syncs.push(synced);
        self.0.writing.notify_one();
        async move {
            if waiter.await.is_err() {
                pending().await
            }
        }
    }

    /// Has all that was recorded so far synced soon, and reports something as missing until then.
    pub fn owe_sync(&self) {
        self.holdings().held.owe();
        self.0.writing.notify_one();
    }

    /// How the archiving is going.
    pub fn health(&self) -> Health {
        self.holdings().health(self.0.setup.unarchived_bytes)
    }

    fn holdings(&self) -> MutexGuard<'_, Holdings> {
        self.0.holdings.lock()
    }

    /// The shard's part of the store.
    pub fn archive(&self) -> &Archive {
        &self.0.setup.archive
    }

    fn network(&self) -> &Network {
        self.archive().network()
    }

    fn shard(&self) -> ShardId {
        self.archive().shard()
    }

    fn rng(&self) -> ChaCha20Rng {
        ChaCha20Rng::from_rng(&mut *self.0.rng.lock())
    }

    fn now(&self) -> Duration {
        self.0.setup.clock.elapsed()
    }

    async fn sleep(&self, duration: Duration) {
        self.0.setup.clock.sleep_until(self.now() + duration).await;
    }
}
