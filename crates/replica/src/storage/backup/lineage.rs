//! Telling the shard's own blocks from those of replicas that a retired key has misled.
//!
//! A later term outranks a false chain. Within one term nothing says which of two chains is true, so they can only be noticed.

use std::{cmp::Reverse, collections::BTreeMap, iter::successors};

use tallyport_protocol::{Digest, Header, term::Rank};

/// Each block that is proved to be final.
#[derive(Default)]
pub struct Lineage(BTreeMap<Digest, Block>);

struct Block {
    rank: Rank,
    parent: Digest,
    /// The shard's decisions by this block.
    decided: u64,
    /// The most that it can have had by the parent.
    most_before: u64,
}

impl Lineage {
    /// Adds a block whose proof has been checked.
    pub fn add(&mut self, header: &Header) {
        self.add_deciding(header, 0);
    }

    /// The same, for one that is known to have at least so many decisions of its own.
    pub fn add_deciding(&mut self, header: &Header, decisions: usize) {
        let &Header { parent, decided, .. } = header;
        let new = Block { rank: Rank::of(header), parent, decided, most_before: decided };
        let block = self.0.entry(header.digest()).or_insert(new);
        block.most_before = block.most_before.min(decided.saturating_sub(decisions as u64));
    }

    /// The first height at which the term of `tip` is known to have two blocks.
    /// Either both are named, or one has more decisions than a later block leaves room for.
    pub fn fork(&self, tip: &Header) -> Option<u64> {
        let term = Rank::of(tip).term;
        let mut blocks = Vec::from_iter(self.0.iter().filter(|(_, it)| it.rank.term == term));
        blocks.sort_unstable_by_key(|(_, it)| Reverse(it.rank));
        let (mut seen, mut room, mut first) = (BTreeMap::new(), u64::MAX, None::<u64>);
        for (&digest, block) in blocks {
            let height = block.rank.height;
            let named =
                [(height, digest)].into_iter().chain(height.checked_sub(1).zip(Some(block.parent)));
            let rivals = named.filter(|&(height, it)| *seen.entry(height).or_insert(it) != it);
            let crowded = (block.decided > room).then_some(height);
            first = rivals.map(|(height, _)| height).chain(crowded).chain(first).min();
            room = room.min(block.most_before);
        }
        first
    }

    /// Whether every block between these two is known, and they are one chain.
    pub fn links(&self, earlier: &Header, later: &Header) -> bool {
        let sought = earlier.digest();
        sought == later.digest() || self.ancestors(later).any(|it| it == sought)
    }

    /// Returns the test of whether a block is of an earlier term than `latest`, and known not to lead to it.
    pub(super) fn given_up_by(&self, latest: &Header) -> impl Fn(Rank, Digest) -> bool + use<> {
        let (ancestors, latest) = (Vec::from_iter(self.ancestors(latest)), Rank::of(latest));
        move |block, digest| {
            let depth = latest.height.checked_sub(block.height.saturating_add(1));
            block.term < latest.term
                && depth.is_none_or(|it| ancestors.get(it as usize).is_some_and(|it| *it != digest))
        }
    }

    fn ancestors(&self, block: &Header) -> impl Iterator<Item = Digest> {
        successors(Some(block.parent), |it| Some(self.0.get(it)?.parent))
    }
}
