//! Terms: the runs of a shard's views, each under one set of keys and one format.
//!
//! No two terms share a view, so a vote's view says whose keys count for it. A network's first term
//! begins at view 0. Nobody votes in a term's first view: the term's genesis counts as final in it.

use crate::{Directory, Header};

/// A term has 2^36 views, which is 136 years of blocks.
const VIEW_BITS: u32 = 36;

/// The first view of the term that begins `epoch`. In epoch 0 that is the one which follows format 1.
pub fn first_view(epoch: u32) -> u64 {
    (u64::from(epoch) + 1) << VIEW_BITS
}

/// The epoch in which the term of `view` began.
pub fn epoch_of_view(view: u64) -> u32 {
    ((view >> VIEW_BITS) as u32).saturating_sub(1)
}

/// The first view of the term that `view` is in.
pub fn start_of(view: u64) -> u64 {
    view >> VIEW_BITS << VIEW_BITS
}

/// How far a final block is. A later term counts for more than any height, since a retired key and two liars can prolong its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// The first view of its term.
    pub term: u64,
    /// Its height.
    pub height: u64,
}

impl Rank {
    /// That of this block.
    pub fn of(header: &Header) -> Self {
        Self { term: start_of(header.view), height: header.height }
    }
}

/// [`Header::parent_view`] for a child of `parent` in `view`.
pub fn parent_view(parent: &Header, view: u64) -> u64 {
    parent.view.max(start_of(view))
}

/// The first view of the next term, if this block is the last of its own. Its children run under `next`.
pub fn after(block: &Header, next: &Directory) -> Option<u64> {
    is_over(block, next).then(|| first_view(next.epoch()))
}

/// Whether the term of this header has ended.
pub fn is_over(header: &Header, now: &Directory) -> bool {
    header.epoch() < now.term_epoch(header.shard)
}
