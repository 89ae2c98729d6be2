//! A payroll's file: a [spreadsheet] with the columns `from,to,amount`, and perhaps `reference` and `end_to_end`.

use std::path::Path;

use anyhow::{Result, ensure};
use tallyport::spreadsheet::{self, Checked, Fault, Flags, Layout, Reading, Row};
use tallyport_protocol::{
    AccountId, Amount, Exponent, Few, Leg, MAX_LEGS, Malformed, Network, Transfer,
};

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
            names: &["paid", "cancelled", "canceled"],
            harmless: &["no", "false", "0"],
            way_on: ALL_PAID,
        },
    ],
};

/// The flags about the file itself.
#[derive(clap::Args)]
#[command(mut_group("spreadsheet", |it| it.requires("csv").conflicts_with_all(["from", "to"])))]
pub struct FileArgs {
    #[command(flatten)]
    pub flags: Flags,
    /// Show the file's payments as they are read, and send nothing
    #[arg(long, requires = "csv", conflicts_with_all = ["from", "to"])]
    pub dry_run: bool,
}

impl FileArgs {
    /// How a file is read for this network.
    pub fn flags_for(&self, network: Option<&Network>) -> Flags {
        let currency = network.and_then(|it| it.bylaws().currency.clone());
        Flags {
            currency,
            exponent: network.map(Network::exponent).unwrap_or_default(),
            ..self.flags.clone()
        }
    }
}

/// Whether a path names a pipe or a descriptor, and not a file of its own.
pub fn is_pipe(path: &Path) -> bool {
    ["-", "/dev/stdin", "/dev/fd", "/proc"].iter().any(|it| path.starts_with(it))
        || path.metadata().is_ok_and(|it| !it.is_file() && !it.is_dir())
}

/// A file that has been read and checked.
pub struct Sheet {
    pub bytes: Vec<u8>,
    /// Never empty.
    pub lines: Vec<Line>,
    /// What its amounts were read with.
    pub exponent: Exponent,
}

/// One payment.
pub struct Line {
    /// As an editor counts, from 1.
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
        let (mut lines, mut last) = (Vec::new(), (0, String::new()));
        let mut reading = Reading::new(&bytes, &LAYOUT, flags, |row| {
            last = (row.number, row.free_text("reference").to_owned());
            lines.extend(Line::parse(row, reference));
        })?;
        if reading.stops_in == Some("end_to_end") {
            let cause = "it has no line end, so its end-to-end id may be cut short";
            reading.refuse(
                last.0,
                Fault::new(cause, "If the file is whole, add a newline at its end."),
            );
        }
        if reading.stops_in == Some("reference")
            && let Some((line, others)) = lines.split_last().filter(|it| it.0.number == last.0)
        {
            line.check_unended_reference(&last.1, others, &mut reading);
        }
        reading.finish()?.iter().for_each(|it| warn(format_args!("{}: {it}", path.display())));
        Ok(Self { bytes, lines, exponent: flags.exponent })
    }

    /// Refuses the file if other flags would have.
    pub fn check(&self, flags: &Flags) -> Result<()> {
        Reading::new(&self.bytes, &LAYOUT, flags, |_| {})?.finish().map(drop)
    }

    /// The lines together, with one leg for each account. The legs are sorted, so the
    /// order of the lines makes no difference.
    pub fn as_one_transfer(&self) -> Result<Transfer> {
        let mut transfer = Transfer {
            debits: Few::default(),
            credits: Few::default(),
            ..self.lines[0].transfer()
        };
        for Line { number, from, to, amount, reference, end_to_end } in &self.lines {
            ensure!(*reference == transfer.reference, "line {number} has another reference");
            ensure!(*end_to_end == transfer.end_to_end, "line {number} has another end-to-end id");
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

    /// The file stops in this line's reference, at `cell`. No total can bear that out, but the other
    /// lines may bear it out or speak against it.
    fn check_unended_reference(&self, cell: &str, others: &[Self], reading: &mut Reading) {
        if others.iter().any(|other| other.reference == self.reference) {
            return;
        }
        if let Some(other) = others.iter().find(|other| other.reference.starts_with(cell)) {
            let cause = format!(
                "has no line end, and could be line {}'s reference cut short",
                other.number
            );
            let way_on = "If the file is whole, add a newline at its end. --expect-total cannot bear \
                          a reference out.";
            reading.refuse(self.number, Fault::of(cell, &cause, way_on));
        } else {
            let number = self.number;
            let text =
                format!("line {number} has no line end, and its reference is read as {cell:?}");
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
