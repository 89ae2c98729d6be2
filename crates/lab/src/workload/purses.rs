//! How much is paid.
//!
//! Left to chance, the busiest accounts would run dry, and the share of declines would grow with
//! the length of the run. So the generator keeps its own books. A payer never spends the last half
//! of its opening balance on more than token amounts, which leaves room for whatever order the
//! network really applies things in, and every decline is one that was meant.

use rand::{Rng, RngExt};
use rand_distr::LogNormal;
use tallyport_protocol::Amount;

use crate::{
    size::{Account, Size},
    trace::Transfer,
};

/// The median payment is this part of the opening balance.
const MEDIAN_PART: f64 = 1.0 / 2_000.0;

/// What each account would have if the transfers so far were applied in order.
pub struct Purses {
    size: Size,
    /// Each balance less the opening balance, modulo 2^64, so that the table starts as zero pages.
    changes: Vec<u64>,
    amounts: LogNormal<f64>,
}

impl Purses {
    pub fn new(size: Size) -> Self {
        let median = (size.opening_balance as f64 * MEDIAN_PART).max(1.0);
        let amounts = LogNormal::new(median.ln(), 1.0).expect("the deviation is finite");
        Self { size, changes: vec![0; size.account_count() as usize], amounts }
    }

    /// An ordinary amount that `payer` can spare `times` over, or else 1.
    pub fn amount(&self, payer: Account, times: usize, rng: &mut impl Rng) -> u64 {
        let spare = self.balance(payer).saturating_sub(self.size.opening_balance / 2);
        (rng.sample(self.amounts) as u64).min(spare / times as u64).max(1)
    }

    /// More than `payer` has, by a margin that no reordering makes up.
    pub fn too_much(&self, payer: Account) -> u64 {
        let margin = self.size.opening_balance.saturating_mul(2).max(1_000);
        self.balance(payer).saturating_add(margin).min(Amount::MAX.0)
    }

    /// Whether an account has spent a quarter of its opening balance.
    pub fn is_low(&self, account: Account) -> bool {
        self.balance(account) < self.size.opening_balance / 4 * 3
    }

    /// Applies a transfer, unless it should be declined.
    pub fn apply(&mut self, transfer: &Transfer) {
        if transfer.legs().all(|(account, _)| self.size.has(account))
            && transfer.debits.iter().all(|&(payer, amount)| self.balance(payer) >= amount)
        {
            let debits = transfer.debits.iter().map(|&(payer, sum)| (payer, sum.wrapping_neg()));
            for (account, change) in debits.chain(transfer.credits.iter().copied()) {
                let place = self.place(account);
                self.changes[place] = self.changes[place].wrapping_add(change);
            }
        }
    }

    fn balance(&self, account: Account) -> u64 {
        self.size.opening_balance.wrapping_add(self.changes[self.place(account)])
    }

    fn place(&self, account: Account) -> usize {
        account.cooperative as usize * self.size.accounts_per_cooperative as usize
            + account.member as usize
    }
}
