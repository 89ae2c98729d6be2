//! Goes through the accounts one by one: none was overdrawn, each read was right, and each decline
//! was true of some leg.
//!
//! Home votes on its own legs in the block that aborts. Another shard's vote is dated only by the
//! [`Chronology`]. So is the end of its holds after an abort, which is allowed the same 10 s as the
//! outcome itself. A transfer that never started holds what one that expired may: a co-payer's pledge.
//!
//! Only a commit shows where a cooperative that moves was. Any other transfer that names one may have crossed shards.

use std::ops::RangeInclusive;

use rayon::prelude::*;

use super::{
    Kind, Verdict,
    chronology::Chronology,
    deadline::Quorums,
    fates::{Case, Fate},
    homes::Stay,
    statement::{Entries, Hold, Statement},
};
use crate::{
    history::{Outcome, Reason, Record},
    size::Account,
    trace::Op,
};

/// A read of an account, or a leg on it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Touch {
    account: Account,
    op: Op,
    leg: u32,
}

#[derive(Default)]
struct Findings {
    verdict: Verdict,
    changes: Vec<(Account, i128)>,
    /// Declines for want of money that were found to be true.
    explained: Vec<Op>,
}

impl Findings {
    fn join(mut self, mut later: Self) -> Self {
        self.verdict.merge(later.verdict);
        self.changes.append(&mut later.changes);
        self.explained.append(&mut later.explained);
        self
    }
}

/// Returns what the commits add up to for each account that they name, ascending.
pub fn check(
    case: &Case,
    chronology: &Chronology,
    quorums: &Quorums,
    verdict: &mut Verdict,
) -> Vec<(Account, i128)> {
    let legs = case.fates().chain(case.voids()).flat_map(|(op, fate)| {
        (0..).zip(fate.transfer.legs()).map(move |(leg, (account, _))| Touch { account, op, leg })
    });
    let reads = case.reads().map(|(record, account)| Touch { account, op: record.op, leg: 0 });
    let mut touches = Vec::from_iter(legs.chain(reads));
    touches.par_sort_unstable();

    let mut findings = touches
        .par_chunk_by(|a, b| a.account == b.account)
        .fold(Findings::default, |mut findings, touches| {
            let account = touches[0].account;
            if let stays @ &[Stay { shard, .. }, ..] = case.homes.stays(account.cooperative) {
                Review { case, chronology, quorums, account, stays, shard }
                    .run(touches, &mut findings);
            }
            findings
        })
        .reduce(Findings::default, Findings::join);
    verdict.merge(findings.verdict);

    findings.explained.sort_unstable();
    for (op, fate) in case.fates() {
        let Some((abort, reason)) = decline(&fate) else { continue };
        let mut blamed = (0..).zip(fate.transfer.legs()).filter(|&(leg, _)| blames(abort, leg));
        if findings.explained.binary_search(&op).is_err()
            && !blamed.any(|(leg, _)| case.objection(fate.transfer, leg as usize) == Some(reason))
        {
            verdict
                .add(Kind::FalseDecline, format_args!("op {op} was declined, but never {reason}"));
        }
    }
    findings.changes
}

/// A transfer's abort and its reason, if that is a true decline.
fn decline<'a>(fate: &Fate<'a>) -> Option<(&'a Record, Reason)> {
    let abort = fate.decision.filter(|decision| decision.outcome == Outcome::Aborted)?;
    Some((abort, abort.reason.filter(|reason| reason.is_decline())?))
}

/// An abort that names no leg may be about any.
fn blames(abort: &Record, leg: u32) -> bool {
    abort.leg.is_none_or(|blamed| u32::from(blamed) == leg)
}

/// The review of one account.
struct Review<'a> {
    case: &'a Case<'a>,
    chronology: &'a Chronology,
    quorums: &'a Quorums,
    account: Account,
    stays: &'a [Stay],
    /// Its first shard.
    shard: u16,
}

impl Review<'_> {
    fn run(&self, touches: &[Touch], findings: &mut Findings) {
        let Self { case, account, .. } = self;
        let mut entries = Entries::default();
        for touch in touches {
            if let Some(fate) = case.fate(touch.op).or_else(|| case.void(touch.op)) {
                self.enter(touch, &fate, &mut entries);
            }
        }
        let start = case.opening.get(*account);
        let statement = Statement::new(start.map_or(0, |start| start.balance), entries);
        findings.changes.push((*account, statement.change()));
        if let Some(height) = statement.overdrawn() {
            let detail = format!("{account} is negative at height {height}");
            findings.verdict.add(Kind::Overdrawn, detail);
        }
        for touch in touches {
            match (case.fate(touch.op), case.record(touch.op)) {
                (Some(fate), _) if self.explains(touch, &fate, &statement) => {
                    findings.explained.push(touch.op);
                }
                (None, Some(read)) => {
                    if let Some(flaw) = self.read_flaw(read, &statement, start.is_some()) {
                        let detail = format!("op {} read {account} {flaw}", read.op);
                        findings.verdict.add(Kind::WrongRead, detail);
                    }
                }
                _ => {}
            }
        }
    }

    /// Enters one leg of a transfer.
    fn enter(&self, touch: &Touch, fate: &Fate, entries: &mut Entries) {
        let Fate { transfer, decision, .. } = fate;
        let is_debit = (touch.leg as usize) < transfer.debits.len();
        let amount = amount(touch, fate);
        let is_held = is_debit && self.may_cross(fate);
        let earliest = self.chronology.earliest(self.stays, fate.sent_us);
        // A co-payer can have pledged before a move brought it together with its submitter.
        let is_co_payer = is_debit && transfer.submitter() != Some(self.account.cooperative);
        let may_be_held = is_held || (is_co_payer && !self.case.homes.is_fixed(transfer));
        if may_be_held && let Some(last) = self.hold_end(fate) {
            entries.holds.push(Hold { op: touch.op, amount, blocks: earliest..=last });
        }
        match decision {
            None if is_debit => entries.unknown_debits.push((earliest, amount)),
            None => entries.unknown_credits.push((earliest, amount)),
            Some(commit) if commit.outcome == Outcome::Committed => {
                let entry = (self.position(commit).unwrap_or(earliest), amount);
                match (is_debit, is_held) {
                    (false, _) => entries.credits.push(entry),
                    (true, false) => entries.direct_debits.push(entry),
                    (true, true) => entries.held_debits.push(entry),
                }
            }
            Some(_) => {}
        }
    }

    /// Where an answer that the account's shard must have certified is in the account's life.
    fn position(&self, record: &Record) -> Option<u64> {
        Some(self.case.homes.place(self.account.cooperative, record)?.1)
    }

    fn may_cross(&self, fate: &Fate) -> bool {
        match fate.decision.filter(|it| it.outcome == Outcome::Committed) {
            _ if self.case.homes.is_fixed(fate.transfer) => {
                fate.transfer.legs().any(|(account, _)| self.is_elsewhere(account))
            }
            Some(commit) => commit.heights.len() > 1,
            None => fate.transfer.legs().any(|(it, _)| it.cooperative != self.account.cooperative),
        }
    }

    /// The position of a decision on a transfer that names a cooperative which moves, if it must have one.
    fn decided_at(&self, fate: &Fate, decision: &Record) -> Option<u64> {
        let is_own = fate.transfer.submitter() == Some(self.account.cooperative);
        self.position(decision).filter(|_| is_own || decision.outcome == Outcome::Committed)
    }

    fn is_elsewhere(&self, account: Account) -> bool {
        self.case.size.shard_of(account.cooperative).is_some_and(|shard| shard != self.shard)
    }

    /// The last block that can have ended a cross-shard transfer's holds here, if it can have any.
    fn hold_end(&self, fate: &Fate) -> Option<u64> {
        let Some(decision) = fate.decision else { return Some(u64::MAX) };
        if !self.case.homes.is_fixed(fate.transfer) {
            let shards = self.case.homes.shards(fate.transfer);
            let ended_us = self.quorums.deadline_us(&shards, decision.done_us);
            let latest = || Some(self.chronology.latest(self.stays, ended_us));
            return self.decided_at(fate, decision).or_else(latest);
        }
        let blamed = decline(fate).and_then(|(abort, _)| fate.transfer.leg(abort.leg?.into()));
        let blamed = blamed.map(|(account, _)| account);
        let refused = blamed.is_some_and(|account| !self.is_elsewhere(account));
        // A co-payer's shard can have pledged before home started.
        let is_home = fate.transfer.home(self.case.size) == Some(self.shard);
        if is_home && (refused || decision.reason == Some(Reason::Expired)) {
            return None;
        }
        // If it then voted no, its pledge had been released, and it gives no other.
        if blamed.and_then(|it| self.case.size.shard_of(it.cooperative)) == Some(self.shard) {
            return Some(*self.vote_window(fate, decision).end());
        }
        decision.height(self.shard).or_else(|| {
            let shards = [self.shard, fate.transfer.home(self.case.size)?];
            let ended_us = self.quorums.deadline_us(&shards, decision.done_us);
            Some(self.chronology.latest(self.stays, ended_us))
        })
    }

    /// The blocks in which this shard can have voted no.
    fn vote_window(&self, fate: &Fate, abort: &Record) -> RangeInclusive<u64> {
        let at_home = fate.transfer.home(self.case.size) == Some(self.shard);
        let exact = match self.case.homes.is_fixed(fate.transfer) {
            true => abort.height(self.shard).filter(|_| at_home),
            false => self.decided_at(fate, abort),
        };
        match exact {
            Some(height) => height..=height,
            None => {
                self.chronology.earliest(self.stays, fate.sent_us)
                    ..=self.chronology.latest(self.stays, abort.done_us)
            }
        }
    }

    /// Whether this leg is a debit for which the money can have been wanting, as the abort says.
    fn explains(&self, touch: &Touch, fate: &Fate, statement: &Statement) -> bool {
        let Some((abort, reason)) = decline(fate) else { return false };
        let (window, amount) = (self.vote_window(fate, abort), amount(touch, fate));
        (touch.leg as usize) < fate.transfer.debits.len()
            && blames(abort, touch.leg)
            && match reason {
                Reason::InsufficientFunds => statement.may_lack(&window, amount),
                Reason::FundsHeld => statement.may_be_spoken_for(&window, amount, touch.op),
                _ => false,
            }
    }

    fn read_flaw(&self, read: &Record, statement: &Statement, exists: bool) -> Option<String> {
        let (height, balance, held) = (self.position(read)?, read.balance?, read.held?);
        let expected = statement.balance(height);
        let flaw = if exists && read.reason == Some(Reason::UnknownAccount) {
            "as unknown, but it exists".to_owned()
        } else if !expected.contains(&balance.into()) {
            format!("as {balance}, but the commits make it {expected:?}")
        } else if held > balance || !statement.may_hold(height, held.into()) {
            format!("with {held} of {balance} held, which no undecided transfers explain")
        } else {
            return None;
        };
        Some(format!("at height {height} {flaw}"))
    }
}

fn amount(touch: &Touch, fate: &Fate) -> i128 {
    fate.transfer.leg(touch.leg as usize).expect("a touch names a leg of its transfer").1.into()
}
