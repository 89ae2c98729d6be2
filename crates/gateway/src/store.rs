//! Ordered tables on disk, with one writer that commits in groups.
//!
//! A write is a function. The writer's thread runs those that are waiting one after another in one
//! transaction, syncs it if the store is [durable](Keeping::Durable), and only then answers them.
//! So each is atomic and sees all before it, and one sync serves however many arrived during the last.
//!
//! The first failure stops the writer: after a failed sync, nobody knows what is on disk. The store's
//! owner keeps it in a [`Slot`], and opens it afresh once the disk [has room](has_room).

use std::{
    collections::HashMap, iter, marker::PhantomData, ops::RangeBounds, path::Path, sync::Arc,
    thread, time::Instant,
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use fjall::{
    AbstractTree, CompressionType, KeyspaceCreateOptions, PersistMode, Readable,
    SingleWriterTxDatabase, SingleWriterTxKeyspace, Snapshot, config::CompressionPolicy,
};
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use tallyport_protocol::{decode, encode};
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot},
    task::spawn_blocking,
};

use crate::{Error, journal};

/// The most writes that wait, and so the most in a group. Further writers wait for a place.
const QUEUED_WRITES: usize = 4_096;

/// What a table gathers in memory before it is written out in order. Syncs wait for that.
const MEMTABLE_BYTES: u64 = 4 << 20;

/// The most journal that is kept beside the open one, and that a start has to replay. `fjall` allows no less.
const JOURNAL_BYTES: u64 = 64 << 20;

/// How many of its tables' files a store keeps open. One process may have hundreds of stores.
const OPEN_FILES: usize = 32;

/// The table of a durable store that takes its padding, and the one key there.
const PADDING: &str = "padding";

/// With less than this free, a disk counts as full.
const LEAST_FREE_BYTES: u64 = 256 << 10;

/// The changes of one group of writes.
pub struct Transaction<'a> {
    changes: fjall::SingleWriterWriteTx<'a>,
    /// In a durable store, the length of the latest value of each key that it changes, by table and key.
    lengths: Option<HashMap<(u64, Vec<u8>), usize>>,
    /// In any other store, the tables that it changes.
    tables: Vec<SingleWriterTxKeyspace>,
}

/// What a table can be read through.
pub trait View {
    fn readable(&self) -> &impl Readable;
}

/// What a store's writes must outlast.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keeping {
    /// A power cut. Each group is [whole sectors](journal), and is synced before the next is written.
    Durable,
    /// Only the process. It costs no sync.
    Unsynced,
}

/// Makes its changes, and returns what to do once they are kept.
type Write = Box<dyn FnOnce(&mut Transaction) -> Result<Reply, Error> + Send>;
type Reply = Box<dyn FnOnce()>;

pub struct Store {
    database: SingleWriterTxDatabase,
    writes: mpsc::Sender<Write>,
    _writer: Writer,
}

/// Dropping it waits for the writer's thread, after which the store's folder is free.
struct Writer(Option<thread::JoinHandle<()>>);

impl Drop for Writer {
    fn drop(&mut self) {
        // A write may own the last handle to its own store.
        let other = self.0.take().filter(|writer| writer.thread().id() != thread::current().id());
        let _ = other.map(thread::JoinHandle::join);
    }
}

impl Store {
    /// Opens or creates a store in a folder of its own, and times its commits in `commit_seconds`.
    pub fn open(path: &Path, keeping: Keeping, commit_seconds: Histogram) -> Result<Self, Error> {
        let open = || open_database(path, keeping);
        let (database, padding) = match keeping {
            Keeping::Durable => {
                let database = journal::recover(path, open)?;
                let padding = open_keyspace(&database, PADDING)?;
                (database, Some(padding))
            }
            Keeping::Unsynced => (open()?, None),
        };
        let (writes, mut queue) = mpsc::channel(QUEUED_WRITES);
        let writer = database.clone();
        let write = move || {
            if let Err(error) =
                commit_groups(&writer, padding.as_ref(), &mut queue, &commit_seconds)
            {
                tracing::error!(%error, "cannot write");
            }
        };
        let spawned = thread::Builder::new().name("store".to_owned()).spawn(write);
        let writer = spawned.map_err(|cause| Error::file(path, cause))?;
        Ok(Self { database, writes, _writer: Writer(Some(writer)) })
    }

    pub fn table<V>(&self, name: &str) -> Result<Table<V>, Error> {
        Ok(Table(open_keyspace(&self.database, name)?, PhantomData))
    }

    /// Runs `change`, and returns its result once that is kept.
    pub async fn write<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Transaction) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (reply, answer) = oneshot::channel();
        let write: Write = Box::new(move |transaction| {
            let result = change(transaction)?;
            Ok(Box::new(move || drop(reply.send(result))))
        });
        self.writes.send(write).await.map_err(|_| Error::Stopped)?;
        answer.await.map_err(|_| Error::Stopped)
    }

    /// Runs `question` on the store as it is now, on a thread that may wait for the disk.
    pub async fn read<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Snapshot) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let snapshot = self.database.read_tx();
        let answer = spawn_blocking(move || question(&snapshot));
        answer.await.map_err(|_| Error::Stopped)?
    }

    pub fn disk_bytes(&self) -> Result<u64, Error> {
        Ok(self.database.disk_space()?)
    }

    /// Whether a write has failed.
    pub fn has_stopped(&self) -> bool {
        self.writes.is_closed()
    }
}

/// Whether the disk that a store is on, or would be on, has room to write. It has, if nobody can say.
pub async fn has_room(store: &Path) -> bool {
    let store = store.to_owned();
    let measure = move || store.ancestors().find_map(|folder| rustix::fs::statvfs(folder).ok());
    let disk = spawn_blocking(measure).await.ok().flatten().filter(|disk| disk.f_blocks > 0);
    disk.is_none_or(|disk| disk.f_bavail.saturating_mul(disk.f_frsize) >= LEAST_FREE_BYTES)
}

/// A store with its tables, or nothing from a failure until the next opening.
pub struct Slot<T>(Mutex<Option<Arc<T>>>);

impl<T: Send + Sync + 'static> Slot<T> {
    pub fn empty() -> Self {
        Self(Mutex::default())
    }

    pub fn get(&self) -> Result<Arc<T>, Error> {
        self.0.lock().clone().ok_or(Error::Stopped)
    }

    /// Runs `opening` on a thread that may wait for the disk, and keeps what it has opened.
    pub async fn open(
        &self,
        opening: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<Arc<T>, Error> {
        let opened = spawn_blocking(|| Handle::current().block_on(opening)).await;
        Ok(self.0.lock().insert(opened.map_err(|_| Error::Stopped)??.into()).clone())
    }

    pub async fn close(&self) {
        let open = self.0.lock().take();
        _ = spawn_blocking(|| drop(open)).await;
    }
}

fn open_database(path: &Path, keeping: Keeping) -> Result<SingleWriterTxDatabase, Error> {
    let builder = SingleWriterTxDatabase::builder(path).max_cached_files(Some(OPEN_FILES));
    let builder = match keeping {
        // Compression would hide how long a write is. With a second worker, no payment waits for a compaction.
        Keeping::Durable => builder.worker_threads(2).journal_compression(CompressionType::None),
        // This store compacts for seconds, and a second worker would spin meanwhile.
        Keeping::Unsynced => builder.worker_threads(1),
    };
    builder.max_journaling_size(JOURNAL_BYTES).open().map_err(|error| match error {
        fjall::Error::Locked => Error::Locked(path.to_owned()),
        error => error.into(),
    })
}

fn open_keyspace(
    database: &SingleWriterTxDatabase,
    name: &str,
) -> Result<SingleWriterTxKeyspace, Error> {
    // Neighbouring receipts share most of their paths, so they compress well.
    let options = || {
        KeyspaceCreateOptions::default()
            .max_memtable_size(MEMTABLE_BYTES)
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
    };
    Ok(database.keyspace(name, options)?)
}

/// Only a durable store has `padding`.
fn commit_groups(
    database: &SingleWriterTxDatabase,
    padding: Option<&SingleWriterTxKeyspace>,
    queue: &mut mpsc::Receiver<Write>,
    commit_seconds: &Histogram,
) -> Result<(), Error> {
    let mode = if padding.is_some() { PersistMode::SyncData } else { PersistMode::Buffer };
    while let Some(first) = queue.blocking_recv() {
        let began = Instant::now();
        let group = iter::once(first).chain(iter::from_fn(|| queue.try_recv().ok()));
        let group = Vec::from_iter(group.take(QUEUED_WRITES));
        let changes = database.write_tx().durability(Some(mode));
        let lengths = padding.map(|_| HashMap::new());
        let mut transaction = Transaction { changes, lengths, tables: Vec::new() };
        let replies = group.into_iter().map(|write| write(&mut transaction));
        let replies: Vec<Reply> = replies.collect::<Result<_, _>>()?;
        let Transaction { mut changes, lengths, tables } = transaction;
        if let Some((padding, lengths)) = padding.zip(lengths) {
            let items = lengths.iter().map(|((_, key), length)| key.len() + length);
            changes.insert(padding, PADDING, journal::padding(items.chain([PADDING.len()])));
        }
        changes.commit()?;
        commit_seconds.observe(began.elapsed().as_secs_f64());
        replies.into_iter().for_each(|reply| reply());
        tables.iter().try_for_each(seal_if_full)?;
    }
    Ok(())
}

/// Hands a table's memory to the worker to be written out, if it is full. With four waiting, writes wait too.
///
/// `fjall` would ask its worker to do this, again after each group. A lone worker that is busy for a thousand
/// groups then finds its queue full, and waits for ever for room in it.
fn seal_if_full(table: &SingleWriterTxKeyspace) -> Result<(), Error> {
    if table.inner().tree.active_memtable().size() > MEMTABLE_BYTES {
        table.inner().rotate_memtable()?;
    }
    Ok(())
}

impl Transaction<'_> {
    fn note(&mut self, table: &SingleWriterTxKeyspace, key: &[u8], length: usize) {
        if let Some(lengths) = &mut self.lengths {
            lengths.insert((table.inner().id(), key.to_vec()), length);
        } else if self.tables.iter().all(|it| it.inner().id() != table.inner().id()) {
            self.tables.push(table.clone());
        }
    }
}

impl View for Transaction<'_> {
    fn readable(&self) -> &impl Readable {
        &self.changes
    }
}

impl View for Snapshot {
    fn readable(&self) -> &impl Readable {
        self
    }
}

/// Values of one type, in the order of their keys' bytes.
pub struct Table<V>(SingleWriterTxKeyspace, PhantomData<fn() -> V>);

impl<V: BorshSerialize + BorshDeserializeBounded> Table<V> {
    pub fn get(&self, view: &impl View, key: impl AsRef<[u8]>) -> Result<Option<V>, Error> {
        Ok(view.readable().get(&self.0, key)?.map(|bytes| decode(&bytes)).transpose()?)
    }

    pub fn range<K: AsRef<[u8]>>(
        &self,
        view: &impl View,
        keys: impl RangeBounds<K>,
    ) -> impl DoubleEndedIterator<Item = Result<V, Error>> {
        view.readable().range(&self.0, keys).map(|found| Ok(decode(&found.value()?)?))
    }

    pub fn put(&self, transaction: &mut Transaction, key: impl AsRef<[u8]>, value: &V) {
        let value = encode(value);
        transaction.note(&self.0, key.as_ref(), value.len());
        transaction.changes.insert(&self.0, key.as_ref(), value);
    }

    pub fn remove(&self, transaction: &mut Transaction, key: impl AsRef<[u8]>) {
        transaction.note(&self.0, key.as_ref(), 0);
        transaction.changes.remove(&self.0, key.as_ref());
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// Each large write keeps the worker busy while thousands of small groups find the table's memory full.
    #[tokio::test]
    async fn many_small_groups_beside_a_busy_worker_are_still_written_out() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path(), Keeping::Unsynced, Histogram::new([])).unwrap();
        let table = Arc::new(store.table::<Vec<u8>>("table").unwrap());
        let mut random = StdRng::seed_from_u64(0);
        for group in 0..60_000_u32 {
            let megabytes = match group % 10_000 {
                0 => 24,
                100 => 5,
                _ => 0,
            };
            let mut values = vec![vec![0; 1 << 16]; megabytes * 16];
            values.iter_mut().for_each(|value| random.fill_bytes(value));
            values.push(vec![0]);
            let table = table.clone();
            let write = store.write(move |transaction| {
                for (index, value) in (0_u32..).zip(&values) {
                    table.put(transaction, encode(&(index, group)), value);
                }
                Ok(())
            });
            write.await.unwrap();
        }
        let began = Instant::now();
        while store.database.write_buffer_size() > 2 * MEMTABLE_BYTES {
            if began.elapsed() > Duration::from_secs(60) {
                // Closing it would wait for the worker.
                std::mem::forget(store);
                panic!("the store's worker has stopped");
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}
