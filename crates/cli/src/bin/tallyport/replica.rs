//! `tallyport replica`: one replica, in the foreground.

use std::{io, os::unix::process::CommandExt, path::PathBuf, process, thread};

use anyhow::Result;
use tallyport::{deploy::party, folder::news};
use tallyport_protocol::LiveNetwork;
use tallyport_replica::{Error, Folder, serve};

use crate::{
    answer::{Answer, Verdict},
    logging,
    restart::{keep_freed_memory, this_process},
};

/// The id of the argument that names the replica's folder.
pub const FOLDER: &str = "replica_folder";

#[derive(clap::Args)]
pub struct Args {
    /// The replica's folder
    #[arg(id = FOLDER, value_name = "DIR/replicas/SHARD-INDEX")]
    folder: PathBuf,
    /// Exit as soon as standard input ends, as it does when the process that holds it dies
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
}

pub fn run(args: &Args) -> Result<Answer> {
    keep_freed_memory();
    logging::start();
    if args.exit_with_stdin {
        thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            // A replica must survive a kill at any moment, so it needs no farewell.
            process::exit(Verdict::Negative as i32)
        });
    }
    // A process that holds standard input is a supervisor, and has seen to this.
    let renewal = if args.exit_with_stdin { None } else { party::admit_replica(&args.folder)? };
    crate::archive::resume::await_amendment(&args.folder)?;
    let ended = Folder::open(&args.folder).and_then(|mut folder| {
        // It may have been moved while it was down.
        let network = LiveNetwork::from(folder.network.clone());
        news::ask_peers(&network, folder.id.shard);
        folder.whereabouts.follow(&network);
        folder.run(serve)
    });
    drop(renewal);
    if matches!(ended, Err(Error::HasRoomAgain(_))) {
        // Only this ends every thread, and with them any write that could land after the next replay.
        _ = this_process().map(|mut it| it.exec());
    }
    Ok(match ended {
        Ok(()) => Answer::stopped(),
        Err(end @ Error::Retired(_)) => Answer::new(
            Verdict::Success,
            format!("Stopped: {end}."),
            serde_json::json!({ "event": "retired" }),
        ),
        Err(error) => {
            let verdict = if error.is_bad_input() { Verdict::BadInput } else { Verdict::Negative };
            Answer::error(verdict, error)
        }
    })
}
