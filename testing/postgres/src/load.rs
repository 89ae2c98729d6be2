//! Plays a trace open loop. As soon as a connection is free it takes the calls that are due, up to a
//! batch, and never waits for more. A call that finds none for two seconds is refused, as the lab's
//! client would refuse it.

use std::{iter, ops::Range, sync::Arc, time::Duration};

use anyhow::Result;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::{
    connection::{Connection, Outcome},
    trace::Trace,
};

const STALE_US: u64 = 2_000_000;

pub struct Answer {
    pub op: usize,
    pub outcome: Outcome,
    /// From the start of the run.
    pub done_us: u64,
}

/// Returns every call's answer, in any order, and the connections, still open.
pub async fn play(
    trace: Arc<Trace>,
    mut free: Vec<Connection>,
    batch: usize,
) -> Result<(Vec<Answer>, Vec<Connection>)> {
    let (mut busy, mut answers) = (JoinSet::new(), Vec::with_capacity(trace.calls.len()));
    let (mut next, start) = (0, Instant::now());
    while let Some(&(due_us, _)) = trace.calls.get(next) {
        // The timer rounds up to a millisecond, which a call that is late must not wait for.
        if us_since(start) < due_us {
            sleep_until(start + Duration::from_micros(due_us)).await;
        }
        let first = if free.is_empty() { busy.join_next().await } else { None };
        for done in first.into_iter().chain(iter::from_fn(|| busy.try_join_next())) {
            let (answered, connection): (Vec<_>, _) = done??;
            answers.extend(answered);
            free.push(connection);
        }
        let now_us = us_since(start);
        if now_us > due_us + STALE_US {
            answers.push(Answer { op: next, outcome: Outcome::Refused, done_us: now_us });
            next += 1;
            continue;
        }
        let due =
            trace.calls[next..].iter().take(batch).take_while(|call| call.0 <= now_us).count();
        let connection = free.pop().expect("one was waited for");
        busy.spawn(send(connection, trace.clone(), next..next + due, start));
        next += due;
    }
    for done in busy.join_all().await {
        let (answered, connection) = done?;
        answers.extend(answered);
        free.push(connection);
    }
    Ok((answers, free))
}

async fn send(
    mut connection: Connection,
    trace: Arc<Trace>,
    ops: Range<usize>,
    start: Instant,
) -> Result<(Vec<Answer>, Connection)> {
    let calls = Vec::from_iter(trace.calls[ops.clone()].iter().map(|(_, call)| call));
    let outcomes = connection.send(&calls).await?;
    let done_us = us_since(start);
    let answers = ops.zip(outcomes).map(|(op, outcome)| Answer { op, outcome, done_us });
    Ok((answers.collect(), connection))
}

fn us_since(start: Instant) -> u64 {
    start.elapsed().as_micros() as u64
}
