//! What a replica keeps on disk: its log, and files.
//!
//! The [`Log`] holds what a replica must not forget. Snapshots and segments of history are whole files
//! on the same [`Disk`]. Only [`FileDisk`] touches the
//! operating system: everything else spawns no task, reads no clock and draws no randomness, so it
//! runs unchanged in a simulator.

#![warn(clippy::disallowed_methods)]

pub mod checksum;
mod disk;
mod error;
mod log;
mod waiters;

#[cfg(feature = "memory")]
pub use disk::MemoryDisk;
pub use disk::{Disk, FileDisk, Io, SECTOR_BYTES};
pub use error::StoreError;
pub use log::{Fingerprint, Log, LogConfig, MAX_RECORD_BYTES, Position, Replay, Syncs, Writer};
