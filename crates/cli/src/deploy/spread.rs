//! Which machines each shard gets.
//!
//! No machine holds two replicas of a shard, and no site more than f. Within that, these aims count in
//! their order, and each is met as well as those before it allow:
//!
//! 1. No region holds more than f, if the machines allow that at all.
//! 2. Every shard is in as many sites as there can be.
//! 3. Every shard is spread as evenly over regions as it can be.
//! 4. Machines hold replicas in proportion to their cores.
//!
//! All shards want the same. So it is enough to decide how many replicas each machine [gets](Map::loads),
//! and then to deal those out like cards, which gives each shard an equal part of any site's or region's.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
    iter::repeat_n,
    num::NonZero,
};

use anyhow::{Result, ensure};
use icu_normalizer::ComposingNormalizerBorrowed;
use tallyport_protocol::{FAULTS, REPLICAS};

use super::Machine;

/// Replicas that lead one after the other are this far apart in the order of regions and sites. So they
/// share neither, unless it has four of them, and losing it does not cost two waits in a row.
const STRIDE: usize = 3;

/// What all the spellings of a site's or a region's name have in common.
pub fn folded(name: &str) -> String {
    let name = ComposingNormalizerBorrowed::new_nfkc().normalize(name);
    String::from_iter(name.split_whitespace()).trim_end_matches('.').to_uppercase().to_lowercase()
}

/// The machines, as a tree of regions and sites. Each is numbered as it is first listed.
pub struct Map<'a> {
    nodes: Vec<Node>,
    sites: Vec<Site<'a>>,
    /// The most replicas of a shard that a region may hold.
    region_limit: usize,
}

struct Node {
    site: usize,
    /// How many of its site are listed before it.
    rank: usize,
    cores: u64,
}

struct Site<'a> {
    /// As it is first spelt.
    name: &'a str,
    region: usize,
    machines: usize,
}

impl<'a> Map<'a> {
    /// Shards do not compete for machines, so if there is room for one there is room for all.
    pub fn of(machines: &'a [Machine]) -> Result<Self> {
        let (mut hosts, mut site_numbers, mut region_numbers) =
            (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
        let (mut nodes, mut sites) = (Vec::new(), Vec::new());
        let has_regions = machines.iter().any(|it| it.region.is_some());
        for Machine { host, site: name, region, cores } in machines {
            ensure!(!host.is_empty() && !name.is_empty(), "each machine needs a host and a site");
            ensure!(hosts.insert(host), "{host} is listed twice");
            ensure!(region.is_some() == has_regions, "{host} has no region, though others have");
            let region = number_of(&mut region_numbers, region.as_deref().unwrap_or_default());
            let site = number_of(&mut site_numbers, name);
            if site == sites.len() {
                sites.push(Site { name, region, machines: 0 });
            }
            ensure!(sites[site].region == region, "site {name} is in two regions");
            let cores = cores.map_or(1, NonZero::get).into();
            nodes.push(Node { site, rank: sites[site].machines, cores });
            sites[site].machines += 1;
        }
        let mut rooms = vec![0; region_numbers.len()];
        sites.iter().for_each(|site| rooms[site.region] += site.machines.min(FAULTS));
        let room = |limit: usize| rooms.iter().map(|&room| limit.min(room)).sum::<usize>();
        ensure!(
            room(REPLICAS) >= REPLICAS,
            "no placement is possible: a shard needs {REPLICAS} machines, at most {FAULTS} of them \
             in any one site, and these {} machines in {} sites give it only {}",
            machines.len(),
            sites.len(),
            room(REPLICAS)
        );
        let region_limit = if room(FAULTS) >= REPLICAS { FAULTS } else { REPLICAS };
        Ok(Self { nodes, sites, region_limit })
    }

    /// The one name of a machine's site.
    pub fn site_of(&self, machine: usize) -> &'a str {
        self.sites[self.nodes[machine].site].name
    }

    /// Each shard's machines, by their places in the list, in the order in which they will lead it.
    pub fn deal(&self, shards: usize) -> Vec<[usize; REPLICAS]> {
        let loads = self.loads(shards).into_iter().enumerate();
        let mut pack = Vec::from_iter(loads.flat_map(|(machine, load)| repeat_n(machine, load)));
        pack.sort_by_key(|&machine| {
            let site = self.nodes[machine].site;
            (self.sites[site].region, site)
        });
        let hand = |shard| std::array::from_fn(|it| pack[it * STRIDE % REPLICAS * shards + shard]);
        (0..shards).map(hand).collect()
    }

    /// Gives each replica in turn to the machine where it costs least. Costs only rise, and sites lie within
    /// regions, so no other choice ends better.
    fn loads(&self, shards: usize) -> Vec<usize> {
        let mut loads = vec![0; self.nodes.len()];
        let (mut in_site, mut in_region) = (vec![0; self.sites.len()], vec![0; self.sites.len()]);
        let mut offers = BinaryHeap::from_iter((0..loads.len()).map(|it| Reverse((None, it))));
        let mut left = shards * REPLICAS;
        while left > 0 {
            let Reverse((offered, machine)) = offers.pop().expect("there is room");
            let Node { site, rank, cores } = self.nodes[machine];
            let region = self.sites[site].region;
            // How many others of its shard the replica would find there.
            let beside = [loads[machine], in_site[site], in_region[region]].map(|it| it / shards);
            if beside[0] > 0 || beside[1] >= FAULTS || beside[2] >= self.region_limit {
                continue;
            }
            let burden = ((loads[machine] as u64 + 1) << 32) / cores;
            let cost = Some((beside[1], beside[2], burden, rank));
            if cost == offered {
                loads[machine] += 1;
                in_site[site] += 1;
                in_region[region] += 1;
                left -= 1;
            }
            offers.push(Reverse((cost, machine)));
        }
        loads
    }
}

fn number_of(numbers: &mut BTreeMap<String, usize>, name: &str) -> usize {
    let next = numbers.len();
    *numbers.entry(folded(name)).or_insert(next)
}
