//! Proof that a shard has made two blocks final which are not on one chain, checkable offline with
//! only the manifest.
//!
//! That takes more than f replicas that lie or have forgotten votes. The proof does not say which.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rand::CryptoRng;

use crate::{DecodeError, Finality, Header, Network, ProofError, ShardId, decode, encode};

const MAGIC: &[u8] = b"tallyport fork 1\n";

impl Header {
    /// Whether these two headers of one shard show, by themselves, that no chain has both. That is
    /// exact only if their heights differ by one at most.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let (low, high) = if self.height <= other.height { (self, other) } else { (other, self) };
        match high.height - low.height {
            0 => low != high,
            1 => high.parent != low.digest(),
            steps => {
                let views_between = high.parent_view.saturating_sub(low.view);
                high.decided < low.decided
                    || (high.epoch() == low.epoch() && views_between < steps - 1)
            }
        }
    }
}

/// Two final blocks of one shard that conflict.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Fork(pub [Finality; 2]);

/// Why a proof of a fork is not valid.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum ForkError {
    #[error("it is not a Tallyport proof of a fork")]
    NotAProof,
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("one chain may have both of its blocks")]
    NoConflict,
    #[error(transparent)]
    Proof(#[from] ProofError),
}

impl Fork {
    /// The bytes of a proof's file.
    pub fn to_file(&self) -> Vec<u8> {
        [MAGIC, &encode(self)].concat()
    }

    /// Parses a proof's file, without verifying it.
    pub fn from_file(bytes: &[u8]) -> Result<Self, ForkError> {
        Ok(decode(bytes.strip_prefix(MAGIC).ok_or(ForkError::NotAProof)?)?)
    }

    /// The headers that conflict.
    pub fn headers(&self) -> [&Header; 2] {
        self.0.each_ref().map(Finality::header)
    }

    /// The shard that has forked.
    pub fn shard(&self) -> ShardId {
        self.0[0].header().shard
    }

    /// Checks that the blocks conflict, and that both are final.
    pub fn verify(&self, network: &Network, rng: &mut impl CryptoRng) -> Result<(), ForkError> {
        let [one, other] = self.headers();
        if one.shard != other.shard || !one.conflicts_with(other) {
            return Err(ForkError::NoConflict);
        }
        for finality in &self.0 {
            finality.certified.verify_in_term(network, one.shard, rng)?;
            finality.check_chain()?;
        }
        Ok(())
    }
}
