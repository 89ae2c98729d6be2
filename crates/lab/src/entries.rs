//! What the cooperatives' feeds said: `entries.csv`. Each cooperative's lines are in the order in
//! which they came.
//!
//! ```text
//! number,account,height,leg,side,amount,balance
//! 1,58:7,398,1,credit,300,1000300
//! ```

use std::{io::Write, path::Path};

use anyhow::{Result, bail};

use crate::{lines, size::Account};

const HEADING: &str = "number,account,height,leg,side,amount,balance";

/// A debit or a credit, as its cooperative heard of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Its number among that cooperative's entries.
    pub number: u64,
    /// Whose money.
    pub account: Account,
    /// The block that applied it.
    pub height: u64,
    /// The leg's number in its transfer. A gateway does not show it.
    pub leg: Option<u16>,
    /// Whether the money came in.
    pub is_credit: bool,
    /// How much.
    pub amount: u64,
    /// The balance after it.
    pub balance: u64,
}

impl Entry {
    /// Reads `entries.csv`.
    pub fn read_all(path: &Path) -> Result<Vec<Self>> {
        let mut rows = Vec::new();
        lines::read(path, |line| {
            match Vec::from_iter(line.split(','))[..] {
                _ if rows.is_empty() && line == HEADING => {}
                [number, account, height, leg, side @ ("debit" | "credit"), amount, balance] => {
                    rows.push(Self {
                        number: number.parse()?,
                        account: account.parse()?,
                        height: height.parse()?,
                        leg: (!leg.is_empty()).then(|| leg.parse()).transpose()?,
                        is_credit: side == "credit",
                        amount: amount.parse()?,
                        balance: balance.parse()?,
                    });
                }
                _ => bail!("expected the columns `{HEADING}`"),
            }
            Ok(())
        })?;
        Ok(rows)
    }

    /// Writes `entries.csv`.
    pub fn write_all(path: &Path, rows: &[Self]) -> Result<()> {
        lines::write(path, |writer| {
            writeln!(writer, "{HEADING}")?;
            rows.iter().try_for_each(|row| {
                let Self { number, account, height, leg, is_credit, amount, balance } = row;
                let leg = leg.map(|leg| leg.to_string()).unwrap_or_default();
                let side = if *is_credit { "credit" } else { "debit" };
                writeln!(writer, "{number},{account},{height},{leg},{side},{amount},{balance}")
            })
        })
    }
}
