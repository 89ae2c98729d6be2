//! The gateway's copies of entries: the latest in memory, and many more on disk.
//!
//! Nothing here is ever the only copy, so no write is synced. A store that cannot be opened, or is
//! another's or of another format, is deleted, and an entry that cannot be read counts as not kept. While the disk is full
//! the store may be closed, and then only the memory has any.
//!
//! The disk's entries are indexed by account, and by their [marks](Mark). An account's links show whether the first index
//! has left an entry out, but nothing shows that of the second. So it shares a table with the list of what the disk holds,
//! and no crash can keep the one without the other.

use std::{
    collections::VecDeque,
    fs,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use fjall::Snapshot;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use rangemap::RangeSet;
use tallyport_client::{Copies, Mark, Order, Step};
use tallyport_protocol::{CooperativeId, Digest, Entry};

use crate::{
    Error,
    store::{Keeping, Slot, Store, Table, Transaction, has_room},
};

/// How many of the follower's entries stay in memory. They take about 2 MB.
pub const RECENT_ENTRIES: usize = 8_192;

/// The format in which the cache encodes entries. Earlier ones had no index of marks, and are fetched again.
const FORMAT: u32 = 4;

/// How many stay while the disk has none of them. The copier would otherwise fetch them again.
const UNSAVED_ENTRIES: usize = 65_536;

/// The most entries saved or forgotten in one write. Each takes about 1 KB of memory meanwhile, and
/// a large write spent most of its time on page faults.
const WRITE_ENTRIES: usize = 256;

/// The network or their shard's last resume, and the cooperative whose entries these are.
pub type Owner = (Digest, CooperativeId);

/// The one key of [`Disk::contents`]. Those of [`Disk::marks`] are longer.
const CONTENTS: &str = "contents";

/// The format of the entries, their owner, and [`Disk::held`] as a list. Format 1 had only the last two, which never decode as this.
type Contents = (u32, Owner, Vec<Range<u64>>);

/// Clones share it. Only one task may save and forget.
#[derive(Clone)]
pub struct Cache(Arc<Parts>);

struct Parts {
    path: PathBuf,
    owner: Owner,
    commit_seconds: Histogram,
    disk: Slot<Disk>,
    recent: Mutex<Recent>,
}

/// The follower's latest entries, which are consecutive.
#[derive(Default)]
struct Recent(VecDeque<Entry>);

struct Disk {
    store: Store,
    owner: Owner,
    /// By number.
    entries: Table<Entry>,
    /// Numbers, by member and then by number.
    accounts: Table<u64>,
    /// Numbers, by the hash of a mark and then by number. It is the same table as `contents`.
    marks: Table<u64>,
    contents: Table<Contents>,
    /// The cursors between which every entry is here.
    held: Mutex<RangeSet<u64>>,
}

impl Cache {
    /// One whose store is not open yet.
    pub fn new(path: &Path, owner: Owner, commit_seconds: Histogram) -> Self {
        let (path, disk, recent) = (path.to_owned(), Slot::empty(), Mutex::default());
        Self(Arc::new(Parts { path, owner, commit_seconds, disk, recent }))
    }

    /// A store that cannot be written is [mended](Self::mend) later.
    pub async fn open(&self) -> Result<(), Error> {
        self.open_disk()
            .await
            .or_else(|error| if error.is_of_writing() { Ok(()) } else { Err(error) })
    }

    /// Opens the store again, if it has failed and the disk has room.
    pub async fn mend(&self) -> Result<(), Error> {
        if !has_room(&self.0.path).await {
            return Err(Error::DiskFull);
        }
        if self.0.disk.get().is_ok_and(|disk| !disk.store.has_stopped()) {
            return Ok(());
        }
        self.0.disk.close().await;
        self.open_disk().await
    }

    /// Leaves the store to another cache.
    pub async fn close(&self) {
        self.0.disk.close().await;
    }

    async fn open_disk(&self) -> Result<(), Error> {
        let parts = self.0.clone();
        let opening = async move {
            let Parts { path, owner, commit_seconds, .. } = &*parts;
            let owner = *owner;
            match Disk::open(path, owner, commit_seconds.clone()).await {
                Err(
                    error @ (Error::Foreign(_)
                    | Error::OtherFormat(_)
                    | Error::Store(_)
                    | Error::Damaged(_)),
                ) => {
                    tracing::warn!(%error, "the cache of entries will be filled again");
                    fs::remove_dir_all(path).map_err(|cause| Error::file(path, cause))?;
                    Disk::open(path, owner, commit_seconds.clone()).await
                }
                opened => opened,
            }
        };
        self.0.disk.open(opening).await.map(drop)
    }

    /// The cursors between which every entry is on disk.
    fn held(&self) -> RangeSet<u64> {
        self.0.disk.get().map(|disk| disk.held.lock().clone()).unwrap_or_default()
    }

    /// Keeps new entries in memory.
    pub fn note(&self, entries: Vec<Entry>) {
        let saved = self.held().last().map_or(0, |run| run.end);
        let mut recent = self.0.recent.lock();
        entries.into_iter().for_each(|entry| recent.put(entry, saved));
    }

    /// The stretches between these cursors that are not on disk, in order.
    pub fn gaps(&self, cursors: Range<u64>) -> Vec<Range<u64>> {
        self.held().gaps(&cursors).collect()
    }

    /// Puts consecutive entries on disk.
    pub async fn save(&self, entries: Vec<Entry>) -> Result<(), Error> {
        let mut entries = entries.into_iter();
        while entries.len() > 0 {
            self.save_some(entries.by_ref().take(WRITE_ENTRIES).collect()).await?;
        }
        Ok(())
    }

    async fn save_some(&self, entries: Vec<Entry>) -> Result<(), Error> {
        let Some((first, last)) = entries.first().zip(entries.last()) else { return Ok(()) };
        let mut held = self.held();
        held.insert(first.number - 1..last.number);
        self.change(held, move |disk, transaction| {
            for entry in &entries {
                disk.entries.put(transaction, entry.number.to_be_bytes(), entry);
                let place = place(entry.account.member, entry.number);
                disk.accounts.put(transaction, place, &entry.number);
                for place in marked_places(entry) {
                    disk.marks.put(transaction, place, &entry.number);
                }
            }
            Ok(())
        })
        .await
    }

    /// Removes from the disk the entries up to a cursor.
    pub async fn forget(&self, until: u64) -> Result<(), Error> {
        loop {
            let mut held = self.held();
            let Some(after) = held.first().map(|run| run.start).filter(|&after| after < until)
            else {
                return Ok(());
            };
            let end = until.min(after + WRITE_ENTRIES as u64);
            held.remove(after..end);
            let remove = move |disk: &Disk, transaction: &mut Transaction| {
                let entries = disk.entries.range(transaction, numbers(after, end));
                for entry in entries.collect::<Result<Vec<_>, _>>()? {
                    disk.entries.remove(transaction, entry.number.to_be_bytes());
                    disk.accounts.remove(transaction, place(entry.account.member, entry.number));
                    marked_places(&entry).for_each(|place| disk.marks.remove(transaction, place));
                }
                Ok(())
            };
            self.change(held, remove).await?;
        }
    }

    /// Makes a change, after which the disk has the entries in `held`.
    async fn change(
        &self,
        held: RangeSet<u64>,
        change: impl FnOnce(&Disk, &mut Transaction) -> Result<(), Error> + Send + 'static,
    ) -> Result<(), Error> {
        let open = self.0.disk.get()?;
        let (disk, list) = (open.clone(), held.iter().cloned().collect());
        let write = move |transaction: &mut Transaction| {
            disk.contents.put(transaction, CONTENTS, &(FORMAT, disk.owner, list));
            change(&disk, transaction)
        };
        open.store.write(write).await?;
        *open.held.lock() = held;
        Ok(())
    }

    async fn read<T: Default + Send + 'static>(
        &self,
        question: impl FnOnce(&Disk, &Snapshot) -> Result<T, Error> + Send + 'static,
    ) -> T {
        let Ok(open) = self.0.disk.get() else { return T::default() };
        let disk = open.clone();
        let entries = open.store.read(move |view| question(&disk, view)).await;
        entries
            .inspect_err(|error| tracing::warn!(%error, "cannot read cached entries"))
            .unwrap_or_default()
    }
}

impl Copies for Cache {
    async fn consecutive(&self, after: u64, until: u64) -> Vec<Entry> {
        let recent = self.0.recent.lock().consecutive(after, until);
        if !recent.is_empty() || !self.held().contains(&after) {
            return recent;
        }
        let read = move |disk: &Disk, view: &Snapshot| {
            let entries = disk.entries.range(view, numbers(after, until)).zip(after + 1..);
            let run = entries
                .take_while(|(entry, due)| !entry.as_ref().is_ok_and(|it| it.number != *due));
            run.map(|(entry, _)| entry).collect()
        };
        self.read(read).await
    }

    async fn of_member(&self, member: u64, after: u64, limit: usize) -> Vec<Entry> {
        let recent = self.0.recent.lock().of_member(member, after, limit);
        let read = move |disk: &Disk, view: &Snapshot| {
            let places = place(member, after + 1)..=place(member, u64::MAX);
            let numbers = disk.accounts.range(view, places).take(limit);
            let entries = numbers.map(|number| disk.entries.get(view, number?.to_be_bytes()));
            entries.filter_map(Result::transpose).collect()
        };
        [self.read(read).await, recent].concat()
    }

    async fn marked(
        &self,
        mark: &Mark,
        cursors: Range<u64>,
        order: Order,
        limit: usize,
    ) -> Option<Step> {
        let hash = hash(mark);
        self.read(move |disk, view| disk.marked(view, hash, cursors, order, limit)).await
    }
}

impl Recent {
    /// An entry that is not the next begins a new run. `saved` is the latest on disk.
    fn put(&mut self, entry: Entry, saved: u64) {
        if self.0.back().is_some_and(|last| last.number + 1 != entry.number) {
            self.0.clear();
        }
        let most =
            |oldest: &Entry| if oldest.number <= saved { RECENT_ENTRIES } else { UNSAVED_ENTRIES };
        while self.0.front().is_some_and(|oldest| self.0.len() >= most(oldest)) {
            self.0.pop_front();
        }
        self.0.push_back(entry);
    }

    fn consecutive(&self, after: u64, until: u64) -> Vec<Entry> {
        let skipped = self.0.front().and_then(|first| (after + 1).checked_sub(first.number));
        let rest = self.0.iter().skip(skipped.map_or(usize::MAX, |count| count as usize));
        rest.take(until.saturating_sub(after) as usize).cloned().collect()
    }

    fn of_member(&self, member: u64, after: u64, limit: usize) -> Vec<Entry> {
        let is_wanted = |entry: &&Entry| entry.account.member == member && entry.number > after;
        self.0.iter().filter(is_wanted).take(limit).cloned().collect()
    }
}

impl Disk {
    async fn open(path: &Path, owner: Owner, timer: Histogram) -> Result<Self, Error> {
        let store = Store::open(path, Keeping::Unsynced, timer)?;
        let contents = store.table("contents")?;
        let reader = store.table::<Contents>("contents")?;
        let found = store.read(move |view| reader.get(view, CONTENTS)).await?;
        let (format, found, held) = found.unwrap_or((FORMAT, owner, Vec::new()));
        if format != FORMAT {
            return Err(Error::OtherFormat(path.to_owned()));
        } else if found != owner {
            return Err(Error::Foreign(path.to_owned()));
        }
        Ok(Self {
            entries: store.table("entries")?,
            accounts: store.table("accounts")?,
            marks: store.table("contents")?,
            contents,
            held: Mutex::new(held.into_iter().collect()),
            store,
            owner,
        })
    }

    /// It goes by what this very view holds, which the copier may have changed since.
    fn marked(
        &self,
        view: &Snapshot,
        hash: u64,
        cursors: Range<u64>,
        order: Order,
        limit: usize,
    ) -> Result<Option<Step>, Error> {
        let is_forward = order == Order::OldestFirst;
        let first = if is_forward { cursors.start } else { cursors.end - 1 };
        let held = self.contents.get(view, CONTENTS)?.map(|(.., held)| held).unwrap_or_default();
        let Some(run) = held.iter().find(|run| run.contains(&first)) else { return Ok(None) };
        let (after, until) = (run.start.max(cursors.start), run.end.min(cursors.end));
        let numbers = self.marks.range(view, place(hash, after + 1)..=place(hash, until));
        let numbers: Vec<u64> = match order {
            Order::OldestFirst => numbers.take(limit).collect::<Result<_, _>>()?,
            Order::NewestFirst => numbers.rev().take(limit).collect::<Result<_, _>>()?,
        };
        let reached = match numbers.last().filter(|_| numbers.len() == limit) {
            Some(last) => last - u64::from(!is_forward),
            None if is_forward => until,
            None => after,
        };
        let entries = numbers.iter().map(|number| self.entries.get(view, number.to_be_bytes()));
        let entries: Option<Vec<Entry>> = entries.collect::<Result<_, _>>()?;
        Ok(entries.map(|entries| Step { entries, reached }))
    }
}

/// The keys of the entries between two cursors.
fn numbers(after: u64, until: u64) -> Range<[u8; 8]> {
    (after + 1).to_be_bytes()..(until + 1).to_be_bytes()
}

/// Two marks may have one hash, so the reader checks each entry that it is given.
fn hash(mark: &Mark) -> u64 {
    let bytes = match mark {
        Mark::EndToEnd(id) => id.as_bytes(),
        Mark::ReturnOf(alias) => &alias.0,
    };
    u64::from_be_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("it has 32 bytes"))
}

fn marked_places(entry: &Entry) -> impl Iterator<Item = [u8; 16]> {
    Mark::all_of(entry).map(|mark| place(hash(&mark), entry.number))
}

/// An entry's key in an index, under a member or a mark's hash.
fn place(subject: u64, number: u64) -> [u8; 16] {
    let mut key = [0; 16];
    key[..8].copy_from_slice(&subject.to_be_bytes());
    key[8..].copy_from_slice(&number.to_be_bytes());
    key
}
