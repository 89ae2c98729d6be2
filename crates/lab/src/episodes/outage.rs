//! What one shard's outage costs everyone else.

use std::{collections::HashMap, fmt, ops::Range};

use serde::Serialize;

use super::{Phases, in_seconds, longest_ms, transfers};
use crate::{
    faults::{Absence, outages},
    history::{Outcome, Record},
    latency::Milliseconds,
    size::Account,
    trace::{Trace, Transfer},
};

/// A transfer that needs the shard is *stuck* if it waits through this much of the outage.
const STUCK_US: u64 = 1_000_000;

/// The time for which one shard had no quorum, and how clients were served around it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Outage {
    /// Which shard.
    pub shard: u16,
    /// When it lost its quorum, and when it had it again.
    pub between_s: [f64; 2],
    /// The transfers that avoid it.
    pub avoiding: Phases,
    /// Those of them on an account that a stuck transfer names. During the outage, only those that
    /// were due while it was stuck.
    pub avoiding_on_stuck_accounts: Phases,
    /// How many transfers that need the shard were outstanding at some moment of the outage.
    pub caught: usize,
    /// How many of those were stuck.
    pub stuck: usize,
    /// How many of the caught have a healthy home.
    pub caught_with_healthy_home: usize,
    /// How many of those were stuck and never aborted. In an outage that is longer than the vote
    /// deadline, they are the ones that home committed, and left in flight.
    pub left_waiting: usize,
    /// How far into the outage the last of these was sent.
    pub last_left_waiting_ms: Option<f64>,
    /// The longest from sending one with a healthy home until a client saw its home at the block that decided
    /// it, which ends the hold there. `None` if one was never decided.
    pub longest_hold_ms: Option<f64>,
    /// From the shard's return until all the caught had their outcome. `None` if some never did.
    pub resolved_after_ms: Option<f64>,
}

impl Outage {
    /// Measures a run that had exactly one outage, if that ended.
    pub fn measure(trace: &Trace, history: &[Record], absences: &[Absence]) -> Option<Self> {
        let [(shard, out_us)] = outages(absences).try_into().ok()?;
        if out_us.end == u64::MAX {
            return None;
        }
        let needs_it = |transfer: &Transfer| {
            transfer.legs().any(|leg| trace.size().shard_of(leg.0.cooperative) == Some(shard))
        };
        let overlap_us = |record: &Record| {
            record.done_us.min(out_us.end).checked_sub(record.sent_us.max(out_us.start))
        };
        let caught = transfers(trace, history, |record, transfer| {
            record.was_sent() && overlap_us(record).is_some() && needs_it(transfer)
        });
        let stuck = caught.iter().copied().filter(|record| overlap_us(record) >= Some(STUCK_US));
        let stuck_us = by_account(trace, stuck.clone());
        let on_stuck_accounts = transfers(trace, history, |record, transfer| {
            let due_us = trace.due_us(record.op);
            let mut times_us = transfer.legs().filter_map(|leg| stuck_us.get(&leg.0)).flatten();
            !needs_it(transfer)
                && times_us.any(|stuck_us| stuck_us.contains(&due_us) || !out_us.contains(&due_us))
        });
        let homed = caught.iter().filter_map(|&record| {
            let home = trace.transfer(record.op)?.1.home(trace.size())?;
            (home != shard).then_some((record, home))
        });
        let waiting = homed.clone().map(|(record, _)| record).filter(|&record| {
            record.outcome != Outcome::Aborted && overlap_us(record) >= Some(STUCK_US)
        });
        let into_us = |record: &Record| Some(record.sent_us.saturating_sub(out_us.start));
        let first_seen_us = sightings(trace, history);
        let hold_us = |(record, home): (&Record, u16)| {
            let (seen, height) = (&first_seen_us[usize::from(home)], record.height(home)?);
            let (_, seen_us) = seen.get(seen.partition_point(|sighting| sighting.0 < height))?;
            Some(seen_us.saturating_sub(record.sent_us))
        };
        let late_us = |r: &&Record| r.is_decision().then(|| r.done_us.saturating_sub(out_us.end));
        let avoiding = transfers(trace, history, |_, transfer| !needs_it(transfer));
        Some(Self {
            shard,
            between_s: in_seconds(&out_us),
            avoiding: Phases::of(trace, &avoiding, &out_us),
            avoiding_on_stuck_accounts: Phases::of(trace, &on_stuck_accounts, &out_us),
            caught: caught.len(),
            stuck: stuck.count(),
            caught_with_healthy_home: homed.clone().count(),
            left_waiting: waiting.clone().count(),
            last_left_waiting_ms: longest_ms(waiting.map(into_us)),
            longest_hold_ms: longest_ms(homed.map(hold_us)),
            resolved_after_ms: longest_ms(caught.iter().map(late_us)),
        })
    }
}

/// When each account had one of these transfers outstanding.
fn by_account<'a>(
    trace: &Trace,
    records: impl Iterator<Item = &'a Record>,
) -> HashMap<Account, Vec<Range<u64>>> {
    let mut accounts = HashMap::<_, Vec<_>>::new();
    for record in records {
        for (account, _) in trace.transfer(record.op).iter().flat_map(|sent| sent.1.legs()) {
            accounts.entry(account).or_default().push(record.sent_us..record.done_us);
        }
    }
    accounts
}

/// For each shard, heights in ascending order, each with when it or a later one was first seen.
fn sightings(trace: &Trace, history: &[Record]) -> Vec<Vec<(u64, u64)>> {
    let mut shards = vec![Vec::new(); trace.size().shards.into()];
    for record in history {
        for &(shard, height) in record.heights.iter().filter(|h| h.0 < trace.size().shards) {
            shards[usize::from(shard)].push((height, record.done_us));
        }
    }
    for seen in &mut shards {
        seen.sort_unstable_by(|a, b| b.cmp(a));
        seen.dedup_by(|lower, higher| lower.1 >= higher.1);
        seen.reverse();
    }
    shards
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { shard, between_s: [from_s, until_s], caught, stuck, .. } = self;
        writeln!(f, "outage      shard {shard}, from {from_s:.1} s to {until_s:.1} s")?;
        writeln!(f, "            avoiding it: {}", self.avoiding)?;
        writeln!(f, "            those on stuck accounts: {}", self.avoiding_on_stuck_accounts)?;
        let (homed, hold) = (self.caught_with_healthy_home, Milliseconds(self.longest_hold_ms));
        writeln!(f, "            {caught} caught, {stuck} stuck, {homed} with a healthy home")?;
        let (waiting, last) = (self.left_waiting, Milliseconds(self.last_left_waiting_ms));
        writeln!(f, "            {waiting} of those left waiting, the last sent {last} into it")?;
        let resolved = Milliseconds(self.resolved_after_ms);
        writeln!(
            f,
            "            longest hold there {hold}; all resolved {resolved} after its return"
        )
    }
}
