//! What a segment has of one block outside the cooperatives' parts, and putting the block together again.

use std::{io, mem, ops::Range};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use tallyport_protocol::{
    BlockDecisions, BlockEntries, CooperativeId, Digest, Finality, Network, ProofError, Roots,
    Salt, ShardId, SignatureBatch, catalog::Span,
};

use super::{Flaw, frames, share::Share};

/// One item of [`Part::Proofs`](super::Part::Proofs).
#[derive(PartialEq)]
pub struct BlockProof {
    pub finality: Finality,
    pub roots: Roots,
    pub leaves: Vec<Digest>,
    pub salt: Salt,
    pub decisions: u32,
    /// The times of its ids, so that a lookup can skip it.
    pub ids: Span,
}

impl BlockProof {
    pub fn of(block: &BlockDecisions) -> Self {
        Self {
            finality: block.finality.clone(),
            roots: block.entries.roots,
            leaves: block.entries.leaves.clone(),
            salt: block.entries.salt,
            decisions: block.decisions.len() as u32,
            ids: Span::of(block.decisions.iter().map(|decision| decision.key.id.time_ms())),
        }
    }

    pub fn numbers(&self) -> Range<u64> {
        let end = self.finality.header().decided;
        end.saturating_sub(self.decisions.into())..end
    }

    /// Checks that it is of a final block, but leaves its certificate's signatures to `batch`.
    pub fn check(
        &self,
        network: &Network,
        shard: ShardId,
        batch: &mut SignatureBatch,
    ) -> Result<(), ProofError> {
        let Self { finality, roots, leaves, salt, .. } = self;
        roots.check(finality.header(), leaves, *salt)?;
        finality.check_chain()?;
        finality.certified.check(network, shard, batch)
    }

    /// Checks that these shares have the block's decisions and requests, and no more entries than its
    /// extracts could have. It keeps only a digest of each decision.
    pub fn check_records(&self, network: &Network, shares: &[Share<'_>]) -> Result<(), Flaw> {
        let bytes = shares.iter().map(Share::bytes).sum::<usize>();
        let extracts = shares.iter().map(Share::extracts).fold(0, usize::saturating_add);
        let count = self.decisions as usize;
        if count > bytes / size_of::<Digest>() || extracts != self.leaves.len() {
            return Err(Flaw::Malformed);
        }
        let unseen = (CooperativeId(0), Digest::ZERO);
        let mut leaves = vec![unseen; count];
        for share in shares {
            share.each_record(network, |record| {
                let leaf = (record.decision.key.submitter, record.decision.leaf());
                let slot = leaves.get_mut(record.position as usize).ok_or(Flaw::Malformed)?;
                let earlier = mem::replace(slot, leaf);
                if [unseen, leaf].contains(&earlier) { Ok(()) } else { Err(Flaw::Malformed) }
            })?;
        }
        let is_true =
            self.roots.root_of_decisions(leaves, self.salt) == self.finality.header().decisions;
        if is_true { Ok(()) } else { Err(ProofError::Path.into()) }
    }

    /// The block with only its decisions, and its requests in no order, from the cooperatives' shares of it.
    pub fn decisions(
        &self,
        network: &Network,
        shares: &[Share<'_>],
    ) -> Result<BlockDecisions, Flaw> {
        let count = self.decisions as usize;
        let (mut decisions, mut requests) = (vec![None; count], Vec::with_capacity(count));
        for share in shares {
            share.each_record(network, |record| {
                let slot = decisions.get_mut(record.position as usize).ok_or(Flaw::Malformed)?;
                requests.extend(record.signed);
                let agrees = slot.replace(record.decision).is_none_or(|it| it == record.decision);
                if agrees { Ok(()) } else { Err(Flaw::Malformed) }
            })?;
        }
        Ok(BlockDecisions {
            finality: self.finality.clone(),
            decisions: decisions.into_iter().collect::<Option<_>>().ok_or(Flaw::Incomplete)?,
            requests,
            frames: Vec::new(),
            entries: BlockEntries::empty(self.roots, self.salt),
        })
    }

    /// Puts a block together again from the cooperatives' shares of it.
    pub fn assemble(self, network: &Network, shares: &[Share<'_>]) -> Result<BlockDecisions, Flaw> {
        let Self { finality, roots, leaves, salt, decisions: count, .. } = self;
        let (mut entries, mut records) =
            (BlockEntries { leaves, ..BlockEntries::empty(roots, salt) }, Vec::new());
        for share in shares {
            let mut own = Vec::new();
            share.each_record(network, |record| {
                own.push(record);
                Ok(())
            })?;
            entries.extracts.append(&mut share.packed(&own));
            records.append(&mut own);
        }
        let described = records.iter().filter(|record| !record.memo.is_empty());
        entries.memos.extend(described.map(|record| (record.position, record.memo.clone())));
        records.sort_unstable_by_key(|record| (record.position, record.signed.is_none()));
        records.dedup_by_key(|record| record.position);
        if !records.iter().map(|record| record.position).eq(0..count) {
            return Err(Flaw::Incomplete);
        }
        let (mut decisions, mut requests) = (Vec::with_capacity(records.len()), Vec::new());
        for record in records {
            decisions.push(record.decision);
            requests.extend(record.signed);
        }
        let (mut frames, mut is_named) = (Vec::new(), vec![false; decisions.len()]);
        for share in shares {
            frames.extend(frames::read(
                share.series.cooperative(),
                share.frames,
                &decisions,
                &mut is_named,
            )?);
        }
        Ok(BlockDecisions { finality, decisions, requests, frames, entries })
    }
}

/// The roots have no tag, since the header names their format.
impl BorshSerialize for BlockProof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.finality.serialize(writer)?;
        match &self.roots {
            Roots::Format1(roots) => roots.serialize(writer)?,
            Roots::Format2(roots) => roots.serialize(writer)?,
        }
        (&self.leaves, self.salt, self.decisions, self.ids).serialize(writer)
    }
}

impl BorshDeserializeBounded for BlockProof {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let finality = Finality::deserialize_bounded_alloc(reader, budget)?;
        let roots = match finality.header().format() {
            1 => Roots::Format1(<_>::deserialize_bounded_alloc(reader, budget)?),
            _ => Roots::Format2(<_>::deserialize_bounded_alloc(reader, budget)?),
        };
        let (leaves, salt, decisions, ids) = <_>::deserialize_bounded_alloc(reader, budget)?;
        Ok(Self { finality, roots, leaves, salt, decisions, ids })
    }
}
