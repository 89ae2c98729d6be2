//! `tallyport transfer --csv`: a file of payments, each made at most once however often the command
//! is run, wherever it is killed, and on whichever machines.
//!
//! The [file](sheet) becomes one transfer, or one for each line. The payroll's name decides the ids
//! of all [attempts] at each transfer, and the ledger's [trail] shows which have paid. The [record]
//! on this machine keeps receipts and declines, and spares a finished payroll the search.

mod attempts;
mod paying;
mod record;
mod report;
mod sheet;
mod trail;

use std::{collections::BTreeMap, ffi::OsString, fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::ValueHint;
use tallyport_client::{self as client, IdempotencyKey, unix_ms};

use self::{
    attempts::Name,
    paying::Payer,
    record::{Payment, Record},
    sheet::Sheet,
    trail::Trail,
};
use crate::{answer::Answer, ending::Ending, interrupt::Interrupt};

/// A payroll's runs are looked for from this long before its key's time, which allows for clocks.
const KEY_MARGIN_MS: u64 = 600_000;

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
    #[arg(long, value_name = "NAME", conflicts_with = "key")]
    name: Option<OsString>,
    /// Try again what an earlier run saw declined, as for want of funds
    #[arg(long)]
    retry_declined: bool,
}

pub async fn run(
    args: Args,
    key: Option<IdempotencyKey>,
    reference: &str,
    ending: Ending,
) -> Result<Answer> {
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

    let made_ms = key.as_ref().map(|key| key.id().time_ms());
    ensure!(made_ms < Some(unix_ms() + KEY_MARGIN_MS / 2), "the key is dated in the future");
    let chosen = key.map(|key| key.id().to_string().into()).or(args.name);
    let name = chosen.as_deref().or(args.csv.file_name()).unwrap_or_default();
    ensure!(PathBuf::from(name).file_name() == Some(name), "a payroll's name is like a file's");
    let (payrolls, may_repeat) = (session.memory.payrolls()?, chosen.is_some());

    let since_ms = made_ms.map(|made_ms| made_ms.saturating_sub(KEY_MARGIN_MS));
    let mut trail = Trail::new(&client, Name::of(name), &transfers, since_ms);
    if Record::is_new(&payrolls, name, may_repeat, &transfers)? {
        // Ids keep a payroll from paying twice under one name. Only a fresh feed shows another name.
        if !may_repeat && let Err(error) = trail.await_present(session.timeout).await {
            return session.unanswered(error);
        }
        if let Err(error) = trail.catch_up().await {
            return session.unanswered(error.downcast::<client::Error>()?);
        }
        ensure!(
            may_repeat || !trail.is_a_copy(),
            "the ledger shows that these payments were begun under another name, so nothing was \
             sent. To finish that payroll, give its --name or --key. To pay once more, give a new one"
        );
    }
    let mut record = Record::open(&payrolls, name, may_repeat, &transfers, &sheet)?;
    // Another machine may since have tried again what this one saw aborted.
    if record.payments.iter().any(Payment::is_aborted)
        && let Err(error) = trail.catch_up().await
    {
        return session.unanswered(error.downcast::<client::Error>()?);
    }
    let is_paid =
        |(number, payment): &(u16, &Payment)| payment.is_paid() || trail.paid(*number).is_some();
    let paid_before = (0..).zip(&record.payments).filter(is_paid).count();
    if paid_before < transfers.len() {
        session.check_clock(&client, sheet.lines[0].from.cooperative).await?;
    }

    let payer = Payer { session, client: &client, retry_declined: args.retry_declined };
    let stop = payer.pay(&mut record, trail, Interrupt::catch()?).await.err();
    let run = report::Run { record: &record, ending: &ending, paid_before, stop };
    Ok(if args.line_by_line { run.by_line(&sheet, args.receipts.as_deref()) } else { run.as_one() })
}
