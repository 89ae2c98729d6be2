//! Which receipts in a run's files are its own, and [stay](crate::clearing) there.
//!
//! Only the commit of that very transfer is. An abort is not, since this run or another may pay after all. A run
//! that finishes writes again those that still stand.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use tallyport_protocol::{Outcome, Receipt};

use super::{
    attempts::{Attempt, Name, Place},
    plan::Plan,
};
use crate::{
    clearing::{Clearing, line_path},
    ending,
    output::Kind,
};

/// Clears the file and the folder that a run was given, and refuses a folder that cannot take its receipts.
pub fn prepare(
    clearing: &mut Clearing,
    plan: &Plan,
    ending: &ending::Args,
    folder: Option<&Path>,
) -> Result<()> {
    ending.clear(clearing, |receipt| is_commit_of(plan, 0, receipt))?;
    let Some(folder) = folder else { return Ok(()) };
    let lines = &plan.sheet.lines;
    clearing.folder(folder, |line, receipt| {
        let number = lines.binary_search_by_key(&line, |it| it.number);
        number.is_ok_and(|number| is_commit_of(plan, number, receipt))
    })?;
    let files = lines.iter().map(|line| line_path(folder, line.number));
    files.filter(|it| it.symlink_metadata().is_ok()).try_for_each(|it| Kind::Receipt.check(&it))
}

/// Makes the folder, once the run is known to be no bad input.
pub fn create(folder: &Path) -> Result<()> {
    let created = fs::create_dir_all(folder).and_then(|()| tempfile::tempfile_in(folder));
    created.map(drop).with_context(|| format!("cannot write receipts in {}", folder.display()))
}

fn is_commit_of(plan: &Plan, number: usize, receipt: &Receipt) -> bool {
    let attempt = Attempt::of(receipt.request.key.id);
    let place = Place { name: Name::of(&plan.name), transfer: number as u16, attempt };
    receipt.claimed_outcome() == Some(Outcome::Committed)
        && receipt.request == place.request(&plan.transfers[number])
}
