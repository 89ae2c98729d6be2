//! What the ledger shows of a payroll, whatever has become of its record.
//!
//! Every commit leaves a debit in the feed of each payer's cooperative. A feed has no gaps, and the
//! debit has the [id](super::attempts). So the feeds up to a block name every attempt that has paid.
//! Of the others, that block proves which are **over**: those that its shard would no longer admit,
//! and for which it holds nothing. No date alone shows that, since a vote may come at any time.
//!
//! The block's date counts only as far as this machine's clock has come too, so a shard whose clocks
//! jump ahead closes no attempt that another run could still send.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::{join_all, try_join_all};
use tallyport_client::{Error, Page, Selection};
use tallyport_protocol::{CooperativeId, Entry, Receipt, ShardId, Side, Transfer};
use tokio::time::{sleep, timeout};

use super::{
    attempts::{Attempt, MINUTE_MS, Name, Place},
    copies::Copies,
    paid::Paid,
    plan::{Plan, submitter},
    shards::{LOOKUPS, Shards},
    stop::{Refusal, Stop},
};

/// Reading more entries than this takes long enough to be worth a word.
const MANY_ENTRIES: u64 = 500_000;

/// How long after a pulse has failed the next is asked for.
const PULSE_PAUSE: Duration = Duration::from_millis(200);

pub struct Trail<'a, S> {
    pub shards: &'a S,
    pub plan: &'a Plan,
    pub name: Name,
    /// No run of the payroll was earlier.
    pub since_ms: Option<u64>,
    /// How far each payer's feed has been read.
    cursors: BTreeMap<CooperativeId, u64>,
    /// What is open at each, as of a block that its cursor has reached.
    pub open: BTreeMap<CooperativeId, Open>,
    paid: Paid<'a>,
    copies: Copies<'a>,
    /// The shards that are known to have been read as of a block from after this run began.
    present: BTreeSet<ShardId>,
    /// The height of each payer's shard when this run first read it.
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
        let (name, paid) = (Name::of(&plan.name), Paid::new(shards.network(), plan));
        let copies = Copies::new(shards.network(), plan, shards.now_ms());
        let (cursors, open, present, first_heights) = Default::default();
        Self { shards, plan, name, since_ms, cursors, open, paid, copies, present, first_heights }
    }

    /// Waits for a pulse of each payer's shard, after which no read can miss what was paid before this call.
    pub async fn await_present(&mut self, patience: Duration) -> Result<(), Error> {
        let shards = self.shards;
        let pulses = self.homes().into_iter().map(async |home| {
            let pulse = async {
                while !shards.has_pulse(home).await {
                    sleep(PULSE_PAUSE).await;
                }
            };
            timeout(patience, pulse).await.map(|()| home).map_err(|_| Error::Unavailable(home))
        });
        self.present.extend(try_join_all(pulses).await?);
        Ok(())
    }

    /// Sees to it that no later read is of an old block, which would hide what has been paid since.
    /// A shard that has halted has no pulse, and then the latest block of any replica must do.
    pub async fn find_present(&mut self) {
        let shards = self.shards;
        let found = self.homes().into_iter().map(async |home| {
            if shards.has_pulse(home).await {
                return Some(home);
            }
            shards.survey(home).await;
            None
        });
        self.present.extend(join_all(found).await.into_iter().flatten());
    }

    /// Reads on to the present. Refuses if the payroll's name has paid a transfer that the plan lacks.
    pub async fn catch_up(&mut self) -> Result<(), Stop> {
        if self.open.is_empty() && self.present.is_empty() {
            self.find_present().await;
        }
        for &payer in self.plan.payers.keys() {
            let open = self.read(payer).await?;
            self.paid.catch_up(self.shards).await?;
            self.open.insert(payer, open);
        }
        if self.may_be_copy() {
            self.compare_payees().await?;
        }
        Ok(())
    }

    /// The attempt that is known to have paid the transfer at this place in the plan.
    pub fn paid(&self, transfer: usize) -> Option<Place> {
        self.paid.places.get(&transfer).copied()
    }

    pub fn has_paid(&self) -> bool {
        !self.paid.places.is_empty()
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

    /// Refuses payments that have been begun under another name and not under this one, unless they may repeat.
    pub fn refuse_copy(&self) -> Result<(), Stop> {
        let originals = if self.may_be_copy() { self.copies.originals() } else { Vec::new() };
        let Some(&(of, paid_ms)) = originals.iter().max_by_key(|it| it.1) else { return Ok(()) };
        // Under the name of one, the file would pay again what only the others have paid.
        Err(Stop::Refusal(match originals.len() {
            1 => Refusal::Copy { of, paid_ms, text: None },
            _ => Refusal::Shared { paid_ms },
        }))
    }

    /// When a payroll of another name, of which the file is a copy, last paid.
    pub async fn last_paid_by_others(&mut self) -> Result<Option<u64>, Error> {
        self.compare_payees().await?;
        Ok(self.copies.originals().into_iter().map(|(_, paid_ms)| paid_ms).max())
    }

    fn may_be_copy(&self) -> bool {
        !self.plan.may_repeat && !self.has_paid()
    }

    async fn compare_payees(&mut self) -> Result<(), Error> {
        for batch in self.copies.unread().chunks(LOOKUPS) {
            let found =
                try_join_all(batch.iter().map(|&(_, key)| self.shards.transfer(key))).await?;
            for (&(name, _), transfer) in batch.iter().zip(found) {
                self.copies.compare(name, transfer.as_ref());
            }
        }
        Ok(())
    }

    fn homes(&self) -> BTreeSet<ShardId> {
        self.plan.payers.keys().filter_map(|&it| self.shards.network().shard_of(it)).collect()
    }

    async fn read(&mut self, payer: CooperativeId) -> Result<Open, Error> {
        let (shards, since_ms) = (self.shards, self.since_ms.unwrap_or(0));
        let block = shards.latest(payer).await?;
        if let Some(home) = shards.network().shard_of(payer) {
            self.first_heights.entry(home).or_insert(block.height);
        }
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
        let Some(place) = Place::of(entry.key.id).filter(|_| entry.side == Side::Debit) else {
            return;
        };
        if place.name != self.name {
            self.copies.note(place, entry);
        } else {
            self.paid.note(place, entry);
        }
    }
}
