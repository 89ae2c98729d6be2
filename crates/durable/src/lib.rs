//! Files that are replaced whole and survive a power cut.
//!
//! The command and the gateway replace a file in one way: finish and sync the new one, rename it, and sync
//! its folder. So a reader, a full disk or a crash finds the old file or the new one, and never a part or neither.
//! Where files belong together, every [`Draft`] is [synced](Draft::sync) before the first is renamed.

use std::{
    fs::{self, File, Permissions, TryLockError},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
    thread,
    time::Duration,
};

use tempfile::{Builder, NamedTempFile, TempPath};

/// Begins the name of a [`Draft`]. A process that is killed may leave one behind.
pub const PARTIAL: &str = ".tmp";

/// The pause between two tries of a lock.
const LOCK_PAUSE: Duration = Duration::from_millis(2);

/// A new file that does not have its name yet. Dropping it removes it.
#[derive(Debug)]
pub struct Draft {
    file: NamedTempFile,
    is_expendable: bool,
}

impl Draft {
    /// Begins a file that only its owner can read.
    pub fn new(folder: &Path) -> io::Result<Self> {
        Self::with_mode(folder, 0o600)
    }

    /// Begins a file with this mode, less what the process's mask takes away.
    pub fn with_mode(folder: &Path, mode: u32) -> io::Result<Self> {
        Self::begin(folder, PARTIAL, mode)
    }

    /// Like [`Self::new`], under a name by whose beginning other processes know it.
    pub fn with_prefix(folder: &Path, prefix: &str) -> io::Result<Self> {
        Self::begin(folder, prefix, 0o600)
    }

    fn begin(folder: &Path, prefix: &str, mode: u32) -> io::Result<Self> {
        let mode = Permissions::from_mode(mode);
        let file = Builder::new().prefix(prefix).permissions(mode).tempfile_in(folder)?;
        Ok(Self { file, is_expendable: false })
    }

    /// Leaves out every sync, for a copy of what is safe elsewhere. A power cut may leave that empty.
    pub fn expendable(self) -> Self {
        Self { is_expendable: true, ..self }
    }

    /// Where it is until it has its name.
    pub fn path(&self) -> &Path {
        self.file.path()
    }

    /// Puts what has been written on the disk. A full disk shows here at the latest.
    pub fn sync(&self) -> io::Result<()> {
        if self.is_expendable { Ok(()) } else { self.file.as_file().sync_all() }
    }

    /// Gives it a name in its folder, in place of any file that has that name.
    pub fn replace(mut self, path: &Path) -> io::Result<()> {
        self.name(path, |from, to| fs::rename(from, to))
    }

    /// Only the rename, for a caller that holds a lock. It has [synced](Self::sync) the draft, and [syncs](sync_folder_of) the folder.
    pub fn rename(self, path: &Path) -> io::Result<()> {
        Ok(self.file.persist(path).map(drop)?)
    }

    /// Like [`Self::replace`], but if the name is taken it fails with `AlreadyExists`, and stays a draft.
    pub fn create(&mut self, path: &Path) -> io::Result<()> {
        self.name(path, rename_to_new)
    }

    fn name(&mut self, path: &Path, rename: fn(&Path, &Path) -> io::Result<()>) -> io::Result<()> {
        self.sync()?;
        rename(self.path(), path)?;
        self.file.disable_cleanup(true);
        if self.is_expendable { Ok(()) } else { sync_folder_of(path) }
    }
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// Gives `path` these contents, readable by its owner only.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    draft_of(path, bytes)?.replace(path)
}

/// The same, unless there is such a file. Of several processes that race, one writes it.
pub fn create_if_missing(path: &Path, bytes: &[u8]) -> io::Result<()> {
    match draft_of(path, bytes)?.create(path) {
        // Whoever wrote it may have been killed before this step.
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => sync_folder_of(path),
        created => created,
    }
}

/// A draft beside `path`, with these contents.
pub fn draft_of(path: &Path, bytes: &[u8]) -> io::Result<Draft> {
    let mut draft = Draft::new(folder_of(path))?;
    draft.write_all(bytes).map(|()| draft)
}

/// Moves a file or a folder that is finished and synced, in place of any file at `to`.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_folder_of(to)?;
    if folder_of(from) == folder_of(to) { Ok(()) } else { sync_folder_of(from) }
}

/// Renames a file, unless the new name is taken. That can lose nothing, so the caller [syncs](sync_folder_of) once, after its last.
pub fn rename_to_new(from: &Path, to: &Path) -> io::Result<()> {
    let mut file = TempPath::try_from_path(from)?;
    file.disable_cleanup(true);
    Ok(file.persist_noclobber(to)?)
}

/// Makes sure that there is a folder at `path`, in one that exists.
pub fn create_folder(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    // Even if it was there: whoever made it may have been killed before this step.
    sync_folder_of(path)
}

/// Makes what has been created, renamed or removed beside `path` survive a power cut.
pub fn sync_folder_of(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

/// Checks that [`replace`] would work, and leaves no trace.
pub fn check_replaceable(path: &Path) -> io::Result<()> {
    match path.symlink_metadata() {
        Ok(found) if !found.is_file() => Err(io::Error::other("it is not a plain file")),
        Ok(found) if found.permissions().readonly() => Err(io::Error::other("it is read-only")),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ if path.to_string_lossy().ends_with('/') => Err(io::Error::other("it names a folder")),
        _ => tempfile::tempfile_in(folder_of(path)).map(drop),
    }
}

/// Locks a file or a folder until it is closed, or else fails with `WouldBlock`. Its holder may have been paused, so no wait is endless.
pub fn lock_within(file: &File, patience: Duration) -> io::Result<()> {
    for _ in 0..=patience.as_millis() / LOCK_PAUSE.as_millis() {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => thread::sleep(LOCK_PAUSE),
            locked => return Ok(locked?),
        }
    }
    Err(io::Error::new(
        io::ErrorKind::WouldBlock,
        "another process, perhaps a paused one, has it locked",
    ))
}

/// The folder that a file is in.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_old_file_stays_until_the_new_has_its_name_and_no_draft_is_left() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        create_if_missing(&path, b"first").unwrap();
        create_if_missing(&path, b"second").unwrap();
        let (abandoned, mut kept) = (draft_of(&path, b"third"), draft_of(&path, b"last").unwrap());
        assert_eq!(kept.create(&path).unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        drop(abandoned);
        assert_eq!(fs::read(&path).unwrap(), b"first");
        kept.replace(&path).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"last");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}
