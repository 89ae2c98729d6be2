//! The histories of one shard's replicas, wired to each other, in tokio's paused time.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryFutureExt,
    future::{BoxFuture, ready},
    stream::BoxStream,
};
use parking_lot::Mutex;
use tallyport_archive::{
    Archive, MemoryStore, Reply, Store, StoreFailure,
    history::{Entries, History, Lookup, Offer, Reach, Setup, Want, Wants},
};
use tallyport_net::{Clock, TokioClock};
use tallyport_protocol::{CooperativeId, REPLICAS, RequestKey, catalog::Catalog};
use tallyport_store::MemoryDisk;
use tokio::task::{AbortHandle, JoinHandle};

use crate::books::{Books, SHARD, START_MS};

pub const DAY_MS: u64 = 86_400_000;

pub async fn pass(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

/// A store that counts, and that can be made to fail.
pub struct Watched {
    inner: Arc<dyn Store>,
    pub is_down: AtomicBool,
    /// Whether it says that it has written what it has not.
    pub is_forgetful: AtomicBool,
    /// Whether it fails to sync what it has written, and shows it all the same.
    pub fails_syncs: AtomicBool,
    /// It refuses to write the objects whose names have this in them.
    pub refused: Mutex<Option<&'static str>>,
    /// How long each read takes.
    pub read_ms: AtomicU64,
    pub segment_reads: AtomicU64,
    pub read_bytes: Arc<AtomicU64>,
    pub segments_put: AtomicU64,
}

impl Watched {
    pub fn new(inner: Arc<dyn Store>) -> Arc<Self> {
        let (is_down, is_forgetful, refused, read_ms, segment_reads, read_bytes, segments_put) =
            Default::default();
        Arc::new(Self {
            inner,
            is_down,
            is_forgetful,
            fails_syncs: false.into(),
            refused,
            read_ms,
            segment_reads,
            read_bytes,
            segments_put,
        })
    }

    pub fn in_memory() -> Arc<Self> {
        Self::new(Arc::new(MemoryStore::default()))
    }

    fn unless_down<T: Send + 'static>(&self, reply: Reply<T>) -> Reply<T> {
        if self.is_down.load(Relaxed) {
            ready(Err(StoreFailure::Failed("down".into()))).boxed()
        } else {
            reply
        }
    }
}

impl Store for Watched {
    fn get_range(&self, name: &str, range: Range<u64>) -> Reply<Option<Bytes>> {
        self.segment_reads.fetch_add(name.contains("/segments/").into(), Relaxed);
        let total = self.read_bytes.clone();
        let count = move |read: &Result<Option<Bytes>, _>| {
            read.iter().flatten().for_each(|it| _ = total.fetch_add(it.len() as u64, Relaxed));
        };
        let read = self.inner.get_range(name, range).inspect(count);
        self.unless_down(match self.read_ms.load(Relaxed) {
            0 => read.boxed(),
            read_ms => tokio::time::sleep(Duration::from_millis(read_ms)).then(|()| read).boxed(),
        })
    }

    fn put(&self, name: &str, bytes: Bytes) -> Reply<()> {
        self.segments_put.fetch_add(name.contains("/segments/").into(), Relaxed);
        if self.refused.lock().is_some_and(|part| name.contains(part)) {
            return ready(Err(StoreFailure::Failed("refused".into()))).boxed();
        }
        let is_forgetful = self.is_forgetful.load(Relaxed);
        self.unless_down(if is_forgetful {
            ready(Ok(())).boxed()
        } else {
            let sync = self.sync(name);
            self.inner.put(name, bytes).and_then(|()| sync).boxed()
        })
    }

    fn sync(&self, name: &str) -> Reply<()> {
        if self.fails_syncs.load(Relaxed) {
            return ready(Err(StoreFailure::Failed("I/O error".into()))).boxed();
        }
        self.unless_down(self.inner.sync(name))
    }

    fn delete(&self, name: &str) -> Reply<()> {
        self.unless_down(self.inner.delete(name))
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>> {
        self.inner.list(folder)
    }
}

/// A clock whose date is whatever a test says.
struct Calendar(TokioClock, Arc<AtomicU64>);

impl Clock for Calendar {
    fn unix_ms(&self) -> u64 {
        self.1.load(Relaxed)
    }

    fn elapsed(&self) -> Duration {
        self.0.elapsed()
    }

    fn sleep_until(&self, elapsed: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep_until(elapsed)
    }
}

/// What the replicas share.
#[derive(Default)]
pub struct Wires {
    histories: [Option<History>; REPLICAS],
    catalog: Catalog,
    /// What each does to its offers.
    pub lies: [Option<fn(&mut Offer)>; REPLICAS],
    /// Whether a question need not wait for another peer's answer.
    pub are_parallel: bool,
}

pub struct Rig {
    pub books: Books,
    pub date_ms: Arc<AtomicU64>,
    pub history_bytes: u64,
    pub unarchived_bytes: u64,
    pub scrub_bytes_per_s: u64,
    pub disks: [MemoryDisk; REPLICAS],
    pub stores: [Arc<Watched>; REPLICAS],
    pub wires: Arc<Mutex<Wires>>,
    tasks: [Vec<AbortHandle>; REPLICAS],
}

impl Rig {
    /// So many segments of a few blocks each. Every replica has a store of its own, keeps nothing
    /// that is there, and does not scrub it. None has started.
    pub fn new(segments: u64) -> Self {
        let mut books = Books::new(4 << 10);
        books.fill(segments, 4);
        books.step(2);
        Self::of(books)
    }

    pub fn of(books: Books) -> Self {
        let (stores, date_ms) =
            (std::array::from_fn(|_| Watched::in_memory()), Arc::new(START_MS.into()));
        let (disks, wires, tasks) = Default::default();
        Self {
            books,
            date_ms,
            history_bytes: 0,
            unarchived_bytes: 1 << 30,
            scrub_bytes_per_s: 0,
            disks,
            stores,
            wires,
            tasks,
        }
    }

    pub fn keeping(self, history_bytes: u64) -> Self {
        Self { history_bytes, ..self }
    }

    /// Starts these replicas, gives them every block, and lets them settle while their shard is idle, and not stalled.
    pub async fn run(mut self, replicas: Range<usize>) -> Self {
        for index in replicas.clone() {
            self.start(index).await;
            self.record(index, 0..self.books.blocks.len());
        }
        for _ in 0..10 {
            pass(1).await;
            replicas.clone().for_each(|index| self.record(index, 0..0));
        }
        self
    }

    pub fn kill(&mut self, index: usize) {
        self.tasks[index].drain(..).for_each(|task| task.abort());
        self.wires.lock().histories[index] = None;
    }

    /// Starts a replica, or kills it and starts it again.
    pub async fn start(&mut self, index: usize) {
        self.tasks[index].drain(..).for_each(|task| task.abort());
        self.disks[index] = self.disks[index].crash();
        let setup = Setup {
            index: index as u8,
            disk: Arc::new(self.disks[index].clone()),
            archive: self.archive(index),
            clock: Arc::new(Calendar(TokioClock::default(), self.date_ms.clone())),
            seed: [index as u8; 32],
            history_bytes: self.history_bytes,
            unarchived_bytes: self.unarchived_bytes,
            scrub_bytes_per_s: self.scrub_bytes_per_s,
        };
        let (history, wants) = History::open(setup).await.unwrap();
        let carrying = tokio::spawn(carry(self.wires.clone(), history.clone(), wants));
        self.tasks[index] =
            vec![carrying.abort_handle(), tokio::spawn(history.clone().keep()).abort_handle()];
        self.wires.lock().histories[index] = Some(history);
    }

    /// Gives a replica some blocks, by their places, and has it jump to the last of all.
    pub fn record(&self, index: usize, places: Range<usize>) {
        let history = self.history(index);
        for (filing, block) in &self.books.blocks[places] {
            history.record(filing.clone(), (!block.decisions.is_empty()).then(|| block.clone()));
        }
        history.follow(self.catalog());
        self.wires.lock().catalog = self.catalog().clone();
    }

    /// Whether a replica's history has given up, which it does only for its disk.
    pub fn has_stopped(&self, index: usize) -> bool {
        self.tasks[index].iter().any(AbortHandle::is_finished)
    }

    pub fn catalog(&self) -> &Catalog {
        self.books.ledgers[0].catalog()
    }

    pub fn history(&self, index: usize) -> History {
        self.wires.lock().histories[index].clone().unwrap()
    }

    pub fn archive(&self, index: usize) -> Archive {
        Archive::new(self.stores[index].clone(), self.books.network.clone(), SHARD)
    }

    /// How many segments a replica has on its disk.
    pub fn files(&self, index: usize) -> u64 {
        self.disks[index].files().iter().filter(|(name, _)| name.starts_with("history-0")).count()
            as u64
    }

    /// The first id that a segment has.
    pub fn key_in(&self, segment: u64) -> RequestKey {
        self.books.blocks_of(segment)[0].decisions[0].key
    }

    pub async fn look_up(&self, index: usize, key: RequestKey) -> Lookup {
        self.history(index).look_up(self.catalog(), vec![key], Reach::Store).await
    }

    pub async fn entries(
        &self,
        index: usize,
        whose: CooperativeId,
        numbers: Range<u64>,
    ) -> Entries {
        self.history(index).entries(self.catalog(), whose, numbers, Reach::Store).await
    }

    /// Checks that a replica proves every decision, request and entry.
    pub async fn assert_whole(&self, index: usize) {
        for (_, block) in &self.books.blocks {
            let keys = block.decisions.iter().map(|decision| decision.key).collect();
            let Lookup { found, requests, .. } =
                self.history(index).look_up(self.catalog(), keys, Reach::Store).await;
            let proofs = found.iter().flat_map(|(finality, proofs)| {
                proofs.iter().filter(|proof| proof.check(finality.header()).is_ok())
            });
            assert_eq!(Vec::from_iter(proofs.map(|proof| proof.decision)), block.decisions);
            assert_eq!(requests, block.requests);
        }
        for &whose in self.books.network.residents(SHARD) {
            let (mut next, end) = (1, self.books.ledgers[0].entry_count(whose).unwrap() + 1);
            while next < end {
                let entries = self.entries(index, whose, next..end).await;
                let Entries::Proved(proofs) = entries else { panic!("{next}: {entries:?}") };
                for proof in proofs {
                    assert_eq!(
                        (proof.check(), proof.extract.series.cooperative(), proof.extract.first),
                        (Ok(()), whose, next)
                    );
                    next += proof.extract.lines.len() as u64;
                }
            }
        }
    }

    /// Checks that a replica's store has every segment that has ended.
    pub async fn assert_archived(&self, index: usize) {
        for number in 0..self.catalog().open_segment() {
            let segment = self.archive(index).get(number).await.unwrap();
            assert!(segment.bytes() == self.books.segment(number).bytes(), "segment {number}");
        }
    }
}

/// Takes one history's questions to its peers, and brings their answers.
async fn carry(wires: Arc<Mutex<Wires>>, asker: History, mut wants: Wants) {
    let mut answering = BTreeMap::<u8, JoinHandle<()>>::new();
    while let Some((peer, want)) = wants.next().await {
        let (history, catalog, lie) = {
            let Wires { histories, catalog, lies, .. } = &*wires.lock();
            (histories[usize::from(peer)].clone(), catalog.clone(), lies[usize::from(peer)])
        };
        let Some(history) = history else { continue };
        let (asker, is_prompt) = (asker.clone(), want == Want::Archived);
        let answer = async move {
            let mut offer = history.offer(&catalog, want).await;
            lie.into_iter().for_each(|lie| lie(&mut offer));
            asker.heard(peer, offer);
        };
        if is_prompt || !wires.lock().are_parallel {
            answer.await;
        } else if answering.get(&peer).is_none_or(JoinHandle::is_finished) {
            answering.insert(peer, tokio::spawn(answer));
        }
    }
}
