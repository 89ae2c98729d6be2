//! `tallyport positions`: one cooperative's against the others, or the auditor's matrix of them all.

use std::{collections::BTreeMap, ops::Range};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tallyport_client::{Client, Error, Flow, MatrixRow, Period, Positions};
use tallyport_protocol::{AccountId, CooperativeId, Exponent};

use crate::{
    answer::{Answer, Verdict},
    layout::{csv, table},
    period::{self, Dates},
    session::{self, Session},
};

/// How many cooperatives' entries the auditor reads at once.
const AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// Whose positions [default: the one of --as, or else every cooperative's, with the auditor's key]
    #[arg(value_name = "COOP")]
    cooperative: Option<u32>,
    #[command(flatten)]
    dates: Dates,
    /// Print CSV, with amounts in minor units
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    session: session::Args,
}

/// An answer in each of its forms.
struct Report {
    json: Value,
    columns: &'static str,
    text: String,
}

pub async fn run(args: Args) -> Result<Answer> {
    let (session, dates_ms) = (Session::open(&args.session)?, args.dates.to_ms()?);
    let report = match args.cooperative.map(CooperativeId).or(session.only) {
        Some(cooperative) => {
            let client = session.connect_to_read(AccountId { cooperative, member: 0 })?;
            let read = read(&session, &client, cooperative, &dates_ms).await;
            read.map(|(period, positions)| of_one(period, &positions, session.network().exponent()))
        }
        None => {
            let client = session.connect_as_auditor()?;
            let reading = of_all(&session, &client, &dates_ms);
            client.unless_resumed(client.network(), reading).await.flatten()
        }
    };
    match report {
        Ok(Report { json, columns, text }) => {
            let text = if args.csv { csv(columns, &json) } else { text };
            Ok(Answer::new(Verdict::Success, text, json))
        }
        Err(error) => session.unanswered(error),
    }
}

/// The period is given by its cursors.
async fn read(
    session: &Session,
    client: &Client,
    cooperative: CooperativeId,
    dates_ms: &Range<u64>,
) -> Result<(Period, Positions), Error> {
    let statements = client.statements(cooperative, ())?;
    let reading = async {
        let period = period::find(session, client, &statements, dates_ms).await?;
        let (after, until) =
            (statements.cursor(period.after).await?, statements.cursor(period.until).await?);
        Ok((Period { after, until, ..period }, statements.positions(period).await?))
    };
    session.unless_silent(client, client.network().shard_of(cooperative), reading).await
}

fn of_one(
    period: Period,
    Positions { against, supply, turnover, .. }: &Positions,
    exponent: Exponent,
) -> Report {
    let cells = |flow| cells(flow, exponent);
    let net: i64 = against.values().map(|flow| flow.net()).sum();
    let json = json!({
        "data": Value::from_iter(against.iter().map(|(&other, &flow)| object(other, flow))),
        "net": net,
        "issued": supply.received,
        "redeemed": supply.paid,
        "debits": turnover.paid,
        "credits": turnover.received,
        "after": period.after,
        "cursor": period.until,
        "is_final": period.is_over,
    });
    let heading = ["cooperative", "paid", "received", "net"].map(str::to_owned);
    let rows = against.iter().map(|(other, &flow)| {
        let [paid, received, net] = cells(flow);
        [other.to_string(), paid, received, net]
    });
    let ([redeemed, issued, _], [.., change]) = (cells(*supply), cells(*turnover));
    let text = format!(
        "{}\n\nThe net is {}. With {issued} issued and {redeemed} redeemed, the accounts' total changed by {change}.\n{}",
        table("rrrr", &Vec::from_iter([heading].into_iter().chain(rows))).trim_end(),
        exponent.show(net),
        period::finality(period.is_over)
    );
    Report { json, columns: "cooperative,paid,received,net,is_final", text }
}

async fn of_all(
    session: &Session,
    client: &Client,
    dates_ms: &Range<u64>,
) -> Result<Report, Error> {
    let (mut all, mut is_final) = (BTreeMap::new(), true);
    // The client may learn on the way that more cooperatives have been admitted.
    let count = || client.network().manifest().cooperatives.len();
    while all.len() < count() {
        let unread = all.len() as u32..count() as u32;
        let reads = stream::iter(unread.map(CooperativeId))
            .map(async |it| read(session, client, it, dates_ms).await.map(|read| (it, read)));
        let mut reads = reads.buffer_unordered(AT_ONCE);
        while let Some((cooperative, (period, positions))) = reads.try_next().await? {
            is_final &= period.is_over;
            all.insert(cooperative, positions);
        }
    }
    Ok(matrix(&MatrixRow::all(&all), is_final, session.network().exponent()))
}

fn matrix(rows: &[MatrixRow], is_final: bool, exponent: Exponent) -> Report {
    let sums = |rows: &[MatrixRow]| {
        let sum = |part: fn(&MatrixRow) -> i64| rows.iter().map(part).fold(0, i64::wrapping_add);
        [sum(|it| it.flow.net()), sum(MatrixRow::in_flight), sum(|it| it.settlement)]
    };
    let data = rows.iter().map(|row| {
        let mut object = object(row.cooperative, row.flow);
        object["other"] = row.other.0.into();
        object["in_flight"] = row.in_flight().into();
        object["settlement"] = row.settlement.into();
        object
    });
    let [net, in_flight, settlement] = sums(rows);
    let json = json!({
        "data": Value::from_iter(data),
        "net": net,
        "in_flight": in_flight,
        "settlement": settlement,
        "is_final": is_final,
    });
    let each = rows.chunk_by(|a, b| a.cooperative == b.cooperative);
    let each = each.map(|rows| (rows[0].cooperative.to_string(), rows));
    let lines = each.chain([("all".to_owned(), rows)]).map(|(name, rows)| {
        let [net, in_flight, settlement] = sums(rows).map(|it| exponent.show(it));
        [name, net, in_flight, settlement]
    });
    let heading = ["cooperative", "net", "in flight", "settlement"].map(str::to_owned);
    let text = format!(
        "{}\n\n{} To see each pair of cooperatives, add --csv or --json.",
        table("rrrr", &Vec::from_iter([heading].into_iter().chain(lines))).trim_end(),
        period::finality(is_final)
    );
    Report {
        json,
        columns: "cooperative,other,paid,received,net,in_flight,settlement,is_final",
        text,
    }
}

fn object(cooperative: CooperativeId, flow: Flow) -> Value {
    json!({ "cooperative": cooperative, "paid": flow.paid, "received": flow.received, "net": flow.net() })
}

fn cells(flow: Flow, exponent: Exponent) -> [String; 3] {
    [exponent.show(flow.paid), exponent.show(flow.received), exponent.show(flow.net())]
}
