//! What can go wrong with a disk.

use std::{io, path::PathBuf};

use rustix::io::Errno;

/// A failure of storage. Each names its file.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum StoreError {
    #[error("{} is in use by another process", folder.display())]
    Locked { folder: PathBuf },
    #[error("cannot {action} {}: the disk is full", file.display())]
    Full { action: &'static str, file: PathBuf },
    #[error("cannot {action} {}: {cause}", file.display())]
    Io { action: &'static str, file: PathBuf, cause: io::Error },
    #[error("{} no longer holds what was written to it", file.display())]
    Corrupt { file: PathBuf },
}

impl StoreError {
    /// Whether the process was short of memory or of open files, which says nothing about the file.
    pub fn is_shortage(&self) -> bool {
        let Self::Io { cause, .. } = self else { return false };
        matches!(Errno::from_io_error(cause), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
    }

    /// Whether the disk, or its file system, says that it cannot give what it was given.
    pub fn is_of_the_medium(&self) -> bool {
        let Self::Io { cause, .. } = self else { return false };
        matches!(Errno::from_io_error(cause), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
    }

    pub(crate) fn io(action: &'static str, file: impl Into<PathBuf>, cause: io::Error) -> Self {
        let file = file.into();
        match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                Self::Full { action, file }
            }
            _ => Self::Io { action, file, cause },
        }
    }
}
