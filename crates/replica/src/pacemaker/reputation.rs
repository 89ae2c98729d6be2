//! Leader reputation: leaders that keep wasting their turns sit most of them out.
//!
//! A crashed leader is skipped because it is silent. A liar is not silent, and would cost time in every
//! rotation. So each replica keeps score from the final chain, and gives up at once on a leader whose
//! score is bad. The headers then call that leader absent, and clients and other shards send it nothing.
//!
//! | A turn is | If it has |
//! |---|---|
//! | Wasted | No block |
//! | Poor | A block with under an eighth of the usual work, or one that takes over 5/3 of the usual time |
//!
//! *Usual* is what the latest blocks of f + 1 leaders reach, so f liars cannot raise it. No turn is poor in a shard
//! that is idle or short of CPU, since its blocks differ by themselves.
//!
//! All of this is advice: no more than f are ever passed over, none is for good, and reputation is ignored
//! whenever the shard is not finalizing, or [has no pulse](super::plain).

use std::{cmp::Reverse, mem, time::Duration};

use tallyport_protocol::{FAULTS, Header, REPLICAS, Timing, leaders};

/// What a wasted turn adds to its leader's score, and what a poor one does. A good one takes 1 off.
const WASTE: u8 = 3;
const POOR: u8 = 2;

/// The score from which a leader sits out. One accident does not reach it.
const BAD: u8 = WASTE + 1;

const WORST: u8 = 4 * WASTE;

/// A leader with a bad score gets its turn in one of this many rotations. That doubles with each turn that it
/// then wastes, up to the [`WORST`] score, until it has a good one.
const ROTATIONS: u64 = 32;

/// A shard whose blocks are usually lighter than this counts as idle.
const BUSY_WEIGHT: u32 = 32;

pub(super) struct Reputation {
    interval: Duration,
    scores: [u8; REPLICAS],
    /// The latest view in which we gave each leader no chance, which is not held against it.
    passed_over: [u64; REPLICAS],
    /// Each leader's latest block.
    turns: [Turn; REPLICAS],
    /// When the latest block became final here, and whom it calls absent.
    previous: (Duration, u8),
}

#[derive(Clone, Copy, Default)]
struct Turn {
    weight: u32,
    /// From its parent's becoming final to its own.
    took: Duration,
}

impl Reputation {
    pub fn new(timing: &Timing) -> Self {
        let interval = Duration::from_millis(timing.block_interval_ms.into());
        let (scores, passed_over, turns, previous) = Default::default();
        Self { interval, scores, passed_over, turns, previous }
    }

    pub fn pass_over(&mut self, leader: u8, view: u64) {
        self.passed_over[usize::from(leader)] = view;
    }

    /// Scores the leaders of a block that has just become final, and of the views since its parent's.
    /// Without a pulse correct leaders fail too, so their turns are not held against them.
    pub fn score(&mut self, header: &Header, weight: u32, has_pulse: bool, now: Duration) {
        let leader = |view| usize::from(leaders::leader(header.shard, view));
        for view in (header.parent_view + 1..header.view).take(REPLICAS) {
            if has_pulse && self.passed_over[leader(view)] < view {
                self.blame(leader(view), WASTE);
            }
        }
        let (then, were_absent) = mem::replace(&mut self.previous, (now, header.absent));
        let (leader, turn) = (leader(header.view), Turn { weight, took: now - then });
        if self.is_poor(turn, header, were_absent) {
            self.blame(leader, POOR);
        } else {
            self.scores[leader] = self.scores[leader].min(2 * WASTE).saturating_sub(1);
        }
        self.turns[leader] = turn;
    }

    /// Whether the leader of `view` sits it out, if only the `seats` worst of `present` may.
    pub fn excludes(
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

    fn blame(&mut self, leader: usize, points: u8) {
        let score = &mut self.scores[leader];
        if mem::replace(score, WORST.min(*score + points)) < BAD && *score >= BAD {
            tracing::info!(leader, "a leader keeps wasting its turns, and will sit most out");
        }
    }

    fn is_poor(&self, turn: Turn, header: &Header, were_absent: u8) -> bool {
        let weight = usual(self.turns.map(|it| it.weight));
        let took = usual(self.turns.map(|it| it.took)).max(self.interval);
        // Nobody aimed at a leader that was absent, and one that follows a failure had to wait for it.
        let was_expected = were_absent & (1 << leaders::leader(header.shard, header.view)) == 0;
        let had_its_slot = header.absent & !were_absent == 0;
        let is_steady = weight >= BUSY_WEIGHT && took <= self.interval * 3 / 2;
        is_steady
            && ((was_expected && turn.weight < weight / 8)
                || (had_its_slot && turn.took > took * 5 / 3))
    }
}

/// The most that f + 1 leaders reach.
pub(super) fn usual<T: Ord + Copy>(mut figures: [T; REPLICAS]) -> T {
    *figures.select_nth_unstable(REPLICAS - 1 - FAULTS).1
}
