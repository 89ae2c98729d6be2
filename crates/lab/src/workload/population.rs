//! Who pays and who is paid: how traffic spreads over shards, cooperatives and members.

use rand::{Rng, RngExt, distr::weighted::WeightedIndex, seq::SliceRandom};
use rand_distr::Zipf;

use crate::size::{Account, Size};

/// The exponent of Zipf's law over a cooperative's members.
const MEMBER_SKEW: f64 = 0.9;

/// The same over a shard's cooperatives.
const COOPERATIVE_SKEW: f64 = 0.7;

/// How many times the mean the busiest shard is home to.
const BUSIEST_TIMES_MEAN: f64 = 3.0;

/// With three shards or fewer, three times the mean would leave the others nothing.
const BUSIEST_SHARE_LIMIT: f64 = 0.75;

/// A prime above any member number. Multiplying by it scatters the busy members over the table, so
/// they share no more pages and cache lines than real ones would.
const SCATTER: u64 = 4_294_967_311;

/// Draws that may collide before a free account is searched for.
const DRAWS: usize = 16;

/// A shard, by how busy it is: 0 is the busiest.
pub type Rank = usize;

struct Shard {
    /// The busiest first.
    cooperatives: Vec<u32>,
    weights: WeightedIndex<f64>,
}

/// The accounts of a network, and how likely each is to be drawn.
pub struct Population {
    members: u32,
    member_ranks: Zipf<f64>,
    /// Those that have a cooperative, by rank.
    shards: Vec<Shard>,
    weights: WeightedIndex<f64>,
}

impl Population {
    /// Traffic that is uneven at every level, or even at every level.
    pub fn new(size: &Size, uneven: bool, rng: &mut impl Rng) -> Self {
        let skew = |exponent| if uneven { exponent } else { 0.0 };
        let residents = (0..size.shards).map(|shard| Vec::from_iter(size.residents(shard)));
        let inhabited = residents.filter(|cooperatives| !cooperatives.is_empty());
        let mut shards = Vec::from_iter(inhabited.map(|mut cooperatives| {
            cooperatives.shuffle(rng);
            Shard { weights: zipf(cooperatives.len(), skew(COOPERATIVE_SKEW)), cooperatives }
        }));
        shards.shuffle(rng);
        let members = size.accounts_per_cooperative;
        Self {
            members,
            member_ranks: Zipf::new(members.into(), skew(MEMBER_SKEW)).expect("there is a member"),
            weights: zipf(shards.len(), skew(shard_skew(shards.len()))),
            shards,
        }
    }

    /// How many shards have accounts.
    pub fn shard_count(&self) -> usize {
        self.shards.len()
    }

    /// How many accounts a shard has.
    pub fn capacity(&self, shard: Rank) -> usize {
        self.shards[shard].cooperatives.len() * self.members as usize
    }

    /// The quietest member of the busiest cooperative on the busiest shard.
    pub fn quiet_member_of_busiest(&self) -> Account {
        self.member(self.shards[0].cooperatives[0], self.members - 1)
    }

    /// Draws a shard that is not `taken`. There must be one.
    pub fn shard(&self, taken: &[Rank], rng: &mut impl Rng) -> Rank {
        loop {
            let shard = rng.sample(&self.weights);
            if !taken.contains(&shard) {
                return shard;
            }
        }
    }

    /// Draws an account of a shard that is not `taken`, if there is one.
    pub fn account(&self, shard: Rank, taken: &[Account], rng: &mut impl Rng) -> Option<Account> {
        let Shard { cooperatives, weights } = &self.shards[shard];
        let drawn = (0..DRAWS).map(|_| {
            let rank = rng.sample(self.member_ranks) as u32 - 1;
            self.member(cooperatives[rng.sample(weights)], rank)
        });
        let all = (0..self.members)
            .flat_map(|rank| cooperatives.iter().map(move |&c| self.member(c, rank)));
        drawn.chain(all).find(|account| !taken.contains(account))
    }

    /// Draws cooperatives evenly, so that most are quiet ones. Each comes with its shard.
    pub fn any_cooperatives(&self, count: u32, rng: &mut impl Rng) -> Vec<(Rank, u32)> {
        let shards = self.shards.iter().enumerate();
        let all = shards.flat_map(|(rank, it)| it.cooperatives.iter().map(move |&c| (rank, c)));
        let mut all = Vec::from_iter(all);
        all.shuffle(rng);
        all.truncate(count as usize);
        all
    }

    /// Draws an account of a cooperative.
    pub fn member_of(&self, cooperative: u32, rng: &mut impl Rng) -> Account {
        self.member(cooperative, rng.sample(self.member_ranks) as u32 - 1)
    }

    fn member(&self, cooperative: u32, rank: u32) -> Account {
        let member = (u64::from(rank) * SCATTER + u64::from(cooperative)) % u64::from(self.members);
        Account { cooperative, member: u64::from(member as u32) }
    }
}

fn weights(count: usize, exponent: f64) -> impl Iterator<Item = f64> {
    (1..=count).map(move |rank| (rank as f64).powf(-exponent))
}

fn zipf(count: usize, exponent: f64) -> WeightedIndex<f64> {
    WeightedIndex::new(weights(count, exponent)).expect("the weights are positive")
}

/// The exponent that gives the busiest of `count` shards its share, by bisection.
fn shard_skew(count: usize) -> f64 {
    let share = (BUSIEST_TIMES_MEAN / count as f64).min(BUSIEST_SHARE_LIMIT);
    let (mut low, mut high) = (0.0, 4.0);
    for _ in 0..40 {
        let middle = f64::midpoint(low, high);
        let too_even = weights(count, middle).sum::<f64>().recip() < share;
        *(if too_even { &mut low } else { &mut high }) = middle;
    }
    low
}
