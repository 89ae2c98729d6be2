//! `tallyport replica`: one replica, in the foreground.
//!
//! It logs to standard error: as text on a terminal, and otherwise as one JSON object a line.

use std::{
    io::{self, IsTerminal},
    path::PathBuf,
    process, thread,
};

use serde_json::json;
use tracing_subscriber::EnvFilter;

use crate::answer::{Answer, Verdict};

#[derive(clap::Args)]
pub struct Args {
    /// The replica's folder
    #[arg(value_name = "DIR/replicas/SHARD-INDEX")]
    folder: PathBuf,
    /// Exit as soon as standard input ends, as it does when the process that holds it dies
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
}

pub fn run(args: &Args) -> Answer {
    start_logging();
    if args.exit_with_stdin {
        thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            // A replica must survive a kill at any moment, so it needs no farewell.
            process::exit(Verdict::Negative as i32)
        });
    }
    match tallyport_replica::run(&args.folder) {
        Ok(()) => Answer::new(Verdict::Success, "Stopped.", json!({ "event": "stopped" })),
        Err(error) => {
            let verdict = if error.is_bad_input() { Verdict::BadInput } else { Verdict::Negative };
            Answer::error(verdict, error)
        }
    }
}

/// Sends logs to standard error, as `RUST_LOG` filters them.
pub fn start_logging() {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "warn,tallyport=info".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    let log = log.log_internal_errors(false);
    if io::stderr().is_terminal() {
        log.init();
    } else {
        log.json().flatten_event(true).init();
    }
}
