//! Named files in one folder.

#[expect(clippy::disallowed_methods, reason = "this is the real disk")]
mod file;
#[cfg(feature = "memory")]
mod memory;
#[expect(clippy::disallowed_methods, reason = "it times the real disk")]
mod stalls;
mod zeros;

use std::{ops::Range, sync::Arc};

use bytes::{Buf, Bytes, BytesMut};
pub use file::FileDisk;
use futures::future::BoxFuture;
#[cfg(feature = "memory")]
pub use memory::MemoryDisk;

use crate::StoreError;

/// The most that a torn write can damage beyond the bytes that it was given, and the alignment
/// that direct I/O needs.
pub const SECTOR_BYTES: usize = 4096;

/// An empty buffer that starts on a sector's boundary in memory, as direct I/O demands.
pub(crate) fn aligned_buffer(capacity: usize) -> BytesMut {
    let mut buffer = BytesMut::with_capacity(capacity + SECTOR_BYTES);
    let padding = buffer.as_ptr().addr().wrapping_neg() % SECTOR_BYTES;
    buffer.resize(padding, 0);
    buffer.advance(padding);
    buffer
}

/// An operation on a [`Disk`]. It starts when first polled, and may still finish if dropped.
pub type Io<T> = BoxFuture<'static, Result<T, StoreError>>;

/// Named files in one folder. *Durable* means that it survives a power cut. A write that is not
/// yet durable may be lost whole or in any part. Callers change a file one operation at a time.
///
/// Names that start with `log`, or end in `.partial`, belong to this crate.
pub trait Disk: Send + Sync + 'static {
    /// Every file's name and length, in order of name.
    fn list(&self) -> Io<Vec<(String, u64)>>;

    /// How much more the disk has room for, if it can tell.
    fn free_bytes(&self) -> Io<Option<u64>> {
        Box::pin(async { Ok(None) })
    }

    /// A whole file, if it exists.
    fn read(&self, name: &str) -> Io<Option<Bytes>>;

    /// Creates or replaces a whole file, atomically and durably.
    fn replace(&self, name: &str, bytes: Bytes) -> Io<()>;

    /// Removes a file durably, if it exists.
    fn remove(&self, name: &str) -> Io<()>;

    /// As much of `range` as the file has, which is nothing if it does not exist.
    fn read_at(&self, name: &str, range: Range<u64>) -> Io<Bytes>;

    /// Writes to a file, creating it if need be. Not durable until [`Disk::sync`].
    fn write_at(&self, name: &str, offset: u64, bytes: Bytes) -> Io<()>;

    /// Overwrites a file of a few bytes with as many, creating it if need be. It is never synced, and so as quick as memory.
    fn jot(&self, name: &str, bytes: Bytes) -> Io<()> {
        self.write_at(name, 0, bytes)
    }

    /// Makes a file and its contents durable.
    fn sync(&self, name: &str) -> Io<()>;

    /// Durably creates or overwrites a file of zeros, with its space reserved.
    fn allocate(&self, name: &str, bytes: u64) -> Io<()>;

    /// Like [`Disk::read_at`], for whole [sectors](SECTOR_BYTES) of an allocated file.
    fn read_sectors(&self, name: &str, range: Range<u64>) -> Io<Bytes>;

    /// Whether a file's sectors are known to be read past any cache, so that a sync saves all that was read.
    fn is_direct(&self, _name: &str) -> Io<bool> {
        Box::pin(async { Ok(false) })
    }

    /// Puts a durable copy of a file in its place, atomically. That takes room for both.
    ///
    /// The copy has `bytes` at `offset`. They were read there earlier, from a cache that may since have dropped them.
    fn renew(&self, name: &str, offset: u64, bytes: Bytes) -> Io<()>;

    /// Durably overwrites whole sectors of an allocated file, as quickly as the disk can.
    fn write_sectors(&self, name: &str, offset: u64, bytes: Bytes) -> Io<()>;
}

impl<D: Disk + ?Sized> Disk for Arc<D> {
    fn list(&self) -> Io<Vec<(String, u64)>> {
        D::list(self)
    }

    fn free_bytes(&self) -> Io<Option<u64>> {
        D::free_bytes(self)
    }

    fn read(&self, name: &str) -> Io<Option<Bytes>> {
        D::read(self, name)
    }

    fn replace(&self, name: &str, bytes: Bytes) -> Io<()> {
        D::replace(self, name, bytes)
    }

    fn remove(&self, name: &str) -> Io<()> {
        D::remove(self, name)
    }

    fn read_at(&self, name: &str, range: Range<u64>) -> Io<Bytes> {
        D::read_at(self, name, range)
    }

    fn write_at(&self, name: &str, offset: u64, bytes: Bytes) -> Io<()> {
        D::write_at(self, name, offset, bytes)
    }

    fn jot(&self, name: &str, bytes: Bytes) -> Io<()> {
        D::jot(self, name, bytes)
    }

    fn sync(&self, name: &str) -> Io<()> {
        D::sync(self, name)
    }

    fn allocate(&self, name: &str, bytes: u64) -> Io<()> {
        D::allocate(self, name, bytes)
    }

    fn read_sectors(&self, name: &str, range: Range<u64>) -> Io<Bytes> {
        D::read_sectors(self, name, range)
    }

    fn is_direct(&self, name: &str) -> Io<bool> {
        D::is_direct(self, name)
    }

    fn renew(&self, name: &str, offset: u64, bytes: Bytes) -> Io<()> {
        D::renew(self, name, offset, bytes)
    }

    fn write_sectors(&self, name: &str, offset: u64, bytes: Bytes) -> Io<()> {
        D::write_sectors(self, name, offset, bytes)
    }
}
