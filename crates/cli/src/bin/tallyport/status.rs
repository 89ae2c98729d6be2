//! `tallyport status`: a line for each shard, and in it a mark for each replica.

use std::path::PathBuf;

use anyhow::Result;
use console::style;
use serde_json::{Value, json};
use tallyport_client::health::{ShardHealth, survey};
use tallyport_protocol::{FAULTS, QUORUM, ReplicaId, wire::Status};

use crate::{
    answer::{Answer, Verdict, keyword},
    equivocation,
    layout::{count, table},
    session::{self, Session},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    session: session::Args,
    /// Write the proof against each replica that equivocated to FOLDER/SHARD-INDEX.equivocation
    #[arg(long, value_name = "FOLDER")]
    proofs: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Voting,
    CatchingUp,
    Silent,
}

impl State {
    fn of(status: Option<&Status>) -> Self {
        status.map_or(
            Self::Silent,
            |status| if status.voting { Self::Voting } else { Self::CatchingUp },
        )
    }

    fn mark(self) -> String {
        match self {
            Self::Voting => style("●").green(),
            Self::CatchingUp => style("◐").yellow(),
            Self::Silent => style("○").red(),
        }
        .to_string()
    }
}

pub async fn run(args: Args) -> Result<Answer> {
    let session = Session::open(&args.session)?;
    let client = match session.only {
        Some(cooperative) => session.connect_as(cooperative)?,
        None => session.connect_as_auditor()?,
    };
    let shards = survey(&client).await;
    session.remember(&client);

    let serving = shards.iter().filter(|shard| shard.is_serving()).count();
    let verdict = if serving == shards.len() { Verdict::Success } else { Verdict::Negative };
    let json = json!({
        "network": session.network().id(),
        "serving": verdict == Verdict::Success,
        "shards": Value::from_iter(shards.iter().map(to_json)),
    });
    let replicas = || shards.iter().flat_map(|shard| &shard.replicas);
    if replicas().all(|(_, status)| status.is_none()) {
        let headline = format!("{}  No replica answers.", keyword(verdict, "Down"));
        let hint = format!("To start the network:\n  {}", session.command("dev"));
        return Ok(Answer::new(verdict, headline, json).paragraph(hint));
    }
    let headline = format!(
        "{}  {serving} of {} serving, {} of {} voting.",
        keyword(verdict, if verdict == Verdict::Success { "Up" } else { "Impaired" }),
        count(shards.len(), "shard"),
        shards.iter().map(ShardHealth::voting).sum::<usize>(),
        count(replicas().count(), "replica"),
    );
    let heading = ["shard", "block", "0 1 2 3 4 5 6", ""].map(str::to_owned);
    let rows = Vec::from_iter([heading].into_iter().chain(shards.iter().map(row)));
    let [voting, behind, silent] =
        [State::Voting, State::CatchingUp, State::Silent].map(State::mark);
    let answer = Answer::new(verdict, headline, json)
        .paragraph(table("rrll", &rows))
        .paragraph(format!("  {voting} voting   {behind} catching up   {silent} not answering"));
    let caught = Vec::from_iter(shards.iter().flat_map(ShardHealth::equivocations));
    equivocation::report(answer, &caught, args.proofs.as_deref())
}

fn row(shard: &ShardHealth) -> [String; 4] {
    let marks = shard.replicas.iter().map(|(_, status)| State::of(status.as_ref()).mark());
    let remark = match shard.voting().checked_sub(QUORUM) {
        None => style(format!("stalled until {QUORUM} vote")).red(),
        Some(_) if !shard.is_serving() => style("has certified no block yet".to_owned()).yellow(),
        Some(FAULTS) => style("serving".to_owned()),
        Some(0) => style("serving, but cannot lose another".to_owned()).yellow(),
        Some(spare) => style(format!("serving, and can lose {spare} more")),
    };
    let height = shard.height().map_or("-".to_owned(), |height| height.to_string());
    [shard.shard.to_string(), height, Vec::from_iter(marks).join(" "), remark.to_string()]
}

fn to_json(shard: &ShardHealth) -> Value {
    let replica = |(id, status): &(ReplicaId, Option<Status>)| {
        let status = status.as_ref();
        json!({
            "replica": id,
            "state": State::of(status),
            "height": status.and_then(|status| Some(status.tip.as_ref()?.header.height)),
            "view": status.map(|status| status.view),
        })
    };
    json!({
        "shard": shard.shard,
        "serving": shard.is_serving(),
        "height": shard.height(),
        "voting": shard.voting(),
        "equivocations": Value::from_iter(shard.equivocations().map(equivocation::to_json)),
        "replicas": Value::from_iter(shard.replicas.iter().map(replica)),
    })
}
