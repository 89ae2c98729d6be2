//! Seeds in which two colluders of every shard keep up a [lasting strategy](Strategy::lasting).
//!
//! Such a strategy needs the shard's history on its side: a bad reputation, a header that calls leaders absent, waits that
//! have grown. So now and then one correct replica is out. Nothing else goes wrong, and in between the 10 s must hold.

use std::{num::NonZero, time::Duration};

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tallyport_protocol::REPLICAS;

use super::{
    hosts::Hosts,
    scenario::{Machine, Role, Scenario, millis, pick},
    storm::{Episode, Fault, Storm},
    wire::{Effect, Weather},
};
use crate::liars::{Plot, Strategy};

/// What the colluders of every seed keep up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Campaign {
    /// For how long correct replicas come and go.
    pub seconds: NonZero<u64>,
    /// What each seed chooses from. If there are none, all that last.
    pub strategies: Vec<Strategy>,
}

impl Campaign {
    pub(super) fn length(&self) -> Duration {
        Duration::from_secs(self.seconds.get())
    }

    /// Gives each shard two colluders and five sound replicas, and returns the plot.
    pub(super) fn enlist(&self, machines: &mut [Machine], rng: &mut ChaCha8Rng) -> Plot {
        for shard in machines.chunks_mut(REPLICAS) {
            // Three places apart, each has the fewest leaders to spoil.
            let (first, gap) = (rng.random_range(0..REPLICAS), pick(rng, [1, 2, 3, 3]));
            for Machine { role, limits, .. } in &mut *shard {
                // A short log would keep the disks busy, and so slow the views down.
                (limits.log_segment_bytes, limits.snapshot_interval_bytes) = (1 << 20, 4 << 20);
                *role = Role::Sound;
            }
            for index in [first, (first + gap) % REPLICAS] {
                shard[index].role = Role::Liar;
            }
        }
        let mut strategies =
            if self.strategies.is_empty() { Strategy::lasting() } else { self.strategies.clone() };
        if rng.random_ratio(3, 4) {
            strategies = Vec::from_iter(strategies.choose(rng).copied());
        }
        Plot::campaign(strategies)
    }
}

/// One correct replica of each shard at a time is out, and then all are well for longer than the promise.
pub(super) fn absences(scenario: &Scenario, rng: &mut ChaCha8Rng) -> Storm {
    let (mut storm, mut start) = (Storm::default(), millis(rng, 1_000..3_000));
    while start < scenario.calm {
        let longest_ms = pick(rng, [4_000, 12_000, scenario.calm.as_millis() as u64 / 2 + 4_000]);
        let during = start..scenario.calm.min(start + millis(rng, longest_ms / 2..longest_ms));
        for shard in scenario.network.shards() {
            let sound = scenario.hosts(|it| it.id.shard == shard && it.role == Role::Sound);
            let hosts = Hosts::one(sound.iter().choose(rng).expect("five are sound"));
            let faults = [Some(Fault::Kill), Some(Fault::PowerCut), Some(Fault::Pause), None];
            match pick(rng, faults) {
                Some(fault) => {
                    storm.episodes.push(Episode { during: during.clone(), hosts, fault })
                }
                None => {
                    storm.weather.extend([(hosts, !hosts), (!hosts, hosts)].map(|(from, to)| {
                        Weather { during: during.clone(), from, to, effect: Effect::Loss(1.0) }
                    }))
                }
            }
        }
        start = during.end + millis(rng, 15_000..40_000);
    }
    storm
}
