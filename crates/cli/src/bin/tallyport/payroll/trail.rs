//! What the ledger shows of a payroll, whatever has become of its record.
//!
//! Every commit leaves a debit in its submitter's feed, which has no gaps, and the debit has the
//! [id](super::attempts). So the feed up to a block names every attempt that has paid. Of the others,
//! those of earlier eras never will, nor will those that expired well before that block's date.
//!
//! That date counts only as far as this machine's clock has come too, so a shard whose clocks jump
//! ahead closes no attempt that another run could still send.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use tallyport_client::{Client, Error, Selection, health::survey_shard, unix_ms};
use tallyport_protocol::{CooperativeId, Entry, RequestId, ShardId, Transfer};
use tokio::time::{sleep, timeout};

use super::attempts::{Attempt, Name, Place};
use crate::answer::warn;

/// Reading more entries than this takes long enough to be worth a word.
const MANY_ENTRIES: u64 = 500_000;

const PAGE_ENTRIES: usize = 16_384;

/// How long after a pulse has failed the next is asked for.
const PULSE_PAUSE: Duration = Duration::from_millis(200);

pub struct Trail<'a> {
    client: &'a Client,
    pub name: Name,
    transfers: &'a [Transfer],
    /// No run of the payroll was earlier.
    since_ms: Option<u64>,
    submitters: BTreeMap<CooperativeId, Reading>,
    /// The attempt that paid each transfer, by the transfer's number.
    paid: BTreeMap<u16, Attempt>,
    /// The other payrolls in the feeds, and whether all that each has paid is in this one too.
    others: BTreeMap<Name, bool>,
    /// The shards that are known to have been read as of a block from after this run began.
    present: BTreeSet<ShardId>,
}

#[derive(Clone, Copy)]
struct Reading {
    cursor: u64,
    first_open: Attempt,
}

impl<'a> Trail<'a> {
    pub fn new(
        client: &'a Client,
        name: Name,
        transfers: &'a [Transfer],
        since_ms: Option<u64>,
    ) -> Self {
        let (submitters, paid, others, present) = Default::default();
        Self { client, name, transfers, since_ms, submitters, paid, others, present }
    }

    /// Waits for a pulse of each home, after which no read can miss what was paid before this call.
    pub async fn await_present(&mut self, patience: Duration) -> Result<(), Error> {
        let client = self.client;
        let pulses = self.homes().into_iter().map(async |home| {
            let pulse = async {
                while client.pulse(home).await.is_err() {
                    sleep(PULSE_PAUSE).await;
                }
            };
            timeout(patience, pulse).await.map(|()| home).map_err(|_| Error::Unavailable(home))
        });
        self.present.extend(try_join_all(pulses).await?);
        Ok(())
    }

    /// Reads on to the present. Fails if the payroll's name has paid for other transfers.
    pub async fn catch_up(&mut self) -> Result<()> {
        if self.submitters.is_empty() && self.present.is_empty() {
            let found = self.homes().into_iter().map(|it| self.find_present(it));
            self.present = join_all(found).await.into_iter().flatten().collect();
        }
        for submitter in self.cooperatives() {
            let reading = self.read(submitter).await?;
            self.submitters.insert(submitter, reading);
        }
        Ok(())
    }

    /// The attempt that is known to have paid a transfer.
    pub fn paid(&self, transfer: u16) -> Option<Attempt> {
        self.paid.get(&transfer).copied()
    }

    /// No earlier attempt at this transfer can pay, unless it [has](Self::paid).
    pub fn first_open(&self, transfer: &Transfer) -> Attempt {
        self.submitters[&transfer.debits[0].account.cooperative].first_open
    }

    /// Whether an attempt from an earlier run is of an era that has ended. An old block's era would
    /// differ from it too, and so does not count.
    pub fn has_outlived(&self, attempt: Attempt, transfer: &Transfer) -> bool {
        let home = self.client.network().shard_of(transfer.debits[0].account.cooperative);
        home.is_some_and(|home| self.present.contains(&home))
            && attempt.era != self.first_open(transfer).era
    }

    /// Whether these payments seem to have been begun under another name, and not under this one.
    pub fn is_a_copy(&self) -> bool {
        self.paid.is_empty() && self.others.values().any(|&is_alike| is_alike)
    }

    /// Those that submit its transfers.
    fn cooperatives(&self) -> BTreeSet<CooperativeId> {
        self.transfers.iter().map(|it| it.debits[0].account.cooperative).collect()
    }

    fn homes(&self) -> BTreeSet<ShardId> {
        self.cooperatives()
            .into_iter()
            .filter_map(|it| self.client.network().shard_of(it))
            .collect()
    }

    /// Sees to it that no later read is of an old block, which would hide what has been paid since.
    /// A shard that has halted has no pulse, and then the latest block of any replica must do.
    /// Returns the shard if it has a pulse.
    async fn find_present(&self, home: ShardId) -> Option<ShardId> {
        if self.client.pulse(home).await.is_ok() {
            return Some(home);
        }
        survey_shard(self.client, home).await;
        None
    }

    async fn read(&mut self, submitter: CooperativeId) -> Result<Reading> {
        let (client, rules) = (self.client, self.client.network().rules());
        // The entries are read afterwards, and so reach at least this block.
        let block = client.statement(submitter, u64::MAX).await?;
        // No run makes an attempt that could pay in a block dated before the search begins.
        let (time_ms, since_ms) = (block.time_ms.min(unix_ms()), self.since_ms.unwrap_or(0));
        let first_open = Attempt::first_open(block.era, time_ms, since_ms, rules);

        let statements = client.statements(submitter, ())?;
        let after = self.submitters.get(&submitter).map_or(0, |reading| reading.cursor);
        let dates_ms = since_ms..u64::MAX;
        let mut selection = Selection { member: None, after, dates_ms };
        let mut page = statements.page(&selection, PAGE_ENTRIES).await?;
        let latest = page.latest;
        if self.since_ms.is_none() && latest.saturating_sub(after) > MANY_ENTRIES {
            warn(format!(
                "searching {latest} entries for earlier runs of this payroll. One that has a --key \
                 from its first run on needs no such search"
            ));
        }
        loop {
            let mut own = page.entries.iter().filter(|it| it.key.submitter == submitter);
            own.try_for_each(|entry| self.note(entry))?;
            selection.after = page.next;
            if page.next >= latest {
                return Ok(Reading { cursor: page.next, first_open });
            }
            page = statements.page(&selection, PAGE_ENTRIES).await?;
        }
    }

    fn note(&mut self, entry: &Entry) -> Result<()> {
        let Some(place) = Place::of(entry.key.id).filter(|_| entry.leg == 0) else { return Ok(()) };
        let transfer = self.transfers.get(usize::from(place.transfer));
        let digest = transfer.map(|it| place.request(it).digest(self.client.network()));
        let is_alike = digest == Some(entry.request);
        if place.name != self.name {
            *self.others.entry(place.name).or_insert(true) &= is_alike;
            return Ok(());
        }
        ensure!(is_alike, Edited(entry.key.id));
        self.paid.insert(place.transfer, place.attempt);
        Ok(())
    }
}

/// The payroll's name has paid for something else, by the request with this id.
#[derive(Debug)]
pub struct Edited(pub RequestId);

impl fmt::Display for Edited {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "the file was edited, or the flags changed, since this payroll paid request {}. To finish \
             it, use the first file and flags. To pay something else, give it a --name of its own",
            self.0
        )
    }
}
