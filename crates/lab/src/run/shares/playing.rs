//! One player: it deals its share to its part, connects, waits for the start, and plays.
//!
//! Amounts depend on all earlier transfers, so each player has to draw the whole workload. It does
//! that before the start, when the time costs nothing, and then reads its share back as it is due.

use std::{collections::BTreeMap, fmt, path::Path};

use anyhow::{Context, Result, ensure};
use procfs::process::Process;
use serde::{Deserialize, Serialize};
use tallyport_client::{Client, Config};
use tallyport_protocol::CooperativeId;
use tokio::time::sleep_until;

use super::{
    Gateways, Recipe, Share,
    hosting::Host,
    instant_of,
    part::{Heading, Line, Writer},
};
use crate::{
    check::Verdict,
    history::Record,
    run::{
        GatewayUsage, Subject,
        clock::RunClock,
        cues::Cue,
        load::{DEADLINE, Seating},
        meter::{Meter, Usage},
        player::Player,
        survey,
    },
    trace::Operation,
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
    let (mut part, dealt) = deal(heading, out)?;
    let own = dealt.loads.values().sum();
    let hands = match gateways.are_used() {
        true => {
            progress(&format!("starting {} gateways", dealt.loads.len()));
            Hands::Gateways(Host::start(subject, gateways, recipe, &dealt, out).await?.into())
        }
        false => Hands::Client(connect(subject, &dealt).await?.into()),
    };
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
    let (usage, gateways, verdict) = match hands {
        Hands::Client(player) => {
            player.play(clock, cues, keep).await;
            (meter.read(), None, Verdict::default())
        }
        Hands::Gateways(host) => {
            let (usage, gateways, verdict) = host.play(clock, cues, keep, &meter).await?;
            (usage, Some(gateways), verdict)
        }
    };
    failure.map_or(Ok(()), Err)?;
    ensure!(played == own, "cannot read the operations back from {}", out.display());

    let rss_mb_max = Process::myself()?.status()?.vmhwm.unwrap_or(0) as f64 * 1024.0 / 1e6;
    let operations = dealt.all;
    let ending = Played { share, played, operations, rss_mb_max, usage, gateways, verdict };
    part.append(Line::Ending(Box::new(ending.clone())))?;
    part.flush().map(|()| ending)
}

/// What a player plays through.
enum Hands<'a> {
    Client(Box<Player>),
    Gateways(Box<Host<'a>>),
}

/// One client for all of a share's cooperatives.
async fn connect(subject: &Subject, dealt: &Dealt) -> Result<Player> {
    let folder = subject.own.as_ref().context("another build is played only through gateways")?;
    let keys = folder.credentials_of((0..subject.size()?.cooperatives).map(CooperativeId))?;
    let own = folder.credentials_of(dealt.loads.keys().copied().map(CooperativeId))?;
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
    pub seating: Seating,
    /// This player's cooperatives, and how many operations each has.
    pub loads: BTreeMap<u32, usize>,
}

fn deal(heading: Heading, out: &Path) -> Result<(Writer, Dealt)> {
    let Heading { size, recipe: Recipe { workload, rate, seconds, seed, .. }, share, .. } = heading;
    let operations = || workload.operations(size, rate, 1.0, seconds, seed);
    let performer = |operation: &Operation| operation.action.cooperative().unwrap_or(0);
    let sample = operations()?.take(SAMPLE).map(|operation| performer(&operation));
    let seating = Seating::new(&size, share.count.into(), sample);
    let is_own = |&cooperative: &u32| seating.host_of(cooperative) == usize::from(share.index);
    let loads = BTreeMap::from_iter((0..size.cooperatives).filter(is_own).map(|own| (own, 0)));
    ensure!(!loads.is_empty(), "there are too few busy cooperatives for {} players", share.count);

    let mut part = Writer::create(out)?;
    part.append(Line::Heading(Box::new(heading)))?;
    let mut dealt = Dealt { all: 0, seating, loads };
    for (op, operation) in (0..).zip(operations()?) {
        dealt.all += 1;
        if let Some(load) = dealt.loads.get_mut(&performer(&operation)) {
            *load += 1;
            part.append(Line::Dealt(op, operation))?;
        }
    }
    Ok((part, dealt))
}
