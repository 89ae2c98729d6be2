//! Which of a plan's transfers its name has paid, under this plan or an earlier one.
//!
//! A payment is known by what was [due](Due). The plan must have every one that its name has made,
//! since it would otherwise pay someone the old amount and the new.
//!
//! One payment may be due several times. Which of those lines count as paid does not depend on the order
//! in which debits were read, so two runs of a plan go on with the same lines.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Context;
use futures::future::try_join_all;
use tallyport_protocol::{Entry, Request, RequestKey, Transfer};

use super::{
    attempts::Place,
    plan::{Due, Plan, submitter},
    shards::{LOOKUPS, Shards},
    stop::{Refusal, Stop},
};

/// A transfer as it was made, and the attempt that made it.
#[derive(Clone)]
pub struct Made {
    pub place: Place,
    pub transfer: Transfer,
}

impl Made {
    pub fn request(&self) -> Request {
        self.place.request(&self.transfer)
    }
}

pub struct Paid<'a> {
    plan: &'a Plan,
    /// The requests that have been noted. One with several payers has several debits.
    seen: BTreeSet<RequestKey>,
    /// The debits whose transfers have yet to be found.
    unread: Vec<(Place, Entry)>,
    /// The payments that the plan has unchanged, under the number in their ids.
    in_place: BTreeMap<usize, Made>,
    others: Vec<Made>,
    /// By number in the plan, which of the `others` has paid a transfer.
    moved: BTreeMap<usize, usize>,
    /// The payments that have none of the plan's payers or payees.
    strangers: Vec<Made>,
}

impl<'a> Paid<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let (seen, unread, in_place, others, moved, strangers) = Default::default();
        Self { plan, seen, unread, in_place, others, moved, strangers }
    }

    /// What has paid the plan's transfer with this number.
    pub fn get(&self, number: usize) -> Option<&Made> {
        self.in_place.get(&number).or_else(|| Some(&self.others[*self.moved.get(&number)?]))
    }

    /// Takes in a debit of the name.
    pub fn note(&mut self, place: Place, debit: &Entry) {
        if self.seen.insert(debit.key) {
            self.unread.push((place, debit.clone()));
        }
    }

    /// Matches those debits, and refuses if the plan lacks what one paid. It may be dropped at any time.
    pub async fn catch_up(&mut self, shards: &impl Shards) -> Result<(), Stop> {
        while !self.unread.is_empty() {
            let rest = self.unread.len().saturating_sub(LOOKUPS);
            let batch = self.unread[rest..].iter();
            let found = try_join_all(batch.map(|(at, it)| self.find(shards, *at, it))).await?;
            self.unread.truncate(rest);
            for made in found {
                let number = usize::from(made.place.transfer);
                if self.plan.is_anothers(&made.transfer) {
                    self.strangers.push(made);
                } else if self.plan.transfers.get(number) == Some(&made.transfer)
                    && !self.in_place.contains_key(&number)
                {
                    self.in_place.insert(number, made);
                    self.moved.remove(&number);
                } else {
                    self.others.push(made);
                }
            }
        }
        if self.moved.len() < self.others.len() {
            self.moved = self.match_others().map_err(Stop::Refusal)?;
        }
        let own = self.in_place.values().chain(&self.others);
        self.check_strangers(own.map(|it| (it.place, &it.transfer)))
    }

    /// Refuses if a stranger is of the same payroll as one of these attempts, and so no other employer's.
    /// It is if they have a payer in common, or were two lines under one claim.
    pub fn check_strangers<'b>(
        &self,
        own: impl Iterator<Item = (Place, &'b Transfer)>,
    ) -> Result<(), Stop> {
        if self.strangers.is_empty() {
            return Ok(());
        }
        let claim = |at: Place, transfer: &Transfer| (submitter(transfer), at.attempt.minute);
        let (mut payers, mut lines) = (BTreeSet::new(), BTreeMap::new());
        for (place, transfer) in own {
            payers.extend(transfer.debits.iter().map(|leg| leg.account));
            lines.insert(claim(place, transfer), place.transfer);
        }
        let kin = self.strangers.iter().find(|Made { place, transfer }| {
            transfer.debits.iter().any(|leg| payers.contains(&leg.account))
                || lines.get(&claim(*place, transfer)).is_some_and(|&it| it != place.transfer)
        });
        kin.map_or(Ok(()), |it| Err(Stop::Refusal(Refusal::lacks(self.plan, it.request()))))
    }

    /// Gives each the first free line that is just like it. Only then do the rest get the first that is the same payment.
    fn match_others(&self) -> Result<BTreeMap<usize, usize>, Refusal> {
        let (plan, mut moved) = (self.plan, BTreeMap::new());
        let mut unmatched = HashMap::<_, Vec<_>>::new();
        for (other, made) in self.others.iter().enumerate() {
            unmatched.entry(&made.transfer).or_default().push(other);
        }
        for (number, transfer) in plan.transfers.iter().enumerate() {
            let equal =
                unmatched.get_mut(transfer).filter(|_| !self.in_place.contains_key(&number));
            moved.extend(equal.and_then(Vec::pop).map(|other| (number, other)));
        }
        let changed = BTreeSet::from_iter(unmatched.into_values().flatten());
        let mut lines = HashMap::new();
        for &other in &changed {
            let made @ Made { transfer, .. } = &self.others[other];
            let same = lines.entry(Due::of(transfer)).or_insert(plan.numbers_of(transfer).iter());
            let free = same.find(|it| !self.in_place.contains_key(it) && !moved.contains_key(*it));
            moved.insert(*free.ok_or_else(|| Refusal::lacks(plan, made.request()))?, other);
        }
        if changed.is_empty() || plan.is_correction { Ok(moved) } else { Err(Refusal::OtherFile) }
    }

    /// The transfer that made a debit. That takes a lookup, unless the plan has it in its old place.
    async fn find(&self, shards: &impl Shards, place: Place, debit: &Entry) -> Result<Made, Stop> {
        let is_it = |it: &Transfer| place.explains(shards.network(), debit, it);
        let numbered = self.plan.transfers.get(usize::from(place.transfer));
        if let Some(transfer) = numbered.cloned().filter(is_it) {
            return Ok(Made { place, transfer });
        }
        if !shards.cooperatives().contains(&debit.key.submitter) {
            return Err(Stop::Refusal(Refusal::Unreadable(debit.key.submitter)));
        }
        let transfer = shards.transfer(debit.key).await?.filter(is_it).with_context(|| {
            format!("the ledger no longer shows what its request {} paid", debit.key.name())
        })?;
        Ok(Made { place, transfer })
    }
}
