//! Which replicas are harmed, and when, drawn from a seed.

use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use super::{Harm, REPLICAS, TOLERATED};
use crate::puppet::Cast;

const CHURN_PERIOD_US: u64 = 250_000;
const CHURN_ABSENCE_US: u64 = 2_000_000;
const OUTAGE_US: u64 = 20_000_000;
const AMNESIA_PERIOD_US: u64 = 4_000_000;

/// How often each shard has a replica restarted under its colluders' eyes.
const RESTART_PERIOD_US: u64 = 8_000_000;

/// How long a replica stays down after a blackout, or to have its disk damaged.
const REPAIR_US: u64 = 1_000_000;

/// How often mayhem strikes one shard of a small network, and the longest that a strike lasts.
const MAYHEM_PERIOD_US: u64 = 3_000_000;
const MAYHEM_LONGEST_US: u64 = 4_000_000;

/// A schedule of faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Faults {
    /// Four times a second some shard's leader, or the next one, is paused or (one time in four)
    /// killed, and is back 2 s later. At most two per shard are out.
    LeaderChurn,
    /// Two replicas of every shard are killed a third of the way in, and stay down.
    TwoDown,
    /// Two replicas of every shard lie throughout.
    Liars,
    /// Three replicas of one shard are paused for 20 s, a third of the way in.
    ShardOutage,
    /// Every replica is killed a third of the way in, and started again a second later, as after a reboot.
    Blackout,
    /// One replica per shard at a time comes back with an empty, an old or a corrupted disk.
    Amnesia,
    /// Two replicas of every shard follow one strategy together, aimed at the tail, and change it
    /// every few seconds.
    Colluders,
    /// The same, while one correct replica per shard at a time is killed and restarted with its disk
    /// intact. Nothing is excused for that: every transfer still has 10 s.
    ColludersAndRestarts,
    /// The same, but the colluders aim at the pacemaker, and keep each strategy up for a minute.
    Campaign,
    /// One replica of every shard goes silent a third of the way in, with its connections open, as
    /// when a site is lost. Another lies throughout.
    SiteAndOne,
    /// While leaders fail as in leader-churn, all seven replicas of up to four shards are replaced in turn. Two
    /// cooperatives join, are issued money, pay each other and change their keys.
    Amendments,
    /// A random mix of all these, with one-way and two-way partitions. At most two replicas of a
    /// shard lie or have a damaged disk, but more may be down or cut off for a while.
    Mayhem,
}

/// Whom a strike is aimed at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// The replica with this index.
    Replica(u8),
    /// The leader of the view this far past the present one, or the first after it that is not out.
    /// If the shard has no room for the strike, the next shard that has takes its place.
    Leader {
        /// 0 for the present leader.
        views_ahead: u64,
    },
}

/// One planned fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Strike {
    /// When, from the start of the run.
    pub at_us: u64,
    /// Where.
    pub shard: u16,
    /// At whom.
    pub target: Target,
    /// What is done.
    pub harm: Harm,
    /// How much later the replica is resumed or started again, if it is.
    pub back_after_us: Option<u64>,
    /// The most replicas of the shard that may be out once it is done. Otherwise it is left undone.
    pub most_out: usize,
    /// Whether a replica that is killed also loses its marker, as it does when its machine reboots.
    pub reboots: bool,
}

impl Faults {
    /// The strikes of a run, in order.
    pub fn schedule(self, shards: u16, duration_us: u64, seed: u64) -> Vec<Strike> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // The workload draws from stream 0 of the same seed.
        rng.set_stream(1);
        let mut draw = Draw { rng, shards, strikes: Vec::new() };
        let every = |period_us: u64| (0..duration_us).step_by(period_us as usize);
        let third_us = duration_us / 3;
        match self {
            Self::LeaderChurn | Self::Amendments => {
                every(CHURN_PERIOD_US).for_each(|at_us| draw.churn(at_us))
            }
            Self::TwoDown => (0..shards)
                .for_each(|shard| draw.group(third_us, shard, TOLERATED, Harm::Kill, None)),
            Self::Liars | Self::Colluders => {}
            Self::ColludersAndRestarts | Self::Campaign => {
                let liars = self.liars(shards, seed);
                (0..shards).for_each(|shard| draw.restarts(shard, duration_us, &liars));
            }
            Self::SiteAndOne => draw.site(third_us, duration_us, &self.liars(shards, seed)),
            Self::ShardOutage => draw.outage(third_us, OUTAGE_US),
            Self::Blackout => draw.blackout(third_us),
            Self::Amnesia => (0..shards).for_each(|shard| draw.amnesia(shard, duration_us)),
            Self::Mayhem => draw.mayhem(duration_us),
        }
        draw.strikes.sort_by_key(|strike| strike.at_us);
        draw.strikes
    }
}

struct Draw {
    rng: ChaCha8Rng,
    shards: u16,
    strikes: Vec<Strike>,
}

impl Draw {
    fn shard(&mut self) -> u16 {
        self.rng.random_range(0..self.shards)
    }

    fn churn(&mut self, at_us: u64) {
        let strike = Strike {
            at_us,
            shard: self.shard(),
            target: Target::Leader { views_ahead: self.rng.random_range(0..2) },
            harm: if self.rng.random_ratio(1, 4) { Harm::Kill } else { Harm::Pause },
            back_after_us: Some(CHURN_ABSENCE_US),
            most_out: TOLERATED,
            reboots: false,
        };
        self.strikes.push(strike);
    }

    /// Strikes `count` replicas of a shard at once, and keeps its quorum if they alone would.
    fn group(&mut self, at_us: u64, shard: u16, count: usize, harm: Harm, back_us: Option<u64>) {
        let mut indexes = Vec::from_iter(0..REPLICAS);
        indexes.shuffle(&mut self.rng);
        let most_out = if count <= TOLERATED { TOLERATED } else { REPLICAS.into() };
        self.strikes.extend(indexes.into_iter().take(count).map(|index| {
            let target = Target::Replica(index);
            Strike { at_us, shard, target, harm, back_after_us: back_us, most_out, reboots: false }
        }));
    }

    fn outage(&mut self, at_us: u64, length_us: u64) {
        let shard = self.shard();
        self.group(at_us, shard, TOLERATED + 1, Harm::Pause, Some(length_us));
    }

    fn blackout(&mut self, at_us: u64) {
        let first = self.strikes.len();
        for shard in 0..self.shards {
            self.group(at_us, shard, REPLICAS.into(), Harm::Kill, Some(REPAIR_US));
        }
        self.strikes[first..].iter_mut().for_each(|strike| strike.reboots = true);
    }

    /// Goes round the kinds of damage, so that a short run has them all.
    fn amnesia(&mut self, shard: u16, duration_us: u64) {
        let first_us = self.rng.random_range(AMNESIA_PERIOD_US / 4..AMNESIA_PERIOD_US / 2);
        let harms = Harm::TO_DISKS.into_iter().cycle().skip(self.rng.random_range(0..4));
        for (at_us, harm) in (first_us..duration_us).step_by(AMNESIA_PERIOD_US as usize).zip(harms)
        {
            let target = Target::Replica(self.rng.random_range(0..REPLICAS));
            let back_after_us = Some(REPAIR_US);
            self.strikes.push(Strike {
                at_us,
                shard,
                target,
                harm,
                back_after_us,
                most_out: 1,
                reboots: false,
            });
        }
    }

    fn correct(&mut self, shard: u16, liars: &Cast) -> Target {
        let correct = Vec::from_iter((0..REPLICAS).filter(|&i| !liars.contains_key(&(shard, i))));
        Target::Replica(*correct.choose(&mut self.rng).expect("five are correct"))
    }

    /// Pauses a correct replica of every shard until the load has ended.
    fn site(&mut self, at_us: u64, duration_us: u64, liars: &Cast) {
        for shard in 0..self.shards {
            let (target, harm) = (self.correct(shard, liars), Harm::Pause);
            let (back_after_us, most_out) = (Some(duration_us - at_us), TOLERATED);
            let reboots = false;
            self.strikes.push(Strike {
                at_us,
                shard,
                target,
                harm,
                back_after_us,
                most_out,
                reboots,
            });
        }
    }

    /// With two liars, each restart takes the last correct replica that a quorum needs.
    fn restarts(&mut self, shard: u16, duration_us: u64, liars: &Cast) {
        let first_us = self.rng.random_range(0..RESTART_PERIOD_US);
        for at_us in (first_us..duration_us).step_by(RESTART_PERIOD_US as usize) {
            let target = self.correct(shard, liars);
            self.strikes.push(Strike {
                at_us,
                shard,
                target,
                harm: Harm::Restart,
                back_after_us: Some(0),
                most_out: TOLERATED + 1,
                reboots: false,
            });
        }
    }

    /// One blackout, and each of the other harms in a shuffled turn. A damaged disk is a fault, as a
    /// liar is, so it waits for room. A crash or a cut need not.
    fn mayhem(&mut self, duration_us: u64) {
        let blackout_us = self.rng.random_range(0..=duration_us);
        self.blackout(blackout_us);
        let period_us = MAYHEM_PERIOD_US / u64::from(self.shards.min(16));
        let mut deck = Vec::new();
        for at_us in (0..duration_us).step_by(period_us as usize) {
            if deck.is_empty() {
                deck.extend([Harm::Pause, Harm::Kill, Harm::Cut, Harm::Mute, Harm::Deafen]);
                deck.extend(Harm::TO_DISKS);
                deck.shuffle(&mut self.rng);
            }
            let (shard, harm) = (self.shard(), deck.pop().expect("it was filled"));
            let most = if Harm::TO_DISKS.contains(&harm) { 1 } else { REPLICAS.into() };
            let count = self.rng.random_range(1..=most).min(self.rng.random_range(1..=most));
            let length_us = self.rng.random_range(REPAIR_US / 2..MAYHEM_LONGEST_US);
            self.group(at_us, shard, count, harm, Some(length_us));
            self.churn(at_us + period_us / 2);
        }
    }
}
