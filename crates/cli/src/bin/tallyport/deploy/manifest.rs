//! `tallyport deploy plan` and `assemble`: the two steps that anyone can do, since they see no secret.

use std::{collections::BTreeMap, num::NonZero, path::PathBuf};

use anyhow::Result;
use clap::ArgMatches;
use serde_json::json;
use tallyport::{
    deploy::{self, Change, MAX_ROUND_TRIP_MS, Machine, Plan, PlannedCharter, Survival},
    folder::read_manifest,
};
use tallyport_protocol::{Amount, Council, Opening, Timing};

use super::keys::listed;
use crate::{
    answer::{Answer, Verdict, keyword, warn},
    layout::{count, decimals, table},
    new_network::NewNetwork,
    output::Kind,
};

#[derive(clap::Args)]
#[command(mut_arg("opening_balance", |it| it.default_value("0")))]
#[command(mut_arg("currency", |it| it.requires("council")))]
pub struct PlanArgs {
    /// CSV with the columns `host,site`, and optionally `region` and `cores`
    #[arg(long, value_name = "FILE")]
    machines: PathBuf,
    /// The first of each machine's consecutive ports
    #[arg(long, value_name = "FIRST", default_value_t = 7400)]
    port: u16,
    #[command(flatten)]
    network: NewNetwork,
    /// Give the network a council of this many members, who can amend it
    #[arg(long, value_name = "MEMBERS", value_parser = clap::value_parser!(u16).range(1..=Council::MAX_MEMBERS as i64))]
    council: Option<u16>,
    /// Give it a settlement agent too
    #[arg(long, requires = "council")]
    agent: bool,
    /// Where to write the plan
    #[arg(long, value_name = "FILE", default_value = "plan.toml")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct AssembleArgs {
    /// The plan
    #[arg(long, value_name = "FILE", default_value = "plan.toml")]
    plan: PathBuf,
    /// The median round trip between sites, but at least half of the longest. It sets the pace and the timeouts
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u16).range(..=i64::from(MAX_ROUND_TRIP_MS)))]
    round_trip_ms: u16,
    /// Where to write the manifest. If this network's is there already, only its timing changes
    #[arg(long, value_name = "FILE", default_value = "network.toml")]
    out: PathBuf,
    /// Every party's part.toml
    #[arg(value_name = "PART", required = true)]
    parts: Vec<PathBuf>,
}

pub fn plan(args: &PlanArgs, matches: &ArgMatches) -> Result<Answer> {
    let PlanArgs { machines, port, network, council: members, agent, out } = args;
    let terms = network.terms(matches)?;
    let listed = terms.listed;
    let (list, warnings) = Machine::read_all(machines)?;
    warnings.iter().for_each(|it| warn(format_args!("{}: {it}", machines.display())));
    let charter = members.map(|members| PlannedCharter::new(&terms, members, *agent));
    let plan = Plan { charter, ..Plan::new(terms, &list, *port)? };
    let (total, survival) = (plan.total()?, Survival::of(&plan.replicas, &list));
    let (word, place) = if network.dry_run {
        ("Dry run", "but nothing was written".to_owned())
    } else {
        Kind::Plan.check(out)?;
        Kind::Plan.write(out, plan.to_toml().as_bytes())?;
        ("Planned", format!("in {}", out.display()))
    };

    let hosts = seating(&plan);
    let headline = format!(
        "{}  {} on {}, {place}.",
        keyword(Verdict::Success, word),
        count(plan.shards().into(), "shard"),
        count(hosts.len(), "machine"),
    );
    let (accounts, advice) = match plan.opening {
        Opening::Imported { .. } if plan.successor => (
            listed,
            " Compare that with your books.\nAs a successor without once-keys, it pays no payroll of an \
             earlier date, and no new ISO 20022 transaction for five days.",
        ),
        Opening::Inherited { .. } => {
            (listed, " Compare that with your books.\nIt inherits the earlier network's once-keys.")
        }
        Opening::Imported { .. } => (
            listed,
            " Compare that with your books.\nIf they are another Tallyport network's, add \
             --successor, or an old payroll could be paid again.",
        ),
        Opening::Generated { accounts_per_cooperative, balance } => (
            plan.cooperatives.len() * accounts_per_cooperative as usize,
            if balance == Amount::ZERO {
                " To open it with money, give --opening-csv or --opening-balance."
            } else {
                ""
            },
        ),
    };
    let mut money = format!(
        "It opens {}, with {} in all.{advice}",
        count(accounts, "account"),
        plan.exponent.show(total)
    );
    if listed > 0 {
        let cooperatives = count(plan.cooperatives.len(), "cooperative");
        money += &format!(
            "\nIt has {cooperatives}. If later ones have no account, give --cooperatives."
        );
    }
    let json = json!({
        "plan": plan.digest(), "replicas": plan.replicas, "survives": survival,
        "accounts": accounts, "total": total, "exponent": plan.exponent, "dry_run": network.dry_run,
    });
    Ok(Answer::new(Verdict::Success, headline, json)
        .paragraph(format!("{money}\n{}\n{survival}", decimals_of(&plan)))
        .paragraph(council(&plan))
        .paragraph(overload(&plan, &list).unwrap_or_default())
        .paragraph(table("lll", &hosts)))
}

/// Says how many decimals the network's amounts will have.
pub fn decimals_of(plan: &Plan) -> String {
    decimals(plan.charter.as_ref().and_then(|it| it.currency.as_deref()), plan.exponent)
}

/// Says who can amend the network.
pub fn council(plan: &Plan) -> String {
    let Some(PlannedCharter { members, threshold, agent, currency, .. }) = &plan.charter else {
        return "It has no council, until five replicas of every shard name one.".to_owned();
    };
    let currency =
        currency.iter().map(|code| format!(" Its currency is {}.", code.escape_default()));
    format!(
        "Its council has {}, and any {threshold} can replace every cooperative's key. Hear from each by number{}.{}",
        count((*members).into(), "member"),
        if *agent { ", and from the settlement agent" } else { "" },
        String::from_iter(currency)
    )
}

/// Tells of the busiest machine, if it has more than its cores' share of the replicas, rounded up.
fn overload(plan: &Plan, machines: &[Machine]) -> Option<String> {
    let mut loads = BTreeMap::<_, u64>::new();
    plan.replicas.iter().for_each(|seat| *loads.entry(seat.host()).or_default() += 1);
    let cores = |it: &Machine| u64::from(it.cores.map_or(1, NonZero::get));
    let all_cores: u64 = machines.iter().map(cores).sum();
    let shares = machines.iter().filter_map(|it| {
        let share = (plan.replicas.len() as u64 * cores(it)).div_ceil(all_cores);
        Some((&it.host, *loads.get(&*it.host)?, share))
    });
    let (host, load, share) = shares.max_by(|a, b| (a.1 * b.2).cmp(&(b.1 * a.2)))?;
    (load > share).then(|| {
        format!(
            "The spread comes before an even load, so {host} has {load} replicas where its share \
             by cores is {share}.\nTo even that out, add machines or cores in its site."
        )
    })
}

/// A row for each machine: its site, its host and its replicas.
pub fn seating(plan: &Plan) -> Vec<[String; 3]> {
    let mut hosts = BTreeMap::<_, Vec<_>>::new();
    for seat in &plan.replicas {
        hosts.entry((&seat.site, seat.host())).or_default().push(seat.id.to_string());
    }
    hosts
        .into_iter()
        .map(|((site, host), ids)| [site.clone(), host.into(), ids.join(" ")])
        .collect()
}

pub fn assemble(args: &AssembleArgs) -> Result<Answer> {
    let plan = Plan::read(&args.plan)?;
    let timing = Timing::for_round_trip(plan.shards(), args.round_trip_ms);
    let assembled = deploy::assemble(&plan, &args.parts, timing.clone())?;
    Kind::Manifest.check(&args.out)?;
    // Only the manifest in force has the moves and the resumes since the plan.
    let in_force = read_manifest(&args.out).ok().filter(|it| it.id() == assembled.id());
    let network = match &in_force {
        Some(it) => it.edited(|manifest| manifest.timing = timing)?,
        None => assembled,
    };
    Kind::Manifest.write(&args.out, network.to_toml().as_bytes())?;
    let word = keyword(Verdict::Success, "Assembled");
    let headline = format!("{word}  network {}, in {}.", network.id(), args.out.display());
    let changes = in_force.map(|it| Change::all(&it, &network)).unwrap_or_default();
    let json = json!({ "network": network.id(), "timing": network.timing(), "changes": changes });
    let heading =
        "It keeps the addresses, sites and resumes of the one that was there, and changes:";
    Ok(Answer::new(Verdict::Success, headline, json).paragraph(listed(heading, &changes)))
}
