//! The `tallyport-lab` command.
//!
//! It ends with one of the four codes of [`Exit`]. `check` asks only whether the files show a
//! violation, so it passes a run whose unknown outcomes are excused.

mod exit;
mod latency;
mod overload;
mod run;
mod shares;
mod sim;
mod size;
mod trace;

use std::{
    fmt,
    io::{self, Write},
    path::{Path, PathBuf},
    process::ExitCode,
    time::Instant,
};

use clap::{Parser, Subcommand};
use serde::Serialize;
use tallyport_lab::{check::check, evidence::Evidence, puppet::Puppet, run::Tethered};

use crate::{
    exit::{Exit, Failure, OrExit},
    latency::LatencyArgs,
    overload::OverloadArgs,
    run::RunArgs,
    sim::SimArgs,
    trace::TraceArgs,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
    /// Become a program that is killed when the lab ends
    #[command(hide = true)]
    Tethered(Tethered),
    /// Run real replicas and clients through faults in a deterministic simulator
    Sim(SimArgs),
    /// Report latency at a distance in the simulator, and where each millisecond of it goes
    Latency(LatencyArgs),
    /// Offer more than replicas of a given speed can take, in the simulator, and report each second
    Overload(OverloadArgs),
}

fn main() -> ExitCode {
    let Cli { command, json } = Cli::parse();
    tallyport::private::keep_new_files_private();
    let ended = match command {
        Command::Run(arguments) => run::run(*arguments, json),
        Command::Sim(arguments) => sim::simulate(arguments, json),
        Command::Latency(arguments) => {
            let timed = arguments.time().or_exit(Exit::BadInput);
            timed.map(|timed| print(&timed, json)).map(|()| Exit::Clean)
        }
        Command::Overload(arguments) => {
            let report = arguments.play().or_exit(Exit::BadInput);
            report.map(|report| print(&report, json)).map(|()| Exit::Clean)
        }
        Command::Trace(arguments) => {
            arguments.write().map(|()| Exit::Clean).or_exit(Exit::BadInput)
        }
        Command::Shares(command) => command.run(json),
        Command::Check { out } => check_folder(&out, json),
        Command::Tethered(program) => {
            program.run().map(|never| match never {}).or_exit(Exit::BadInput)
        }
        Command::Liar(puppet) => puppet.run().map(|()| Exit::Clean).or_exit(Exit::Unknown),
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
    let verdict = check(&Evidence::read(out).or_exit(Exit::BadInput)?);
    print(&verdict, json);
    Ok(if verdict.is_clean() { Exit::Clean } else { Exit::Violation })
}

/// Tells of each step, with the time since this call.
fn progress() -> impl Fn(&str) {
    let began = Instant::now();
    move |step| eprintln!("{step}, at {:.1} s", began.elapsed().as_secs_f64())
}

fn print(result: &(impl Serialize + fmt::Display), json: bool) {
    let text = match json {
        true => serde_json::to_string(result).expect("results have only what JSON can carry"),
        false => result.to_string(),
    };
    // The exit code still tells, if nobody is reading.
    let _ = writeln!(io::stdout(), "{text}");
}
