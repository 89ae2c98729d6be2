//! The archive: the cooperative's entries, copied from the network's feed as they are certified.
//!
//! Replicas keep entries for a short while and by number alone. The archive keeps them for the
//! retention period and by account too, and however many callers read it, the network serves one feed.
//!
//! If the gateway was away for so long that the network has dropped entries, the archive has a
//! [`Gap`]. No page reaches across one, so a reader is always told.

use std::{convert::Infallible, path::Path, sync::Arc, time::Duration};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use fjall::Readable;
use prometheus_client::metrics::histogram::Histogram;
use tallyport_client::{self as client, Client};
use tallyport_protocol::{AccountId, CooperativeId};
use tokio::{sync::watch, time::sleep};

use crate::{
    Error,
    entry::Entry,
    store::{Store, Table, Transaction},
};

/// The most entries forgotten in one write.
const FORGOTTEN_AT_ONCE: usize = 1_024;

/// The pause before a shard that gave no answer is asked again.
const FOLLOW_PAUSE: Duration = Duration::from_secs(1);

/// The number of the last entry that was copied, or that is known to be lost.
const HEAD: &str = "head";
/// The height and the time of the last entry's block.
const HEIGHT: &str = "height";
const TIME_MS: &str = "time";

pub struct Archive {
    pub store: Store,
    tables: Arc<Tables>,
    head: watch::Sender<u64>,
}

struct Tables {
    /// By number.
    entries: Table<Entry>,
    /// Numbers, by member and then by number.
    statements: Table<u64>,
    /// By where they end.
    gaps: Table<Gap>,
    marks: Table<u64>,
}

/// The entries from `after + 1` to `until` are not in the archive.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Gap {
    pub after: u64,
    pub until: u64,
}

/// Which entries to read.
#[derive(Clone, Copy)]
pub struct Selection {
    /// One account's, or else all.
    pub account: Option<AccountId>,
    /// Those after this cursor, or else from the oldest that is kept.
    pub after: Option<u64>,
    pub limit: usize,
}

pub struct Page {
    pub entries: Vec<Entry>,
    /// The page has every selected entry up to this cursor.
    pub next: u64,
    pub has_more: bool,
    /// The first gap beyond it.
    pub gap_ahead: Option<Gap>,
}

impl Archive {
    pub async fn open(path: &Path, commit_seconds: Histogram) -> Result<Self, Error> {
        let store = Store::open(path, commit_seconds)?;
        let tables = Arc::new(Tables {
            entries: store.table("entries")?,
            statements: store.table("statements")?,
            gaps: store.table("gaps")?,
            marks: store.table("marks")?,
        });
        let archive = Self { store, tables, head: watch::Sender::new(0) };
        archive.head.send_replace(archive.mark(HEAD).await?);
        Ok(archive)
    }

    /// The cursor that the archive has reached.
    pub fn head(&self) -> u64 {
        *self.head.borrow()
    }

    /// Resolves once it has reached `cursor`.
    pub async fn reaches(&self, cursor: u64) {
        let _ = self.head.subscribe().wait_for(|&head| head >= cursor).await;
    }

    /// The highest block that has an entry here.
    pub async fn height(&self) -> Result<u64, Error> {
        self.mark(HEIGHT).await
    }

    /// Reads a page, unless it would begin in a gap.
    pub async fn page(&self, selection: Selection) -> Result<Result<Page, Gap>, Error> {
        let tables = self.tables.clone();
        self.store.read(move |view| tables.page(view, selection)).await
    }

    /// Copies entries from the network, from where it last stopped.
    pub async fn follow(&self, client: &Client, id: CooperativeId) -> Result<Infallible, Error> {
        let mut feed = client.feed(id, self.head())?;
        loop {
            match feed.next().await {
                Ok(statement) => {
                    self.append(statement.entries.into_iter().map(Entry::from)).await?
                }
                Err(client::Error::TooOld { resume_after, .. }) if resume_after > self.head() => {
                    self.skip(Gap { after: self.head(), until: resume_after }).await?;
                    feed = client.feed(id, resume_after)?;
                }
                Err(error) => {
                    tracing::debug!(%error, "the feed has stalled");
                    sleep(FOLLOW_PAUSE).await;
                }
            }
        }
    }

    /// Forgets the entries that are older than the last by more than `retention`.
    pub async fn forget(&self, retention: Duration) -> Result<(), Error> {
        let mut from = 0;
        loop {
            let tables = self.tables.clone();
            let old = self.store.read(move |view| tables.old(view, from, retention)).await?;
            let Some(last) = old.last() else { return Ok(()) };
            from = last.cursor;
            let tables = self.tables.clone();
            self.store.write(move |transaction| tables.forget(transaction, &old)).await?;
        }
    }

    /// Adds the entries that follow the head.
    pub async fn append(&self, entries: impl Iterator<Item = Entry>) -> Result<(), Error> {
        let (tables, entries) = (self.tables.clone(), Vec::from_iter(entries));
        let Some(&Entry { cursor, height, time_ms, .. }) = entries.last() else { return Ok(()) };
        self.advance(cursor, move |transaction| {
            for entry in &entries {
                tables.entries.put(transaction, entry.cursor.to_be_bytes(), entry);
                let place = place(entry.account, entry.cursor);
                tables.statements.put(transaction, place, &entry.cursor);
            }
            tables.marks.put(transaction, HEIGHT, &height);
            tables.marks.put(transaction, TIME_MS, &time_ms);
        })
        .await
    }

    /// Moves the head past entries that are lost.
    pub async fn skip(&self, gap: Gap) -> Result<(), Error> {
        tracing::error!(gap.after, gap.until, "the network no longer has some entries");
        let tables = self.tables.clone();
        let note = move |to: &mut Transaction| tables.gaps.put(to, gap.until.to_be_bytes(), &gap);
        self.advance(gap.until, note).await
    }

    /// Makes a change that moves the head, and then wakes those who wait for that.
    async fn advance(
        &self,
        head: u64,
        change: impl FnOnce(&mut Transaction) + Send + 'static,
    ) -> Result<(), Error> {
        let tables = self.tables.clone();
        let write = move |transaction: &mut Transaction| {
            change(transaction);
            tables.marks.raise(transaction, HEAD, head)
        };
        self.store.write(write).await?;
        self.head.send_replace(head);
        Ok(())
    }

    async fn mark(&self, name: &'static str) -> Result<u64, Error> {
        let tables = self.tables.clone();
        self.store.read(move |view| tables.marks.mark(view, name)).await
    }
}

impl Tables {
    fn page(&self, view: &impl Readable, wanted: Selection) -> Result<Result<Page, Gap>, Error> {
        let head = self.marks.mark(view, HEAD)?;
        let after = match wanted.after {
            Some(after) => after.min(head),
            None => self.beginning(view)?,
        };
        let gap_ahead = self.gap_beyond(view, after)?;
        if let Some(gap) = gap_ahead.filter(|gap| gap.after <= after) {
            return Ok(Err(gap));
        }
        let end = gap_ahead.map_or(head, |gap| gap.after);
        let mut entries = self.select(view, wanted.account, after, end, wanted.limit + 1)?;
        let is_cut = entries.len() > wanted.limit;
        entries.truncate(wanted.limit);
        let next = entries.last().filter(|_| is_cut).map_or(end, |last| last.cursor);
        Ok(Ok(Page { entries, next, has_more: next < head, gap_ahead }))
    }

    /// The cursor before the oldest entry. Several gaps in a row may lead up to it.
    fn beginning(&self, view: &impl Readable) -> Result<u64, Error> {
        let mut cursor = 0;
        while let Some(gap) = self.gap_beyond(view, cursor)?.filter(|gap| gap.after <= cursor) {
            cursor = gap.until;
        }
        Ok(cursor)
    }

    fn gap_beyond(&self, view: &impl Readable, cursor: u64) -> Result<Option<Gap>, Error> {
        self.gaps.range(view, (cursor + 1).to_be_bytes()..).next().transpose()
    }

    fn select(
        &self,
        view: &impl Readable,
        account: Option<AccountId>,
        after: u64,
        end: u64,
        limit: usize,
    ) -> Result<Vec<Entry>, Error> {
        let Some(account) = account else {
            let numbers = (after + 1).to_be_bytes()..(end + 1).to_be_bytes();
            return self.entries.range(view, numbers).take(limit).collect();
        };
        let numbers =
            self.statements.range(view, place(account, after + 1)..place(account, end + 1));
        let entries =
            numbers.take(limit).map(|number| self.entries.get(view, number?.to_be_bytes()));
        entries.filter_map(Result::transpose).collect()
    }

    fn old(
        &self,
        view: &impl Readable,
        from: u64,
        retention: Duration,
    ) -> Result<Vec<Entry>, Error> {
        let now_ms = self.marks.mark(view, TIME_MS)?;
        let is_young = |entry: &Entry| {
            Duration::from_millis(now_ms.saturating_sub(entry.time_ms)) <= retention
        };
        let entries = self.entries.range(view, from.to_be_bytes()..).take(FORGOTTEN_AT_ONCE);
        entries.take_while(|entry| !entry.as_ref().is_ok_and(is_young)).collect()
    }

    /// Removes the oldest entries. One gap from the beginning then stands for all before them.
    fn forget(&self, transaction: &mut Transaction, entries: &[Entry]) -> Result<(), Error> {
        let Some(until) = entries.last().map(|last| last.cursor) else { return Ok(()) };
        for entry in entries {
            self.entries.remove(transaction, entry.cursor.to_be_bytes());
            self.statements.remove(transaction, place(entry.account, entry.cursor));
        }
        let covered = self.gaps.range(transaction, ..until.to_be_bytes());
        for gap in covered.collect::<Result<Vec<_>, _>>()? {
            self.gaps.remove(transaction, gap.until.to_be_bytes());
        }
        self.gaps.put(transaction, until.to_be_bytes(), &Gap { after: 0, until });
        Ok(())
    }
}

fn place(account: AccountId, number: u64) -> Vec<u8> {
    [&account.member.to_be_bytes()[..], &number.to_be_bytes()].concat()
}
