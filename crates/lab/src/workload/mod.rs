//! Traffic, generated from a seed.
//!
//! Arrivals are Poisson. Usually 70% of transfers are on one shard, and 10% each on two, three and four.
//! A network with fewer shards, or too few accounts for a payroll, gets as many as it has.

mod nation;
mod population;
mod purses;

use std::{iter, ops::Range};

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};

use self::{
    nation::Nation,
    population::{Population, Rank},
    purses::Purses,
};
use crate::{
    size::{Account, Size},
    trace::{Action, Operation, Trace, Transfer},
};

/// How many shards a transfer is on: each entry is as likely.
const SPANS: [usize; 10] = [1, 1, 1, 1, 1, 1, 1, 2, 3, 4];
const LOPSIDED_SPANS: [usize; 10] = [1, 1, 2, 2, 2, 2, 2, 3, 3, 4];
const READS_PER_TRANSFER: f64 = 0.05;
const PAYROLL_LEGS: usize = 100;
const MAX_TRANSFERS: f64 = 1e9;

// Shares of the cross-shard transfers.
const SEVERAL_PAYERS: f64 = 0.03;
const PAYROLLS: f64 = 0.003;

// Shares of all transfers.
const OVERDRAFTS: f64 = 0.008;
const UNKNOWN_PAYEES: f64 = 0.002;
const HOT: f64 = 0.05;
const REFUNDS: f64 = 0.001;

/// A few cooperatives are one in so many, and at least two.
const FEW_IN: u32 = 50;

/// The share of `lopsided` that the same few pay, besides their part of the rest.
const LOPSIDED: f64 = 0.6;

/// When in each period a sale is on, and how long it takes to double the load.
const SALE_PERIOD_S: f64 = 8.0;
const SALE_S: Range<f64> = 3.0..6.0;
const SALE_CLIMB_S: f64 = 0.5;

/// A kind of traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// The reference: uneven traffic, with payrolls, several payers, 1% declined and reads on top.
    Clearing,
    /// `clearing`, with 5% of transfers paying one account, which also pays refunds.
    HotMerchant,
    /// `clearing`, with 5% of transfers drawn on one account, which never runs dry.
    HotPayer,
    /// Even traffic with one leg per shard (two if single-shard), no declines and no reads.
    Uniform,
    /// `clearing`, and for 3 s in every 8 as much again, all paid by a few cooperatives.
    Sale,
    /// `clearing`, with 80% of transfers across shards, and 60% paid by a few cooperatives.
    Lopsided,
    /// Every transfer pays one account.
    OneMerchant,
    /// A country's: one cooperative sends a third and receives 40%, a moving account receives 10%,
    /// and about 85% crosses shards. The rate is a twentieth until a third of the way in.
    National,
}

impl Workload {
    /// `seconds` of traffic at `rate` transfers a second.
    pub fn generate(self, size: Size, rate: f64, seconds: f64, seed: u64) -> Result<Trace> {
        self.generate_with_surge(size, rate, 1.0, seconds, seed)
    }

    /// The same, at `surge` times the rate for the middle half of the time.
    pub fn generate_with_surge(
        self,
        size: Size,
        rate: f64,
        surge: f64,
        seconds: f64,
        seed: u64,
    ) -> Result<Trace> {
        let mut trace = Trace::new(size)?;
        let mut operations = self.operations(size, rate, surge, seconds, seed)?;
        operations.try_for_each(|operation| trace.push(operation).map(drop))?;
        Ok(trace)
    }

    /// The same, one at a time, in memory that depends only on the number of accounts.
    pub fn operations(
        self,
        size: Size,
        rate: f64,
        surge: f64,
        seconds: f64,
        seed: u64,
    ) -> Result<impl Iterator<Item = Operation>> {
        size.check()?;
        ensure!(size.account_count() >= 2, "a transfer needs two accounts");
        ensure!(rate > 0.0 && seconds > 0.0, "the rate and the seconds must be above 0");
        ensure!(surge >= 1.0, "a surge must be at least 1");
        ensure!(rate * surge * seconds <= MAX_TRANSFERS, "that is more than a billion transfers");
        let mut generator = Generator::new(self, size, seed);
        let reads = if self == Self::Uniform { 0.0 } else { READS_PER_TRANSFER };
        let mut now_s = 0.0;
        Ok(iter::from_fn(move || {
            let is_surging = (0.25..0.75).contains(&(now_s / seconds));
            let rate = if is_surging { rate * surge } else { rate };
            let rate = rate * generator.move_to(now_s, seconds);
            now_s += generator.rng.sample::<f64, _>(Exp1) / (rate * (1.0 + reads));
            if now_s >= seconds {
                return None;
            }
            let is_read = generator.rng.random_bool(reads / (1.0 + reads));
            let action = if is_read { generator.read() } else { generator.transfer() };
            Some(Operation { at_us: (now_s * 1e6) as u64, action })
        }))
    }
}

/// When a surge or a flood is, in a run of this length.
pub fn middle_half(duration_us: u64) -> Range<u64> {
    duration_us / 4..duration_us / 4 * 3
}

/// The part that a chosen account has in a transfer.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    None,
    Payer,
    Payee,
}

/// A few cooperatives that pay a share of the transfers.
#[derive(Default)]
struct Few {
    /// Each with its shard.
    cooperatives: Vec<(Rank, u32)>,
    share: f64,
}

/// The shards of a transfer's legs.
struct Shape {
    /// The payers' first, starting with home.
    legs: Vec<Rank>,
    payers: usize,
}

struct Generator {
    workload: Workload,
    size: Size,
    rng: ChaCha8Rng,
    population: Population,
    purses: Purses,
    /// It is on the shard of rank 0.
    hot: Account,
    few: Few,
    /// It chooses the accounts of `national`, which go by cooperative and not by shard.
    nation: Option<Nation>,
}

impl Generator {
    fn new(workload: Workload, size: Size, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let population = Population::new(&size, workload != Workload::Uniform, &mut rng);
        let hot = population.quiet_member_of_busiest();
        let nation = (workload == Workload::National).then(|| Nation::new(size, &mut rng));
        Self {
            workload,
            size,
            nation,
            rng,
            population,
            purses: Purses::new(size),
            hot,
            few: Few::default(),
        }
    }

    /// Returns how many times the usual load there is at this time.
    fn move_to(&mut self, now_s: f64, seconds: f64) -> f64 {
        if let Some(nation) = &mut self.nation {
            return nation.move_to(now_s, seconds, &self.population, &mut self.rng);
        }
        let phase_s = now_s % SALE_PERIOD_S;
        let (share, load) = match self.workload {
            Workload::Lopsided => (LOPSIDED, 1.0),
            Workload::Sale if SALE_S.contains(&phase_s) => {
                let extra = ((phase_s - SALE_S.start) / SALE_CLIMB_S).min(1.0);
                (extra / (1.0 + extra), 1.0 + extra)
            }
            _ => (0.0, 1.0),
        };
        if self.few.share == 0.0 && share > 0.0 {
            let count = (self.size.cooperatives / FEW_IN).max(2);
            self.few.cooperatives = self.population.any_cooperatives(count, &mut self.rng);
        }
        self.few.share = share;
        load
    }

    /// Draws a payer among the few, if it is their turn.
    fn payer_of_the_few(&mut self) -> Option<(Rank, Account)> {
        let Self { few: Few { cooperatives, share }, rng, .. } = self;
        (*share > 0.0 && rng.random_bool(*share)).then(|| {
            let (shard, cooperative) = cooperatives[rng.random_range(0..cooperatives.len())];
            (shard, self.population.member_of(cooperative, rng))
        })
    }

    fn read(&mut self) -> Action {
        let Self { population, rng, .. } = self;
        let account = match &self.nation {
            Some(nation) => nation.payer(population, rng),
            None => {
                population.account(population.shard(&[], rng), &[], rng).expect("none is taken")
            }
        };
        Action::Read { account, by: account.cooperative }
    }

    fn transfer(&mut self) -> Action {
        let (accounts, payers) = match &self.nation {
            Some(nation) => nation.parties(&self.population, &mut self.rng),
            None => self.parties(),
        };
        let (payers, payees) = accounts.split_at(payers);
        let mut transfer = self.price(payers, payees);
        self.spoil(&mut transfer);
        self.purses.apply(&transfer);
        Action::Transfer(transfer)
    }

    /// A transfer's accounts, and how many of the first are its payers.
    fn parties(&mut self) -> (Vec<Account>, usize) {
        let (role, (shard, account)) = match self.payer_of_the_few() {
            Some(payer) => (Role::Payer, payer),
            None => (self.role(), (0, self.hot)),
        };
        let shards = self.shards(role, shard);
        let shape = self.shape(shards);
        (self.accounts(&shape, role, account), shape.payers)
    }

    fn role(&mut self) -> Role {
        let draw: f64 = self.rng.random();
        match self.workload {
            Workload::OneMerchant => Role::Payee,
            Workload::HotMerchant if draw < HOT => Role::Payee,
            Workload::HotMerchant if draw < HOT + REFUNDS => Role::Payer,
            Workload::HotPayer if draw < HOT => Role::Payer,
            // Even the smallest amounts add up, so in a long run it is topped up now and then.
            Workload::HotPayer if draw < 2.0 * HOT && self.purses.is_low(self.hot) => Role::Payee,
            _ => Role::None,
        }
    }

    /// Distinct shards, home first. A chosen payee's is last.
    fn shards(&mut self, role: Role, chosen: Rank) -> Vec<Rank> {
        let population = &self.population;
        let first = if role == Role::None { population.shard(&[], &mut self.rng) } else { chosen };
        let least = if population.capacity(first) < 2 { 2 } else { 1 };
        let spans = match self.workload {
            Workload::Lopsided => LOPSIDED_SPANS,
            Workload::OneMerchant => [2; _],
            _ => SPANS,
        };
        let span = spans[self.rng.random_range(0..spans.len())].max(least);
        let mut shards = vec![first];
        while shards.len() < span.min(population.shard_count()) {
            shards.push(population.shard(&shards, &mut self.rng));
        }
        if role == Role::Payee {
            shards.rotate_left(1);
        }
        shards
    }

    /// Every shard gets a leg, and the last shard a credit.
    fn shape(&mut self, mut legs: Vec<Rank>) -> Shape {
        let span = legs.len();
        let draw: f64 = if self.workload == Workload::Uniform { 1.0 } else { self.rng.random() };
        let mut payers = 1;
        if span == 1 {
            legs.push(legs[0]);
        } else if draw < PAYROLLS {
            self.add_payees(&mut legs);
        } else if draw < PAYROLLS + SEVERAL_PAYERS {
            if span == 2 && self.population.capacity(legs[1]) >= 2 {
                legs.push(legs[1]);
            }
            payers = if legs.len() > 2 { self.rng.random_range(2..legs.len()) } else { 1 };
        }
        Shape { legs, payers }
    }

    /// Makes a payroll of it, spread evenly over the shards that it has.
    fn add_payees(&self, legs: &mut Vec<Rank>) {
        let shards = legs.clone();
        for used in 1..PAYROLL_LEGS {
            let with_room = shards.iter().filter(|&&s| self.population.capacity(s) > used);
            legs.extend(with_room.take(PAYROLL_LEGS - legs.len()));
        }
        // The first legs stay as they were but for the last shard's, which stays last.
        legs[shards.len() - 1..].rotate_left(1);
    }

    /// A different account for each leg.
    fn accounts(&mut self, shape: &Shape, role: Role, chosen: Account) -> Vec<Account> {
        let (mut accounts, others) = match role {
            Role::None => (Vec::new(), &shape.legs[..]),
            Role::Payer => (vec![chosen], &shape.legs[1..]),
            Role::Payee => (vec![chosen], &shape.legs[..shape.legs.len() - 1]),
        };
        for &shard in others {
            let account = self.population.account(shard, &accounts, &mut self.rng);
            accounts.push(account.expect("no shard has more legs than accounts"));
        }
        if role == Role::Payee {
            accounts.rotate_left(1);
        }
        accounts
    }

    /// Every payer pays every payee something.
    fn price(&mut self, payers: &[Account], payees: &[Account]) -> Transfer {
        let legs = |accounts: &[Account]| Box::from_iter(accounts.iter().map(|&a| (a, 0)));
        let (mut debits, mut credits) = (legs(payers), legs(payees));
        for (payer, debit) in &mut debits {
            for (_, credit) in &mut credits {
                let amount = self.purses.amount(*payer, payees.len(), &mut self.rng);
                let amount = if self.is_hot_payer(*payer) { 1 } else { amount };
                *debit += amount;
                *credit += amount;
            }
        }
        Transfer { debits, credits }
    }

    /// Gives about 1% of transfers a reason to be declined, on any of their shards.
    fn spoil(&mut self, transfer: &mut Transfer) {
        let has_hot_payer = transfer.debits.iter().any(|&(payer, _)| self.is_hot_payer(payer));
        if self.workload == Workload::Uniform || has_hot_payer {
            return;
        }
        let draw: f64 = self.rng.random();
        let (payer, debit) = &mut transfer.debits[self.rng.random_range(0..transfer.debits.len())];
        let (payee, credit) = &mut transfer.credits[0];
        if draw < OVERDRAFTS {
            let excess = self.purses.too_much(*payer);
            *debit += excess;
            *credit += excess;
        } else if draw < OVERDRAFTS + UNKNOWN_PAYEES {
            payee.member += u64::from(self.size.accounts_per_cooperative);
        }
    }

    fn is_hot_payer(&self, account: Account) -> bool {
        self.workload == Workload::HotPayer && account == self.hot
    }
}
