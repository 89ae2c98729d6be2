//! Files that are replaced whole and survive a power cut.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use tempfile::NamedTempFile;

/// Begins the name of a file that [`replace`] has not finished.
pub(crate) const PARTIAL: &str = ".tmp";

/// Gives `path` these contents, readable by its owner only. No reader ever sees a part of them.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = NamedTempFile::with_prefix_in(PARTIAL, folder_of(path))?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_folder_of(path)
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

/// The folder that a file is in.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
