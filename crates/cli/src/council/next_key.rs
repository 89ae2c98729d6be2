//! The key with which a cooperative replaces its own. It waits beside that one until it is in force.

use std::{
    fs::{File, TryLockError},
    path::PathBuf,
};

use anyhow::{Context, Result, bail};
use tallyport_protocol::{CooperativeId, SecretKey};

use super::incoming::{keep_key, move_key};
use crate::{
    durable,
    folder::{NetworkFolder, cooperative_key, read_manifest, read_secret},
};

/// The key in `cooperatives/N.next.key`.
pub struct NextKey {
    /// The key.
    pub secret: SecretKey,
    /// Its file.
    pub path: PathBuf,
    place: PathBuf,
}

impl NextKey {
    /// Reads it.
    pub fn read(folder: &NetworkFolder, id: CooperativeId) -> Result<Self> {
        let (path, place) = (path(folder, id), cooperative_key(folder.path(), id));
        Ok(Self { secret: read_secret(&path, &format!("cooperative {id}"))?, path, place })
    }

    /// The sole right to change a cooperative's key here, or one command could install another's.
    /// The folder's network then has what the last holder has signed.
    pub fn lock(folder: &NetworkFolder, id: CooperativeId) -> Result<File> {
        let key = cooperative_key(folder.path(), id);
        let keys = durable::folder_of(&key);
        let failure = || format!("cannot lock {}", key.display());
        // Over NFS only a file that is open for writing can be locked. The key may also be lost.
        let file = (File::options().write(true).open(&key))
            .or_else(|_| durable::create_folder(keys).and_then(|()| File::open(keys)))
            .with_context(failure)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another `amend rekey {id}` is running in {}", folder.path().display())
            }
            locked => locked.with_context(failure)?,
        }
        folder.live_network().adopt_rekeys(&read_manifest(&folder.manifest_path())?);
        Ok(file)
    }

    /// The one that is there, if it is the latest that the manifest names. Any other may have been stolen since it was left.
    pub fn begun(folder: &NetworkFolder, id: CooperativeId) -> Result<Option<Self>> {
        let present = folder.network().signing_key(id).map(|it| *it.1);
        let found = path(folder, id).exists().then(|| Self::read(folder, id)).transpose()?;
        Ok(found.filter(|it| Some(it.secret.public()) == present))
    }

    /// Puts `secret` in its file, in place of any other.
    pub fn keep(folder: &NetworkFolder, id: CooperativeId, secret: &SecretKey) -> Result<Self> {
        keep_key(&path(folder, id), secret, durable::replace)?;
        Self::read(folder, id)
    }

    /// Moves it over the old key, and returns that file.
    pub fn install(self) -> Result<PathBuf> {
        move_key(&self.path, &self.place).map(|()| self.place)
    }
}

fn path(folder: &NetworkFolder, id: CooperativeId) -> PathBuf {
    cooperative_key(folder.path(), id).with_extension("next.key")
}
