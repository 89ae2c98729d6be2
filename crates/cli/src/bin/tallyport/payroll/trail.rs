//! What the ledger shows of a payroll, whatever has become of its record.
//!
//! Every commit leaves a debit in the feed of each payer's cooperative. A feed has no gaps, and the
//! debit has the [id](super::attempts). So the feeds up to a block name every attempt that has paid.
//! Of the others, that block proves which are **over**: those that its shard would no longer admit,
//! and for which it holds nothing. No date alone shows that, since a vote may come at any time.
//!
//! The block's date counts only as far as this machine's clock has come too, so a shard whose clocks
//! jump ahead closes no attempt that another run could still send.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join_all, try_join_all};
use tallyport_client::{Error, Page, Selection, Statement};
use tallyport_protocol::{CooperativeId, Entry, Receipt, ShardId, Side, Transfer};

use super::{
    attempts::{Attempt, MINUTE_MS, Name, Place},
    paid::{Made, Paid},
    plan::{Plan, submitter},
    shards::Shards,
    stop::Stop,
};

/// Reading more entries than this takes long enough to be worth a word.
const MANY_ENTRIES: u64 = 500_000;

pub struct Trail<'a, S> {
    pub shards: &'a S,
    pub plan: &'a Plan,
    pub name: Name,
    /// No run of the payroll was earlier.
    pub since_ms: Option<u64>,
    /// How far each cooperative's feed has been read.
    cursors: BTreeMap<CooperativeId, u64>,
    /// What is open at each, as of a block that its cursor has reached.
    pub open: BTreeMap<CooperativeId, Open>,
    pub paid: Paid<'a>,
    /// The shards that are known to have been read as of a block from after this run began.
    present: BTreeSet<ShardId>,
    /// The height of each shard when this run first read it.
    first_heights: BTreeMap<ShardId, u64>,
}

/// The attempts, of any payroll, that may yet debit a cooperative.
#[derive(Clone, Copy)]
pub struct Open {
    /// The first of them.
    pub first: Attempt,
    /// Whether that one is open only because money is held for it.
    pub is_overdue: bool,
    /// The minute of the last for which money is held. After the date has stepped back, it is far ahead.
    pub last_held: Option<u64>,
}

impl<'a, S: Shards> Trail<'a, S> {
    pub fn new(shards: &'a S, plan: &'a Plan, since_ms: Option<u64>) -> Self {
        let (name, paid) = (Name::of(&plan.name), Paid::new(plan));
        let (cursors, open, present, first_heights) = Default::default();
        Self { shards, plan, name, since_ms, cursors, open, paid, present, first_heights }
    }

    /// Whether no read can miss what was paid before this run began.
    pub fn is_present(&self) -> bool {
        self.present == self.shards.homes()
    }

    /// Sees to it that no later read is of an old block, which would hide what has been paid since.
    /// A shard that has halted has no pulse, and then the latest block of any replica must do.
    pub async fn find_present(&mut self) {
        let shards = self.shards;
        let found = shards.homes().into_iter().map(async |home| {
            if shards.has_pulse(home).await {
                return Some(home);
            }
            shards.survey(home).await;
            None
        });
        self.present.extend(join_all(found).await.into_iter().flatten());
    }

    /// What a late block says of each cooperative. By then the client has followed the amendments up to those blocks.
    pub async fn latest(&mut self) -> Result<Vec<Statement>, Error> {
        if self.first_heights.is_empty() {
            self.find_present().await;
        }
        let shards = self.shards;
        let blocks =
            try_join_all(shards.cooperatives().iter().map(|&it| shards.latest(it))).await?;
        for (&cooperative, block) in shards.cooperatives().iter().zip(&blocks) {
            if let Some(home) = shards.network().shard_of(cooperative) {
                self.first_heights.entry(home).or_insert(block.height);
            }
        }
        Ok(blocks)
    }

    /// Reads on to the present. Refuses if the payroll's name has made a payment that the plan lacks.
    pub async fn catch_up(&mut self) -> Result<(), Stop> {
        let (shards, mut open) = (self.shards, BTreeMap::new());
        for (&cooperative, block) in shards.cooperatives().iter().zip(self.latest().await?) {
            open.insert(cooperative, self.read(cooperative, block).await?);
        }
        self.paid.catch_up(shards).await?;
        self.open = open;
        Ok(())
    }

    /// What is known to have paid the transfer at this place in the plan.
    pub fn paid(&self, transfer: usize) -> Option<&Made> {
        self.paid.get(transfer)
    }

    /// No earlier attempt at this transfer can pay, unless it [has](Self::paid).
    pub fn first_open(&self, transfer: &Transfer) -> Attempt {
        self.open[&submitter(transfer)].first
    }

    /// Whether an attempt from an earlier run is of an era that has ended. An old block's era would
    /// differ from it too, and so does not count.
    pub fn has_outlived(&self, attempt: Attempt, transfer: &Transfer) -> bool {
        let home = self.shards.network().shard_of(submitter(transfer));
        home.is_some_and(|home| self.present.contains(&home))
            && attempt.era != self.first_open(transfer).era
    }

    /// Whether sending an attempt can do no more than fetch its outcome.
    pub fn is_over(&self, attempt: Attempt, transfer: &Transfer) -> bool {
        let open = self.first_open(transfer);
        (attempt.era == open.era && attempt.minute < open.minute)
            || self.has_outlived(attempt, transfer)
    }

    /// Whether an abort may have been decided after this run began.
    pub fn is_news(&self, abort: &Receipt) -> bool {
        let mut headers = abort.proofs.iter().map(|proof| proof.finality.header());
        headers.any(|it| self.first_heights.get(&it.shard).is_none_or(|&first| first < it.height))
    }

    async fn read(&mut self, payer: CooperativeId, block: Statement) -> Result<Open, Error> {
        let (shards, since_ms) = (self.shards, self.since_ms.unwrap_or(0));
        let after = self.cursors.get(&payer).copied().unwrap_or(0);
        if self.since_ms.is_none() && block.latest.saturating_sub(after) > MANY_ENTRIES {
            shards.warn(format!(
                "searching {} entries for earlier runs of this payroll. One that has a --key from \
                 its first run on needs no such search",
                block.latest
            ));
        }
        // Where a debit of this payroll may be dated before its key, dates are no guide.
        let backdated = block.backdated.filter(|it| it.latest_ms >= since_ms);
        self.read_until(payer, backdated.map_or(block.latest, |it| it.after), since_ms).await?;
        self.read_until(payer, block.latest, 0).await?;

        // No run makes an attempt that could pay in a block dated before the search begins.
        let (time_ms, rules) = (block.time_ms.min(shards.now_ms()), shards.network().rules());
        let admitted = Attempt::first_admitted(block.era, time_ms, since_ms, rules);
        let held = block.holds.map(|holds| holds.earliest_ms / MINUTE_MS);
        let overdue = held.filter(|&minute| minute < admitted.minute);
        let first = overdue.map_or(admitted, |minute| Attempt::first(block.era, minute));
        let last_held = block.holds.map(|holds| holds.latest_ms / MINUTE_MS);
        Ok(Open { first, is_overdue: overdue.is_some(), last_held })
    }

    /// Takes in the entries up to number `until` that are dated `since_ms` or later.
    async fn read_until(
        &mut self,
        payer: CooperativeId,
        until: u64,
        since_ms: u64,
    ) -> Result<(), Error> {
        let (shards, after) = (self.shards, self.cursors.get(&payer).copied().unwrap_or(0));
        if after >= until {
            return Ok(());
        }
        let selection = Selection { member: None, after, dates_ms: since_ms..u64::MAX };
        let reader = |page: &Page| {
            page.entries.iter().filter(|it| it.number <= until).for_each(|it| self.note(it));
            self.cursors.insert(payer, page.next.min(until));
            page.next < until
        };
        shards.read(payer, selection, reader).await
    }

    /// A debit counts whoever submitted it, since its cooperative has signed. A credit proves nothing.
    fn note(&mut self, entry: &Entry) {
        let place = Place::of(entry.key.id).filter(|it| it.name == self.name);
        if let Some(place) = place.filter(|_| entry.side == Side::Debit) {
            self.paid.note(place, entry);
        }
    }
}
