//! Upgrading a stopped folder of an earlier format.
//!
//! Each replica's disk is marked, and keeps all that it has. The replicas themselves agree on where
//! format 1 ends, once they are started. Gateways and commands read their older files as they are, so
//! their folders only get this format's mark.
//!
//! Everything is locked and checked before anything is changed. Each step can be repeated.

use std::{
    fs::{self, File, TryLockError},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use tallyport_client::format_mark;
use tallyport_protocol::{ReplicaId, format::MARK};
use tallyport_replica::{Folder, Outdated};

use crate::{
    durable,
    folder::{FolderLock, GATEWAYS, NetworkFolder},
};

/// What an upgrade has changed.
pub struct Upgraded {
    /// The replicas whose disks it has prepared.
    pub replicas: Vec<ReplicaId>,
    /// The folders of gateways, commands and payrolls that it has marked.
    pub folders: Vec<PathBuf>,
}

/// Does whatever the folder needs, unless some of it is in use.
pub async fn upgrade(folder: &NetworkFolder) -> Result<Upgraded> {
    let _lock = FolderLock::acquire(folder.path()).context("stop the network first")?;
    let mut disks = Vec::new();
    for id in folder.held() {
        disks.extend(lock_if_outdated(folder, id).await?.map(|disk| (id, disk)));
    }
    let (mut folders, mut locks) = (other_folders(folder), Vec::new());
    for path in &folders {
        format_mark::check(path).with_context(|| path.display().to_string())?;
        locks.push(lock_with_stores(path)?);
    }
    folders.retain(|path| !path.join(MARK).exists());

    for (id, disk) in &disks {
        disk.upgrade().await.with_context(|| format!("replica {id}"))?;
    }
    for mark in folders.iter().map(|path| path.join(MARK)) {
        let written = File::create(&mark).and_then(|_| durable::sync_folder_of(&mark));
        written.with_context(|| format!("cannot write {}", mark.display()))?;
    }
    Ok(Upgraded { replicas: disks.iter().map(|(id, _)| *id).collect(), folders })
}

/// Refuses a folder with a replica that needs [`upgrade`]. Any other flaw is for the replica to report.
pub async fn ensure_upgraded(folder: &NetworkFolder) -> Result<()> {
    for id in folder.held() {
        ensure!(
            folder.replica_path(id).join("data").join(MARK).exists()
                || !matches!(lock_if_outdated(folder, id).await, Ok(Some(_))),
            "replica {id}'s data is of format 1: run `tallyport upgrade --dir {}` first",
            folder.path().display()
        );
    }
    Ok(())
}

async fn lock_if_outdated(folder: &NetworkFolder, id: ReplicaId) -> Result<Option<Outdated>> {
    let path = folder.replica_path(id);
    if !path.join("data").exists() {
        return Ok(None);
    }
    Folder::open(&path)?.lock_if_outdated().await.with_context(|| format!("replica {id}"))
}

/// Each gateway's data, the command's folder, and each payroll's record.
fn other_folders(folder: &NetworkFolder) -> Vec<PathBuf> {
    let gateways = within(&folder.path().join(GATEWAYS)).map(|it| it.join("data"));
    let named = within(&folder.client_path().join("payrolls"));
    let records =
        named.flat_map(|it| within(&it).chain([it])).filter(|it| it.join("plan").exists());
    let mut found = Vec::from_iter(gateways.chain([folder.client_path()]).chain(records));
    found.retain(|path| path.is_dir());
    found.sort();
    found
}

fn within(path: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Takes the locks that a payroll holds on its record, and a gateway on its stores.
fn lock_with_stores(path: &Path) -> Result<Vec<File>> {
    let paths = within(path).map(|store| store.join("lock")).chain([path.to_owned()]);
    let lock = |file: File| match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("{} is in use: stop its process first", path.display())
        }
        locked => Ok(locked.map(|()| file)?),
    };
    paths.filter_map(|path| File::open(path).ok()).map(lock).collect()
}
