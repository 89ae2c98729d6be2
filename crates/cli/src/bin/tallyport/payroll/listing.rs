//! What the ledger has under a payroll's name, and whether a file may go on under it.
//!
//! A file must have every payment that its name has made, since it would otherwise pay someone the old
//! amount and the new. And next week's file may have all of those and one more, like a correction. So the
//! caller must say that a file is one.

use std::collections::{BTreeMap, HashMap};

use tallyport_client::OnceRecords;
use tallyport_protocol::{Amount, OnceRecord, OnceState, RequestKey, Void};

use super::{
    plan::{EARLIEST_MS, LIFETIME_MS, OPENING, Plan},
    stop::{Refusal, Stop},
};

pub struct Listing {
    /// The latest run's opening, whose tag is its plan's.
    pub opening: Option<OnceRecord>,
    /// The holders of the name's other keys.
    pub records: BTreeMap<u64, OnceRecord>,
    /// The key of each of the plan's lines. Equal payments may have swapped theirs.
    pub keys: Vec<u64>,
    date_ms: u64,
    floor_ms: u64,
}

impl Listing {
    pub fn new(plan: &Plan, OnceRecords { records, date_ms, floor_ms, .. }: OnceRecords) -> Self {
        let mut records = BTreeMap::from_iter(records.into_iter().map(|(key, it)| (key.line, it)));
        let opening = records.remove(&OPENING);
        Self { opening, keys: match_payers(plan, &records), records, date_ms, floor_ms }
    }

    /// The holder of each of the plan's lines.
    pub fn lines(&self) -> impl Iterator<Item = Option<&OnceRecord>> {
        self.keys.iter().map(|key| self.records.get(key))
    }

    /// Whether the name stands for this plan.
    pub fn is_of(&self, plan: &Plan) -> bool {
        self.opening.as_ref().is_some_and(|it| it.tag == plan.tag)
    }

    /// Whether it does, and nothing is left to send.
    pub fn is_finished(&self, plan: &Plan) -> bool {
        self.is_of(plan) && self.lines().all(is_committed)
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
        self.keys.iter().for_each(|key| _ = others.remove(key));
        if let Some(lacking) = others.values().next() {
            let submitter = plan.occasion.employer.cooperative;
            return refuse(Refusal::Lacks(RequestKey { submitter, id: lacking.holder }.name()));
        }
        let lines = plan.lines.iter().zip(self.lines()).filter(|it| !is_committed(it.1));
        let unpaid: Amount = lines.flat_map(|it| &it.0.transfer.credits).map(|it| it.amount).sum();
        match (plan.unpaid, &self.opening) {
            (Some(_), None) => refuse(Refusal::NothingToCorrect),
            (None, Some(_)) if !self.is_of(plan) => refuse(Refusal::OtherFile),
            // A correction that is run again may have paid a part.
            (Some(said), _) if unpaid > said || (unpaid < said && !self.is_of(plan)) => {
                refuse(Refusal::OtherUnpaid(unpaid))
            }
            _ => Ok(()),
        }
    }
}

pub fn is_committed(record: Option<&OnceRecord>) -> bool {
    record.is_some_and(|it| it.state == OnceState::Committed)
}

fn may_pay(record: &OnceRecord) -> bool {
    !matches!(record.state, OnceState::Aborted(_))
}

/// Among equal payments from several payers, gives each key that has paid to a line of that payer.
fn match_payers(plan: &Plan, records: &BTreeMap<u64, OnceRecord>) -> Vec<u64> {
    let mut keys = Vec::from_iter(plan.lines.iter().map(|it| it.key));
    let paid_tag = |key| records.get(&key).filter(|it| may_pay(it)).map(|it| it.tag);
    let (mut places, mut free) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
    let astray = plan.lines.iter().enumerate().filter(|(_, it)| paid_tag(it.key) != Some(it.tag));
    for (number, line) in astray.clone() {
        places.insert(line.key, number);
        free.entry(line.tag).or_default().push(number);
    }
    for (_, line) in astray {
        if let Some(right) = paid_tag(line.key).and_then(|tag| free.get_mut(&tag)?.pop()) {
            let wrong = places[&line.key];
            keys.swap(wrong, right);
            places.insert(keys[wrong], wrong);
        }
    }
    keys
}
