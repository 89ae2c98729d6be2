//! A run's figures: `report.json`, and the summary that is printed.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;
use tallyport_protocol::Timing;

use super::{
    adversary::Lying, drills::Drilled, flooder::Toll, followers::Following, footprint::Footprint,
    gateways::GatewayUsage, injector::Recovery, meter::Usage,
};
use crate::{
    check::Verdict,
    episodes::{Neighbours, Outage, Surge},
    faults::{Absence, Faults, Flood, Harm},
    service::{Service, per_s},
    size::Size,
    workload::Workload,
};

/// The summary of a shorter run leaves out how its memory and files grew.
const LONG_RUN_S: f64 = 60.0;

/// What a run did, what it cost and what it found.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The workload, unless the trace was given.
    pub workload: Option<Workload>,
    /// The seed of the workload and the faults.
    pub seed: u64,
    /// The network's size.
    pub size: Size,
    /// Its timing, unless it was another build's.
    pub timing: Option<Timing>,
    /// How many clients shared the load. A gateway is one.
    pub clients: usize,
    /// What the gateways spent, if every cooperative had one.
    pub gateways: Option<GatewayUsage>,
    /// What came of a drill, if there was one.
    pub drill: Option<Drilled>,
    /// The faults, if any were asked for.
    pub faults: Option<FaultCount>,
    /// How the feeds kept up, if they were followed.
    pub feeds: Option<Following>,
    /// What the checker found, and the run itself.
    #[serde(flatten)]
    pub verdict: Verdict,
    /// All replicas' CPU time, over the transfers that got a certified outcome.
    pub replica_cpu_us_per_transfer: f64,
    /// The same for the gateways, if every cooperative had one.
    pub gateway_cpu_us_per_transfer: Option<f64>,
    /// The same for the lab: its pooled clients, or its callers of gateways.
    pub client_cpu_us_per_transfer: f64,
    /// Packets, over the same transfers.
    pub packets_per_transfer: f64,
    /// Replicas' fsyncs, over the same transfers, as counted by [`Usage::replica_writes`].
    pub fsyncs_per_transfer: f64,
    /// If one shard lost its quorum for a while, and no other did: what that cost.
    pub outage: Option<Outage>,
    /// If the workload surged: what came of that.
    pub surge: Option<Surge>,
    /// If a cooperative flooded: what came of that. No other figure counts the flood's transfers.
    pub flood: Option<Flooding>,
    /// How memory and files grew.
    pub footprint: Footprint,
    /// What was spent in all.
    #[serde(flatten)]
    pub usage: Usage,
    /// The mean over the shards, unless they were another build's.
    pub blocks_per_s_per_shard: Option<f64>,
    /// Each shard's own.
    pub blocks_per_s_by_shard: BTreeMap<u16, f64>,
    /// What clients saw.
    #[serde(flatten)]
    pub service: Service,
}

/// What came of a flood.
#[derive(Clone, Debug, Serialize)]
pub struct Flooding {
    /// What was planned for the first flooder, and for any others alike.
    #[serde(flatten)]
    pub flood: Flood,
    /// How many there were.
    pub flooders: usize,
    /// What they did together.
    #[serde(flatten)]
    pub toll: Toll,
    /// How the others on its shard were served.
    pub neighbours: Neighbours,
}

/// What came of a schedule of faults.
#[derive(Clone, Debug, Serialize)]
pub struct FaultCount {
    /// Which schedule.
    pub name: Faults,
    /// How many strikes it had.
    pub scheduled: usize,
    /// How many were carried out. The others found too many replicas out already.
    pub injected: usize,
    /// How many of those were kills.
    pub kills: usize,
    /// How many replicas were still out at the end.
    pub never_back: usize,
    /// The longest that one which came back was out.
    pub longest_absence_ms: Option<u64>,
    /// Each replica that was started again.
    pub recoveries: Vec<Recovery>,
    /// How many replicas lied throughout. They are in none of the counts above.
    pub liars: usize,
    /// What they did.
    #[serde(flatten)]
    pub lying: Lying,
}

impl FaultCount {
    pub(super) fn new(
        name: Faults,
        scheduled: usize,
        absences: &[Absence],
        recoveries: Vec<Recovery>,
        lying: Lying,
    ) -> Self {
        let (liars, absences): (Vec<&Absence>, Vec<_>) =
            absences.iter().partition(|absence| absence.harm == Harm::Lie);
        let lengths_us = absences.iter().map(|absence| Some(absence.until_us? - absence.from_us));
        Self {
            name,
            scheduled,
            injected: absences.len(),
            kills: absences.iter().filter(|a| matches!(a.harm, Harm::Kill | Harm::Restart)).count(),
            never_back: lengths_us.clone().filter(Option::is_none).count(),
            longest_absence_ms: lengths_us.flatten().max().map(|length_us| length_us / 1_000),
            recoveries,
            liars: liars.len(),
            lying,
        }
    }
}

impl fmt::Display for FaultCount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scheduled, injected, kills, never_back, recoveries, liars, lying, .. } = self;
        if *scheduled > 0 {
            let detail = format_args!("{kills} of them kills; {never_back} replicas stayed out");
            writeln!(f, "faults      {injected} of {scheduled} injected, {detail}")?;
        }
        let times_ms = recoveries.iter().filter_map(|recovery| recovery.voting_after_ms);
        if let Some(slowest_ms) = times_ms.clone().max() {
            let count = times_ms.count();
            writeln!(f, "recoveries  {count}, each voting within {slowest_ms} ms of its start")?;
        }
        if *liars > 0 {
            let (told, kinds) = (lying.lies.values().sum::<u64>(), lying.lies.len());
            let caught = format_args!("{} were caught equivocating", lying.caught.len());
            writeln!(f, "liars       {liars} told {told} lies of {kinds} kinds; {caught}")?;
        }
        if !lying.strategies.is_empty() {
            let names = Vec::from_iter(lying.strategies.keys().map(ToString::to_string));
            writeln!(f, "strategies  {}", names.join(", "))?;
        }
        Ok(())
    }
}

impl fmt::Display for Flooding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Flood { cooperative, from_us, until_us, .. } = self.flood;
        let Toll { sent, decided, committed, balances } = self.toll;
        let per_s = per_s(sent, until_us - from_us);
        writeln!(
            f,
            "flood       cooperative {cooperative} and {} more sent each replica of their shard \
             {per_s:.0} transfers/s, and as many retries and reads",
            self.flooders - 1
        )?;
        let answers = format_args!("{balances} answers were balances");
        writeln!(f, "            {decided} of {sent} decided, {committed} committed; {answers}")?;
        write!(f, "{}", self.neighbours)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { service, usage, .. } = self;
        writeln!(f, "checked     {}", self.verdict)?;
        self.faults.iter().try_for_each(|faults| write!(f, "{faults}"))?;
        self.drill.iter().try_for_each(|drill| write!(f, "{drill}"))?;
        let blocks =
            self.blocks_per_s_per_shard.map(|rate| format!("{rate:.1} blocks/s per shard, "));
        let blocks = blocks.unwrap_or_default();
        let gateways = self.gateways.zip(self.gateway_cpu_us_per_transfer);
        gateways.iter().try_for_each(|(gateways, cpu_us)| gateways.describe(f, *cpu_us))?;
        if service.transfers == 0 {
            let Usage { replica_cores_busy: cores, replica_rss_mb_max: rss_mb, .. } = usage;
            let memory = format_args!("{rss_mb:.0} MB resident at most");
            return write!(f, "idle        {cores:.2} cores for all replicas, {blocks}{memory}");
        }
        self.outage.iter().try_for_each(|outage| write!(f, "{outage}"))?;
        self.surge.iter().try_for_each(|surge| write!(f, "{surge}"))?;
        self.flood.iter().try_for_each(|flood| write!(f, "{flood}"))?;
        if service.seconds >= LONG_RUN_S {
            write!(f, "{}", self.footprint)?;
        }
        let Footprint { archive_bytes_per_transfer: bytes, archive_backup_mb, .. } = self.footprint;
        if bytes > 0.0 {
            let backups = format_args!("{archive_backup_mb:.0} MB of backups");
            writeln!(f, "archive     {bytes:.0} bytes per transfer, and {backups}")?;
        }
        self.feeds.iter().try_for_each(|feeds| write!(f, "{feeds}"))?;
        writeln!(
            f,
            "cost        {:.0} µs of replica CPU and {:.0} µs of the lab's per transfer, with {} \
             clients; {:.0} MB resident at most",
            self.replica_cpu_us_per_transfer,
            self.client_cpu_us_per_transfer,
            self.clients,
            usage.replica_rss_mb_max
        )?;
        if usage.puppet_cores_busy > 0.0 {
            let Usage { puppet_cores_busy: puppets, replica_cores_busy: all, .. } = usage;
            writeln!(
                f,
                "            the lab's own replicas took {puppets:.1} of those {all:.1} cores"
            )?;
        }
        writeln!(
            f,
            "machine     {:.1} of {} cores busy and {:.1} stolen, {:.1} MB/s written, {blocks}\
             {:.2} packets and {:.2} fsyncs per transfer",
            usage.machine_cores_busy,
            usage.machine_cores,
            usage.machine_cores_stolen,
            usage.replica_bytes_written as f64 / 1e6 / usage.load_window_s,
            self.packets_per_transfer,
            self.fsyncs_per_transfer
        )?;
        write!(f, "{service}")
    }
}
