//! The accounts that exist at genesis, and with them all the money there will ever be.

use std::{
    fmt::Write,
    io::{self, BufRead, Seek},
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, CooperativeId, Digest, Domain, Inheritance, InheritanceError, Lasting,
};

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
    /// The same, and the file has an earlier network's [once-keys](Inheritance) too.
    Inherited {
        /// Binds both to the network id.
        digest: Digest,
        /// The sum of the balances.
        total: Amount,
        /// See [`Inheritance::since_ms`].
        keys_since_ms: u64,
    },
}

impl Opening {
    /// Whether it is in a file.
    pub fn is_imported(&self) -> bool {
        !matches!(self, Self::Generated { .. })
    }

    /// All the money of a network of so many cooperatives, unless that is more than one can hold.
    pub fn total(&self, cooperatives: usize) -> Option<Amount> {
        let total = match *self {
            Self::Imported { total, .. } | Self::Inherited { total, .. } => Some(total),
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
    /// The heading is not `account,balance`, or a line is not `COOP:MEMBER,MINOR_UNITS`.
    #[error("line {0}: expected the columns `account,balance`, with balances in whole minor units")]
    Syntax(usize),
    /// An account has two lines.
    #[error("account {0} is listed twice")]
    Repeated(AccountId),
    /// The total does not fit.
    #[error("the balances add up to more than 2^53 - 1 minor units")]
    Overflow,
    /// There are no lines.
    #[error("no account is listed")]
    Empty,
    /// The once-keys that follow the balances cannot be read.
    #[error(transparent)]
    Keys(#[from] InheritanceError),
    /// The file failed.
    #[error(transparent)]
    Unread(#[from] io::Error),
}

/// Imported opening balances, sorted by account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpeningBalances {
    balances: Vec<(AccountId, Amount)>,
    total: Amount,
    /// The once-keys of the network that closed with them.
    pub inheritance: Option<Inheritance>,
    /// The digest of all the once-keys, if only some have been kept.
    whole_digest: Option<Digest>,
}

impl OpeningBalances {
    /// Parses the file that a network's folder keeps: the columns `account,balance`, in either order, and then any once-keys.
    /// The manifest's digest shows whether it was read rightly, so quotes and blanks are just dropped.
    pub fn from_csv(text: &[u8]) -> Result<Self, OpeningError> {
        fn cells(line: &str) -> Option<[&str; 2]> {
            let is_padding = |it: char| it.is_whitespace() || matches!(it, '"' | '\u{feff}');
            Some(<[_; 2]>::from(line.split_once(',')?).map(|cell| cell.trim_matches(is_padding)))
        }
        let text = String::from_utf8_lossy(text);
        let (text, keys) = text.split_at(text.find(Inheritance::MARK).unwrap_or(text.len()));
        let inheritance = (!keys.is_empty()).then(|| Inheritance::from_text(keys)).transpose()?;
        let lines = (1..).zip(text.trim_start_matches('\u{feff}').split('\n'));
        let lines = lines.flat_map(|(number, line)| line.split('\r').map(move |it| (number, it)));
        let mut lines = lines.filter(|(_, line)| !line.is_empty());
        let (number, heading) = lines.next().ok_or(OpeningError::Empty)?;
        let (account, balance) = match cells(heading) {
            Some(["account", "balance"]) => (0, 1),
            Some(["balance", "account"]) => (1, 0),
            _ => return Err(OpeningError::Syntax(number)),
        };
        let parse =
            |it: [&str; 2]| Some((it[account].parse().ok()?, Amount(it[balance].parse().ok()?)));
        // A list that grew by doubling would briefly be there twice.
        let mut balances = Vec::with_capacity(text.bytes().filter(|&it| it == b':').count());
        for (number, line) in lines {
            balances.push(cells(line).and_then(parse).ok_or(OpeningError::Syntax(number))?);
        }
        Ok(Self { inheritance, ..Self::new(balances)? })
    }

    /// The same for one shard's genesis. It has the once-keys only of the cooperatives that it `keeps`, and is not to be written again.
    pub fn read(
        mut file: impl BufRead + Seek,
        keeps: impl Fn(CooperativeId) -> bool,
    ) -> Result<Self, OpeningError> {
        let (mut text, mut start, mut keys) = (Vec::new(), 0, None);
        while keys.is_none() && file.read_until(b'\n', &mut text)? > 0 {
            if text[start..].starts_with(Inheritance::MARK.as_bytes()) {
                file.seek_relative(start as i64 - text.len() as i64)?;
                text.truncate(start);
                keys = Some(Inheritance::read(&mut file, &keeps)?);
            }
            start = text.len();
        }
        let balances = Self::from_csv(&text)?;
        let Some((kept, digest)) = keys else { return Ok(balances) };
        Ok(Self { inheritance: Some(kept), whole_digest: Some(digest), ..balances })
    }

    /// The file for a network's folder.
    pub fn to_csv(&self) -> Vec<u8> {
        let mut text = "account,balance\n".to_owned();
        for (account, Amount(balance)) in &self.balances {
            writeln!(text, "{account},{balance}").expect("a string takes any text");
        }
        text.extend(self.inheritance.as_ref().map(Inheritance::to_text));
        text.into_bytes()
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
        Ok(Self {
            balances,
            total: total.ok_or(OpeningError::Overflow)?,
            inheritance: None,
            whole_digest: None,
        })
    }

    /// Every account and its balance.
    pub fn balances(&self) -> &[(AccountId, Amount)] {
        &self.balances
    }

    /// Those of one cooperative.
    pub fn of(&self, cooperative: CooperativeId) -> &[(AccountId, Amount)] {
        let first = self.balances.partition_point(|(id, _)| id.cooperative < cooperative);
        let end = self.balances.partition_point(|(id, _)| id.cooperative <= cooperative);
        &self.balances[first..end]
    }

    /// What a manifest says of these balances.
    pub fn opening(&self) -> Opening {
        let lines = self.balances.iter().map(|(account, balance)| (Lasting(account), balance));
        let digest = BALANCES.hash_list(lines);
        let Some(keys) = &self.inheritance else {
            return Opening::Imported { digest, total: self.total };
        };
        let digest = BALANCES.hash(&(digest, self.whole_digest.unwrap_or_else(|| keys.digest())));
        Opening::Inherited { digest, total: self.total, keys_since_ms: keys.since_ms }
    }
}
