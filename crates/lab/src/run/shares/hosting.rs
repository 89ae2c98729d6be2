//! A player whose cooperatives have gateways, on its own machine.

use std::{net::Ipv4Addr, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use tallyport_protocol::CooperativeId;
use tokio::time::{sleep, sleep_until, timeout_at};

use super::{Recipe, Share, instant_of, playing::Dealt};
use crate::{
    check::Verdict,
    run::{
        GatewayUsage, Sampling, Subject,
        clock::RunClock,
        gateways::{Caller, Calls, Cosigner, Directory, Fleet, Launcher},
        meter::{Meter, Usage},
    },
};

/// How long before the start a player warms up. A gateway closes a connection that idles for a minute.
const WARMING: Duration = Duration::from_secs(10);

/// How long a player leaves the others to their last answers, before it asks for receipts.
const TAIL: Duration = Duration::from_secs(2);

/// How long after the load its gateways stay, for the others' last proposals. Those may first have
/// waited ten seconds for a socket.
const LINGERING: Duration = Duration::from_secs(12);

/// Whether players have gateways, and where. All players are told alike.
#[derive(Clone, Debug, clap::Args)]
pub struct Gateways {
    /// Give each of the share's cooperatives a gateway process here, and load those over HTTP. Allow
    /// twenty seconds more before the start
    #[arg(long)]
    gateways: bool,
    /// Give gateways only to this many of the busiest cooperatives. Each player pools its others in one client
    #[arg(long, value_name = "N", requires = "gateways", conflicts_with = "build")]
    busiest: Option<usize>,
    /// Each share's machine, in order, if they are not all this one. Gateways then take plain HTTP
    /// on every interface
    #[arg(long, value_name = "HOST,…", value_delimiter = ',', requires = "gateways")]
    hosts: Vec<String>,
    /// Cooperative C's gateway listens on this port plus C
    #[arg(long, value_name = "FIRST", default_value_t = 8400, requires = "gateways")]
    gateway_port: u16,
    /// How to call the gateways
    #[arg(long, value_enum, default_value_t)]
    calls: Calls,
    #[command(flatten)]
    receipts: Sampling,
}

impl Gateways {
    pub(super) fn are_used(&self) -> bool {
        self.gateways
    }

    /// The most that all players have together.
    pub(super) fn count(&self) -> usize {
        if self.gateways { self.busiest.unwrap_or(usize::MAX) } else { 0 }
    }

    pub(super) fn check(&self, Share { count, .. }: Share) -> Result<()> {
        let is_whole = self.hosts.is_empty() || self.hosts.len() == usize::from(count);
        ensure!(is_whole, "--hosts needs a name for each of the {count} shares");
        Ok(())
    }
}

/// A share's gateways, and the caller of them all.
pub struct Host<'a> {
    subject: &'a Subject,
    fleet: Fleet,
    caller: Caller,
    duration_us: u64,
}

impl<'a> Host<'a> {
    /// Starts them in a folder beside the part, and returns shortly before the start, when they are warm.
    pub async fn start(
        subject: &'a Subject,
        Gateways { hosts, gateway_port, calls, receipts, .. }: &Gateways,
        recipe: Recipe,
        dealt: &Dealt,
        part: &Path,
    ) -> Result<Self> {
        let size = subject.size()?;
        let has_ports = u32::from(*gateway_port) + size.cooperatives <= u16::MAX.into();
        ensure!(has_ports, "there are not {} ports from {gateway_port} on", size.cooperatives);
        let port = |cooperative: u32| gateway_port + cooperative as u16;
        let ip = if hosts.is_empty() { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        // Its name does not begin with the part's, so that `part-*` is still only parts.
        let name = part.file_name().context("the part has no name")?.display();
        let root = part.with_file_name(format!("gateways-of-{name}"));
        let launcher = Launcher { subject, root, ip: ip.into() };
        let fleet = Fleet::at(&launcher, dealt.loads.keys().map(|&own| (own, port(own))))?;

        let mut directory = Directory::new();
        for &cooperative in &dealt.served {
            let host = hosts.get(dealt.seating.host_of(cooperative)).map_or("127.0.0.1", |it| it);
            let address = launcher.address(cooperative, host, port(cooperative))?;
            directory.insert(cooperative, vec![address]);
        }
        directory.extend(fleet.directory());
        let mut caller =
            Caller::new(size, &directory, &dealt.loads, 1, receipts.stride(dealt.all), *calls)?;
        if let Some(folder) = &subject.own {
            let pooled = (0..size.cooperatives).filter(|it| !dealt.served.contains(it));
            let keys = folder.credentials_of(pooled.map(CooperativeId))?;
            caller = caller.with_cosigner(Cosigner { network: folder.network().clone(), keys });
        }

        fleet.wait_ready().await?;
        let start = instant_of(recipe.start_at)?;
        sleep_until(start.checked_sub(WARMING).unwrap_or(start)).await;
        let warmed = timeout_at(start, caller.warm_up()).await;
        warmed.context(
            "not every gateway answered before the start: check --hosts and --start-at",
        )??;
        Ok(Self { subject, fleet, caller, duration_us: (recipe.seconds * 1e6) as u64 })
    }

    pub fn caller(&self) -> &Caller {
        &self.caller
    }

    /// Sees the play through, reads the meters, and verifies the sample of receipts.
    pub async fn attend(
        &self,
        clock: RunClock,
        playing: impl Future<Output = ()>,
        meter: &Meter<'_>,
    ) -> Result<(Usage, GatewayUsage, Verdict)> {
        let Self { subject, fleet, caller, duration_us } = self;
        let (first_cpu_s, end) = (fleet.cpu_s(), clock.instant(*duration_us));
        playing.await;
        sleep_until(end).await;
        let (usage, mut gateways, mut verdict) =
            (meter.read(), fleet.usage(first_cpu_s), Verdict::default());
        sleep(TAIL).await;
        fleet.review(subject, caller.findings(), &mut gateways, &mut verdict).await?;
        sleep_until(end + LINGERING).await;
        Ok((usage, gateways, verdict))
    }
}
