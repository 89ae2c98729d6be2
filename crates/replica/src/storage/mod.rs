//! What a replica keeps in order to start again.

pub mod backup;
pub(crate) mod checkpoint;
pub(crate) mod recovery;
