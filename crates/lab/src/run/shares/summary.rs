//! A merged run's figures: `report.json`, and the summary that is printed.

use std::fmt;

use serde::Serialize;
use tallyport_protocol::Timing;

use super::{Played, Recipe};
use crate::{
    check::Verdict,
    run::{GatewayUsage, Usage},
    service::Service,
    size::Size,
};

/// What many players did, what it cost and what was found.
#[derive(Clone, Debug, Serialize)]
pub struct Merged {
    /// What they were told.
    pub recipe: Recipe,
    /// The network's size.
    pub size: Size,
    /// Its timing, unless it was another build's.
    pub timing: Option<Timing>,
    /// How far apart the checker allowed the players' clocks to be.
    pub clock_error_ms: u32,
    /// How many clients shared the load: the players' own, and their gateways.
    pub clients: usize,
    /// What all the gateways spent, if there were any.
    pub gateways: Option<GatewayUsage>,
    /// What the checker found, and the players.
    #[serde(flatten)]
    pub verdict: Verdict,
    /// The metered replicas' CPU time, over the transfers that got a certified outcome.
    pub replica_cpu_us_per_transfer: Option<f64>,
    /// The same for the gateways.
    pub gateway_cpu_us_per_transfer: Option<f64>,
    /// The same for the players.
    pub client_cpu_us_per_transfer: f64,
    /// Each player's own account.
    pub players: Vec<Played>,
    /// What each of the replicas' machines spent, if they were metered.
    pub machines: Vec<Usage>,
    /// What clients saw.
    #[serde(flatten)]
    pub service: Service,
}

impl fmt::Display for Merged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { verdict, players, machines, service, .. } = self;
        let per_transfer_us = |cpu_s: f64| service.per_transfer(cpu_s * 1e6);
        writeln!(f, "checked     {verdict}")?;
        writeln!(
            f,
            "players     {}, with {:.0} µs of CPU per transfer and {:.0} MB resident at most; their \
             machines' hosts took up to {:.1} cores from one",
            players.len(),
            self.client_cpu_us_per_transfer,
            players.iter().map(|player| player.rss_mb_max).fold(0.0, f64::max),
            players.iter().map(|player| player.usage.machine_cores_stolen).fold(0.0, f64::max),
        )?;
        let gateways = self.gateways.zip(self.gateway_cpu_us_per_transfer);
        gateways.iter().try_for_each(|(gateways, cpu_us)| gateways.describe(f, *cpu_us))?;
        if !machines.is_empty() {
            let sum = |figure: fn(&Usage) -> f64| machines.iter().map(figure).sum::<f64>();
            writeln!(
                f,
                "machines    {}, with {:.1} of {} cores busy and {:.1} stolen: {:.0} µs per transfer, \
                 {:.0} of them in replicas, with {:.0} MB resident at most",
                machines.len(),
                sum(|it| it.machine_cores_busy),
                sum(|it| it.machine_cores as f64),
                sum(|it| it.machine_cores_stolen),
                per_transfer_us(sum(|it| it.machine_cores_busy * it.load_window_s)),
                per_transfer_us(sum(|it| it.replica_cpu_s)),
                machines.iter().map(|it| it.replica_rss_mb_max).fold(0.0, f64::max),
            )?;
        }
        write!(f, "{service}")
    }
}
