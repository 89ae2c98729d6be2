//! Why a gateway cannot start, or cannot go on.

use std::{
    error::Error as _,
    io::{self, ErrorKind},
    iter,
    path::PathBuf,
};

use tallyport_protocol::DecodeError;

/// Why a gateway cannot start, or cannot go on.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum Error {
    #[error("cannot use {}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("another gateway is using {}", .0.display())]
    Locked(PathBuf),
    #[error("{} belongs to another cooperative or another network", .0.display())]
    Foreign(PathBuf),
    #[error("{} has the format of another release", .0.display())]
    OtherFormat(PathBuf),
    #[error(
        "{} is damaged, and has lost requests that were accepted: move it away, and repeat each request that had no outcome",
        .0.display()
    )]
    Lost(PathBuf),
    #[error("two cooperatives have the same token, so no call could say which it is for")]
    SharedToken,
    #[error("the gateway's store has failed: {0}")]
    Store(#[from] fjall::Error),
    #[error("the gateway's store is damaged: {0}")]
    Damaged(#[from] DecodeError),
    #[error("the gateway's store has stopped")]
    Stopped,
    #[error("the gateway's disk is full")]
    DiskFull,
    #[error("the gateway's disk is full: without direct I/O, it needs {bytes} bytes for a copy of {}", path.display())]
    NoRoomForCopy { path: PathBuf, bytes: u64 },
    #[error("the gateway cannot keep its shard's latest header: {0}")]
    Unkept(String),
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
    #[error(transparent)]
    Client(#[from] tallyport_client::Error),
}

impl Error {
    /// Whether a full disk could be the cause.
    pub(crate) fn is_of_writing(&self) -> bool {
        matches!(self, Self::File { .. } | Self::Store(_) | Self::Stopped)
    }

    /// Whether a write was refused. A quota refuses some while the disk seems to have room.
    pub(crate) fn is_a_refused_write(&self) -> bool {
        let cause = match self {
            Self::Stopped | Self::NoRoomForCopy { .. } => return true,
            Self::File { cause, .. } => Some(cause),
            _ => {
                iter::successors(self.source(), |&it| it.source()).find_map(|it| it.downcast_ref())
            }
        };
        matches!(
            cause.map(io::Error::kind),
            Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
        )
    }

    pub(crate) fn file(path: impl Into<PathBuf>, cause: io::Error) -> Self {
        Self::File { path: path.into(), cause }
    }
}
