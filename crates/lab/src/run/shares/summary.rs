//! A merged run's figures: `report.json`, and the summary that is printed.

use std::fmt;

use serde::Serialize;
use tallyport_protocol::Timing;

use super::{Played, Recipe};
use crate::{check::Verdict, run::Usage, service::Service, size::Size};

/// What many players did, what it cost and what was found.
#[derive(Clone, Debug, Serialize)]
pub struct Merged {
    /// What they were told.
    pub recipe: Recipe,
    /// The network's size.
    pub size: Size,
    /// Its timing.
    pub timing: Timing,
    /// How far apart the checker allowed the players' clocks to be.
    pub clock_error_ms: u32,
    /// What it found.
    #[serde(flatten)]
    pub verdict: Verdict,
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
            "players     {}, with {:.0} µs of CPU per transfer and {:.0} MB resident at most",
            players.len(),
            per_transfer_us(players.iter().map(|player| player.usage.client_cpu_s).sum()),
            players.iter().map(|player| player.rss_mb_max).fold(0.0, f64::max),
        )?;
        if !machines.is_empty() {
            let sum = |figure: fn(&Usage) -> f64| machines.iter().map(figure).sum::<f64>();
            writeln!(
                f,
                "machines    {}, with {:.1} of {} cores busy: {:.0} µs per transfer, {:.0} of them \
                 in replicas, with {:.0} MB resident at most",
                machines.len(),
                sum(|it| it.machine_cores_busy),
                sum(|it| it.machine_cores as f64),
                per_transfer_us(sum(|it| it.machine_cores_busy * it.load_window_s)),
                per_transfer_us(sum(|it| it.replica_cpu_s)),
                machines.iter().map(|it| it.replica_rss_mb_max).fold(0.0, f64::max),
            )?;
        }
        write!(f, "{service}")
    }
}
