//! How well clients were served, from a trace and its history.
//!
//! Latency counts from when a transfer was due. A transfer *failed* if it ended in anything but a
//! commit or a true decline, and then counts in the percentiles as never answered. Retries and
//! reads are not transfers, and are counted apart.

use std::{collections::BTreeMap, fmt};

use rayon::slice::ParallelSliceMut;
use serde::Serialize;

use crate::{
    history::{Outcome, Reason, Record},
    trace::{Action, Trace},
};

pub(crate) const SECOND_US: u64 = 1_000_000;
const NEVER: u64 = u64::MAX;

/// Percentiles in milliseconds. One is `None` if it lands on something that was never answered.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Latency {
    /// Of how many operations.
    pub count: usize,
    /// How many of them failed.
    pub failed: usize,
    /// The median.
    pub p50: Option<f64>,
    /// The 99th.
    pub p99: Option<f64>,
    /// The 99.9th.
    pub p999: Option<f64>,
    /// The longest wait for a certified answer, whatever it said.
    pub max: Option<f64>,
}

impl Latency {
    /// That of some operations of a trace.
    pub fn of<'a>(trace: &Trace, records: impl Iterator<Item = &'a Record>) -> Self {
        let mut waits = Waits::default();
        for record in records {
            let (counted_us, certified_us) = waits_us(record, trace.due_us(record.op));
            waits.add(counted_us, certified_us);
        }
        waits.latency()
    }
}

/// Shows a time that may be "never".
pub(crate) struct Milliseconds(pub Option<f64>);

impl fmt::Display for Milliseconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(ms) => write!(f, "{ms:.1} ms"),
            None => f.write_str("never"),
        }
    }
}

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
        let rate = |count, time_us: u64| count as f64 * SECOND_US as f64 / time_us.max(1) as f64;
        Self {
            seconds: duration_us as f64 / SECOND_US as f64,
            transfers,
            offered_per_s: rate(transfers, duration_us),
            committed_per_s: rate(commits_us.len(), committing_us),
            failed_share: failed as f64 / transfers.max(1) as f64,
            outcomes,
            reasons,
            retries: tally.retries,
            reads: tally.reads,
            latency_ms,
            latency_ms_by_shards: tally
                .by_shards
                .into_iter()
                .map(|(n, w)| (n, w.latency()))
                .collect(),
            cross_shard_latency_ms: tally.cross_shard.latency(),
            worst_cooperative: (tally.by_cooperative.into_iter())
                .map(|(cooperative, waits)| (cooperative, waits.latency()))
                .max_by_key(|(_, latency)| {
                    (latency.p99.map_or(NEVER, |ms| (ms * 1e3) as u64), latency.failed)
                }),
            read_latency_ms: tally.read_waits.latency(),
            send_lag_ms: tally.send_lags.latency(),
            per_second: per_second.collect(),
        }
    }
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
        let Latency { p50, p99, p999, max, .. } = self.latency_ms;
        let [p50, p99, p999, max] = [p50, p99, p999, max].map(Milliseconds);
        if let cross @ Latency { count: 1.., .. } = &self.cross_shard_latency_ms {
            writeln!(
                f,
                "cross-shard p50 {}, p99 {}",
                Milliseconds(cross.p50),
                Milliseconds(cross.p99)
            )?;
        }
        write!(f, "latency     p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}")
    }
}

/// An operation's wait as percentiles count it, and its wait for a certified answer.
fn waits_us(record: &Record, due_us: u64) -> (u64, Option<u64>) {
    let wait_us = record.done_us.saturating_sub(due_us);
    let is_certified = record.is_decision() || record.outcome == Outcome::Read;
    (if record.is_answered() { wait_us } else { NEVER }, is_certified.then_some(wait_us))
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
        let (counted_us, certified_us) = waits_us(record, operation.at_us);
        let lag_us = record.sent_us.saturating_sub(operation.at_us);
        self.send_lags.add(lag_us, Some(lag_us));
        match &operation.action {
            Action::Read { .. } => {
                *self.reads.entry(record.outcome).or_default() += 1;
                self.read_waits.add(counted_us, certified_us);
            }
            Action::Retry { .. } => {
                *self.retries.entry(record.outcome).or_default() += 1;
                self.transfers.longest_us = self.transfers.longest_us.max(certified_us);
            }
            Action::Transfer(transfer) => {
                *self.outcomes.entry(record.outcome).or_default() += 1;
                if let Some(reason) = record.reason {
                    *self.reasons.entry(reason).or_default() += 1;
                }
                if record.outcome == Outcome::Committed {
                    self.commits_us.push(record.done_us);
                }
                if record.outcome == Outcome::Refused {
                    *self.refusals.entry(operation.at_us / SECOND_US).or_default() += 1;
                }
                let second = (operation.at_us / SECOND_US) as usize;
                self.by_second.resize_with(self.by_second.len().max(second + 1), Waits::default);
                let span = transfer.shards(trace.size()).len();
                let by_shards = self.by_shards.entry(span);
                let cross_shard = (span > 1).then_some(&mut self.cross_shard);
                let by_cooperative =
                    transfer.submitter().map(|c| self.by_cooperative.entry(c).or_default());
                let groups =
                    [&mut self.transfers, &mut self.by_second[second], by_shards.or_default()];
                for waits in groups.into_iter().chain(by_cooperative).chain(cross_shard) {
                    waits.add(counted_us, certified_us);
                }
            }
        }
    }
}

#[derive(Default)]
struct Waits {
    waits_us: Vec<u64>,
    longest_us: Option<u64>,
}

impl Waits {
    fn add(&mut self, counted_us: u64, certified_us: Option<u64>) {
        self.waits_us.push(counted_us);
        self.longest_us = self.longest_us.max(certified_us);
    }

    fn latency(mut self) -> Latency {
        self.waits_us.par_sort_unstable();
        let in_ms = |us: Option<u64>| us.filter(|&us| us != NEVER).map(|us| us as f64 / 1e3);
        let [p50, p99, p999] = [500, 990, 999].map(|p| in_ms(percentile(&self.waits_us, p)));
        let failed = self.waits_us.len() - self.waits_us.partition_point(|&us| us != NEVER);
        Latency { count: self.waits_us.len(), failed, p50, p99, p999, max: in_ms(self.longest_us) }
    }
}

/// By nearest rank.
fn percentile(sorted: &[u64], per_mille: usize) -> Option<u64> {
    sorted.get((sorted.len() * per_mille).div_ceil(1_000).checked_sub(1)?).copied()
}
