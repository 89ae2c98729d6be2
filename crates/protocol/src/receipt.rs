//! Receipts: a request with its certified outcome, checkable offline with only the manifest.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rand::CryptoRng;

use crate::{
    Decision, DecisionProof, DecodeError, Finality, Malformed, Network, Outcome, ProofError,
    Request, ShardId, SignatureBatch, decode_within, encode,
};

const MAGIC: &[u8] = b"tallyport receipt 1\n";

/// The memory that a receipt may take beyond twice its length. It has few short items, so it needs less than is usual.
const SPARE_BYTES: usize = 8 << 20;

/// One shard's certified decision.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct ShardProof {
    /// Proof that the block which recorded it is final.
    pub finality: Finality,
    /// The decision, and its path to that block's header.
    pub decision: DecisionProof,
}

/// A request and its outcome. Every byte of it is covered by a certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Receipt {
    /// What was asked for.
    pub request: Request,
    /// For a commit, one proof from each shard involved, ascending. For any other outcome, home's.
    pub proofs: Vec<ShardProof>,
}

/// Why a receipt is not valid.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum ReceiptError {
    #[error("it is not a Tallyport receipt")]
    NotAReceipt,
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("its request is malformed: {0}")]
    Malformed(#[from] Malformed),
    #[error("it does not have exactly one proof from each shard that must give one")]
    Shards,
    #[error("shard {0} decided something else, or in another network")]
    OtherDecision(ShardId),
    #[error(transparent)]
    Proof(#[from] ProofError),
}

impl Receipt {
    /// The bytes of a receipt file.
    pub fn to_file(&self) -> Vec<u8> {
        [MAGIC, &encode(self)].concat()
    }

    /// Parses a receipt file, without verifying it.
    pub fn from_file(bytes: &[u8]) -> Result<Self, ReceiptError> {
        let bytes = bytes.strip_prefix(MAGIC).ok_or(ReceiptError::NotAReceipt)?;
        Ok(decode_within(bytes, 2 * bytes.len() + SPARE_BYTES)?)
    }

    /// The outcome that it names, which means nothing unless it has been [verified](Self::verify).
    pub fn claimed_outcome(&self) -> Option<Outcome> {
        Some(self.proofs.first()?.decision.decision.outcome)
    }

    /// The outcome that this receipt proves.
    pub fn verify(
        &self,
        network: &Network,
        rng: &mut impl CryptoRng,
    ) -> Result<Outcome, ReceiptError> {
        // No shard hears of a decision in an earlier epoch than home took it in.
        let epochs = self.proofs.iter().map(|proof| proof.finality.header().epoch());
        let then = network.at(epochs.min().unwrap_or(network.epoch()))?;
        let home = self.request.check(then)?;
        let outcome = self.claimed_outcome().ok_or(ReceiptError::Shards)?;
        let shards = match outcome {
            Outcome::Committed => self.request.shards(then),
            Outcome::Aborted { .. } | Outcome::Void(_) => vec![home],
        };
        if shards.len() != self.proofs.len() {
            return Err(ReceiptError::Shards);
        }
        let (key, request) = (self.request.key, self.request.digest(network));
        let expected = Decision { key, request, outcome, shards: shards.len() as u16 };
        let mut batch = SignatureBatch::default();
        for (shard, ShardProof { finality, decision }) in shards.into_iter().zip(&self.proofs) {
            if decision.decision != expected {
                return Err(ReceiptError::OtherDecision(shard));
            }
            decision.check(finality.header())?;
            finality.check_chain()?;
            finality.certified.check(network, shard, &mut batch)?;
        }
        if batch.verify(rng) { Ok(outcome) } else { Err(ProofError::Signature.into()) }
    }
}
