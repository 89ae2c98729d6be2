//! `tallyport transfer --csv`: a file of payments, each made at most once however often the command
//! is run, wherever it is killed, and on whichever machines.
//!
//! A payroll is known by the name that its payer gives it, and a payment within it by what is [due](plan::Due).
//! The [file](sheet) becomes a [plan]: one transfer, or one for each line. The payroll's name decides
//! the ids of all [attempts] at each transfer, and the ledger's [trail] shows which have paid and which
//! are over. For the rest, [claims] have the ledger decide which plan the name stands for. The [record]
//! on this machine keeps receipts, and spares a finished payroll the search. The ledger has the [declines] too.

mod attempts;
mod changes;
mod claims;
mod dating;
mod declines;
mod dry_run;
mod key;
mod notes;
mod paid;
mod paying;
mod plan;
mod receipts;
mod record;
mod report;
mod roll;
mod shards;
mod sheet;
mod stop;
#[cfg(test)]
mod tests;
mod trail;

use std::{collections::BTreeSet, ffi::OsString, path::PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueHint;
use indicatif::{ProgressBar, ProgressStyle};
use tallyport_client::{self as client, IdempotencyKey, payrolls::KEY_MARGIN_MS, unix_ms};
use tallyport_protocol::RequestId;

pub use self::sheet::FileArgs;
use self::{
    attempts::Name,
    paying::Payer,
    plan::Plan,
    receipts::Files,
    sheet::Sheet,
    stop::{Refusal, Stop},
};
use crate::{
    answer::{Answer, Verdict},
    clearing::Clearing,
    ending::{self, Doubt, Ending},
    interrupt::Interrupt,
    session::Session,
};

#[derive(clap::Args)]
#[group(id = "payroll", requires = "csv")]
pub struct Args {
    /// Make the payments in this file, or in standard input for -, all or none. Its columns are
    /// from,to,amount and perhaps reference. It needs --name or --key, under which it pays nobody twice
    #[arg(long, value_name = "FILE", required = false, value_hint = ValueHint::FilePath)]
    csv: PathBuf,
    /// Make each line a transfer of its own, with its own result
    #[arg(long, conflicts_with = "receipt")]
    line_by_line: bool,
    /// Write each line's certified outcome to LINE.receipt in this folder
    #[arg(long, value_name = "FOLDER", requires = "line_by_line", value_hint = ValueHint::DirPath)]
    receipts: Option<PathBuf>,
    /// The payroll's occasion, such as wages-2027-06. Use one name for a payroll and all its
    /// corrections. A new name pays every line anew
    #[arg(long, value_name = "NAME", conflicts_with = "key")]
    name: Option<OsString>,
    /// This file corrects an earlier one of that name or key, so pay only what is still unpaid
    #[arg(long)]
    correction: bool,
    /// Try again what an earlier run on any machine saw declined, as for want of funds
    #[arg(long)]
    retry_declined: bool,
}

pub async fn run(
    args: Args,
    reading: &FileArgs,
    key: Option<IdempotencyKey>,
    reference: &str,
    ending: ending::Args,
) -> Result<Answer> {
    let network = ending.network();
    let read = |name| {
        let file = args.csv.display();
        let sheet = Sheet::read(&args.csv, &reading.flags_for(network.as_deref()), reference)
            .with_context(|| format!("cannot use {file}"))?;
        Plan::new(name, args.correction, sheet, args.line_by_line).with_context(|| {
            format!("{file} cannot be one transfer, though --line-by-line would do")
        })
    };
    if reading.dry_run {
        return Ok(dry_run::answer(&read(OsString::new())?));
    }
    let key = key.map(|key| key.id());
    let name = key.map(|key| key.to_string().into()).or(args.name.clone()).context(
        "a payroll is known by its occasion, so give --name or --key, as in --name wages-2027-06.\n\
         Use one name for a payroll and all its corrections, and a new one for each occasion.\n\
         If it has ever been run without either, its name is that file's, as in --name july.csv. Any \
         other would pay it again",
    )?;
    ensure!(
        PathBuf::from(&name).file_name() == Some(&name) && name.len() <= 255,
        "a payroll's name is like a file's, with no / and at most 255 bytes"
    );
    ensure!(
        reading.flags.expect_total.is_some()
            || reading.flags.expect_count.is_some()
            || !sheet::is_pipe(&args.csv),
        "a pipe whose writer has died reads as a shorter payroll, so give --expect-total or \
         --expect-count"
    );

    let (file, folder) = (ending.receipt.clone(), args.receipts.clone());
    let mut files = Files { file, folder, clearing: Clearing::default() };
    let cleared = files.keep_commits(Name::of(&name), network.as_deref());
    let plan = match read(name) {
        Ok(plan) => plan,
        Err(error) => return files.clearing.end(Err(error)),
    };
    let paid = match cleared.and_then(|()| files.keep_lines(&plan)) {
        Ok(()) => pay(&args, reading, &plan, key, ending, &mut files).await,
        Err(error) => Err(error.into()),
    };

    // Whoever took a failure for a final no would pay again under a new name.
    let advice = "This is not an outcome: another run of this payroll may have paid, or may yet.\n\
                  Put it right, and run the same command again. Do not give it a new name or key.";
    files.clearing.end(match paid {
        Ok(answer) => Ok(answer),
        Err(Stop::Refusal(refusal)) => Err(anyhow!("{refusal}")),
        Err(Stop::Failure(error)) => Ok(Answer::error(Verdict::Unknown, error).paragraph(advice)),
        Err(Stop::Obstacle(_) | Stop::Doubt(_)) => unreachable!("a report tells of those"),
    })
}

async fn pay(
    args: &Args,
    reading: &FileArgs,
    plan: &Plan,
    key: Option<RequestId>,
    ending: ending::Args,
    files: &mut Files,
) -> Result<Answer, Stop> {
    let ending = Ending::prepare(ending)?;
    let (session, made_ms) = (&ending.session, key.map(|it| it.time_ms()));
    let payers = Vec::from_iter(plan.payers.iter().copied());
    session.check_owners(&payers).map_err(|it| Stop::Refusal(Refusal::Other(it.to_string())))?;
    if let Some(answer) = dating::before_opening(session.network(), made_ms, &args.csv) {
        return Ok(answer);
    }
    let paying = BTreeSet::from_iter(payers.iter().map(|it| it.cooperative));
    let mut cooperatives = paying.clone();
    if session.only.is_none() {
        let at_hand = session.folder.cooperatives_at_hand();
        cooperatives.extend(at_hand.filter(|&it| session.folder.home_of(it).is_some()));
    }
    let epoch = session.network().epoch();
    let client = session.connect(session.folder.credentials_of(cooperatives.clone())?)?;
    args.receipts.iter().try_for_each(|folder| receipts::create(folder))?;

    let payrolls = session.memory.payrolls()?;
    let since_ms = made_ms.map(|made_ms| made_ms.saturating_sub(KEY_MARGIN_MS));
    let shards = shards::Remote::new(&client, cooperatives, session.timeout);
    let begun = Payer::begin(&shards, plan, &payrolls, since_ms, session.timeout);
    let begun = shards.unless_stalled(begun).await;
    if client.network().epoch() != epoch {
        // The council may have named the currency, or undone blocks.
        let checked = plan.sheet.check(&reading.flags_for(Some(client.network())));
        checked
            .map_err(|it| Stop::Refusal(Refusal::Other(format!("cannot use the file: {it}"))))?;
        files.keep_commits(Name::of(&plan.name), Some(client.network()))?;
    }
    let Some(begun) = begun else {
        let late = anyhow!(
            "the ledger did not show within {:?} what is paid. That takes the shard and the present \
             key of every cooperative that has a key here, unless --as names the only one that has \
             paid for it",
            session.timeout
        );
        return Err(Stop::Failure(late));
    };
    let mut payer = match begun {
        Ok(payer) => payer,
        Err(Stop::Failure(error)) => return Ok(unbegun(session, error)?),
        Err(stop) => return Err(stop),
    };
    let may_have_paid =
        |payer: &Payer<_>| payer.record.payments.iter().any(|it| it.progress.may_have_paid());
    if payer.paid_before().contains(&false) {
        let patience = shards.deadline().patience(session.timeout);
        let cooperative = plan.sheet.lines[0].from.cooperative;
        Session::check_clock(client.check_clock(cooperative), patience).await?;
        let is_due = made_ms < Some(unix_ms() + KEY_MARGIN_MS / 2);
        is_due.then_some(()).context("by this machine's clock the key's time has yet to come")?;
    }

    let style = ProgressStyle::with_template("{bar:28.green} {pos}/{len} transfers")?;
    let bar = ProgressBar::new(plan.transfers.len() as u64).with_style(style);
    let has_begun = payer.paid_before().contains(&true) || may_have_paid(&payer);
    let paying = shards.unless_stalled(async {
        if !has_begun {
            payer.take_key(key).await?;
        }
        payer.pay(args.retry_declined, &bar).await?;
        // One that has begun is finished whatever has become of its key.
        if has_begun {
            _ = payer.take_key(key).await;
        }
        Ok(())
    });
    let paying = async { paying.await.unwrap_or(Err(Stop::Doubt(Doubt::Timeout))) };
    let paid = Interrupt::catch()?.unless_raised(paying).await;
    bar.finish_and_clear();
    let stop = match paid.unwrap_or(Err(Stop::Doubt(Doubt::Interrupted))) {
        Err(Stop::Refusal(refusal)) if !may_have_paid(&payer) => {
            return Err(Stop::Refusal(refusal));
        }
        paid => paid.err(),
    };
    let (paid_before, seem_unpaid) = (payer.paid_before(), payer.seem_unpaid());
    let run =
        report::Run { record: &payer.record, ending: &ending, paid_before, seem_unpaid, stop };
    let folder = args.receipts.as_deref();
    Ok(if args.line_by_line { run.by_line(&plan.sheet, folder) } else { run.as_one() })
}

/// The answer of a run that stopped before it had sent anything.
fn unbegun(session: &Session, error: anyhow::Error) -> Result<Answer> {
    match error.downcast()? {
        error @ client::Error::TooOld { .. } => Ok(Answer::error(
            Verdict::Unknown,
            format!(
                "{error}. So nothing can show that this payroll was not paid back then. If it has \
                 never been run, give it a new --key, as `tallyport key` prints, from which on the \
                 entries are read. If it has, see in the statements what it paid"
            ),
        )),
        error => session.unanswered(error),
    }
}
