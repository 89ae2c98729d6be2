//! A country's traffic: one giant, a fifth of the cooperatives with nearly all the rest, and a long tail.
//!
//! Payer and payee are drawn apart from each other, so how much crosses shards follows from their shares.

use std::iter;

use rand::{Rng, RngExt, distr::weighted::WeightedIndex, seq::SliceRandom};

use super::{PAYROLL_LEGS, population::Population};
use crate::size::{Account, Size};

// Shares of all transfers.
const GIANT_SENDS: f64 = 1.0 / 3.0;
const GIANT_RECEIVES: f64 = 0.4;
const TAIL: f64 = 0.02;
const HOTTEST: f64 = 0.1;

// These are as common as in `clearing`.
const TWO_PAYERS: f64 = 0.009;
const PAYROLLS: f64 = 0.0009;

/// The exponent of Zipf's law over the cooperatives between the giant and the tail.
const SKEW: f64 = 0.9;

/// How long one account stays the hottest.
const HOT_S: f64 = 2.0;

/// The night's part of the peak, and the longest that the climb takes.
const NIGHT: f64 = 0.05;
const CLIMB_S: f64 = 1.0;

/// Draws that may collide before a free account is searched for.
const DRAWS: usize = 16;

pub struct Nation {
    size: Size,
    /// The giant first, and the tail last.
    cooperatives: Vec<u32>,
    payers: WeightedIndex<f64>,
    /// Of what does not go to the hottest account.
    payees: WeightedIndex<f64>,
    /// The hottest account, and until when.
    hottest: Option<(Account, f64)>,
}

impl Nation {
    pub fn new(size: Size, rng: &mut impl Rng) -> Self {
        let mut cooperatives = Vec::from_iter(0..size.cooperatives);
        cooperatives.shuffle(rng);
        let payers = shares(cooperatives.len(), GIANT_SENDS);
        let payees = shares(cooperatives.len(), GIANT_RECEIVES / (1.0 - HOTTEST));
        Self { size, cooperatives, payers, payees, hottest: None }
    }

    /// Returns what part of the peak the load is at this time.
    pub fn move_to(
        &mut self,
        now_s: f64,
        seconds: f64,
        population: &Population,
        rng: &mut impl Rng,
    ) -> f64 {
        if self.hottest.is_none_or(|(_, until_s)| until_s <= now_s) {
            let rank = (1 + rng.random_range(0..middling(self.cooperatives.len()).max(1)))
                .min(self.cooperatives.len() - 1);
            let account = population.member_of(self.cooperatives[rank], rng);
            self.hottest = Some((account, now_s + HOT_S));
        }
        let climbed = (now_s - seconds / 3.0) / CLIMB_S.min(seconds / 3.0);
        NIGHT + (1.0 - NIGHT) * climbed.clamp(0.0, 1.0)
    }

    pub fn payer(&self, population: &Population, rng: &mut impl Rng) -> Account {
        population.member_of(self.cooperatives[rng.sample(&self.payers)], rng)
    }

    /// A transfer's accounts, and how many of the first are its payers.
    pub fn parties(&self, population: &Population, rng: &mut impl Rng) -> (Vec<Account>, usize) {
        let (payers, legs) = match rng.random::<f64>() {
            draw if draw < PAYROLLS => (1, PAYROLL_LEGS),
            draw if draw < PAYROLLS + TWO_PAYERS => (2, 3),
            _ => (1, 2),
        };
        let legs = self.size.account_count().min(legs as u64) as usize;
        let (payers, mut accounts) = (payers.min(legs - 1), Vec::with_capacity(legs));
        for leg in 0..legs {
            let draw = || match self.hottest {
                _ if leg < payers => self.payer(population, rng),
                Some((hottest, _)) if rng.random_bool(HOTTEST) => hottest,
                _ => population.member_of(self.cooperatives[rng.sample(&self.payees)], rng),
            };
            let all = (0..self.size.accounts_per_cooperative).flat_map(|member| {
                self.cooperatives
                    .iter()
                    .map(move |&cooperative| Account { cooperative, member: member.into() })
            });
            let free =
                iter::repeat_with(draw).take(DRAWS).chain(all).find(|it| !accounts.contains(it));
            accounts.push(free.expect("there are no more legs than accounts"));
        }
        (accounts, payers)
    }
}

/// How many of `count` cooperatives are neither the giant nor in the tail.
fn middling(count: usize) -> usize {
    (count / 5).max(2).min(count) - 1
}

fn shares(count: usize, giant: f64) -> WeightedIndex<f64> {
    let zipf = Vec::from_iter((1..=middling(count)).map(|rank| (rank as f64).powf(-SKEW)));
    let (scale, tail) = ((1.0 - giant - TAIL) / zipf.iter().sum::<f64>(), count - 1 - zipf.len());
    let middle = zipf.iter().map(|weight| weight * scale);
    let weights = iter::once(giant).chain(middle).chain(iter::repeat_n(TAIL / tail as f64, tail));
    WeightedIndex::new(weights).expect("the weights are positive")
}
