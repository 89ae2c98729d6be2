//! The one way in which a folder's `network.toml` is changed, so that it loses no amendment that is in force.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tallyport_protocol::Network;

use super::MANIFEST;
use crate::durable::{Draft, lock_within};

/// How long a command waits for another that writes the manifest, before it says that the file is locked.
const LOCK_PATIENCE: Duration = Duration::from_secs(10);

/// Gives a folder the manifest that `choose` makes of the one on file, if that is sound. It keeps all the
/// amendments and rekeys that either has, whatever other processes write meanwhile.
pub(crate) fn update(
    dir: &Path,
    choose: impl FnOnce(Option<&Network>) -> Result<Network>,
) -> Result<()> {
    let path = dir.join(MANIFEST);
    let update = || {
        let lock = lock(&path)?;
        let bytes = if lock.is_some() { fs::read(&path)? } else { Vec::new() };
        let on_file = Network::from_toml(&String::from_utf8_lossy(&bytes)).ok();
        let network = merged(&choose(on_file.as_ref())?, on_file.as_ref())?;
        let mut draft = Draft::new(dir)?;
        draft.write_all(network.to_toml().as_bytes())?;
        if let Some(earlier) = &lock {
            // A file system may have no modes at all.
            _ = fs::set_permissions(draft.path(), earlier.metadata()?.permissions());
        }
        anyhow::Ok(draft.replace(&path)?)
    };
    update().with_context(|| format!("cannot update {}", path.display()))
}

/// A network with the further amendments and rekeys of `other`, if that has the same id.
pub(crate) fn merged(network: &Network, other: Option<&Network>) -> Result<Network> {
    let Some(other) = other.filter(|it| it.id() == network.id()) else {
        return Ok(network.clone());
    };
    if other.overrules(network) {
        return Ok(network.at_genesis().caught_up_with(other)?);
    } else if network.overrules(other) {
        return Ok(network.clone());
    }
    ensure!(
        network.continues(other) || other.continues(network),
        "the two manifests have different amendments under one number. Ask the council which is in \
         force, and move the other away"
    );
    Ok(network.caught_up_with(other)?)
}

/// Locks the file that has this name, if any has. The last holder may have put another in its place.
fn lock(path: &Path) -> io::Result<Option<File>> {
    loop {
        // Over NFS only a file that is open for writing can be locked.
        let file = match File::options().write(true).open(path).or_else(|_| File::open(path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        lock_within(&file, LOCK_PATIENCE)?;
        if file.metadata()?.ino() == path.metadata()?.ino() {
            return Ok(Some(file));
        }
    }
}
