//! The few moves that even the shards' loads out.
//!
//! Every shard is to carry a *fair share*, and a tenth more at most. A cooperative that is larger than the share counts as
//! one share, so it gets a shard to itself and the others divide the rest.
//!
//! A shard that is over its target sheds its smallest cooperative that would be enough, or else its largest, and so on. It
//! never sheds its busiest, whose pause would hold up the most transfers. The largest cooperative without a shard then goes
//! to the least busy one, which sheds smaller ones if it must. If that fails, the target rises and it all begins again.

use std::{cmp::Reverse, collections::BTreeSet, iter::zip};

/// A shard may carry so much more than its share. A plan must gain as much, or it would only follow noise.
const TOLERANCE_PERCENT: u64 = 10;

/// By how much a target that cannot be met is raised.
const STEP_PERCENT: u64 = 2;

/// A cooperative.
#[derive(Clone, Copy)]
pub struct Member {
    pub shard: usize,
    pub load: u64,
    /// How much of a shard's room its limits take.
    pub room: u64,
}

/// A network whose load is to be balanced.
pub struct Balancing {
    pub members: Vec<Member>,
    /// The room that each shard has left.
    pub spare_room: Vec<u64>,
    /// The room of a shard that is added.
    pub shard_room: u64,
    /// The most load that a shard should carry.
    pub capacity: u64,
}

/// Where each cooperative is to live.
#[derive(Debug, PartialEq, Eq)]
pub struct Plan {
    pub shards: usize,
    pub homes: Vec<usize>,
}

impl Balancing {
    /// The network as it is.
    pub fn present(&self) -> Plan {
        Plan {
            shards: self.spare_room.len(),
            homes: self.members.iter().map(|it| it.shard).collect(),
        }
    }

    /// The plan with the fewest shards that [fits](Self::fits), if at most so many more are enough.
    pub fn with_fewest_shards(&self, most_added: usize) -> Option<Plan> {
        let first = self.spare_room.len();
        (first..=first + most_added).map(|it| self.with_shards(it)).find(|it| self.fits(it))
    }

    /// The plan for so many shards, which are no fewer than there are.
    pub fn with_shards(&self, shards: usize) -> Plan {
        let (share, idle) = (self.fair_share(shards), Plan { shards, ..self.present() });
        let weights = Vec::from_iter(self.members.iter().map(|it| it.load.min(share)));
        let mut target = more(share, TOLERANCE_PERCENT).min(self.capacity.max(share));
        // At the present peak nothing has to move, so this ends.
        let plan = loop {
            match self.place(shards, &weights, target) {
                Some(homes) => break Plan { shards, homes },
                None => target = more(target, STEP_PERCENT),
            }
        };
        let peak = |plan: &Plan| plan.sums(weights.iter().copied()).into_iter().max().unwrap_or(0);
        let is_worth_it = more(peak(&plan), TOLERANCE_PERCENT) < peak(&idle)
            || (self.fits(&plan) && !self.fits(&idle));
        if is_worth_it { plan } else { idle }
    }

    /// Each shard's load under a plan.
    pub fn loads(&self, plan: &Plan) -> Vec<u64> {
        plan.sums(self.members.iter().map(|it| it.load))
    }

    /// Whether no shard is over the capacity. One whose cooperative is too large by itself may have only quiet neighbours.
    pub fn fits(&self, plan: &Plan) -> bool {
        let alone = self.capacity - self.capacity * TOLERANCE_PERCENT / 100;
        let loads =
            self.members.iter().map(|it| if it.load > self.capacity { alone } else { it.load });
        plan.sums(loads).into_iter().all(|it| it <= self.capacity)
    }

    /// The load of each shard if it were divided evenly, among the shards that no larger cooperative has to itself.
    fn fair_share(&self, shards: usize) -> u64 {
        let mut loads = Vec::from_iter(self.members.iter().map(|it| it.load).filter(|&it| it > 0));
        loads.sort_unstable();
        let (mut rest, mut shards) =
            (loads.iter().sum::<u64>(), shards.min(loads.len()).max(1) as u64);
        while let Some(giant) = loads.pop_if(|it| shards > 1 && *it > rest / shards) {
            (rest, shards) = (rest - giant, shards - 1);
        }
        rest.div_ceil(shards)
    }

    /// Each cooperative's shard, such that none weighs more than `target`.
    fn place(&self, shards: usize, weights: &[u64], target: u64) -> Option<Vec<usize>> {
        let mut spare_room = self.spare_room.clone();
        spare_room.resize(shards, self.shard_room);
        let mut homes = self.present().homes;
        let mut residents = vec![BTreeSet::new(); shards];
        for (id, (member, &weight)) in zip(&self.members, weights).enumerate() {
            residents[member.shard].insert(Tenant { weight, load: member.load, id: Reverse(id) });
        }
        let mut homeless = BTreeSet::new();
        for own in &mut residents {
            if let Some(&busiest) = own.last() {
                homeless.extend(shed(own, busiest, target));
            }
        }
        while let Some(tenant @ Tenant { id: Reverse(id), .. }) = homeless.pop_last() {
            let Member { shard: from, room, .. } = self.members[id];
            // Its limits count on its present shard until it has left.
            let needed = |shard| if shard == from { 0 } else { room };
            let has_room = |&shard: &usize| {
                needed(shard) <= spare_room[shard]
                    && weight_of(residents[shard].range(tenant..)) + tenant.weight <= target
            };
            let to = (0..shards).filter(has_room).min_by_key(|&it| weight_of(&residents[it]))?;
            (homes[id], spare_room[to]) = (to, spare_room[to] - needed(to));
            residents[to].insert(tenant);
            homeless.extend(shed(&mut residents[to], tenant, target));
        }
        Some(homes)
    }
}

impl Plan {
    fn sums(&self, figures: impl Iterator<Item = u64>) -> Vec<u64> {
        let mut sums = vec![0; self.shards];
        zip(&self.homes, figures).for_each(|(&shard, figure)| sums[shard] += figure);
        sums
    }
}

/// A cooperative in the order of its size.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Tenant {
    weight: u64,
    load: u64,
    id: Reverse<usize>,
}

/// Takes a few of those that are smaller than `kept` out of a shard, to bring it down to `target`.
fn shed(own: &mut BTreeSet<Tenant>, kept: Tenant, target: u64) -> Vec<Tenant> {
    let (mut excess, mut shed) = (weight_of(&*own).saturating_sub(target), Vec::new());
    while excess > 0 {
        let enough = own.range(..kept).find(|it| it.weight >= excess);
        let &leaver =
            enough.or(own.range(..kept).next_back()).expect("the rest is within the target");
        own.remove(&leaver);
        excess = excess.saturating_sub(leaver.weight);
        shed.push(leaver);
    }
    shed
}

fn weight_of<'a>(tenants: impl IntoIterator<Item = &'a Tenant>) -> u64 {
    tenants.into_iter().map(|it| it.weight).sum()
}

fn more(figure: u64, percent: u64) -> u64 {
    figure + (figure * percent).div_ceil(100)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const AMPLE: u64 = 1_000_000;

    /// Cooperatives are numbered shard by shard.
    fn network(shards: &[&[u64]], capacity: u64) -> Balancing {
        let each = shards.iter().enumerate();
        let members = each
            .flat_map(|(shard, it)| it.iter().map(move |&load| Member { shard, load, room: 1 }));
        let spare_room = vec![AMPLE; shards.len()];
        Balancing { members: members.collect(), spare_room, shard_room: AMPLE, capacity }
    }

    fn moves(network: &Balancing, plan: &Plan) -> Vec<(usize, usize)> {
        let all = plan.homes.iter().copied().enumerate();
        all.filter(|&(id, to)| network.members[id].shard != to).collect()
    }

    #[test]
    fn an_even_or_an_idle_network_needs_no_move() {
        for shards in [[&[500, 40][..], &[300, 140], &[490, 9]], [&[0, 0], &[0], &[]]] {
            let network = network(&shards, AMPLE);
            assert_eq!(network.with_fewest_shards(9), Some(network.present()));
        }
    }

    #[test]
    fn one_move_is_made_where_one_is_enough() {
        let network = network(&[&[500, 300, 30, 30, 30, 30, 30, 30, 30, 30], &[400]], AMPLE);
        assert_eq!(moves(&network, &network.with_shards(2)), [(1, 1)]);
    }

    #[test]
    fn a_giant_stays_and_its_neighbours_leave_unless_they_are_quiet() {
        let network = network(&[&[9_000, 300, 200, 1, 0], &[300], &[200]], AMPLE);
        assert_eq!(moves(&network, &network.with_shards(3)), [(1, 2), (2, 1)]);
    }

    #[test]
    fn small_cooperatives_make_way_for_a_large_one() {
        let network = network(&[&[1_000, 1_000], &[250; 4], &[250; 4]], AMPLE);
        assert_eq!(network.loads(&network.with_shards(3)).iter().max(), Some(&1_500));
    }

    #[test]
    fn shards_are_added_only_until_the_load_fits() {
        let network = network(&[&[100; 12], &[100; 8]], 550);
        let plan = network.with_fewest_shards(9).unwrap();
        assert_eq!((network.loads(&plan), moves(&network, &plan).len()), (vec![500; 4], 10));
        assert_eq!(network.with_fewest_shards(1), None);
    }

    #[test]
    fn a_cooperative_that_no_shard_can_carry_gets_one_to_itself_and_no_more() {
        let network = network(&[&[5_000, 400, 400], &[400]], 1_000);
        assert_eq!(network.loads(&network.with_fewest_shards(9).unwrap()), [5_000, 800, 400]);
    }

    #[test]
    fn nobody_is_sent_to_a_shard_whose_limits_are_used_up() {
        let roomy = network(&[&[300; 4], &[], &[300]], AMPLE);
        let network = Balancing { spare_room: vec![0, 0, 1], ..roomy };
        assert_eq!(network.loads(&network.with_shards(3)), [900, 0, 600]);
    }

    #[test]
    fn any_plan_is_near_the_best_and_needs_no_second() {
        for seed in 0..300 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let (first, count) = (rng.random_range(1..8), rng.random_range(1..200));
            let shards = first + rng.random_range(0..12);
            let load = |rank: u64| 100_000 / (1 + rank).pow(1 + seed as u32 % 2);
            let members = (0..count).map(|rank| Member {
                shard: rng.random_range(0..first),
                load: load(rank),
                room: 1,
            });
            let mut network = Balancing {
                members: members.collect(),
                spare_room: vec![AMPLE; first],
                ..network(&[], AMPLE)
            };
            let plan = network.with_shards(shards);
            let loads = network.loads(&plan);
            let least = (loads.iter().sum::<u64>() / shards as u64).max(load(0));
            assert!(loads.iter().all(|&it| it <= least * 4 / 3), "seed {seed}: {loads:?}");

            zip(&mut network.members, &plan.homes).for_each(|(it, &shard)| it.shard = shard);
            network.spare_room.resize(shards, AMPLE);
            assert_eq!(network.with_shards(shards), plan, "seed {seed}");
        }
    }
}
