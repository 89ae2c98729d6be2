//! Keeping what is written from the machine's other users, and for its folder's owner.
//!
//! Nearly every file has keys, balances or entries in it, and some are made by libraries that take
//! no mode. So both rules are the process's, and a file that is public has to say so.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rustix::{
    fs::Mode,
    process::{Gid, Uid, geteuid, umask},
    thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid},
};

use crate::{
    deploy::original::MARK,
    folder::{CLIENT, CONSOLE, GATEWAYS, REPLICA_FOLDERS},
};

/// From now on, whatever this process or its children create is for its owner only. What is there
/// already stays as it is, and a folder's default ACL still decides who shares that folder.
pub fn keep_new_files_private() {
    let others = Mode::RWXG | Mode::RWXO;
    umask(umask(others) | others);
}

/// If this process is root's and the folder is another user's, it becomes that user for good, and returns its id.
/// Any file that root wrote there would lock the owner's service out. Only threads that start later follow.
pub fn act_as_owner_of(folder: &Path) -> Result<Option<u32>> {
    let Some((owner, group)) = geteuid().is_root().then(|| other_owner(folder)).flatten() else {
        return Ok(None);
    };
    let (user, group) = (Uid::from_raw(owner), Gid::from_raw(group));
    (set_thread_groups(&[]))
        .and_then(|()| set_thread_res_gid(group, group, group))
        .and_then(|()| set_thread_res_uid(user, user, user))
        .with_context(|| format!("run this as user {owner}, who owns {}", folder.display()))?;
    Ok(Some(owner))
}

/// A folder's user and group, unless root is the one who uses it, as under `sudo` or in a container. The user could not read that work.
///
/// What services write shows who that is. If there is none, what commands write does, and otherwise anything at all.
fn other_owner(folder: &Path) -> Option<(u32, u32)> {
    let found = folder.metadata().ok().filter(|it| it.uid() != 0)?;
    let within =
        |name| fs::read_dir(folder.join(name)).into_iter().flatten().flatten().map(|it| it.path());
    // The folder may itself be a replica's.
    let services = (within(REPLICA_FOLDERS).chain([folder.to_owned()]).map(|it| it.join(MARK)))
        .chain(within(GATEWAYS).map(|it| it.join("data")))
        .chain(within(CONSOLE));
    let anything = within("").filter(|it| !it.ends_with("lost+found"));
    let users = [owners(services), owners(within(CLIENT)), owners(anything)]
        .into_iter()
        .find(|it| !it.is_empty());
    users.is_none_or(|it| it.contains(&found.uid())).then(|| (found.uid(), found.gid()))
}

fn owners(paths: impl Iterator<Item = PathBuf>) -> Vec<u32> {
    paths.filter_map(|it| Some(it.metadata().ok()?.uid())).collect()
}
