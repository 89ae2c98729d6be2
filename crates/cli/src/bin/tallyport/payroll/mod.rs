//! `tallyport transfer --csv`: a file of payments, each made at most once however often the command
//! is run, and wherever it is killed.
//!
//! The [file](sheet) becomes one transfer, or one for each line. A transfer's signed request is on
//! [record] before it is sent. From then on only that very request is sent, which can apply only
//! once, until the network certifies that it was aborted. Only then may a new one take its place.

mod paying;
mod record;
mod report;
mod sheet;

use std::{collections::BTreeMap, ffi::OsString, fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::ValueHint;

use self::{paying::Payer, record::Record, sheet::Sheet};
use crate::{answer::Answer, ending::Ending, interrupt::Interrupt};

#[derive(clap::Args)]
#[group(id = "payroll", requires = "csv")]
pub struct Args {
    /// Make the payments in this file, all or none. Its columns are from,to,amount and perhaps
    /// reference, with amounts in minor units. Running it again pays nobody twice
    #[arg(long, value_name = "FILE", required = false, value_hint = ValueHint::FilePath)]
    csv: PathBuf,
    /// Make each line a transfer of its own, with its own result
    #[arg(long, conflicts_with = "receipt")]
    line_by_line: bool,
    /// Write each line's certified outcome to LINE.receipt in this folder
    #[arg(long, value_name = "FOLDER", requires = "line_by_line", value_hint = ValueHint::DirPath)]
    receipts: Option<PathBuf>,
    /// What this payroll is remembered by. A new name pays anew [default: the file's name]
    #[arg(long, value_name = "NAME")]
    name: Option<OsString>,
    /// Try again what an earlier run saw declined, as for want of funds
    #[arg(long)]
    retry_declined: bool,
}

pub async fn run(args: Args, reference: &str, ending: Ending) -> Result<Answer> {
    let session = &ending.session;
    let file = args.csv.display();
    let sheet = Sheet::read(&args.csv, reference).with_context(|| format!("cannot use {file}"))?;
    let transfers = if args.line_by_line {
        Vec::from_iter(sheet.lines.iter().map(sheet::Line::transfer))
    } else {
        let advice = || format!("{file} cannot be one transfer, though --line-by-line would do");
        vec![sheet.as_one_transfer().with_context(advice)?]
    };
    let payers = sheet.lines.iter().map(|line| (line.from.cooperative, line.from));
    let client = session.connect_for(&Vec::from_iter(BTreeMap::from_iter(payers).into_values()))?;
    if let Some(folder) = &args.receipts {
        let failure = || format!("cannot write receipts in {}", folder.display());
        fs::create_dir_all(folder).with_context(failure)?;
        tempfile::tempfile_in(folder).with_context(failure)?;
    }

    let name = args.name.as_deref().or(args.csv.file_name()).unwrap_or_default();
    ensure!(PathBuf::from(name).file_name() == Some(name), "a payroll's name is like a file's");
    let may_repeat = args.name.is_some();
    let mut record =
        Record::open(&session.memory.payrolls()?, name, may_repeat, transfers, &sheet)?;
    let paid_before = record.payments.iter().filter(|payment| payment.is_paid()).count();

    let payer = Payer { session, client, retry_declined: args.retry_declined };
    let stop = payer.pay(&mut record, Interrupt::catch()?).await.err();
    let run = report::Run { record: &record, ending: &ending, paid_before, stop };
    Ok(if args.line_by_line { run.by_line(&sheet, args.receipts.as_deref()) } else { run.as_one() })
}
