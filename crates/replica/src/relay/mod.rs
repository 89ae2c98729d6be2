//! What a replica carries between shards.

pub(crate) mod deputies;
pub(crate) mod proofs;
pub(crate) mod relayer;
