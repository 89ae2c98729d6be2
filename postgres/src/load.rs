//! Plays a trace open loop: a call goes out when it is due, on whichever connection is free. One
//! that finds none for two seconds is refused, as the lab's client would refuse it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::Result;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};
use tokio_postgres::{Client, Statement};

use crate::trace::{Call, Trace};

const STALE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Committed,
    Declined,
    Refused,
    Read,
}

pub struct Answer {
    pub op: usize,
    pub outcome: Outcome,
    /// From the start of the run.
    pub done_us: u64,
}

pub struct Connection {
    client: Client,
    transfer: Statement,
    read: Statement,
}

impl Connection {
    pub async fn prepare(client: Client) -> Result<Self> {
        let transfer = client.prepare("SELECT transfer($1, $2, $3)").await?;
        let read = client.prepare("SELECT balance FROM accounts WHERE id = $1").await?;
        Ok(Self { client, transfer, read })
    }

    /// One round trip, which is one transaction.
    async fn send(&self, call: &Call) -> Result<Outcome> {
        Ok(match call {
            Call::Transfer { id, accounts, changes } => {
                let row = self.client.query_one(&self.transfer, &[id, accounts, changes]).await?;
                if row.get(0) { Outcome::Committed } else { Outcome::Declined }
            }
            Call::Read { account } => {
                self.client.query_opt(&self.read, &[account]).await?;
                Outcome::Read
            }
        })
    }

    async fn take_turns(
        &self,
        trace: &Trace,
        next: &AtomicUsize,
        start: Instant,
    ) -> Result<Vec<Answer>> {
        let mut answers = Vec::new();
        loop {
            let op = next.fetch_add(1, Ordering::Relaxed);
            let Some((at_us, call)) = trace.calls.get(op) else { return Ok(answers) };
            let due = start + Duration::from_micros(*at_us);
            // The timer rounds up to a millisecond, which a call that is late must not wait for.
            if Instant::now() < due {
                sleep_until(due).await;
            }
            let outcome =
                if due.elapsed() > STALE { Outcome::Refused } else { self.send(call).await? };
            answers.push(Answer { op, outcome, done_us: start.elapsed().as_micros() as u64 });
        }
    }
}

/// Returns every call's answer, in any order. The connections stay open.
pub async fn play(trace: &Arc<Trace>, connections: &[Arc<Connection>]) -> Result<Vec<Answer>> {
    let (next, start) = (Arc::new(AtomicUsize::new(0)), Instant::now());
    let turns = JoinSet::from_iter(connections.iter().map(|connection| {
        let (connection, trace, next) = (connection.clone(), trace.clone(), next.clone());
        async move { connection.take_turns(&trace, &next, start).await }
    }));
    let answers: Vec<_> = turns.join_all().await.into_iter().collect::<Result<_>>()?;
    Ok(answers.into_iter().flatten().collect())
}
