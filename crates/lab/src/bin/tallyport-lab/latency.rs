//! `tallyport-lab latency`: a workload in the simulator, at a distance.

use anyhow::Result;
use clap::Args;
use tallyport_lab::{
    sim::stopwatch::{self, Geography, Timed},
    workload::Workload,
};

use crate::size::SizeArgs;

#[derive(Args)]
pub struct LatencyArgs {
    #[command(flatten)]
    geography: Geography,
    /// The kind of traffic
    #[arg(long, value_name = "NAME", default_value = "clearing")]
    workload: Workload,
    /// Transfers a second
    #[arg(long, value_name = "R", default_value_t = 1_000.0)]
    rate: f64,
    /// For how many simulated seconds
    #[arg(long, value_name = "T", default_value_t = 10.0)]
    seconds: f64,
    /// What the workload and the network are drawn from
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    size: SizeArgs,
}

impl LatencyArgs {
    pub fn time(self) -> Result<Timed> {
        let Self { geography, workload, rate, seconds, seed, size } = self;
        stopwatch::time(
            geography,
            &workload.generate(size.resolve(None), rate, seconds, seed)?,
            seed,
        )
    }
}
