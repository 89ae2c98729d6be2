//! Objects by name.

mod folder;
mod impatient;
mod location;
mod memory;
mod rationed;
mod real;

use std::{future::ready, ops::Range};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, future::BoxFuture, stream::BoxStream};
pub(crate) use impatient::Impatient;
pub use location::Location;
pub use memory::MemoryStore;
pub use real::open_store;
use tallyport_protocol::format::LaterFormat;

/// The store did not do what it was asked, or did not say so. That says nothing against what it has.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreFailure {
    /// It refused, or did not answer. Asking again may work.
    #[error("the object store failed: {0}")]
    Failed(String),
    /// Again and again it began to send an object, and broke off. A server does that when it finds its own
    /// copy damaged. So a replica that has a proved copy writes that again, which can lose nothing.
    #[error("the object store failed: it keeps breaking off {0}")]
    BrokenOff(String),
    /// This object, or the folder that it marks, is not for this program to read or to replace.
    #[error("{0} in the object store: {1}")]
    Later(String, LaterFormat),
}

/// An operation on a [`Store`]. It starts when first polled, and may still finish if dropped.
pub type Reply<T> = BoxFuture<'static, Result<T, StoreFailure>>;

/// An object store. Names are paths with `/` between their parts. It may be slow, down or wrong.
pub trait Store: Send + Sync + 'static {
    /// A whole object, if it exists. One that is longer than `most_bytes` is empty, and so is taken for spoiled.
    fn get(&self, name: &str, most_bytes: u64) -> Reply<Option<Bytes>> {
        let unless_longer =
            move |bytes: Bytes| if bytes.len() as u64 > most_bytes { Bytes::new() } else { bytes };
        let read = self.get_range(name, 0..most_bytes.saturating_add(1));
        read.map_ok(move |bytes| bytes.map(unless_longer)).boxed()
    }

    /// As much of `range` as an object has, if it exists.
    fn get_range(&self, name: &str, range: Range<u64>) -> Reply<Option<Bytes>>;

    /// Creates or replaces an object, atomically and durably.
    fn put(&self, name: &str, bytes: Bytes) -> Reply<()>;

    /// Makes an object that has been read as durable as a [put](Self::put) does. A folder also shows one whose put has failed
    /// or was killed. A store that shows only durable objects has nothing to do.
    fn sync(&self, _name: &str) -> Reply<()> {
        ready(Ok(())).boxed()
    }

    /// Removes an object, if it exists.
    fn delete(&self, name: &str) -> Reply<()>;

    /// The name and length of every object under a folder, however deep, in any order.
    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>>;

    /// Whether it gives a write up by itself, after a time that its operator can set.
    fn has_timeout(&self) -> bool {
        false
    }
}
