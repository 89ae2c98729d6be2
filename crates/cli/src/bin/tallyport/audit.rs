//! `tallyport audit`: every shard's certified state, added up.

use std::collections::BTreeMap;

use anyhow::Result;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use serde_json::json;
use tallyport_audit::audit;
use tallyport_client::Error;
use tallyport_ledger::audit::{Position, Totals};
use tallyport_protocol::Exponent;

use crate::{
    answer::{Answer, Verdict, keyword},
    layout::{count, table},
    session::{self, Session},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    session: session::Args,
}

pub async fn run(args: Args) -> Result<Answer> {
    let session = Session::open(&args.session)?;
    let client = session.connect_as_auditor()?;
    let template = ProgressStyle::with_template("{bar:28.green} {pos}/{len} shards checked")?;
    let bar = ProgressBar::new(session.network().shards().len() as u64).with_style(template);
    bar.tick();
    let mut positions = BTreeMap::new();
    let note = |position: &Position| {
        positions.insert(position.shard, position.clone());
        bar.set_position(positions.len() as u64);
    };
    let audited =
        session.unless_silent(&client, session.network().shards(), audit(&client, note)).await;
    bar.finish_and_clear();
    match audited {
        Ok(Ok(totals)) => balanced(&totals, session.network().exponent()),
        Ok(Err(violation)) => Ok(Answer::new(
            Verdict::Negative,
            format!("{}  {violation}.", keyword(Verdict::Negative, "Violation")),
            json!({ "balanced": false, "violation": violation.to_string() }),
        )),
        Err(error @ Error::Unavailable(out)) if !positions.is_empty() => {
            let in_flight =
                positions.values().filter_map(|it| it.in_flight_to.get(&out)).sum::<i128>();
            let (answered, amount) =
                (count(positions.len(), "shard"), session.network().exponent().show(in_flight));
            let text = format!(
                "In flight to shard {out} from the {answered} that answered: {amount}.\n\
                 It is committed, and has yet to be acknowledged there."
            );
            let amounts = json!({ out.to_string(): in_flight });
            Ok(session.unanswered(error)?.paragraph(text).field("in_flight_to", amounts))
        }
        Err(error) => session.unanswered(error),
    }
}

fn balanced(totals: &Totals, exponent: Exponent) -> Result<Answer> {
    let money = |sum: i128| exponent.show(sum);
    let Totals { total, issued, accounts, balances, held, reserved, in_flight, positions } = totals;
    let (opening, total) = (money(total - issued), money(*total));
    let headline = format!("{}  All {total} is there.", keyword(Verdict::Success, "Balanced"));
    let mut sums = vec![
        [format!("in {}", count(*accounts as usize, "account")), money(*balances)],
        ["  of which held".to_owned(), money(*held)],
        ["in flight between shards".to_owned(), money(*in_flight)],
    ];
    if *reserved != 0 {
        sums.insert(2, ["    of which reserved".to_owned(), money(*reserved)]);
    }
    if *issued != 0 {
        sums.push(["at the opening".to_owned(), opening]);
        sums.push(["issued since, less redeemed".to_owned(), money(*issued)]);
    }
    let heading = ["shard", "block", "accounts", "balances", "held"].map(str::to_owned);
    let shards =
        Vec::from_iter([heading].into_iter().chain(positions.iter().map(|it| row(it, exponent))));
    let note = if *in_flight < 0 {
        " Money in flight is\nnegative because a payee's shard was read later than the payer's."
    } else {
        ""
    };
    Ok(Answer::new(Verdict::Success, headline, serde_json::to_value(totals)?)
        .field("balanced", true)
        .paragraph(table("lr", &sums))
        .paragraph(table("rrrrr", &shards))
        .paragraph(format!("Every account was checked against a certified block.{note}")))
}

fn row(position: &Position, exponent: Exponent) -> [String; 5] {
    let Position { shard, height, accounts, balances, held, .. } = *position;
    let accounts = HumanCount(accounts).to_string();
    [shard.to_string(), height.to_string(), accounts, exponent.show(balances), exponent.show(held)]
}
