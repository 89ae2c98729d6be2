//! Telling the shard's own blocks from those of replicas that a retired key has misled.

use std::collections::BTreeMap;

use tallyport_protocol::{Digest, Header, term::Rank};

/// The parent of each block that some store proves.
#[derive(Default)]
pub(super) struct Lineage(BTreeMap<Digest, Digest>);

impl Lineage {
    pub fn add(&mut self, header: &Header) {
        self.0.insert(header.digest(), header.parent);
    }

    /// Returns the test of whether a block is of an earlier term than `latest`, and known not to lead to it.
    pub fn given_up_by(&self, latest: &Header) -> impl Fn(Rank, Digest) -> bool + use<> {
        let ancestors = std::iter::successors(Some(latest.parent), |it| self.0.get(it).copied());
        let (ancestors, latest) = (Vec::from_iter(ancestors), Rank::of(latest));
        move |block, digest| {
            let depth = latest.height.checked_sub(block.height.saturating_add(1));
            block.term < latest.term
                && depth.is_none_or(|it| ancestors.get(it as usize).is_some_and(|it| *it != digest))
        }
    }
}
