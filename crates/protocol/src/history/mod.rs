//! What a shard's history keeps of one block.
//!
//! A history may begin in [format 1](crate::format_1). Each block is hashed and encoded in the format that its
//! header names, wherever it is kept or sent. So nothing that was stored is converted, and readers see one type.

mod entries;
mod roots;

use std::{io, ops::Range};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};

pub use self::{
    entries::{BlockEntries, Memos, PackedExtract},
    roots::Roots,
};
use crate::{
    CooperativeId, Decision, DecisionTree, Digest, Domain, Few, Finality, Network, ProofError,
    Request, Salt, ShardId, Signature, SignatureBatch, SignedRequest, format_1,
};

const SIGNING: Domain = Domain::new("tallyport signing");
const FRAMES: Domain = Domain::new("tallyport frames");

/// All of one final block's decisions: the unit in which history is kept and backfilled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockDecisions {
    /// Proof that the block is final.
    pub finality: Finality,
    /// What it recorded, in order.
    pub decisions: Vec<Decision>,
    /// The requests of those decisions whose home is this shard, in the same order. Each has its co-payers'
    /// signatures, and in format 1 its submitter's too.
    pub requests: Vec<SignedRequest>,
    /// The frames that started something since the last block that had decisions, by submitter and then in order.
    pub frames: Vec<KeptFrame>,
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
    pub fn tree(&self) -> DecisionTree {
        self.entries.roots.tree(&self.decisions, self.entries.salt)
    }

    /// Checks that this is all that a final block of `shard` recorded, but leaves its certificate's
    /// signatures to `batch`.
    pub fn check(
        &self,
        network: &Network,
        shard: ShardId,
        batch: &mut SignatureBatch,
    ) -> Result<(), ProofError> {
        let Self { finality, decisions, requests, frames, entries } = self;
        let then = network.at(finality.header().epoch())?;
        let is_own = |decision: &&Decision| then.shard_of(decision.key.submitter) == Some(shard);
        let digests = Request::digests(network, requests.iter().map(|signed| &signed.request));
        let leads = self.tree().root() == finality.header().decisions
            && decisions.iter().filter(is_own).map(|decision| decision.request).eq(digests)
            && entries.roots.are_signed_by(frames, requests, entries.salt);
        if !leads {
            return Err(ProofError::Path);
        }
        entries.check(finality.header(), decisions)?;
        finality.check_chain()?;
        finality.certified.check(network, shard, batch)
    }
}

impl BorshSerialize for BlockDecisions {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { finality, decisions, requests, frames, entries } = self;
        (finality, decisions).serialize(writer)?;
        match entries.roots {
            Roots::Format1(roots) if finality.header().format() == 1 => {
                format_1::Contents::of(requests, roots, entries).serialize(writer)
            }
            _ => (requests, frames, entries).serialize(writer),
        }
    }
}

impl BorshDeserializeBounded for BlockDecisions {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let (finality, decisions) = <(Finality, _)>::deserialize_bounded_alloc(reader, budget)?;
        let (requests, frames, entries) = if finality.header().format() == 1 {
            let contents = format_1::Contents::deserialize_bounded_alloc(reader, budget)?;
            let (requests, entries) = contents.unpack()?;
            (requests, Vec::new(), entries)
        } else {
            BorshDeserializeBounded::deserialize_bounded_alloc(reader, budget)?
        };
        Ok(Self { finality, decisions, requests, frames, entries })
    }
}

/// A frame as its home keeps it: with every item left out, and without tags. Its signature still holds, and
/// each request that it started is kept with that request's decision.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct KeptFrame {
    /// Who signed it.
    pub submitter: CooperativeId,
    /// With which of its keys.
    pub key_number: u32,
    /// Its deadline.
    pub start_by_ms: u64,
    /// The digest of each item.
    pub items: Few<Digest>,
    /// The submitter's signature.
    pub signature: Signature,
}

/// What fixes the frames and the signatures that a block leaves to history. A signature may be spoiled, where a tag
/// stood in for it, so checking them cannot tell whether they are those that the block had.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Signing {
    /// How many items the frames have, so that whoever gathers them in pieces knows when to stop.
    items: u64,
    digest: Digest,
}

impl Signing {
    /// That of a block's frames and requests.
    pub fn of(frames: &[KeptFrame], requests: &[SignedRequest]) -> Self {
        let signatures = (0u32..).zip(requests.iter().map(|signed| &signed.signatures));
        let signatures = Vec::from_iter(signatures.filter(|(_, some)| !some.is_empty()));
        let items = frames.iter().map(|frame| frame.items.len() as u64).sum();
        Self { items, digest: SIGNING.hash(&(frames, signatures)) }
    }

    /// [`Rest::frames`](crate::Rest::frames). Cooperatives see it, so it has the block's salt.
    pub fn seal(self, salt: Salt) -> Digest {
        FRAMES.hash(&(salt, self))
    }
}
