//! Overload, reproducible from a seed: real replicas whose work takes simulated time, and real clients
//! that share nothing.
//!
//! A [`Scenario`] plays a workload, and lets one thing happen in an *episode* in the middle of it.
//!
//! | File | Is about |
//! |---|---|
//! | `processor` | What work costs a replica |
//! | `mesh` | The network |
//! | `scene` | Starting replicas and clients, and playing the load |
//! | `report` | What clients got |

mod mesh;
mod processor;
mod report;
mod scene;

use std::{ops::Range, time::Duration};

use anyhow::{Result, ensure};
use clap::Parser;
use tracing_subscriber::EnvFilter;

pub use self::report::{Report, Second};
use self::scene::Scene;
use super::{print_events, time::Time};
use crate::{
    faults::Flood,
    service::SECOND_US,
    size::Size,
    trace::{Action, Operation, Trace},
    workload::Workload,
};

/// A load, the replicas' speed, and an episode.
#[derive(Clone, Copy, Debug, Parser)]
pub struct Scenario {
    /// The kind of traffic
    #[arg(long, value_name = "NAME", default_value = "clearing")]
    pub workload: Workload,
    /// Transfers a second, outside the episode
    #[arg(long, value_name = "R", default_value_t = 2_000.0)]
    pub rate: f64,
    /// For how many simulated seconds
    #[arg(long, value_name = "T", default_value_t = 20)]
    pub seconds: u64,
    /// What the workload and the network are drawn from
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub seed: u64,
    /// How many legs a replica would execute in a second, if it did nothing else
    #[arg(long, value_name = "LEGS", default_value_t = 30_000.0)]
    pub speed: f64,
    /// What it costs a replica to send or receive a short frame
    #[arg(long, value_name = "LEGS", default_value_t = 1.0)]
    pub frame_legs: f64,
    /// How many cores all the replicas share [default: one each]
    #[arg(long, value_name = "N")]
    pub cores: Option<f64>,
    /// The round trip between any two processes
    #[arg(long, value_name = "MS", default_value_t = 20)]
    pub round_trip_ms: u16,
    /// How many clients share each cooperative's load
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub gateways: u32,
    /// The second at which the episode begins
    #[arg(long, value_name = "S", default_value_t = 0)]
    pub from: u64,
    /// The second at which it ends
    #[arg(long, value_name = "S", default_value_t = 12)]
    pub until: u64,
    /// Transfers a second in the episode [default: the rate]
    #[arg(long, value_name = "R")]
    pub surge: Option<f64>,
    /// Half way through the episode, every replica falls for good to a quarter of its speed
    #[arg(long)]
    pub slump: bool,
    /// From the start of the episode each shard in turn stops for this long, with 2 s between them
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub stall_ms: u64,
    /// In the episode so many cooperatives of shard 0 flood it, past their clients
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub flooders: usize,
    /// Transfers a second of each flooder
    #[arg(long, value_name = "R", default_value_t = 2_000)]
    pub flood_rate: u32,
}

impl Scenario {
    /// Plays it on a new network of this size.
    pub fn play(self, size: Size) -> Result<Report> {
        self.play_with(size, Ok)
    }

    /// The same, with a change to the workload's trace.
    pub fn play_with(
        self,
        size: Size,
        change: impl FnOnce(Trace) -> Result<Trace>,
    ) -> Result<Report> {
        ensure!(self.speed > 0.0 && self.gateways > 0, "speed and gateways must be above 0");
        ensure!(self.cores.is_none_or(|cores| cores > 0.0), "cores must be above 0");
        ensure!(self.frame_legs >= 0.0, "a frame cannot cost less than nothing");
        ensure!(self.from < self.until && self.until <= self.seconds, "the episode must fit");
        let trace = change(self.trace(size)?)?;
        let (history, busy_shares) = Time::run(self.seed, async |time| {
            let _log = EnvFilter::try_from_default_env().map(|it| print_events(it, &time));
            anyhow::Ok(Scene::start(self, size, time)?.play(&trace).await)
        })?;
        let (from_us, until_us, per_s) =
            (self.from * SECOND_US, self.until * SECOND_US, self.flood_rate);
        let flood = |cooperative| Flood { cooperative, from_us, until_us, per_s };
        let floods = Vec::from_iter(self.flooders(&size).into_iter().map(flood));
        Ok(Report::new(&trace, &history, &busy_shares, &floods))
    }

    fn episode(&self) -> Range<Duration> {
        Duration::from_secs(self.from)..Duration::from_secs(self.until)
    }

    /// The cooperatives that flood.
    fn flooders(&self, size: &Size) -> Vec<u32> {
        size.residents(0).take(self.flooders).collect()
    }

    /// The workload's transfers, but for the flooders'. Time is squeezed during a surge.
    fn trace(&self, size: Size) -> Result<Trace> {
        let squeeze = self.surge.map_or(1.0, |surge| surge / self.rate);
        let (from_us, length_us) = (self.from * SECOND_US, (self.until - self.from) * SECOND_US);
        let surged_us = (length_us as f64 * squeeze) as u64;
        let seconds = (self.seconds * SECOND_US - length_us + surged_us) as f64 / 1e6;
        let (mut trace, flooders) = (Trace::new(size)?, self.flooders(&size));
        for Operation { at_us, action } in
            self.workload.operations(size, self.rate, 1.0, seconds, self.seed)?
        {
            let within_us = at_us.saturating_sub(from_us).min(surged_us);
            let at_us = at_us - within_us + (within_us as f64 / squeeze) as u64;
            if let Action::Transfer(transfer) = &action
                && !transfer.submitter().is_some_and(|submitter| flooders.contains(&submitter))
            {
                trace.push(Operation { at_us, action })?;
            }
        }
        Ok(trace)
    }
}
