//! Removing the receipts that earlier runs left in a run's files, where they could pass for its outcomes.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
};

use tallyport_protocol::{Outcome, Receipt};

use super::{
    attempts::{Attempt, Name, Place},
    plan::Plan,
    record::Record,
    sheet::Line,
};

pub fn path_of(folder: &Path, line: &Line) -> PathBuf {
    folder.join(format!("{}.receipt", line.number))
}

pub fn is_abort(receipt: &Receipt) -> bool {
    matches!(receipt.claimed_outcome(), Some(Outcome::Aborted { .. }))
}

/// Removes the receipts of aborts from the files of a plan's lines, and this payroll's from those of lines that
/// have since moved. That comes before anything is sent, since this run or another may pay after all.
/// A run that finishes writes again those that still stand.
pub fn remove_aborts_in(folder: &Path, plan: &Plan) -> io::Result<()> {
    let own = BTreeSet::from_iter(plan.sheet.lines.iter().map(|line| path_of(folder, line)));
    own.iter().try_for_each(|file| remove_if(file, is_abort))?;
    let name = Name::of(&plan.name);
    let is_ours = |it: &Receipt| Place::of(it.request.key.id).is_some_and(|it| it.name == name);
    for entry in fs::read_dir(folder)? {
        let file = entry?.path();
        let number = file.file_name().and_then(|it| it.to_str()?.strip_suffix(".receipt"));
        if number.is_some_and(|it| it.parse::<u64>().is_ok()) && !own.contains(&file) {
            remove_if(&file, |it| is_abort(it) && is_ours(it))?;
        }
    }
    Ok(())
}

/// Clears the file of a transfer that has no outcome, unless it has that very transfer's commit. Any
/// other receipt, such as last month's, would have been overwritten by an outcome.
pub fn clear(file: &Path, record: &Record, number: usize) -> io::Result<()> {
    remove_if(file, |receipt| {
        let attempt = Attempt::of(receipt.request.key.id);
        let place = Place { name: Name::of(&record.name), transfer: number as u16, attempt };
        is_abort(receipt) || receipt.request != place.request(&record.payments[number].transfer)
    })
}

/// Removes a file if it is such a receipt.
pub fn remove_if(file: &Path, is_such: impl FnOnce(&Receipt) -> bool) -> io::Result<()> {
    let bytes = file.is_file().then(|| fs::read(file).ok()).flatten();
    match bytes.and_then(|bytes| Receipt::from_file(&bytes).ok()) {
        Some(receipt) if is_such(&receipt) => fs::remove_file(file),
        _ => Ok(()),
    }
}
