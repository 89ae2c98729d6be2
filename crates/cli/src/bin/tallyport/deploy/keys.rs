//! `tallyport deploy keygen`, `join` and `restore`: what a party does in its own folder.

use std::{collections::BTreeSet, fmt::Display, ops::RangeInclusive, path::PathBuf};

use anyhow::{Result, ensure};
use serde_json::json;
use tallyport::{
    deploy::{
        self, Change, Holder, Plan, Restored, Survival, fingerprint,
        party::{self, Joined},
    },
    folder::read_manifest,
};
use tallyport_protocol::CooperativeId;

use super::manifest::{council, decimals_of, seating};
use crate::{
    answer::{Answer, Verdict, keyword},
    layout::{count, table},
    opening_file::OpeningFile,
};

#[derive(clap::Args)]
pub struct KeygenArgs {
    /// The folder to create, which keeps the secrets
    #[arg(long)]
    dir: PathBuf,
    /// The plan
    #[arg(long, value_name = "FILE", default_value = "plan.toml")]
    plan: PathBuf,
    #[command(flatten)]
    holders: Holders,
}

#[derive(clap::Args)]
#[group(required = true)]
struct Holders {
    /// Make the keys of the replicas that the plan puts on this machine
    #[arg(long)]
    host: Option<String>,
    /// Make the key of this cooperative, or those of FIRST-LAST
    #[arg(long, value_name = "COOP", value_parser = parse_range)]
    cooperative: Vec<RangeInclusive<u32>>,
    /// Make the auditor's key
    #[arg(long)]
    auditor: bool,
    /// Make the key of this member of the council, counted from 0
    #[arg(long, value_name = "N")]
    council_member: Vec<u16>,
    /// Make the settlement agent's key
    #[arg(long)]
    agent: bool,
}

#[derive(clap::Args)]
pub struct JoinArgs {
    /// The folder that `keygen` made
    #[arg(long)]
    dir: PathBuf,
    /// The manifest
    #[arg(long, value_name = "FILE", default_value = "network.toml")]
    network: PathBuf,
    #[command(flatten)]
    opening: OpeningFile,
    /// Accept new addresses or sites together with a new timing
    #[arg(long)]
    accept_moves: bool,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The folder to create
    #[arg(long)]
    dir: PathBuf,
    /// A copy of the folder that was lost, made at any time after `join`
    #[arg(long, value_name = "FOLDER")]
    from: PathBuf,
}

fn parse_range(text: &str) -> Result<RangeInclusive<u32>, String> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.parse().ok().zip(last.parse().ok()).map(|(first, last)| first..=last);
    range.filter(|range| !range.is_empty()).ok_or("expected a number, or FIRST-LAST".to_owned())
}

impl Holders {
    fn of(&self, plan: &Plan) -> Result<BTreeSet<Holder>> {
        let mut holders = BTreeSet::new();
        if let Some(host) = &self.host {
            let seats = plan.replicas.iter().filter(|seat| seat.host() == host);
            holders.extend(seats.map(|seat| Holder::Replica(seat.id)));
            ensure!(!holders.is_empty(), "the plan puts no replica on {host}");
        }
        for range in &self.cooperative {
            let last = *range.end();
            ensure!(
                (last as usize) < plan.cooperatives.len(),
                "the plan has no cooperative {last}"
            );
            holders.extend(range.clone().map(CooperativeId).map(Holder::Cooperative));
            let recovery = range.clone().map(CooperativeId).map(Holder::Recovery);
            holders.extend(recovery.filter(|_| plan.charter.is_some()));
        }
        holders.extend(self.auditor.then_some(Holder::Auditor));
        let members = self.council_member.iter().map(|&place| Holder::CouncilMember(place));
        for holder in members.chain(self.agent.then_some(Holder::Agent)) {
            ensure!(Holder::all(plan).any(|it| it == holder), "the plan has no place for {holder}");
            holders.insert(holder);
        }
        Ok(holders)
    }
}

pub fn keygen(args: &KeygenArgs) -> Result<Answer> {
    let plan = Plan::read(&args.plan)?;
    plan.check_age()?;
    let holders = args.holders.of(&plan)?;
    let part = party::make_keys(&args.dir, &plan, &holders)?;
    let headline = format!(
        "{}  {} in {}. Publish {}, and nothing else.",
        keyword(Verdict::Success, "Made"),
        count(holders.len(), "new key"),
        args.dir.display(),
        part.display()
    );
    let json = json!({ "plan": plan.digest(), "holders": holders, "part": part.to_string_lossy() });
    Ok(Answer::new(Verdict::Success, headline, json))
}

pub fn join(args: &JoinArgs) -> Result<Answer> {
    let amended = read_manifest(&args.network)?;
    let network = amended.at_genesis();
    let balances = args
        .opening
        .read(network.exponent(), Some(&network.genesis().opening))?
        .map(|it| it.balances);
    let Joined { holders, changes, has_unchecked_balances } =
        party::join(&args.dir, &amended, balances.as_ref(), args.accept_moves)?;
    let (plan, fingerprint) = (Plan::of(network.manifest()), fingerprint(&network));
    let (edits, retention_days) = (Change::by_hand(&network), plan.rules.retention_days);
    let survival = Survival::of(&plan.replicas, &[]);
    let headline = format!("{}  network {}.", keyword(Verdict::Success, "Joined"), network.id());
    let json = json!({
        "network": network.id(), "fingerprint": fingerprint, "holders": holders,
        "timing": network.timing(), "changes": changes, "edits": edits,
        "retention_days": retention_days, "has_unchecked_balances": has_unchecked_balances,
        "survives": survival, "exponent": network.exponent(),
    });
    let unchecked = "The opening balances were not checked, and the total does not show who has it. \
                     Find your own accounts in the plan's file, and give that with --opening-csv.";
    let holders = Vec::from_iter(holders.iter().map(Holder::to_string)).join(", ");
    Ok(Answer::new(Verdict::Success, headline, json)
        .paragraph(format!(
            "It opens with {} in all, and keeps history for {}.\n\
             Its timing is for round trips of up to {} ms.\n\
             {survival}\n\
             The keys here are those of {holders}.",
            network.exponent().show(network.genesis().total),
            count(retention_days as usize, "day"),
            network.timing().round_trip_ms
        ))
        .paragraph(format!("{}\n{}", council(&plan), decimals_of(&plan)))
        .paragraph(if has_unchecked_balances { unchecked } else { "" })
        .paragraph(listed("It was edited by hand:", &edits))
        .paragraph(format!(
            "Hear from the auditor, from {} by number, and from each of these machines:",
            count(plan.cooperatives.len(), "cooperative")
        ))
        .paragraph(table("lll", &seating(&plan)))
        .paragraph(listed("It changes:", &changes))
        .paragraph(format!("Each must have this same fingerprint: {fingerprint}")))
}

pub fn listed(heading: &str, items: &[impl Display]) -> String {
    let lines = String::from_iter(items.iter().map(|item| format!("\n  {item}")));
    if lines.is_empty() { lines } else { format!("{heading}{lines}") }
}

pub fn restore(args: &RestoreArgs) -> Result<Answer> {
    let Restored { folder, tokens, left } = deploy::restore(&args.dir, &args.from)?;
    let [tokens, left] =
        [tokens, left].map(|paths| Vec::from_iter(paths.iter().map(|it| it.display().to_string())));
    let (word, held) = (keyword(Verdict::Success, "Restored"), folder.held());
    let headline = format!("{word}  the keys in {}, without any data.", args.dir.display());
    let json = json!({ "network": folder.network().id(), "replicas": held, "tokens": tokens, "left": left });
    let advice = if !held.is_empty() {
        format!(
            "The replicas here are {}. Each will catch up before it votes. The old machine must stay off.",
            Vec::from_iter(held.iter().map(ToString::to_string)).join(", ")
        )
    } else if tokens.is_empty() {
        "The backup has no token, so a gateway or a console will make new ones.".to_owned()
    } else {
        String::new()
    };
    let revived = "These are as in the backup, so remove again any token that was withdrawn since:";
    Ok(Answer::new(Verdict::Success, headline, json)
        .paragraph(advice)
        .paragraph(listed(revived, &tokens))
        .paragraph(listed("These are only in the backup:", &left)))
}
