//! The accounts that exist at genesis, and with them all the money there will ever be.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_with::{As, DisplayFromStr};

use crate::{AccountId, Amount, BadQuote, Digest, Domain, read_csv};

const BALANCES: Domain = Domain::new("tallyport opening balances");

/// How the manifest describes the opening balances.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Opening {
    /// Every cooperative has the same members, each with the same balance.
    Generated {
        /// Members are numbered from 0 up to this.
        accounts_per_cooperative: u32,
        /// What each starts with.
        balance: Amount,
    },
    /// The balances are in a file that every replica is given.
    Imported {
        /// Binds the file's contents to the network id.
        digest: Digest,
        /// Their sum.
        total: Amount,
    },
}

impl Opening {
    /// All the money of a network of so many cooperatives, unless that is more than one can hold.
    pub fn total(&self, cooperatives: usize) -> Option<Amount> {
        let total = match *self {
            Self::Imported { total, .. } => Some(total),
            Self::Generated { accounts_per_cooperative, balance } => {
                let accounts = cooperatives as u64 * u64::from(accounts_per_cooperative);
                accounts.checked_mul(balance.0).map(Amount)
            }
        };
        total.filter(|&total| total <= Amount::MAX)
    }
}

/// What is wrong with a file of opening balances.
#[derive(Debug, thiserror::Error)]
pub enum OpeningError {
    /// A line is not `COOP:MEMBER,MINOR_UNITS`, or the heading is not `account,balance`.
    #[error("expected the columns `account,balance`, with balances in whole minor units: {0}")]
    Syntax(#[from] csv::Error),
    /// The heading has a column that would be ignored.
    #[error("line 1: expected the columns `account,balance`, and no others")]
    Columns,
    /// A quote would swallow what follows it.
    #[error(transparent)]
    Quote(#[from] BadQuote),
    /// An account has two lines.
    #[error("account {0} is listed twice")]
    Repeated(AccountId),
    /// The total does not fit.
    #[error("the balances add up to more than 2^53 - 1 minor units")]
    Overflow,
    /// There are no lines.
    #[error("no account is listed")]
    Empty,
}

/// Imported opening balances, sorted by account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpeningBalances {
    balances: Vec<(AccountId, Amount)>,
    total: Amount,
}

impl OpeningBalances {
    /// Parses CSV with the columns `account,balance`.
    pub fn from_csv(text: &[u8]) -> Result<Self, OpeningError> {
        #[derive(Deserialize)]
        struct Line {
            account: AccountId,
            // The reader's own numbers may be hexadecimal.
            #[serde(with = "As::<DisplayFromStr>")]
            balance: u64,
        }
        let mut reader = read_csv(text)?;
        if reader.headers()?.len() > 2 {
            return Err(OpeningError::Columns);
        }
        let entry = |line: Line| (line.account, Amount(line.balance));
        let lines = reader.deserialize().map(|line| line.map(entry));
        Self::new(lines.collect::<Result<_, _>>()?)
    }

    /// Checks and sorts a list of balances.
    pub fn new(mut balances: Vec<(AccountId, Amount)>) -> Result<Self, OpeningError> {
        if balances.is_empty() {
            return Err(OpeningError::Empty);
        }
        balances.sort_unstable();
        if let Some(pair) = balances.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(OpeningError::Repeated(pair[0].0));
        }
        let total = balances.iter().try_fold(Amount::ZERO, |sum, line| sum.checked_add(line.1));
        Ok(Self { balances, total: total.ok_or(OpeningError::Overflow)? })
    }

    /// Every account and its balance.
    pub fn balances(&self) -> &[(AccountId, Amount)] {
        &self.balances
    }

    /// What a manifest says of these balances.
    pub fn opening(&self) -> Opening {
        let digest = BALANCES.hash(&self.balances);
        Opening::Imported { digest, total: self.total }
    }
}
