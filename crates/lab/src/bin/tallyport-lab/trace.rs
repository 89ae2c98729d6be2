//! `tallyport-lab trace`: a workload as a file.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use tallyport_lab::workload::Workload;

use crate::size::SizeArgs;

#[derive(Args)]
pub struct TraceArgs {
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The kind of traffic
    #[arg(long, value_name = "NAME")]
    workload: Workload,
    /// Transfers a second
    #[arg(long, value_name = "R")]
    rate: f64,
    /// For how long
    #[arg(long, value_name = "T")]
    seconds: f64,
    /// What it is drawn from
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    size: SizeArgs,
}

impl TraceArgs {
    pub fn write(self) -> Result<()> {
        let Self { out, workload, rate, seconds, seed, size } = self;
        workload.generate(size.resolve(None), rate, seconds, seed)?.write(&out)
    }
}
