//! Clearing away the receipts that earlier runs left in a run's files, where they could pass for its outcomes.
//!
//! Only the payroll's own aborts are removed, since the run takes their place. Any other receipt may be the
//! only copy, and is renamed to `FILE.ID.earlier`.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use tallyport::durable;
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

/// Clears the receipts of aborts from the files of a plan's lines, and this payroll's from those of lines that
/// have since moved. That comes before anything is sent, since this run or another may pay after all.
/// A run that finishes writes again those that still stand.
pub fn clear_aborts_in(folder: &Path, plan: &Plan) -> io::Result<()> {
    let own = BTreeSet::from_iter(plan.sheet.lines.iter().map(|line| path_of(folder, line)));
    let name = Name::of(&plan.name);
    for file in &own {
        clear_if(file, name, is_abort)?;
    }
    for entry in fs::read_dir(folder)? {
        let file = entry?.path();
        let number = file.file_name().and_then(|it| it.to_str()?.strip_suffix(".receipt"));
        if number.is_some_and(|it| it.parse::<u64>().is_ok()) && !own.contains(&file) {
            clear_if(&file, name, |it| is_abort_of(name, it))?;
        }
    }
    own.first().map_or(Ok(()), |file| sync_beside(file))
}

pub fn clear_abort(file: &Path, plan: &Plan) -> io::Result<()> {
    clear_if(file, Name::of(&plan.name), is_abort)?;
    sync_beside(file)
}

/// Keeps a power cut from bringing back the abort of a line that has paid. An earlier run may have
/// been killed before this step, or have failed at it, so every run takes it.
fn sync_beside(file: &Path) -> io::Result<()> {
    match durable::sync_folder_of(file) {
        // Some file systems sync no folder.
        Err(it) if matches!(it.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => Ok(()),
        synced => synced,
    }
}

/// Clears the file of a transfer that has no outcome, unless it has that very transfer's commit.
pub fn clear(file: &Path, record: &Record, number: usize) -> io::Result<()> {
    let name = Name::of(&record.name);
    clear_if(file, name, |receipt| {
        let attempt = Attempt::of(receipt.request.key.id);
        let place = Place { name, transfer: number as u16, attempt };
        is_abort(receipt) || receipt.request != place.request(&record.payments[number].transfer)
    })
}

/// Clears a file of the payroll with this name, if it has such a receipt.
fn clear_if(file: &Path, name: Name, is_such: impl FnOnce(&Receipt) -> bool) -> io::Result<()> {
    let bytes = file.is_file().then(|| fs::read(file).ok()).flatten();
    match bytes.and_then(|bytes| Receipt::from_file(&bytes).ok()).filter(is_such) {
        Some(receipt) if is_abort_of(name, &receipt) => fs::remove_file(file),
        Some(receipt) => {
            let mut aside = file.as_os_str().to_owned();
            aside.push(format!(".{}.earlier", receipt.request.key.id));
            fs::rename(file, aside)
        }
        None => Ok(()),
    }
}

fn is_abort(receipt: &Receipt) -> bool {
    matches!(receipt.claimed_outcome(), Some(Outcome::Aborted { .. }))
}

fn is_abort_of(name: Name, receipt: &Receipt) -> bool {
    is_abort(receipt) && Place::of(receipt.request.key.id).is_some_and(|it| it.name == name)
}
