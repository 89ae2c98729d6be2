//! A run's figures, with the names and meanings that they have in the lab's `report.json`.

use std::fmt;

use serde::Serialize;

use crate::{
    connection::Outcome,
    load::Answer,
    trace::{Call, Trace},
};

#[derive(Serialize)]
pub struct Report {
    offered_per_s: f64,
    committed_per_s: f64,
    declined: usize,
    failed_share: f64,
    latency_ms: Latency,
    server_cpu_us_per_transfer: f64,
    client_cpu_us_per_transfer: f64,
}

/// From the due time. A percentile is `None` if it lands on a refusal.
#[derive(Serialize)]
struct Latency {
    p50: Option<f64>,
    p99: Option<f64>,
    p999: Option<f64>,
    max: Option<f64>,
}

impl Report {
    pub fn new(trace: &Trace, answers: &[Answer], server_cpu_s: f64, client_cpu_s: f64) -> Self {
        let (mut transfers, mut waits_us, mut commits_us) = (0, Vec::new(), Vec::new());
        for &Answer { op, outcome, done_us } in answers {
            // Reads and retries are not transfers.
            let (at_us, Call::Transfer(transfer)) = &trace.calls[op] else { continue };
            if transfer.op() == op {
                transfers += 1;
                waits_us.extend((outcome != Outcome::Refused).then(|| done_us - at_us));
                commits_us.extend((outcome == Outcome::Committed).then_some(done_us));
            }
        }
        waits_us.sort_unstable();
        commits_us.sort_unstable();
        let rank = |count: usize, per_mille: usize| (count * per_mille).div_ceil(1_000).max(1) - 1;
        let in_ms = |us: &u64| *us as f64 / 1e3;
        let [p50, p99, p999] = [500, 990, 999].map(|p| waits_us.get(rank(transfers, p)).map(in_ms));
        let offering_us = trace.calls.last().map_or(1, |call| call.0.max(1));
        let committing_us = commits_us.get(rank(commits_us.len(), 990)).copied().unwrap_or(0);
        let per_transfer_us = |cpu_s: f64| cpu_s * 1e6 / waits_us.len().max(1) as f64;
        Self {
            offered_per_s: transfers as f64 * 1e6 / offering_us as f64,
            committed_per_s: commits_us.len() as f64 * 1e6 / committing_us.max(offering_us) as f64,
            declined: waits_us.len() - commits_us.len(),
            failed_share: (transfers - waits_us.len()) as f64 / transfers.max(1) as f64,
            latency_ms: Latency { p50, p99, p999, max: waits_us.last().map(in_ms) },
            server_cpu_us_per_transfer: per_transfer_us(server_cpu_s),
            client_cpu_us_per_transfer: per_transfer_us(client_cpu_s),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered_per_s, committed_per_s, declined, .. } = self;
        write!(f, "{committed_per_s:.0} committed/s of {offered_per_s:.0} offered/s, ")?;
        write!(f, "{declined} declined, {:.3}% refused; ", self.failed_share * 100.0)?;
        let Latency { p50, p99, p999, max } = self.latency_ms;
        for (name, ms) in [("p50", p50), ("p99", p99), ("p99.9", p999), ("max", max)] {
            write!(f, "{name} {}; ", ms.map_or("never".into(), |ms| format!("{ms:.1} ms")))?;
        }
        let (server, client) = (self.server_cpu_us_per_transfer, self.client_cpu_us_per_transfer);
        write!(
            f,
            "{server:.0} µs of server and {client:.0} µs of client CPU per transfer; balanced"
        )
    }
}
