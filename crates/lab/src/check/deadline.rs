//! Once every shard involved has a quorum, a transfer reaches a certified commit or abort within 10 s. A lapse is neither.
//!
//! The 10 s start when it is sent, and start again whenever one of those quorums comes back, or its
//! gateway does. A replica that was killed is back as soon as it is started with its disk intact. A
//! cooperative that floods forfeits the promise where those 10 s overlap its flood or the draining.
//! Where the machines had room, nothing excuses a late sending, so they start when it was due.
//!
//! "Never paid" is not a certified outcome. It has the same 10 s, and is allowed only for a key that
//! was made about a lifetime earlier.

use std::ops::{Range, RangeInclusive};

use tallyport_protocol::MAX_LIFETIME_MS;

use super::{Kind, Verdict, fates::Case};
use crate::{
    PROMISE_US,
    faults::{Absence, outages},
    history::Outcome,
};

/// No younger key can have been forgotten, however liars move block time.
pub const LEAST_VOID_AGE_US: u64 = MAX_LIFETIME_MS * 1_000 - PROMISE_US;

/// When each shard had no quorum.
pub struct Quorums {
    /// By their start. One that never ended ends at `u64::MAX`.
    outages: Vec<(u16, Range<u64>)>,
}

impl Quorums {
    pub fn new(absences: &[Absence]) -> Self {
        Self { outages: outages(absences) }
    }

    /// Whether all of `shards` had quorums throughout this time.
    pub fn held(&self, shards: &[u16], during_us: RangeInclusive<u64>) -> bool {
        let mut outages = self.outages.iter().filter(|(shard, _)| shards.contains(shard));
        outages.all(|(_, it)| it.end <= *during_us.start() || *during_us.end() < it.start)
    }

    /// The end of the first 10 s after `from_us` in which all of `shards` had quorums. It is
    /// `u64::MAX` if there were none.
    pub fn deadline_us(&self, shards: &[u16], from_us: u64) -> u64 {
        let outages = self.outages.iter().filter(|(shard, _)| shards.contains(shard));
        outages.fold(from_us.saturating_add(PROMISE_US), |deadline_us, (_, outage)| {
            let restarted_us = outage.end.saturating_add(PROMISE_US);
            if outage.start < deadline_us { deadline_us.max(restarted_us) } else { deadline_us }
        })
    }
}

pub fn check(case: &Case, quorums: &Quorums, has_room: bool, verdict: &mut Verdict) {
    for record in case.records() {
        let due_us = case.trace.operations()[record.op as usize].at_us;
        let start_us = if has_room { due_us } else { record.sent_us };
        let waited_us = record.done_us.saturating_sub(start_us);
        let unknown = record.outcome == Outcome::Unknown;
        if record.is_void()
            && let Some((first, _)) = case.trace.transfer(record.op)
            && record.done_us < case.trace.operations()[first as usize].at_us + LEAST_VOID_AGE_US
        {
            let detail = format!("op {} was called never paid while its key was new", record.op);
            verdict.add(Kind::Late, detail);
        } else if (unknown || (record.is_decision() || record.is_void()) && waited_us > PROMISE_US)
            && let Some((_, transfer)) = case.trace.transfer(record.op)
        {
            let from = |from_us| quorums.deadline_us(&case.homes.shards(transfer), from_us);
            let deadline_us = match &record.away_us {
                Some(away_us) if away_us.start < from(start_us) => from(away_us.end),
                _ => from(start_us),
            };
            let is_flooded = case.flood_by(record.op).is_some_and(|flood| {
                record.sent_us < flood.drained_us() && flood.from_us < deadline_us
            });
            if !is_flooded && deadline_us < if unknown { u64::MAX } else { record.done_us } {
                let how = match record.outcome {
                    Outcome::Unknown => "was still unknown",
                    Outcome::Refused => "was called never paid",
                    _ => "was certified only",
                };
                let (op, start_ms, waited_ms) = (record.op, start_us / 1000, waited_us / 1000);
                let began = if has_room { "due" } else { "sent" };
                let detail =
                    format!("op {op}, {began} at {start_ms} ms, {how} {waited_ms} ms later");
                verdict.add(Kind::Late, detail);
            }
        }
    }
}
