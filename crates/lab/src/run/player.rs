//! Plays one thread's share of a trace. A player that cannot keep up refuses what has grown stale.

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Result;
use futures::{
    FutureExt,
    future::{Either, join_all},
};
use tallyport_client::{Client, Config, Credentials, Error};
use tallyport_protocol::{
    CooperativeId, Network, Once, OnceName, OnceTable, ShardId, SignedRequest,
};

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

const KEY_LIFE_MS: u64 = 86_400_000;

/// The clients of each cooperative that has several.
pub type Giants = BTreeMap<CooperativeId, Mutex<Vec<Client>>>;

pub struct Player {
    /// One for the cooperatives of each shard, as a provider's gateway has. That of no shard is the auditor's.
    clients: BTreeMap<Option<ShardId>, Client>,
    /// It has every cooperative's key, as co-payers would. It never connects, or the shards would
    /// send it every cooperative's decisions.
    signer: Client,
    /// The transfers that will be retried, once they are signed.
    kept: HashMap<Op, SignedRequest>,
    giants: Arc<Giants>,
    /// Whether each transfer gets a once-key of its own.
    pub has_once_keys: bool,
}

impl Player {
    pub fn connect(
        network: &Arc<Network>,
        own: Credentials,
        all: Credentials,
        config: &Config,
    ) -> Result<Self> {
        // Its clients share a busy thread.
        let (config, mut clients) = (Config { quiet_calls: 0, ..config.clone() }, BTreeMap::new());
        let homes = own.rights().homes(network).into_iter().map(Some);
        for home in homes.chain(own.auditor.as_ref().map(|_| None)) {
            let mut keys = own.clone();
            keys.cooperatives.retain(|&id, _| network.shard_of(id) == home);
            clients.insert(home, Client::connect(network.clone(), keys, config.clone())?);
        }
        let signer = Client::connect(network.clone(), all, config.clone())?;
        Ok(Self {
            clients,
            signer,
            kept: HashMap::new(),
            giants: Arc::default(),
            has_once_keys: false,
        })
    }

    /// Adds its client to those of any giant that it hosts.
    pub fn join(&mut self, giants: &Arc<Giants>, hosted: &[CooperativeId]) -> Result<()> {
        for (&id, clients) in giants.iter().filter(|(id, _)| hosted.contains(id)) {
            clients.lock().expect("it is sound").push(self.client(id)?.clone());
        }
        self.giants = giants.clone();
        Ok(())
    }

    /// The one of a cooperative's clients that has seen the latest block, so that a read follows the commits of all.
    fn reader(&self, cooperative: CooperativeId) -> Result<Client, Error> {
        let clients = self.giants.get(&cooperative).map(|it| it.lock().expect("it is sound"));
        let latest =
            clients.iter().flat_map(|it| it.iter()).max_by_key(|it| it.height_of(cooperative));
        latest.map_or_else(|| self.client(cooperative), Ok).cloned()
    }

    /// The client of one of its cooperatives.
    pub fn client(&self, cooperative: CooperativeId) -> Result<&Client, Error> {
        let home = self.signer.network().shard_of(cooperative);
        self.clients.get(&home).ok_or(Error::NoKey(cooperative))
    }

    /// Returns when every replica of its shards that is up has answered once.
    pub async fn warm_up(&self) {
        let ask = |(home, client): (&Option<ShardId>, &Client)| {
            home.inspect(|_| client.warm_up());
            Vec::from_iter(home.iter().flat_map(|it| it.replicas()).map(|it| client.status(it)))
        };
        join_all(self.clients.iter().flat_map(ask)).await;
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
        if let Action::Read { account, by } = cue.action {
            let sent_us = clock.now_us();
            let asked = self.reader(CooperativeId(by)).map(|it| it.balance(account_id(account)));
            let answer = async { asked?.await };
            return Either::Left(answer.map(move |answer| with_balance(record(sent_us), answer)));
        }
        let overdue = Duration::from_micros(clock.now_us().saturating_sub(cue.at_us));
        let signed = self.signed(&cue, overdue >= STALE_AFTER);
        let sent_us = clock.now_us();
        let submitted = signed.and_then(|it| Ok(self.client(it.request.key.submitter)?.submit(it)));
        let answer = async { submitted?.await };
        Either::Right(answer.map(move |answer| with_decision(record(sent_us), answer)))
    }

    fn signed(&mut self, cue: &Cue, is_stale: bool) -> Result<SignedRequest, Error> {
        let Action::Transfer(transfer) = &cue.action else { unreachable!("retries are resolved") };
        let sign = || {
            let mut request = self.signer.new_request(action(transfer))?;
            if self.has_once_keys {
                let (name, until_ms) =
                    (OnceName::of(&request.key), request.expires_ms + KEY_LIFE_MS);
                request = request.with_once(Once::new(OnceTable::Payments, name, 0, until_ms));
            }
            self.signer.sign_request(request, &BTreeMap::new())
        };
        match cue.repeats.map(|first| self.kept.entry(first)) {
            None if is_stale => Err(Error::Refused),
            None => sign(),
            Some(Entry::Occupied(kept)) => Ok(kept.get().clone()),
            Some(Entry::Vacant(slot)) => Ok(slot.insert(sign()?).clone()),
        }
    }
}
