//! `tallyport statement`: a cooperative's or an account's certified debits and credits.
//!
//! One replica proves a list whole as of some block, and that block may be old. So a list is called
//! complete only after the shard's pulse. Without one it is still shown, and the exit code is 3.

use std::{num::NonZero, ops::Range, str::FromStr};

use anyhow::Result;
use jiff::Timestamp;
use serde_json::{Value, json};
use tallyport_client::{
    Client, Error, Horizon, Mark, Order, Page, PeriodStatement, Selection, check_opened, cursor_of,
};
use tallyport_gateway::{NamesFolder, PartyNames};
use tallyport_protocol::{
    AccountId, AccountStatus, CooperativeId, Entry, Exponent, Particulars, RequestName, Side,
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
    #[arg(long, value_name = "N")]
    after: Option<u64>,
    /// End with the cooperative's entry with this number
    #[arg(long, value_name = "N")]
    until: Option<u64>,
    #[command(flatten)]
    dates: Dates,
    /// Only a payment with this end-to-end id, and its returns. Only a gateway has an index of those, so name
    /// the account or the dates if there are many entries
    #[arg(long, value_name = "ID", value_parser = parse_id, allow_hyphen_values = true)]
    end_to_end: Option<String>,
    /// Only the returns of the transfer with this id, name or alias
    #[arg(long, value_name = "TRANSFER", conflicts_with = "end_to_end")]
    return_of: Option<RequestName>,
    /// Show the newest entry first
    #[arg(long)]
    newest_first: bool,
    /// Show the whole period, between its opening and closing balances
    #[arg(long, conflicts_with_all = ["after", "until", "end_to_end", "return_of", "newest_first"])]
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

fn parse_id(id: &str) -> Result<String, &'static str> {
    Mark::end_to_end(id).map(|_| id.to_owned()).ok_or("expected 1 to 35 characters, or a UUID")
}

impl Args {
    /// With cursors in place of numbers.
    fn selection(&self) -> Result<Selection> {
        let returns = self.return_of.map(|it| Mark::return_of(it, self.whose.cooperative));
        Ok(Selection {
            member: self.whose.member,
            after: self.after.unwrap_or(0),
            until: self.until.unwrap_or(u64::MAX),
            dates_ms: self.dates.to_ms()?,
            mark: self.end_to_end.as_deref().and_then(Mark::end_to_end).or(returns),
            order: if self.newest_first { Order::NewestFirst } else { Order::OldestFirst },
        })
    }

    /// Whether what has been pruned is passed over, and not refused.
    fn takes_what_is_kept(&self) -> bool {
        let has_start = self.after.is_some() || self.dates.from.is_some();
        !has_start && (self.newest_first || self.end_to_end.is_some() || self.return_of.is_some())
    }

    /// The same statement between other cursors.
    fn again(&self, session: &Session, after: Option<u64>, until: Option<u64>) -> String {
        let Whose { cooperative, member } = self.whose;
        let member = member.map(|it| format!(":{it}")).unwrap_or_default();
        let flags = [
            self.dates.from.map(|it| format!(" --from {it}")),
            self.dates.before.map(|it| format!(" --before {it}")),
            self.end_to_end
                .as_ref()
                .map(|it| format!(" --end-to-end '{}'", it.replace('\'', r"'\''"))),
            self.return_of.map(|it| format!(" --return-of {it}")),
            self.newest_first.then(|| " --newest-first".to_owned()),
        ];
        let cursors =
            [until.map(|it| format!(" --until {it}")), after.map(|it| format!(" --after {it}"))];
        let flags = String::from_iter(flags.into_iter().flatten());
        session.command(&format!("statement {cooperative}{member}{flags}"))
            + &String::from_iter(cursors.into_iter().flatten())
    }
}

pub async fn run(args: Args) -> Result<Answer> {
    let Args { whose, after, until, balances, limit, .. } = args;
    let session = Session::open(&args.session)?;
    let account = AccountId { cooperative: whose.cooperative, member: whose.member.unwrap_or(0) };
    let client = session.connect_to_read(account)?;
    let selection = args.selection()?;
    check_opened(session.network(), &selection.dates_ms)?;
    if balances {
        let reading = with_balances(&session, &client, whose, &selection.dates_ms, limit.get());
        let home = session.folder.home_of(whose.cooperative);
        let answer = session.unless_silent(&client, home, reading).await;
        return answer.or_else(|error| session.unanswered(error));
    }
    let shard = session.folder.home_of(whose.cooperative);
    let shard = shard.ok_or(Error::NoSuchCooperative(whose.cooperative))?;
    let deadline = Instant::now() + session.timeout;
    let reading = async {
        let is_fresh = period::await_pulse(&client, whose.cooperative, deadline).await.is_ok();
        Ok((is_fresh, read(&client, &args, selection).await?))
    };
    let read = session.unless_silent(&client, [shard], reading).await;
    let (is_fresh, (page, horizon)) = match read {
        Ok(read) => read,
        Err(error @ Error::TooOld { resume_after, .. }) => {
            return Ok(Answer::error(Verdict::Negative, error)
                .field("resume_after", resume_after)
                .paragraph(format!(
                    "To see those:\n  {}",
                    args.again(&session, Some(resume_after), until)
                )));
        }
        Err(error) => return session.unanswered(error),
    };
    let (has_more, Page { entries, next: through, latest, height, .. }) = (page.has_more(), page);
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

    let (table, entries) = show(&session, whose.cooperative, entries).await;
    let json = json!({ "entries": entries, "through": through, "latest": latest });
    let text = table.unwrap_or_else(|| "There are no such entries.".to_owned());
    let manifest = session.network().manifest();
    let inherited_ms =
        manifest.opened_ms.filter(|_| manifest.successor && args.takes_what_is_kept());
    let mut answer =
        Answer::new(if is_fresh { Verdict::Success } else { Verdict::Unknown }, text, json);
    if let Some(since_ms) = horizon.map(|it| it.time_ms).max(inherited_ms) {
        answer = answer.field("known_since_ms", since_ms).paragraph(format!(
            "Entries before {} are not kept in this network, so those are left out.",
            date(since_ms)
        ));
    }
    if !is_fresh {
        let doubt = format!(
            "This may not be all. It goes up to entry {through} of the {latest} that cooperative {} had \
             at block {height},\nand shard {shard} has not shown that it has no later block. To see \
             what is running:\n  {}",
            whose.cooperative,
            session.command("status")
        );
        return Ok(answer.field("as_of_height", height).paragraph(doubt));
    }
    let ending = if has_more {
        format!(
            "This is not all: it ends at entry {through} of cooperative {}'s {latest}. To go on:\n  {}",
            whose.cooperative,
            match args.newest_first {
                true => args.again(&session, after, Some(through)),
                false => args.again(&session, Some(through), until),
            }
        )
    } else if until.is_some() {
        format!("Certified complete up to cooperative {}'s entry {latest}.", whose.cooperative)
    } else {
        format!(
            "Certified complete up to cooperative {}'s latest entry, number {latest}.",
            whose.cooperative
        )
    };
    Ok(answer.paragraph(ending))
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
    let (table, entries) = show(session, cooperative, with_cursors(client, entries)).await;
    let json = json!({
        "opening_balance": opening,
        "entries": entries,
        "closing_balance": closing,
        "is_final": period.is_over,
    });
    let exponent = client.network().exponent();
    let [opening, closing] = [opening, closing].map(|it| exponent.show(it));
    Ok(Answer::new(Verdict::Success, format!("The opening balance is {opening}."), json)
        .paragraph(table.unwrap_or_default())
        .paragraph(format!(
            "The closing balance is {closing}. {}",
            period::finality(period.is_over)
        )))
}

/// Joins pages until they are full, or reach the latest entry. It takes and gives cursors in place of numbers.
async fn read(
    client: &Client,
    args: &Args,
    mut selection: Selection,
) -> Result<(Page, Option<Horizon>), Error> {
    let (cooperative, limit) = (args.whose.cooperative, args.limit.get());
    let (statements, mut entries, mut horizon) =
        (client.statements(cooperative, ())?, Vec::new(), None);
    // Any answer brings the news of a resume, which the cursors are checked against.
    client.statement(cooperative, u64::MAX).await?;
    selection.after = statements.number(selection.after).await?;
    if let Some(until) = args.until {
        selection.until = statements.number(until).await?;
    }
    loop {
        let room = limit - entries.len();
        let (mut page, met) = match args.takes_what_is_kept() {
            true => statements.page_of_kept(&selection, room).await?,
            false => (statements.page(&selection, room).await?, None),
        };
        horizon = met.or(horizon);
        entries.append(&mut page.entries);
        if entries.len() == limit || !page.has_more() {
            let latest = statements.cursor(page.latest).await?;
            let next = match page.next.checked_sub(page.latest) {
                Some(beyond) => latest.saturating_add(beyond),
                None => statements.cursor(page.next).await?,
            };
            let floor = page.floor.map(|floor| if page.has_more() { floor } else { next });
            let entries = with_cursors(client, entries);
            return Ok((Page { entries, next, latest, floor, ..page }, horizon));
        }
        selection.advance(&page);
    }
}

/// The entries as they are shown, each with its cursor for a number.
pub fn with_cursors(client: &Client, mut entries: Vec<Entry>) -> Vec<Entry> {
    for it in &mut entries {
        it.number = cursor_of(client.network(), it.account.cooperative, it.number, it.height);
    }
    entries
}

/// Entries with the names that the folder's keys can open: as a table, if there are any, and as JSON.
async fn show(
    session: &Session,
    own: CooperativeId,
    entries: Vec<Entry>,
) -> (Option<String>, Value) {
    let opened = NamesFolder(session.folder.names_path(own)).open(session.network(), entries).await;
    let (mut rows, mut objects) = (Vec::new(), Vec::new());
    for it in opened {
        let [.., purpose] = rows.push_mut(row(&it.entry, session.network().exponent()));
        let json = objects.push_mut(object(&it.entry));
        if it.is_sealed() {
            *purpose += " [sealed names]";
            json["names_sealed"] = true.into();
        }
        let PartyNames { payer, payee } = it.names.unwrap_or_default();
        for (field, word, name) in [("payer_name", "from", payer), ("payee_name", "to", payee)] {
            if !name.is_empty() {
                *purpose += &format!(" [{word} {}]", name.escape_debug());
                json[field] = name.into();
            }
        }
        *purpose = purpose.trim_start().to_owned();
    }
    ((!rows.is_empty()).then(|| with_heading(rows)), objects.into())
}

pub fn to_table(entries: &[Entry], exponent: Exponent) -> String {
    with_heading(entries.iter().map(|it| row(it, exponent)))
}

fn with_heading(rows: impl IntoIterator<Item = [String; 8]>) -> String {
    let heading =
        ["entry", "time", "account", "amount", "balance", "transfer", "from or to", "for"];
    let rows = [heading.map(str::to_owned)].into_iter().chain(rows);
    table("rllrrlll", &Vec::from_iter(rows))
}

fn row(entry: &Entry, exponent: Exponent) -> [String; 8] {
    let sign = if entry.side == Side::Credit { '+' } else { '-' };
    [
        entry.number.to_string(),
        date(entry.time_ms),
        entry.account.to_string(),
        format!("{sign}{}", exponent.show(entry.amount)),
        exponent.show(entry.balance),
        entry.key.name().to_string(),
        entry.other.map_or_else(|| "-".to_owned(), |other| other.to_string()),
        what_for(&entry.memo),
    ]
}

fn date(time_ms: u64) -> String {
    let time = i64::try_from(time_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    time.map_or_else(String::new, |time| format!("{time:.0}"))
}

/// The payer chose the texts, so they must not reach the terminal as they are.
fn what_for(Particulars { reference, end_to_end, purpose, .. }: &Particulars) -> String {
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
