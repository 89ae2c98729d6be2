//! A cooperative has two gateways, and trusts neither to stay.
//!
//! 1. Every transfer goes to both at once, with one key, and is repeated at each until that one has
//!    answered. Reads take turns, and carry what the other has shown.
//! 2. Meanwhile one or both are killed every few seconds, and most times lose their disks.
//! 3. After the load one is wiped once more, and both must [recall] the whole past.
//! 4. Both are asked for the balances of the accounts that moved last.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use futures::{StreamExt, stream};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use super::{Drilling, recall};
use crate::{
    history::Record,
    run::{
        clock::RunClock,
        cues::{self, Cue},
        gateways::Manner,
    },
    trace::Action,
};

/// Which gateways are killed, and whether they lose their disks. These come round in turn.
const BLOWS: [(&[usize], bool); 5] =
    [(&[0], true), (&[1], false), (&[0, 1], true), (&[1], true), (&[0], false)];

/// How many accounts are read at the end, and how many of those at once.
const BALANCES: usize = 1_000;
const BALANCES_AT_ONCE: usize = 16;

pub async fn run(drilling: &Drilling<'_>, clock: RunClock, progress: impl Fn(&str)) -> Result<()> {
    let Drilling { part, script, .. } = drilling;
    let cues = part.operations.iter().flat_map(|operation| {
        let cue = script.add(operation.at_us, operation.action.clone());
        let is_transfer = matches!(cue.action, Action::Transfer(_));
        let twin = is_transfer.then(|| script.repeat(cue.at_us, cue.op));
        [Some(cue), twin].into_iter().flatten()
    });
    let load = cues::play(clock, cues, |cue| perform(drilling, cue, clock), |it| script.keep(it));
    let ((), struck) = tokio::join!(load, strike(drilling, clock));
    struck?;

    progress("asking both gateways for the past");
    drilling.kill(0, true)?;
    let since_us = clock.now_us();
    drilling.fleet.gateways()[0].start()?;
    let (entries, ()) = tokio::join!(
        recall::entries(drilling, clock, since_us),
        recall::transfers(drilling, clock, since_us),
    );
    entries?;
    read_balances(drilling, clock).await;
    Ok(())
}

/// Operations with consecutive numbers go to different gateways.
fn perform(drilling: &Drilling<'_>, cue: Cue, clock: RunClock) -> impl Future<Output = Record> {
    let manner = Manner { gateway: cue.op as usize % 2, ..Manner::USUAL };
    drilling.caller.perform_as(manner, cue, clock)
}

/// Kills gateways for as long as the load lasts, at times that are drawn from the seed.
async fn strike(drilling: &Drilling<'_>, clock: RunClock) -> Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(drilling.plan.seed);
    let mut pause = |most_ms| sleep(Duration::from_millis(rng.random_range(most_ms / 4..most_ms)));
    for (victims, wipes) in BLOWS.into_iter().cycle() {
        pause(2_000).await;
        if clock.now_us() >= drilling.plan.duration_us {
            break;
        }
        victims.iter().try_for_each(|&victim| drilling.kill(victim, wipes))?;
        pause(400).await;
        victims.iter().try_for_each(|&victim| drilling.fleet.gateways()[victim].start())?;
        drilling.fleet.wait_ready().await?;
    }
    Ok(())
}

async fn read_balances(drilling: &Drilling<'_>, clock: RunClock) {
    let Drilling { part, script, feeds, .. } = drilling;
    let entries = feeds.iter().find_map(|feed| feed.borrow().clone()).unwrap_or_default();
    let mut seen = BTreeSet::new();
    let accounts = entries.iter().rev().map(|entry| entry.account).filter(|&it| seen.insert(it));
    let reads = accounts.take(BALANCES).flat_map(|account| {
        let read = Action::Read { account, by: part.cooperative };
        [read.clone(), read].map(|read| script.add(clock.now_us(), read))
    });
    let read = async |cue| script.keep(perform(drilling, cue, clock).await);
    stream::iter(reads).for_each_concurrent(BALANCES_AT_ONCE, read).await;
}
