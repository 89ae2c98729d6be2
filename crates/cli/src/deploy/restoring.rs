//! Bringing a party's folder back from a copy of it.
//!
//! All that cannot be made again comes back: keys, settings, tokens, and what the command remembers of
//! requests and payrolls. The data of replicas and gateways does not, since an old copy would pass for current.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tallyport_protocol::Network;

use super::{Holder, Part, party::holders_in};
use crate::folder::{
    AGENT_KEY, AUDITOR_KEY, BUCKET, CLIENT, CONSOLE, COUNCIL, GATEWAYS, JOINED, MANIFEST,
    NetworkFolder, OPENING, PART, RECOVERY, cooperative_key,
    creation::{self, sync_folder, write_file},
    read_joined, replica_folder,
};

/// The files of a replica's folder that are not its data.
const REPLICA_FILES: [&str; 2] = ["key", "replica.toml"];

/// What a gateway makes again.
const GATEWAYS_OWN: [&str; 2] = ["data", "url"];

/// A folder that has been restored.
pub struct Restored {
    /// The folder.
    pub folder: NetworkFolder,
    /// The files of tokens in it.
    pub tokens: Vec<PathBuf>,
    /// What else the backup has at its top, such as a store or the party's own files.
    pub left: Vec<PathBuf>,
}

/// Creates a party's folder from a copy of it.
pub fn restore(dir: &Path, backup: &Path) -> Result<Restored> {
    let (network, mut holders) = contents(backup)?;
    let is_retired = |id| tallyport_replica::is_retired(&replica_folder(backup, id));
    holders.retain(|it| !matches!(*it, Holder::Replica(id) if is_retired(id)));
    ensure!(!holders.is_empty(), "{} has no keys", backup.display());
    let mut files = Vec::new();
    creation::create(dir, "copy of the keys", || {
        let mut copy_named = |name: &str| copy(&backup.join(name), &dir.join(name), &mut files);
        // Keys that belong offline may have been taken away.
        let optional = [
            PART, JOINED, COUNCIL, RECOVERY, AGENT_KEY, OPENING, BUCKET, GATEWAYS, CONSOLE, CLIENT,
        ]
        .into_iter();
        optional.filter(|name| backup.join(name).exists()).try_for_each(&mut copy_named)?;
        let mut copy = |from: PathBuf, to: PathBuf| copy(&from, &to, &mut files);
        for holder in holders {
            match holder {
                Holder::Auditor => copy(backup.join(AUDITOR_KEY), dir.join(AUDITOR_KEY))?,
                Holder::Cooperative(id) => {
                    copy(cooperative_key(backup, id), cooperative_key(dir, id))?;
                }
                Holder::CouncilMember(_) | Holder::Agent | Holder::Recovery(_) => {}
                Holder::Replica(id) => {
                    let (from, to) = (replica_folder(backup, id), replica_folder(dir, id));
                    fs::create_dir(&to)?;
                    REPLICA_FILES.iter().try_for_each(|it| copy(from.join(it), to.join(it)))?;
                    sync_folder(&to)?;
                }
            }
        }
        Ok(write_file(&dir.join(MANIFEST), network.to_toml().as_bytes(), 0o600)?)
    })?;
    files.retain(|file| file.extension().is_some_and(|it| it == "token"));
    files.sort();
    let entries = fs::read_dir(backup)?.flatten();
    let left = entries.filter(|it| !dir.join(it.file_name()).exists()).map(|it| it.path());
    let mut left = Vec::from_iter(left);
    left.sort();
    Ok(Restored { folder: NetworkFolder::open(dir)?, tokens: files, left })
}

/// A backup's network, with the amendments that it knows of, and the places whose keys it has.
fn contents(backup: &Path) -> Result<(Network, Vec<Holder>)> {
    let amended = NetworkFolder::open(backup).ok().filter(|it| it.live_network().epoch() > 0);
    // A machine that a council has brought in has no part.
    if let Some(newcomer) = amended.as_ref().filter(|_| !backup.join(PART).exists()) {
        let holders = newcomer.held().into_iter().map(Holder::Replica).collect();
        return Ok((Network::clone(newcomer.network()), holders));
    }
    let part = Part::read(&backup.join(PART))?;
    let joined = read_joined(backup)?
        .with_context(|| format!("{} has not joined a network", backup.display()))?;
    let holders = holders_in(backup, &part, &joined);
    Ok((amended.map_or(joined, |it| Network::clone(it.network())), holders))
}

/// Copies a file, or a folder with all in it but what a gateway makes again. Adds each file to `files`.
fn copy(from: &Path, to: &Path, files: &mut Vec<PathBuf>) -> Result<()> {
    let failure = || format!("cannot read {}", from.display());
    if !from.is_dir() {
        write_file(to, &fs::read(from).with_context(failure)?, 0o600)?;
        files.push(to.to_owned());
        return Ok(());
    }
    fs::create_dir_all(to)?;
    let is_gateway = to.parent().is_some_and(|it| it.ends_with(GATEWAYS));
    for entry in fs::read_dir(from).with_context(failure)? {
        let name = entry.with_context(failure)?.file_name();
        if !(is_gateway && GATEWAYS_OWN.iter().any(|it| name == *it)) {
            copy(&from.join(&name), &to.join(&name), files)?;
        }
    }
    Ok(sync_folder(to)?)
}
