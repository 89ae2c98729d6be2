//! `tallyport amend plan`: watches the [load](tallyport_client::Loads), and prints the commands that would [balance](super::balancing) it.

use std::{iter::zip, time::Duration};

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use itertools::Itertools;
use serde_json::json;
use tallyport_client::Loads;
use tallyport_protocol::{CooperativeId, Limits, Network, ShardId};

use super::{
    balancing::{Balancing, Member, Plan},
    growth::MOST_ADDED,
    moves,
};
use crate::{
    answer::{Answer, Verdict, keyword, note, warn},
    layout::{count, table},
    session::Session,
};

/// With fewer legs than this, a plan follows chance more than load.
const LEAST_LEGS: u64 = 1_000;

#[derive(clap::Args)]
pub struct Args {
    /// For how long to watch the load
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=3_600))]
    seconds: u64,
    /// The most legs a second that one shard should carry. A plain transfer has two
    #[arg(long, value_name = "LEGS", default_value_t = 100_000)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1_000_000_000))]
    capacity: u64,
    /// Plan for so many shards [default: as many as there are, or more if the load needs that]
    #[arg(long, value_name = "N")]
    shards: Option<usize>,
}

pub async fn run(session: &Session, args: &Args) -> Result<Answer> {
    let client = session.connect_as_auditor()?;
    let network = session.network().latest().clone();
    let present = network.shards().len();
    let allowed = present..=present + usize::from(MOST_ADDED);
    ensure!(
        args.shards.is_none_or(|it| allowed.contains(&it)),
        "--shards must be from {present} to {}, since no shard can be retired",
        allowed.end()
    );
    let watch = Duration::from_secs(args.seconds);
    ensure!(
        session.deadline.left().is_none_or(|it| it > watch),
        "--timeout must be over --seconds"
    );
    if let Some(halted) = network.shards().find(|&it| network.is_halted(it)) {
        let why = format!("a move needs every shard, and shard {halted} is halted");
        return Ok(Answer::error(Verdict::Negative, why));
    }

    note(format!("Watching the load for {}.", count(args.seconds as usize, "second")));
    let loads = client.loads(network.shards(), watch).await;
    if session.network().epoch() > network.epoch() {
        return Ok(Answer::error(
            Verdict::Unknown,
            "the network was amended meanwhile: plan again",
        ));
    } else if let Some(shard) = network.shards().find(|&it| loads.of_shard(&network, it).is_none())
    {
        let why = format!(
            "the load of shard {shard} is unknown, since it makes no blocks or its date has stepped back"
        );
        return Ok(Answer::error(Verdict::Unknown, why));
    }
    let balancing = balancing(&network, &loads, args.capacity);
    let legs = args.seconds * balancing.members.iter().map(|it| it.load).sum::<u64>();
    if legs < LEAST_LEGS {
        warn(format!(
            "it saw only about {}. Watch for longer, or at a busier time",
            count(legs as usize, "leg")
        ));
    }
    let plan = match args.shards {
        Some(shards) => balancing.with_shards(shards),
        None => (balancing.with_fewest_shards(MOST_ADDED.into()))
            .unwrap_or_else(|| balancing.with_shards(*allowed.end())),
    };
    Ok(answer(session, &balancing, &plan))
}

fn balancing(network: &Network, loads: &Loads, capacity: u64) -> Balancing {
    let mut spare_room = vec![Limits::SHARD_ROOM; network.shards().len()];
    let mut members = Vec::new();
    let each = zip(&network.manifest().cooperatives, &network.bylaws().memberships);
    for (id, (entry, membership)) in (0..).map(CooperativeId).zip(each) {
        let room = membership.room();
        for shard in [entry.shard].into_iter().chain(membership.destination) {
            spare_room[shard.index()] = spare_room[shard.index()].saturating_sub(room);
        }
        members.push(Member { shard: entry.shard.index(), load: loads.of(id).unwrap_or(0), room });
    }
    Balancing { members, spare_room, shard_room: Limits::SHARD_ROOM, capacity }
}

fn answer(session: &Session, balancing: &Balancing, plan: &Plan) -> Answer {
    let Balancing { members, capacity, .. } = balancing;
    let [before, after] = [&balancing.present(), plan].map(|it| balancing.loads(it));
    let movers =
        Vec::from_iter((0..members.len()).filter(|&it| members[it].shard != plan.homes[it]));
    let too_large = Vec::from_iter((0..members.len()).filter(|&it| members[it].load > *capacity));
    let (added, fits) = (plan.shards - before.len(), balancing.fits(plan));

    let homes = movers.iter().map(|&it| (CooperativeId(it as u32), ShardId(plan.homes[it] as u16)));
    let switch = (!session.network().has_format_3() && added + movers.len() > 0)
        .then(|| "format 3".to_owned());
    let commands = Vec::from_iter(
        (switch.into_iter())
            .chain((added > 0).then(|| format!("add-shard --count {added}")))
            .chain(
                (!movers.is_empty())
                    .then(|| format!("move {}", moves::arguments(&homes.collect()))),
            ),
    );

    let verdict = if fits && too_large.is_empty() { Verdict::Success } else { Verdict::Negative };
    let [peak_before, peak_after] =
        [&before, &after].map(|it| HumanCount(it.iter().copied().max().unwrap_or(0)));
    let moved = count(movers.len(), "cooperative");
    let headline = match added {
        0 if movers.is_empty() => format!(
            "{}  No move would help. The busiest shard has {peak_before} legs a second.",
            keyword(verdict, "No moves")
        ),
        _ => {
            let steps = if added > 0 {
                format!("Add {} and move {moved}", count(added, "shard"))
            } else {
                format!("Move {moved}")
            };
            format!(
                "{}  {steps}. The busiest shard then has {peak_after} legs a second, and not {peak_before}.",
                keyword(verdict, "Planned")
            )
        }
    };
    let figure = |it: Option<&u64>| it.map_or("-".to_owned(), |&it| HumanCount(it).to_string());
    let rows =
        (0..plan.shards).map(|it| [it.to_string(), figure(before.get(it)), figure(after.get(it))]);
    let rows =
        Vec::from_iter([["shard", "now", "then"].map(str::to_owned)].into_iter().chain(rows));
    let json = json!({
        "shards": plan.shards,
        "capacity": capacity,
        "fits": fits,
        "legs_per_s": { "now": before, "then": after },
        "too_large": too_large,
        "moves": Vec::from_iter(movers.iter().map(|&it| {
            json!({ "cooperative": it, "from": members[it].shard, "to": plan.homes[it], "legs_per_s": members[it].load })
        })),
        "commands": commands,
    });

    let mut answer = Answer::new(verdict, headline, json).paragraph(table("rrr", &rows));
    let capacity = HumanCount(*capacity);
    for id in too_large {
        answer = answer.paragraph(format!(
            "Cooperative {id} alone has {} legs a second, which is over a shard's capacity of {capacity}. No move helps it: its shard needs faster machines.",
            HumanCount(members[id].load)
        ));
    }
    if !fits {
        answer = answer.paragraph(format!(
            "A shard is still over the capacity of {capacity}, so more must be added."
        ));
    }
    if commands.is_empty() {
        return answer;
    }
    let amend = session.command("amend");
    let lines = commands.iter().map(|it| format!("  {amend} {it}")).join("\n");
    let by_runbook =
        if added > 0 { "In a deployment, add each shard by the runbook instead." } else { "" };
    answer.paragraph(format!("To do so:\n{lines}")).paragraph(by_runbook)
}
