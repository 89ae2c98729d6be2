//! One player: it deals its share to its part, connects, waits for the start, and plays.
//!
//! Amounts depend on all earlier transfers, so each player has to draw the whole workload. It does
//! that before the start, when the time costs nothing, and then reads its share back as it is due.

use std::{collections::BTreeSet, fmt, path::Path};

use anyhow::{Context, Result, ensure};
use procfs::process::Process;
use serde::{Deserialize, Serialize};
use tallyport::{folder::NetworkFolder, local::LocalNetwork};
use tallyport_client::{Client, Config};
use tallyport_protocol::CooperativeId;
use tokio::time::sleep_until;

use super::{
    Recipe, Share, instant_of,
    part::{Heading, Line, Writer},
};
use crate::{
    run::{
        clock::RunClock,
        load::{DEADLINE, Seating},
        meter::{Meter, Usage},
        player::{Cue, Player},
        stage::check_fits,
        survey,
    },
    size::Size,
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
}

impl fmt::Display for Played {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { share, played, operations, rss_mb_max, .. } = self;
        write!(f, "share {share} played {played} of {operations} operations in {rss_mb_max:.0} MB")
    }
}

/// Plays one share into the file `out`. The folder needs the key of every cooperative, since any
/// may be a co-payer.
pub async fn play(
    folder: &NetworkFolder,
    recipe: Recipe,
    share: Share,
    out: &Path,
    progress: impl Fn(&str),
) -> Result<Played> {
    let (size, network) = (size_of(folder)?, folder.network());
    let keys = folder.credentials_of((0..size.cooperatives).map(CooperativeId))?;
    instant_of(recipe.start_at)?;
    progress("dealing");
    let heading = Heading { network: network.id(), size, recipe, share };
    let (mut part, dealt) = deal(heading, out)?;

    let own = folder.credentials_of(dealt.hosted.into_iter().map(CooperativeId))?;
    // No read may be from before the opening balances.
    let scout = Client::connect(network.clone(), own.clone(), Config::default())?;
    let config =
        Config { deadline: DEADLINE, heights: survey::tips(&scout).await, ..Config::default() };
    drop(scout);
    let player = Player::connect(network, own, keys, &config)?;
    player.warm_up().await;
    let start = instant_of(recipe.start_at)?;
    progress(&format!("playing {} operations from the start", dealt.own));
    sleep_until(start).await;

    let replicas = LocalNetwork::attach(Path::new("tallyport"), folder);
    let meter = Meter::start(&replicas);
    let cues = part.dealt(dealt.own)?.map(|(op, operation)| Cue::new(op, operation));
    let (mut played, mut failure) = (0, None);
    let keep = |record| match part.append(Line::Played(record)) {
        Ok(()) => played += 1,
        Err(error) => failure = Some(error),
    };
    player.play(RunClock::from(start), cues, keep).await;
    failure.map_or(Ok(()), Err)?;
    ensure!(played == dealt.own, "cannot read the operations back from {}", out.display());

    let rss_mb_max = Process::myself()?.status()?.vmhwm.unwrap_or(0) as f64 * 1024.0 / 1e6;
    let ending = Played { share, played, operations: dealt.all, rss_mb_max, usage: meter.read() };
    part.append(Line::Ending(Box::new(ending.clone())))?;
    part.flush().map(|()| ending)
}

fn size_of(folder: &NetworkFolder) -> Result<Size> {
    let size =
        folder.size().context("a workload needs a network whose accounts were generated")?.into();
    check_fits(&size, folder).map(|()| size)
}

/// How many operations there are, how many are this player's, and whose those are.
struct Dealt {
    all: usize,
    own: usize,
    hosted: BTreeSet<u32>,
}

fn deal(heading: Heading, out: &Path) -> Result<(Writer, Dealt)> {
    let Heading { size, recipe: Recipe { workload, rate, seconds, seed, .. }, share, .. } = heading;
    let operations = || workload.operations(size, rate, 1.0, seconds, seed);
    let performer = |operation: &Operation| operation.action.cooperative().unwrap_or(0);
    let sample = operations()?.take(SAMPLE).map(|operation| performer(&operation));
    let seating = Seating::new(&size, share.count.into(), sample);
    let is_own = |&cooperative: &u32| seating.host_of(cooperative) == usize::from(share.index);
    let hosted = BTreeSet::from_iter((0..size.cooperatives).filter(is_own));
    ensure!(!hosted.is_empty(), "there are too few busy cooperatives for {} players", share.count);

    let mut part = Writer::create(out)?;
    part.append(Line::Heading(Box::new(heading)))?;
    let mut dealt = Dealt { all: 0, own: 0, hosted };
    for (op, operation) in (0..).zip(operations()?) {
        dealt.all += 1;
        if is_own(&performer(&operation)) {
            dealt.own += 1;
            part.append(Line::Dealt(op, operation))?;
        }
    }
    Ok((part, dealt))
}
