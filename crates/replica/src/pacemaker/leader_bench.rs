//! Leaders that keep wasting their views sit most of them out.
//!
//! A crashed leader is skipped because it is silent. A liar is not silent, and would cost a timeout
//! in every rotation. So each replica keeps score from the final chain, and gives up at once on a
//! leader whose score is bad. All of this is advice: no more than f are ever passed over, none is
//! for good, and the bench is ignored whenever the shard is not finalizing.

use std::cmp::Reverse;

use tallyport_protocol::{Header, REPLICAS, leaders};

/// What a wasted view adds to its leader's score. A final block takes 1 off.
const WASTE: u8 = 3;

/// The score from which a leader sits out. One accident does not reach it.
const BAD: u8 = WASTE + 1;

const WORST: u8 = 4 * WASTE;

/// A leader on the bench gets its turn in one of this many rotations.
const ROTATIONS: u64 = 16;

#[derive(Default)]
pub(crate) struct Bench {
    scores: [u8; REPLICAS],
    /// The latest view in which we gave each leader no chance, which is not held against it.
    passed_over: [u64; REPLICAS],
}

impl Bench {
    pub fn pass_over(&mut self, leader: u8, view: u64) {
        self.passed_over[usize::from(leader)] = view;
    }

    /// Scores the leaders of a final block's view, and of those since its parent's.
    pub fn score(&mut self, header: &Header) {
        let leader = |view| usize::from(leaders::leader(header.shard, view));
        for view in (header.parent_view + 1..header.view).take(REPLICAS) {
            if self.passed_over[leader(view)] < view {
                self.scores[leader(view)] = WORST.min(self.scores[leader(view)] + WASTE);
            }
        }
        self.scores[leader(header.view)] = self.scores[leader(header.view)].saturating_sub(1);
    }

    /// Whether the leader of `view` sits it out, if only the `seats` worst of `present` may.
    pub fn holds(
        &self,
        leader: u8,
        view: u64,
        present: impl Iterator<Item = u8>,
        seats: usize,
    ) -> bool {
        let rank = |index: u8| (Reverse(self.scores[usize::from(index)]), index);
        // Leaders get their chances in different rotations, so that two do not waste one together.
        let has_chance = (view / REPLICAS as u64 + 2 * u64::from(leader)).is_multiple_of(ROTATIONS);
        self.scores[usize::from(leader)] >= BAD
            && !has_chance
            && present.filter(|&other| rank(other) < rank(leader)).count() < seats
    }
}
