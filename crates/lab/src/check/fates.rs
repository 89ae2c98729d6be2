//! Matches the history with the trace, and settles what became of each transfer.
//!
//! A transfer and its retries share one fate. Any of them may be the one that was really sent, and
//! any may be the one that heard the outcome.

use std::collections::BTreeMap;

use super::{Kind, Verdict, homes::Homes};
use crate::{
    balances::{Opening, Status},
    evidence::Evidence,
    faults::Flood,
    history::{Outcome, Reason, Record},
    size::{Account, Size},
    trace::{Action, Leg, Op, Trace, Transfer},
};

const MAX_LEGS: usize = 1_000;

/// What became of a transfer that was sent.
#[derive(Clone, Copy)]
pub struct Fate<'a> {
    pub transfer: &'a Transfer,
    /// When it was first sent.
    pub sent_us: u64,
    /// Its certified outcome as first heard, if it was.
    pub decision: Option<&'a Record>,
}

/// The evidence, indexed by operation.
pub struct Case<'a> {
    pub trace: &'a Trace,
    pub size: &'a Size,
    pub opening: &'a Opening,
    pub homes: Homes,
    floods: &'a [Flood],
    records: Vec<Option<&'a Record>>,
    /// Kept under the first operation of each transfer.
    fates: Vec<Option<Fate<'a>>>,
    /// Likewise, the transfers that never started. The first word of that stands for a decision.
    voids: BTreeMap<Op, Fate<'a>>,
}

impl<'a> Case<'a> {
    pub fn new(evidence: &'a Evidence, verdict: &mut Verdict) -> Self {
        let Evidence { trace, opening, .. } = evidence;
        let count = trace.operations().len();
        let (records, fates) = (vec![None; count], vec![None; count]);
        let (floods, voids) = (&evidence.floods, BTreeMap::new());
        let (size, homes) = (trace.size(), Homes::new(trace.size(), &evidence.moves));
        let mut case = Self { trace, size, opening, homes, floods, records, fates, voids };
        for record in &evidence.history {
            let mut bad =
                |why| verdict.add(Kind::BadHistory, format_args!("op {} {why}", record.op));
            match case.records.get_mut(record.op as usize) {
                None => bad("is not in the trace"),
                Some(Some(_)) => bad("has more than one line"),
                Some(slot) => *slot = Some(record),
            }
        }
        for op in 0..count as Op {
            if let Err((kind, why)) = case.check_line(op) {
                verdict.add(kind, format_args!("op {op} {why}"));
            }
            case.add_attempt(op, verdict);
        }
        let voids = evidence.history.iter().filter(|record| record.is_void());
        voids.for_each(|record| case.add_void(record, verdict));
        case
    }

    pub fn record(&self, op: Op) -> Option<&'a Record> {
        self.records[op as usize]
    }

    pub fn records(&self) -> impl Iterator<Item = &'a Record> {
        self.records.iter().flatten().copied()
    }

    pub fn fate(&self, op: Op) -> Option<Fate<'a>> {
        self.fates[op as usize]
    }

    pub fn fates(&self) -> impl Iterator<Item = (Op, Fate<'a>)> {
        (0..).zip(&self.fates).filter_map(|(op, fate)| Some((op, (*fate)?)))
    }

    /// A transfer that never started, and never will. It has no fate, but may have been pledged.
    pub fn void(&self, op: Op) -> Option<Fate<'a>> {
        self.voids.get(&op).copied()
    }

    pub fn voids(&self) -> impl Iterator<Item = (Op, Fate<'a>)> {
        self.voids.iter().map(|(&op, &void)| (op, void))
    }

    /// Each read that was answered, and its account.
    pub fn reads(&self) -> impl Iterator<Item = (&'a Record, Account)> {
        let answered = self.records().filter(|record| record.outcome == Outcome::Read);
        answered.filter_map(|record| match self.trace.operations()[record.op as usize].action {
            Action::Read { account, .. } => Some((record, account)),
            _ => None,
        })
    }

    /// The flood, if this operation's cooperative made one.
    pub fn flood_by(&self, op: Op) -> Option<Flood> {
        self.floods.iter().copied().find(|it| self.trace.cooperative(op) == Some(it.cooperative))
    }

    /// Whether anything but a lack of money stands in a transfer's way.
    pub fn may_commit(&self, transfer: &Transfer) -> bool {
        is_well_formed(transfer)
            && (0..).zip(transfer.legs()).all(|(leg, _)| self.objection(transfer, leg).is_none())
    }

    /// Why the account of a leg cannot pay it, or cannot be paid it.
    pub fn objection(&self, transfer: &Transfer, leg: usize) -> Option<Reason> {
        let (account, _) = transfer.leg(leg)?;
        match self.opening.get(account).map(|start| start.status) {
            None => Some(Reason::UnknownAccount),
            Some(Status::Frozen) => Some(Reason::AccountFrozen),
            Some(Status::Closed) => Some(Reason::AccountClosed),
            Some(Status::Blocked) if leg < transfer.debits.len() => Some(Reason::AccountBlocked),
            Some(Status::Open | Status::Blocked) => None,
        }
    }

    /// The shard that made a decision, if that has its height.
    fn home(&self, transfer: &Transfer, decision: &Record) -> Option<u16> {
        Some(self.homes.place(transfer.submitter()?, decision)?.0)
    }

    /// Checks all that can be said of one line by itself.
    fn check_line(&self, op: Op) -> Result<(), Flaw> {
        let operation = &self.trace.operations()[op as usize];
        let record = self.record(op).ok_or((Kind::BadHistory, "has no line"))?;
        let ordered = operation.at_us <= record.sent_us && record.sent_us <= record.done_us;
        require(
            ordered,
            Kind::BadHistory,
            "was sent before it was due, or done before it was sent",
        )?;
        let is_in = |flood: Flood| (flood.from_us..flood.drained_us()).contains(&record.sent_us);
        let may_be_flood = self.flood_by(op).is_some_and(is_in);
        require(!record.flood || may_be_flood, Kind::BadHistory, "is of a flood that never was")?;
        let unexplained = matches!(record.outcome, Outcome::Aborted | Outcome::Refused);
        require(!unexplained || record.reason.is_some(), Kind::BadHistory, "has no reason")?;
        match (&operation.action, self.trace.transfer(op)) {
            (&Action::Read { account, .. }, _) => self.check_read_line(record, account),
            (_, sent) => self.check_transfer_line(record, sent.expect("all else is a transfer").1),
        }
    }

    fn check_read_line(&self, record: &Record, account: Account) -> Result<(), Flaw> {
        match record.outcome {
            Outcome::Committed | Outcome::Aborted => Err((Kind::BadHistory, "is not a transfer")),
            Outcome::Unknown => Ok(()),
            Outcome::Refused => {
                let excused = record.reason == Some(Reason::Overloaded)
                    || record.reason == Some(Reason::UnknownAccount)
                        && self.opening.get(account).is_none();
                require(excused, Kind::FalseDecline, "was refused for a reason that is not true")
            }
            Outcome::Read => {
                let whole = record.balance.is_some() && record.held.is_some();
                require(whole, Kind::BadHistory, "has no `balance` or no `held`")?;
                let place = self.homes.place(account.cooperative, record);
                let certified = place.is_some_and(|(shard, _)| has_heights(record, &[shard]));
                require(certified, Kind::Uncertified, "lacks the height of its account's shard")
            }
        }
    }

    fn check_transfer_line(&self, record: &Record, transfer: &Transfer) -> Result<(), Flaw> {
        match record.outcome {
            Outcome::Read => Err((Kind::BadHistory, "is not a read")),
            Outcome::Unknown => Ok(()),
            Outcome::Refused => {
                let excused = match record.reason {
                    Some(Reason::Overloaded | Reason::Expired) => true,
                    Some(Reason::Malformed) => !is_well_formed(transfer),
                    Some(Reason::UnknownAccount) => transfer.home(self.size).is_none(),
                    _ => false,
                };
                require(excused, Kind::FalseDecline, "was refused for a reason that is not true")
            }
            Outcome::Aborted => require(
                self.home(transfer, record).is_some(),
                Kind::Uncertified,
                "aborted without its home's height",
            ),
            Outcome::Committed => {
                let valid = self.may_commit(transfer);
                require(valid, Kind::InvalidCommit, "is malformed, or an account is not open")?;
                let certified = self
                    .homes
                    .shards_by(transfer, record)
                    .is_some_and(|it| has_heights(record, &it));
                require(certified, Kind::Uncertified, "lacks exactly one height per shard involved")
            }
        }
    }

    /// Adds what one sending of a transfer says to that transfer's fate.
    fn add_attempt(&mut self, op: Op, verdict: &mut Verdict) {
        let Some((first, transfer)) = self.trace.transfer(op) else { return };
        let record = self.record(op);
        if record.is_some_and(|record| record.outcome == Outcome::Refused) {
            return;
        }
        // With its line lost it may have been sent, and is as good as unknown.
        let sent_us = record.map_or(self.trace.operations()[op as usize].at_us, |r| r.sent_us);
        let home = record.and_then(|it| self.home(transfer, it));
        let fate =
            self.fates[first as usize].get_or_insert(Fate { transfer, sent_us, decision: None });
        fate.sent_us = fate.sent_us.min(sent_us);
        let Some(record) = record.filter(|record| record.is_decision()) else { return };
        match fate.decision {
            Some(known) if !agree(known, record, home) => {
                let detail = format!("ops {} and {op} are one transfer, but differ", known.op);
                verdict.add(Kind::TwoOutcomes, detail);
            }
            Some(known) if known.done_us <= record.done_us => {}
            _ => fate.decision = Some(record),
        }
    }

    /// Holds a transfer to the word that it would never have an outcome, whatever else was heard.
    fn add_void(&mut self, record: &'a Record, verdict: &mut Verdict) {
        let Record { op, sent_us, done_us, .. } = *record;
        let Some((first, transfer)) = self.trace.transfer(op) else { return };
        if let Some(known) = self.fate(first).and_then(|fate| fate.decision) {
            let detail = format!("op {} has an outcome, and op {op} says it never will", known.op);
            return verdict.add(Kind::TwoOutcomes, detail);
        }
        let unknown = self.fates[first as usize].take();
        let unknown = unknown.unwrap_or(Fate { transfer, sent_us, decision: None });
        let void = self.voids.entry(first).or_insert(unknown);
        void.sent_us = void.sent_us.min(sent_us);
        void.decision = void.decision.filter(|known| known.done_us <= done_us).or(Some(record));
    }
}

type Flaw = (Kind, &'static str);

fn require(holds: bool, kind: Kind, otherwise: &'static str) -> Result<(), Flaw> {
    if holds { Ok(()) } else { Err((kind, otherwise)) }
}

fn has_heights(record: &Record, shards: &[u16]) -> bool {
    record.heights.len() == shards.len() && shards.iter().all(|&s| record.height(s).is_some())
}

fn agree(a: &Record, b: &Record, home: Option<u16>) -> bool {
    let mut shards = a.heights.iter().map(|&(shard, _)| shard);
    (a.outcome, a.reason) == (b.outcome, b.reason)
        && shards.all(|shard| {
            let optional = a.outcome == Outcome::Aborted && Some(shard) != home;
            optional || a.height(shard) == b.height(shard)
        })
}

fn is_well_formed(transfer: &Transfer) -> bool {
    let total = |legs: &[Leg]| {
        legs.iter().try_fold(0u64, |sum, leg| sum.checked_add(leg.1)).filter(|&sum| sum < 1 << 53)
    };
    let mut accounts = Vec::from_iter(transfer.legs().map(|(account, _)| account));
    accounts.sort_unstable();
    accounts.len() <= MAX_LEGS
        && accounts.is_sorted_by(|a, b| a < b)
        && transfer.legs().all(|(_, amount)| amount > 0)
        && total(&transfer.debits) > Some(0)
        && total(&transfer.debits) == total(&transfer.credits)
}
