//! A run on another [build](super::build), to compare it with this one. It has gateways and no faults.

use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Child, Stdio},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tallyport::{folder, ports::Ports};
use tokio::{
    sync::mpsc,
    task::spawn_blocking,
    time::{sleep, sleep_until},
};

use super::{
    Lying, Plan, Report, SETTLING_PER_SHARD, Subject, Venue,
    clock::RunClock,
    footprint::Gauge,
    gateways::Fleet,
    judging::{Observed, judge},
    load::Load,
    meter::Meter,
    output, stage, tether,
};
use crate::{balances::Opening, check::Kind, size::Size, trace::Trace};

/// A run whose input was good. Dropping it, or its future, stops every process that it started.
pub struct OtherRun {
    plan: Plan,
    trace: Arc<Trace>,
    network: PathBuf,
    dev: Option<Dev>,
}

impl OtherRun {
    /// Starts the network, or finds it. An error here is one of bad input.
    pub fn new(plan: Plan, trace: Trace) -> Result<Self> {
        plan.check(&trace)?;
        let (network, dev) = match &plan.venue {
            Venue::Running(path) => {
                let size = Subject::open(plan.build.clone(), path)?.size()?;
                ensure!(size == *trace.size(), "the trace is for a network of another size");
                (path.clone(), None)
            }
            &Venue::Fresh { keep, .. } => {
                let dev = Dev::start(&plan, trace.size(), keep)?;
                (dev.network.clone(), Some(dev))
            }
        };
        output::prepare(&plan.out)?;
        Ok(Self { plan, trace: Arc::new(trace), network, dev })
    }

    /// Plays, checks and writes everything, and tells `progress` of each step.
    pub async fn finish(mut self, progress: impl Fn(&str)) -> Result<Report> {
        let observed = self.observe(&progress).await?;
        let Self { plan, trace, dev, .. } = self;
        progress("checking");
        let trace = Arc::unwrap_or_clone(trace);
        let judging = spawn_blocking(move || judge(&plan, trace, 0, observed));
        drop(dev);
        judging.await?
    }

    async fn observe(&mut self, progress: impl Fn(&str)) -> Result<Observed> {
        let Self { plan, trace, network, dev } = self;
        let size = *trace.size();
        progress("waiting for the network");
        if let Some(dev) = dev {
            dev.wait_ready().await?;
            sleep(SETTLING_PER_SHARD * u32::from(size.shards)).await;
        }
        let subject = Subject::open(plan.build.clone(), network)?;
        let opening = match dev {
            Some(_) => Opening::Generated(size),
            None => subject.survey(&plan.out).await?,
        };
        let fleet = Fleet::for_all(&subject, plan, &size, &progress).await?;
        let load = Load::through(&fleet.directory(), trace, plan).await?;

        progress(&format!("playing {} operations", trace.operations().len()));
        let (meter, first_cpu_s, clock) = (Meter::start(network), fleet.cpu_s(), RunClock::start());
        let play = async {
            let played = load.play(clock).await;
            sleep_until(clock.instant(plan.duration_us)).await;
            (played, meter.read(), fleet.usage(first_cpu_s))
        };
        let ((played, usage, mut gateways), mut gauge) =
            Gauge::during(network, clock, plan.duration_us, play).await?;
        let (histories, findings) = played?;

        progress("collecting balances");
        let (balances, mut verdict) =
            subject.closing(histories.iter().flatten(), &plan.out).await?;
        progress("verifying receipts");
        fleet.review(&subject, findings, &mut gateways, &mut verdict).await?;
        gauge.look_at_archive(network);
        let exits = dev.iter_mut().flat_map(Dev::exits);
        exits.for_each(|exit| verdict.add(Kind::ReplicaExited, exit));
        Ok(Observed {
            opening,
            histories,
            absences: Vec::new(),
            moves: Vec::new(),
            recoveries: Vec::new(),
            lying: Lying::default(),
            balances,
            feeds: None,
            verdict,
            usage,
            gauge,
            aftermaths: Vec::new(),
            gateways: Some(gateways),
            drilled: None,
            blocks_per_s: BTreeMap::new(),
            timing: None,
        })
    }
}

/// That build's `tallyport dev`, which makes a network and runs it until this is dropped.
struct Dev {
    network: PathBuf,
    child: Child,
    /// The lines of JSON that it prints.
    events: mpsc::UnboundedReceiver<Value>,
    keep: bool,
    _ports: Ports,
}

impl Dev {
    fn start(plan: &Plan, size: &Size, keep: bool) -> Result<Self> {
        let network = plan.out.join("network");
        stage::clear_earlier(&network)?;
        let ports = Ports::reserve(folder::Size::from(*size).replicas())?;
        let mut command = tether::command(&plan.build.tallyport(), 0)?;
        command.args(["dev", "--json", "--no-gateways", "--dir"]).arg(&network);
        for (flag, value) in [
            ("--port", ports.first().into()),
            ("--shards", size.shards.into()),
            ("--cooperatives", size.cooperatives.into()),
            ("--accounts-per-cooperative", size.accounts_per_cooperative.into()),
            ("--opening-balance", size.opening_balance),
        ] {
            command.arg(flag).arg(value.to_string());
        }
        let mut child = command.stdout(Stdio::piped()).spawn()?;
        let lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        let (sender, events) = mpsc::unbounded_channel();
        let mut parsed = lines.map_while(Result::ok).flat_map(|line| serde_json::from_str(&line));
        std::thread::spawn(move || parsed.try_for_each(|event| sender.send(event)));
        Ok(Self { network, child, events, keep, _ports: ports })
    }

    async fn wait_ready(&mut self) -> Result<()> {
        loop {
            let event = self.events.recv().await.context("`tallyport dev` ended")?;
            match event["event"].as_str() {
                Some("ready") => return Ok(()),
                Some("exited") | None => bail!("`tallyport dev` says {event}"),
                Some(_) => {}
            }
        }
    }

    /// What it has said of replicas that ended by themselves.
    fn exits(&mut self) -> impl Iterator<Item = Value> {
        let events = std::iter::from_fn(|| self.events.try_recv().ok());
        events.filter(|event| event["event"] == "exited")
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
        _ = self.child.wait();
        if !self.keep {
            stage::clear_data(&self.network);
        }
    }
}
