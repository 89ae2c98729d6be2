//! Clearing a run's receipt file of what an earlier run left there.
//!
//! Whoever finds a receipt in such a file takes it for this run's. So a run begins by [setting
//! aside](crate::output) one that is not already its own final outcome, and then it does not matter how
//! it ends. Only a run that is refused as bad input, which changes nothing, puts it back.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tallyport::durable;
use tallyport_protocol::Receipt;

use crate::{
    answer::{Answer, note},
    output::{self, Kind},
};

/// The file that a run has cleared, and where its receipt went.
#[derive(Default)]
pub struct Clearing(Option<(PathBuf, PathBuf)>);

impl Clearing {
    /// Clears the file of a `--receipt`.
    pub fn file(&mut self, file: &Path, is_own: impl FnOnce(&Receipt) -> bool) -> Result<()> {
        let cleared = self.clear(file, is_own).and_then(|()| sync_beside(file));
        cleared.with_context(|| format!("cannot clear away an earlier {}", file.display()))
    }

    fn clear(&mut self, file: &Path, is_own: impl FnOnce(&Receipt) -> bool) -> io::Result<()> {
        if let Some(bytes) = foreign(file, is_own) {
            self.0 = Kind::Receipt.set_aside(file, &bytes)?.map(|it| (file.to_owned(), it));
        }
        Ok(())
    }

    /// Passes on the run's ending, in which an error is bad input.
    pub fn end(self, ending: Result<Answer>) -> Result<Answer> {
        let stays_aside = |(file, aside): &(PathBuf, PathBuf)| match ending {
            Ok(_) => aside.exists(),
            Err(_) => durable::rename_to_new(aside, file).is_err(),
        };
        if let Some((_, aside)) = self.0.filter(stays_aside) {
            note(format!("An earlier receipt is now in {}.", aside.display()));
        }
        ending
    }
}

/// What a file has, unless that is the run's own receipt. What cannot be read is refused when the file is checked.
fn foreign(file: &Path, is_own: impl FnOnce(&Receipt) -> bool) -> Option<Vec<u8>> {
    output::read(file).ok().filter(|bytes| !Receipt::from_file(bytes).is_ok_and(|it| is_own(&it)))
}

/// Clears the files that arguments name which cannot be parsed, since that too may leave the outcome open.
pub fn clear_named(arguments: &[String]) -> Result<()> {
    let mut clearing = Clearing::default();
    for (place, argument) in arguments.iter().enumerate() {
        let next = || Some((argument.as_str(), arguments.get(place + 1)?.as_str()));
        if let Some(("--receipt", file)) = argument.split_once('=').or_else(next) {
            clearing.file(file.as_ref(), |_| false)?;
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
