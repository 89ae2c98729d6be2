//! Which replicas lie, and how, drawn from a seed.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::Role;
use crate::{
    faults::{Faults, REPLICAS, TOLERATED},
    liars::{Lie, Plot, Strategy},
};

/// The replicas that the lab plays itself, by shard and index.
pub type Cast = BTreeMap<(u16, u8), Role>;

impl Faults {
    /// The liars of a run. In every second shard two of them lead one after the other, and in every
    /// third one of them has a twin, unless they collude.
    pub fn liars(self, shards: u16, seed: u64) -> Cast {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // The workload and the strikes draw from streams 0 and 1.
        rng.set_stream(2);
        let mut cast = Cast::new();
        for shard in 0..shards {
            let count = match self {
                Self::Liars | Self::Colluders | Self::ColludersAndRestarts | Self::Campaign => {
                    TOLERATED
                }
                Self::SiteAndOne => 1,
                Self::Mayhem => rng.random_range(0..=TOLERATED),
                _ => 0,
            };
            let first = rng.random_range(0..REPLICAS);
            let gap = if shard % 2 == 0 { 1 } else { rng.random_range(2..REPLICAS - 1) };
            let pair = [first, (first + gap) % REPLICAS];
            for index in pair.into_iter().take(count) {
                if let Some(plot) = self.plot() {
                    let accomplices = pair.into_iter().filter(|&other| other != index).collect();
                    let plot = Plot { accomplices, ..plot };
                    cast.insert((shard, index), Role { plot, seed, ..Role::default() });
                    continue;
                }
                let mut twin_for = Vec::from_iter((0..REPLICAS).filter(|&peer| peer != index));
                twin_for.shuffle(&mut rng);
                twin_for.truncate(if shard % 3 == 0 && index == first { 3 } else { 0 });
                let lies = Vec::from_iter(Lie::draw(&mut rng));
                cast.insert((shard, index), Role { lies, seed, twin_for, ..Role::default() });
            }
        }
        cast
    }

    /// What its liars have agreed on, if they collude.
    fn plot(self) -> Option<Plot> {
        match self {
            Self::Colluders | Self::ColludersAndRestarts => {
                Some(Plot { strategies: Strategy::brief(), ..Plot::default() })
            }
            Self::Campaign => Some(Plot::campaign(Strategy::lasting())),
            _ => None,
        }
    }
}
