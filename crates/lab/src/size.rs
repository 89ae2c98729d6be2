//! The size of a generated network, and where its accounts are.

use std::{fmt, str::FromStr};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

/// The most accounts that the lab will keep in memory.
const MAX_ACCOUNTS: u64 = 1 << 30;

/// An account, written `COOP:MEMBER`. It need not exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(SerializeDisplay, DeserializeFromStr)]
pub struct Account {
    /// The cooperative that keeps it.
    pub cooperative: u32,
    /// The member's number there.
    pub member: u64,
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.cooperative, self.member)
    }
}

impl FromStr for Account {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let account = text.split_once(':').and_then(|(cooperative, member)| {
            Some(Self { cooperative: cooperative.parse().ok()?, member: member.parse().ok()? })
        });
        account.with_context(|| format!("`{text}` is not an account such as 1:7"))
    }
}

/// A generated network's size: the first line of a trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    /// Cooperative `c` is on shard `c mod shards`.
    pub shards: u16,
    /// They are numbered from 0.
    pub cooperatives: u32,
    /// Members are numbered from 0.
    pub accounts_per_cooperative: u32,
    /// What each account starts with, in minor units.
    pub opening_balance: u64,
}

impl Size {
    /// Checks that there can be such a network.
    pub fn check(&self) -> Result<()> {
        ensure!(self.shards > 0, "a network needs a shard");
        let accounts = self.account_count();
        ensure!((1..=MAX_ACCOUNTS).contains(&accounts), "the lab needs 1 to 2^30 accounts");
        let total = accounts.checked_mul(self.opening_balance);
        ensure!(
            total.is_some_and(|total| total < 1 << 53),
            "the opening balances add up to more than 2^53 - 1"
        );
        Ok(())
    }

    /// How many accounts there are.
    pub fn account_count(&self) -> u64 {
        u64::from(self.cooperatives) * u64::from(self.accounts_per_cooperative)
    }

    /// Every account, ascending.
    pub fn accounts(&self) -> impl Iterator<Item = Account> + use<> {
        let members = 0..self.accounts_per_cooperative;
        (0..self.cooperatives).flat_map(move |cooperative| {
            members.clone().map(move |member| Account { cooperative, member: member.into() })
        })
    }

    /// Whether the account exists.
    pub fn has(&self, account: Account) -> bool {
        account.cooperative < self.cooperatives
            && account.member < u64::from(self.accounts_per_cooperative)
    }

    /// The cooperatives of a shard, ascending.
    pub fn residents(&self, shard: u16) -> impl ExactSizeIterator<Item = u32> + Clone + use<> {
        (shard.into()..self.cooperatives).step_by(self.shards.into())
    }

    /// The shard of a cooperative, if there is such a cooperative.
    pub fn shard_of(&self, cooperative: u32) -> Option<u16> {
        (cooperative < self.cooperatives).then(|| (cooperative % u32::from(self.shards)) as u16)
    }
}
