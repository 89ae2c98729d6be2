//! Plays a trace through real replica processes and the real client, and judges the result.
//!
//! 1. Start a network, or record the certified balances of one that is running.
//! 2. Connect the clients. Then play the trace and the faults side by side, and meter the cost.
//! 3. Wait for quiet, and take every balance from the shards' certified states.
//! 4. Write the evidence, check it, and report. Meanwhile stop the network, if it is the run's own.
//!
//! | Files | Are about |
//! |---|---|
//! | `venue`, `stage`, `adversary` | The network, its processes, and those of them that lie |
//! | `build`, `other_build` | Whose binaries those are, and a run on another build's |
//! | `load`, `cues`, `player`, `followers` | The clients: their transfers, reads and feeds |
//! | `gateways/`, `tether` | The same through real gateways, over HTTP |
//! | `drills/` | One cooperative's gateways, killed and wiped |
//! | `flooder`, `bookkeeper` | A flood, and what became of it |
//! | `injector`, `damage`, `council` | Faults, in processes and on disks, and amendments |
//! | `survey`, `census`, `meter`, `footprint` | What is observed: certified balances, CPU, memory and files |
//! | `judging`, `report`, `page`, `output` | What is made of it |
//! | [`shares`] | The same with clients on many machines |

mod adversary;
mod bookkeeper;
mod build;
mod census;
mod clock;
mod council;
mod cues;
mod damage;
mod drills;
mod flooder;
mod followers;
mod footprint;
mod gateways;
mod injector;
mod judging;
mod load;
mod meter;
mod other_build;
mod output;
mod page;
mod player;
mod report;
pub mod shares;
mod stage;
mod survey;
mod tether;
mod venue;

use std::{num::NonZero, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures::future::{OptionFuture, try_join_all};
use tallyport_client::{Client, Heights};
use tokio::{task::spawn_blocking, time::sleep_until};

use self::{
    adversary::Adversary,
    clock::RunClock,
    council::Council,
    drills::{Drilling, Part},
    flooder::Flooder,
    followers::Followers,
    footprint::Gauge,
    gateways::Fleet,
    injector::Injector,
    judging::{Observed, judge},
    load::Load,
    meter::Meter,
    stage::Stage,
};
pub use self::{
    adversary::Lying,
    build::{Build, Subject},
    drills::{Drill, Drilled},
    flooder::Toll,
    followers::Following,
    footprint::{Footprint, Sample, Sizes, Trend},
    gateways::{Calls, GatewayUsage, Sampling},
    injector::Recovery,
    meter::Usage,
    other_build::OtherRun,
    report::{FaultCount, Flooding, Report},
    tether::Tethered,
    venue::{Pace, Retention, Venue},
};
use crate::{
    balances::{Balance, Opening},
    check::{Kind, Verdict},
    faults::{Faults, Flood, Strike},
    history::Record,
    lines,
    trace::{Action, Trace},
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
    /// The build under test.
    pub build: Build,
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
    /// What some cooperatives send besides.
    pub floods: Vec<Flood>,
    /// Whether the machine is known to have room for the load.
    pub has_room: bool,
    /// What is done to the replicas meanwhile.
    pub faults: Option<Faults>,
    /// The arguments of each `tallyport amend` that is run meanwhile.
    pub agenda: Vec<String>,
    /// What the faults are drawn from.
    pub seed: u64,
    /// How many clients share the load, if not as many as it needs.
    pub clients: Option<NonZero<usize>>,
    /// Whether every cooperative has a gateway, in place of those clients.
    pub gateways: bool,
    /// Whether each shard's cooperatives then share one, as a provider's do.
    pub providers: bool,
    /// How gateways are called.
    pub calls: Calls,
    /// How many of the gateways' receipts are verified.
    pub receipts: Sampling,
    /// What is done to one cooperative's gateways.
    pub drill: Option<Drill>,
    /// Whether every cooperative follows its feed.
    pub follow_feeds: bool,
    /// Whether the lab's own clients give every transfer a once-key.
    pub once_keys: bool,
}

impl Plan {
    fn has_council(&self) -> bool {
        self.faults == Some(Faults::Amendments) || !self.agenda.is_empty()
    }

    fn check(&self, trace: &Trace) -> Result<()> {
        ensure!(
            !self.has_council() || matches!(self.venue, Venue::Fresh { .. }),
            "amendments cannot be undone, so they need a fresh network"
        );
        let reads_others = trace.operations().iter().any(|operation| {
            matches!(operation.action, Action::Read { account, by } if account.cooperative != by)
        });
        ensure!(
            !(self.gateways && reads_others),
            "a gateway reads only its own cooperative's accounts"
        );
        Ok(())
    }
}

/// A run whose input was good. Dropping it, or its future, stops every process that it started.
pub struct Run {
    plan: Plan,
    trace: Arc<Trace>,
    /// What was taken out of the trace for a drill.
    drilled: Option<Part>,
    strikes: Vec<Strike>,
    stage: Stage,
}

impl Run {
    /// Starts the network's processes, or finds them. An error here is one of bad input.
    pub fn new(plan: Plan, mut trace: Trace) -> Result<Self> {
        let Plan { out, build, venue, .. } = &plan;
        plan.check(&trace)?;
        let drilled = plan.drill.map(|drill| Part::take(drill, &mut trace)).transpose()?;
        let cast = |faults| Adversary::new(&plan.lab, faults, trace.size().shards, plan.seed);
        let adversary = plan.faults.map(cast).unwrap_or_default();
        let stage = Stage::set(venue, &build.tallyport(), out, trace.size(), adversary)?;
        output::prepare(out)?;
        let schedule = |f: Faults| f.schedule(trace.size().shards, plan.duration_us, plan.seed);
        let strikes = plan.faults.map(schedule).unwrap_or_default();
        Ok(Self { plan, trace: Arc::new(trace), drilled, strikes, stage })
    }

    /// Plays, checks and writes everything, and tells `progress` of each step.
    pub async fn finish(self, progress: impl Fn(&str)) -> Result<Report> {
        let observed = self.observe(&progress).await?;
        let Self { plan, trace, strikes, stage, .. } = self;
        progress("checking");
        let trace = Arc::unwrap_or_clone(trace);
        let judging = spawn_blocking(move || judge(&plan, trace, strikes.len(), observed));
        drop(stage);
        judging.await?
    }

    async fn observe(&self, progress: impl Fn(&str)) -> Result<Observed> {
        let Self { plan, trace, drilled, strikes, stage } = self;
        let (folder, size) = (stage.folder(), *trace.size());
        let subject = Subject::open(plan.build.clone(), folder.path())?;
        let auditor = survey::auditor(folder, Heights::default())?;
        progress("waiting for the network");
        stage.replicas.wait_ready(READY_TIMEOUT, |_| {}).await?;
        let (opening, heights) = self.opening(&auditor).await?;
        if stage.is_fresh() {
            // Replicas open their links to other shards gently, after they start.
            tokio::time::sleep(SETTLING_PER_SHARD * u32::from(size.shards)).await;
        }
        let mut followers = match plan.follow_feeds {
            true => Some(Followers::prepare(folder, heights.clone()).await?),
            false => None,
        };
        let fleet = plan.gateways.then(|| Fleet::for_all(&subject, plan, &size, &progress));
        let fleet = OptionFuture::from(fleet).await.transpose()?;
        let load = match fleet.as_ref().map(Fleet::directory) {
            Some(directory) => {
                followers.iter_mut().try_for_each(|all| all.through(&directory, &auditor))?;
                Load::through(&directory, trace, plan).await?
            }
            None => Load::pooled(folder, trace, plan, &heights, followers.as_mut()).await?,
        };
        let flooders = plan.floods.iter().map(|&flood| Flooder::new(folder, size, flood));
        let flooders = flooders.collect::<Result<Vec<_>>>()?;
        let drilling =
            drilled.as_ref().map(|part| Drilling::prepare(part, plan, &subject, &auditor));
        let drilling = OptionFuture::from(drilling).await.transpose()?;

        progress(&format!("playing {} operations", trace.operations().len()));
        let first_tips = survey::tips(&auditor).await;
        let (meter, first_cpu_s) = (Meter::start(folder.path()), fleet.as_ref().map(Fleet::cpu_s));
        let injector = Injector::new(stage, &auditor, &meter);
        let binary = &plan.build.tallyport();
        let council = plan.has_council().then_some(Council {
            agenda: &plan.agenda,
            stage,
            binary,
            size,
            meter: &meter,
        });
        let clock = RunClock::start();
        let play = async {
            let played = load.play(clock).await;
            sleep_until(clock.instant(plan.duration_us)).await;
            let (usage, last_tips) = (meter.read(), survey::tips(&auditor).await);
            let gateways = fleet.as_ref().zip(first_cpu_s).map(|(fleet, first)| fleet.usage(first));
            (played, usage, gateways, last_tips)
        };
        let (acts, played, absences, aftermaths, drilled) = tokio::join!(
            OptionFuture::from(council.as_ref().map(|it| it.sit(clock, plan.duration_us))),
            Gauge::during(folder.path(), clock, plan.duration_us, play),
            injector.run(strikes, clock),
            try_join_all(flooders.into_iter().map(|flooder| flooder.run(clock))),
            OptionFuture::from(drilling.as_ref().map(|drilling| drilling.run(clock, &progress))),
        );
        let ((played, usage, mut gateways, last_tips), mut gauge) = played?;
        let ((histories, findings), aftermaths) = (played?, aftermaths?);
        drilled.transpose()?;
        if let Some(acts) = acts.transpose()? {
            lines::write(&plan.out.join("amendments.jsonl"), |it| lines::write_json(it, &acts))?;
        }
        let blocks_per_s = last_tips.iter().map(|(shard, height)| {
            (shard.0, height.saturating_sub(first_tips.get(shard)) as f64 / usage.load_window_s)
        });

        progress("collecting balances");
        let drilled = drilling.iter().flat_map(Drilling::history).collect::<Vec<_>>();
        let history = histories.iter().flatten().chain(&drilled);
        let (mut balances, mut verdict) = self.closing(&auditor, history).await;
        council.iter().for_each(|it| it.review(&mut balances, &mut verdict));
        let (tips, moves) = (survey::tips(&auditor).await, survey::moves(&auditor).await?);
        let drilled = drilling.map(|drilling| drilling.finish(&tips, &mut verdict));
        let drilled = OptionFuture::from(drilled).await.transpose()?;
        let feeds = followers.map(|followers| followers.finish(tips, &mut verdict));
        let feeds = OptionFuture::from(feeds).await.transpose()?;
        if let Some((fleet, usage)) = fleet.zip(gateways.as_mut()) {
            progress("verifying receipts");
            subject.own.iter().try_for_each(|folder| folder.reread_amendments())?;
            fleet.review(&subject, findings, usage, &mut verdict).await?;
        }
        let lying = stage.adversary.review(stage, &auditor, &absences, &mut verdict).await;
        let recoveries = injector.review(&mut verdict);
        injector.make_amends().await;
        gauge.look_at_archive(folder.path());
        let (blocks_per_s, timing) = (blocks_per_s.collect(), subject.timing());
        Ok(Observed {
            opening,
            histories,
            absences,
            moves,
            recoveries,
            lying,
            balances,
            feeds,
            verdict,
            usage,
            gauge,
            aftermaths,
            gateways,
            drilled,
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
        history: impl Iterator<Item = &Record>,
    ) -> (Vec<Balance>, Verdict) {
        let (balances, mut verdict) = survey::closing(self.stage.folder(), auditor, history).await;
        while let Some(exit) = self.stage.replicas.next_exit() {
            verdict.add(Kind::ReplicaExited, exit);
        }
        (balances, verdict)
    }
}
