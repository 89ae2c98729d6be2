//! Plays one client's share of a trace. A player that cannot keep up refuses what has grown stale.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use futures::{
    FutureExt,
    future::{Either, join_all},
};
use tallyport_client::{Client, Config, Credentials, Error};
use tallyport_protocol::{Network, ShardId, SignedRequest};

use super::{
    clock::RunClock,
    cues::{self, Cue},
};
use crate::{
    history::{Outcome, Record},
    trace::{Action, Op},
    translate::{account_id, action, with_balance, with_decision},
};

/// A transfer that has queued for this long for the player's own thread is refused.
const STALE_AFTER: Duration = Duration::from_secs(2);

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
        keep: impl FnMut(Record),
    ) {
        cues::play(clock, cues, |cue| self.send(cue, clock), keep).await;
    }

    /// Sends an operation at once, and returns the wait for its record.
    pub fn send(&mut self, cue: Cue, clock: RunClock) -> impl Future<Output = Record> + use<> {
        let record = move |sent_us| Record::new(cue.op, sent_us, clock.now_us(), Outcome::Unknown);
        if let Action::Read { account, .. } = cue.action {
            let sent_us = clock.now_us();
            let answer = self.client.balance(account_id(account));
            return Either::Left(answer.map(move |answer| with_balance(record(sent_us), answer)));
        }
        let overdue = Duration::from_micros(clock.now_us().saturating_sub(cue.at_us));
        let signed = self.signed(&cue, overdue >= STALE_AFTER);
        let sent_us = clock.now_us();
        let submitted = signed.map(|request| self.client.submit(request));
        let answer = async { submitted?.await };
        Either::Right(answer.map(move |answer| with_decision(record(sent_us), answer)))
    }

    fn signed(&mut self, cue: &Cue, is_stale: bool) -> Result<SignedRequest, Error> {
        let Action::Transfer(transfer) = &cue.action else { unreachable!("retries are resolved") };
        match cue.repeats.map(|first| self.kept.entry(first)) {
            None if is_stale => Err(Error::Refused),
            None => self.signer.sign(action(transfer)),
            Some(Entry::Occupied(kept)) => Ok(kept.get().clone()),
            Some(Entry::Vacant(slot)) => {
                Ok(slot.insert(self.signer.sign(action(transfer))?).clone())
            }
        }
    }
}
