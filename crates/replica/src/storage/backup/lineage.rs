//! Telling the shard's own blocks from those of replicas that a retired key has misled.
//!
//! A later term outranks a false chain. Within one term nothing says which of two chains is true, so they can only be noticed.

use std::{collections::BTreeMap, iter::successors};

use tallyport_protocol::{Digest, Header, term::Rank};

/// The rank and the parent of each block that is proved to be final.
#[derive(Default)]
pub struct Lineage(BTreeMap<Digest, (Rank, Digest)>);

impl Lineage {
    /// Adds a block whose proof has been checked.
    pub fn add(&mut self, header: &Header) {
        self.0.insert(header.digest(), (Rank::of(header), header.parent));
    }

    /// The first height at which the term of `tip` is known to have two blocks.
    pub fn fork(&self, tip: &Header) -> Option<u64> {
        let term = Rank::of(tip).term;
        let blocks = self.0.iter().filter(|(_, (rank, _))| rank.term == term);
        let named = blocks.flat_map(|(&digest, &(Rank { height, .. }, parent))| {
            [(height, digest)].into_iter().chain(height.checked_sub(1).zip(Some(parent)))
        });
        let mut seen = BTreeMap::new();
        let rivals = named.filter(|&(height, it)| *seen.entry(height).or_insert(it) != it);
        rivals.map(|(height, _)| height).min()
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
        successors(Some(block.parent), |it| Some(self.0.get(it)?.1))
    }
}
