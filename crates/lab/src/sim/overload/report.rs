//! What clients got, second by second.

use std::fmt;

use serde::Serialize;

use crate::{
    episodes::Neighbours,
    faults::Flood,
    history::{Outcome, Reason, Record},
    latency::{Latency, Milliseconds},
    service::SECOND_US,
    trace::Trace,
};

/// What a [scenario](super::Scenario) came to. It leaves out the flooders' own transfers.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The latency of all transfers. Its `max` is the longest wait of one that was sent.
    pub latency_ms: Latency,
    /// How many were refused unsent.
    pub refused: usize,
    /// How many could not start in time, and were aborted.
    pub withdrawn: usize,
    /// How many were sent, and never had an outcome.
    pub unknown: usize,
    /// How the flooders' neighbours were served, if there was a flood.
    pub neighbours: Option<Neighbours>,
    /// Each second of the load.
    pub seconds: Vec<Second>,
}

/// One second of a run.
#[derive(Clone, Debug, Serialize)]
pub struct Second {
    /// The latency of the transfers that were due in it.
    pub latency_ms: Latency,
    /// How many of them were refused unsent.
    pub refused: usize,
    /// How many commits were verified in it.
    pub committed: usize,
    /// The share of it for which the busiest replica worked.
    pub busy_share: f64,
}

impl Report {
    pub(super) fn new(
        trace: &Trace,
        history: &[Record],
        busy_shares: &[f64],
        floods: &[Flood],
    ) -> Self {
        let second = |(second, &busy_share): (u64, &f64)| {
            let due = history.iter().filter(|it| trace.due_us(it.op) / SECOND_US == second);
            let done = history.iter().filter(|it| it.done_us / SECOND_US == second);
            Second {
                latency_ms: Latency::of(trace, due.clone()),
                refused: count(due, Outcome::Refused),
                committed: count(done, Outcome::Committed),
                busy_share,
            }
        };
        Self {
            latency_ms: Latency::of(trace, history.iter()),
            refused: count(history.iter(), Outcome::Refused),
            withdrawn: history.iter().filter(|it| it.reason == Some(Reason::Expired)).count(),
            unknown: count(history.iter(), Outcome::Unknown),
            neighbours: Neighbours::measure(trace, history, floods),
            seconds: (0..).zip(busy_shares).map(second).collect(),
        }
    }
}

fn count<'a>(records: impl Iterator<Item = &'a Record>, outcome: Outcome) -> usize {
    records.filter(|record| record.outcome == outcome).count()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, " s     due  commits refused  failed  busy        p50        p99    longest")?;
        for (number, Second { latency_ms, refused, committed, busy_share }) in
            self.seconds.iter().enumerate()
        {
            let Latency { count, failed, p50, p99, max, .. } = *latency_ms;
            let [p50, p99, max] = [p50, p99, max].map(|ms| Milliseconds(ms).to_string());
            write!(f, "{number:2} {count:7} {committed:8} {refused:7} {failed:7} ")?;
            writeln!(f, "{:4.0}% {p50:>10} {p99:>10} {max:>10}", busy_share * 100.0)?;
        }
        self.neighbours.iter().try_for_each(|neighbours| write!(f, "{neighbours}"))?;
        let Self {
            latency_ms: Latency { count, failed, p99, max, .. },
            refused,
            withdrawn,
            unknown,
            ..
        } = *self;
        write!(
            f,
            "{count} transfers, {failed} failed: {refused} refused, {withdrawn} withdrawn, {unknown} unknown; "
        )?;
        write!(f, "p99 {}, longest wait {}", Milliseconds(p99), Milliseconds(max))
    }
}
