//! The bench: the two leaders, or fewer, that best explain the shard's bad turns.
//!
//! A liar can spoil its own turn, or that of a leader who builds on its block. So each bad turn counts against that
//! pair, of which one is faulty while the network is timely. The *suspects* are the two leaders that cover the most blame.
//! If a correct leader has a liar's place, the liar's next bad turns are in pairs that are not covered, and so the suspects change.
//!
//! A suspect is benched once it explains enough. That bar rises with the blame that no two leaders cover,
//! so a busy machine, whose bad turns fall on all alike, benches nobody.
//!
//! A leader sits out one *spell*, which is a minute by default, unless a worse one needs its place. Blame only halves in a minute, so one that comes
//! back and wastes another turn sits out again.

use std::time::Duration;

use itertools::{Itertools, iproduct};
use tallyport_protocol::{FAULTS, REPLICAS};

/// The share of a turn's blame that the leader of its parent explains. With two thirds, two liars in a row can frame others for ever.
const PARENTS_SHARE: f32 = 0.8;

/// The blame that a suspect must explain, and how many times the uncovered blame is added to that.
pub(super) const BAR: f32 = 1.0;
const PER_UNCOVERED: f32 = 1.25;

/// Blame halves in this time, however short a spell is. It must outlast several slow rotations.
const HALF_LIFE: Duration = Duration::from_secs(60);

/// A bad turn.
#[derive(Clone, Copy, Debug)]
pub(super) struct Charge {
    pub leader: u8,
    pub parents_leader: u8,
    pub blame: f32,
}

pub(super) struct Bench {
    spell: Duration,
    /// By a bad turn's leader, and then by the leader of its parent.
    blame: [[f32; REPLICAS]; REPLICAS],
    faded_at: Option<Duration>,
    /// The worst first, each with the end of its spell.
    seated: Vec<(u8, Duration)>,
}

impl Bench {
    pub fn new(spell: Duration) -> Self {
        let (blame, faded_at, seated) = Default::default();
        Self { spell, blame, faded_at, seated }
    }

    /// Who sits out, the worst first.
    pub fn leaders(&self) -> impl Iterator<Item = u8> {
        self.seated.iter().map(|&(leader, _)| leader)
    }

    /// Gives a leader so much blame that its next bad turn benches it.
    pub fn suspect(&mut self, leader: u8) {
        self.blame[usize::from(leader)][usize::from(leader)] += 1.5 * BAR;
    }

    pub fn forgive(&mut self, leader: u8) {
        self.blame[usize::from(leader)] = Default::default();
        self.blame.iter_mut().for_each(|row| row[usize::from(leader)] = 0.0);
        self.seated.retain(|&(seated, _)| seated != leader);
    }

    /// Ends the spells that are over, and counts these turns. Only a leader that they name can be benched for them.
    pub fn review(&mut self, charges: &[Charge], now: Duration) {
        self.seated.retain(|&(_, until)| now < until);
        let faded_at = *self.faded_at.get_or_insert(now);
        if charges.is_empty() || self.spell.is_zero() {
            return;
        }
        let kept = (-(now - faded_at).div_duration_f32(HALF_LIFE)).exp2();
        self.blame.as_flattened_mut().iter_mut().for_each(|blame| *blame *= kept);
        self.faded_at = Some(now);
        for it in charges {
            self.blame[usize::from(it.leader)][usize::from(it.parents_leader)] += it.blame;
        }

        let pairs = || (0..REPLICAS as u8).array_combinations();
        let uncovered =
            pairs().map(|pair| self.cover(pair, PARENTS_SHARE).1).fold(f32::MAX, f32::min);
        let bar = BAR + PER_UNCOVERED * uncovered;
        let seat = |leader: u8| self.seated.iter().find(|it| it.0 == leader).copied();
        // A change upsets every sender's aim, so a place is not given up for less than the bar.
        let worth = |pair: &[(u8, f32); FAULTS]| {
            pair.iter().map(|&(it, blame)| blame + seat(it).map_or(0.0, |_| bar)).sum::<f32>()
        };
        let covers = pairs().map(|pair| self.cover(pair, PARENTS_SHARE).0);
        let best = covers.max_by(|a, b| worth(a).total_cmp(&worth(b))).expect("there are pairs");
        // Most bad turns are their own leader's doing, so it takes more to bench a parent's.
        let mut suspects = self.cover(best.map(|it| it.0), PARENTS_SHARE / 2.0).0;
        suspects.sort_by(|a, b| b.1.total_cmp(&a.1));
        let seated = suspects.into_iter().filter_map(|(leader, blame)| {
            let is_named =
                charges.iter().any(|it| [it.leader, it.parents_leader].contains(&leader));
            seat(leader).or_else(|| {
                (is_named && blame >= bar).then(|| {
                    tracing::info!(leader, "a leader wastes its turns, and will sit them out");
                    (leader, now + self.spell)
                })
            })
        });
        self.seated = seated.collect();
    }

    /// How much blame each of these leaders explains, and how much neither does.
    fn cover(&self, leaders: [u8; FAULTS], parents_share: f32) -> ([(u8, f32); FAULTS], f32) {
        let (mut explained, mut uncovered) = (leaders.map(|it| (it, 0.0)), 0.0);
        let place = |index| leaders.iter().position(|&it| usize::from(it) == index);
        for (own, parent) in iproduct!(0..REPLICAS, 0..REPLICAS) {
            let blame = self.blame[own][parent];
            match (place(own), place(parent)) {
                (Some(place), _) => explained[place].1 += blame,
                (None, Some(place)) => explained[place].1 += blame * parents_share,
                (None, None) => uncovered += blame,
            }
        }
        (explained, uncovered)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const SPELL: Duration = Duration::from_secs(60);

    fn waste(leader: u8, parents_leader: u8) -> Charge {
        Charge { leader, parents_leader, blame: 0.7 }
    }

    fn seated(bench: &Bench) -> Vec<u8> {
        bench.leaders().sorted().collect()
    }

    #[test]
    fn two_liars_in_a_row_are_benched_and_not_the_leader_before_them() {
        let mut bench = Bench::new(SPELL);
        for expected in [&[][..], &[2, 3]] {
            bench.review(&[waste(2, 1), waste(3, 1)], Duration::ZERO);
            assert_eq!(seated(&bench), expected);
        }
    }

    #[test]
    fn a_spell_ends_whatever_the_blame_and_one_more_waste_begins_another() {
        let mut bench = Bench::new(SPELL);
        (0..100).for_each(|_| bench.review(&[waste(2, 1)], Duration::ZERO));
        bench.review(&[waste(5, 4)], SPELL);
        assert!(seated(&bench).is_empty());
        bench.review(&[waste(2, 1)], SPELL);
        assert_eq!(seated(&bench), [2]);
    }

    /// Each liar's own turns are good, and it spoils that of the next correct leader who is not benched.
    #[test]
    fn liars_that_frame_correct_leaders_end_on_the_bench_themselves() {
        for liars in (0..REPLICAS as u8).array_combinations::<2>() {
            let (mut bench, mut framed) = (Bench::new(SPELL), 0);
            for liar in liars.into_iter().cycle().take(200) {
                let out = seated(&bench);
                let mut next = (liar + 1..).map(|it| it % REPLICAS as u8);
                let victim = next.find(|it| !out.contains(it)).unwrap();
                if !out.contains(&liar) && !liars.contains(&victim) {
                    bench.review(&[waste(victim, liar)], Duration::ZERO);
                    framed += 1;
                }
            }
            assert!(framed <= 12, "{liars:?} framed {framed}, and {:?} sit out", seated(&bench));
        }
    }

    #[test]
    fn bad_turns_that_fall_on_all_alike_soon_bench_nobody() {
        let (mut bench, mut rng) = (Bench::new(SPELL), StdRng::seed_from_u64(0));
        for second in 0..1_200 {
            let leader = rng.random_range(0..REPLICAS as u8);
            let charge = waste(leader, (leader + 6) % REPLICAS as u8);
            bench.review(&[charge], Duration::from_secs(second));
            assert!(second < 120 || seated(&bench).is_empty(), "after {second} s");
        }
    }
}
