//! `tallyport replica`: one replica, in the foreground.

use std::{io, path::PathBuf, process, thread};

use crate::{
    answer::{Answer, Verdict},
    logging,
};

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
    logging::start();
    if args.exit_with_stdin {
        thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            // A replica must survive a kill at any moment, so it needs no farewell.
            process::exit(Verdict::Negative as i32)
        });
    }
    match tallyport_replica::run(&args.folder) {
        Ok(()) => Answer::stopped(),
        Err(error) => {
            let verdict = if error.is_bad_input() { Verdict::BadInput } else { Verdict::Negative };
            Answer::error(verdict, error)
        }
    }
}
