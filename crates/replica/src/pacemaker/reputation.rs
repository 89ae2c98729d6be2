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
//! All of this is advice: no more than f leaders are on the *bench*, and none is for good. Trouble does not empty it.

use std::{cmp::Reverse, mem, time::Duration};

use tallyport_protocol::{FAULTS, Header, QUORUM, REPLICAS, Timing, leaders};

/// What a wasted turn adds to its leader's score, and what a poor one does. A good one takes 1 off.
const WASTE: u8 = 3;
const POOR: u8 = 2;

/// The score from which a leader sits out. One wasted turn reaches it only if its leader was there, and at most f leaders fail.
const BAD: u8 = WASTE + 1;

const WORST: u8 = 4 * WASTE;

/// A leader with a bad score gets its turn in one of this many rotations. That doubles with each turn that it
/// then wastes, up to the [`WORST`] score, until it has a good one.
const ROTATIONS: u64 = leaders::MAX_BENCHED_ROTATIONS >> ((WORST - BAD) / WASTE);

/// A shard whose blocks are usually lighter than this counts as idle.
const BUSY_WEIGHT: u32 = 32;

pub(super) struct Reputation {
    interval: Duration,
    scores: [u8; REPLICAS],
    /// The latest view in which each leader is known to have a final block.
    led: [u64; REPLICAS],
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
        let (scores, led, passed_over, turns, previous) = Default::default();
        Self { interval, scores, led, passed_over, turns, previous }
    }

    pub fn retime(&mut self, timing: &Timing) {
        self.interval = Self::new(timing).interval;
    }

    /// Takes who was absent before this process began. One wasted turn benches those, even if a third leader fails too.
    pub fn recall(&mut self, absent: u8) {
        let were_absent = (0..REPLICAS).filter(|index| absent & (1 << index) != 0);
        if absent.count_ones() as usize <= FAULTS {
            were_absent.for_each(|index| self.scores[index] = BAD - WASTE);
        }
    }

    pub fn forgive(&mut self, leader: u8) {
        self.scores[usize::from(leader)] = 0;
    }

    pub fn pass_over(&mut self, leader: u8, view: u64) {
        self.passed_over[usize::from(leader)] = view;
    }

    /// Whether five leaders have final blocks within so many views, not counting the one before `view`.
    pub fn have_five_led(&self, views: u64, view: u64) -> bool {
        self.led.iter().filter(|&&led| led + views + 1 >= view).count() >= QUORUM
    }

    /// Whether five leaders have lately led, and so few have lost turns that the replicas' benches are likely the same.
    pub fn is_bench_proven(&self, view: u64) -> bool {
        let blamed = self.scores.iter().filter(|&&score| score >= POOR).count();
        self.have_five_led(2 * REPLICAS as u64, view) && blamed <= FAULTS + 1
    }

    /// Whether the turn that the leader of `view` had before it brought no final block.
    pub fn was_last_turn_lost(&self, leader: u8, view: u64) -> bool {
        self.led[usize::from(leader)] + (REPLICAS as u64) < view
    }

    /// Scores the leaders of a block that has just become final, and of the views since its parent's.
    /// While most leaders fail the fault is not theirs, and a leader that is gone is skipped anyway.
    pub fn score(
        &mut self,
        header: &Header,
        weight: u32,
        is_gone: impl Fn(u8) -> bool,
        now: Duration,
    ) {
        let leader = |view| usize::from(leaders::leader(header.shard, view));
        let failing = header.absent.count_ones() as usize;
        for view in (header.parent_view + 1..header.view).take(REPLICAS) {
            let points = match failing {
                _ if is_gone(leader(view) as u8) => POOR,
                ..=FAULTS => BAD,
                _ => WASTE,
            };
            if failing <= REPLICAS / 2 && self.passed_over[leader(view)] < view {
                self.blame(leader(view), points);
            }
        }
        // The first leaders to fail may only have been the first of many.
        for (score, sat_out) in self.scores.iter_mut().zip(self.passed_over) {
            let is_new = *score == BAD && sat_out + (REPLICAS as u64) < header.view;
            *score -= u8::from(is_new && failing > REPLICAS / 2);
        }
        // A header tells of each leader's last turn, so a replica that has just started agrees with its peers.
        for view in (0..=header.view).rev().take(REPLICAS) {
            if header.absent & (1 << leader(view)) == 0 {
                self.led[leader(view)] = view;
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

    /// Whether the leader of `view` sits it out.
    pub fn is_benched(&self, leader: u8, view: u64) -> bool {
        let rank = |index: u8| (Reverse(self.scores[usize::from(index)]), index);
        let Some(excess) = self.scores[usize::from(leader)].checked_sub(BAD) else { return false };
        // Leaders get their chances in different rotations, so that two do not waste one together.
        let rotation = view / REPLICAS as u64 + 2 * u64::from(leader);
        !rotation.is_multiple_of(ROTATIONS << (excess / WASTE))
            && (0..REPLICAS as u8).filter(|&other| rank(other) < rank(leader)).count() < FAULTS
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
