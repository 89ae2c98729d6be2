//! What a replica keeps on disk: its log, its snapshots and its history.
//!
//! The [`Log`] holds what a replica must not forget, and the [`History`] what it could learn again.
//! Snapshots are whole files, written with [`Disk::replace`]. Only [`FileDisk`] touches the
//! operating system: everything else spawns no task, reads no clock and draws no randomness, so it
//! runs unchanged in a simulator.

#![warn(clippy::disallowed_methods)]

mod checksum;
mod disk;
mod error;
mod history;
mod log;
mod waiters;

#[cfg(feature = "memory")]
pub use disk::MemoryDisk;
pub use disk::{Disk, FileDisk, Io, SECTOR_BYTES};
pub use error::StoreError;
pub use history::{History, HistoryWriter, Lookup, MAX_PAGES_PER_LOOKUP};
pub use log::{Log, LogConfig, MAX_RECORD_BYTES, Position, Replay, Writer};
