//! Plays one client's share of a trace, open loop: each operation goes out when it is due, whatever
//! is outstanding. A player that cannot keep up refuses what has grown stale, as its client would.

use std::{
    collections::{HashMap, HashSet, hash_map::Entry},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use futures::{
    FutureExt, StreamExt,
    future::{Either, join_all},
    stream::FuturesUnordered,
};
use tallyport_client::{Client, Config, Credentials, Error, PATIENCE, Patience};
use tallyport_protocol::{Network, ShardId, SignedRequest};
use tokio::{task::yield_now, time::sleep_until};

use super::clock::RunClock;
use crate::{
    history::{Outcome, Record},
    trace::{Action, Op, Operation, Trace},
    translate::{account_id, action, with_balance, with_decision},
};

/// A player that has fallen behind lets its client work after this many operations.
const BURST: usize = 128;

/// An operation, with all that it takes to send it.
pub struct Cue {
    op: Op,
    at_us: u64,
    /// A retry has its transfer here.
    action: Action,
    /// For a transfer that is sent more than once, the first operation that sends it.
    repeats: Option<Op>,
}

impl Cue {
    /// An operation that neither is a retry nor has one.
    pub fn new(op: Op, Operation { at_us, action }: Operation) -> Self {
        Self { op, at_us, action, repeats: None }
    }

    /// Some of a trace's operations, among which are all the retries of each.
    pub fn all(trace: Arc<Trace>, ops: Vec<Op>) -> impl Iterator<Item = Self> {
        let first = |op| trace.transfer(op).map(|(first, _)| first).filter(|&first| first != op);
        let retried = HashSet::<_>::from_iter(ops.iter().copied().filter_map(first));
        ops.into_iter().map(move |op| {
            let first = trace.transfer(op).map_or(op, |(first, _)| first);
            let action = trace.operations()[first as usize].action.clone();
            Self { op, at_us: trace.due_us(op), action, repeats: retried.get(&first).copied() }
        })
    }
}

pub struct Player {
    client: Client,
    /// It has every cooperative's key, as co-payers would. It never connects, or the shards would
    /// send it every cooperative's decisions.
    signer: Client,
    /// The transfers that will be retried, once they are signed.
    kept: HashMap<Op, SignedRequest>,
}

impl Player {
    pub fn connect(
        network: &Arc<Network>,
        own: Credentials,
        all: Credentials,
        config: &Config,
    ) -> Result<Self> {
        Ok(Self {
            client: Client::connect(network.clone(), own, config.clone())?,
            signer: Client::connect(network.clone(), all, config.clone())?,
            kept: HashMap::new(),
        })
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Returns when every replica that is up has answered once.
    pub async fn warm_up(&self) {
        self.client.warm_up();
        let replicas = self.client.network().shards().flat_map(ShardId::replicas);
        join_all(replicas.map(|replica| self.client.status(replica))).await;
    }

    /// Takes each cue when it is next, and gives each record to `keep` as soon as there is one.
    pub async fn play(
        mut self,
        clock: RunClock,
        cues: impl Iterator<Item = Cue>,
        mut keep: impl FnMut(Record),
    ) {
        let mut cues = cues.peekable();
        let mut outstanding = FuturesUnordered::new();
        let mut alarm = pin!(sleep_until(clock.instant(0)));
        loop {
            tokio::select! {
                biased;
                Some(record) = outstanding.next() => keep(record),
                () = &mut alarm, if cues.peek().is_some() => {
                    let now_us = clock.now_us();
                    let due = std::iter::from_fn(|| cues.next_if(|cue| cue.at_us <= now_us));
                    outstanding.extend(due.take(BURST).map(|cue| self.send(cue, clock)));
                    alarm.as_mut().reset(clock.instant(cues.peek().map_or(now_us, |cue| cue.at_us)));
                    yield_now().await;
                }
                else => return,
            }
        }
    }

    /// Sends an operation at once, and returns the wait for its record.
    fn send(&mut self, cue: Cue, clock: RunClock) -> impl Future<Output = Record> + use<> {
        let record = move |sent_us| Record::new(cue.op, sent_us, clock.now_us(), Outcome::Unknown);
        if let Action::Read { account, .. } = cue.action {
            let sent_us = clock.now_us();
            let answer = self.client.balance(account_id(account));
            return Either::Left(answer.map(move |answer| with_balance(record(sent_us), answer)));
        }
        // What has queued for the player's own thread has used up that much of its patience.
        let overdue = Duration::from_micros(clock.now_us().saturating_sub(cue.at_us));
        let patience = Patience::Limited(PATIENCE.saturating_sub(overdue));
        let signed = self.signed(&cue, patience);
        let sent_us = clock.now_us();
        let submitted = signed.map(|request| self.client.submit_with_patience(request, patience));
        let answer = async { submitted?.await };
        Either::Right(answer.map(move |answer| with_decision(record(sent_us), answer)))
    }

    fn signed(&mut self, cue: &Cue, patience: Patience) -> Result<SignedRequest, Error> {
        let Action::Transfer(transfer) = &cue.action else { unreachable!("retries are resolved") };
        match cue.repeats.map(|first| self.kept.entry(first)) {
            None if patience == Patience::Limited(Duration::ZERO) => Err(Error::Refused),
            None => {
                let action = action(transfer);
                self.client.check_room(&action, patience)?;
                self.signer.sign(action)
            }
            Some(Entry::Occupied(kept)) => Ok(kept.get().clone()),
            Some(Entry::Vacant(slot)) => {
                Ok(slot.insert(self.signer.sign(action(transfer))?).clone())
            }
        }
    }
}
