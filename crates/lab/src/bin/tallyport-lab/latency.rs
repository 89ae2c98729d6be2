//! `tallyport-lab latency`: a workload in the simulator, at a distance.

use anyhow::{Context, Result};
use clap::Args;
use tallyport_lab::{
    settings::Settings,
    sim::stopwatch::{self, Conditions, Geography, Timed, Trouble},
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
    /// Multiply the rate by this for the middle half of the run
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    surge: f64,
    /// For how many simulated seconds
    #[arg(long, value_name = "T", default_value_t = 10.0)]
    seconds: f64,
    /// How many of those to leave out of the figures, while streams between shards are still cold
    #[arg(long, value_name = "T", default_value_t = 0)]
    run_up: u16,
    /// Let each client follow its feed too, as a gateway does
    #[arg(long)]
    feeds: bool,
    /// What the workload and the network are drawn from
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    size: SizeArgs,
    #[command(flatten)]
    trouble: Trouble,
    #[command(flatten)]
    settings: Settings,
    /// Print what happens; the load begins at 3 s, and `tallyport=trace` adds every message
    #[arg(long, value_name = "FILTER", num_args = 0..=1, default_missing_value = "tallyport=debug")]
    trace: Option<String>,
}

impl LatencyArgs {
    pub fn time(self) -> Result<Timed> {
        let Self { geography, workload, rate, surge, seconds, seed, trouble, settings, .. } = self;
        let run_up_us = u64::from(self.run_up) * 1_000_000;
        let events = self.trace.map(|filter| filter.parse()).transpose().context("--trace")?;
        let trace =
            workload.generate_with_surge(self.size.resolve(None), rate, surge, seconds, seed)?;
        let conditions =
            Conditions { settings, format: None, trouble, run_up_us, feeds: self.feeds, events };
        stopwatch::time_under(conditions, geography, &trace, seed)
    }
}
