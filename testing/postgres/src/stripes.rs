//! The usual remedy for a hot row: spread the account over several.
//!
//! A striped account's balance is the sum of its own row and its stripes. A credit goes to one stripe,
//! so credits seldom wait for each other. A debit goes to the account's own row, which may fall below
//! zero, and locks every stripe too, so that it sees the whole balance.

use std::collections::{BTreeSet, HashMap};

use crate::trace::{Call, Trace};

/// A row's id has its stripe above this many bits of account. Stripe 0 is the account's own row.
pub const ACCOUNT_BITS: u32 = 56;

const STRIPES: usize = 32;

/// An account is hot if one call in so many pays it.
const HOT_ONE_IN: usize = 200;

/// The accounts that are striped.
#[derive(Default)]
pub struct Stripes(BTreeSet<i64>);

impl Stripes {
    /// For the hot accounts of a trace. An operator would know them from the day before.
    pub fn for_hot_accounts(trace: &Trace) -> Self {
        let mut credits = HashMap::<i64, usize>::new();
        for (_, call) in &trace.calls {
            let Call::Transfer(transfer) = call else { continue };
            for leg in transfer.legs.iter().filter(|leg| leg.change > 0) {
                *credits.entry(leg.account).or_default() += 1;
            }
        }
        credits.retain(|&account, count| {
            *count * HOT_ONE_IN >= trace.calls.len() && trace.size.has(account)
        });
        Self(credits.into_keys().collect())
    }

    pub fn has(&self, account: i64) -> bool {
        self.0.contains(&account)
    }

    /// The rows to add to those of the accounts.
    pub fn all(&self) -> Vec<i64> {
        self.0.iter().flat_map(|&account| self.rows_of(account).skip(1)).collect()
    }

    /// The rows that add up to an account's balance.
    pub fn rows_of(&self, account: i64) -> impl Iterator<Item = i64> + use<> {
        let last = if self.has(account) { STRIPES } else { 0 };
        (0..=last).map(move |stripe| row(account, stripe))
    }

    /// The row to which the connection with this number makes a change.
    pub fn row_for(&self, account: i64, change: i64, connection: usize) -> i64 {
        let is_striped = change > 0 && self.has(account);
        row(account, if is_striped { 1 + connection % STRIPES } else { 0 })
    }
}

fn row(account: i64, stripe: usize) -> i64 {
    (stripe as i64) << ACCOUNT_BITS | account
}

pub fn account_of(row: i64) -> i64 {
    row & ((1 << ACCOUNT_BITS) - 1)
}
