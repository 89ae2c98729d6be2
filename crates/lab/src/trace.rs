//! What is to be sent, and when: `trace.jsonl`.
//!
//! The first line is the network's [`Size`]. Each further line is an [`Operation`], sorted by time
//! and numbered from 0:
//!
//! ```text
//! {"shards":40,"cooperatives":400,"accounts_per_cooperative":50000,"opening_balance":1000000}
//! {"at_us":120,"debits":[["17:40021",500]],"credits":[["58:7",300],["99:12",200]]}
//! {"at_us":130,"read":"58:7","by":58}
//! {"at_us":140,"retry":0}
//! ```

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    lines,
    size::{Account, Size},
};

/// An operation's number in its trace.
pub type Op = u32;

/// No operation is due later than a year into the run.
const MAX_AT_US: u64 = 365 * 24 * 3_600 * 1_000_000;

/// An account and an amount, in minor units.
pub type Leg = (Account, u64);

/// A transfer as a trace has it. It may be malformed, or name accounts that do not exist.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Transfer {
    /// The payers.
    pub debits: Box<[Leg]>,
    /// The payees.
    pub credits: Box<[Leg]>,
}

impl Transfer {
    /// The debits, then the credits. A leg's number is its place in this order.
    pub fn legs(&self) -> impl Iterator<Item = Leg> + Clone {
        self.debits.iter().chain(&self.credits).copied()
    }

    /// The leg with this number.
    pub fn leg(&self, number: usize) -> Option<Leg> {
        self.debits.get(number).or_else(|| self.credits.get(number - self.debits.len())).copied()
    }

    /// The cooperative of the first debit, which submits it.
    pub fn submitter(&self) -> Option<u32> {
        self.debits.first().map(|(account, _)| account.cooperative)
    }

    /// The submitter's shard.
    pub fn home(&self, size: &Size) -> Option<u16> {
        size.shard_of(self.submitter()?)
    }

    /// The shards involved, ascending.
    pub fn shards(&self, size: &Size) -> Vec<u16> {
        let shards = self.legs().filter_map(|(account, _)| size.shard_of(account.cooperative));
        let mut shards = Vec::from_iter(shards);
        shards.sort_unstable();
        shards.dedup();
        shards
    }
}

/// What an operation does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Action {
    /// Signs and submits a transfer.
    Transfer(Transfer),
    /// Reads a balance.
    Read {
        /// Whose.
        #[serde(rename = "read")]
        account: Account,
        /// The cooperative that asks.
        by: u32,
    },
    /// Sends an earlier operation's identical signed transfer again.
    Retry {
        /// That operation: a transfer, or a retry of one.
        #[serde(rename = "retry")]
        of: Op,
    },
}

impl Action {
    /// The cooperative that performs it, unless it is a retry or has no payer.
    pub fn cooperative(&self) -> Option<u32> {
        match self {
            Self::Transfer(transfer) => transfer.submitter(),
            Self::Read { by, .. } => Some(*by),
            Self::Retry { .. } => None,
        }
    }
}

/// An action, and when it is due.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Line")]
pub struct Operation {
    /// Microseconds from the start of the run.
    pub at_us: u64,
    /// What it does.
    #[serde(flatten)]
    pub action: Action,
}

/// Every field that a line can have. Parsing this is several times quicker than trying each shape.
#[derive(Deserialize)]
struct Line {
    at_us: u64,
    debits: Option<Box<[Leg]>>,
    credits: Option<Box<[Leg]>>,
    read: Option<Account>,
    by: Option<u32>,
    retry: Option<Op>,
}

impl TryFrom<Line> for Operation {
    type Error = anyhow::Error;

    fn try_from(line: Line) -> Result<Self> {
        let action = match (line.debits, line.credits, line.read, line.retry) {
            (Some(debits), Some(credits), None, None) => {
                Action::Transfer(Transfer { debits, credits })
            }
            (None, None, Some(account), None) => {
                Action::Read { account, by: line.by.unwrap_or(account.cooperative) }
            }
            (None, None, None, Some(of)) => Action::Retry { of },
            _ => bail!("an operation has either `debits` and `credits`, or `read`, or `retry`"),
        };
        Ok(Self { at_us: line.at_us, action })
    }
}

/// A network's size and the operations to play through it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trace {
    size: Size,
    operations: Vec<Operation>,
}

impl Trace {
    /// A trace with no operations yet.
    pub fn new(size: Size) -> Result<Self> {
        size.check()?;
        Ok(Self { size, operations: Vec::new() })
    }

    /// Appends an operation, and returns its number.
    pub fn push(&mut self, operation: Operation) -> Result<Op> {
        ensure!(self.operations.len() < Op::MAX as usize, "the trace has too many operations");
        ensure!(operation.at_us >= self.last_us(), "operations must be sorted by `at_us`");
        ensure!(operation.at_us <= MAX_AT_US, "`at_us` is more than a year");
        let op = self.operations.len() as Op;
        if let Action::Retry { of } = operation.action {
            ensure!(of < op && self.transfer(of).is_some(), "a retry names an earlier transfer");
        }
        self.operations.push(operation);
        Ok(op)
    }

    /// The network's size.
    pub fn size(&self) -> &Size {
        &self.size
    }

    /// The operations, in order.
    pub fn operations(&self) -> &[Operation] {
        &self.operations
    }

    /// When `op` is due. There must be such an operation.
    pub fn due_us(&self, op: Op) -> u64 {
        self.operations[op as usize].at_us
    }

    /// Takes out the operations of one cooperative, and numbers the rest again. The trace must have no
    /// retries.
    pub fn extract(&mut self, cooperative: u32) -> Vec<Operation> {
        let is_its = |it: &mut Operation| it.action.cooperative() == Some(cooperative);
        self.operations.extract_if(.., is_its).collect()
    }

    /// Puts more operations among these, as if they had been numbered after them. Returns the new
    /// numbers: first of these, and then of those.
    pub fn interleave(&mut self, more: Vec<Operation>) -> Result<Vec<Op>> {
        let all = std::mem::take(&mut self.operations).into_iter().chain(more);
        let mut all = Vec::from_iter(all.enumerate());
        all.sort_by_key(|(_, operation)| operation.at_us);
        let mut numbers = vec![0; all.len()];
        for (place, mut operation) in all {
            if let Action::Retry { of } = &mut operation.action {
                *of = numbers[*of as usize];
            }
            numbers[place] = self.push(operation)?;
        }
        Ok(numbers)
    }

    /// When the last operation is due.
    pub fn last_us(&self) -> u64 {
        self.operations.last().map_or(0, |operation| operation.at_us)
    }

    /// The transfer that `op` sends, if it sends one, and the first operation that does.
    pub fn transfer(&self, mut op: Op) -> Option<(Op, &Transfer)> {
        loop {
            match &self.operations.get(op as usize)?.action {
                Action::Transfer(transfer) => return Some((op, transfer)),
                Action::Retry { of } => op = *of,
                Action::Read { .. } => return None,
            }
        }
    }

    /// The cooperative that performs `op`. It need not exist.
    pub fn cooperative(&self, op: Op) -> Option<u32> {
        let first = self.transfer(op).map_or(op, |(first, _)| first);
        self.operations.get(first as usize)?.action.cooperative()
    }

    /// Reads and checks a trace file.
    pub fn read(path: &Path) -> Result<Self> {
        let mut trace: Option<Self> = None;
        lines::read(path, |line| {
            match &mut trace {
                None => trace = Some(Self::new(serde_json::from_str(line)?)?),
                Some(trace) => _ = trace.push(serde_json::from_str(line)?)?,
            }
            Ok(())
        })?;
        trace.with_context(|| format!("{} is empty", path.display()))
    }

    /// Writes a trace file.
    pub fn write(&self, path: &Path) -> Result<()> {
        lines::write(path, |writer| {
            lines::write_json(writer, &[self.size])?;
            lines::write_json(writer, &self.operations)
        })
    }
}
