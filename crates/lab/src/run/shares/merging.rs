//! Makes one run of all the players' parts, and judges it.

use std::{
    mem,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;

use super::{
    Merged, Share,
    part::{Heading, Part},
};
use crate::{
    balances::Opening,
    evidence::Evidence,
    lines,
    run::{GatewayUsage, Subject, Usage, judging::write_and_check, output, page},
    service::Service,
    trace::Trace,
};

/// What a merge is made from.
#[derive(Clone, Debug, clap::Args)]
pub struct Merge {
    /// The folder to write to
    #[arg(long)]
    pub out: PathBuf,
    /// The balances that `survey` saved before the run [default: the network was unused]
    #[arg(long, value_name = "FILE")]
    pub opening: Option<PathBuf>,
    /// When replicas were out, as in a run's faults.jsonl [default: every shard kept its quorum]
    #[arg(long, value_name = "FILE")]
    pub faults: Option<PathBuf>,
    /// What `meter` printed on the replicas' machines, a line from each
    #[arg(long, value_name = "FILE")]
    pub meters: Option<PathBuf>,
    /// The most that any two players' clocks differed
    #[arg(long, value_name = "MS", default_value_t = 100)]
    pub clock_error_ms: u32,
    /// Every player's part, as a file or a pipe
    #[arg(value_name = "PART", required = true)]
    pub parts: Vec<PathBuf>,
}

/// Merges the parts, takes the final balances with the auditor's key in its folder, and checks.
pub async fn merge(subject: &Subject, merge: &Merge, progress: impl Fn(&str)) -> Result<Merged> {
    let Merge { out, clock_error_ms, .. } = merge;
    // A missing key should not wait for the parts to be read.
    subject.own.iter().try_for_each(|folder| folder.auditor_credentials().map(drop))?;
    let (absences, machines): (_, Vec<Usage>) =
        (read_optional(&merge.faults)?, read_optional(&merge.meters)?);
    let opening = merge.opening.as_deref().map(Opening::read).transpose()?;
    output::prepare(out)?;

    progress("reading the parts");
    let mut parts: Vec<_> =
        merge.parts.par_iter().map(|it| Part::read(it)).collect::<Result<_>>()?;
    let Heading { network, size, recipe, .. } = agree(&parts, &merge.parts)?;
    ensure!(network == subject.id()?, "the parts were played against another network");
    let trace = weave(&mut parts)?;
    let mut history = concatenate(&mut parts, |part| &mut part.history);
    history.par_sort_unstable_by_key(|record| record.op);

    progress("collecting balances");
    let (balances, mut verdict) = subject.closing(&history, out).await?;
    parts.iter_mut().for_each(|part| verdict.merge(mem::take(&mut part.ending.verdict)));
    progress("checking");
    let (opening, clock_error_us) =
        (opening.unwrap_or(Opening::Generated(size)), u64::from(*clock_error_ms) * 1_000);
    let evidence = Evidence {
        moves: subject.moves().await?,
        trace,
        opening,
        history,
        absences,
        floods: Vec::new(),
        has_room: false,
        clock_error_us,
        balances,
        entries: None,
        only_feed: None,
    };
    verdict.merge(write_and_check(&evidence, out)?);

    let service =
        Service::measure(&evidence.trace, &evidence.history, (recipe.seconds * 1e6) as u64);
    let players = Vec::from_iter(parts.into_iter().map(|part| part.ending));
    let gateways = players.iter().filter_map(|player| player.gateways).reduce(GatewayUsage::and);
    let replica_cpu_s = machines.iter().map(|machine| machine.replica_cpu_s).reduce(|a, b| a + b);
    let per_transfer_us = |cpu_s: f64| service.per_transfer(cpu_s * 1e6);
    let merged = Merged {
        recipe,
        size,
        timing: subject.timing(),
        clock_error_ms: *clock_error_ms,
        clients: players.iter().filter(|it| it.has_client).count()
            + gateways.map_or(0, |it| it.count),
        gateways,
        verdict,
        replica_cpu_us_per_transfer: replica_cpu_s.map(per_transfer_us),
        gateway_cpu_us_per_transfer: gateways.map(|gateways| per_transfer_us(gateways.cpu_s)),
        client_cpu_us_per_transfer: per_transfer_us(
            players.iter().map(|it| it.usage.client_cpu_s).sum(),
        ),
        players,
        machines,
        service,
    };
    output::write_report(out, &merged, page::render_merged(&merged, &evidence.absences)?)?;
    Ok(merged)
}

fn read_optional<T: serde::de::DeserializeOwned>(path: &Option<PathBuf>) -> Result<Vec<T>> {
    path.as_deref().map_or(Ok(Vec::new()), lines::read_json)
}

/// Checks that the parts are of one run, and are each of its shares once.
fn agree(parts: &[Part], paths: &[impl AsRef<Path>]) -> Result<Heading> {
    let first = parts.first().context("there is no part")?.heading.clone();
    let count = first.share.count;
    let mut is_seen = vec![false; count.into()];
    for (Part { heading, .. }, path) in parts.iter().zip(paths) {
        let (share, file) = (Share { index: heading.share.index, count }, path.as_ref().display());
        ensure!(
            *heading == Heading { share, ..first.clone() },
            "{file} is of another run than the first"
        );
        let is_repeated = mem::replace(&mut is_seen[usize::from(share.index)], true);
        ensure!(!is_repeated, "{file} repeats share {share}");
    }
    if let Some(index) = is_seen.iter().position(|is_seen| !is_seen) {
        bail!("share {index}/{count} is missing");
    }
    Ok(first)
}

/// Takes the operations out of the parts, and puts them in order.
fn weave(parts: &mut [Part]) -> Result<Trace> {
    let mut operations = concatenate(parts, |part| &mut part.operations);
    operations.par_sort_unstable_by_key(|&(op, _)| op);
    let is_whole = parts.iter().all(|part| part.ending.operations == operations.len())
        && (0..).zip(&operations).all(|(number, &(op, _))| number == op);
    ensure!(is_whole, "the parts do not make up one workload: were the players the same program?");
    let mut trace = Trace::new(parts[0].heading.size)?;
    operations.into_iter().try_for_each(|(_, operation)| trace.push(operation).map(drop))?;
    Ok(trace)
}

/// Empties one list of each part into another, freeing each as it goes.
fn concatenate<T>(parts: &mut [Part], list: fn(&mut Part) -> &mut Vec<T>) -> Vec<T> {
    let mut all = Vec::with_capacity(parts.iter_mut().map(|part| list(part).len()).sum());
    parts.iter_mut().for_each(|part| all.extend(mem::take(list(part))));
    all
}
