//! Plays a trace through real replica processes and the real client, and judges the result.
//!
//! 1. Start a network, or record the certified balances of one that is running.
//! 2. Connect the clients. Then play the trace and the faults side by side, and meter the cost.
//! 3. Wait for quiet, and take every balance from the shards' certified states.
//! 4. Write the evidence, check it, and report. Meanwhile stop the network, if it is the run's own.
//!
//! | Files | Are about |
//! |---|---|
//! | `venue`, `stage`, `troupe` | The network, its processes, and those of them that lie |
//! | `load`, `player`, `followers` | The clients: their transfers, reads and feeds |
//! | `flooder`, `bookkeeper` | A flood, and what became of it |
//! | `injector`, `damage` | Faults, in processes and on disks |
//! | `survey`, `meter`, `footprint` | What is observed: certified balances, CPU, memory and files |
//! | `judging`, `report`, `page`, `output` | What is made of it |
//! | [`shares`] | The same with clients on many machines |

mod bookkeeper;
mod clock;
mod damage;
mod flooder;
mod followers;
mod footprint;
mod injector;
mod judging;
mod load;
mod meter;
mod output;
mod page;
mod player;
mod report;
pub mod shares;
mod stage;
mod survey;
mod troupe;
mod venue;

use std::{num::NonZero, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use futures::future::OptionFuture;
use tallyport_client::{Client, Heights};
use tokio::{task::spawn_blocking, time::sleep_until};

use self::{
    clock::RunClock,
    flooder::Flooder,
    followers::Followers,
    footprint::Gauge,
    injector::Injector,
    judging::{Observed, judge},
    load::Load,
    meter::Meter,
    stage::Stage,
    troupe::Troupe,
};
pub use self::{
    flooder::Toll,
    followers::Following,
    footprint::{Footprint, Sample, Sizes, Trend},
    injector::Recovery,
    meter::Usage,
    report::{FaultCount, Flooding, Report},
    troupe::Lying,
    venue::{Pace, Retention, Venue},
};
use crate::{
    balances::{Balance, Opening},
    check::{Kind, Verdict},
    faults::{Faults, Flood, Strike},
    history::Record,
    trace::Trace,
    workload::Workload,
};

/// How long a fresh network is left before its first operation.
const SETTLING_PER_SHARD: Duration = Duration::from_millis(60);

/// How long a network has to start serving.
const READY_TIMEOUT: Duration = Duration::from_secs(120);

/// All that decides a run but its trace.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The folder to write to.
    pub out: PathBuf,
    /// The `tallyport` binary.
    pub binary: PathBuf,
    /// The `tallyport-lab` binary, which plays the liars.
    pub lab: PathBuf,
    /// Which network.
    pub venue: Venue,
    /// The workload that made the trace, if one did.
    pub workload: Option<Workload>,
    /// For how long the trace offers load.
    pub duration_us: u64,
    /// Whether the workload surges for the middle half of that time.
    pub surges: bool,
    /// What one cooperative sends besides.
    pub flood: Option<Flood>,
    /// What is done to the replicas meanwhile.
    pub faults: Option<Faults>,
    /// What the faults are drawn from.
    pub seed: u64,
    /// How many clients share the load, if not as many as it needs.
    pub clients: Option<NonZero<usize>>,
    /// Whether every cooperative follows its feed.
    pub follow_feeds: bool,
}

/// A run whose input was good. Dropping it, or its future, stops every process that it started.
pub struct Run {
    plan: Plan,
    trace: Arc<Trace>,
    strikes: Vec<Strike>,
    stage: Stage,
}

impl Run {
    /// Starts the network's processes, or finds them. An error here is one of bad input.
    pub fn new(plan: Plan, trace: Trace) -> Result<Self> {
        let Plan { out, binary, venue, .. } = &plan;
        let cast = |faults| Troupe::new(&plan.lab, faults, trace.size().shards, plan.seed);
        let troupe = plan.faults.map(cast).unwrap_or_default();
        let stage = Stage::set(venue, binary, out, trace.size(), troupe)?;
        output::prepare(out)?;
        let schedule = |f: Faults| f.schedule(trace.size().shards, plan.duration_us, plan.seed);
        let strikes = plan.faults.map(schedule).unwrap_or_default();
        Ok(Self { plan, trace: Arc::new(trace), strikes, stage })
    }

    /// Plays, checks and writes everything, and tells `progress` of each step.
    pub async fn finish(self, progress: impl Fn(&str)) -> Result<Report> {
        let observed = self.observe(&progress).await?;
        let Self { plan, trace, strikes, stage } = self;
        progress("checking");
        let trace = Arc::unwrap_or_clone(trace);
        let judging = spawn_blocking(move || judge(&plan, trace, strikes.len(), observed));
        drop(stage);
        judging.await?
    }

    async fn observe(&self, progress: impl Fn(&str)) -> Result<Observed> {
        let Self { plan, trace, strikes, stage } = self;
        let auditor = survey::auditor(stage.folder(), Heights::default())?;
        progress("waiting for the network");
        stage.replicas.wait_ready(READY_TIMEOUT, |_| {}).await?;
        let (opening, heights) = self.opening(&auditor).await?;
        let mut followers = match plan.follow_feeds {
            true => Some(Followers::prepare(stage.folder(), heights.clone()).await?),
            false => None,
        };
        let load = Load::prepare(stage.folder(), trace, plan, &heights, followers.as_mut()).await?;
        let flooder = plan.flood.map(|flood| Flooder::new(stage.folder(), *trace.size(), flood));
        let flooder = flooder.transpose()?;

        if stage.is_fresh() {
            // Replicas open their links to other shards gently, after they start.
            tokio::time::sleep(SETTLING_PER_SHARD * u32::from(trace.size().shards)).await;
        }
        progress(&format!("playing {} operations", trace.operations().len()));
        let first_tips = survey::tips(&auditor).await;
        let meter = Meter::start(&stage.replicas);
        let injector = Injector::new(stage, &auditor, &meter);
        let clock = RunClock::start();
        let play = async {
            let histories = load.play(clock).await;
            sleep_until(clock.instant(plan.duration_us)).await;
            (histories, meter.read(), survey::tips(&auditor).await)
        };
        let (played, absences, aftermath) = tokio::join!(
            Gauge::during(&stage.replicas, clock, plan.duration_us, play),
            injector.run(strikes, clock),
            OptionFuture::from(flooder.map(|flooder| flooder.run(clock))),
        );
        let ((histories, usage, last_tips), gauge) = played?;
        let (histories, aftermath) = (histories?, aftermath.transpose()?);
        let blocks_per_s = last_tips.iter().map(|(shard, height)| {
            (shard.0, height.saturating_sub(first_tips.get(shard)) as f64 / usage.load_window_s)
        });

        progress("collecting balances");
        let (balances, mut verdict) = self.closing(&auditor, &histories).await;
        let feeds = match followers {
            Some(followers) => {
                Some(followers.finish(survey::tips(&auditor).await, &mut verdict).await?)
            }
            None => None,
        };
        let lying = stage.troupe.review(stage, &auditor, &absences, &mut verdict).await;
        let recoveries = injector.review(&mut verdict);
        injector.make_amends().await;
        let (blocks_per_s, timing) = (blocks_per_s.collect(), auditor.network().timing().clone());
        Ok(Observed {
            opening,
            histories,
            absences,
            recoveries,
            lying,
            balances,
            feeds,
            verdict,
            usage,
            gauge,
            aftermath,
            blocks_per_s,
            timing,
        })
    }

    /// The accounts that the run starts from, and the heights at which it does.
    async fn opening(&self, auditor: &Client) -> Result<(Opening, Heights)> {
        if self.stage.is_fresh() {
            return Ok((Opening::Generated(*self.trace.size()), Heights::default()));
        }
        survey::opening(self.stage.folder(), auditor).await
    }

    /// The final balances, and the violations that only the run can see.
    async fn closing(
        &self,
        auditor: &Client,
        histories: &[Vec<Record>],
    ) -> (Vec<Balance>, Verdict) {
        let history = histories.iter().flatten();
        let (balances, mut verdict) = survey::closing(self.stage.folder(), auditor, history).await;
        while let Some(exit) = self.stage.replicas.next_exit() {
            verdict.add(Kind::ReplicaExited, exit);
        }
        (balances, verdict)
    }
}
