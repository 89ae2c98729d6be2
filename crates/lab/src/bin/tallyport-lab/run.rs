//! `tallyport-lab run`: one workload through real replicas, on this machine.

use std::{env, num::NonZero, path::PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use futures::FutureExt;
use tallyport_lab::{
    faults::{Faults, Flood},
    run::{
        Build, Calls, Drill, OtherRun, Pace, Plan, Report, Retention, Run, Sampling, Subject, Venue,
    },
    settings::Settings,
    trace::Trace,
    workload::Workload,
};
use tokio::{
    runtime,
    signal::unix::{SignalKind, signal},
};

use crate::{
    exit::{Exit, Failure, OrExit},
    print, progress,
    size::SizeArgs,
};

const MAX_IDLE_S: f64 = 86_400.0;

#[derive(Args)]
pub struct RunArgs {
    /// The folder to write to
    #[arg(long)]
    out: PathBuf,
    /// Play this trace
    #[arg(long, value_name = "FILE", required_unless_present_any = ["workload", "idle"])]
    #[arg(conflicts_with_all = ["workload", "rate", "seconds", "surge", "SizeArgs"])]
    trace: Option<PathBuf>,
    /// Generate a trace of this kind
    #[arg(long, value_name = "NAME", requires_all = ["rate", "seconds"])]
    workload: Option<Workload>,
    /// Transfers a second
    #[arg(long, value_name = "R")]
    rate: Option<f64>,
    /// For how long
    #[arg(long, value_name = "T")]
    seconds: Option<f64>,
    /// Multiply the rate by this for the middle half of the run
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    surge: f64,
    /// For the middle half of the run, one cooperative of the busiest shard sends each replica there
    /// this many transfers a second, and as many retries and reads, whatever it is answered
    #[arg(long, value_name = "R", num_args = 0..=1, default_missing_value = "20000")]
    #[arg(conflicts_with_all = ["faults", "idle"])]
    flood: Option<u32>,
    /// How many cooperatives of that shard each do so
    #[arg(long, value_name = "N", default_value = "1", requires = "flood")]
    flooders: NonZero<usize>,
    /// Send nothing for `--seconds`, and see what the replicas spend
    #[arg(long, requires = "seconds", conflicts_with_all = ["trace", "workload", "rate", "surge"])]
    idle: bool,
    /// What the workload and the faults are drawn from
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    size: SizeArgs,
    /// The machine has room for this load, so it is a violation if a transfer whose shards have their
    /// quorums is refused, or aborted as shard_unavailable, or undecided 10 s after it was due
    #[arg(long, conflicts_with = "drill")]
    has_room: bool,
    /// What to do to the replicas meanwhile
    #[arg(long, value_name = "NAME")]
    faults: Option<Faults>,
    /// Use the running network in this folder, and not a fresh one
    #[arg(long, conflicts_with = "Settings")]
    dir: Option<PathBuf>,
    /// Keep the fresh network's keys and data in OUT/network
    #[arg(long, conflicts_with = "dir")]
    keep: bool,
    #[command(flatten)]
    pace: Pace,
    #[command(flatten)]
    retention: Retention,
    #[command(flatten)]
    settings: Settings,
    /// How many threads share the load, each with a client for every shard that it hosts [default: to suit the rate and the cores]
    #[arg(long, value_name = "N")]
    clients: Option<NonZero<usize>>,
    /// Give every cooperative a gateway process, and load those over HTTP
    #[arg(long, conflicts_with_all = ["clients", "flood"])]
    gateways: bool,
    /// Have one gateway process serve all the cooperatives of each shard, as a provider's does
    #[arg(long, requires = "gateways")]
    providers: bool,
    /// How to call the gateways
    #[arg(long, value_enum, default_value_t)]
    calls: Calls,
    #[command(flatten)]
    receipts: Sampling,
    /// Test the `tallyport` and `tallyport-lab` in this folder, which may be of another version
    #[arg(long, value_name = "DIR", requires = "gateways")]
    #[arg(conflicts_with_all = ["faults", "follow_feeds", "Pace", "Settings", "Retention"])]
    build: Option<PathBuf>,
    /// Give the busiest cooperative gateways of its own, and do this to them
    #[arg(long, value_name = "NAME", requires = "workload")]
    #[arg(conflicts_with_all = ["dir", "flood", "follow_feeds", "gateways", "trace", "idle"])]
    drill: Option<Drill>,
    /// Have every cooperative follow its feed, and check what the feeds say
    #[arg(long)]
    follow_feeds: bool,
    /// Give every transfer a once-key
    #[arg(long, conflicts_with_all = ["gateways", "providers", "drill"])]
    once_keys: bool,
    /// Run `tallyport amend` with these arguments, parted by spaces or commas, such as "add-shard". Several run in turn, from a fifth of the way in.
    /// After "plan", the commands that it proposes run too
    #[arg(long, value_name = "ARGUMENTS", conflicts_with_all = ["dir", "build", "drill", "flood"])]
    amend: Vec<String>,
}

impl RunArgs {
    fn into_plan(self) -> Result<(Plan, Trace)> {
        let Self {
            out, workload, faults, seed, pace, retention, keep, clients, follow_feeds, ..
        } = self;
        let lab = env::current_exe()?;
        let build = Build::new(self.build)?;
        let network = self.dir.as_ref().map(|dir| Subject::open(build.clone(), dir)).transpose()?;
        let size = self.size.resolve(network.as_ref());
        let trace = match (workload, self.rate, self.seconds) {
            (Some(workload), Some(rate), Some(seconds)) => {
                workload.generate_with_surge(size, rate, self.surge, seconds, seed)?
            }
            (None, _, Some(seconds)) if self.idle => {
                ensure!((0.0..=MAX_IDLE_S).contains(&seconds), "--idle is for a day at most");
                Trace::new(size)?
            }
            _ => Trace::read(&self.trace.context("a run needs --trace or --workload")?)?,
        };
        let duration_us = self.seconds.map_or(trace.last_us(), |seconds| (seconds * 1e6) as u64);
        let settings = self.settings;
        let venue =
            self.dir.map_or(Venue::Fresh { pace, retention, settings, keep }, Venue::Running);
        let floods = |per_s| Flood::against(&trace, duration_us, per_s, self.flooders.get());
        let floods = self.flood.map(floods).transpose()?.unwrap_or_default();
        let surges = self.surge > 1.0;
        let plan = Plan {
            out,
            build,
            lab,
            venue,
            workload,
            duration_us,
            surges,
            floods,
            has_room: self.has_room,
            faults,
            agenda: self.amend,
            seed,
            clients,
            gateways: self.gateways,
            providers: self.providers,
            calls: self.calls,
            receipts: self.receipts,
            drill: self.drill,
            follow_feeds,
            once_keys: self.once_keys,
        };
        Ok((plan, trace))
    }
}

pub fn run(arguments: RunArgs, json: bool) -> Result<Exit, Failure> {
    let progress = progress();
    let (plan, trace) = arguments.into_plan().or_exit(Exit::BadInput)?;
    let runtime = runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    let runtime = runtime.or_exit(Exit::Unknown)?;
    let report = runtime.block_on(run_until_signalled(plan, trace, progress));
    runtime.shutdown_background();
    let report = report?;
    print(&report, json);
    Ok(match Exit::of_run(&report.verdict, &report.service) {
        Exit::Clean if report.drill.is_some_and(|drill| !drill.is_complete()) => Exit::Unknown,
        exit => exit,
    })
}

async fn run_until_signalled(
    plan: Plan,
    trace: Trace,
    progress: impl Fn(&str),
) -> Result<Report, Failure> {
    let listen = |kind| signal(kind).or_exit(Exit::Unknown);
    let mut interrupt = listen(SignalKind::interrupt())?;
    let mut terminate = listen(SignalKind::terminate())?;
    let run = match plan.build.is_own() {
        true => Run::new(plan, trace).or_exit(Exit::BadInput)?.finish(progress).left_future(),
        false => {
            OtherRun::new(plan, trace).or_exit(Exit::BadInput)?.finish(progress).right_future()
        }
    };
    let report = tokio::select! {
        report = run => report,
        _ = interrupt.recv() => Err(anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow!("terminated")),
    };
    report.or_exit(Exit::Unknown)
}
