//! Searching one segment that is not in memory for some ids.
//!
//! The replica's own file is trusted. From the store, a block that has one of the ids is proved by itself.
//! Proving that the segment has none of the others takes all its blocks, so that is [left](Miss) until it matters.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use tallyport_protocol::{
    BlockDecisions, Decision, ProofError, RequestKey, SignatureBatch, catalog::Summary,
};

use super::{History, Reach, loose::Block, roster::Roster};
use crate::{ArchiveError, Flaw, Segment};

/// How many searched blocks stay in memory, and how many decisions and headers they may have together.
const KEPT_BLOCKS: (usize, usize) = (256, 16_384);

/// The blocks that were searched last, newest first. They have only their decisions and requests. Decoding one
/// costs hundreds of times as much as one more proof from it.
#[derive(Default)]
pub struct Searched(VecDeque<Arc<Block>>);

impl Searched {
    /// Those whose decisions have some of these numbers.
    pub fn within(&self, numbers: &Range<u64>) -> Vec<Arc<Block>> {
        self.0.iter().filter(|it| numbers.contains(&it.contents.numbers().start)).cloned().collect()
    }

    /// The newest stays, however large it is. Returns those that make room, to be freed without the lock.
    fn add(&mut self, blocks: &[Arc<Block>]) -> VecDeque<Arc<Block>> {
        blocks.iter().for_each(|block| self.0.push_front(block.clone()));
        let mut weight = 0;
        let fitting = self.0.iter().take(KEPT_BLOCKS.0).take_while(|block| {
            weight += block.weight();
            weight <= KEPT_BLOCKS.1
        });
        self.0.split_off(fitting.count().max(1).min(self.0.len()))
    }
}

/// A segment from the store, whose word that it has no more of the ids has not been proved.
pub struct Miss {
    pub summary: Summary,
    pub segment: Segment,
}

impl History {
    /// The true blocks of a segment that seem to have any of these ids, which are in order of id. Without a
    /// [`Miss`], no other block has any. It is `None` if the segment is out of reach, or spoiled.
    pub(super) async fn search(
        &self,
        summary: &Summary,
        keys: &[RequestKey],
        reach: Reach,
    ) -> Option<(Vec<Arc<Block>>, Option<Miss>)> {
        let number = summary.last_segment();
        let file = self.holdings().file(number);
        let (blocks, miss) = match async { self.read_file(file?).await }.await {
            Some(own) => {
                let found = own.outline(self.network()).and_then(|it| it.search(keys));
                (found.ok()?.into_iter().map(Block::new).collect(), None)
            }
            None if reach == Reach::Store => {
                let read = self.get(number).await.and_then(|segment| {
                    let found = self.search_stored(summary, &segment, keys);
                    let blocks = found.map_err(|flaw| ArchiveError::Spoiled(number, flaw))?;
                    Ok((blocks, Some(Miss { summary: summary.clone(), segment })))
                });
                read.inspect_err(|error| self.lose_if_archived(number, error)).ok()?
            }
            None => return None,
        };
        let evicted = self.0.caches.lock().searched.add(&blocks);
        drop(evicted);
        Some((blocks, miss))
    }

    /// Returns whether a search has truly missed nothing, and then keeps the segment's roster.
    pub(super) fn confirm(&self, Miss { summary, segment }: &Miss) -> bool {
        let number = summary.last_segment();
        let proved = segment.outline(self.network()).and_then(|outline| outline.prove_ids());
        match proved.map(|keys| Roster::of(&keys)) {
            Ok(roster) => self.0.caches.lock().rosters.insert(number, roster),
            Err(flaw) => {
                self.lose_if_archived(number, &ArchiveError::Spoiled(number, flaw));
                return false;
            }
        }
        true
    }

    /// Checks all that a client will, since it would take this replica for a liar.
    fn search_stored(
        &self,
        summary: &Summary,
        segment: &Segment,
        keys: &[RequestKey],
    ) -> Result<Vec<Arc<Block>>, Flaw> {
        let (outline, mut batch) = (segment.outline(self.network())?, SignatureBatch::default());
        outline.check(summary, &mut batch)?;
        let blocks = Vec::from_iter(outline.search(keys)?.into_iter().map(Block::new));
        for block in &blocks {
            let BlockDecisions { finality, decisions, requests, .. } = &block.contents;
            // A request's digest was worked out from its body, so the root proves each that is there.
            let then = self.network().at(finality.header().epoch())?;
            let is_own = |it: &&Decision| then.shard_of(it.key.submitter) == Some(self.shard());
            if block.tree().root() != finality.header().decisions
                || decisions.iter().filter(is_own).count() != requests.len()
            {
                return Err(ProofError::Path.into());
            }
            finality.check_chain()?;
            finality.certified.check(self.network(), self.shard(), &mut batch)?;
        }
        if batch.verify(&mut self.rng()) { Ok(blocks) } else { Err(ProofError::Signature.into()) }
    }
}
