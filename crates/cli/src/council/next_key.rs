//! The key with which a cooperative replaces its own. It waits beside that one until it is in force.

use std::path::PathBuf;

use anyhow::Result;
use tallyport_protocol::{CooperativeId, SecretKey};

use super::incoming::{make_key, move_key};
use crate::{
    durable,
    folder::{NetworkFolder, cooperative_key, read_secret},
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

    /// Makes it, unless the one that is there is the latest that the manifest names. Any other may have been stolen since it was left.
    pub fn begun_or_new(folder: &NetworkFolder, id: CooperativeId) -> Result<Self> {
        let (path, present) = (path(folder, id), folder.network().signing_key(id).map(|it| *it.1));
        if !path.exists() || Some(Self::read(folder, id)?.secret.public()) != present {
            make_key(&path, durable::replace)?;
        }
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
