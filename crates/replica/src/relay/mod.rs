//! What a replica carries between shards.

pub(crate) mod proofs;
