//! The lab's `trace.jsonl`, as calls to the database.

use std::{
    fs::File,
    io::{BufReader, Read},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

/// The first line. Shards mean nothing here.
#[derive(Clone, Copy, Deserialize)]
pub struct Size {
    pub cooperatives: u32,
    pub accounts_per_cooperative: u32,
    pub opening_balance: u64,
}

impl Size {
    pub fn accounts(self) -> u64 {
        u64::from(self.cooperatives) * u64::from(self.accounts_per_cooperative)
    }

    pub fn has(self, account: i64) -> bool {
        account >> 32 < self.cooperatives.into() && (account as u32) < self.accounts_per_cooperative
    }
}

#[derive(Clone)]
pub enum Call {
    Transfer(Transfer),
    Read { account: i64 },
}

#[derive(Clone)]
pub struct Transfer {
    /// It has the submitter in the upper 32 bits, and [`Self::op`] below them. With that number
    /// alone, all inserts would queue for one page of the index.
    pub id: i64,
    /// No two have the same account.
    pub legs: Box<[Leg]>,
}

impl Transfer {
    /// The number of the operation that first sent it.
    pub fn op(&self) -> usize {
        self.id as u32 as usize
    }
}

#[derive(Clone, Copy)]
pub struct Leg {
    pub account: i64,
    /// Below zero for a debit.
    pub change: i64,
}

pub struct Trace {
    pub size: Size,
    /// Each with the microsecond at which it is due.
    pub calls: Vec<(u64, Call)>,
}

#[derive(Deserialize)]
struct Line {
    at_us: u64,
    #[serde(default)]
    debits: Vec<(String, i64)>,
    #[serde(default)]
    credits: Vec<(String, i64)>,
    read: Option<String>,
    retry: Option<usize>,
}

impl Trace {
    pub fn read(path: &Path) -> Result<Self> {
        let parsed = File::open(path).map_err(Into::into).and_then(Self::parse);
        parsed.with_context(|| format!("cannot read {}", path.display()))
    }

    fn parse(file: impl Read) -> Result<Self> {
        let mut values = serde_json::Deserializer::from_reader(BufReader::new(file));
        let mut trace = Self { size: Size::deserialize(&mut values)?, calls: Vec::new() };
        for line in values.into_iter() {
            let (line, op): (Line, _) = (line?, trace.calls.len());
            let call = trace.call(&line).with_context(|| format!("op {op}"))?;
            trace.calls.push((line.at_us, call));
        }
        Ok(trace)
    }

    fn call(&self, line: &Line) -> Result<Call> {
        if let Some(account) = &line.read {
            return Ok(Call::Read { account: account_id(account)? });
        }
        if let Some(op) = line.retry {
            let Some((_, call @ Call::Transfer(_))) = self.calls.get(op) else {
                bail!("a retry names an earlier transfer");
            };
            return Ok(call.clone());
        }
        let mut legs = Vec::new();
        for (side, sign) in [(&line.debits, -1), (&line.credits, 1)] {
            for (account, amount) in side {
                ensure!(*amount > 0, "an amount must be above 0");
                legs.push(Leg { account: account_id(account)?, change: sign * amount });
            }
        }
        let sum: i128 = legs.iter().map(|leg| i128::from(leg.change)).sum();
        ensure!(sum == 0 && !legs.is_empty(), "a transfer's debits must equal its credits");
        let id = legs[0].account >> 32 << 32 | self.calls.len() as i64;
        legs.sort_unstable_by_key(|leg| leg.account);
        ensure!(legs.is_sorted_by(|a, b| a.account < b.account), "an account has two legs");
        Ok(Call::Transfer(Transfer { id, legs: legs.into() }))
    }
}

/// `COOP:MEMBER`, with the cooperative in the upper 32 bits.
fn account_id(account: &str) -> Result<i64> {
    let (cooperative, member) = account.split_once(':').context("an account is COOP:MEMBER")?;
    Ok(i64::from(cooperative.parse::<u16>()?) << 32 | i64::from(member.parse::<u32>()?))
}
