//! Which receipts in a run's files are its own, and [stay](crate::clearing) there.
//!
//! Only the commit of that very payment is, if it verifies on this network. An abort is not, since this run
//! or another may pay after all. A run that finishes writes again those that still stand.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tallyport_protocol::{Network, Outcome, Receipt};

use super::{
    attempts::{Name, Place},
    plan::{Due, Plan},
};
use crate::{
    clearing::{Clearing, line_path},
    output::Kind,
};

/// The file of `--receipt`, and the folder of `--receipts`.
pub struct Files {
    pub file: Option<PathBuf>,
    pub folder: Option<PathBuf>,
    pub clearing: Clearing,
}

impl Files {
    /// Keeps only what a name has paid on a network. It needs no plan, and so need not wait for a pipe.
    pub fn keep_commits(&mut self, name: Name, network: Option<&Network>) -> Result<()> {
        self.keep(|_, receipt| {
            let outcome = |network| receipt.verify(network, &mut rand::rng()).ok();
            Place::of(receipt.request.key.id).is_some_and(|it| it.name == name)
                && network.and_then(outcome) == Some(Outcome::Committed)
        })
    }

    /// Keeps only those that are in the file of their line, and refuses a folder that cannot take the others.
    pub fn keep_lines(&mut self, plan: &Plan) -> Result<()> {
        let lines = &plan.sheet.lines;
        self.keep(|line, receipt| {
            let number = line.map_or(Ok(0), |it| lines.binary_search_by_key(&it, |it| it.number));
            let due = receipt.request.transfer().map(Due::of);
            number.is_ok_and(|number| due == Some(Due::of(&plan.transfers[number])))
        })?;
        let Some(folder) = &self.folder else { return Ok(()) };
        let files = lines.iter().map(|line| line_path(folder, line.number));
        files.filter(|it| it.symlink_metadata().is_ok()).try_for_each(|it| Kind::Receipt.check(&it))
    }

    fn keep(&mut self, is_own: impl Fn(Option<u64>, &Receipt) -> bool) -> Result<()> {
        let Self { file, folder, clearing } = self;
        file.iter().try_for_each(|file| clearing.file(file, |it| is_own(None, it)))?;
        folder.iter().try_for_each(|at| clearing.folder(at, |line, it| is_own(Some(line), it)))
    }
}

/// Makes the folder, once the run is known to be no bad input.
pub fn create(folder: &Path) -> Result<()> {
    let created = fs::create_dir_all(folder).and_then(|()| tempfile::tempfile_in(folder));
    created.map(drop).with_context(|| format!("cannot write receipts in {}", folder.display()))
}
