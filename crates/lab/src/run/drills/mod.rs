//! Drills: the busiest cooperative has real gateways, and loses them while the run goes on.
//!
//! That cooperative's operations are taken out of the trace, and the drill plays them as its gateways
//! come and go. Every other cooperative is played by pooled clients, and keeps paying its members. All
//! that the drill sends joins the run's evidence, so the checker judges it like the rest: a repeat is a
//! `retry`, which must have the same outcome and move no money, and the feed must have every leg.
//!
//! | File | Is about |
//! |---|---|
//! | `lost`, `turnover` | One gateway, which is away until the replicas' own history has long moved on |
//! | `twins` | Two gateways, which get every key and are killed and wiped |
//! | `recall` | Asking a gateway for all that its cooperative has ever done |
//! | `script` | The operations that a drill has sent |

mod lost;
mod recall;
mod script;
mod turnover;
mod twins;

use std::{
    cell::RefCell,
    collections::{BTreeMap, HashMap},
    fmt,
};

use anyhow::{Context, Result};
use serde::Serialize;
use tallyport_client::{Client, Heights};
use tallyport_protocol::CooperativeId;

use self::{lost::TURNOVERS, script::Script};
use super::{
    Plan, Subject,
    clock::RunClock,
    followers::latest_entry,
    gateways::{Caller, Cosigner, Feed, Fleet},
};
use crate::{
    check::{Kind, Verdict},
    entries::Entry,
    history::Record,
    trace::{Operation, Trace},
};

/// What is done to one cooperative's gateways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Drill {
    /// Its gateway is killed and its disk deleted. When every replica's history has turned over ten
    /// times, a new one must have every entry, outcome and receipt.
    LostGateway,
    /// It has two, and sends every key to both while they are killed and wiped. Each key must have one
    /// outcome, and both must end with the same entries and balances.
    TwinGateways,
}

impl Drill {
    /// How many gateways it has.
    pub(super) fn gateways(self) -> usize {
        if self == Self::TwinGateways { 2 } else { 1 }
    }
}

/// What came of a drill. Its times count from the start of the last gateway to get a new disk.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Drilled {
    /// Which drill.
    pub name: Drill,
    /// Whose gateways.
    pub cooperative: u32,
    /// How often one was killed.
    pub kills: usize,
    /// How often it lost its disk then.
    pub wipes: usize,
    /// For how long a lost gateway was away.
    pub away_s: Option<f64>,
    /// How often history turned over meanwhile, on the replica where that was least.
    pub history_turnovers: Option<u32>,
    /// When the first new payment was committed.
    pub first_payment_ms: Option<u64>,
    /// How many entries the feed gave of the past.
    pub past_entries: usize,
    /// When it had given the last of those.
    pub past_entries_ms: u64,
    /// How many transfers of the past were repeated with their keys, counted at each gateway.
    pub past_transfers: usize,
    /// How many of those were also looked up by id, and had receipts that proved their first outcome.
    pub past_receipts: usize,
    /// When that was done.
    pub past_transfers_ms: u64,
}

impl Drilled {
    /// Whether the run was long enough for it.
    pub fn is_complete(&self) -> bool {
        self.history_turnovers.is_none_or(|turnovers| turnovers >= TURNOVERS)
    }
}

impl fmt::Display for Drilled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cooperative, kills, wipes, past_entries, past_entries_ms, .. } = self;
        write!(f, "drill       cooperative {cooperative}: ")?;
        match self.away_s.zip(self.history_turnovers) {
            Some((away_s, turnovers)) => writeln!(
                f,
                "no gateway for {away_s:.1} s, in which every replica's history turned over \
                 {turnovers} times"
            )?,
            None => writeln!(f, "its gateways were killed {kills} times, and wiped {wipes} times")?,
        }
        if !self.is_complete() {
            writeln!(f, "            TOO FEW: run for longer, or with a smaller --history-mib")?;
        }
        if let Some(first_ms) = self.first_payment_ms {
            writeln!(f, "            a new gateway committed a new payment after {first_ms} ms")?;
        }
        let Self { past_transfers, past_receipts, past_transfers_ms, .. } = self;
        writeln!(
            f,
            "            the past: {past_entries} entries after {past_entries_ms} ms; \
             {past_transfers} repeats and {past_receipts} receipts after {past_transfers_ms} ms"
        )
    }
}

/// The part of a trace that a drill plays.
pub struct Part {
    drill: Drill,
    cooperative: u32,
    operations: Vec<Operation>,
}

impl Part {
    /// Takes the busiest cooperative's operations out of a workload's trace.
    pub fn take(drill: Drill, trace: &mut Trace) -> Result<Self> {
        let mut loads = HashMap::<u32, usize>::new();
        let performers = trace.operations().iter().filter_map(|it| it.action.cooperative());
        performers.for_each(|cooperative| *loads.entry(cooperative).or_default() += 1);
        let busiest = loads.into_iter().max_by_key(|&(cooperative, load)| (load, cooperative));
        let (cooperative, _) = busiest.context("a drill needs traffic")?;
        Ok(Self { drill, cooperative, operations: trace.extract(cooperative) })
    }
}

/// All that a drill adds to a run.
pub struct Played {
    pub report: Drilled,
    pub operations: Vec<(Operation, Record)>,
    /// Its cooperative's whole feed.
    pub entries: Vec<Entry>,
}

/// A drill under way.
pub struct Drilling<'a> {
    part: &'a Part,
    plan: &'a Plan,
    subject: &'a Subject,
    auditor: &'a Client,
    fleet: Fleet,
    caller: Caller,
    script: Script,
    /// What each gateway's feed has given, or `None` once it has failed.
    feeds: Vec<RefCell<Option<Vec<Entry>>>>,
    report: RefCell<Drilled>,
    verdict: RefCell<Verdict>,
}

impl<'a> Drilling<'a> {
    /// Starts the gateways.
    pub async fn prepare(
        part: &'a Part,
        plan: &'a Plan,
        subject: &'a Subject,
        auditor: &'a Client,
    ) -> Result<Self> {
        let &Part { drill, cooperative, .. } = part;
        let fleet =
            Fleet::on_loopback(subject, &plan.out, vec![vec![cooperative]; drill.gateways()])?;
        fleet.wait_ready().await?;
        let folder = subject.own.as_ref().context("a drill needs the lab's own build")?;
        let cosigner = Cosigner { network: folder.network().clone(), keys: folder.credentials()? };
        let loads = BTreeMap::from([(cooperative, 1)]);
        // Pooled clients need sockets too, so it counts as one caller of two.
        let caller = Caller::new(subject.size()?, &fleet.directory(), &loads, 2, 1, plan.calls)?;
        caller.warm_up().await?;
        let report = Drilled {
            name: drill,
            cooperative,
            kills: 0,
            wipes: 0,
            away_s: None,
            history_turnovers: None,
            first_payment_ms: None,
            past_entries: 0,
            past_entries_ms: 0,
            past_transfers: 0,
            past_receipts: 0,
            past_transfers_ms: 0,
        };
        Ok(Self {
            part,
            plan,
            subject,
            auditor,
            feeds: vec![RefCell::new(Some(Vec::new())); drill.gateways()],
            fleet,
            caller: caller.with_cosigner(cosigner),
            script: Script::default(),
            report: RefCell::new(report),
            verdict: RefCell::default(),
        })
    }

    /// Carries the drill out. It may outlast the load.
    pub async fn run(&self, clock: RunClock, progress: impl Fn(&str)) -> Result<()> {
        match self.part.drill {
            Drill::LostGateway => lost::run(self, clock, progress).await,
            Drill::TwinGateways => twins::run(self, clock, progress).await,
        }
    }

    /// The records of all that it has sent.
    pub fn history(&self) -> Vec<Record> {
        self.script.history()
    }

    /// Reads the rest of each feed, once the network is quiet at these heights.
    pub async fn finish(self, heights: &Heights, verdict: &mut Verdict) -> Result<Played> {
        let latest = self.latest_entry(heights).await?;
        for gateway in 0..self.feeds.len() {
            self.read_feed(gateway, latest).await;
        }
        verdict.merge(self.verdict.take());
        verdict.merge(self.caller.findings().verdict);
        self.fleet.check_alive(verdict);
        let mut feeds = Vec::from_iter(self.feeds.into_iter().filter_map(RefCell::into_inner));
        if feeds.iter().any(|feed| *feed != feeds[0]) {
            verdict.add(Kind::WrongFeed, "the two gateways' feeds differ");
        }
        let (report, operations) = (self.report.into_inner(), self.script.finish());
        Ok(Played { report, operations, entries: feeds.pop().unwrap_or_default() })
    }

    /// Kills a gateway, which must not have ended by itself.
    fn kill(&self, gateway: usize, wipes: bool) -> Result<()> {
        let gateway = &self.fleet.gateways()[gateway];
        gateway.exit().into_iter().for_each(|exit| self.complain(Kind::GatewayExited, exit));
        gateway.kill();
        let mut report = self.report.borrow_mut();
        report.kills += 1;
        report.wipes += usize::from(wipes);
        if wipes { gateway.wipe() } else { Ok(()) }
    }

    async fn latest_entry(&self, heights: &Heights) -> Result<u64> {
        latest_entry(self.auditor, CooperativeId(self.part.cooperative), heights).await
    }

    /// Reads on in a gateway's feed, until the entry with this number.
    async fn read_feed(&self, gateway: usize, number: u64) {
        let Some(mut entries) = self.feeds[gateway].take() else { return };
        let door = &self.caller.doors(self.part.cooperative)[gateway];
        let mut feed = Feed::new(door, entries.last().map_or(0, |entry| entry.number));
        match feed.reach(number, &mut |entry, _| entries.push(entry)).await {
            Ok(()) => _ = self.feeds[gateway].replace(Some(entries)),
            Err(error) => self.complain(Kind::WrongFeed, format_args!("{error:#}")),
        }
    }

    fn complain(&self, kind: Kind, detail: impl fmt::Display) {
        self.verdict.borrow_mut().add(kind, detail);
    }
}
