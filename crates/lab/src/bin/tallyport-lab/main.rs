//! The `tallyport-lab` command.
//!
//! It exits with 0 if every promise was kept, 1 on a violation, 2 on bad input, and 3 if there is no
//! telling: the run was cut short, or some outcomes are unknown because quorums never came back.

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
};

use clap::{Parser, Subcommand};
use serde::Serialize;
use tallyport_lab::{
    check::{Verdict, check},
    evidence::Evidence,
    history::Outcome,
    puppet::Puppet,
    service::Service,
};

use crate::{run::RunArgs, sim::SimArgs, trace::TraceArgs};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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

/// An error, and the exit that it calls for.
type Failure = (Exit, anyhow::Error);

fn main() -> ExitCode {
    let Cli { command, json } = Cli::parse();
    let ended = match command {
        Command::Run(arguments) => run::run(*arguments, json),
        Command::Sim(arguments) => sim::simulate(arguments, json),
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

fn exit_of(verdict: &Verdict, service: &Service) -> Exit {
    match (verdict.is_clean(), service.outcomes[&Outcome::Unknown]) {
        (false, _) => Exit::Violation,
        (true, 0) => Exit::Clean,
        (true, _) => Exit::Unknown,
    }
}

fn print(result: &(impl Serialize + fmt::Display), json: bool) {
    let text = match json {
        true => serde_json::to_string(result).expect("results have only what JSON can carry"),
        false => result.to_string(),
    };
    // The exit code still tells, if nobody is reading.
    let _ = writeln!(io::stdout(), "{text}");
}
