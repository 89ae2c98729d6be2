//! All the gateways on this machine, and what they spend.

use std::{
    collections::HashMap,
    fmt, iter,
    net::Ipv4Addr,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use procfs::{net::TcpState, process::FDTarget};
use rustix::process::{Signal, kill_process};
use serde::{Deserialize, Serialize};
use tallyport::ports::Ports;
use tokio::time::sleep;

use super::{
    caller::Findings,
    door::{Call, Directory, Door, PAUSE},
    process::{Gateway, Launcher},
    receipts::Verifier,
};
use crate::{
    check::{Kind, Verdict},
    run::{Plan, READY_TIMEOUT, build::Subject},
    size::Size,
};

/// How long gateways have to end by themselves. One that is killed leaves `scripts/optimize` no profile.
const EXIT_GRACE: Duration = Duration::from_secs(30);

/// What some gateways spent from the first operation to the last answer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GatewayUsage {
    /// How many gateways there were.
    pub count: usize,
    /// Their CPU time.
    pub cpu_s: f64,
    /// The most memory that any had resident since it started.
    pub rss_mb_max: f64,
    /// The connections between them and replicas, at the end.
    pub replica_connections: usize,
    /// How many the lab opened to them in all.
    pub caller_connections: usize,
    /// How many of their receipts the lab fetched afterwards, and found to prove their answers.
    pub receipts_verified: usize,
}

/// Gateways. When this is dropped they are gone.
pub struct Fleet {
    gateways: Vec<Gateway>,
    /// Those that another machine runs. They are held to their word, and are not metered.
    remote: Directory,
    _ports: Option<Ports>,
}

impl Fleet {
    /// A gateway on the loopback for every cooperative, or one for those of each shard, once they are all ready.
    pub async fn for_all(
        subject: &Subject,
        plan: &Plan,
        size: &Size,
        progress: impl Fn(&str),
    ) -> Result<Self> {
        let count = if plan.providers { size.shards.into() } else { size.cooperatives };
        let served = |first| Vec::from_iter((first..size.cooperatives).step_by(count as usize));
        let served = Vec::from_iter((0..count.min(size.cooperatives)).map(served));
        progress(&format!("starting {} gateways", served.len()));
        let fleet = Self::on_loopback(subject, &plan.out, served)?;
        fleet.wait_ready().await.map(|()| fleet)
    }

    /// A gateway on the loopback for each of these lists of cooperatives, which may repeat, in `OUT/gateways`.
    pub fn on_loopback(subject: &Subject, out: &Path, served: Vec<Vec<u32>>) -> Result<Self> {
        let ports = Ports::reserve(served.len())?;
        let launcher =
            Launcher { subject, root: out.join("gateways"), ip: Ipv4Addr::LOCALHOST.into() };
        let places = served.into_iter().zip(ports.first()..);
        Ok(Self {
            gateways: launch(&launcher, places)?,
            remote: Directory::new(),
            _ports: Some(ports),
        })
    }

    /// A gateway for each of these cooperatives, on the port that goes with it.
    pub fn at(launcher: &Launcher, places: impl Iterator<Item = (u32, u16)>) -> Result<Self> {
        let places = places.map(|(cooperative, port)| (vec![cooperative], port));
        Ok(Self { gateways: launch(launcher, places)?, remote: Directory::new(), _ports: None })
    }

    /// The gateways that other machines run.
    pub fn elsewhere(remote: Directory) -> Self {
        Self { gateways: Vec::new(), remote, _ports: None }
    }

    pub fn gateways(&self) -> &[Gateway] {
        &self.gateways
    }

    pub fn directory(&self) -> Directory {
        let mut directory = self.remote.clone();
        for (cooperative, address) in self.gateways.iter().flat_map(|it| &it.addresses) {
            directory.entry(*cooperative).or_default().push(address.clone());
        }
        directory
    }

    /// Waits until each says that it is ready.
    pub async fn wait_ready(&self) -> Result<()> {
        let (deadline, call) = (Instant::now() + READY_TIMEOUT, Call::get("/readyz"));
        // All at once, since each waits for a new pulse of its shard.
        let doors =
            self.gateways.iter().flat_map(|it| it.addresses.values().map(move |at| (it, at)));
        let waits = doors.map(async |(gateway, address)| {
            let door = Door::new(address)?;
            while let Err(error) = door.insist(&call, Duration::from_secs(5)).await {
                gateway.exit().map_or(Ok(()), |exit| bail!(exit))?;
                ensure!(Instant::now() < deadline, error);
                sleep(PAUSE).await;
            }
            Ok(())
        });
        try_join_all(waits).await.map(drop)
    }

    /// All the CPU time that they have had.
    pub fn cpu_s(&self) -> f64 {
        let ticks: u64 = self.gateways.iter().map(Gateway::cpu_ticks).sum();
        ticks as f64 / procfs::ticks_per_second() as f64
    }

    /// What they have spent since their CPU time was `first_cpu_s`.
    pub fn usage(&self, first_cpu_s: f64) -> GatewayUsage {
        let (count, cpu_s) = (self.gateways.len(), self.cpu_s() - first_cpu_s);
        let mut usage = GatewayUsage { count, cpu_s, ..GatewayUsage::default() };
        let sockets = iter::chain(procfs::net::tcp(), procfs::net::tcp6()).flatten();
        let open = sockets.filter(|socket| socket.state == TcpState::Established);
        let mut ports =
            HashMap::<_, _>::from_iter(open.map(|it| (it.inode, it.local_address.port())));
        for gateway in &self.gateways {
            let Some(process) = gateway.process() else { continue };
            let peak_kib = process.status().ok().and_then(|status| status.vmhwm).unwrap_or(0);
            usage.rss_mb_max = usage.rss_mb_max.max(peak_kib as f64 * 1024.0 / 1e6);
            for file in process.fd().into_iter().flatten().flatten() {
                let FDTarget::Socket(inode) = file.target else { continue };
                // A process may have two descriptors for one socket.
                let is_dialled = ports.remove(&inode).is_some_and(|port| port != gateway.port());
                usage.replica_connections += usize::from(is_dialled);
            }
        }
        usage
    }

    /// None may have ended by itself. Returns whether they are all still there.
    pub fn check_alive(&self, verdict: &mut Verdict) -> bool {
        let exits = Vec::from_iter(self.gateways.iter().filter_map(Gateway::exit));
        exits.iter().for_each(|exit| verdict.add(Kind::GatewayExited, exit));
        exits.is_empty()
    }

    /// Holds them to what their callers were told, and completes their usage.
    pub async fn review(
        &self,
        subject: &Subject,
        Findings { claims, verdict: found, connections }: Findings,
        usage: &mut GatewayUsage,
        verdict: &mut Verdict,
    ) -> Result<()> {
        verdict.merge(found);
        usage.caller_connections = connections;
        if self.check_alive(verdict) {
            usage.receipts_verified =
                Verifier(subject).check_all(&self.directory(), &claims, verdict).await?;
        }
        Ok(())
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        let live = || self.gateways.iter().filter_map(Gateway::live_process);
        live().for_each(|process| _ = kill_process(process, Signal::TERM));
        let asked = Instant::now();
        while live().next().is_some() && asked.elapsed() < EXIT_GRACE {
            thread::sleep(PAUSE);
        }
        // The rest die side by side, and each is then waited for.
        self.gateways.iter().for_each(Gateway::signal_kill);
    }
}

/// A gateway is named `COOP-COPY` for its first cooperative. Most have only copy 0.
fn launch(
    launcher: &Launcher,
    places: impl Iterator<Item = (Vec<u32>, u16)>,
) -> Result<Vec<Gateway>> {
    let mut copies = HashMap::<u32, usize>::new();
    let launch = |(served, port): (Vec<u32>, u16)| {
        let copy = copies.entry(served[0]).and_modify(|copy| *copy += 1).or_default();
        launcher.launch(&format!("{}-{copy}", served[0]), &served, port)
    };
    places.map(launch).collect()
}

impl GatewayUsage {
    /// That of these gateways and others together.
    pub fn and(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            cpu_s: self.cpu_s + other.cpu_s,
            rss_mb_max: self.rss_mb_max.max(other.rss_mb_max),
            replica_connections: self.replica_connections + other.replica_connections,
            caller_connections: self.caller_connections + other.caller_connections,
            receipts_verified: self.receipts_verified + other.receipts_verified,
        }
    }

    /// Its lines of a summary.
    pub(in crate::run) fn describe(&self, f: &mut fmt::Formatter<'_>, cpu_us: f64) -> fmt::Result {
        let Self { count, rss_mb_max, replica_connections, caller_connections, .. } = self;
        writeln!(
            f,
            "gateways    {count}, with {cpu_us:.0} µs of CPU per transfer and {rss_mb_max:.0} MB \
             resident at most"
        )?;
        writeln!(
            f,
            "            {replica_connections} connections to replicas and {caller_connections} \
             from callers; {} of their receipts verified",
            self.receipts_verified
        )
    }
}
