//! `tallyport deploy`: a network on the machines of several operators.

mod archive;
mod comeback;
mod keys;
mod manifest;
mod probe;
mod restart;

use anyhow::Result;
use clap::ArgMatches;

use crate::{
    answer::{Answer, Format},
    block_on,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Place replicas on machines, as widely as they allow, and say what the network survives
    Plan(manifest::PlanArgs),
    /// Make new keys for a machine, a cooperative or the auditor, and the part to publish
    Keygen(keys::KeygenArgs),
    /// Make the manifest from the plan and everyone's public parts
    Assemble(manifest::AssembleArgs),
    /// Check a manifest against the plan and the keys made here, and install it
    Join(keys::JoinArgs),
    /// Try an object store, and make it the archive of this machine's replicas
    Archive(archive::Args),
    /// Bring keys and tokens back from a backup after a lost disk; replicas then catch up before they vote
    Restore(keys::RestoreArgs),
    /// Measure the round trip to every replica, and find any of another version
    Probe(probe::Args),
    /// Restart this machine's replicas one at a time, waiting until each votes again
    Restart(restart::Args),
}

impl Command {
    /// Whether all that it writes is meant for everyone.
    pub fn is_public(&self) -> bool {
        matches!(self, Self::Plan(_) | Self::Assemble(_))
    }
}

pub fn run(command: Command, matches: &ArgMatches, format: Format) -> Result<Answer> {
    match command {
        Command::Plan(args) => manifest::plan(&args, matches),
        Command::Keygen(args) => keys::keygen(&args),
        Command::Assemble(args) => manifest::assemble(&args),
        Command::Join(args) => keys::join(&args),
        Command::Archive(args) => block_on(archive::run(args)),
        Command::Restore(args) => keys::restore(&args),
        Command::Probe(args) => block_on(probe::run(args)),
        Command::Restart(args) => block_on(restart::run(args, format)),
    }
}
