//! Which of a plan's transfers the debits of its name have paid, under this plan or an earlier one.
//!
//! A debit is matched by what it paid, and not by its number. So a file may be corrected or sorted, as
//! long as it keeps every line that has been paid. Equal lines have one payer, so every run sees their
//! debits in one order, and gives each to the same line.
//!
//! A debit of an account that pays nothing in the file is another employer's, unless it paid any payee of the
//! file the same. Then only the payer was edited.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use futures::future::try_join_all;
use tallyport_client::Error;
use tallyport_protocol::{Entry, Network, RequestKey, Transfer};

use super::{
    attempts::Place,
    plan::Plan,
    shards::{LOOKUPS, Shards},
    stop::{Refusal, Stop},
};

pub struct Paid<'a> {
    network: &'a Network,
    plan: &'a Plan,
    /// The attempt that paid each transfer, by the transfer's place in the plan.
    pub places: BTreeMap<usize, Place>,
    /// The places of those that none has.
    unpaid: HashMap<Transfer, BTreeSet<usize>>,
    /// The debits that have yet to be matched, in their order.
    queue: VecDeque<(Place, Entry)>,
    /// The requests that have been queued. One with several payers has several debits.
    seen: BTreeSet<RequestKey>,
    /// The transfers of other accounts whose payees have yet to be compared.
    others: Vec<RequestKey>,
}

impl<'a> Paid<'a> {
    pub fn new(network: &'a Network, plan: &'a Plan) -> Self {
        let mut unpaid = HashMap::<_, BTreeSet<_>>::new();
        for (place, transfer) in plan.transfers.iter().enumerate() {
            unpaid.entry(transfer.clone()).or_default().insert(place);
        }
        let (places, queue, seen, others) = Default::default();
        Self { network, plan, places, unpaid, queue, seen, others }
    }

    /// Takes in a debit of the name.
    pub fn note(&mut self, place: Place, debit: &Entry) {
        let has_changed_payer = |mut transfer: Transfer| {
            transfer.debits[0].account = debit.account;
            place.explains(self.network, debit, &transfer)
        };
        let numbered = self.plan.transfers.get(usize::from(place.transfer));
        if self.plan.accounts.contains(&debit.account)
            || numbered.cloned().is_some_and(has_changed_payer)
        {
            if self.seen.insert(debit.key) {
                self.queue.push_back((place, debit.clone()));
            }
        } else if debit.key.submitter == debit.account.cooperative
            && self.others.last() != Some(&debit.key)
        {
            self.others.push(debit.key);
        }
    }

    /// Matches those debits, and refuses if the plan lacks what one paid. It may be dropped at any time.
    pub async fn catch_up(&mut self, shards: &impl Shards) -> Result<(), Stop> {
        while !self.queue.is_empty() {
            let batch = self.queue.iter().take(LOOKUPS);
            let found =
                try_join_all(batch.map(|(place, it)| self.find(shards, *place, it))).await?;
            for transfer in found {
                let (place, debit) = &self.queue[0];
                let unpaid = transfer.and_then(|it| self.unpaid.get_mut(&it));
                let line = unpaid
                    .and_then(|it| it.take(&place.transfer.into()).or_else(|| it.pop_first()));
                self.places
                    .insert(line.ok_or(Stop::Refusal(Refusal::Edited(debit.key.id)))?, *place);
                self.queue.pop_front();
            }
        }
        while !self.others.is_empty() {
            let rest = self.others.len().saturating_sub(LOOKUPS);
            let batch = &self.others[rest..];
            let found = try_join_all(batch.iter().map(|&key| shards.transfer(key))).await?;
            for (key, transfer) in batch.iter().zip(found) {
                if transfer.is_some_and(|it| self.plan.shares_a_credit_with(&it)) {
                    return Err(Stop::Refusal(Refusal::Edited(key.id)));
                }
            }
            self.others.truncate(rest);
        }
        Ok(())
    }

    /// The transfer that made a debit, unless that shows it to be none of the plan's. A debit does not name
    /// its payee, so one whose line has moved takes a lookup.
    async fn find(
        &self,
        shards: &impl Shards,
        place: Place,
        debit: &Entry,
    ) -> Result<Option<Transfer>, Error> {
        let numbered = self.plan.transfers.get(usize::from(place.transfer));
        if let Some(transfer) = numbered.filter(|it| place.explains(self.network, debit, it)) {
            return Ok(Some(transfer.clone()));
        }
        if self.plan.lines_like(debit).is_empty()
            || debit.key.submitter != debit.account.cooperative
        {
            return Ok(None);
        }
        shards.transfer(debit.key).await
    }
}
