//! A payroll's file: a [spreadsheet] with the columns `from,to,amount`, and perhaps `reference` and `end_to_end`.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use tallyport::spreadsheet::{self, Checked, Fault, Flags, Layout, Reading, Row};
use tallyport_protocol::{AccountId, Amount, Leg, Transfer};

use crate::answer::warn;

/// Every line's request and receipt are held in memory, a few kilobytes each.
const MAX_LINES: usize = 50_000;

/// Room for that many lines in UTF-16, with the longest references and further columns.
const MAX_BYTES: u64 = 64 << 20;

const ALL_PAID: &str =
    "Every line of a payroll is paid. Remove the lines that should not be, and then the column.";

const LAYOUT: Layout = Layout {
    rows: "payments",
    max_rows: MAX_LINES,
    required: &["from", "to", "amount"],
    optional: &["reference", "end_to_end"],
    amount: Some("amount"),
    keys: &["from", "to"],
    is_key: spreadsheet::is_account,
    checked: &[
        Checked {
            names: &["status", "payment status", "outcome"],
            harmless: &["due", "approved", "active"],
            way_on: ALL_PAID,
        },
        Checked {
            names: &["paid", "paid on", "date paid", "cancelled", "canceled"],
            harmless: &["no", "false", "0"],
            way_on: ALL_PAID,
        },
    ],
};

/// A file that has been read and checked.
pub struct Sheet {
    pub bytes: Vec<u8>,
    /// Never empty.
    pub lines: Vec<Line>,
}

/// One payment.
#[derive(serde::Serialize)]
pub struct Line {
    /// As an editor counts, from 1.
    #[serde(rename = "line")]
    pub number: u64,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    pub reference: String,
    pub end_to_end: String,
}

impl Sheet {
    /// Reads a file. Lines that have no reference get `reference`.
    pub fn read(path: &Path, flags: &Flags, reference: &str) -> Result<Self> {
        let bytes = spreadsheet::load(path, MAX_BYTES)?;
        let (mut lines, mut last) = (Vec::new(), String::new());
        let mut reading = Reading::new(&bytes, &LAYOUT, flags, |row| {
            last = row.free_text("reference").to_owned();
            lines.extend(Line::parse(row, reference));
        })?;
        if let Some((column, (line, others))) = reading.stops_in.zip(lines.split_last()) {
            let cell = if column == "reference" { &last } else { &line.end_to_end };
            line.check_unended(column, cell, others, &mut reading);
        }
        reading.finish()?.iter().for_each(|it| warn(format_args!("{}: {it}", path.display())));
        Ok(Self { bytes, lines })
    }

    /// Refuses the file if other flags would have.
    pub fn check(&self, flags: &Flags) -> Result<()> {
        Reading::new(&self.bytes, &LAYOUT, flags, |_| {})?.finish().map(drop)
    }

    /// Its payers and the employer, each once.
    pub fn accounts(&self, employer: AccountId) -> Vec<AccountId> {
        Vec::from_iter(BTreeSet::from_iter(self.lines.iter().map(|it| it.from).chain([employer])))
    }

    /// The transfers that pay it. Each has its first debit at the employer's cooperative, which keeps the keys.
    pub fn transfers(&self, employer: Option<AccountId>, by_line: bool) -> Result<Vec<Transfer>> {
        let mut transfers = match by_line {
            true => Vec::from_iter(self.lines.iter().map(Line::transfer)),
            false => vec![
                self.as_one()
                    .context("it cannot be one transfer, though --line-by-line would do")?,
            ],
        };
        let Some(AccountId { cooperative, .. }) = employer else { return Ok(transfers) };
        for (Transfer { debits, .. }, line) in transfers.iter_mut().zip(&self.lines) {
            debits.sort_by_key(|leg| leg.account.cooperative != cooperative);
            ensure!(
                debits[0].account.cooperative == cooperative,
                "line {} is paid by {}, but each transfer needs a payer at the employer's \
                 cooperative, {cooperative}.\nLines that another cooperative pays are a payroll of \
                 their own. Move only lines there that this one has not paid",
                line.number,
                line.from
            );
        }
        Ok(transfers)
    }

    /// The lines together, with one leg for each account, so their order makes no difference.
    pub fn as_one(&self) -> Result<Transfer> {
        let (first, mut sides) = (self.lines[0].transfer(), [BTreeMap::new(), BTreeMap::new()]);
        for Line { number, from, to, amount, reference, end_to_end } in &self.lines {
            ensure!(*reference == first.reference, "line {number} has another reference");
            ensure!(*end_to_end == first.end_to_end, "line {number} has another end-to-end id");
            for (side, &account) in sides.iter_mut().zip([from, to]) {
                let leg = side.entry(account).or_insert(Leg { account, amount: Amount::ZERO });
                leg.amount = leg.amount.saturating_add(*amount);
            }
        }
        let [debits, credits] = sides.map(|side| side.into_values().collect());
        let transfer = Transfer { debits, credits, ..first };
        Ok(transfer.check().map(|()| transfer)?)
    }
}

impl Line {
    fn parse(row: &mut Row, all: &str) -> Option<Self> {
        let (from, to) = (row.account("from"), row.account("to"));
        let reference = Some(row.free_text("reference")).filter(|it| !it.is_empty());
        let reference = reference.unwrap_or(all).to_owned();
        let end_to_end = row.free_text("end_to_end").to_owned();
        let line = Self {
            number: row.number,
            from: from?,
            to: to?,
            amount: row.amount?,
            reference,
            end_to_end,
        };
        let way_on = "Put the line right, or remove it.";
        line.transfer().check().map_err(|why| row.refuse(Fault::new(why, way_on))).ok()?;
        Some(line)
    }

    /// The file stops in this line's reference or end-to-end id, at `cell`. No total can bear that out,
    /// but the other lines may bear it out or speak against it.
    fn check_unended(&self, column: &str, cell: &str, others: &[Self], reading: &mut Reading) {
        let is_cut = match column {
            "reference" if others.iter().any(|it| it.reference == self.reference) => return,
            "reference" => others.iter().any(|it| it.reference.starts_with(cell)),
            _ => others.iter().map(|it| it.end_to_end.len()).min() > Some(cell.len()),
        };
        let number = self.number;
        if is_cut {
            let cause = "has no line end, and by the other lines it may be cut short";
            let way_on = "If the file is whole, add a newline at its end.";
            reading.refuse(number, Fault::of(cell, cause, way_on));
        } else {
            let text =
                format!("line {number} has no line end, and its {column} is read as {cell:?}");
            reading.warnings.push(text);
        }
    }

    /// This line by itself.
    pub fn transfer(&self) -> Transfer {
        let side = |account| vec![Leg { account, amount: self.amount }];
        Transfer {
            debits: side(self.from).into(),
            credits: side(self.to).into(),
            reference: self.reference.clone(),
            end_to_end: self.end_to_end.clone(),
            ..Default::default()
        }
    }
}
