//! After a run: writing its evidence, checking it, and working out its figures.

use std::{collections::BTreeMap, path::Path};

use anyhow::Result;
use rayon::slice::ParallelSliceMut;
use tallyport_protocol::Timing;

use super::{
    FaultCount, Flooding, Following, Lying, Plan, Recovery, Report, Usage, drills::Played,
    flooder::Aftermath, footprint::Gauge, gateways::GatewayUsage, output, page,
};
use crate::{
    balances::{Balance, Opening},
    check::{Verdict, check},
    entries::Entry,
    episodes::{Neighbours, Outage, Surge},
    evidence::Evidence,
    faults::Absence,
    history::Record,
    moves::Move,
    service::Service,
    trace::Trace,
    workload::middle_half,
};

/// All that is learned while the network is up.
pub struct Observed {
    pub opening: Opening,
    pub histories: Vec<Vec<Record>>,
    pub absences: Vec<Absence>,
    pub moves: Vec<Move>,
    pub recoveries: Vec<Recovery>,
    pub lying: Lying,
    pub balances: Vec<Balance>,
    pub feeds: Option<(Vec<Entry>, Following)>,
    pub verdict: Verdict,
    pub usage: Usage,
    pub gauge: Gauge,
    pub aftermaths: Vec<Aftermath>,
    pub gateways: Option<GatewayUsage>,
    pub drilled: Option<Played>,
    /// Empty for another build.
    pub blocks_per_s: BTreeMap<u16, f64>,
    pub timing: Option<Timing>,
}

pub fn judge(plan: &Plan, trace: Trace, strikes: usize, observed: Observed) -> Result<Report> {
    let Observed { opening, histories, absences, balances, mut verdict, usage, .. } = observed;
    let gateways = observed.gateways;
    let mut clients = gateways.map_or(histories.len(), |gateways| gateways.count);
    let history = Vec::from_iter(histories.into_iter().flatten());
    let (entries, feeds) = observed.feeds.unzip();
    let mut evidence = Evidence {
        moves: observed.moves,
        trace,
        opening,
        history,
        absences,
        floods: plan.floods.clone(),
        has_room: plan.has_room,
        clock_error_us: 0,
        balances,
        entries,
        only_feed: None,
    };
    let mut drill = None;
    if let Some(Played { report, operations, entries }) = observed.drilled {
        evidence.add(operations)?;
        (evidence.entries, evidence.only_feed) = (Some(entries), Some(report.cooperative));
        clients += report.name.gateways();
        drill = Some(report);
    }
    evidence.history.par_sort_unstable_by_key(|record| record.op);
    let Evidence { trace, history, absences, .. } = &evidence;
    let ((service, outage), surge) = rayon::join(
        || {
            rayon::join(
                || Service::measure(trace, history, plan.duration_us),
                || Outage::measure(trace, history, absences),
            )
        },
        || plan.surges.then(|| Surge::measure(trace, history, &middle_half(plan.duration_us))),
    );
    let mut flooding = None;
    if let Some(neighbours) = Neighbours::measure(trace, history, &plan.floods) {
        let Aftermath { toll, decided } = observed.aftermaths.into_iter().sum();
        let (flood, flooders) = (plan.floods[0], plan.floods.len());
        flooding = Some(Flooding { flood, flooders, toll, neighbours });
        evidence.add(decided)?;
    }
    verdict.merge(write_and_check(&evidence, &plan.out)?);

    let size = *evidence.trace.size();
    let report = Report {
        workload: plan.workload,
        seed: plan.seed,
        size,
        timing: observed.timing,
        clients,
        gateways,
        drill,
        faults: plan.faults.map(|name| {
            FaultCount::new(name, strikes, &evidence.absences, observed.recoveries, observed.lying)
        }),
        feeds,
        verdict,
        replica_cpu_us_per_transfer: service.per_transfer(usage.replica_cpu_s * 1e6),
        gateway_cpu_us_per_transfer: gateways.map(|it| service.per_transfer(it.cpu_s * 1e6)),
        client_cpu_us_per_transfer: service.per_transfer(usage.client_cpu_s * 1e6),
        packets_per_transfer: service.per_transfer(usage.packets as f64),
        fsyncs_per_transfer: service.per_transfer(usage.replica_writes as f64),
        outage,
        surge,
        flood: flooding,
        footprint: observed.gauge.finish(&service, plan.duration_us),
        usage,
        blocks_per_s_per_shard: (!observed.blocks_per_s.is_empty()).then(|| {
            observed.blocks_per_s.values().sum::<f64>()
                / (observed.blocks_per_s.len() as f64).max(size.shards.into())
        }),
        blocks_per_s_by_shard: observed.blocks_per_s,
        service,
    };
    output::write_report(&plan.out, &report, page::render(&report, &evidence.absences)?)?;
    Ok(report)
}

/// Writes the evidence to the folder `out` while the checker judges it.
pub fn write_and_check(evidence: &Evidence, out: &Path) -> Result<Verdict> {
    let (written, verdict) = rayon::join(|| evidence.write(out), || check(evidence));
    written.map(|()| verdict)
}
