//! Keys that a folder makes for an amendment. They wait in `council/incoming/` until it is in force.
//!
//! A command that is run again finds the same keys there, and so signs the same amendment.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tallyport_client::unix_ms;
use tallyport_protocol::{Change, CooperativeId, PublicKey, SecretKey};

use super::{Fences, Proposal, Proposed, Signer};
use crate::{
    durable,
    folder::{
        AGENT_KEY, AUDITOR_KEY, NetworkFolder, cooperative_key, council_key, read_secret,
        recovery_key,
    },
};

fn path(folder: &NetworkFolder) -> PathBuf {
    folder.council_path().join("incoming")
}

/// The key of this name for the next amendment, which is made if there is none.
pub fn key(folder: &NetworkFolder, name: &str) -> Result<PublicKey> {
    let file = path(folder).join(format!("{}-{name}.key", folder.network().epoch() + 1));
    durable::create_folder(&folder.council_path())
        .with_context(|| format!("cannot write {}", file.display()))?;
    key_in(&file)
}

/// The same for a cooperative's key for names. That is made in its place, since the first box may come with the amendment.
pub fn names_key(folder: &NetworkFolder, id: CooperativeId) -> Result<PublicKey> {
    key_in(&folder.names_path(id).join(format!("{}.key", folder.network().epoch() + 1)))
}

fn key_in(file: &Path) -> Result<PublicKey> {
    if !file.exists() {
        keep_key(file, &SecretKey::generate(&mut rand::rng()), durable::create_if_missing)?;
    }
    Ok(read_secret(file, "the newcomer")?.public())
}

/// The date for a new shard. It is the present, unless a key here has signed another in a round that is still open.
pub fn date_ms(folder: &NetworkFolder) -> Result<u64> {
    let given_up = Fences::known(folder, Vec::new()).last_round();
    for file in Signer::at_hand(folder).iter().flat_map(|it| it.signed(folder.network())) {
        if let Proposed::Amendment(signed) = Proposal::read(&file, folder)?.proposed
            && Some(signed.motion.round) > given_up
        {
            for change in &signed.motion.changes {
                if let Change::AddShard(shard) = change {
                    return Ok(shard.planned_ms);
                }
            }
        }
    }
    Ok(unix_ms())
}

pub(super) fn keep_key(
    file: &Path,
    key: &SecretKey,
    write: fn(&Path, &[u8]) -> io::Result<()>,
) -> Result<()> {
    let text = format!("{}\n", key.reveal());
    (durable::create_folder(durable::folder_of(file)))
        .and_then(|()| write(file, text.as_bytes()))
        .with_context(|| format!("cannot write {}", file.display()))
}

pub(super) fn move_key(file: &Path, place: &Path) -> Result<()> {
    (durable::create_folder(durable::folder_of(place)))
        .and_then(|()| durable::rename(file, place))
        .with_context(|| format!("cannot move {} to {}", file.display(), place.display()))
}

/// Moves each key that the network now lists to its place, over the one that it replaces.
pub fn install(folder: &NetworkFolder) -> Result<()> {
    let files = fs::read_dir(path(folder)).into_iter().flatten().flatten().map(|it| it.path());
    for file in files.filter(|it| it.extension() == Some("key".as_ref())) {
        if let Some(place) = place_of(folder, read_secret(&file, "the newcomer")?.public()) {
            move_key(&file, &place)?;
        }
    }
    Ok(())
}

fn place_of(folder: &NetworkFolder, key: PublicKey) -> Option<PathBuf> {
    let (dir, manifest, bylaws) =
        (folder.path(), folder.network().manifest(), folder.network().bylaws());
    let id = |place| CooperativeId(place as u32);
    let signing = manifest.cooperatives.iter().position(|it| it.key == key);
    let recovery = bylaws.memberships.iter().position(|it| it.recovery == Some(key));
    let member = bylaws.council.as_ref()?.keys.iter().position(|&it| it == key);
    (signing.map(|place| cooperative_key(dir, id(place))))
        .or(recovery.map(|place| recovery_key(dir, id(place))))
        .or(member.map(|place| council_key(dir, place as u16)))
        .or((manifest.auditor == key).then(|| dir.join(AUDITOR_KEY)))
        .or((bylaws.agent == Some(key)).then(|| dir.join(AGENT_KEY)))
}
