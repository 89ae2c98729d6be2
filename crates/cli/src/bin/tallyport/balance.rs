//! `tallyport balance`: an account as of a certified block, or its balance at a date.

use anyhow::Result;
use console::style;
use serde_json::json;
use tallyport_client::{Balance, Client, Error};
use tallyport_protocol::{Account, AccountId, AccountStatus, Amount, Exponent};

use crate::{
    answer::{Answer, Verdict},
    outcome::certified_by,
    period::{self, Moment},
    session::{self, Session},
};

#[derive(clap::Args)]
pub struct Args {
    /// COOP:MEMBER
    account: AccountId,
    #[command(flatten)]
    moment: Moment,
    #[command(flatten)]
    session: session::Args,
}

pub async fn run(Args { account: id, moment, session }: Args) -> Result<Answer> {
    let session = Session::open(&session)?;
    let client = session.connect_to_read(id)?;
    let answer = loop {
        let reading = read(&session, &client, id, moment);
        if let Ok(answer) = client.unless_resumed(client.network(), reading).await {
            break answer;
        }
    };
    answer.or_else(|error| session.unanswered(error))
}

async fn read(
    session: &Session,
    client: &Client,
    id: AccountId,
    moment: Moment,
) -> Result<Answer, Error> {
    let exponent = session.network().exponent();
    let present = client.balance(id).await?;
    let Some(before) = moment.before.filter(|_| present.account.status != AccountStatus::Unknown)
    else {
        return Ok(answer(id, present, exponent));
    };
    let statements = client.statements(id.cooperative, ())?;
    let period = period::find(session, client, &statements, &moment.to_ms()).await?;
    let balance = statements.balance_at(id.member, period.until).await?.unwrap_or_default();
    let finality = period::finality(period.is_over);
    let text = format!(
        "Account {id} had {} before {before}. {finality}",
        style(exponent.show(balance)).bold()
    );
    let cursor = statements.cursor(period.until).await?;
    let json =
        json!({ "account": id, "balance": balance, "cursor": cursor, "is_final": period.is_over });
    Ok(Answer::new(Verdict::Success, text, json))
}

pub fn answer(
    id: AccountId,
    Balance { account, shard, height, .. }: Balance,
    exponent: Exponent,
) -> Answer {
    let Account { balance, held, status, .. } = account;
    let json = json!({ "account": id, "status": status, "shard": shard, "height": height });
    let answer = if status == AccountStatus::Unknown {
        Answer::new(Verdict::Negative, format!("There is no such account as {id}."), json)
    } else {
        let text = format!("Account {id} {}.", describe(account, exponent));
        Answer::new(Verdict::Success, text, json).field("balance", balance.0).field("held", held.0)
    };
    answer.paragraph(certified_by(&[(shard, height)].into()))
}

fn describe(Account { balance, held, status, .. }: Account, exponent: Exponent) -> String {
    let mut money = format!("has {}", style(exponent.show(balance)).bold());
    if held > Amount::ZERO {
        let held = exponent.show(held);
        money += &format!(", of which {held} is held for reservations or transfers under way");
    }
    match status {
        AccountStatus::Frozen => format!("is frozen. It {money}"),
        AccountStatus::Blocked => format!("is blocked for debits. It {money}"),
        AccountStatus::Closed => "is closed".to_owned(),
        AccountStatus::Open | AccountStatus::Unknown => money,
    }
}
