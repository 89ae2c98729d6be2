//! An export's folder, which may have an earlier export in it.
//!
//! That may be the only copy: the archive may have been pruned of its rows, past balances cannot be exported again, and a
//! network may have opened from them. So nothing there is touched until every new file is on the disk. An earlier file is
//! then replaced only by the same bytes, or by a table that is known to have all of its rows. Any other is set aside.

use std::{
    collections::BTreeMap,
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use tallyport::{
    durable::{self, Draft},
    opening::ONCE_KEYS,
};
use tallyport_protocol::Exponent;
use tallyport_protocol::{Digest, format};

use super::{
    closing,
    extent::{self, Extent},
    table,
};
use crate::{
    answer::note,
    output::{self, Kind},
};

/// All that an export may write beside its extent.
const FILES: [&str; 7] = [
    "entries.parquet",
    "outcomes.parquet",
    "legs.parquet",
    "frames.parquet",
    closing::TABLE,
    closing::CSV,
    ONCE_KEYS,
];

/// The folder, and the finished files that are to go in it.
pub struct Destination<'a> {
    pub folder: &'a Path,
    /// That of the network, which each table states.
    pub exponent: Exponent,
    drafts: BTreeMap<String, Draft>,
    _lock: File,
}

impl<'a> Destination<'a> {
    /// Refuses a folder that is in use, that has an export of a later format, or in which another file has one of an export's names.
    pub fn open(folder: &'a Path, exponent: Exponent) -> Result<Self> {
        fs::create_dir_all(folder)
            .with_context(|| format!("cannot create {}", folder.display()))?;
        let _lock = File::open(folder)?;
        ensure!(
            !matches!(_lock.try_lock(), Err(TryLockError::WouldBlock)),
            "another export, or a running network, is using {}",
            folder.display()
        );
        for name in [extent::FILE].into_iter().chain(FILES) {
            let path = folder.join(name);
            kind_of(name).check(&path)?;
            if name == extent::FILE && path.exists() {
                Extent::read(folder)?;
            } else if name.ends_with(".parquet") && path.metadata().is_ok_and(|it| it.len() > 0) {
                let found =
                    table::format_of(&path).context("it holds something else, which would be lost");
                (found.and_then(|it| Ok(format::check(it)?)))
                    .with_context(|| format!("cannot write an export to {}", path.display()))?;
            }
        }
        Ok(Self { folder, exponent, drafts: BTreeMap::new(), _lock })
    }

    /// Takes a file that is finished.
    pub fn add(&mut self, name: String, draft: Draft) -> io::Result<()> {
        draft.sync().map(|()| drop(self.drafts.insert(name, draft)))
    }

    /// Gives the files their names. The extent goes first and comes last, so that it never stands beside another export's tables.
    pub fn publish(mut self, mut extent: Option<Extent>) -> Result<()> {
        let mut record = None;
        if let Some(extent) = &mut extent {
            let is_history =
                |name: &str| ![closing::TABLE, closing::CSV, ONCE_KEYS].contains(&name);
            for (name, draft) in self.drafts.iter().filter(|(name, _)| is_history(name)) {
                extent.tables.insert(name.clone(), digest(draft.path())?);
            }
            let draft = record.insert(Draft::new(self.folder)?);
            draft.write_all(&serde_json::to_vec(extent)?).and_then(|()| draft.sync())?;
        }
        let covered = Extent::read(self.folder)
            .ok()
            .filter(|there| extent.is_some_and(|it| it.covers(there)));
        let record_path = self.folder.join(extent::FILE);
        if covered.is_some() {
            fs::remove_file(&record_path)?
        } else {
            self.set_aside(extent::FILE)?
        }
        for name in FILES {
            let (path, draft) = (self.folder.join(name), self.drafts.remove(name));
            let is_repeated =
                draft.as_ref().zip(digest(&path).ok()).is_some_and(|(draft, earlier)| {
                    covered.as_ref().is_some_and(|it| it.tables.get(name) == Some(&earlier))
                        || digest(draft.path()).is_ok_and(|it| it == earlier)
                });
            if !is_repeated {
                self.set_aside(name)?;
            }
            draft.map(|it| it.replace(&path)).transpose()?;
        }
        Ok(record
            .map_or_else(|| durable::sync_folder_of(&record_path), |it| it.replace(&record_path))?)
    }

    fn set_aside(&self, name: &str) -> Result<()> {
        let path = self.folder.join(name);
        let aside = match output::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            earlier => earlier.and_then(|it| kind_of(name).set_aside(&path, &it)),
        };
        if let Some(aside) =
            aside.with_context(|| format!("cannot set {} aside", path.display()))?
        {
            note(format!("The earlier {name} is now {}.", aside.display()));
        }
        Ok(())
    }
}

fn kind_of(name: &str) -> Kind {
    if [closing::CSV, ONCE_KEYS].contains(&name) { Kind::Balances } else { Kind::Export }
}

fn digest(path: &Path) -> io::Result<Digest> {
    Ok(Digest(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().into()))
}
