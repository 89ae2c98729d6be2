//! The room for pending proposals: those that nobody has voted for.
//!
//! A liar can send one for each view that it will ever lead. All leaders share the room, and when
//! it is full the one who has the most in it loses its earliest. So liars crowd out only each other,
//! and what goes is fetched again if a quorum wants it.
//!
//! A proposal that is lost once its view is near may not be sent again. A view's time runs from its
//! proposal's arrival, so a liar that could have its own dropped, and repeat it, would keep its view open for ever.
//!
//! One for a far view leaves no trace when it goes, and a leader's proposal for its next turn goes
//! last. So what a liar has sent does not cost it its turns for ever, once it is repaired.

use std::{collections::BTreeMap, iter::zip};

use tallyport_protocol::{Batch, Evidence, Inputs, REPLICAS, ShardId, SliceProof, leaders};

/// The memory of them all.
pub(crate) const BYTES: usize = 32 << 20;

/// How many one leader may have.
const BLOCKS_PER_LEADER: usize = 32;

#[derive(Default)]
pub(super) struct PendingProposals {
    /// Each leader's proposals: their views and their memory.
    held: [BTreeMap<u64, usize>; REPLICAS],
    /// The latest view whose proposal each leader has lost, other than for a far view.
    lost: [u64; REPLICAS],
}

impl PendingProposals {
    /// Whether this view is later than any whose proposal its leader has lost.
    pub fn admits(&self, shard: ShardId, view: u64) -> bool {
        view > self.lost[usize::from(leaders::leader(shard, view))]
    }

    /// Forgets the views whose proposals have been voted for, or are gone.
    pub fn retain(&mut self, waits: impl Fn(u64) -> bool) {
        self.held.iter_mut().for_each(|proposals| proposals.retain(|&view, _| waits(view)));
    }

    pub fn insert(&mut self, shard: ShardId, view: u64, bytes: usize) {
        self.held[usize::from(leaders::leader(shard, view))].insert(view, bytes);
    }

    /// The view of a proposal that must go, if any must.
    pub fn evict(&mut self, present_view: u64) -> Option<u64> {
        let near = present_view..present_view + REPLICAS as u64;
        let bytes = |proposals: &BTreeMap<_, usize>| proposals.values().sum::<usize>();
        let is_full = self.held.iter().map(bytes).sum::<usize>() > BYTES;
        let mut leaders = zip(&mut self.held, &mut self.lost);
        let (proposals, lost) = if is_full {
            leaders.max_by_key(|(proposals, _)| bytes(proposals))
        } else {
            leaders.find(|(proposals, _)| proposals.len() > BLOCKS_PER_LEADER)
        }?;
        let view = *proposals.keys().min_by_key(|&view| near.contains(view))?;
        proposals.remove(&view);
        if view < near.end {
            *lost = view.max(*lost);
        }
        Some(view)
    }
}

/// About the memory of a proposal that came in a frame of this length. A short item takes many times
/// its encoding, so each counts for its place in its list as well.
pub(crate) fn footprint(inputs: &Inputs, proofs: &[Evidence], frame_bytes: usize) -> usize {
    let batches = inputs.deliveries.iter().flat_map(|delivery| &delivery.batches);
    frame_bytes
        + size_of_val(proofs)
        + proofs.iter().filter_map(Evidence::whole).count() * size_of::<SliceProof>()
        + size_of_val(&inputs.frames[..])
        + inputs.frames.iter().map(|frame| size_of_val(&frame.items[..])).sum::<usize>()
        + size_of_val(&inputs.previews[..])
        + size_of_val(&inputs.deliveries[..])
        + batches.map(|batch| size_of::<Batch>() + size_of_val(&batch.messages[..])).sum::<usize>()
}
