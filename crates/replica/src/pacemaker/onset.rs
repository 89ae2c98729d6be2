//! The onset of a load, when the blocks that have been timed say nothing about the next.
//!
//! An idle shard's blocks take a few ms, and so it waits little for a leader. A load that comes at once makes
//! correct leaders late before any of its blocks has been timed. With two liars on the bench, two such lost views
//! cost the [pulse](super::plain), and the liars then get their turns back.

use tallyport_protocol::REPLICAS;

use super::reputation::usual;

/// A block begins an onset if it has this weight, and so many times the usual.
const HEAVY: u32 = 128;
const JUMP: u32 = 8;

/// An onset lasts for so many final blocks. A machine takes about a second to fill up, and a rotation shows that.
const BLOCKS: usize = 2 * REPLICAS;

#[derive(Debug, Default)]
pub(super) struct Onset {
    /// The weight of each leader's latest final block.
    weights: [u32; REPLICAS],
    blocks_left: usize,
}

impl Onset {
    pub fn is_on(&self) -> bool {
        self.blocks_left > 0
    }

    /// Notes a block that need not be final. None draws out an onset that is under way.
    pub fn saw(&mut self, weight: u32) {
        if !self.is_on() && weight >= HEAVY.max(usual(self.weights).saturating_mul(JUMP)) {
            self.blocks_left = BLOCKS;
        }
    }

    pub fn saw_final(&mut self, leader: u8, weight: u32) {
        self.saw(weight);
        self.weights[usize::from(leader)] = weight;
        self.blocks_left = self.blocks_left.saturating_sub(1);
    }
}
