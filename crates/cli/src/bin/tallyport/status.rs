//! `tallyport status`: a line for each shard, and in it a mark for each replica.
//!
//! A shard is serving if it has a [pulse](tallyport_client::Client::pulse). The marks are the
//! replicas' own words, unless [those cannot be true](ShardHealth::votes). What `--timeout` cuts short is unknown. With the auditor's key it then watches the
//! serving shards for a moment, to name their busiest cooperatives.

use std::{collections::BTreeSet, iter::zip, path::PathBuf, time::Duration};

use anyhow::Result;
use console::style;
use futures::{
    StreamExt,
    future::{join, join_all},
    stream::FuturesUnordered,
};
use indicatif::{HumanCount, HumanDuration};
use itertools::Itertools;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tallyport_client::{
    Client, Config, Pulse, ShardLoad,
    health::{ShardHealth, TURNED_AWAY, is_clock_wrong, is_date_wrong, survey},
};
use tallyport_net::names;
use tallyport_protocol::{FAULTS, Network, QUORUM, ReplicaId, ShardId, wire::Status};
use tokio::time::timeout;

use crate::{
    answer::{Answer, Verdict, keyword},
    equivocation, fork,
    layout::{count, table},
    programs,
    session::{self, Session},
};

/// For how long the load is watched.
const WATCH: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    session: session::Args,
    /// Write the proof against each replica that equivocated to FOLDER/SHARD-INDEX.equivocation,
    /// and that of each fork to FOLDER/SHARD.fork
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
    fn of(shard: &ShardHealth, status: Option<&Status>) -> Self {
        status.map_or(
            Self::Silent,
            |it| if shard.votes(it) { Self::Voting } else { Self::CatchingUp },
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
    // A slow name must not use up the time in which a replica has to answer.
    let has_names = timeout(session.timeout, resolve_names(&session)).await.is_ok();
    let stand_in = session.only.or_else(|| session.folder.stand_in_for_auditor());
    let client = match (session.folder.replaced_credentials(stand_in), stand_in) {
        // It is enough to tell whether the network is down.
        (Some(old), _) => {
            Client::connect_unlisted(session.network().clone(), old, Config::default())
        }
        (None, Some(cooperative)) => session.connect_as(cooperative)?,
        (None, None) => session.connect_as_auditor()?,
    };
    let network = session.network();
    let is_late = || !has_names || session.deadline.left() == Some(Duration::ZERO);
    // The shards whose pulse was cut short.
    let cut_short = Mutex::new(BTreeSet::new());
    let pulse = async |shard| {
        let pulse = session.deadline.unless_passed(client.pulse(shard)).await.and_then(Result::ok);
        cut_short.lock().extend((pulse.is_none() && is_late()).then_some(shard));
        pulse
    };
    let hear = async || (survey(&client).await, !is_late());
    let (network, (mut shards, has_heard_all), pulses) = loop {
        let (heard, pulses) = join(hear(), join_all(network.shards().map(pulse))).await;
        // The answers may have told of another shard.
        let network = network.latest();
        if [heard.0.len(), pulses.len()] == [network.shards().len(); 2] {
            break (network, heard, pulses);
        }
    };
    // A shard that follows an amendment is a few blocks behind the first.
    let trailing = zip(&shards, &pulses)
        .filter(|(it, pulse)| pulse.is_some() && stuck_in(network, it).is_some());
    let trailing = Vec::from_iter(trailing.map(|(it, _)| it.shard));
    if !trailing.is_empty() {
        join_all(trailing.into_iter().map(async |it| (pulse(it).await, pulse(it).await))).await;
        shards = session.deadline.unless_passed(survey(&client)).await.unwrap_or(shards);
        shards.truncate(pulses.len());
    }

    let is_unknown = |it @ (shard, _): (&ShardHealth, &Option<Pulse>)| {
        (cut_short.lock().contains(&shard.shard) || makes_blocks(network, it))
            && !is_serving(network, it)
            && may_serve(network, shard)
            && (shard.voting() >= QUORUM || !has_heard_all)
    };
    let unknown = zip(&shards, &pulses).filter(|&it| is_unknown(it)).count();
    let serving = zip(&shards, &pulses).filter(|&it| is_serving(network, it)).count();
    let is_misdated = pulses.iter().flatten().any(|pulse| is_date_wrong(network, pulse.ahead_ms));
    let is_forked = shards.iter().any(|shard| shard.fork().is_some());
    let may_all_serve = serving + unknown == shards.len();
    let (verdict, word) = match unknown {
        _ if !may_all_serve || is_misdated || is_forked => (Verdict::Negative, "Impaired"),
        0 => (Verdict::Success, "Up"),
        _ => (Verdict::Unknown, "Unknown"),
    };
    let watched = zip(&shards, &pulses).filter(|&it| stand_in.is_none() && is_serving(network, it));
    let watched = Vec::from_iter(watched.map(|(it, _)| it.shard));
    let loads = timeout(session.patience(), client.loads(watched.clone(), WATCH)).await;
    let loads = loads.unwrap_or_default();
    let loads = Vec::from_iter(watched.iter().filter_map(|&it| loads.of_shard(network, it)));
    let json = json!({
        "loads": loads,
        "network": network.id(),
        "epoch": network.epoch(),
        "currency": network.bylaws().currency,
        "exponent": network.exponent(),
        "format": network.format(),
        "serving": (unknown == 0 || !may_all_serve).then_some(may_all_serve),
        "shards": Value::from_iter(zip(&shards, &pulses).map(|it| to_json(network, it, is_unknown(it)))),
    });
    let replicas = || shards.iter().flat_map(|shard| &shard.replicas);
    if unknown == 0 && replicas().all(|(_, status)| status.is_none()) {
        if client.is_turned_away(session.patience()).await {
            return Ok(Answer::error(Verdict::Unknown, TURNED_AWAY));
        }
        let headline = format!("{}  No replica answers.", keyword(verdict, "Down"));
        let hint = format!("To start the network:\n  {}", session.command("dev"));
        return Ok(Answer::new(verdict, headline, json).paragraph(hint));
    }
    let headline = format!(
        "{}  {serving} of {} serving, {} of {} voting, in epoch {}.",
        keyword(verdict, word),
        count(shards.len(), "shard"),
        shards.iter().map(ShardHealth::voting).sum::<usize>(),
        count(replicas().count(), "replica"),
        network.epoch(),
    );
    let heading = ["shard", "block", "0 1 2 3 4 5 6", ""].map(str::to_owned);
    let rows = Vec::from_iter(
        [heading]
            .into_iter()
            .chain(zip(&shards, &pulses).map(|it| row(network, it, is_unknown(it)))),
    );
    let [voting, behind, silent] =
        [State::Voting, State::CatchingUp, State::Silent].map(State::mark);
    let answer = Answer::new(verdict, headline, json)
        .paragraph(table("rrll", &rows))
        .paragraph(format!("  {voting} voting   {behind} catching up   {silent} not answering"))
        .paragraph(busiest(&loads))
        .paragraph(programs::overview(network, &shards))
        .paragraph(wrong_clocks(network, &shards, &pulses))
        .paragraph(crate::booked_dates::report(network, &pulses));
    equivocation::report(answer, &shards, args.proofs.as_deref())
}

/// Waits for the replicas' names, or at least for those of a quorum of each shard.
async fn resolve_names(session: &Session) {
    let network = session.network();
    let resolve = |count| {
        join_all(network.shards().map(move |shard: ShardId| {
            let replicas = shard.replicas().filter_map(|id| network.replica(id));
            FuturesUnordered::from_iter(replicas.map(|it| names::resolve(&it.address)))
                .take(count)
                .count()
        }))
    };
    let quorums = session.deadline.unless_passed(resolve(QUORUM));
    _ = join(quorums, timeout(session.patience() / 2, resolve(usize::MAX))).await;
}

/// The latest epoch that any of its replicas proves.
fn epoch(shard: &ShardHealth) -> Option<u32> {
    shard
        .replicas
        .iter()
        .filter_map(|(_, it)| Some(it.as_ref()?.tip.as_ref()?.header.epoch()))
        .max()
}

/// Its epoch, if the network has left that.
fn stuck_in(network: &Network, shard: &ShardHealth) -> Option<u32> {
    epoch(shard).filter(|&it| it < network.epoch())
}

/// Whether it decides, and can pay the other shards.
fn is_serving(network: &Network, (shard, pulse): (&ShardHealth, &Option<Pulse>)) -> bool {
    makes_blocks(network, (shard, pulse)) && !shard.may_be_out_of_room()
}

/// Whether it serves if those of its replicas that claim to have room are correct.
fn makes_blocks(network: &Network, (shard, pulse): (&ShardHealth, &Option<Pulse>)) -> bool {
    pulse.is_some() && may_serve(network, shard) && stuck_in(network, shard).is_none()
}

fn may_serve(network: &Network, shard: &ShardHealth) -> bool {
    !shard.is_out_of_room() && !network.is_halted(shard.shard)
}

fn row(
    network: &Network,
    (shard, pulse): (&ShardHealth, &Option<Pulse>),
    is_unknown: bool,
) -> [String; 4] {
    let marks = shard.replicas.iter().map(|(_, status)| State::of(shard, status.as_ref()).mark());
    let remark = match shard.voting().checked_sub(QUORUM) {
        _ if is_unknown && shard.may_be_out_of_room() && shard.fork().is_none() => {
            style("may be stalled: at most two have room for history".to_owned()).yellow()
        }
        _ if shard.fork().is_some() => style("forked".to_owned()).red(),
        _ if network.is_halted(shard.shard) => {
            style("halted, until it is resumed".to_owned()).red()
        }
        _ if shard.is_out_of_room() => {
            style("stalled until its stores take its history".to_owned()).red()
        }
        _ if is_unknown => style("unknown, since --timeout ran out".to_owned()).yellow(),
        _ if pulse.is_some()
            && let Some(epoch) = stuck_in(network, shard) =>
        {
            style(format!("still in epoch {epoch}, so other shards cannot pay it")).red()
        }
        None if pulse.is_none() => style(format!("stalled until {QUORUM} vote")).red(),
        Some(_) if pulse.is_none() => {
            style("stalled, though they say that they vote".to_owned()).red()
        }
        _ if shard.may_be_out_of_room() => {
            style("may be stalled: at most two have room for history".to_owned()).yellow()
        }
        Some(FAULTS) => style("serving".to_owned()),
        None | Some(0) => style("serving, but cannot lose another".to_owned()).yellow(),
        Some(spare) => style(format!("serving, and can lose {spare} more")),
    };
    let height = shard.height().map_or("-".to_owned(), |height| height.to_string());
    [shard.shard.to_string(), height, Vec::from_iter(marks).join(" "), remark.to_string()]
}

/// Names the busiest cooperatives of each shard that has any traffic.
fn busiest(loads: &[ShardLoad]) -> String {
    let row = |ShardLoad { shard, legs_per_s, busiest }: &ShardLoad| {
        let mut named = busiest.iter().map(|it| {
            format!(
                "{} ({:.0}%)",
                it.cooperative,
                100.0 * it.legs_per_s as f64 / *legs_per_s as f64
            )
        });
        [shard.to_string(), HumanCount(*legs_per_s).to_string(), named.join(", ")]
    };
    let heading = ["shard", "legs a second", "busiest cooperatives"].map(str::to_owned);
    let rows = loads.iter().filter(|it| it.legs_per_s > 0).map(row);
    let rows = Vec::from_iter([heading].into_iter().chain(rows));
    if rows.len() > 1 { table("rrl", &rows) } else { String::new() }
}

/// Names each shard whose date, and each replica whose clock, is far from this machine's.
fn wrong_clocks(network: &Network, shards: &[ShardHealth], pulses: &[Option<Pulse>]) -> String {
    let row = |name: String, ahead_ms: i64| {
        let seconds = ahead_ms.unsigned_abs() / 1_000;
        let error = HumanDuration(Duration::from_secs(seconds));
        [name, format!("about {error} {}", if ahead_ms > 0 { "ahead" } else { "behind" })]
    };
    let mut rows = Vec::new();
    for (shard, pulse) in zip(shards, pulses) {
        let date = pulse.map(|pulse| pulse.ahead_ms).filter(|&ms| is_date_wrong(network, ms));
        rows.extend(date.map(|ms| row(format!("the blocks of shard {}", shard.shard), ms)));
        let clocks = shard.clocks_ahead_ms.iter().filter(|&(_, &ms)| is_clock_wrong(network, ms));
        rows.extend(clocks.map(|(id, &ms)| row(format!("replica {id}"), ms)));
    }
    if rows.is_empty() {
        return String::new();
    }
    format!("Either this machine's clock is wrong, or these are:\n{}", table("ll", &rows))
}

fn to_json(
    network: &Network,
    (shard, pulse): (&ShardHealth, &Option<Pulse>),
    is_unknown: bool,
) -> Value {
    let replica = |(id, status): &(ReplicaId, Option<Status>)| {
        let status = status.as_ref();
        json!({
            "replica": id,
            "state": State::of(shard, status),
            "height": status.and_then(|status| Some(status.tip.as_ref()?.header.height)),
            "program": status.map(|status| &status.program),
            "view": status.map(|status| status.view),
            "clock_ahead_ms": shard.clocks_ahead_ms.get(id),
        })
    };
    json!({
        "shard": shard.shard,
        "serving": (!is_unknown).then(|| is_serving(network, (shard, pulse))),
        "halted": network.is_halted(shard.shard),
        "clock_ahead_ms": pulse.map(|pulse| pulse.ahead_ms),
        "booked_ahead_ms": pulse.and_then(|pulse| pulse.booked_ahead_ms(network, shard.shard)),
        "height": shard.height(),
        "epoch": epoch(shard),
        "voting": shard.voting(),
        "equivocations": Value::from_iter(shard.equivocations().map(equivocation::to_json)),
        "fork": shard.fork().map(fork::to_json),
        "replicas": Value::from_iter(shard.replicas.iter().map(replica)),
    })
}
