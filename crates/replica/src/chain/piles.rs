//! Each leader's *pile*: its blocks that are in the log, and not final.
//!
//! A block that this replica may have voted for must be kept until some block is final, even if its view
//! is nullified, since it may have been notarized as well. While the shard lacks a quorum those add up.
//! So once a leader's pile is full, only its empty blocks get a vote. Any final block clears every pile.
//!
//! A leader has logged every block of its own, so it knows its pile. A correct one adds no more work
//! from half way, and so liars cannot have its blocks refused.
//!
//! A block's draft can be far larger than the block, and can be made again. So of a leader's blocks that
//! no quorum has vouched for, only the latest keeps its draft.

use tallyport_protocol::{Block, Digest, leaders};
use tallyport_store::Log;

use super::{Chain, has_work, pending::footprint};

/// The memory of a full pile's blocks. The last one may overfill it.
const PILE_BYTES: usize = 8 << 20;

impl Chain {
    /// Whether a block can have no vote until a later one than the tip is final.
    pub fn awaits_finality(&self, block: &Block) -> bool {
        let amends_early =
            block.inputs.amendment.is_some() && !self.may_amend_in(block.header.view);
        self.is_too_deep(block) || self.overfills_pile(block) || amends_early
    }

    /// Whether a block has work in it, and the rest of its leader's pile is full.
    fn overfills_pile(&self, block: &Block) -> bool {
        has_work(&block.inputs) && self.pile_bytes(block.header.view) >= PILE_BYTES
    }

    /// Whether a correct leader of this view proposes an empty block. The margin is for replicas
    /// that have seen less become final than it has.
    pub fn is_pile_half_full(&self, view: u64) -> bool {
        self.pile_bytes(view) >= PILE_BYTES / 2
    }

    /// The memory of the work that this view's leader has in its pile from other views.
    fn pile_bytes(&self, view: u64) -> usize {
        let leader = |view| leaders::leader(self.tip().shard, view);
        let logged = self.candidates.values().filter(|candidate| candidate.logged.is_some());
        let piled = logged.filter(|candidate| {
            let Block { header, inputs } = &*candidate.block;
            header.view != view && leader(header.view) == leader(view) && has_work(inputs)
        });
        piled.map(|candidate| footprint(&candidate.block.inputs, &[], candidate.bytes)).sum()
    }

    /// Whether a candidate's parent is final or in the log.
    pub fn has_logged_parent(&self, digest: &Digest) -> bool {
        self.candidate(digest).map(|block| block.header.parent).is_some_and(|parent| {
            parent == self.tip || self.candidates.get(&parent).is_some_and(|c| c.logged.is_some())
        })
    }

    /// Logs a valid proposal, so that this replica can vote for it.
    pub fn log_proposal(&mut self, digest: Digest, log: &Log) {
        let shard = self.tip().shard;
        let Some(candidate) = self.candidates.get_mut(&digest) else { return };
        if candidate.logged.is_none() {
            candidate.log(log);
        }
        let view = candidate.block.header.view;
        let latest = &mut self.latest_logged[usize::from(leaders::leader(shard, view))];
        if latest.0 < view {
            let (_, earlier) = std::mem::replace(latest, (view, digest));
            if let Some(earlier) = self.candidates.get_mut(&earlier).filter(|c| !c.is_vouched) {
                earlier.draft = None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use rand::{SeedableRng, rngs::StdRng};
    use tallyport_ledger::Ledger;
    use tallyport_protocol::{
        Amount, Header, Inputs, Manifest, Network, Opening, REPLICAS, Rules, ShardId, Verified,
    };
    use tallyport_store::{LogConfig, MemoryDisk};

    use super::*;
    use crate::chain::WORKING_DEPTH;

    #[tokio::test]
    async fn blocks_of_wasted_views_lose_their_drafts_and_can_be_executed_again() {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let mut rng = StdRng::seed_from_u64(0);
        let (manifest, _) = Manifest::generate(1, 1, opening, Rules::new(1, 1), 1, &mut rng);
        let network = Arc::new(Network::new(manifest).unwrap());
        let ledger = Ledger::genesis(network.clone(), ShardId(0), None).unwrap();
        let mut chain = Chain::new(ledger, None);
        let (log, _writer) = Log::create(MemoryDisk::new(), LogConfig::default()).await.unwrap();
        let mut propose = |view| {
            let inputs = Inputs::default();
            let draft =
                chain.ledger.settled().execute(view, 1, Verified::vouched_by_quorum(&inputs));
            let block = Arc::new(Block { header: draft.header().clone(), inputs });
            let digest = chain.add_own(block, draft, Duration::ZERO);
            chain.log_proposal(digest, &log);
            digest
        };
        let blocks = Vec::from_iter((1..100).map(&mut propose));

        assert_eq!(chain.candidates.values().filter(|it| it.draft.is_some()).count(), REPLICAS);
        assert_eq!(chain.execute(blocks[0], Some(&log)), Ok(vec![blocks[0]]));
        assert_eq!(chain.on_branch(blocks[0], |branch| branch.header().view), Some(1));
    }

    #[test]
    fn a_block_with_a_nonce_gets_no_vote_beyond_the_working_depth() {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let mut rng = StdRng::seed_from_u64(0);
        let (manifest, _) = Manifest::generate(1, 1, opening, Rules::new(1, 1), 1, &mut rng);
        let network = Arc::new(Network::new(manifest).unwrap());
        let ledger = Ledger::genesis(network.clone(), ShardId(0), None).unwrap();
        let chain = Chain::new(ledger, None);
        let waits = |height, nonces| {
            let header = Header { height, ..chain.tip().clone() };
            chain.awaits_finality(&Block { header, inputs: Inputs { nonces, ..Inputs::default() } })
        };
        assert!(waits(WORKING_DEPTH + 1, vec![[0; 16]]));
        assert!(!waits(WORKING_DEPTH, vec![[0; 16]]) && !waits(WORKING_DEPTH + 1, Vec::new()));
    }
}
