//! Transfers a second and latency, from the counts that replicas give of their work.
//!
//! No certificate covers those counts, so each figure is the median of a shard's replicas. While
//! five answer, two liars cannot move it outside what correct replicas have said.

use std::{array, iter::zip};

use serde::Serialize;
use tallyport_client::health::ShardHealth;
use tallyport_protocol::{Work, wire::Status};

use crate::sample::Sample;

const CLASSES: usize = Work::WAIT_BOUNDS_MS.len() + 1;

/// What was done between two samples.
#[derive(Clone, Copy, Default)]
pub struct Rates {
    requests_per_s: f64,
    /// For each class of wait, the decisions in it and in all before it.
    waited_at_most: [u64; CLASSES],
}

/// Rates as they are shown.
#[derive(Clone, Copy, Serialize)]
pub struct Figures {
    per_s: f64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
}

impl Rates {
    pub fn of_each_shard(then: &Sample, now: &Sample) -> Vec<Self> {
        let seconds = (now.taken - then.taken).as_secs_f64();
        zip(&then.shards, &now.shards).map(|(then, now)| Self::of(then, now, seconds)).collect()
    }

    fn of(then: &ShardHealth, now: &ShardHealth, seconds: f64) -> Self {
        let pairs = zip(&then.replicas, &now.replicas);
        let works = Vec::from_iter(pairs.filter_map(|(a, b)| work_of(&a.1).zip(work_of(&b.1))));
        // A count that went back is that of a replica which has restarted.
        let median_rise = |count: &dyn Fn(&Work) -> u64| {
            let rises = works.iter().filter_map(|(then, now)| count(now).checked_sub(count(then)));
            let mut rises = Vec::from_iter(rises);
            rises.sort_unstable();
            rises.get(rises.len() / 2).copied().unwrap_or(0)
        };
        let up_to = |class: usize, work: &Work| {
            work.waits[..=class].iter().copied().fold(0, u64::saturating_add)
        };
        Self {
            requests_per_s: median_rise(&|work| work.requests) as f64 / seconds,
            waited_at_most: array::from_fn(|class| median_rise(&|work| up_to(class, work))),
        }
    }

    pub fn plus(self, other: &Self) -> Self {
        let sum =
            |class: usize| self.waited_at_most[class].saturating_add(other.waited_at_most[class]);
        let requests_per_s = self.requests_per_s + other.requests_per_s;
        Self { requests_per_s, waited_at_most: array::from_fn(sum) }
    }

    pub fn figures(&self) -> Figures {
        let (p50_ms, p99_ms) = (self.quantile_ms(0.5), self.quantile_ms(0.99));
        Figures { per_s: self.requests_per_s, p50_ms, p99_ms }
    }

    /// Takes the waits in a class to be evenly spread, and those beyond the last bound to be at it.
    fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = quantile * self.waited_at_most.last().copied().filter(|&all| all > 0)? as f64;
        let (mut lower, mut below) = (0.0, 0.0);
        for (upper, count) in zip(Work::WAIT_BOUNDS_MS, self.waited_at_most) {
            let (upper, count) = (upper as f64, count as f64);
            if count >= rank {
                return Some(lower + (upper - lower) * (rank - below) / (count - below));
            }
            (lower, below) = (upper, count);
        }
        Some(lower)
    }
}

/// A replica that is catching up counts nothing.
fn work_of(status: &Option<Status>) -> Option<&Work> {
    status.as_ref().filter(|status| status.voting).map(|status| &status.work)
}
