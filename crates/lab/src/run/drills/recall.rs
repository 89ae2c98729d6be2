//! Asks gateways for their cooperative's past.
//!
//! Every transfer is repeated with its key, and looked up by its id, and its receipt is verified. The
//! three take turns at coming first, since the first is the one that finds the gateway knowing nothing.

use std::collections::HashMap;

use anyhow::Result;
use futures::{
    StreamExt,
    future::{join_all, ready},
    stream,
};

use super::Drilling;
use crate::{
    check::Kind,
    run::{
        clock::RunClock,
        gateways::{Claim, Findings, Manner, Verifier},
        survey,
    },
    trace::Op,
};

/// How many transfers are asked for at once.
const AT_ONCE: usize = 64;

/// After this many wrong answers the rest are not waited for.
const ENOUGH_VIOLATIONS: u64 = 100;

/// Reads every gateway's feed up to now. `since_us` is when the last new one was started.
pub async fn entries(drilling: &Drilling<'_>, clock: RunClock, since_us: u64) -> Result<()> {
    let latest = drilling.latest_entry(&survey::tips(drilling.auditor).await).await?;
    join_all((0..drilling.feeds.len()).map(|gateway| drilling.read_feed(gateway, latest))).await;
    let mut report = drilling.report.borrow_mut();
    report.past_entries = drilling.feeds[0].borrow().as_ref().map_or(0, Vec::len);
    report.past_entries_ms = (clock.now_us() - since_us) / 1_000;
    Ok(())
}

/// Asks every gateway for each transfer that was due before `since_us`. All have been answered.
pub async fn transfers(drilling: &Drilling<'_>, clock: RunClock, since_us: u64) {
    let Findings { claims, verdict, .. } = drilling.caller.findings();
    drilling.verdict.borrow_mut().merge(verdict);
    let claims = HashMap::<_, _>::from_iter(claims.iter().map(|claim| (claim.op, claim)));
    let transfers = drilling.script.transfers_before(since_us).into_iter();
    let questions = transfers.flat_map(|op| (0..drilling.feeds.len()).map(move |at| (op, at)));
    stream::iter(questions.enumerate())
        .take_while(|_| ready(drilling.verdict.borrow().violations < ENOUGH_VIOLATIONS))
        .for_each_concurrent(AT_ONCE, |(turn, (op, gateway))| {
            ask(drilling, clock, op, claims.get(&op).copied(), gateway, turn)
        })
        .await;
    drilling.report.borrow_mut().past_transfers_ms = (clock.now_us() - since_us) / 1_000;
}

#[derive(Clone, Copy)]
enum Question {
    Repeat,
    LookUp,
    Receipt,
}

/// A transfer that has had no certified outcome has no claim, and is only repeated.
async fn ask(
    drilling: &Drilling<'_>,
    clock: RunClock,
    op: Op,
    claim: Option<&Claim>,
    gateway: usize,
    turn: usize,
) {
    let Drilling { part, subject, caller, script, report, .. } = drilling;
    let door = &caller.doors(part.cooperative)[gateway];
    let mut questions = [Question::Repeat, Question::LookUp, Question::Receipt];
    questions.rotate_left(turn % 3);
    for question in questions {
        let checked = match (question, claim) {
            (Question::Repeat, _) => {
                let manner = Manner { gateway, insists: true, ..Manner::USUAL };
                let cue = script.repeat(clock.now_us(), op);
                script.keep(caller.perform_as(manner, cue, clock).await);
                report.borrow_mut().past_transfers += 1;
                Ok(())
            }
            (_, None) => Ok(()),
            (Question::LookUp, Some(claim)) => claim.look_up(door).await,
            (Question::Receipt, Some(claim)) => {
                let proved = Verifier(subject).check(door, claim).await;
                proved.inspect(|()| report.borrow_mut().past_receipts += 1)
            }
        };
        if let Err(error) = checked {
            drilling.complain(Kind::WrongAnswer, format_args!("{error:#}"));
        }
    }
}
