//! A player whose cooperatives have gateways, on its own machine or on one that [only serves them](serve).

use std::{convert::Infallible, net::Ipv4Addr, path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::{FutureExt, future::LocalBoxFuture};
use tallyport_protocol::CooperativeId;
use tokio::time::{sleep, sleep_until, timeout_at};

use super::{Recipe, Share, desk::Desk, instant_of, playing::Dealt};
use crate::{
    check::Verdict,
    history::Record,
    run::{
        GatewayUsage, Sampling, Subject,
        clock::RunClock,
        cues::Cue,
        gateways::{Caller, Calls, Cosigner, Directory, Fleet, Launcher, Seen},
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
    /// Give a cooperative that has a player to itself this many gateways, each called by a thread of its own
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=16))]
    giant_gateways: u8,
    /// Each share's machine, in order, if they are not all this one. Gateways then take plain HTTP
    /// on every interface
    #[arg(long, value_name = "HOST,…", value_delimiter = ',', requires = "gateways")]
    hosts: Vec<String>,
    /// Be only this half of the share's player, so that each half has a machine. The gateways run until they are stopped
    #[arg(long, value_enum, requires = "hosts", conflicts_with_all = ["busiest", "giant_gateways"])]
    only: Option<Half>,
    /// Cooperative C's gateway listens on this port plus C
    #[arg(long, value_name = "FIRST", default_value_t = 8400, requires = "gateways")]
    gateway_port: u16,
    /// How to call the gateways
    #[arg(long, value_enum, default_value_t)]
    calls: Calls,
    #[command(flatten)]
    receipts: Sampling,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Half {
    Gateways,
    Callers,
}

impl Gateways {
    pub(super) fn lack_callers(&self) -> bool {
        self.only == Some(Half::Gateways)
    }

    pub(super) fn are_used(&self) -> bool {
        self.gateways
    }

    /// The most that all players have together.
    pub(super) fn count(&self) -> usize {
        if self.gateways { self.busiest.unwrap_or(usize::MAX) } else { 0 }
    }

    /// How many each of a player's cooperatives has.
    fn copies(&self, dealt: &Dealt) -> u32 {
        if dealt.is_of_one() { self.giant_gateways.into() } else { 1 }
    }

    pub(super) fn check(&self, Share { count, .. }: Share) -> Result<()> {
        let is_whole = self.hosts.is_empty() || self.hosts.len() == usize::from(count);
        ensure!(is_whole, "--hosts needs a name for each of the {count} shares");
        Ok(())
    }
}

/// Starts a share's gateways in a folder beside the part, unless another machine does. Returns them, and where all players' are.
fn launch(
    subject: &Subject,
    gateways @ Gateways { hosts, only, gateway_port, .. }: &Gateways,
    dealt: &Dealt,
    part: &Path,
) -> Result<(Fleet, Directory)> {
    let (size, copies) = (subject.size()?, gateways.copies(dealt));
    let ports = size.cooperatives.saturating_mul(copies);
    let has_ports = ports <= (u16::MAX - gateway_port).into();
    ensure!(has_ports, "there are not {ports} ports from {gateway_port} on");
    let port = |cooperative: u32| gateway_port + cooperative as u16;
    let ip = if hosts.is_empty() { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
    // Its name does not begin with the part's, so that `part-*` is still only parts.
    let name = part.file_name().context("the part has no name")?.display();
    let root = part.with_file_name(format!("gateways-of-{name}"));
    let launcher = Launcher { subject, root, ip: ip.into() };

    let mut directory = Directory::new();
    for &cooperative in &dealt.served {
        let host = hosts.get(dealt.seating.host_of(cooperative)).map_or("127.0.0.1", |it| it);
        let address = launcher.address(cooperative, host, port(cooperative))?;
        directory.insert(cooperative, vec![address]);
    }
    let places = |&own: &u32| (0..copies).map(move |it| (own, port(own + it * size.cooperatives)));
    let fleet = match only {
        Some(Half::Callers) => Fleet::elsewhere(directory.clone()),
        _ => Fleet::at(&launcher, dealt.loads.keys().flat_map(places))?,
    };
    directory.extend(fleet.directory());
    Ok((fleet, directory))
}

/// Runs a share's gateways for the callers of another machine. It returns only if one of them fails.
pub async fn serve(
    subject: &Subject,
    gateways: &Gateways,
    dealt: &Dealt,
    part: &Path,
) -> Result<Infallible> {
    let ((fleet, _), mut verdict) = (launch(subject, gateways, dealt, part)?, Verdict::default());
    while fleet.check_alive(&mut verdict) {
        sleep(Duration::from_secs(1)).await;
    }
    bail!("{verdict}")
}

/// A share's gateways, and the caller of them all.
pub struct Host<'a> {
    subject: &'a Subject,
    fleet: Fleet,
    caller: Caller,
    /// The callers of a giant's gateways, if it has several.
    desks: Vec<Desk>,
    duration_us: u64,
}

impl<'a> Host<'a> {
    /// Starts them, and returns shortly before the start, when they are warm.
    pub async fn start(
        subject: &'a Subject,
        gateways: &Gateways,
        recipe: Recipe,
        dealt: &Dealt,
        part: &Path,
    ) -> Result<Self> {
        let Gateways { calls, receipts, .. } = gateways;
        let (size, copies) = (subject.size()?, gateways.copies(dealt));
        let (fleet, directory) = launch(subject, gateways, dealt, part)?;
        let mut cosigner = None;
        if let Some(folder) = &subject.own {
            let pooled = (0..size.cooperatives).filter(|it| !dealt.served.contains(it));
            let keys = folder.credentials_of(pooled.map(CooperativeId))?;
            cosigner = Some(Cosigner { network: folder.network().clone(), keys });
        }
        let (stride, seen) = (receipts.stride(dealt.all), Seen::default());
        let new_caller = || {
            let caller =
                Caller::new(size, &directory, &dealt.loads, copies as usize, stride, *calls)?;
            let caller = cosigner.iter().cloned().fold(caller, Caller::with_cosigner);
            anyhow::Ok(if copies > 1 { caller.sharing(&seen) } else { caller })
        };
        let caller = new_caller()?;
        let desks = (0..copies as usize)
            .filter(|_| copies > 1)
            .map(|gateway| Desk::open(new_caller()?, gateway));
        let desks = desks.collect::<Result<_>>()?;

        fleet.wait_ready().await?;
        let start = instant_of(recipe.start_at)?;
        sleep_until(start.checked_sub(WARMING).unwrap_or(start)).await;
        let warmed = timeout_at(start, caller.warm_up()).await;
        warmed.context(
            "not every gateway answered before the start: check --hosts and --start-at",
        )??;
        Ok(Self { subject, fleet, caller, desks, duration_us: (recipe.seconds * 1e6) as u64 })
    }

    /// Performs an operation. A giant's go to each of its gateways in turn.
    pub fn perform(&self, cue: Cue, clock: RunClock) -> LocalBoxFuture<'_, Record> {
        match (cue.op as usize).checked_rem(self.desks.len()) {
            Some(turn) => self.desks[turn].perform(cue, clock).boxed_local(),
            None => self.caller.perform(cue, clock).boxed_local(),
        }
    }

    /// Sees the play through, reads the meters, and verifies the sample of receipts.
    pub async fn attend(
        &self,
        clock: RunClock,
        playing: impl Future<Output = ()>,
        meter: &Meter<'_>,
    ) -> Result<(Usage, GatewayUsage, Verdict)> {
        let Self { subject, fleet, caller, desks, duration_us } = self;
        let (first_cpu_s, end) = (fleet.cpu_s(), clock.instant(*duration_us));
        playing.await;
        sleep_until(end).await;
        let (usage, mut gateways, mut verdict) =
            (meter.read(), fleet.usage(first_cpu_s), Verdict::default());
        sleep(TAIL).await;
        let mut findings = caller.findings();
        for desk in desks {
            findings.merge(desk.findings().await);
        }
        fleet.review(subject, findings, &mut gateways, &mut verdict).await?;
        sleep_until(end + LINGERING).await;
        Ok((usage, gateways, verdict))
    }
}
