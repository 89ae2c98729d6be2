//! `tallyport-lab overload`: a workload in the simulator, on replicas of a given speed.

use anyhow::Result;
use clap::Args;
use tallyport_lab::sim::overload::{Report, Scenario};

use crate::size::SizeArgs;

#[derive(Args)]
pub struct OverloadArgs {
    #[command(flatten)]
    scenario: Scenario,
    #[command(flatten)]
    size: SizeArgs,
}

impl OverloadArgs {
    pub fn play(self) -> Result<Report> {
        self.scenario.play(self.size.resolve(None))
    }
}
