//! A quorum's votes for a block, without the block's header.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rand::CryptoRng;
use tallyport_protocol::{
    Certificate, Certified, Digest, Header, Network, ShardId, SignatureBatch, Vote, VoteKind,
};

/// A quorum's votes to notarize a block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Notarization {
    pub(crate) view: u64,
    pub(crate) parent_view: u64,
    pub(crate) block: Digest,
    pub(crate) certificate: Certificate,
}

impl Notarization {
    /// What they have signed, if they are of this header's shard and epoch.
    pub(crate) fn vote(&self, &Header { shard, zero, .. }: &Header) -> Vote {
        let kind = VoteKind::Notarize { parent_view: self.parent_view, block: self.block };
        Vote { shard, zero: zero.into(), view: self.view, kind }
    }
}

/// A quorum's votes to finalize a block, or a repeat of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Finalization {
    pub(crate) view: u64,
    pub(crate) parent_view: u64,
    pub(crate) block: Digest,
    pub(crate) certificate: Certificate,
}

impl Finalization {
    /// What they have signed, if they are of this shard.
    pub(crate) fn vote(&self, shard: ShardId) -> Vote {
        let kind = VoteKind::Finalize { parent_view: self.parent_view, block: self.block };
        Vote { shard, zero: 0, view: self.view, kind }
    }

    /// Whether a quorum of this shard has signed it, by the keys of its term.
    pub(crate) fn is_signed(
        &self,
        network: &Network,
        shard: ShardId,
        rng: &mut impl CryptoRng,
    ) -> bool {
        let mut batch = SignatureBatch::default();
        self.certificate.check(network, &self.vote(shard), &mut batch).is_ok() && batch.verify(rng)
    }
}

impl From<Certified> for Finalization {
    fn from(Certified { header, certificate }: Certified) -> Self {
        Self {
            view: header.view,
            parent_view: header.parent_view,
            block: header.digest(),
            certificate,
        }
    }
}
