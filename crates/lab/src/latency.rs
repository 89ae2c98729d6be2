//! How long some operations waited.
//!
//! Latency counts from when an operation was due. One *failed* if it ended in anything but a
//! commit, a balance or a true decline, and then counts in the percentiles as never answered.

use std::fmt;

use rayon::slice::ParallelSliceMut;
use serde::Serialize;

use crate::{
    history::{Outcome, Record},
    trace::Trace,
};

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
    /// The 98th.
    pub p98: Option<f64>,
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
        records.for_each(|record| waits.add(Wait::of(record, trace.due_us(record.op))));
        waits.latency()
    }

    /// Orders the worse last: by the 99th percentile, and then by failures.
    pub(crate) fn badness(&self) -> (u64, usize) {
        (self.p99.map_or(NEVER, |ms| (ms * 1e3) as u64), self.failed)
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

/// One operation's wait.
#[derive(Clone, Copy)]
pub(crate) struct Wait {
    /// As percentiles count it.
    counted_us: u64,
    /// For a certified answer, whatever that said.
    certified_us: Option<u64>,
}

impl Wait {
    pub fn of(record: &Record, due_us: u64) -> Self {
        let wait_us = record.done_us.saturating_sub(due_us);
        let is_certified = record.is_decision() || record.outcome == Outcome::Read;
        Self {
            counted_us: if record.is_answered() { wait_us } else { NEVER },
            certified_us: is_certified.then_some(wait_us),
        }
    }

    /// One that cannot fail.
    pub fn lasting(wait_us: u64) -> Self {
        Self { counted_us: wait_us, certified_us: Some(wait_us) }
    }
}

/// The waits of a group of operations.
#[derive(Default)]
pub(crate) struct Waits {
    waits_us: Vec<u64>,
    longest_us: Option<u64>,
}

impl Waits {
    pub fn add(&mut self, wait: Wait) {
        self.waits_us.push(wait.counted_us);
        self.add_to_longest(wait);
    }

    /// Lets a wait be the longest, without counting it in any percentile.
    pub fn add_to_longest(&mut self, wait: Wait) {
        self.longest_us = self.longest_us.max(wait.certified_us);
    }

    pub fn latency(mut self) -> Latency {
        self.waits_us.par_sort_unstable();
        let in_ms = |us: Option<u64>| us.filter(|&us| us != NEVER).map(|us| us as f64 / 1e3);
        let [p50, p98, p99, p999] =
            [500, 980, 990, 999].map(|p| in_ms(percentile(&self.waits_us, p)));
        let failed = self.waits_us.len() - self.waits_us.partition_point(|&us| us != NEVER);
        Latency {
            count: self.waits_us.len(),
            failed,
            p50,
            p98,
            p99,
            p999,
            max: in_ms(self.longest_us),
        }
    }
}

/// By nearest rank.
pub(crate) fn percentile(sorted: &[u64], per_mille: usize) -> Option<u64> {
    sorted.get((sorted.len() * per_mille).div_ceil(1_000).checked_sub(1)?).copied()
}
