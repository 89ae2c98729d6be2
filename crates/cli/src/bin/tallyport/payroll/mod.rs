//! `tallyport payroll`: a file of payments, each made at most once however often the command is run,
//! wherever it is killed, and on whichever machines. No run keeps a record.
//!
//! The [file](sheet) becomes a [plan]: one transfer, or one for each line. Each transfer has a once-key
//! under the payroll's name, in the table of the employer's cooperative. A run [lists](listing) those keys,
//! takes the name over from earlier runs, and [pays](paying) the rest. What was paid before there were
//! once-keys is found in the [statements](earlier).

mod dry_run;
mod earlier;
mod equal_lines;
mod home;
mod listing;
mod paying;
mod plan;
mod report;
mod sheet;
mod stop;
#[cfg(test)]
mod tests;

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use clap::{ValueHint, builder::NonEmptyStringValueParser};
use indicatif::{ProgressBar, ProgressStyle};
use jiff::Timestamp;
use tallyport::spreadsheet::{Flags, Total};
use tallyport_protocol::{AccountId, Network, Opening};

pub use self::plan::EARLIEST_MS;
use self::{
    home::Remote,
    paying::{Payer, Payment, across_resumes},
    plan::{Occasion, Plan},
    sheet::Sheet,
    stop::{Refusal, Stop},
};
use crate::{
    answer::{Answer, warn},
    ending::Doubt,
    interrupt::Interrupt,
    period,
    session::{self, Session},
};

#[derive(clap::Args)]
#[command(mut_arg("expect_total", |it| it.required_unless_present("dry_run")))]
pub struct Args {
    /// The payments, or - for standard input. Its columns are from,to,amount and perhaps reference
    #[arg(value_hint = ValueHint::FilePath)]
    file: PathBuf,
    /// Whose payroll it is. Keep it for all corrections, even if another account is to pay
    #[arg(long, value_name = "ACCOUNT", required_unless_present = "dry_run")]
    employer: Option<AccountId>,
    /// Its occasion, such as wages-2027-06. Keep it too: a new name or employer pays every line anew
    #[arg(long, required_unless_present = "dry_run", value_parser = NonEmptyStringValueParser::new())]
    name: Option<String>,
    /// Its pay day, such as 2027-06-30. A run pays at once, from 7 days before to 90 days after it
    #[arg(long, required_unless_present = "dry_run", value_parser = period::parse_moment)]
    date: Option<Timestamp>,
    #[command(flatten)]
    reading: Flags,
    /// What the lines that have no reference are for
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    reference: String,
    /// Make each line a transfer of its own, with its own result
    #[arg(long)]
    line_by_line: bool,
    /// This file corrects an earlier one of that name, so pay only what the name has not paid
    #[arg(long, requires = "expect_unpaid")]
    correction: bool,
    /// Refuse the correction unless what is still owed, by your books, adds up to this
    #[arg(long, value_name = "AMOUNT", requires = "correction")]
    expect_unpaid: Option<Total>,
    /// Try again what was declined, as for want of funds
    #[arg(long)]
    retry_declined: bool,
    /// Another --name, a file's name or a --key under which an earlier release may have paid it
    #[arg(long, value_name = "NAME")]
    was: Vec<String>,
    /// Write the certified outcomes to a new subfolder of this, which the answer names
    #[arg(long, value_name = "FOLDER", value_hint = ValueHint::DirPath)]
    receipts: Option<PathBuf>,
    /// Show the file's payments as they are read, and send nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    session: session::Args,
}

impl Args {
    /// How the file is read for this network, whose currency the totals must name.
    fn flags_for(&self, network: Option<&Network>) -> Result<Flags> {
        let currency = network.and_then(|it| it.bylaws().currency.clone());
        let mut totals = self.reading.expect_total.iter().chain(&self.expect_unpaid);
        if let Some(code) = currency.as_ref().filter(|_| totals.any(|it| it.currency != currency)) {
            bail!(
                "this network's currency is {code}, and nothing is converted. If your books are in \
                 {code}, write that after each total, as in --expect-total \"1250 {code}\""
            );
        }
        let exponent = network.map(Network::exponent).unwrap_or_default();
        Ok(Flags { currency, exponent, ..self.reading.clone() })
    }
}

/// Fails only if the file or its flags are refused.
pub async fn run(args: Args) -> Result<Answer> {
    let session = Session::open(&args.session);
    let network = session.as_ref().ok().map(|it| it.network().latest().clone());
    let epoch = network.as_ref().map(|it| it.epoch());
    let (flags, file) = (args.flags_for(network.as_deref())?, args.file.display());
    let session = match session {
        Err(error) if !args.dry_run => return Ok(report::failure(error)),
        Err(error) => Err(error).inspect_err(|_| warn("with no network, amounts have 2 decimals")),
        session => session,
    };
    let sheet = Sheet::read(&args.file, &flags, &args.reference)
        .with_context(|| format!("cannot use {file}"))?;
    let transfers = sheet.transfers(args.employer, args.line_by_line)?;
    let (false, Ok(session), Some(employer), Some(name), Some(date)) =
        (args.dry_run, session, args.employer, args.name.clone(), args.date)
    else {
        return Ok(dry_run::answer(&sheet, transfers.len(), flags.exponent));
    };
    session.check_owners(&sheet.accounts(employer))?;

    let unpaid = args.expect_unpaid.as_ref().map(|it| flags.exponent.amount(it.amount));
    let occasion = Occasion { employer, name, date_ms: period::to_ms(date) };
    let plan = Plan::new(occasion, transfers, unpaid.transpose()?);
    let mut payments = vec![Payment::default(); plan.lines.len()];
    let paying = async {
        let mut interrupt = Interrupt::catch()?;
        args.receipts.iter().try_for_each(|folder| report::check_folder(folder))?;
        if !matches!(session.network().genesis().opening, Opening::Inherited { .. }) {
            earlier::check_opening(session.network(), plan.occasion.date_ms)?;
        }
        let client = session.connect_for(&sheet.accounts(employer))?;
        let home = Remote { client: &client, cooperative: employer.cooperative };
        across_resumes(&home, &mut payments, async |payments| {
            let paying = pay(&args, &session, epoch, &home, &sheet, &plan, payments);
            interrupt.unless_raised(paying).await.unwrap_or(Err(Stop::Doubt(Doubt::Interrupted)))
        })
        .await
    };
    let stop = match paying.await {
        Err(Stop::Refusal(refusal)) if payments.iter().all(|it| it.sent.is_empty()) => {
            bail!(refusal.describe());
        }
        paid => paid.err(),
    };
    let run = report::Run::new(&session, &plan.occasion, payments, stop);
    Ok(run.answer(args.line_by_line.then_some(&sheet), args.receipts.as_deref()))
}

/// `epoch` is that of the manifest by which the sheet was read.
async fn pay(
    args: &Args,
    session: &Session,
    epoch: Option<u32>,
    home @ &Remote { client, .. }: &Remote<'_>,
    sheet: &Sheet,
    plan: &Plan,
    payments: &mut [Payment],
) -> Result<(), Stop> {
    let Occasion { employer, date_ms, .. } = plan.occasion;
    home::await_pulse(client, employer.cooperative, session.timeout).await?;
    if Some(client.network().epoch()) != epoch {
        // The council may have named the currency.
        let checked = args.flags_for(Some(client.network())).and_then(|it| sheet.check(&it));
        checked.map_err(|it| Stop::Refusal(Refusal::Other(it.to_string())))?;
    }
    if !client.network().has_once_keys() {
        return Err(earlier::awaits_switch());
    }

    let payer = Payer { home, plan, patience: session.timeout };
    let listing = payer.list(payments).await?;
    listing.admit(plan)?;
    let has_lines = !listing.records.is_empty();
    // A run that has sent a line has made these checks.
    if !has_lines {
        earlier::check_opening(client.network(), date_ms)?;
    }
    if !(client.network().first().has_format_3() || (listing.is_of(plan) && has_lines)) {
        earlier::check_payments(client, args, session, sheet, plan, has_lines).await?;
    }
    if !listing.is_finished(plan) {
        Session::check_clock(client.check_clock(employer.cooperative), session.timeout).await?;
    }
    let style = ProgressStyle::with_template("{bar:28.green} {pos}/{len} transfers")?;
    let bar = ProgressBar::new(payments.len() as u64).with_style(style);
    payer.pay(listing, payments, args.retry_declined, &bar).await
}
