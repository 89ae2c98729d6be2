//! A cooperative loses its only gateway, for longer than any replica's own history reaches.
//!
//! 1. It works for a fifth of the run. Then its gateway is killed, with transfers under way, and the
//!    disk is deleted. Those transfers keep being repeated, and it begins no others.
//! 2. The other cooperatives carry on, until history has turned over ten times or the load has ended.
//! 3. A new gateway starts. From that moment the cooperative takes up its traffic where it left off,
//!    for another fifth of the run, and [recalls](super::recall) the past beside that.

use std::{cell::Cell, future::pending, pin::pin, time::Duration};

use anyhow::Result;
use futures::{FutureExt, future::maybe_done};
use tokio::time::{sleep, sleep_until};

use super::{Drilling, recall, turnover::Turnover};
use crate::{
    history::{Outcome, Record},
    run::{clock::RunClock, cues, gateways::Manner, load::DEADLINE},
};

/// How often history must turn over while the gateway is away.
pub const TURNOVERS: u32 = 10;

const TURNOVER_POLL: Duration = Duration::from_millis(100);

pub async fn run(drilling: &Drilling<'_>, clock: RunClock, progress: impl Fn(&str)) -> Result<()> {
    let Drilling { part, plan, caller, script, .. } = drilling;
    let (stop_us, resumed_us) = (plan.duration_us / 5, Cell::new(None));
    let past = async {
        let deadline = Duration::from_micros(plan.duration_us) + DEADLINE;
        let manner = Manner { deadline, ..Manner::USUAL };
        let operations = part.operations.iter().take_while(|it| it.at_us < stop_us);
        let cues = operations.map(|it| script.add(it.at_us, it.action.clone()));
        let away_us = || resumed_us.get().map(|resumed_us| stop_us..resumed_us);
        let keep = |record| script.keep(Record { away_us: away_us(), ..record });
        cues::play(clock, cues, |cue| caller.perform_as(manner, cue, clock), keep).await;
    };
    let away = async {
        sleep_until(clock.instant(stop_us)).await;
        progress("killing the gateway");
        stay_away(drilling, clock).await?;
        progress("starting a new gateway");
        resumed_us.set(Some(clock.now_us()));
        drilling.fleet.gateways()[0].start()
    };
    // What was under way can end only once there is a new gateway.
    let mut past = pin!(maybe_done(past));
    tokio::select! {
        started = away => started?,
        () = past.as_mut().then(|()| pending()) => {}
    }
    let since_us = resumed_us.get().expect("it has been started");
    let transfers = async {
        past.await;
        recall::transfers(drilling, clock, since_us).await;
    };
    let (entries, (), ()) = tokio::join!(
        recall::entries(drilling, clock, since_us),
        transfers,
        resume(drilling, clock, stop_us, since_us),
    );
    entries
}

async fn stay_away(drilling: &Drilling<'_>, clock: RunClock) -> Result<()> {
    drilling.kill(0, true)?;
    let (from_us, mut turnover) = (clock.now_us(), Turnover::watch(&drilling.subject.path));
    let mut turnovers = 0;
    while turnovers < TURNOVERS && clock.now_us() < drilling.plan.duration_us {
        sleep(TURNOVER_POLL).await;
        turnovers = turnover.count();
    }
    let mut report = drilling.report.borrow_mut();
    report.away_s = Some((clock.now_us() - from_us) as f64 / 1e6);
    report.history_turnovers = Some(turnovers);
    Ok(())
}

/// Plays what was due after `stop_us`, from `since_us` on.
async fn resume(drilling: &Drilling<'_>, clock: RunClock, stop_us: u64, since_us: u64) {
    let Drilling { part, caller, script, report, .. } = drilling;
    let operations = part.operations.iter().filter(|it| (stop_us..2 * stop_us).contains(&it.at_us));
    let cues = operations.map(|it| script.add(it.at_us - stop_us + since_us, it.action.clone()));
    let keep = |record: Record| {
        if record.outcome == Outcome::Committed {
            report.borrow_mut().first_payment_ms.get_or_insert((record.done_us - since_us) / 1_000);
        }
        script.keep(record);
    };
    cues::play(clock, cues, |cue| caller.perform(cue, clock), keep).await;
}
