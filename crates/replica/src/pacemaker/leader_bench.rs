//! Leaders that keep wasting their turns sit most of them out.
//!
//! A crashed leader is skipped because it is silent. A liar is not silent, and would cost time in every
//! rotation. So each replica keeps score from the final chain, and gives up at once on a leader whose
//! score is bad. The headers then call that leader absent, and clients and other shards send it nothing.
//!
//! | A turn is | If |
//! |---|---|
//! | Wasted | It has no block |
//! | Poor | Its block has far less work than the others', or takes far longer, or is older when it is final |
//!
//! Blocks are judged only against those of f + 1 other leaders, so neither a slow machine nor f liars
//! can make a correct leader look poor. All of this is advice: no more than f are ever passed over, none is
//! for good, and the bench is ignored whenever the shard is not finalizing.

use std::{cmp::Reverse, mem};

use tallyport_protocol::{Block, FAULTS, Header, REPLICAS, leaders};

/// What a wasted turn adds to its leader's score, and what a poor one does. A good one takes 1 off.
const WASTE: u8 = 3;
const POOR: u8 = 2;

/// The score from which a leader sits out. One accident does not reach it.
const BAD: u8 = WASTE + 1;

const WORST: u8 = 4 * WASTE;

/// A leader on the bench gets its turn in one of this many rotations. That doubles with each turn that it
/// wastes there, up to the [`WORST`] score.
const ROTATIONS: u64 = 32;

/// Where blocks are usually lighter than this, a thin or a late one may only have had no work.
const BUSY_WEIGHT: u64 = 32;

#[derive(Default)]
pub(crate) struct Bench {
    scores: [u8; REPLICAS],
    /// The latest view in which we gave each leader no chance, which is not held against it.
    passed_over: [u64; REPLICAS],
    /// Each leader's latest block.
    turns: [Option<Turn>; REPLICAS],
    /// When the latest block became final here, and whom it calls absent.
    previous: (u64, u8),
}

/// What a block was like when it became final here.
#[derive(Clone, Copy)]
struct Turn {
    weight: u64,
    /// The time since its parent did.
    took_ms: u64,
    age_ms: u64,
}

impl Bench {
    pub fn pass_over(&mut self, leader: u8, view: u64) {
        self.passed_over[usize::from(leader)] = view;
    }

    /// Scores the leaders of a block that became final at this date, and of the views since its parent's.
    pub fn score(&mut self, Block { header, inputs }: &Block, now_ms: u64, interval_ms: u64) {
        let leader = |view| usize::from(leaders::leader(header.shard, view));
        for view in (header.parent_view + 1..header.view).take(REPLICAS) {
            if self.passed_over[leader(view)] < view {
                self.blame(leader(view), WASTE);
            }
        }
        let (then_ms, absent) = mem::replace(&mut self.previous, (now_ms, header.absent));
        let turn = Turn {
            weight: inputs.weight().into(),
            took_ms: now_ms.saturating_sub(then_ms),
            age_ms: now_ms.saturating_sub(header.time_ms),
        };
        let leader = leader(header.view);
        if self.is_poor(turn, header, absent, interval_ms) {
            self.blame(leader, POOR);
        } else {
            self.scores[leader] = self.scores[leader].saturating_sub(1);
        }
        self.turns[leader] = Some(turn);
    }

    fn blame(&mut self, leader: usize, points: u8) {
        let before = self.scores[leader];
        self.scores[leader] = WORST.min(before + points);
        if before < BAD && self.scores[leader] >= BAD {
            tracing::info!(leader, points, "a leader goes on the bench");
        }
    }

    fn is_poor(&self, turn: Turn, header: &Header, were_absent: u8, interval_ms: u64) -> bool {
        let usual = |measure: fn(&Turn) -> u64| {
            let mut all = Vec::from_iter(self.turns.iter().flatten().map(measure));
            all.sort_unstable();
            all.into_iter().nth_back(FAULTS).unwrap_or(0)
        };
        let (weight, took_ms) = (usual(|it| it.weight), usual(|it| it.took_ms).max(interval_ms));
        // Nobody aimed at a leader that was absent, and one that follows a failure had to wait for it.
        let was_expected = were_absent & (1 << leaders::leader(header.shard, header.view)) == 0;
        let had_its_slot = header.absent & !were_absent == 0;
        let late_ms = took_ms * 2 / 3;
        weight >= BUSY_WEIGHT
            && took_ms <= interval_ms * 3 / 2
            && ((was_expected && turn.weight < weight / 8)
                || (had_its_slot && turn.took_ms > took_ms + late_ms)
                || turn.age_ms > usual(|it| it.age_ms) + late_ms)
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
        let Some(excess) = self.scores[usize::from(leader)].checked_sub(BAD) else { return false };
        // Leaders get their chances in different rotations, so that two do not waste one together.
        let rotation = view / REPLICAS as u64 + 2 * u64::from(leader);
        !rotation.is_multiple_of(ROTATIONS << (excess / WASTE))
            && present.filter(|&other| rank(other) < rank(leader)).count() < seats
    }
}
