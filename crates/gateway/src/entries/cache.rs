//! The gateway's copies of entries: the latest in memory, and many more on disk.
//!
//! Nothing here is ever the only copy, so no write is synced. A store that cannot be opened, or is
//! another's, is deleted, and an entry that cannot be read counts as not kept.

use std::{collections::VecDeque, fs, ops::Range, path::Path, sync::Arc};

use fjall::Snapshot;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use rangemap::RangeSet;
use tallyport_client::Copies;
use tallyport_protocol::{CooperativeId, Digest, Entry};

use crate::{
    Error,
    store::{Keeping, Store, Table, Transaction},
};

/// How many of the follower's entries stay in memory. They take about 2 MB.
pub const RECENT_ENTRIES: usize = 8_192;

/// The most entries saved or forgotten in one write. Each takes about 1 KB of memory meanwhile, and
/// a large write spent most of its time on page faults.
const WRITE_ENTRIES: usize = 256;

/// The network and the cooperative whose entries these are.
type Owner = (Digest, CooperativeId);

/// The one key of [`Disk::contents`].
const CONTENTS: &str = "contents";

/// Clones share it. Only one task may save and forget.
#[derive(Clone)]
pub struct Cache(Arc<Disk>, Arc<Mutex<Recent>>);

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
    /// The owner, and `held` as a list.
    contents: Table<(Owner, Vec<Range<u64>>)>,
    /// The cursors between which every entry is here.
    held: Mutex<RangeSet<u64>>,
}

impl Cache {
    pub async fn open(path: &Path, owner: Owner, commit_seconds: Histogram) -> Result<Self, Error> {
        let disk = match Disk::open(path, owner, commit_seconds.clone()).await {
            Err(error @ (Error::Foreign(_) | Error::Store(_) | Error::Damaged(_))) => {
                tracing::warn!(%error, "the cache of entries will be filled again");
                fs::remove_dir_all(path).map_err(|cause| Error::file(path, cause))?;
                Disk::open(path, owner, commit_seconds).await?
            }
            opened => opened?,
        };
        Ok(Self(disk, Arc::default()))
    }

    /// Keeps new entries in memory.
    pub fn note(&self, entries: Vec<Entry>) {
        let mut recent = self.1.lock();
        entries.into_iter().for_each(|entry| recent.put(entry));
    }

    /// The stretches between these cursors that are not on disk, in order.
    pub fn gaps(&self, cursors: Range<u64>) -> Vec<Range<u64>> {
        self.0.held.lock().gaps(&cursors).collect()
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
        let mut held = self.0.held.lock().clone();
        held.insert(first.number - 1..last.number);
        self.change(held, move |disk, transaction| {
            for entry in &entries {
                disk.entries.put(transaction, entry.number.to_be_bytes(), entry);
                let place = place(entry.account.member, entry.number);
                disk.accounts.put(transaction, place, &entry.number);
            }
            Ok(())
        })
        .await
    }

    /// Removes from the disk the entries up to a cursor.
    pub async fn forget(&self, until: u64) -> Result<(), Error> {
        loop {
            let mut held = self.0.held.lock().clone();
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
        let (disk, list) = (self.0.clone(), held.iter().cloned().collect());
        let write = move |transaction: &mut Transaction| {
            disk.contents.put(transaction, CONTENTS, &(disk.owner, list));
            change(&disk, transaction)
        };
        self.0.store.write(Keeping::Unsynced, write).await?;
        *self.0.held.lock() = held;
        Ok(())
    }

    async fn read(
        &self,
        question: impl FnOnce(&Disk, &Snapshot) -> Result<Vec<Entry>, Error> + Send + 'static,
    ) -> Vec<Entry> {
        let disk = self.0.clone();
        let entries = self.0.store.read(move |view| question(&disk, view)).await;
        entries
            .inspect_err(|error| tracing::warn!(%error, "cannot read cached entries"))
            .unwrap_or_default()
    }
}

impl Copies for Cache {
    async fn consecutive(&self, after: u64, until: u64) -> Vec<Entry> {
        let recent = self.1.lock().consecutive(after, until);
        if !recent.is_empty() || !self.0.held.lock().contains(&after) {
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

    async fn of_member(&self, member: u32, after: u64, limit: usize) -> Vec<Entry> {
        let recent = self.1.lock().of_member(member, after, limit);
        let read = move |disk: &Disk, view: &Snapshot| {
            let places = place(member, after + 1)..=place(member, u64::MAX);
            let numbers = disk.accounts.range(view, places).take(limit);
            let entries = numbers.map(|number| disk.entries.get(view, number?.to_be_bytes()));
            entries.filter_map(Result::transpose).collect()
        };
        [self.read(read).await, recent].concat()
    }
}

impl Recent {
    /// An entry that is not the next begins a new run.
    fn put(&mut self, entry: Entry) {
        if self.0.back().is_some_and(|last| last.number + 1 != entry.number) {
            self.0.clear();
        } else if self.0.len() == RECENT_ENTRIES {
            self.0.pop_front();
        }
        self.0.push_back(entry);
    }

    fn consecutive(&self, after: u64, until: u64) -> Vec<Entry> {
        let skipped = self.0.front().and_then(|first| (after + 1).checked_sub(first.number));
        let rest = self.0.iter().skip(skipped.map_or(usize::MAX, |count| count as usize));
        rest.take(until.saturating_sub(after) as usize).cloned().collect()
    }

    fn of_member(&self, member: u32, after: u64, limit: usize) -> Vec<Entry> {
        let is_wanted = |entry: &&Entry| entry.account.member == member && entry.number > after;
        self.0.iter().filter(is_wanted).take(limit).cloned().collect()
    }
}

impl Disk {
    async fn open(path: &Path, owner: Owner, timer: Histogram) -> Result<Arc<Self>, Error> {
        let store = Store::open(path, timer)?;
        let disk = Arc::new(Self {
            entries: store.table("entries")?,
            accounts: store.table("accounts")?,
            contents: store.table("contents")?,
            held: Mutex::default(),
            store,
            owner,
        });
        let reader = disk.clone();
        let contents = disk.store.read(move |view| reader.contents.get(view, CONTENTS)).await?;
        let (found, held) = contents.unwrap_or((owner, Vec::new()));
        if found != owner {
            return Err(Error::Foreign(path.to_owned()));
        }
        disk.held.lock().extend(held);
        Ok(disk)
    }
}

/// The keys of the entries between two cursors.
fn numbers(after: u64, until: u64) -> Range<[u8; 8]> {
    (after + 1).to_be_bytes()..(until + 1).to_be_bytes()
}

fn place(member: u32, number: u64) -> [u8; 12] {
    let mut key = [0; 12];
    key[..4].copy_from_slice(&member.to_be_bytes());
    key[4..].copy_from_slice(&number.to_be_bytes());
    key
}
