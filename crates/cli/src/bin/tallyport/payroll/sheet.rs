//! A payroll's file: CSV with the columns `from,to,amount`, and perhaps `reference`, in any order.
//! Amounts are whole minor units, as in every file. One bad line refuses the whole file.

use std::{collections::BTreeSet, fs::File, io::Read, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use csv::StringRecord;
use serde::Deserialize;
use tallyport_protocol::{AccountId, Amount, Few, Leg, MAX_LEGS, Malformed, Transfer, read_csv};

/// Every line's request and receipt are held in memory, a few kilobytes each.
const MAX_LINES: usize = 50_000;

/// Room for that many lines with the longest references.
const MAX_BYTES: u64 = 16 << 20;

/// A file that has been read and checked.
pub struct Sheet {
    pub bytes: Vec<u8>,
    /// Never empty.
    pub lines: Vec<Line>,
}

/// One payment.
pub struct Line {
    /// As an editor counts: the heading is line 1.
    pub number: u64,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    pub reference: String,
}

impl Sheet {
    /// Reads a file. Lines that have no reference get `reference`.
    pub fn read(path: &Path, reference: &str) -> Result<Self> {
        let mut bytes = Vec::new();
        File::open(path)?.take(MAX_BYTES + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= MAX_BYTES, "it is larger than {} MiB", MAX_BYTES >> 20);
        // The reader counts only line feeds, and a line that ends in both as the one before.
        let text = str::from_utf8(&bytes).context("it is not UTF-8")?;
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        let mut reader = read_csv(text.as_bytes())?;
        let heading = reader.headers()?.clone();
        let columns = BTreeSet::from_iter(heading.iter().filter(|&name| name != "reference"));
        ensure!(
            columns == ["from", "to", "amount"].into(),
            "its first line must be `from,to,amount` or `from,to,amount,reference`"
        );
        let mut lines = Vec::new();
        for cells in reader.records() {
            ensure!(lines.len() < MAX_LINES, "it has more than {MAX_LINES} payments");
            let cells = cells?;
            let number = line_number(&text, &cells);
            let line = Line::parse(number, &heading, &cells, reference);
            lines.push(line.with_context(|| format!("line {number}"))?);
        }
        ensure!(!lines.is_empty(), "it has no payments");
        Ok(Self { bytes, lines })
    }

    /// The first `count` lines together, with one leg for each account. The legs are sorted, so the
    /// order of the lines makes no difference.
    pub fn as_one_transfer(&self, count: usize) -> Result<Transfer> {
        let reference = self.lines[0].reference.clone();
        let mut transfer = Transfer {
            debits: Vec::new().into(),
            credits: Vec::new().into(),
            reference,
            full_vote: false,
        };
        for Line { number, from, to, amount, reference } in &self.lines[..count] {
            ensure!(*reference == transfer.reference, "line {number} has another reference");
            add(&mut transfer.debits, *from, *amount)?;
            add(&mut transfer.credits, *to, *amount)?;
        }
        transfer.debits.sort_unstable_by_key(|leg| leg.account);
        transfer.credits.sort_unstable_by_key(|leg| leg.account);
        transfer.check()?;
        Ok(transfer)
    }
}

impl Line {
    fn parse(number: u64, heading: &StringRecord, cells: &StringRecord, all: &str) -> Result<Self> {
        #[derive(Deserialize)]
        struct Cells<'a> {
            from: &'a str,
            to: &'a str,
            amount: &'a str,
            reference: Option<&'a str>,
        }
        let Cells { from, to, amount, reference } = cells.deserialize(Some(heading))?;
        let not_whole = |_| anyhow!("{amount:?} is not whole minor units, such as 1250 for 12.50");
        let amount = Amount(amount.parse().map_err(not_whole)?);
        let reference = reference.unwrap_or(all).to_owned();
        let line = Self { number, from: from.parse()?, to: to.parse()?, amount, reference };
        line.transfer().check()?;
        Ok(line)
    }

    /// This line by itself.
    pub fn transfer(&self) -> Transfer {
        let side = |account| vec![Leg { account, amount: self.amount }];
        let reference = self.reference.clone();
        Transfer {
            debits: side(self.from).into(),
            credits: side(self.to).into(),
            reference,
            full_vote: false,
        }
    }
}

/// The reader places a record where the last one ended, before any empty lines.
fn line_number(text: &str, cells: &StringRecord) -> u64 {
    let position = cells.position().expect("a record that was read has a position");
    let after = text.as_bytes().iter().skip(position.byte() as usize);
    position.line() + after.take_while(|&&byte| byte == b'\n').count() as u64
}

fn add(legs: &mut Few<Leg>, account: AccountId, amount: Amount) -> Result<(), Malformed> {
    if let Some(leg) = legs.iter_mut().find(|leg| leg.account == account) {
        leg.amount = leg.amount.checked_add(amount).ok_or(Malformed::Overflow)?;
    } else if legs.len() < MAX_LEGS {
        legs.push(Leg { account, amount });
    } else {
        return Err(Malformed::TooManyLegs);
    }
    Ok(())
}
