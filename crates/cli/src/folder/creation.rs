//! A folder is created whole or not at all.
//!
//! While it is being filled it has a file named `unfinished`, which lists any names beyond the usual ones. A failure removes what was written;
//! after a crash, the next creation does.

use std::{
    fs::{self, DirBuilder, File, OpenOptions, Permissions},
    io::{self, Write},
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt},
    },
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tallyport_protocol::SecretKey;

use super::{
    AGENT_KEY, AUDITOR_KEY, BUCKET, CLIENT, CONSOLE, COOPERATIVES, COUNCIL, FolderLock, GATEWAYS,
    JOINED, LOGS, MANIFEST, OPENING, PART, RECOVERY, REPLICA_FOLDERS, UNFINISHED,
};
use crate::durable::PARTIAL;

/// Writes a secret to a new file.
pub fn write_key(path: &Path, key: &SecretKey) -> io::Result<()> {
    write_file(path, format!("{}\n", key.reveal()).as_bytes(), 0o600)
}

pub(crate) fn write_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
    // The mask would take away what a public file is given. A file system may have no modes at all.
    _ = file.set_permissions(Permissions::from_mode(mode));
    file.write_all(bytes)?;
    file.sync_all()
}

pub(crate) fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Creates a folder, which must be empty if it exists, with its subfolders and whatever `fill`
/// writes. A failure changes nothing.
pub(crate) fn create(path: &Path, what: &str, fill: impl FnOnce() -> Result<()>) -> Result<()> {
    create_with(path, what, &[], fill)
}

/// The same, where `fill` may write these `names` too.
pub(crate) fn create_with(
    path: &Path,
    what: &str,
    names: &[PathBuf],
    fill: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let mark = Vec::from_iter(names.iter().flat_map(|it| listing(it)));
    let missing = Vec::from_iter(path.ancestors().take_while(|folder| !folder.exists()));
    let written = fs::create_dir_all(path)
        .with_context(|| format!("cannot create {}", path.display()))
        .and_then(|()| create_alone(path, what, &mark, fill));
    if written.is_err() {
        missing.into_iter().for_each(|folder| drop(fs::remove_dir(folder)));
    }
    written
}

/// A name as the mark has it. No text looks like that.
fn listing(name: &Path) -> Vec<u8> {
    [name.as_os_str().as_bytes(), b"\0"].concat()
}

fn create_alone(
    path: &Path,
    what: &str,
    mark: &[u8],
    fill: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let _lock = FolderLock::acquire(path)?;
    if path.join(UNFINISHED).exists() {
        discard_unfinished(path);
    }
    // The root of a file system is as good as empty.
    ensure!(
        fs::read_dir(path)?.all(|entry| entry.is_ok_and(|it| it.file_name() == "lost+found")),
        "{} is not empty, so no new {what} can be created there",
        path.display()
    );
    (fill_marked(path, mark, fill).inspect_err(|_| discard_unfinished(path)))
        .with_context(|| format!("cannot create a {what} in {}", path.display()))
}

fn fill_marked(path: &Path, mark: &[u8], fill: impl FnOnce() -> Result<()>) -> Result<()> {
    write_file(&path.join(UNFINISHED), mark, 0o644)?;
    sync_folder(path)?;
    for name in [COOPERATIVES, COUNCIL, RECOVERY, REPLICA_FOLDERS, LOGS] {
        DirBuilder::new().mode(0o700).create(path.join(name))?;
    }
    fill()?;
    for name in [COOPERATIVES, COUNCIL, RECOVERY, REPLICA_FOLDERS, "."] {
        sync_folder(&path.join(name))?;
    }
    fs::remove_file(path.join(UNFINISHED))?;
    sync_folder(path)?;
    Ok(sync_folder(&path.join(".."))?)
}

/// Removes only what creation writes, and the mark last.
fn discard_unfinished(path: &Path) {
    for name in [COOPERATIVES, COUNCIL, RECOVERY, REPLICA_FOLDERS, LOGS, GATEWAYS, CONSOLE, CLIENT]
    {
        let _ = fs::remove_dir_all(path.join(name));
    }
    let mark = fs::read(path.join(UNFINISHED)).unwrap_or_default();
    for entry in fs::read_dir(path).into_iter().flatten().flatten() {
        let name = entry.file_name();
        let is_listed = mark.split_inclusive(|&it| it == 0).any(|it| it == listing(name.as_ref()));
        if name != "lost+found" && (is_listed || name.to_string_lossy().starts_with(PARTIAL)) {
            let _ = fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()));
        }
    }
    for name in [MANIFEST, OPENING, AUDITOR_KEY, AGENT_KEY, BUCKET, PART, JOINED, UNFINISHED] {
        let _ = fs::remove_file(path.join(name));
    }
}
