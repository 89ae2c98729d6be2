//! Consecutive blocks of one shard's history, as one object that proves itself.
//!
//! ```text
//! segment = "tallyport segment 2\n" length:u32 checksum:u32 head  index*  proofs  cooperative*
//! ```
//!
//! The [`Head`] gives the length and CRC-32 of each [`Part`] after it, so each can be read alone.
//!
//! | Part | Holds |
//! |---|---|
//! | Index | A node of the [catalog](tallyport_protocol::catalog) whose last segment this is |
//! | Proofs | For each block: its header, its certificate, its salt, and the roots and leaves of its entries |
//! | Cooperative | For each block: the requests and frames that it submitted, and the decisions that gave it entries |
//!
//! So a cooperative's entries are read from the proofs and its own part, and nobody else's.
//!
//! Each block is laid out in the format that its header names, and the first line names that of the last block.
//! So a segment of format 1 that is built again has the bytes that it always had, and one segment may have blocks of both.
//!
//! The same blocks give the same bytes at every replica, except that two replicas can hold different
//! certificates for one block. Checksums only catch accidents. [`Segment::prove`] catches the rest.
//!
//! A record takes up to twenty times its length in memory. So proving goes from what is short to what is
//! long: the certificates first, and then one block at a time, of which a long one is hashed before it is kept.

mod block;
mod compact;
mod frames;
mod head;
mod layout;
mod record;
mod search;
mod share;

use std::{borrow::Borrow, ops::Range};

use bytes::Bytes;
use rand::CryptoRng;
use tallyport_protocol::{
    BlockDecisions, Certified, DecodeError, ExtractProof, Network, ProofError, Series, ShardId,
    SignatureBatch,
    catalog::{Filed, Index, LEAST_BLOCK_BYTES, Span, Summary},
    decode, encode,
    format::LaterFormat,
};

pub use self::head::{Head, Part, Place};
use self::{block::BlockProof, layout::Layout, share::Share};

/// The extracts that are read together end with the one whose proof brings them to this many headers,
/// about 1 MB. A block that became final with a far later one is proved by all those between, in each of its extracts.
pub(crate) const ANSWER_ANCESTORS: usize = 4_096;

/// A block whose records are longer than this is not put together until its decisions have been proved.
const UNPROVED_BYTES: usize = 1 << 20;

/// No segment carries more indexes, since its number has no more digits in base 16.
pub(crate) const MAX_INDEXES: usize = 16;

/// What is wrong with a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum Flaw {
    #[error("it is not a segment")]
    NotASegment,
    #[error("it is cut short, or a checksum is wrong")]
    Checksum,
    #[error("it belongs to another network, shard or number")]
    Misplaced,
    #[error("it is not laid out as a segment is")]
    Malformed,
    #[error("it lacks some of its blocks or indexes, or has others")]
    Incomplete,
    #[error(transparent)]
    Later(LaterFormat),
    #[error(transparent)]
    Proof(#[from] ProofError),
}

impl From<DecodeError> for Flaw {
    fn from(_: DecodeError) -> Self {
        Self::Malformed
    }
}

/// A segment whose checksums hold. Clones share its bytes.
#[derive(Clone, Debug)]
pub struct Segment {
    head: Head,
    bytes: Bytes,
}

/// What a segment was proved to hold.
pub struct Proved {
    /// Final blocks with decisions, and none missing between them.
    pub blocks: Vec<BlockDecisions>,
    /// Their summary. Only the catalog can say whether they are all that the segment should have.
    pub summary: Summary,
    /// The indexes that it carries. Only the catalog can say whether they are true.
    pub indexes: Vec<Index>,
}

impl Segment {
    /// Lays out consecutive blocks that the ledger made, or that have been checked.
    ///
    /// # Panics
    ///
    /// If there are none.
    pub fn build(
        network: &Network,
        number: u64,
        blocks: &[impl Borrow<BlockDecisions>],
        indexes: &[Index],
    ) -> Self {
        let blocks = Vec::from_iter(blocks.iter().map(Borrow::borrow));
        let proofs = Vec::from_iter(blocks.iter().map(|block| BlockProof::of(block)));
        let indexes = indexes.iter().map(|it| (Part::Index(it.digest()), encode(it)));
        let whole = Vec::from_iter(indexes.chain([(Part::Proofs, encode(&proofs))]));
        let layout = Layout::of(&blocks);
        let mut parts = Vec::from_iter(whole.iter().map(|(part, bytes)| (*part, vec![&bytes[..]])));
        parts.extend(layout.parts().map(|(whose, pieces)| (Part::Series(whose), pieces)));

        let (first, last) = (blocks[0], blocks[blocks.len() - 1]);
        let placed = parts.iter().map(|(part, pieces)| {
            let mut checksum = crc32fast::Hasher::new();
            pieces.iter().for_each(|piece| checksum.update(piece));
            (*part, pieces.iter().map(|it| it.len() as u32).sum(), checksum.finalize())
        });
        let head = Head {
            network: network.id(),
            shard: first.finality.header().shard,
            number,
            decisions: first.numbers().start..last.numbers().end,
            dates: Span::of(blocks.iter().map(|block| block.finality.header().time_ms)),
            parts: placed.collect(),
        };
        let start = head.to_bytes(last.finality.header().format());
        let pieces = [&start[..]].into_iter().chain(parts.into_iter().flat_map(|(_, it)| it));
        Self { bytes: Vec::from_iter(pieces).concat().into(), head }
    }

    /// Checks the checksums of what should be this segment.
    pub fn parse(
        network: &Network,
        shard: ShardId,
        number: u64,
        bytes: Bytes,
    ) -> Result<Self, Flaw> {
        let head = Head::parse(network, shard, number, &bytes)?;
        if head.places().last().is_none_or(|(_, last)| last.range.end != bytes.len() as u64) {
            return Err(Flaw::Checksum);
        }
        head.places().try_for_each(|(_, place)| place.check(&bytes[within(&place)]))?;
        Ok(Self { head, bytes })
    }

    /// What it says of itself.
    pub fn head(&self) -> &Head {
        &self.head
    }

    /// All of it.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// One of its parts.
    pub fn part(&self, part: Part) -> Option<Bytes> {
        self.head.place(part).map(|place| self.bytes.slice(within(&place)))
    }

    /// The blocks that pass a test of their decisions' numbers and their ids' times. They have not
    /// been [checked](BlockDecisions::check).
    pub fn blocks(
        &self,
        network: &Network,
        mut is_wanted: impl FnMut(Range<u64>, Span) -> bool,
    ) -> Result<Vec<BlockDecisions>, Flaw> {
        let proofs = self.proofs()?;
        let shares = self.shares(network, &proofs)?;
        let wanted =
            proofs.into_iter().zip(shares).filter(|(it, _)| is_wanted(it.numbers(), it.ids));
        wanted.map(|(proof, shares)| proof.assemble(network, &shares)).collect()
    }

    /// The header and certificate that make its last block final. They have not been checked.
    pub fn last_certified(&self) -> Option<Certified> {
        Some(self.proofs().ok()?.pop()?.finality.certified)
    }

    /// Checks every block against its certificate, and every other byte against the blocks.
    pub fn prove(&self, network: &Network, rng: &mut impl CryptoRng) -> Result<Proved, Flaw> {
        let Head { shard, number, ref decisions, .. } = self.head;
        let (proofs, segment_bytes) = (self.proofs()?, u64::from(network.rules().segment_bytes));
        if proofs.len() as u64 > 1 + segment_bytes / LEAST_BLOCK_BYTES as u64 {
            return Err(Flaw::Incomplete);
        }
        let (mut batch, mut next) = (SignatureBatch::default(), decisions.start);
        for proof in &proofs {
            proof.check(network, shard, &mut batch)?;
            if proof.numbers().is_empty() || proof.numbers().start != next {
                return Err(Flaw::Incomplete);
            }
            next = proof.numbers().end;
        }
        if !batch.verify(rng) {
            return Err(ProofError::Signature.into());
        }
        if next != decisions.end {
            return Err(Flaw::Incomplete);
        }

        let (mut summary, mut blocks) = (Summary::empty(number, decisions.start), Vec::new());
        let (shares, mut bytes) = (self.shares(network, &proofs)?, 0);
        for (proof, shares) in proofs.into_iter().zip(shares) {
            if !blocks.is_empty() && bytes >= segment_bytes {
                return Err(Flaw::Incomplete);
            }
            if shares.iter().map(Share::bytes).sum::<usize>() > UNPROVED_BYTES {
                proof.check_records(network, &shares)?;
            }
            let block = blocks.push_mut(proof.assemble(network, &shares)?);
            // Its certificate's signatures were verified above.
            block.check(network, shard, &mut SignatureBatch::default())?;
            summary.add(network, shard, Filed::of(block));
            bytes += Filed::of(block).estimated_bytes();
        }
        let indexes =
            self.indexes().take(MAX_INDEXES).map(decode).collect::<Result<Vec<Index>, _>>()?;
        if blocks.is_empty() || Self::build(network, number, &blocks, &indexes).bytes != self.bytes
        {
            return Err(Flaw::Malformed);
        }
        Ok(Proved { blocks, summary, indexes })
    }

    /// Checks that this is as good as `own`, which is known to be true. Only certificates may
    /// differ, and only those that do cost a check of signatures.
    pub fn check_against(
        &self,
        own: &Self,
        network: &Network,
        rng: &mut impl CryptoRng,
    ) -> Result<(), Flaw> {
        if self.bytes == own.bytes {
            return Ok(());
        }
        let (mut proofs, own_proofs) = (self.proofs()?, own.proofs()?);
        let mut batch = SignatureBatch::default();
        for (proof, own_proof) in proofs.iter_mut().zip(&own_proofs) {
            let (finality, known) = (&mut proof.finality, &own_proof.finality);
            if finality != known && finality.header() == known.header() {
                finality.check_chain()?;
                finality.certified.check_beside(&known.certified, network, &mut batch)?;
                finality.clone_from(known);
            }
        }
        if proofs != own_proofs || self.all_but_proofs() != own.all_but_proofs() {
            return Err(Flaw::Incomplete);
        }
        if batch.verify(rng) { Ok(()) } else { Err(ProofError::Signature.into()) }
    }

    /// The encodings of the indexes that it carries.
    pub(crate) fn indexes(&self) -> impl Iterator<Item = &[u8]> {
        let indexes = self.head.places().filter(|(part, _)| matches!(part, Part::Index(_)));
        indexes.map(|(_, place)| &self.bytes[within(&place)])
    }

    /// The shares of each of its blocks.
    fn shares(
        &self,
        network: &Network,
        blocks: &[BlockProof],
    ) -> Result<Vec<Vec<Share<'_>>>, Flaw> {
        let (mut shares, mut last) = (Vec::from_iter(blocks.iter().map(|_| Vec::new())), None);
        for (part, place) in self.head.places() {
            let Part::Series(series) = part else { continue };
            let is_resident = network.has_lived_on(self.head.shard, series.cooperative());
            if !is_resident || last.replace(series) >= Some(series) {
                return Err(Flaw::Malformed);
            }
            for share in Share::read_all(series, &self.bytes[within(&place)], blocks)? {
                shares[share.block].push(share);
            }
        }
        Ok(shares)
    }

    fn all_but_proofs(&self) -> (Head, Vec<(Part, &[u8])>) {
        let parts = self.head.places().filter(|(part, _)| *part != Part::Proofs);
        let parts = parts.map(|(part, place)| (part, &self.bytes[within(&place)]));
        (Head { parts: Vec::new(), ..self.head.clone() }, parts.collect())
    }

    fn proofs(&self) -> Result<Vec<BlockProof>, Flaw> {
        Ok(decode(&self.part(Part::Proofs).ok_or(Flaw::Malformed)?)?)
    }
}

/// Consecutive blocks for a peer, in a third of the bytes that their own encoding takes. It is `None` if they are too long to unpack.
pub fn pack(network: &Network, blocks: &[BlockDecisions]) -> Option<Vec<u8>> {
    blocks.first()?;
    let bytes = Segment::build(network, 0, blocks, &[]).bytes;
    (bytes.len() <= UNPROVED_BYTES).then(|| bytes.into())
}

/// The blocks that a peer has [packed](pack). They have not been [checked](BlockDecisions::check).
pub fn unpack(network: &Network, shard: ShardId, bytes: Vec<u8>) -> Option<Vec<BlockDecisions>> {
    (bytes.len() <= UNPROVED_BYTES).then_some(())?;
    Segment::parse(network, shard, 0, bytes.into()).ok()?.blocks(network, |_, _| true).ok()
}

/// Proves up to `limit` extracts that have any of a cooperative's entries with these numbers, given
/// only a segment's proofs and that cooperative's part. Long proofs make them fewer. They have not been checked.
pub fn extracts(
    network: &Network,
    series: Series,
    numbers: Range<u64>,
    limit: usize,
    [proofs, part]: [&[u8]; 2],
) -> Result<Vec<ExtractProof>, Flaw> {
    let (blocks, mut extracts) = (decode::<Vec<BlockProof>>(proofs)?, Vec::new());
    let mut ancestors_left = ANSWER_ANCESTORS;
    for share in Share::read_all(series, part, &blocks)? {
        let (Range { start, end }, block) = (&share.entries, &blocks[share.block]);
        let ancestors = block.finality.ancestors.len();
        let room = (limit - extracts.len()).min(ancestors_left.div_ceil(ancestors.max(1)));
        if room > 0 && start < end && *start < numbers.end && numbers.start < *end {
            let mut proofs = share.proofs(network, block, &numbers, room)?;
            ancestors_left = ancestors_left.saturating_sub(proofs.len() * ancestors);
            extracts.append(&mut proofs);
        }
    }
    Ok(extracts)
}

fn within(place: &Place) -> Range<usize> {
    place.range.start as usize..place.range.end as usize
}
