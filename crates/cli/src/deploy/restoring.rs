//! Bringing a party's folder back from a copy of it.
//!
//! Every file of the backup comes back, or is named as [left](is_left). So a file that this module has never
//! heard of is kept.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt, symlink},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tallyport_protocol::Network;

use super::{Holder, Part};
use crate::{
    durable::PARTIAL,
    folder::{
        AUDITOR_KEY, GATEWAYS, LOGS, MANIFEST, NetworkFolder, PART, REPLICA_FOLDERS, RETIRED,
        UNFINISHED, cooperative_key,
        creation::{self, sync_folder},
        manifest_file, read_joined, read_manifest, read_secret,
    },
};

/// A folder that has been restored.
pub struct Restored {
    /// The folder.
    pub folder: NetworkFolder,
    /// The files of tokens in it.
    pub tokens: Vec<PathBuf>,
    /// All that the backup has and the folder lacks.
    pub left: Vec<PathBuf>,
}

/// Creates a party's folder from a copy of it.
pub fn restore(dir: &Path, backup: &Path) -> Result<Restored> {
    let network = network_of(backup)?;
    check_keys(backup)?;
    let store = format!("{:.16}", network.id().to_string());
    let mut copy = Copier { backup, dir, store, files: Vec::new(), left: Vec::new() };
    let names = names_in(backup)?;
    creation::create_with(dir, "copy of the keys", &names, || {
        copy.folder("".as_ref(), &[backup.canonicalize()?, dir.canonicalize()?])?;
        let is_key = |it: &PathBuf| it.ends_with("key") || it.extension() == Some("key".as_ref());
        ensure!(copy.files.iter().any(is_key), "{} has no keys", backup.display());
        manifest_file::update(dir, |copied| {
            let is_joined =
                copied.is_some_and(|it| it.first().manifest() == network.first().manifest());
            copy.left.extend(Some(backup.join(MANIFEST)).filter(|it| !is_joined && it.exists()));
            Ok(network.clone())
        })
    })?;
    let Copier { files: mut tokens, left, .. } = copy;
    tokens.retain(|file| file.extension().is_some_and(|it| it == "token"));
    Ok(Restored { folder: NetworkFolder::open(dir)?, tokens, left })
}

/// Whether this path within a folder must not come back.
fn is_left(path: &Path) -> bool {
    match Vec::from_iter(path.iter().map(|it| it.to_str().unwrap_or_default()))[..] {
        // An old copy would pass for current: a replica would vote again, on a log that lacks its votes.
        [REPLICA_FOLDERS | RETIRED | GATEWAYS, _, "data"] => true,
        // These speak of processes, or of a file system, that are gone.
        [REPLICA_FOLDERS, _, "pid"] | [GATEWAYS, _, "url"] | [LOGS, _] | ["lost+found"] => true,
        [.., name] => name.starts_with(PARTIAL),
        [] => false,
    }
}

/// A backup's network, with the amendments that it knows of. A party that a council has brought in has no part.
fn network_of(backup: &Path) -> Result<Network> {
    ensure!(!backup.join(UNFINISHED).exists(), "{} was never finished", backup.display());
    let on_file = read_manifest(&backup.join(MANIFEST));
    if !backup.join(PART).exists() {
        return on_file;
    }
    let joined = read_joined(backup)?
        .with_context(|| format!("{} has not joined a network", backup.display()))?;
    manifest_file::merged(&joined, on_file.as_ref().ok())
}

/// Refuses a backup that has lost a key which it is known to need. Keys that belong offline may have been taken away.
fn check_keys(backup: &Path) -> Result<()> {
    let part =
        Some(backup.join(PART)).filter(|it| it.exists()).map(|it| Part::read(&it)).transpose()?;
    for holder in part.iter().flat_map(Part::holders) {
        let file = match holder {
            Holder::Auditor => backup.join(AUDITOR_KEY),
            Holder::Cooperative(id) => cooperative_key(backup, id),
            _ => continue,
        };
        read_secret(&file, &holder.to_string())?;
    }
    Ok(())
}

fn is_key(file: &Path) -> io::Result<bool> {
    // One that may not be read is no destroyed one.
    Ok(file.try_exists()? && File::open(file).map(|_| read_secret(file, "a replica").is_ok())?)
}

fn names_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let list = || {
        fs::read_dir(folder)?.map(|it| Ok(it?.file_name().into())).collect::<io::Result<Vec<_>>>()
    };
    let mut names = list().with_context(|| format!("cannot read {}", folder.display()))?;
    names.sort();
    Ok(names)
}

struct Copier<'a> {
    backup: &'a Path,
    dir: &'a Path,
    /// The name under which a store has this network. A store may have terabytes, and its replicas fill it again.
    store: String,
    files: Vec<PathBuf>,
    left: Vec<PathBuf>,
}

impl Copier<'_> {
    /// Copies what is in one folder. No link is followed back into one of the folders that are `open`.
    fn folder(&mut self, within: &Path, open: &[PathBuf]) -> Result<()> {
        for path in names_in(&self.backup.join(within))?.iter().map(|it| within.join(it)) {
            let from = self.backup.join(&path);
            if is_left(&path)
                || !self
                    .entry(&path, open)
                    .with_context(|| format!("cannot copy {}", from.display()))?
            {
                self.left.push(from);
            }
        }
        Ok(sync_folder(&self.dir.join(within))?)
    }

    /// Returns whether it was something that can be copied.
    fn entry(&mut self, path: &Path, open: &[PathBuf]) -> Result<bool> {
        let (from, to) = (self.backup.join(path), self.dir.join(path));
        if !from.try_exists()? || from.ends_with(&self.store) || from.join(&self.store).is_dir() {
            return Ok(false);
        }
        // A replaced replica's key is destroyed in every backup. Its folder would pass for a replica.
        if path.parent() == Some(REPLICA_FOLDERS.as_ref())
            && from.is_dir()
            && !is_key(&from.join("key"))?
        {
            return Ok(false);
        }
        let (found, real) = (from.metadata()?, from.canonicalize()?);
        // A link to a neighbour, as from a seat's name to its successor's folder, must stay one.
        if let Some(neighbour) =
            from.read_link().ok().filter(|it| it.file_name() == Some(it.as_os_str()))
        {
            symlink(neighbour, to)?;
        } else if found.is_file() {
            let mode = found.mode() & 0o100 | 0o600;
            let mut file = File::options().write(true).create_new(true).mode(mode).open(&to)?;
            io::copy(&mut File::open(from)?, &mut file)?;
            file.sync_all()?;
            self.files.push(to);
        } else if found.is_dir() && !open.iter().any(|it| it.starts_with(&real)) {
            fs::create_dir_all(to)?;
            self.folder(path, &[open, &[real]].concat())?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }
}
