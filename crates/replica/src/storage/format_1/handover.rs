//! The proof that format 1 is over, and what format 2 begins from.
//!
//! A handover has the [`Ending`], the blocks back to the last one that has a certificate of its own,
//! and the snapshot after that one. So it proves itself, and whoever has it gets the decisions of the
//! blocks that only the repeat has made final. Each replica replays and converts it for itself.

use std::sync::Arc;

use bytes::Bytes;
use rand::CryptoRng;
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    Certificate, Network, ShardId, SignatureBatch, Vote, VoteKind, decode, decode_first, encode,
    term,
};

use super::{OldBlock, OldChain};
use crate::{
    Error, OpeningFile,
    chain::{TermStart, WORKING_DEPTH},
    messages::upgrade::Ending,
};

/// No correct replica has logged a block with decisions so far beyond its last certificate. Each such
/// block is proved by all the headers after it, so a liar's handover could take memory by the square.
const MAX_DECIDING_DEPTH: usize = 4 * WORKING_DEPTH as usize;

impl Ending {
    pub(crate) fn holds(
        &self,
        network: &Network,
        shard: ShardId,
        rng: &mut impl CryptoRng,
    ) -> bool {
        let &Self { ref last, view, parent_view, ref certificate } = self;
        let kind = VoteKind::Finalize { parent_view, block: last.digest() };
        (last.shard, last.format()) == (shard, 1)
            && last.view < view
            && is_certified(network, &Vote { view, kind, ..last.finalize_vote() }, certificate, rng)
    }
}

pub(crate) fn is_certified(
    network: &Network,
    vote: &Vote,
    certificate: &Certificate,
    rng: &mut impl CryptoRng,
) -> bool {
    let mut batch = SignatureBatch::default();
    certificate.check(network, vote, &mut batch).is_ok() && batch.verify(rng)
}

/// A handover that has been checked.
pub(crate) struct Handover {
    pub ending: Ending,
    /// The state after the last certificate. `None` if that is genesis.
    pub base: Option<OldChain>,
    /// The blocks since, newest first.
    blocks: Vec<OldBlock>,
}

impl Handover {
    /// The bytes of one, if the chain has the last block and its ancestors.
    pub fn encode(ending: &Ending, chain: &OldChain) -> Option<Bytes> {
        let blocks = Vec::from_iter(chain.lineage(ending.last.digest())?.into_iter().map(encode));
        let mut bytes = encode(&(ending, blocks));
        bytes.extend(chain.snapshot().unwrap_or_default());
        Some(bytes.into())
    }

    /// Reads bytes that may come from anyone.
    pub fn decode(
        network: &Arc<Network>,
        shard: ShardId,
        mut bytes: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Option<Self> {
        let (ending, encoded): (Ending, Vec<Vec<u8>>) = decode_first(&mut bytes).ok()?;
        ending.holds(network, shard, rng).then_some(())?;
        let (mut blocks, mut wanted) = (Vec::new(), ending.last.digest());
        for bytes in encoded {
            let block: OldBlock = decode(&bytes).ok()?;
            (block.header.digest() == wanted && OldChain::is_whole(&block)).then_some(())?;
            wanted = block.header.parent;
            blocks.push(block);
        }
        let deep = blocks.iter().rev().nth(MAX_DECIDING_DEPTH);
        deep.is_none_or(|it| it.header.decided == ending.last.decided).then_some(())?;
        if blocks.len() as u64 == ending.last.height {
            return bytes.is_empty().then_some(Self { ending, base: None, blocks });
        }
        let room_bytes = Ledger::ample_room(network, bytes.len());
        let base = OldChain::load(network, shard, bytes, room_bytes, rng)?;
        (base.tip().digest() == wanted).then_some(Self { ending, base: Some(base), blocks })
    }

    /// Replays its blocks, and converts the state.
    pub fn begin_format_2(
        self,
        network: &Arc<Network>,
        opening: Option<&OpeningFile>,
    ) -> Result<TermStart, Error> {
        let (Self { ending: Ending { last, .. }, base, blocks }, view) =
            (self, term::first_view(0));
        // A replica with an empty disk starts from this format's genesis, and needs no snapshot to follow block 1.
        if last.height == 0 {
            let ledger = Ledger::genesis(
                network.clone(),
                last.shard,
                opening.map(|read| read()).transpose()?.as_ref(),
            )?;
            return Ok(TermStart { view, ledger, unproved: Vec::new() });
        }
        let mut chain = base.map_or_else(|| OldChain::genesis(network, last.shard, opening), Ok)?;
        blocks.into_iter().for_each(|block| chain.add(block));
        let unproved = chain.execute(last.digest());
        assert_eq!(*chain.tip(), last, "a handover leads to its last block");
        Ok(TermStart { view, ledger: chain.converted(), unproved })
    }
}
