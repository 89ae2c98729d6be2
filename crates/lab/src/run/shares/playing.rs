//! One player: it deals its share to its part, connects, waits for the start, and plays.
//!
//! Amounts depend on all earlier transfers, so each player has to draw the whole workload. It does
//! that before the start, when the time costs nothing, and then reads its share back as it is due.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use futures::future::Either;
use procfs::process::Process;
use serde::{Deserialize, Serialize};
use tallyport_client::{Client, Config};
use tallyport_protocol::CooperativeId;
use tokio::time::sleep_until;

use super::{
    Gateways, Recipe, Share,
    hosting::{Host, serve},
    instant_of,
    part::{Heading, Line, Writer},
};
use crate::{
    check::Verdict,
    history::Record,
    run::{
        GatewayUsage, Subject,
        clock::RunClock,
        cues::{self, Cue},
        load::{DEADLINE, Seating},
        meter::{Meter, Usage},
        player::Player,
        survey,
    },
    trace::Action,
};

/// How many of the first operations decide which player hosts which cooperatives.
const SAMPLE: usize = 200_000;

/// What a player did, and what that cost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Played {
    /// Which player.
    pub share: Share,
    /// How many operations it played.
    pub played: usize,
    /// How many the whole workload has.
    pub operations: usize,
    /// Whether it pooled any cooperatives in a client of its own.
    pub has_client: bool,
    /// The most memory that it had resident.
    pub rss_mb_max: f64,
    /// What it and its machine spent.
    pub usage: Usage,
    /// What its gateways spent, if it had any.
    #[serde(default)]
    pub gateways: Option<GatewayUsage>,
    /// What it found wrong with them. A merge adds that to its own.
    #[serde(default, skip_serializing_if = "Verdict::is_clean")]
    pub verdict: Verdict,
}

impl fmt::Display for Played {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { share, played, operations, rss_mb_max, .. } = self;
        write!(
            f,
            "share {share} played {played} of {operations} operations in {rss_mb_max:.0} MB"
        )?;
        if self.verdict.is_clean() { Ok(()) } else { write!(f, ", and found {}", self.verdict) }
    }
}

/// Plays one share into the file `out`. The folder needs the key of every cooperative, since any
/// may be a co-payer.
pub async fn play(
    subject: &Subject,
    recipe: Recipe,
    share: Share,
    gateways: &Gateways,
    out: &Path,
    progress: impl Fn(&str),
) -> Result<Played> {
    let (network, size) = (subject.id()?, subject.size()?);
    instant_of(recipe.start_at)?;
    gateways.check(share)?;
    progress("dealing");
    let heading = Heading { network, gateways: gateways.are_used(), size, recipe, share };
    let (mut part, dealt) = deal(heading, gateways.count(), out)?;
    if gateways.lack_callers() {
        progress(&format!("serving {} gateways", dealt.loads.len()));
        match serve(subject, gateways, &dealt, out).await? {}
    }
    let (own, mut pool, mut host) = (dealt.own, None, None);
    if !dealt.pooled.is_empty() {
        pool = Some(connect(subject, &dealt.pooled).await?);
    }
    if !dealt.loads.is_empty() {
        progress(&format!("starting {} gateways", dealt.loads.len()));
        host = Some(Host::start(subject, gateways, recipe, &dealt, out).await?);
    }
    let start = instant_of(recipe.start_at)?;
    progress(&format!("playing {own} operations from the start"));
    sleep_until(start).await;

    let (meter, clock) = (Meter::start(&subject.path), RunClock::from(start));
    let cues = part.dealt(own)?.map(|(op, operation)| Cue::new(op, operation));
    let (mut played, mut failure) = (0, None);
    let keep = |record: Record| match part.append(Line::Played(record)) {
        Ok(()) => played += 1,
        Err(error) => failure = Some(error),
    };
    let send = |cue: Cue| match &host {
        Some(host) if dealt.loads.contains_key(&performer(&cue.action)) => {
            Either::Left(host.perform(cue, clock))
        }
        _ => Either::Right(pool.as_mut().expect("the rest are pooled").send(cue, clock)),
    };
    let playing = cues::play(clock, cues, send, keep);
    let (usage, gateways, verdict) = match &host {
        None => {
            playing.await;
            (meter.read(), None, Verdict::default())
        }
        Some(host) => {
            let (usage, gateways, verdict) = host.attend(clock, playing, &meter).await?;
            (usage, Some(gateways), verdict)
        }
    };
    failure.map_or(Ok(()), Err)?;
    ensure!(played == own, "cannot read the operations back from {}", out.display());

    let rss_mb_max = Process::myself()?.status()?.vmhwm.unwrap_or(0) as f64 * 1024.0 / 1e6;
    let (operations, has_client) = (dealt.all, pool.is_some());
    let ending =
        Played { share, played, operations, has_client, rss_mb_max, usage, gateways, verdict };
    part.append(Line::Ending(Box::new(ending.clone())))?;
    part.flush().map(|()| ending)
}

/// One client for each shard of these cooperatives.
async fn connect(subject: &Subject, cooperatives: &[u32]) -> Result<Player> {
    let folder = subject.own.as_ref().context("another build is played only through gateways")?;
    let keys = folder.credentials_of((0..subject.size()?.cooperatives).map(CooperativeId))?;
    let own = folder.credentials_of(cooperatives.iter().copied().map(CooperativeId))?;
    // No read may be from before the opening balances.
    let scout = Client::connect(folder.network().clone(), own.clone(), Config::default())?;
    let config =
        Config { deadline: DEADLINE, heights: survey::tips(&scout).await, ..Config::default() };
    drop(scout);
    let player = Player::connect(folder.network(), own, keys, &config)?;
    player.warm_up().await;
    Ok(player)
}

/// How a workload falls to the players.
pub struct Dealt {
    /// How many operations there are.
    pub all: usize,
    /// How many of them are this player's.
    own: usize,
    pub seating: Seating,
    /// The cooperatives that have gateways, with any player.
    pub served: BTreeSet<u32>,
    /// Those that are this player's, and how many operations each has.
    pub loads: BTreeMap<u32, usize>,
    /// This player's other cooperatives.
    pooled: Vec<u32>,
}

impl Dealt {
    /// Whether this player has only one cooperative.
    pub fn is_of_one(&self) -> bool {
        self.loads.len() + self.pooled.len() == 1
    }
}

fn performer(action: &Action) -> u32 {
    action.cooperative().unwrap_or(0)
}

/// The busiest cooperatives get the `gateways`.
fn deal(heading: Heading, gateways: usize, out: &Path) -> Result<(Writer, Dealt)> {
    let Heading { size, recipe: Recipe { workload, rate, seconds, seed, .. }, share, .. } = heading;
    let operations = || workload.operations(size, rate, 1.0, seconds, seed);
    let sample = operations()?.take(SAMPLE).map(|operation| performer(&operation.action));
    let seating = Seating::new(&size, share.count.into(), sample);
    let is_own = |&cooperative: &u32| seating.host_of(cooperative) == usize::from(share.index);
    let mut pooled = Vec::from_iter((0..size.cooperatives).filter(is_own));
    ensure!(!pooled.is_empty(), "there are too few busy cooperatives for {} players", share.count);

    let mut part = Writer::create(out)?;
    part.append(Line::Heading(Box::new(heading)))?;
    let mut counts = vec![0; size.cooperatives as usize];
    for (op, operation) in (0..).zip(operations()?) {
        let cooperative = performer(&operation.action);
        counts[cooperative as usize] += 1;
        if is_own(&cooperative) {
            part.append(Line::Dealt(op, operation))?;
        }
    }
    let count = |cooperative: u32| counts[cooperative as usize];
    let mut busiest_first = Vec::from_iter(0..size.cooperatives);
    busiest_first.sort_by_key(|&it| Reverse(count(it)));
    let served = BTreeSet::from_iter(busiest_first.into_iter().take(gateways));
    let own = pooled.iter().copied().map(count).sum();
    let loads = pooled.extract_if(.., |it| served.contains(it)).map(|it| (it, count(it))).collect();
    Ok((part, Dealt { all: counts.iter().sum(), own, seating, served, loads, pooled }))
}
