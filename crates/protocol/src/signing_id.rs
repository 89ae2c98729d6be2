//! The resumes of format 1, which a manifest of that time may record. No command adds one.
//!
//! Such a shard kept its keys. So a vote in any later view is signed under a *signing id* that covers the
//! record, and under which the lost blocks' signatures are wrong.

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::{Digest, Domain, Network, ShardId};

const RESUME: Domain = Domain::new("tallyport resume");

/// The block from which a shard of format 1 went on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OldResume {
    /// Which shard.
    pub shard: ShardId,
    /// The block's height.
    pub height: u64,
    /// Its view.
    pub view: u64,
    /// Its digest.
    pub block: Digest,
    /// What made the record unique. They are only hashed.
    pub vouchers: Vec<Digest>,
}

impl Network {
    /// What a shard's votes in this view are signed under. It is the network id, unless the shard resumed in format 1.
    pub fn signing_id(&self, shard: ShardId, view: u64) -> Digest {
        let earlier =
            self.manifest().resumes.iter().filter(|it| it.shard == shard && it.view < view);
        earlier.fold(self.id(), |id, resume| RESUME.hash(&(id, resume)))
    }
}
