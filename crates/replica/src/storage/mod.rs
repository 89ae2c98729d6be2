//! What a replica keeps in order to start again.

pub mod backup;
