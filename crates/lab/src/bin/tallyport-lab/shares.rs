//! The commands with which several machines play one workload.

use std::path::PathBuf;

use anyhow::Result;
use tallyport::folder::NetworkFolder;
use tallyport_lab::run::{
    Build, Subject,
    shares::{Gateways, Merge, Recipe, Share, merge, meter, play, record_opening},
};
use tokio::runtime;

use crate::{
    exit::{Exit, Failure, OrExit},
    print, progress,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save the balances of a running network that has been used, before players load it
    Survey {
        /// A folder with the auditor's key
        #[arg(long)]
        dir: PathBuf,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Play one share of a workload against a running network, while others play the rest
    Play {
        /// A folder with every cooperative's key
        #[arg(long)]
        dir: PathBuf,
        /// The file to write this player's part to
        #[arg(long, value_name = "PART")]
        out: PathBuf,
        /// Which of how many players this is, from 0
        #[arg(long, value_name = "I/N")]
        share: Share,
        #[command(flatten)]
        recipe: Recipe,
        #[command(flatten)]
        gateways: Gateways,
        /// Take the gateways from the `tallyport` in this folder, which may be of another version
        #[arg(long, value_name = "DIR", requires = "gateways")]
        build: Option<PathBuf>,
    },
    /// Print, as a line of JSON, what a machine and its replicas spend while the players play
    Meter {
        /// The machine's folder
        #[arg(long)]
        dir: PathBuf,
        /// The players' start
        #[arg(long, value_name = "UNIX_SECONDS")]
        start_at: u64,
        /// For how long they play
        #[arg(long, value_name = "T")]
        seconds: u32,
    },
    /// Merge the players' parts into one run, then check and measure it
    Merge {
        /// A folder with the auditor's key
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        sources: Merge,
        /// Take the balances with the `tallyport-lab` in this folder, which may be of another version
        #[arg(long, value_name = "DIR")]
        build: Option<PathBuf>,
    },
}

impl Command {
    pub fn run(self, json: bool) -> Result<Exit, Failure> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.or_exit(Exit::Unknown)?;
        let ended = runtime.block_on(self.perform(json));
        runtime.shutdown_background();
        ended.or_exit(Exit::BadInput)
    }

    async fn perform(self, json: bool) -> Result<Exit> {
        let progress = progress();
        match self {
            Self::Survey { dir, out } => {
                print(&record_opening(&NetworkFolder::open(&dir)?, &out).await?, json);
            }
            Self::Play { dir, out, share, recipe, gateways, build } => {
                let subject = Subject::open(Build::new(build)?, &dir)?;
                print(&play(&subject, recipe, share, &gateways, &out, progress).await?, json);
            }
            Self::Meter { dir, start_at, seconds } => {
                let usage = meter(&dir, start_at, seconds).await?;
                print(&serde_json::to_value(usage)?, json);
            }
            Self::Merge { dir, sources, build } => {
                let subject = Subject::open(Build::new(build)?, &dir)?;
                let merged = merge(&subject, &sources, progress).await?;
                print(&merged, json);
                return Ok(Exit::of_run(&merged.verdict, &merged.service));
            }
        }
        Ok(Exit::Clean)
    }
}
