//! Objects by name.

mod impatient;
mod location;
mod memory;
mod rationed;
mod real;

use std::ops::Range;

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, future::BoxFuture, stream::BoxStream};
pub(crate) use impatient::Impatient;
pub use location::Location;
pub use memory::MemoryStore;
pub use real::open_store;

/// The store did not do what it was asked, or did not say so. Asking again may work.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the object store failed: {0}")]
pub struct StoreFailure(pub String);

/// An operation on a [`Store`]. It starts when first polled, and may still finish if dropped.
pub type Reply<T> = BoxFuture<'static, Result<T, StoreFailure>>;

/// An object store. Names are paths with `/` between their parts. It may be slow, down or wrong.
pub trait Store: Send + Sync + 'static {
    /// A whole object, if it exists. One that is longer than `most_bytes`, or that the store has and
    /// cannot read, is empty. So it is taken for spoiled, and is repaired.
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

    /// Removes an object, if it exists.
    fn delete(&self, name: &str) -> Reply<()>;

    /// The name and length of every object under a folder, however deep, in any order.
    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>>;
}
