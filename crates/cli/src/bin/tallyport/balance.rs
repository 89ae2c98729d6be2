//! `tallyport balance`: an account as of a certified block.

use anyhow::Result;
use console::style;
use serde_json::json;
use tallyport_client::Balance;
use tallyport_protocol::{Account, AccountId, AccountStatus, Amount};

use crate::{
    answer::{Answer, Verdict},
    outcome::certified_by,
    session::{self, Session},
};

#[derive(clap::Args)]
pub struct Args {
    /// COOP:MEMBER
    account: AccountId,
    #[command(flatten)]
    session: session::Args,
}

pub async fn run(Args { account: id, session }: Args) -> Result<Answer> {
    let session = Session::open(&session)?;
    let client = session.connect_to_read(id)?;
    let balance = match client.balance(id).await {
        Ok(balance) => balance,
        Err(error) => return session.unanswered(error),
    };
    session.remember(&client);
    Ok(answer(id, balance))
}

pub fn answer(id: AccountId, Balance { account, shard, height, .. }: Balance) -> Answer {
    let Account { balance, held, status, .. } = account;
    let json = json!({ "account": id, "status": status, "shard": shard, "height": height });
    let answer = if status == AccountStatus::Unknown {
        Answer::new(Verdict::Negative, format!("There is no such account as {id}."), json)
    } else {
        let text = format!("Account {id} {}.", describe(account));
        Answer::new(Verdict::Success, text, json).field("balance", balance.0).field("held", held.0)
    };
    answer.paragraph(certified_by(&[(shard, height)].into()))
}

fn describe(Account { balance, held, status, .. }: Account) -> String {
    let mut money = format!("has {}", style(balance).bold());
    if held > Amount::ZERO {
        money += &format!(", of which {held} is held for reservations or transfers under way");
    }
    match status {
        AccountStatus::Frozen => format!("is frozen. It {money}"),
        AccountStatus::Closed => "is closed".to_owned(),
        AccountStatus::Open | AccountStatus::Unknown => money,
    }
}
