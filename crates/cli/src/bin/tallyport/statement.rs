//! `tallyport statement`: a cooperative's or an account's certified debits and credits.

use std::{num::NonZero, str::FromStr};

use anyhow::Result;
use jiff::Timestamp;
use serde_json::{Value, json};
use tallyport_client::{Client, Error};
use tallyport_protocol::{AccountId, CooperativeId, Entry, Side};

use crate::{
    answer::{Answer, Verdict},
    layout::table,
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
    /// Show at most this many entries
    #[arg(long, value_name = "N", default_value = "1000")]
    limit: NonZero<usize>,
    #[command(flatten)]
    session: session::Args,
}

#[derive(Clone, Copy)]
struct Whose {
    cooperative: CooperativeId,
    member: Option<u32>,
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

/// The entries asked for, up to the cooperative's entry number `through`.
struct Page {
    entries: Vec<Entry>,
    through: u64,
    latest: u64,
}

pub async fn run(Args { whose, after, limit, session }: Args) -> Result<Answer> {
    let session = Session::open(&session)?;
    let account = AccountId { cooperative: whose.cooperative, member: whose.member.unwrap_or(0) };
    let client = session.connect_to_read(account)?;
    let name = whose.member.map_or(whose.cooperative.to_string(), |_| account.to_string());
    let again =
        |after| format!("{} --after {after}", session.command(&format!("statement {name}")));
    let Page { entries, through, latest } = match read(&client, whose, after, limit.get()).await {
        Ok(page) => page,
        Err(error @ Error::TooOld { resume_after, .. }) => {
            return Ok(Answer::error(Verdict::Negative, error)
                .field("resume_after", resume_after)
                .paragraph(format!("To see those:\n  {}", again(resume_after))));
        }
        Err(error) => return session.unanswered(error),
    };
    session.remember(&client);

    let listed = Vec::from_iter(entries.iter().map(to_json));
    let json = json!({ "entries": listed, "through": through, "latest": latest });
    let heading = ["entry", "time", "account", "amount", "balance", "transfer", "for"];
    let rows = [heading.map(str::to_owned)].into_iter().chain(entries.iter().map(row));
    let text = match entries[..] {
        [] => "There are no such entries.".to_owned(),
        _ => table("rllrrll", &Vec::from_iter(rows)),
    };
    let ending = if through < latest {
        format!(
            "Cooperative {} has {latest} entries. To go on:\n  {}",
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

/// Reads as far as the entry that was the latest when it began. Only a cooperative's entries are
/// numbered, so an account's are known to be complete only by reading all of those.
async fn read(client: &Client, whose: Whose, after: u64, limit: usize) -> Result<Page, Error> {
    let mut feed = client.feed(whose.cooperative, after)?;
    let mut statement = feed.next().await?;
    let mut page = Page { entries: Vec::new(), through: after, latest: statement.latest };
    loop {
        for entry in statement.entries {
            if page.entries.len() == limit || entry.number > page.latest {
                return Ok(page);
            }
            page.through = entry.number;
            if whose.member.is_none_or(|member| member == entry.account.member) {
                page.entries.push(entry);
            }
        }
        if page.through >= page.latest {
            return Ok(page);
        }
        statement = feed.next().await?;
    }
}

fn row(entry: &Entry) -> [String; 7] {
    let time =
        i64::try_from(entry.time_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    let sign = if entry.side == Side::Credit { '+' } else { '-' };
    [
        entry.number.to_string(),
        time.map_or_else(String::new, |time| format!("{time:.0}")),
        entry.account.to_string(),
        format!("{sign}{}", entry.amount),
        entry.balance.to_string(),
        entry.key.id.to_string(),
        // The payer chose it, so it must not reach the terminal as it is.
        entry.reference.escape_debug().to_string(),
    ]
}

fn to_json(entry: &Entry) -> Value {
    json!({
        "number": entry.number,
        "submitter": entry.key.submitter,
        "id": entry.key.id,
        "digest": entry.request,
        "reference": entry.reference,
        "leg": entry.leg,
        "side": if entry.side == Side::Credit { "credit" } else { "debit" },
        "account": entry.account,
        "amount": entry.amount,
        "balance": entry.balance,
        "height": entry.height,
        "time_ms": entry.time_ms,
    })
}
