//! A shard that has lost all its disks, and goes on from a backup.
//!
//! It may have certified later blocks than the backup has, and anyone may have kept those
//! certificates. So the manifest records where it went on, and a vote in any later view is signed
//! under a new *signing id*. Whoever has that manifest finds the signatures of the lost blocks wrong, and
//! their tags too. All that was certified up to that block stays valid.
//!
//! That voids nothing which is lost later, so a resume must happen only once. The record therefore
//! names a *voucher* of each replica that may take part, which that replica spends as it does.

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::{Digest, Domain, Header, ManifestError, Network, ShardId};

const RESUME: Domain = Domain::new("tallyport resume");

/// The block from which a shard went on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Resume {
    /// Which shard.
    pub shard: ShardId,
    /// The block's height.
    pub height: u64,
    /// Its view.
    pub view: u64,
    /// Its digest.
    pub block: Digest,
    /// The vouchers of the replicas that may go on from it.
    pub vouchers: Vec<Digest>,
}

impl Resume {
    /// Going on from this block.
    pub fn after(header: &Header, vouchers: Vec<Digest>) -> Self {
        let &Header { shard, height, view, .. } = header;
        Self { shard, height, view, block: header.digest(), vouchers }
    }

    /// Whether it goes on from this block.
    pub fn is_after(&self, header: &Header) -> bool {
        *self == Self::after(header, self.vouchers.clone())
    }

    fn extend(signing_id: Digest, resume: &Self) -> Digest {
        RESUME.hash(&(signing_id, resume))
    }
}

impl Network {
    /// The same network, once these shards have resumed.
    pub fn resumed(&self, more: impl IntoIterator<Item = Resume>) -> Result<Self, ManifestError> {
        self.edited(|manifest| manifest.resumes.extend(more))
    }

    /// A shard's resumes, oldest first.
    pub fn resumes(&self, shard: ShardId) -> impl Iterator<Item = &Resume> {
        self.manifest().resumes.iter().filter(move |resume| resume.shard == shard)
    }

    /// What a shard's votes in this view are signed under. It is the network id until the shard resumes.
    pub fn signing_id(&self, shard: ShardId, view: u64) -> Digest {
        self.resumes(shard).filter(|resume| resume.view < view).fold(self.id(), Resume::extend)
    }

    /// What two manifests of one network share only if they have the same resumes.
    pub fn resumes_digest(&self) -> Digest {
        self.manifest().resumes.iter().fold(Digest::ZERO, Resume::extend)
    }
}
