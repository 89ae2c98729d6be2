//! The build under test: the lab's own, or another whose formats the lab may not be able to read.
//!
//! Another build is reached only through what stays the same: its commands, the names in a network's
//! folder, and its gateways' HTTP. Its own `tallyport` verifies its receipts, and its own
//! `tallyport-lab` takes the certified balances.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tallyport::folder::NetworkFolder;
use tallyport_client::Heights;
use tallyport_protocol::Timing;
use tokio::{process::Command, task::spawn_blocking, time::sleep};

use super::{stage::check_fits, survey};
use crate::{
    balances::{Balance, Opening},
    check::{Kind, Verdict},
    faults::REPLICAS,
    history::Record,
    moves::Move,
    size::Size,
};

pub const MANIFEST: &str = "network.toml";

/// Another build's survey cannot be told which heights it must reach, so replicas get this long to
/// have them all.
const CATCHING_UP: Duration = Duration::from_secs(2);

/// A folder with a `tallyport` and a `tallyport-lab`.
#[derive(Clone, Debug)]
pub struct Build {
    folder: PathBuf,
    is_own: bool,
}

impl Build {
    /// The build in `other`, or else the one that this program is part of.
    pub fn new(other: Option<PathBuf>) -> Result<Self> {
        let is_own = other.is_none();
        let folder = other.unwrap_or(env::current_exe()?.with_file_name(""));
        let build = Self { folder, is_own };
        for binary in [build.tallyport()].into_iter().chain((!is_own).then(|| build.lab())) {
            ensure!(binary.exists(), "{} is missing: `cargo build` makes it", binary.display());
        }
        Ok(build)
    }

    /// Whether the lab shares its formats.
    pub fn is_own(&self) -> bool {
        self.is_own
    }

    /// Its `tallyport` binary.
    pub fn tallyport(&self) -> PathBuf {
        self.folder.join("tallyport")
    }

    fn lab(&self) -> PathBuf {
        self.folder.join("tallyport-lab")
    }
}

/// A network's folder, with the build that runs it.
#[derive(Clone, Debug)]
pub struct Subject {
    pub(super) build: Build,
    pub(super) path: PathBuf,
    /// The folder as the lab reads it, if the build is its own.
    pub(super) own: Option<NetworkFolder>,
}

impl Subject {
    /// Fails unless there is a network at `path`.
    pub fn open(build: Build, path: &Path) -> Result<Self> {
        let own = build.is_own.then(|| NetworkFolder::open(path)).transpose()?;
        let subject = Self { build, path: path.to_owned(), own };
        subject.id().map(|_| subject)
    }

    /// The network's id.
    pub(super) fn id(&self) -> Result<String> {
        Ok(self.outline()?.id)
    }

    /// The size with which the network began, which must have been generated. So a workload is the same after it has grown.
    pub fn size(&self) -> Result<Size> {
        let Outline { opening, cooperatives, replicas, .. } = self.outline()?;
        let (accounts_per_cooperative, opening_balance) = (opening.accounts_per_cooperative)
            .zip(opening.balance)
            .context("a workload needs a network whose accounts were generated")?;
        let founding = self.own.as_ref().map(|it| it.network().first().shards().len());
        let shards = founding.unwrap_or(replicas.len() / usize::from(REPLICAS)).try_into()?;
        let cooperatives = cooperatives.len().try_into()?;
        let size = Size { shards, cooperatives, accounts_per_cooperative, opening_balance };
        self.own.iter().try_for_each(|folder| check_fits(&size, folder)).map(|()| size)
    }

    pub(super) fn timing(&self) -> Option<Timing> {
        self.own.as_ref().map(|folder| folder.network().timing().clone())
    }

    /// Where its cooperatives have gone. Another build's are taken to have stayed.
    pub(super) async fn moves(&self) -> Result<Vec<Move>> {
        let Some(folder) = &self.own else { return Ok(Vec::new()) };
        survey::moves(&survey::auditor(folder, Heights::default())?).await
    }

    /// The balances after a history, or else the violation that they cannot be had. It may write in
    /// the folder `out` meanwhile.
    pub(super) async fn closing(
        &self,
        history: impl IntoIterator<Item = &Record>,
        out: &Path,
    ) -> Result<(Vec<Balance>, Verdict)> {
        if let Some(folder) = &self.own {
            let auditor = survey::auditor(folder, Heights::default())?;
            return Ok(survey::closing(folder, &auditor, history).await);
        }
        sleep(CATCHING_UP).await;
        let mut verdict = Verdict::default();
        let accounts = self.survey(out).await.unwrap_or_else(|error| {
            verdict.add(Kind::Audit, format_args!("{error:#}"));
            Opening::Recorded(Vec::new())
        });
        // A survey fails unless every transfer is decided, so nothing is held.
        let balances =
            accounts.iter().map(|it| Balance { account: it.account, balance: it.balance, held: 0 });
        Ok((balances.collect(), verdict))
    }

    /// The certified balances of a quiet network, by way of a file in the folder `out`.
    pub(super) async fn survey(&self, out: &Path) -> Result<Opening> {
        let (mut command, file) = (Command::new(self.build.lab()), out.join("survey.csv"));
        command.args(["survey", "--dir"]).arg(&self.path).arg("--out").arg(&file);
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        let take = move || Opening::read(&file).inspect(|_| _ = fs::remove_file(&file));
        spawn_blocking(take).await?
    }

    fn outline(&self) -> Result<Outline> {
        let path = self.path.join(MANIFEST);
        let read = || anyhow::Ok(toml::from_str(&fs::read_to_string(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }
}

/// The little that the lab needs of any build's manifest.
#[derive(Deserialize)]
struct Outline {
    id: String,
    opening: Generated,
    cooperatives: Vec<toml::Table>,
    replicas: Vec<toml::Table>,
}

#[derive(Deserialize)]
struct Generated {
    accounts_per_cooperative: Option<u32>,
    balance: Option<u64>,
}
