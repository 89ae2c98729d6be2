//! How well clients were served, from a trace and its history.
//!
//! [`crate::latency`] says how a wait is counted, and what it is to fail. Retries and reads are not
//! transfers, and are counted apart.

use std::{collections::BTreeMap, fmt};

use rayon::slice::ParallelSliceMut;
use serde::Serialize;

use crate::{
    history::{Outcome, Reason, Record},
    latency::{Latency, Milliseconds, Wait, Waits, percentile},
    trace::{Action, Trace, Transfer},
};

pub(crate) const SECOND_US: u64 = 1_000_000;

/// One second of a run.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Second {
    /// Transfers that were due in it.
    pub offered: usize,
    /// Those of them that were never sent.
    pub refused: usize,
    /// Commits that were verified in it.
    pub commits: usize,
    /// The median latency of those that were due in it.
    pub p50_ms: Option<f64>,
    /// Their 99th percentile.
    pub p99_ms: Option<f64>,
    /// Their longest wait for a certified answer.
    pub max_ms: Option<f64>,
}

/// The figures of a run that clients can see.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Service {
    /// For how long load was offered.
    pub seconds: f64,
    /// How many transfers were.
    pub transfers: usize,
    /// Their rate.
    pub offered_per_s: f64,
    /// Commits over the time that load was offered or, if 99% of them took longer, over that time.
    pub committed_per_s: f64,
    /// The share of transfers that failed.
    pub failed_share: f64,
    /// How many transfers had each outcome.
    pub outcomes: BTreeMap<Outcome, usize>,
    /// How many were aborted or refused for each reason.
    pub reasons: BTreeMap<Reason, usize>,
    /// How many retries had each outcome.
    pub retries: BTreeMap<Outcome, usize>,
    /// How many reads had each outcome.
    pub reads: BTreeMap<Outcome, usize>,
    /// The latency of transfers.
    pub latency_ms: Latency,
    /// The same, by the number of shards that they touch.
    pub latency_ms_by_shards: BTreeMap<usize, Latency>,
    /// The same, of all that touch more than one.
    pub cross_shard_latency_ms: Latency,
    /// The cooperative whose transfers had the worst p99, and their latency.
    pub worst_cooperative: Option<(u32, Latency)>,
    /// The latency of reads.
    pub read_latency_ms: Latency,
    /// How long after they were due operations were sent: the load generator's part of latency.
    pub send_lag_ms: Latency,
    /// The run, second by second.
    pub per_second: Vec<Second>,
}

impl Service {
    /// Measures a run that offered load for `duration_us`.
    pub fn measure(trace: &Trace, history: &[Record], duration_us: u64) -> Self {
        let mut tally = Tally::default();
        history.iter().for_each(|record| tally.add(trace, record));
        let Tally { mut outcomes, mut reasons, mut commits_us, mut by_second, .. } = tally;
        for outcome in [Outcome::Committed, Outcome::Aborted, Outcome::Refused, Outcome::Unknown] {
            outcomes.entry(outcome).or_default();
        }
        for reason in Reason::ALL {
            reasons.entry(reason).or_default();
        }
        commits_us.par_sort_unstable();
        let last_second = commits_us.last().map_or(0, |done_us| done_us / SECOND_US) as usize;
        by_second.resize_with(by_second.len().max(last_second + 1), Waits::default);
        let commits_before = |second| commits_us.partition_point(|at| at / SECOND_US < second);
        let per_second = (0..).zip(by_second).map(|(second, waits)| {
            let Latency { count, p50, p99, max, .. } = waits.latency();
            let commits = commits_before(second + 1) - commits_before(second);
            let refused = tally.refusals.get(&second).copied().unwrap_or(0);
            Second { offered: count, refused, commits, p50_ms: p50, p99_ms: p99, max_ms: max }
        });

        let latency_ms = tally.transfers.latency();
        let Latency { count: transfers, failed, .. } = latency_ms;
        let committing_us = duration_us.max(percentile(&commits_us, 990).unwrap_or(0));
        let by_shards = tally.by_shards.into_iter().map(|(span, waits)| (span, waits.latency()));
        let by_cooperative =
            tally.by_cooperative.into_iter().map(|(c, waits)| (c, waits.latency()));
        Self {
            seconds: duration_us as f64 / SECOND_US as f64,
            transfers,
            offered_per_s: per_s(transfers, duration_us),
            committed_per_s: per_s(commits_us.len(), committing_us),
            failed_share: failed as f64 / transfers.max(1) as f64,
            outcomes,
            reasons,
            retries: tally.retries,
            reads: tally.reads,
            latency_ms,
            latency_ms_by_shards: by_shards.collect(),
            cross_shard_latency_ms: tally.cross_shard.latency(),
            worst_cooperative: by_cooperative.max_by_key(|(_, latency)| latency.badness()),
            read_latency_ms: tally.read_waits.latency(),
            send_lag_ms: tally.send_lags.latency(),
            per_second: per_second.collect(),
        }
    }

    /// A total, over the transfers that got a certified outcome.
    pub fn per_transfer(&self, total: f64) -> f64 {
        let decided = self.outcomes[&Outcome::Committed] + self.outcomes[&Outcome::Aborted];
        total / decided.max(1) as f64
    }
}

/// The rate of `count` things in `time_us`.
pub(crate) fn per_s(count: usize, time_us: u64) -> f64 {
    count as f64 * SECOND_US as f64 / time_us.max(1) as f64
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let count = |outcome| self.outcomes[&outcome];
        write!(f, "transfers   {}: {} committed", self.transfers, count(Outcome::Committed))?;
        for (reason, count) in self.reasons.iter().filter(|(_, count)| **count > 0) {
            write!(f, ", {count} {reason}")?;
        }
        writeln!(f, ", {} unknown", count(Outcome::Unknown))?;
        writeln!(
            f,
            "throughput  {:.0} committed/s of {:.0} offered/s, {:.3}% failed",
            self.committed_per_s,
            self.offered_per_s,
            self.failed_share * 100.0
        )?;
        if let Latency { count: 1.., p50, p99, .. } = self.cross_shard_latency_ms {
            writeln!(f, "cross-shard p50 {}, p99 {}", Milliseconds(p50), Milliseconds(p99))?;
        }
        let Latency { p50, p98, p99, p999, max, .. } = self.latency_ms;
        let [p50, p98, p99, p999, max] = [p50, p98, p99, p999, max].map(Milliseconds);
        write!(f, "latency     p50 {p50}, p98 {p98}, p99 {p99}, p99.9 {p999}, max {max}")
    }
}

#[derive(Default)]
struct Tally {
    outcomes: BTreeMap<Outcome, usize>,
    reasons: BTreeMap<Reason, usize>,
    retries: BTreeMap<Outcome, usize>,
    reads: BTreeMap<Outcome, usize>,
    commits_us: Vec<u64>,
    /// By the second in which they were due.
    refusals: BTreeMap<u64, usize>,
    transfers: Waits,
    by_shards: BTreeMap<usize, Waits>,
    cross_shard: Waits,
    by_cooperative: BTreeMap<u32, Waits>,
    by_second: Vec<Waits>,
    read_waits: Waits,
    send_lags: Waits,
}

impl Tally {
    fn add(&mut self, trace: &Trace, record: &Record) {
        let Some(operation) = trace.operations().get(record.op as usize) else { return };
        let (due_us, outcome) = (operation.at_us, record.outcome);
        self.send_lags.add(Wait::lasting(record.sent_us.saturating_sub(due_us)));
        match &operation.action {
            Action::Read { .. } => {
                *self.reads.entry(outcome).or_default() += 1;
                self.read_waits.add(Wait::of(record, due_us));
            }
            Action::Retry { .. } => {
                *self.retries.entry(outcome).or_default() += 1;
                self.transfers.add_to_longest(Wait::of(record, due_us));
            }
            Action::Transfer(transfer) => self.add_transfer(trace, transfer, record),
        }
    }

    fn add_transfer(&mut self, trace: &Trace, transfer: &Transfer, record: &Record) {
        let due_us = trace.due_us(record.op);
        *self.outcomes.entry(record.outcome).or_default() += 1;
        if let Some(reason) = record.reason {
            *self.reasons.entry(reason).or_default() += 1;
        }
        match record.outcome {
            Outcome::Committed => self.commits_us.push(record.done_us),
            Outcome::Refused => *self.refusals.entry(due_us / SECOND_US).or_default() += 1,
            _ => {}
        }

        let (wait, second) = (Wait::of(record, due_us), (due_us / SECOND_US) as usize);
        self.transfers.add(wait);
        self.by_second.resize_with(self.by_second.len().max(second + 1), Waits::default);
        self.by_second[second].add(wait);
        let span = transfer.shards(trace.size()).len();
        self.by_shards.entry(span).or_default().add(wait);
        if span > 1 {
            self.cross_shard.add(wait);
        }
        if let Some(cooperative) = transfer.submitter() {
            self.by_cooperative.entry(cooperative).or_default().add(wait);
        }
    }
}
