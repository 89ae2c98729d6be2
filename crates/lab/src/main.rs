//! The `tallyport-lab` command.
//!
//! It exits with 0 if every promise was kept, 1 on a violation, 2 on bad input, and 3 if there is no
//! telling: the run was cut short, or some outcomes are unknown because quorums never came back.

mod shares;

use std::{
    env, fmt,
    io::{self, Write},
    num::NonZero,
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
    time::Instant,
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, Parser, Subcommand};
use serde::Serialize;
use tallyport::folder::{self, NetworkFolder};
use tallyport_lab::{
    check::{Verdict, check},
    evidence::Evidence,
    faults::{Faults, Flood},
    history::Outcome,
    puppet::Puppet,
    run::{Pace, Plan, Report, Retention, Run, Venue},
    service::Service,
    sim,
    size::Size,
    trace::Trace,
    workload::Workload,
};
use tokio::{
    runtime,
    signal::unix::{SignalKind, signal},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MAX_IDLE_S: f64 = 86_400.0;

#[derive(Clone, Copy)]
enum Exit {
    Clean = 0,
    Violation = 1,
    BadInput = 2,
    Unknown = 3,
}

/// Plays traffic through a Tallyport network while its replicas fail, and judges the result.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Play a trace through real replicas and clients, then check and measure it
    Run(Box<RunArgs>),
    /// Write the trace that `run` would play, for another system to play
    Trace(TraceArgs),
    #[command(flatten)]
    Shares(shares::Command),
    /// Judge a run by the files that it wrote
    Check {
        /// The run's folder
        out: PathBuf,
    },
    /// Run one replica that lies, has a twin, or obeys a partition
    #[command(hide = true)]
    Liar(Puppet),
    /// Run real replicas and clients through faults in a deterministic simulator
    Sim(SimArgs),
}

#[derive(Args)]
struct TraceArgs {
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
    fn write(self) -> Result<()> {
        let Self { out, workload, rate, seconds, seed, size } = self;
        workload.generate(size.resolve(None)?, rate, seconds, seed)?.write(&out)
    }
}

#[derive(Args)]
struct SimArgs {
    /// The first seed
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// How many to run
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    seeds: u64,
    /// How many to run at once [default: one for each core]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZero<usize>>,
    /// Print what happens in one seed; `tallyport=trace` adds every message
    #[arg(long, value_name = "FILTER", num_args = 0..=1, conflicts_with = "seeds")]
    #[arg(default_missing_value = "tallyport=debug")]
    trace: Option<String>,
}

#[derive(Args)]
struct RunArgs {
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
    /// Send nothing for `--seconds`, and see what the replicas spend
    #[arg(long, requires = "seconds", conflicts_with_all = ["trace", "workload", "rate", "surge"])]
    idle: bool,
    /// What the workload and the faults are drawn from
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    size: SizeArgs,
    /// What to do to the replicas meanwhile
    #[arg(long, value_name = "NAME")]
    faults: Option<Faults>,
    /// Use the running network in this folder, and not a fresh one
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Keep the fresh network's keys and data in OUT/network
    #[arg(long, conflicts_with = "dir")]
    keep: bool,
    #[command(flatten)]
    pace: Pace,
    #[command(flatten)]
    retention: Retention,
    /// How many clients share the load [default: to suit the rate and the cores]
    #[arg(long, value_name = "N")]
    clients: Option<NonZero<usize>>,
    /// Have every cooperative follow its feed, and check what the feeds say
    #[arg(long)]
    follow_feeds: bool,
}

/// Each defaults to that of the network at `--dir`, or else to that of `tallyport dev`.
#[derive(Args)]
struct SizeArgs {
    /// Shards, of seven replicas each [default: 4]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// Cooperatives; number C is on shard C mod SHARDS [default: 40]
    #[arg(long, value_name = "N")]
    cooperatives: Option<u32>,
    /// Accounts of each cooperative [default: 1000]
    #[arg(long, value_name = "N")]
    accounts_per_cooperative: Option<u32>,
    /// What each account starts with [default: 1000000]
    #[arg(long, value_name = "MINOR_UNITS")]
    opening_balance: Option<u64>,
}

impl SizeArgs {
    fn resolve(&self, dir: Option<&Path>) -> Result<Size> {
        let network = dir.map(NetworkFolder::open).transpose()?;
        let base: folder::Size = network.and_then(|folder| folder.size()).unwrap_or_default();
        Ok(Size {
            shards: self.shards.unwrap_or(base.shards),
            cooperatives: self.cooperatives.unwrap_or(base.cooperatives),
            accounts_per_cooperative: (self.accounts_per_cooperative)
                .unwrap_or(base.accounts_per_cooperative),
            opening_balance: self.opening_balance.unwrap_or(base.opening_balance),
        })
    }
}

impl RunArgs {
    fn into_plan(self) -> Result<(Plan, Trace)> {
        let Self {
            out, workload, faults, seed, pace, retention, keep, clients, follow_feeds, ..
        } = self;
        let lab = env::current_exe()?;
        let binary = lab.with_file_name("tallyport");
        ensure!(binary.exists(), "{} is missing: `cargo build` makes it", binary.display());
        let trace = match (workload, self.rate, self.seconds) {
            (Some(workload), Some(rate), Some(seconds)) => {
                let size = self.size.resolve(self.dir.as_deref())?;
                workload.generate_with_surge(size, rate, self.surge, seconds, seed)?
            }
            (None, _, Some(seconds)) if self.idle => {
                ensure!((0.0..=MAX_IDLE_S).contains(&seconds), "--idle is for a day at most");
                Trace::new(self.size.resolve(self.dir.as_deref())?)?
            }
            _ => Trace::read(&self.trace.context("a run needs --trace or --workload")?)?,
        };
        let duration_us = self.seconds.map_or(trace.last_us(), |seconds| (seconds * 1e6) as u64);
        let venue = self.dir.map_or(Venue::Fresh { pace, retention, keep }, Venue::Running);
        let flood =
            self.flood.map(|per_s| Flood::against(&trace, duration_us, per_s)).transpose()?;
        let surges = self.surge > 1.0;
        let plan = Plan {
            out,
            binary,
            lab,
            venue,
            workload,
            duration_us,
            surges,
            flood,
            faults,
            seed,
            clients,
            follow_feeds,
        };
        Ok((plan, trace))
    }
}

/// An error, and the exit that it calls for.
type Failure = (Exit, anyhow::Error);

fn main() -> ExitCode {
    let Cli { command, json } = Cli::parse();
    let ended = match command {
        Command::Run(arguments) => run(*arguments, json),
        Command::Sim(arguments) => simulate(arguments, json),
        Command::Trace(arguments) => {
            arguments.write().map(|()| Exit::Clean).map_err(|error| (Exit::BadInput, error))
        }
        Command::Shares(command) => command.run(json),
        Command::Check { out } => check_folder(&out, json),
        Command::Liar(puppet) => {
            puppet.run().map(|()| Exit::Clean).map_err(|error| (Exit::Unknown, error))
        }
    };
    let exit = ended.unwrap_or_else(|(exit, error)| {
        eprintln!("error: {error:#}");
        if json {
            println!("{}", serde_json::json!({ "error": format!("{error:#}") }));
        }
        exit
    });
    ExitCode::from(exit as u8)
}

fn check_folder(out: &Path, json: bool) -> Result<Exit, Failure> {
    let verdict = check(&Evidence::read(out).map_err(|error| (Exit::BadInput, error))?);
    print(&verdict, json);
    Ok(if verdict.is_clean() { Exit::Clean } else { Exit::Violation })
}

fn simulate(SimArgs { seed, seeds, jobs, trace }: SimArgs, json: bool) -> Result<Exit, Failure> {
    let mut summary = sim::Summary::default();
    if let Some(filter) = trace {
        let filter = filter.parse().context("--trace").map_err(|error| (Exit::BadInput, error))?;
        summary.add(seed, sim::simulate(seed, Some(filter)));
    } else {
        let jobs = jobs.or(thread::available_parallelism().ok()).unwrap_or(NonZero::<usize>::MIN);
        summary = sim::sweep(seed..seed.saturating_add(seeds), jobs, |seed, report| {
            report.violations.iter().take(1).for_each(|first| eprintln!("seed {seed}: {first}"));
        });
    }
    print(&summary, json);
    Ok(if summary.failures.is_empty() { Exit::Clean } else { Exit::Violation })
}

fn run(arguments: RunArgs, json: bool) -> Result<Exit, Failure> {
    let began = Instant::now();
    let (plan, trace) = arguments.into_plan().map_err(|error| (Exit::BadInput, error))?;
    let runtime = runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    let runtime = runtime.map_err(|error| (Exit::Unknown, error.into()))?;
    let report = runtime.block_on(run_until_signalled(plan, trace, began));
    runtime.shutdown_background();
    let report = report?;
    print(&report, json);
    Ok(exit_of(&report.verdict, &report.service))
}

fn exit_of(verdict: &Verdict, service: &Service) -> Exit {
    match (verdict.is_clean(), service.outcomes[&Outcome::Unknown]) {
        (false, _) => Exit::Violation,
        (true, 0) => Exit::Clean,
        (true, _) => Exit::Unknown,
    }
}

async fn run_until_signalled(plan: Plan, trace: Trace, began: Instant) -> Result<Report, Failure> {
    let listen = |kind| signal(kind).map_err(|error| (Exit::Unknown, error.into()));
    let mut interrupt = listen(SignalKind::interrupt())?;
    let mut terminate = listen(SignalKind::terminate())?;
    let run = Run::new(plan, trace).map_err(|error| (Exit::BadInput, error))?;
    let progress = |step: &str| eprintln!("{step}, at {:.1} s", began.elapsed().as_secs_f64());
    let report = tokio::select! {
        report = run.finish(progress) => report,
        _ = interrupt.recv() => Err(anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow!("terminated")),
    };
    report.map_err(|error| (Exit::Unknown, error))
}

fn print(result: &(impl Serialize + fmt::Display), json: bool) {
    let text = match json {
        true => serde_json::to_string(result).expect("results have only what JSON can carry"),
        false => result.to_string(),
    };
    // The exit code still tells, if nobody is reading.
    let _ = writeln!(io::stdout(), "{text}");
}
