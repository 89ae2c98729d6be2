//! Clearing a run's receipt files of what earlier runs left there.
//!
//! Whoever finds a receipt in such a file takes it for this run's. So a run begins by [setting
//! aside](crate::output) every one that is not already its own final outcome, and then it does not matter how
//! it ends. Only a run that is refused as bad input, which changes nothing, puts them back.
//!
//! A folder is cleared under the name `FOLDER.clearing`, so that a kill leaves no part of its receipts in
//! place. The next run takes it back from there. One that has other files too, or cannot be renamed, stays where it is.

use std::{
    ffi::OsStr,
    fs,
    io::{self, ErrorKind},
    mem,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tallyport::durable;
use tallyport_protocol::Receipt;

use crate::{
    answer::{Answer, note},
    layout::count,
    output::{self, Kind},
};

/// The files that a run has cleared, each with where its receipt went.
#[derive(Default)]
pub struct Clearing(Vec<(PathBuf, PathBuf)>);

impl Clearing {
    /// Clears the file of a `--receipt`.
    pub fn file(&mut self, file: &Path, is_own: impl FnOnce(&Receipt) -> bool) -> Result<()> {
        let cleared = self.clear(file, is_own).and_then(|()| sync_beside(file));
        cleared.with_context(|| format!("cannot clear away an earlier {}", file.display()))
    }

    /// Clears each `LINE.receipt` in the folder of a `--receipts`, whether or not this run has that line.
    #[expect(
        clippy::disallowed_methods,
        reason = "it moves a folder away and back, and replaces nothing"
    )]
    pub fn folder(&mut self, folder: &Path, is_own: impl Fn(u64, &Receipt) -> bool) -> Result<()> {
        let folder = &PathBuf::from_iter(folder.components());
        let hidden = &folder.with_added_extension("clearing");
        if has_only_receipts(hidden) {
            _ = fs::rename(hidden, folder);
        }
        if !folder.is_dir() {
            return Ok(());
        }
        let mut clear_all = || {
            let names: io::Result<Vec<_>> =
                fs::read_dir(folder)?.map(|it| Ok(it?.file_name())).collect();
            let (mut place, mut may_hide) = (folder, has_only_receipts(folder));
            let cleared = names?.iter().try_for_each(|name| {
                let Some(line) = line_of(name) else { return io::Result::Ok(()) };
                let Some(bytes) = foreign(&place.join(name), |it| is_own(line, it)) else {
                    return Ok(());
                };
                if mem::take(&mut may_hide) && fs::rename(folder, hidden).is_ok() {
                    place = hidden;
                }
                let aside = Kind::Receipt.set_aside(&place.join(name), &bytes)?;
                let aside = aside.and_then(|it| Some(folder.join(it.file_name()?)));
                self.0.extend(aside.map(|it| (folder.join(name), it)));
                Ok(())
            });
            if place != folder {
                fs::rename(hidden, folder)?;
            }
            cleared?;
            sync_beside(&line_path(folder, 0))
        };
        clear_all()
            .with_context(|| format!("cannot clear away the receipts in {}", folder.display()))
    }

    fn clear(&mut self, file: &Path, is_own: impl FnOnce(&Receipt) -> bool) -> io::Result<()> {
        if let Some(bytes) = foreign(file, is_own) {
            self.0.extend(Kind::Receipt.set_aside(file, &bytes)?.map(|it| (file.to_owned(), it)));
        }
        Ok(())
    }

    /// Passes on the run's ending, in which an error is bad input.
    pub fn end(mut self, ending: Result<Answer>) -> Result<Answer> {
        self.0.retain(|(file, aside)| match ending {
            Ok(_) => aside.exists(),
            Err(_) => durable::rename_to_new(aside, file).is_err(),
        });
        match &self.0[..] {
            [] => {}
            [(_, aside)] => note(format!("An earlier receipt is now in {}.", aside.display())),
            all => {
                note(format!("{} got the ending .earlier.", count(all.len(), "earlier receipt")))
            }
        }
        ending
    }
}

/// What a file has, unless that is the run's own receipt. What cannot be read is refused when the file is checked.
fn foreign(file: &Path, is_own: impl FnOnce(&Receipt) -> bool) -> Option<Vec<u8>> {
    output::read(file).ok().filter(|bytes| !Receipt::from_file(bytes).is_ok_and(|it| is_own(&it)))
}

fn has_only_receipts(folder: &Path) -> bool {
    let is_receipt = |name: &OsStr| {
        line_of(name).is_some() || Path::new(name).extension().is_some_and(|it| it == "earlier")
    };
    fs::read_dir(folder)
        .is_ok_and(|mut all| all.all(|it| it.is_ok_and(|it| is_receipt(&it.file_name()))))
}

fn line_of(name: &OsStr) -> Option<u64> {
    name.to_str()?.strip_suffix(".receipt")?.parse().ok()
}

/// The file for the receipt of a payroll's line.
pub fn line_path(folder: &Path, line: u64) -> PathBuf {
    folder.join(format!("{line}.receipt"))
}

/// Clears the files that arguments name which cannot be parsed, since that too may leave the outcome open.
pub fn clear_named(arguments: &[String]) -> Result<()> {
    let mut clearing = Clearing::default();
    for (place, argument) in arguments.iter().enumerate() {
        let next = || Some((argument.as_str(), arguments.get(place + 1)?.as_str()));
        match argument.split_once('=').or_else(next) {
            Some(("--receipt", file)) => clearing.file(file.as_ref(), |_| false)?,
            Some(("--receipts", folder)) => clearing.folder(folder.as_ref(), |_, _| false)?,
            _ => {}
        }
    }
    Ok(())
}

/// Keeps a power cut from bringing an earlier receipt back. An earlier run may have been killed
/// before this step, or have failed at it, so every run takes it.
fn sync_beside(file: &Path) -> io::Result<()> {
    use ErrorKind::{InvalidInput, NotADirectory, NotFound, Unsupported};
    match durable::sync_folder_of(file) {
        // Some file systems sync no folder. One that is not there is refused when the file is checked.
        Err(it) if matches!(it.kind(), InvalidInput | Unsupported | NotFound | NotADirectory) => {
            Ok(())
        }
        synced => synced,
    }
}
