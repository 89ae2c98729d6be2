//! Proof that a replica broke the rules of consensus, checkable offline with only the manifest.

use std::iter::zip;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use smallvec::SmallVec;

use crate::{
    DecodeError, Network, ReplicaId, Signature, SignatureBatch, Vote, VoteKind, decode, encode,
};

const MAGIC: &[u8] = b"tallyport equivocation 1\n";

/// A vote, and what claims to be a replica's signature on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct SignedVote {
    /// The vote.
    pub vote: Vote,
    /// The signature.
    pub signature: Signature,
}

impl SignedVote {
    /// Whether this replica signed it, as a member of the shard in its view's term.
    #[must_use]
    pub fn is_by(&self, network: &Network, replica: ReplicaId) -> bool {
        let then = network
            .at(crate::term::epoch_of_view(self.vote.view))
            .ok()
            .filter(|_| replica.shard == self.vote.shard);
        let entry = then.and_then(|then| then.replica(replica));
        entry.is_some_and(|entry| entry.key.signed(&self.vote.digest(network), &self.signature))
    }
}

impl Vote {
    /// A bit for each of these replicas of its shard whose signature [is true](SignedVote::is_by). They are checked together.
    pub fn true_signers<'a>(
        &self,
        network: &Network,
        signed: impl IntoIterator<Item = (u8, &'a Signature)>,
    ) -> u8 {
        let Ok(then) = network.at(crate::term::epoch_of_view(self.view)) else { return 0 };
        let (digest, mut batch) = (self.digest(network), SignatureBatch::default());
        let mut signers = SmallVec::<[u8; 8]>::new();
        for (index, signature) in signed {
            if let Some(replica) = then.replica(self.shard.replica(index)) {
                batch.push(&replica.key, digest, signature);
                signers.push(1 << index);
            }
        }
        zip(signers, batch.verdicts()).filter(|it| it.1).fold(0, |all, (signer, _)| all | signer)
    }

    /// Whether no correct replica signs both. It may notarize a block and then give up on the view,
    /// or finalize another that a quorum has notarized.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        use VoteKind::{Finalize, Notarize, Nullify};
        (self.shard, self.zero, self.view) == (other.shard, other.zero, other.view)
            && match (self.kind, other.kind) {
                (Notarize { .. }, Notarize { .. }) | (Finalize { .. }, Finalize { .. }) => {
                    self.kind != other.kind
                }
                (Nullify, Finalize { .. }) | (Finalize { .. }, Nullify) => true,
                _ => false,
            }
    }
}

/// Two conflicting votes of one replica.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Equivocation {
    /// Who signed them.
    pub replica: ReplicaId,
    /// The votes.
    pub votes: [SignedVote; 2],
}

/// Why a proof of equivocation is not valid.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum EquivocationError {
    #[error("it is not a Tallyport proof of equivocation")]
    NotAProof,
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("a correct replica may sign both of its votes")]
    NoConflict,
    #[error("replica {0} of this network did not sign both of its votes")]
    NotSigned(ReplicaId),
}

impl Equivocation {
    /// The bytes of a proof's file.
    pub fn to_file(&self) -> Vec<u8> {
        [MAGIC, &encode(self)].concat()
    }

    /// Parses a proof's file, without verifying it.
    pub fn from_file(bytes: &[u8]) -> Result<Self, EquivocationError> {
        Ok(decode(bytes.strip_prefix(MAGIC).ok_or(EquivocationError::NotAProof)?)?)
    }

    /// The view of both votes.
    pub fn view(&self) -> u64 {
        self.votes[0].vote.view
    }

    /// Whether the key that it accuses still has its seat.
    pub fn is_of_holder(&self, network: &Network) -> bool {
        let then = network.at(crate::term::epoch_of_view(self.view())).ok();
        let accused = then.and_then(|then| then.replica(self.replica));
        accused.is_some_and(|it| network.replica_with_key(&it.key).is_some())
    }

    /// Checks that the votes conflict, and that the replica signed both.
    pub fn verify(&self, network: &Network) -> Result<(), EquivocationError> {
        let [first, second] = &self.votes;
        if !first.vote.conflicts_with(&second.vote) {
            return Err(EquivocationError::NoConflict);
        }
        let is_signed = self.votes.iter().all(|vote| vote.is_by(network, self.replica));
        if is_signed { Ok(()) } else { Err(EquivocationError::NotSigned(self.replica)) }
    }
}
