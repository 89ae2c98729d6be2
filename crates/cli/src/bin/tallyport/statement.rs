//! `tallyport statement`: a cooperative's or an account's certified debits and credits.
//!
//! One replica proves a list whole as of some block, and that block may be old. So a list is called
//! complete only after the shard's pulse. Without one it is still shown, and the exit code is 3.

use std::{num::NonZero, ops::Range, str::FromStr};

use anyhow::Result;
use jiff::Timestamp;
use serde_json::{Value, json};
use tallyport_client::{Client, Error, Page, PeriodStatement, Selection, check_opened, cursor_of};
use tallyport_protocol::{
    AccountId, AccountStatus, CooperativeId, Entry, Exponent, Particulars, Side,
};
use tokio::time::Instant;

use crate::{
    answer::{Answer, Verdict},
    balance,
    layout::table,
    period::{self, Dates},
    session::{self, Session},
};

#[derive(clap::Args)]
pub struct Args {
    /// A cooperative's number, or COOP:MEMBER
    #[arg(value_name = "COOP|ACCOUNT")]
    whose: Whose,
    /// Begin after the cooperative's entry with this number
    #[arg(long, value_name = "N", default_value_t = 0)]
    after: u64,
    #[command(flatten)]
    dates: Dates,
    /// Show the whole period, between its opening and closing balances
    #[arg(long, conflicts_with = "after")]
    balances: bool,
    /// Show at most this many entries
    #[arg(long, value_name = "N", default_value = "1000")]
    limit: NonZero<usize>,
    #[command(flatten)]
    session: session::Args,
}

#[derive(Clone, Copy)]
struct Whose {
    cooperative: CooperativeId,
    member: Option<u64>,
}

impl FromStr for Whose {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match (text.parse(), text.parse()) {
            (Ok(number), _) => Ok(Self { cooperative: CooperativeId(number), member: None }),
            (_, Ok(AccountId { cooperative, member })) => {
                Ok(Self { cooperative, member: Some(member) })
            }
            _ => Err("expected a cooperative such as 1, or an account such as 1:7"),
        }
    }
}

pub async fn run(Args { whose, after, dates, balances, limit, session }: Args) -> Result<Answer> {
    let session = Session::open(&session)?;
    let account = AccountId { cooperative: whose.cooperative, member: whose.member.unwrap_or(0) };
    let client = session.connect_to_read(account)?;
    let (Dates { from, before }, dates_ms) = (dates, dates.to_ms()?);
    check_opened(session.network(), &dates_ms)?;
    if balances {
        let reading = with_balances(&session, &client, whose, &dates_ms, limit.get());
        let home = session.folder.home_of(whose.cooperative);
        let answer = session.unless_silent(&client, home, reading).await;
        return answer.or_else(|error| session.unanswered(error));
    }
    let selection = Selection { member: whose.member, after, dates_ms };

    let name = whose.member.map_or(whose.cooperative.to_string(), |_| account.to_string());
    let flag = |(name, moment): (_, Option<_>)| Some(format!(" --{name} {}", moment?));
    let dates = String::from_iter([("from", from), ("before", before)].into_iter().flat_map(flag));
    let command = session.command(&format!("statement {name}{dates}"));
    let again = |after| format!("{command} --after {after}");
    let shard = session.folder.home_of(whose.cooperative);
    let shard = shard.ok_or(Error::NoSuchCooperative(whose.cooperative))?;
    let deadline = Instant::now() + session.timeout;
    let reading = async {
        let is_fresh = period::await_pulse(&client, whose.cooperative, deadline).await.is_ok();
        Ok((is_fresh, read(&client, whose.cooperative, selection, limit.get()).await?))
    };
    let read = session.unless_silent(&client, [shard], reading).await;
    let (is_fresh, Page { entries, next: through, latest, height }) = match read {
        Ok(read) => read,
        Err(error @ Error::TooOld { resume_after, .. }) => {
            return Ok(Answer::error(Verdict::Negative, error)
                .field("resume_after", resume_after)
                .paragraph(format!("To see those:\n  {}", again(resume_after))));
        }
        Err(error) => return session.unanswered(error),
    };
    // Without a pulse, the account may have been opened in a later block.
    if whose.member.is_some() && entries.is_empty() && is_fresh {
        match client.balance(account).await {
            Ok(read) if read.account.status == AccountStatus::Unknown => {
                return Ok(balance::answer(account, read, session.network().exponent()));
            }
            Ok(_) => {}
            Err(error) => return session.unanswered(error),
        }
    }

    let json = json!({ "entries": to_json(&entries), "through": through, "latest": latest });
    let text = match entries[..] {
        [] => "There are no such entries.".to_owned(),
        _ => to_table(&entries, client.network().exponent()),
    };
    if !is_fresh {
        let doubt = format!(
            "This may not be all. It goes up to entry {through} of the {latest} that cooperative {} had \
             at block {height},\nand shard {shard} has not shown that it has no later block. To see \
             what is running:\n  {}",
            whose.cooperative,
            session.command("status")
        );
        return Ok(Answer::new(Verdict::Unknown, text, json)
            .field("as_of_height", height)
            .paragraph(doubt));
    }
    let ending = if through < latest {
        format!(
            "This is not all: it ends at entry {through} of cooperative {}'s {latest}. To go on:\n  {}",
            whose.cooperative,
            again(through)
        )
    } else {
        format!(
            "Certified complete up to cooperative {}'s latest entry, number {latest}.",
            whose.cooperative
        )
    };
    Ok(Answer::new(Verdict::Success, text, json).paragraph(ending))
}

async fn with_balances(
    session: &Session,
    client: &Client,
    Whose { cooperative, member }: Whose,
    dates_ms: &Range<u64>,
    limit: usize,
) -> Result<Answer, Error> {
    let statements = client.statements(cooperative, ())?;
    let period = period::find(session, client, &statements, dates_ms).await?;
    let Some(PeriodStatement { opening, entries, closing }) =
        statements.of_period(period, member, limit).await?
    else {
        let account = AccountId { cooperative, member: member.unwrap_or(0) };
        return Ok(Answer::error(Verdict::Negative, format!("there is no account {account}")));
    };
    let entries = with_cursors(client, entries);
    let json = json!({
        "opening_balance": opening,
        "entries": to_json(&entries),
        "closing_balance": closing,
        "is_final": period.is_over,
    });
    let exponent = client.network().exponent();
    let [opening, closing] = [opening, closing].map(|it| exponent.show(it));
    Ok(Answer::new(Verdict::Success, format!("The opening balance is {opening}."), json)
        .paragraph(if entries.is_empty() {
            String::new()
        } else {
            to_table(&entries, client.network().exponent())
        })
        .paragraph(format!(
            "The closing balance is {closing}. {}",
            period::finality(period.is_over)
        )))
}

/// Joins pages until they are full, or reach the latest entry. It takes and gives cursors in place of numbers.
async fn read(
    client: &Client,
    cooperative: CooperativeId,
    mut selection: Selection,
    limit: usize,
) -> Result<Page, Error> {
    let (statements, mut entries) = (client.statements(cooperative, ())?, Vec::new());
    // Any answer brings the news of a resume, which the cursor is checked against.
    client.statement(cooperative, u64::MAX).await?;
    selection.after = statements.number(selection.after).await?;
    loop {
        let mut page = statements.page(&selection, limit - entries.len()).await?;
        entries.append(&mut page.entries);
        if entries.len() == limit || !page.has_more() {
            let latest = statements.cursor(page.latest).await?;
            let next = match page.next.checked_sub(page.latest) {
                Some(beyond) => latest.saturating_add(beyond),
                None => statements.cursor(page.next).await?,
            };
            return Ok(Page { entries: with_cursors(client, entries), next, latest, ..page });
        }
        selection.after = page.next;
    }
}

/// The entries as they are shown, each with its cursor for a number.
pub fn with_cursors(client: &Client, mut entries: Vec<Entry>) -> Vec<Entry> {
    for it in &mut entries {
        it.number = cursor_of(client.network(), it.account.cooperative, it.number, it.height);
    }
    entries
}

pub fn to_table(entries: &[Entry], exponent: Exponent) -> String {
    let heading =
        ["entry", "time", "account", "amount", "balance", "transfer", "from or to", "for"];
    let rows =
        [heading.map(str::to_owned)].into_iter().chain(entries.iter().map(|it| row(it, exponent)));
    table("rllrrlll", &Vec::from_iter(rows))
}

fn row(entry: &Entry, exponent: Exponent) -> [String; 8] {
    let time =
        i64::try_from(entry.time_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    let sign = if entry.side == Side::Credit { '+' } else { '-' };
    [
        entry.number.to_string(),
        time.map_or_else(String::new, |time| format!("{time:.0}")),
        entry.account.to_string(),
        format!("{sign}{}", exponent.show(entry.amount)),
        exponent.show(entry.balance),
        entry.key.name().to_string(),
        entry.other.map_or_else(|| "-".to_owned(), |other| other.to_string()),
        what_for(&entry.memo),
    ]
}

/// The payer chose the texts, so they must not reach the terminal as they are.
fn what_for(Particulars { reference, end_to_end, purpose }: &Particulars) -> String {
    let parts = [
        purpose.as_return().map(|it| format!("[return of {}: {}]", it.of.name(), it.reason)),
        (!reference.is_empty()).then(|| reference.escape_debug().to_string()),
        (!end_to_end.is_empty()).then(|| format!("[id {}]", end_to_end.escape_debug())),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(" ")
}

pub fn to_json(entries: &[Entry]) -> Value {
    entries.iter().map(object).collect()
}

fn object(entry: &Entry) -> Value {
    let returned = entry.memo.purpose.as_return();
    json!({
        "number": entry.number,
        "transfer": entry.key.id_at(entry.account.cooperative),
        "name": entry.key.name(),
        "submitter": entry.key.submitter,
        "id": entry.key.id,
        "digest": entry.request,
        "reference": entry.memo.reference,
        "end_to_end": entry.memo.end_to_end,
        "return_of": returned.map(|it| it.of.id_at(entry.account.cooperative)),
        "return_reason": returned.map(|it| it.reason),
        "booked_ms": entry.booked_ms,
        "payer": entry.other.filter(|_| entry.side == Side::Credit),
        "payee": entry.other.filter(|_| entry.side == Side::Debit),
        "leg": entry.leg,
        "side": if entry.side == Side::Credit { "credit" } else { "debit" },
        "account": entry.account,
        "amount": entry.amount,
        "balance": entry.balance,
        "height": entry.height,
        "time_ms": entry.time_ms,
    })
}
