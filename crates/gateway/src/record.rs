//! What the gateway knows of one request, and the steps by which that changes.
//!
//! ```text
//! Collecting ──▶ Signed ──▶ Decided
//!     └────────▶ Lapsed
//! ```
//!
//! Only a `Signed` request is ever sent. The cooperative's own signature is shown to nobody, so
//! nobody else can send one that has `Lapsed`.

use std::collections::BTreeMap;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    CooperativeId, DecisionProof, Few, Finality, Header, Network, Request, RequestId, ShardId,
    Signature, SignedRequest, Tags,
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Record {
    /// The idempotency key.
    pub key: String,
    pub request: Request,
    pub stage: Stage,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub enum Stage {
    /// Some co-payers have yet to sign.
    Collecting(BTreeMap<CooperativeId, Signature>),
    /// It may have been sent.
    Signed {
        signatures: Few<Signature>,
        tags: Option<Tags>,
        /// Whether the network has said that it no longer remembers the id.
        too_old: bool,
    },
    /// It expired while co-payers had yet to sign.
    Lapsed,
    /// With a verified proof from each shard that its receipt needs. Never empty.
    Decided(Vec<Proof>),
}

/// A shard's decision. Its block's certificate is kept apart, since many requests share it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Proof {
    pub block: BlockId,
    pub decision: DecisionProof,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct BlockId {
    pub shard: ShardId,
    pub height: u64,
    pub time_ms: u64,
}

impl BlockId {
    pub fn of(finality: &Finality) -> Self {
        let &Header { shard, height, time_ms, .. } = finality.header();
        Self { shard, height, time_ms }
    }

    /// Bytes that sort by time.
    pub fn key(self) -> Vec<u8> {
        [self.time_ms, self.shard.0.into(), self.height].map(u64::to_be_bytes).concat()
    }
}

impl Record {
    pub fn signed(key: String, SignedRequest { request, signatures, tags }: SignedRequest) -> Self {
        Self { key, request, stage: Stage::Signed { signatures, tags, too_old: false } }
    }

    pub fn id(&self) -> RequestId {
        self.request.key.id
    }

    /// Whether it will never change again.
    pub fn is_settled(&self) -> bool {
        matches!(self.stage, Stage::Lapsed | Stage::Decided(_))
    }

    /// Whether an outcome is worth waiting for.
    pub fn is_pending(&self) -> bool {
        matches!(self.stage, Stage::Signed { too_old: false, .. })
    }

    /// Rises with every step, so that of two copies the later can be told.
    pub fn progress(&self) -> (u8, usize) {
        match &self.stage {
            Stage::Collecting(signatures) => (0, signatures.len()),
            Stage::Signed { too_old, .. } => (1, usize::from(*too_old)),
            Stage::Lapsed | Stage::Decided(_) => (2, 0),
        }
    }

    /// Adds a payer's signature, which has been verified.
    pub fn add_signature(&mut self, network: &Network, payer: CooperativeId, signature: Signature) {
        let Stage::Collecting(collected) = &mut self.stage else { return };
        collected.insert(payer, signature);
        let signers = self.request.signers(network);
        if let Some(signatures) = signers.iter().map(|s| collected.get(s).copied()).collect() {
            self.stage = Stage::Signed { signatures, tags: None, too_old: false };
        }
    }

    pub fn lapse(&mut self) {
        if matches!(self.stage, Stage::Collecting(_)) {
            self.stage = Stage::Lapsed;
        }
    }

    pub fn note_too_old(&mut self) {
        if let Stage::Signed { too_old, .. } = &mut self.stage {
            *too_old = true;
        }
    }
}
