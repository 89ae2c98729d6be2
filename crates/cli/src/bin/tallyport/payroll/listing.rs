//! What the ledger has under a payroll's name, and whether a file may go on under it.
//!
//! A file must have every payment that its name has made, since it would otherwise pay someone the old
//! amount and the new. And next week's file may have all of those and one more, like a correction. So the
//! caller must say that a file is one.

use std::collections::BTreeMap;

use tallyport_client::OnceRecords;
use tallyport_protocol::{OnceRecord, OnceState, RequestKey, Void};

use super::{
    plan::{EARLIEST_MS, LIFETIME_MS, OPENING, Plan},
    stop::{Refusal, Stop},
};

pub struct Listing {
    /// The latest run's opening, whose tag is its plan's.
    pub opening: Option<OnceRecord>,
    /// The holders of the name's other keys.
    pub records: BTreeMap<u64, OnceRecord>,
    /// Whether receipts show that the plan has corrected another file, with its figure exact. Release 0.3.0 took no key for that.
    pub was_exact: bool,
    date_ms: u64,
    floor_ms: u64,
}

impl Listing {
    pub fn new(OnceRecords { records, date_ms, floor_ms, .. }: OnceRecords) -> Self {
        let mut records = BTreeMap::from_iter(records.into_iter().map(|(key, it)| (key.line, it)));
        let opening = records.remove(&OPENING);
        Self { opening, records, was_exact: false, date_ms, floor_ms }
    }

    /// Whether a key has paid.
    pub fn has_paid(&self, key: u64) -> bool {
        self.records.get(&key).is_some_and(|it| it.state == OnceState::Committed)
    }

    /// The plan's [figure's key](Plan::figure_key), if it has one that no run has taken.
    pub fn unnoted_figure(&self, plan: &Plan) -> Option<u64> {
        plan.figure_key().filter(|it| !self.records.contains_key(it))
    }

    /// Whether the name stands for this plan.
    pub fn is_of(&self, plan: &Plan) -> bool {
        self.opening.as_ref().is_some_and(|it| it.tag == plan.tag)
    }

    /// Whether it stands for this plan, and nothing is left to send.
    pub fn is_finished(&self, plan: &Plan) -> bool {
        self.is_of(plan) && plan.lines.iter().all(|it| self.has_paid(it.key))
    }

    /// Refuses a plan that may not go on under its name.
    pub fn admit(&self, plan: &Plan) -> Result<(), Stop> {
        let refuse = |refusal| Err(Stop::Refusal(refusal));
        let until_ms = plan.once().until_ms;
        // With another date, keys that have been dropped would pay again.
        let mut all = self.opening.iter().chain(self.records.values());
        if let Some(other) = all.find(|it| it.until_ms != until_ms) {
            return refuse(Refusal::OtherDate(other.until_ms.saturating_sub(LIFETIME_MS)));
        }
        if until_ms <= self.floor_ms.max(self.date_ms) {
            return Err(Stop::of_void(Void::TooOld));
        }
        if plan.occasion.date_ms > self.date_ms + EARLIEST_MS {
            return Err(Stop::of_void(Void::TooFar));
        }
        let mut others = BTreeMap::from_iter(self.records.iter().filter(|it| may_pay(it.1)));
        plan.lines.iter().for_each(|it| _ = others.remove(&it.key));
        if let Some(lacking) = others.values().next() {
            let submitter = plan.occasion.employer.cooperative;
            return refuse(Refusal::Lacks(RequestKey { submitter, id: lacking.holder }.name()));
        }
        let unpaid = plan.sum(|key| !self.has_paid(key));
        let is_rerun = self.is_of(plan) && (self.was_exact || self.unnoted_figure(plan).is_none());
        match (plan.unpaid, &self.opening) {
            (Some(_), None) => refuse(Refusal::NothingToCorrect),
            (None, Some(_)) if !self.is_of(plan) => refuse(Refusal::OtherFile),
            // A correction that is run again may have paid a part.
            (Some(said), _) if unpaid > said || (unpaid < said && !is_rerun) => {
                refuse(Refusal::OtherUnpaid { unpaid, said })
            }
            _ => Ok(()),
        }
    }
}

pub fn may_pay(record: &OnceRecord) -> bool {
    !matches!(record.state, OnceState::Aborted(_))
}
