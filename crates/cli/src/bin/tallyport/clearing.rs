//! Clearing a run's receipt files of what earlier runs left there.
//!
//! Whoever finds a receipt in such a file takes it for this run's. So a run begins by [setting
//! aside](crate::output) every one that is not already its own final outcome, and then it does not matter how
//! it ends. Only a run that is refused as bad input, which changes nothing, puts them back.

use std::{
    fs,
    io::{self, ErrorKind},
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
    pub fn folder(&mut self, folder: &Path, is_own: impl Fn(u64, &Receipt) -> bool) -> Result<()> {
        if !folder.is_dir() {
            return Ok(());
        }
        let mut clear_all = || {
            for entry in Vec::from_iter(fs::read_dir(folder)?) {
                let (entry, line) =
                    (entry?, |name: &str| name.strip_suffix(".receipt")?.parse().ok());
                if let Some(line) = entry.file_name().to_str().and_then(line) {
                    self.clear(&entry.path(), |receipt| is_own(line, receipt))?;
                }
            }
            sync_beside(&line_path(folder, 0))
        };
        clear_all()
            .with_context(|| format!("cannot clear away the receipts in {}", folder.display()))
    }

    fn clear(&mut self, file: &Path, is_own: impl FnOnce(&Receipt) -> bool) -> io::Result<()> {
        // What cannot be read is refused when the file is checked.
        let Ok(bytes) = output::read(file) else { return Ok(()) };
        if !Receipt::from_file(&bytes).is_ok_and(|it| is_own(&it)) {
            self.0.extend(Kind::Receipt.set_aside(file, &bytes)?.map(|it| (file.to_owned(), it)));
        }
        Ok(())
    }

    /// Passes on the run's ending, in which an error is bad input.
    pub fn end(mut self, ending: Result<Answer>) -> Result<Answer> {
        self.0.retain(|(file, aside)| match ending {
            Ok(_) => aside.exists(),
            Err(_) => output::rename_to_new(aside, file).is_err(),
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
