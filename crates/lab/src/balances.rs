//! Every account's state before a run (`opening.csv`) and after it (`balances.csv`).

use std::{io::Write, path::Path};

use anyhow::{Context, Result, bail, ensure};
use rayon::iter::Either;

use crate::{
    lines,
    size::{Account, Size},
};

/// A line of `balances.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    /// Whose.
    pub account: Account,
    /// Its money, including what is held.
    pub balance: u64,
    /// What undecided transfers may yet take.
    pub held: u64,
}

impl Balance {
    const HEADING: &str = "account,balance,held";

    /// Reads `balances.csv`.
    pub fn read_all(path: &Path) -> Result<Vec<Self>> {
        read_table(path, Self::HEADING, |account, balance, held| {
            Ok(Self { account, balance, held: held.parse()? })
        })
    }

    /// Writes `balances.csv`.
    pub fn write_all(path: &Path, rows: &[Self]) -> Result<()> {
        lines::write(path, |writer| {
            writeln!(writer, "{}", Self::HEADING)?;
            rows.iter().try_for_each(|r| writeln!(writer, "{},{},{}", r.account, r.balance, r.held))
        })
    }
}

/// Whether an account can pay and be paid. No operation of a trace changes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// It can.
    Open,
    /// It can only be paid.
    Blocked,
    /// It cannot, for now.
    Frozen,
    /// It cannot, for good.
    Closed,
}

impl Status {
    fn name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Blocked => "blocked",
            Self::Frozen => "frozen",
            Self::Closed => "closed",
        }
    }
}

/// An account as a run finds it: a line of `opening.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Start {
    /// Whose.
    pub account: Account,
    /// Its money. None of it is held.
    pub balance: u64,
    /// Whether it can pay and be paid.
    pub status: Status,
}

/// The accounts that a run starts from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Opening {
    /// Those of a fresh network.
    Generated(Size),
    /// Those of a network that may have been used, ascending.
    Recorded(Vec<Start>),
}

impl Opening {
    const HEADING: &str = "account,balance,status";

    /// An account's start, if it exists.
    pub fn get(&self, account: Account) -> Option<Start> {
        match self {
            Self::Generated(size) => size.has(account).then(|| fresh(size, account)),
            Self::Recorded(rows) => {
                rows.binary_search_by_key(&account, |row| row.account).ok().map(|at| rows[at])
            }
        }
    }

    /// Every account's start, ascending.
    pub fn iter(&self) -> impl Iterator<Item = Start> {
        match self {
            Self::Generated(size) => Either::Left(size.accounts().map(|a| fresh(size, a))),
            Self::Recorded(rows) => Either::Right(rows.iter().copied()),
        }
    }

    /// Reads `opening.csv`.
    pub fn read(path: &Path) -> Result<Self> {
        let rows = read_table(path, Self::HEADING, |account, balance, name| {
            let mut statuses =
                [Status::Open, Status::Blocked, Status::Frozen, Status::Closed].into_iter();
            let status = statuses.find(|status| status.name() == name);
            Ok(Start { account, balance, status: status.context("there is no such status")? })
        })?;
        let ascending = rows.is_sorted_by(|a, b| a.account < b.account);
        ensure!(ascending, "{} must list each account once, in order", path.display());
        Ok(Self::Recorded(rows))
    }

    /// Writes `opening.csv`.
    pub fn write(&self, path: &Path) -> Result<()> {
        lines::write(path, |writer| {
            writeln!(writer, "{}", Self::HEADING)?;
            self.iter().try_for_each(|Start { account, balance, status }| {
                writeln!(writer, "{account},{balance},{}", status.name())
            })
        })
    }
}

fn fresh(size: &Size, account: Account) -> Start {
    Start { account, balance: size.opening_balance, status: Status::Open }
}

/// Reads lines of an account, a balance and one more column.
fn read_table<T>(
    path: &Path,
    heading: &str,
    row: impl Fn(Account, u64, &str) -> Result<T>,
) -> Result<Vec<T>> {
    let mut rows = Vec::new();
    lines::read(path, |line| {
        if rows.is_empty() && line == heading {
            return Ok(());
        }
        let mut columns = line.splitn(3, ',');
        let [Some(account), Some(balance), Some(last)] = [(); 3].map(|()| columns.next()) else {
            bail!("expected the columns `{heading}`");
        };
        rows.push(row(account.parse()?, balance.parse()?, last)?);
        Ok(())
    })?;
    Ok(rows)
}
