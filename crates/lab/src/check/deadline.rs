//! Once every shard involved has a quorum, a transfer reaches a certified outcome within 10 s.
//!
//! The 10 s start when it is sent, and start again whenever one of those quorums comes back, or its
//! gateway does. A replica that was killed is back as soon as it is started with its disk intact. A
//! cooperative that floods forfeits the promise where those 10 s overlap its flood or the draining.

use std::ops::Range;

use super::{Kind, Verdict, fates::Case};
use crate::{
    PROMISE_US,
    faults::{Absence, outages},
    history::Outcome,
};

/// When each shard had no quorum.
pub struct Quorums {
    /// By their start. One that never ended ends at `u64::MAX`.
    outages: Vec<(u16, Range<u64>)>,
}

impl Quorums {
    pub fn new(absences: &[Absence]) -> Self {
        Self { outages: outages(absences) }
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

pub fn check(case: &Case, quorums: &Quorums, verdict: &mut Verdict) {
    for record in case.records() {
        let waited_us = record.done_us.saturating_sub(record.sent_us);
        let unknown = record.outcome == Outcome::Unknown;
        if (unknown || record.is_decision() && waited_us > PROMISE_US)
            && let Some((_, transfer)) = case.trace.transfer(record.op)
        {
            let from_us = record.resumed_us.unwrap_or(record.sent_us);
            let deadline_us = quorums.deadline_us(&transfer.shards(case.size), from_us);
            let is_flooded = case.flood_by(record.op).is_some_and(|flood| {
                record.sent_us < flood.drained_us() && flood.from_us < deadline_us
            });
            if !is_flooded && deadline_us < if unknown { u64::MAX } else { record.done_us } {
                let how = if unknown { "was still unknown" } else { "was certified only" };
                let (op, sent_ms, waited_ms) = (record.op, record.sent_us / 1000, waited_us / 1000);
                let detail = format!("op {op}, sent at {sent_ms} ms, {how} {waited_ms} ms later");
                verdict.add(Kind::Late, detail);
            }
        }
    }
}
