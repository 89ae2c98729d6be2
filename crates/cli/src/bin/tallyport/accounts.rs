//! `tallyport accounts`: all of a cooperative's accounts and their total, at one moment.

use anyhow::Result;
use serde_json::{Value, json};
use tallyport_client::{Balances, ListedAccount};
use tallyport_protocol::{AccountId, CooperativeId};

use crate::{
    answer::{Answer, Verdict},
    layout::{count, csv, table},
    period::{self, Moment},
    session::{self, Session},
};

#[derive(clap::Args)]
pub struct Args {
    /// The cooperative's number
    #[arg(value_name = "COOP")]
    cooperative: u32,
    #[command(flatten)]
    moment: Moment,
    /// Print CSV, with amounts in minor units
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    session: session::Args,
}

pub async fn run(args: Args) -> Result<Answer> {
    let (session, cooperative) = (Session::open(&args.session)?, CooperativeId(args.cooperative));
    let client = session.connect_to_read(AccountId { cooperative, member: 0 })?;
    let statements = client.statements(cooperative, ())?;
    let reading = async {
        let period = period::find(&session, &client, &statements, &args.moment.to_ms()).await?;
        Ok((
            statements.cursor(period.until).await?,
            period.is_over,
            statements.balances(period.until, 0, usize::MAX).await?,
        ))
    };
    let read = session.unless_silent(&client, session.folder.home_of(cooperative), reading).await;
    let (cursor, is_final, Balances { accounts, total, .. }) = match read {
        Ok(read) => read,
        Err(error) => return session.unanswered(error),
    };

    let object = |it: &ListedAccount| json!({ "account": it.account, "status": it.status, "balance": it.balance });
    let mut json = json!({ "total": total, "cursor": cursor, "is_final": is_final });
    json["data"] = Value::from_iter(accounts.iter().map(object));
    if args.csv {
        let text = csv("account,status,balance,cursor,is_final", &json);
        return Ok(Answer::new(Verdict::Success, text, json));
    }
    let exponent = session.network().exponent();
    let row = |it: &ListedAccount| {
        [
            it.account.to_string(),
            format!("{:?}", it.status).to_lowercase(),
            exponent.show(it.balance),
        ]
    };
    let heading = ["account", "status", "balance"].map(str::to_owned);
    let rows = Vec::from_iter([heading].into_iter().chain(accounts.iter().map(row)));
    Ok(Answer::new(Verdict::Success, table("llr", &rows), json).paragraph(format!(
        "The total is {} in {}, after entry {cursor}. {}",
        exponent.show(total),
        count(accounts.len(), "account"),
        period::finality(is_final)
    )))
}
