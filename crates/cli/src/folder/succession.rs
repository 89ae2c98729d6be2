//! Replacing a replica in a folder that holds both it and its successor, as `dev`'s does.
//!
//! The two run side by side for a while, and a running replica's folder cannot move. So the successor has
//! `replicas/SHARD-INDEX.N` for good, where `N` is the amendment that nominates it. Once the old replica is
//! retired its folder goes to `retired/`, and `replicas/SHARD-INDEX` becomes a link to the successor's.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tallyport_protocol::{PublicKey, Replica, ReplicaId, SecretKey, ShardId};

use super::{FolderLock, NetworkFolder, REPLICA_FOLDERS, RETIRED, read_secret};
use crate::durable;

/// A successor's file with its address. A command that is run again must sign the same amendment.
const ADDRESS: &str = "address";

/// An empty file of a successor whose shard needs the old replica no more.
const SEATED: &str = "seated";

/// A replica's folder that is to take the place of another here.
pub struct Successor {
    /// The seat that it is for.
    pub seat: ReplicaId,
    /// Where it is.
    pub path: PathBuf,
    /// Its key's public half.
    pub key: PublicKey,
    /// Where it will listen.
    pub address: String,
}

impl Successor {
    /// Records that its term has a final block.
    pub fn mark_seated(&self) -> std::io::Result<()> {
        let file = self.path.join(SEATED);
        fs::write(&file, "").and_then(|()| durable::sync_folder_of(&file))
    }

    pub(crate) fn is_seated(&self) -> bool {
        self.path.join(SEATED).exists()
    }
}

impl NetworkFolder {
    /// Whether `dev`, or another owner of its replicas, is running.
    pub fn is_owned(&self) -> bool {
        FolderLock::acquire(&self.path).is_err()
    }

    /// The entry of the replica whose folder is here under this name. It may be a learner.
    pub fn entry_of_held(&self, id: ReplicaId) -> Option<&Replica> {
        self.network.last_entry_of(&public_key(&self.replica_path(id))?)
    }

    /// Every successor that has yet to take its place.
    pub fn successors(&self) -> Vec<Successor> {
        let read = |path: PathBuf| {
            let seat = path.file_name()?.to_str()?.split_once('.')?.0.parse().ok()?;
            let is_linked =
                fs::read_link(self.replica_path(seat)).is_ok_and(|it| path.ends_with(it));
            let key = (!is_linked).then(|| public_key(&path))??;
            Some(Successor {
                seat,
                key,
                address: fs::read_to_string(path.join(ADDRESS)).ok()?,
                path,
            })
        };
        let entries = fs::read_dir(self.path.join(REPLICA_FOLDERS)).into_iter().flatten().flatten();
        entries.filter_map(|entry| read(entry.path())).collect()
    }

    /// That of one seat.
    pub fn successor(&self, seat: ReplicaId) -> Option<Successor> {
        self.successors().into_iter().find(|it| it.seat == seat)
    }

    /// Makes one, with a new key and the settings of the seat's holder.
    pub fn make_successor(&self, seat: ReplicaId, address: &str) -> Result<Successor> {
        let number = (self.network.epoch() + 1).to_string();
        let path = self.replica_path(seat).with_added_extension(number);
        let key = self.make_replica(&path, seat, address)?;
        Ok(Successor { seat, path, key, address: address.to_owned() })
    }

    /// Makes the folder of a replica of a shard that is to be added, unless it is here. Returns its key and its address.
    pub fn make_first_holder(&self, seat: ReplicaId, address: &str) -> Result<(PublicKey, String)> {
        let path = self.replica_path(seat);
        match (public_key(&path), fs::read_to_string(path.join(ADDRESS))) {
            (Some(key), Ok(address)) => Ok((key, address)),
            _ => Ok((
                self.make_replica(&path, ShardId(0).replica(seat.index), address)?,
                address.into(),
            )),
        }
    }

    /// Makes a replica's folder, whole or not at all, with a new key and the settings of `model`.
    fn make_replica(&self, path: &Path, model: ReplicaId, address: &str) -> Result<PublicKey> {
        let (holder, draft) = (self.replica_path(model), path.with_file_name("unfinished"));
        _ = fs::remove_dir_all(&draft);
        let key = SecretKey::generate(&mut rand::rng());
        tallyport_replica::provision(&draft, &key)?;
        let finish = || {
            if let Ok(settings) = fs::read(holder.join("replica.toml")) {
                durable::replace(&draft.join("replica.toml"), &settings)?;
            }
            durable::replace(&draft.join(ADDRESS), address.as_bytes())?;
            durable::rename(&draft, path)
        };
        finish().with_context(|| format!("cannot create {}", path.display()))?;
        Ok(key.public())
    }

    /// Gives a successor its seat's name. The old replica must be retired, and must not be running. It may be repeated.
    pub(crate) fn hand_over(
        &self,
        successor @ Successor { seat, path, .. }: &Successor,
    ) -> Result<()> {
        let (name, retired) = (self.replica_path(*seat), self.path.join(RETIRED));
        let hand_over = || {
            successor.mark_seated()?;
            if let Ok(old) = name.canonicalize() {
                durable::create_folder(&retired)?;
                durable::rename(&old, &retired.join(old.file_name().unwrap_or_default()))?;
            }
            _ = fs::remove_file(&name);
            symlink(path.file_name().unwrap_or_default(), &name)?;
            durable::sync_folder_of(&name)
        };
        hand_over().with_context(|| {
            format!("cannot put {} in the place of {}", path.display(), name.display())
        })
    }
}

fn public_key(replica: &Path) -> Option<PublicKey> {
    read_secret(&replica.join("key"), "a replica").ok().map(|it| it.public())
}
