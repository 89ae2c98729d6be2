//! Outcomes, as shards record and prove them.

use std::{fmt, ops::Range};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BlockEntries, Digest, Domain, Finality, Header, Network, ProofError, Request, RequestKey, Salt,
    ShardId, SignatureBatch, SignedRequest,
    merkle::{Path, Tree},
};

const DECISION: Domain = Domain::new("tallyport decision");

/// Why a request was aborted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The balance is below the debit.
    InsufficientFunds,
    /// The balance would do, but for holds. A new try may work.
    FundsHeld,
    /// There is no such account.
    UnknownAccount,
    /// The account is frozen.
    AccountFrozen,
    /// The account is closed.
    AccountClosed,
    /// The account to be opened exists already.
    AccountExists,
    /// The account to be closed has a balance, a hold or a pending credit.
    AccountInUse,
    /// The request reached its home after its expiry, or its id's [era](crate::Era) ended first.
    Expired,
    /// Another shard did not answer in time, or is too far behind to be asked.
    ShardUnavailable,
    /// A co-payer's signature is false.
    NotSigned = 13,
}

impl fmt::Display for Reason {
    /// Writes the name that files and APIs use, such as `funds_held`.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, f)
    }
}

/// How a request ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub enum Outcome {
    /// It applies on every shard involved.
    Committed,
    /// It applies on none.
    Aborted {
        /// Why.
        reason: Reason,
        /// The number of a leg at fault. An expiry and an account change name leg 0, but a close
        /// that waited in vain for another shard has the number of that shard here.
        leg: u16,
    },
}

/// A shard's record of an outcome. Home records every outcome; the other shards record commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Decision {
    /// Which id.
    pub key: RequestKey,
    /// The [digest](crate::Request::digest) of the body that used it.
    pub request: Digest,
    /// How it ended.
    pub outcome: Outcome,
    /// How many shards record it: all that a commit involves, and home alone for an abort. So
    /// whoever has only the id can tell when no certificate is missing.
    pub shards: u16,
}

impl Decision {
    /// The leaf under [`Header::decisions`].
    pub fn leaf(&self) -> Digest {
        DECISION.hash(self)
    }

    /// The tree over a block's decisions.
    pub fn salted_tree(decisions: &[Self], salt: Salt) -> Tree {
        salt.tree(DECISION.hash_each(decisions))
    }

    /// The same, in a shard that has had no salt.
    pub fn tree(decisions: &[Self]) -> Tree {
        Self::salted_tree(decisions, Salt::default())
    }
}

/// A decision and its path to a header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct DecisionProof {
    /// The decision.
    pub decision: Decision,
    /// Its position in the block's tree.
    pub position: u32,
    /// Its path to [`Header::decisions`].
    pub path: Path,
}

impl DecisionProof {
    /// The proof of `decisions[place]`, given [their tree](Decision::salted_tree).
    pub fn new(decisions: &[Decision], tree: &Tree, place: usize) -> Self {
        Self {
            decision: decisions[place],
            position: tree.position(place) as u32,
            path: tree.path(place),
        }
    }

    /// Checks that the block with this header recorded the decision.
    pub fn check(&self, header: &Header) -> Result<(), ProofError> {
        let root = self.path.root(self.decision.leaf(), self.position.into());
        if root == Some(header.decisions) { Ok(()) } else { Err(ProofError::Path) }
    }
}

/// All of one final block's decisions: the unit in which history is kept and refilled.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct BlockDecisions {
    /// Proof that the block is final.
    pub finality: Finality,
    /// What it recorded, in order.
    pub decisions: Vec<Decision>,
    /// The requests of those decisions whose home is this shard, in the same order, without tags.
    pub requests: Vec<SignedRequest>,
    /// What its commits did to the shard's accounts.
    pub entries: BlockEntries,
}

impl BlockDecisions {
    /// The numbers of its decisions, which are counted from 0 at genesis.
    pub fn numbers(&self) -> Range<u64> {
        let end = self.finality.header().decided;
        end.saturating_sub(self.decisions.len() as u64)..end
    }

    /// The tree over its decisions.
    pub fn tree(&self) -> Tree {
        Decision::salted_tree(&self.decisions, self.entries.salt)
    }

    /// Checks that this is all that a final block of `shard` recorded, but leaves its certificate's
    /// signatures to `batch`.
    pub fn check(
        &self,
        network: &Network,
        shard: ShardId,
        batch: &mut SignatureBatch,
    ) -> Result<(), ProofError> {
        let Self { finality, decisions, requests, entries } = self;
        let then = network.at(finality.header().epoch())?;
        let is_own = |decision: &&Decision| then.shard_of(decision.key.submitter) == Some(shard);
        let digests = Request::digests(network, requests.iter().map(|signed| &signed.request));
        let leads = self.tree().root() == finality.header().decisions
            && decisions.iter().filter(is_own).map(|decision| decision.request).eq(digests)
            && SignedRequest::digest_of_signatures(requests, entries.salt)
                == entries.roots.rest.signatures;
        if !leads {
            return Err(ProofError::Path);
        }
        entries.check(finality.header(), decisions)?;
        finality.check_chain()?;
        finality.certified.check(network, shard, batch)
    }
}
