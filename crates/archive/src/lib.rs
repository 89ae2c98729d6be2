//! A shard's history: its segments, and the object store that keeps them.
//!
//! The ledger cuts history into numbered segments, and keeps a certified
//! [catalog](tallyport_protocol::catalog) of them. `docs/archive.md` is the operator's guide.
//!
//! | Module | Is about |
//! |---|---|
//! | [`segment`] | The bytes of one segment, and proving them |
//! | `store` | Objects by name: in a folder, in S3, or in memory |
//! | `archive` | One shard's objects in a store |
//! | [`history`] | What a replica keeps, uploads, repairs and reads |
//!
//! Nothing that comes from a store is believed until it has been proved.

#![warn(clippy::disallowed_methods)]

mod amendments;
mod archive;
pub mod history;
pub mod segment;
mod store;

pub use archive::{Archive, ArchiveError};
pub use segment::{Flaw, Segment};
pub use store::{Location, MemoryStore, Reply, Store, StoreFailure, open_store};
