//! Finding decisions in a segment without reading its other blocks' records.
//!
//! A segment needs no table of ids. Each block's proof has the span of its ids' times, and a record has its id's
//! own sixteen bytes, so a search of the bytes leads to the one block that has it. Only that block's decisions
//! are decoded and hashed. Its entries and frames are not, since no answer to a lookup has any.
//!
//! What a store gives is not believed. The catalog's [chain](Detail::Blocks) proves the list of blocks, and a block's
//! root proves what was found in it. That an id is *not* there is proved only by [hashing them all](Outline::prove_ids).

use tallyport_protocol::{
    BlockDecisions, Network, ProofError, RequestKey, Roots, ShardId, SignatureBatch,
    catalog::{Detail, Span, Summary},
};

use super::{Flaw, Segment, block::BlockProof, share::Share};

/// A block that could have more of the ids than this is decoded without a search for each.
const SEARCHED_IDS: usize = 32;

/// A segment's blocks, whose records have not been read.
pub struct Outline<'a> {
    network: &'a Network,
    shard: ShardId,
    blocks: Vec<(BlockProof, Vec<Share<'a>>)>,
}

impl Segment {
    /// Finds where its blocks' records are.
    pub(crate) fn outline<'a>(&'a self, network: &'a Network) -> Result<Outline<'a>, Flaw> {
        let proofs = self.proofs()?;
        let shares = self.shares(network, &proofs)?;
        let blocks = proofs.into_iter().zip(shares).collect();
        Ok(Outline { network, shard: self.head.shard, blocks })
    }
}

impl Outline<'_> {
    /// Checks that these are the blocks that the catalog has, and that they have as many decisions. That bounds the
    /// memory that any of them takes. Blocks of format 1 have only their certificates, which are left to `batch`.
    pub fn check(&self, summary: &Summary, batch: &mut SignatureBatch) -> Result<(), Flaw> {
        let (mut next, mut detail) = (summary.decisions.start, Detail::None);
        for (block, _) in &self.blocks {
            let header = block.finality.header();
            let end = next.checked_add(block.decisions.into());
            if block.decisions == 0 || end != Some(header.decided) {
                return Err(Flaw::Incomplete);
            }
            next = header.decided;
            match block.roots {
                Roots::Format1(_) => block.check(self.network, self.shard, batch)?,
                Roots::Format2(roots) => {
                    detail.extend(header.height, header.time_ms, header.decisions, roots.entries);
                }
            }
        }
        let dates = Span::of(self.blocks.iter().map(|(it, _)| it.finality.header().time_ms));
        if (next, detail, dates) != (summary.decisions.end, summary.detail, summary.dates) {
            return Err(Flaw::Incomplete);
        }
        // Retired keys could put a block of format 1 among the others, which only their true lengths show.
        let is_old = |(it, _): &(BlockProof, _)| matches!(it.roots, Roots::Format1(_));
        if detail != Detail::None && self.blocks.iter().any(is_old) {
            self.prove_ids()?;
        }
        Ok(())
    }

    /// The blocks that seem to have any of these ids, which are in order of id. They have only their decisions
    /// and requests, and have not been checked.
    pub fn search(&self, keys: &[RequestKey]) -> Result<Vec<BlockDecisions>, Flaw> {
        let has_any = |(block, shares): &&(BlockProof, Vec<Share<'_>>)| {
            let later = &keys[keys.partition_point(|it| it.id.time_ms() < block.ids.earliest_ms)..];
            let within =
                &later[..later.partition_point(|it| it.id.time_ms() <= block.ids.latest_ms)];
            within.len() > SEARCHED_IDS
                || within.iter().any(|key| shares.iter().any(|share| share.may_have(key.id)))
        };
        let blocks = self.blocks.iter().filter(has_any);
        blocks.map(|(block, shares)| block.decisions(self.network, shares)).collect()
    }

    /// All of its ids, once it has been [checked](Self::check). A [search](Self::search) then misses none.
    pub fn prove_ids(&self) -> Result<Vec<RequestKey>, Flaw> {
        let mut keys = Vec::new();
        for (proof, shares) in &self.blocks {
            let (block, first) = (proof.decisions(self.network, shares)?, keys.len());
            if block.tree().root() != block.finality.header().decisions {
                return Err(ProofError::Path.into());
            }
            keys.extend(block.decisions.iter().map(|decision| decision.key));
            if proof.ids != Span::of(keys[first..].iter().map(|key| key.id.time_ms())) {
                return Err(Flaw::Malformed);
            }
        }
        Ok(keys)
    }
}
