//! `tallyport archive`: what an operator or an auditor does with an object store.

mod ancestry;
mod closing;
mod destination;
mod export;
mod extent;
pub mod holding;
mod prune;
mod rebuild;
mod reserved;
pub mod resume;
mod rows;
mod source;
mod table;
mod verify;
mod walk;
mod witnesses;

use anyhow::Result;
use jiff::Timestamp;
use tallyport_archive::StoreFailure;

pub use self::{
    rebuild::{contradiction, disowned, undone},
    source::{Running, existing_shards},
};
use crate::{
    answer::{Answer, Verdict},
    block_on,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check every proof in an archive against the manifest, and that nothing is left out
    Verify(verify::Args),
    /// Write a period's entries, outcomes and requests, and the closing balances, to Parquet files
    Export(export::Args),
    /// Delete the history that is older than the network's retention
    Prune(prune::Args),
    /// Give a stopped replica the archive's state to catch up from; this is always safe
    Seed(resume::SeedArgs),
    /// Rebuild a shard that has lost all seven disks, unless anything proves that it went further
    Rebuild(rebuild::Args),
    /// Give this machine's replicas of a lost shard what `rebuild` wrote, and fresh keys for `amend resume`
    Resume(resume::Args),
}

pub fn run(command: Command) -> Result<Answer> {
    let answer = match command {
        Command::Verify(args) => block_on(verify::run(args)),
        Command::Export(args) => block_on(export::run(args)),
        Command::Prune(args) => block_on(prune::run(args)),
        Command::Seed(args) => block_on(resume::seed(args)),
        Command::Rebuild(args) => block_on(rebuild::run(args)),
        Command::Resume(args) => block_on(resume::run(args)),
    };
    // A store that does not answer proves nothing, for or against.
    answer.or_else(|error| match (error.downcast_ref(), error.downcast_ref()) {
        (Some(StoreFailure::Later(..)), _) => Err(error),
        (Some(failure), _) | (_, Some(tallyport_replica::Error::Archive(failure))) => {
            Ok(Answer::error(Verdict::Unknown, failure))
        }
        _ => Err(error),
    })
}

/// A block's time, as people read it. It is exact, so that it can be given back as a flag.
fn date(time_ms: u64) -> String {
    let time = i64::try_from(time_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    time.map_or_else(|| format!("{time_ms} ms"), |time| time.to_string())
}
