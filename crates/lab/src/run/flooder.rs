//! A cooperative that floods its shard with transfers, retries and reads.
//!
//! It does not use the client. It sends everything to all seven replicas on a fixed beat, and heeds
//! no answer. Its transfers pay one minor unit, three in ten of them to another shard.
//!
//! The transfers that the [`Books`] show as decided join the run's evidence. The others must have
//! moved no money, and the final balances show whether they did.

use std::{iter::Sum, pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::Serialize;
use tallyport::folder::NetworkFolder;
use tallyport_net::{Credentials, Event, Links, Peer, tcp, unix_ms};
use tallyport_protocol::{
    CooperativeId, Network, Request, RequestId, RequestKey, ShardId, SignedRequest, decode, encode,
    wire::{ToClient, ToReplica},
};
use tokio::{
    runtime,
    sync::oneshot,
    time::{MissedTickBehavior, interval, sleep_until},
};

use super::{bookkeeper::Books, clock::RunClock};
use crate::{
    faults::Flood,
    history::{Outcome, Record},
    size::{Account, Size},
    trace::{Action, Operation, Transfer},
    translate::{account_id, action},
    volleys,
};

const VOLLEYS_PER_S: u32 = 40;
const CROSS_SHARD: f64 = 0.3;

/// What the flooder sent, and what it was told.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Toll {
    /// How many new transfers it sent each replica. It sent as many retries, and as many reads.
    pub sent: usize,
    /// How many of those transfers were decided.
    pub decided: usize,
    /// How many committed.
    pub committed: usize,
    /// How many balances it was sent.
    pub balances: usize,
}

/// A flood that is over, or several.
#[derive(Default)]
pub struct Aftermath {
    pub toll: Toll,
    /// Each transfer that was decided, in order.
    pub decided: Vec<(Operation, Record)>,
}

impl Sum for Aftermath {
    fn sum<I: Iterator<Item = Self>>(floods: I) -> Self {
        let mut all = Self::default();
        for Self { toll: Toll { sent, decided, committed, balances }, decided: own } in floods {
            all.toll.sent += sent;
            all.toll.decided += decided;
            all.toll.committed += committed;
            all.toll.balances += balances;
            all.decided.extend(own);
        }
        all.decided.sort_by_key(|(operation, _)| operation.at_us);
        all
    }
}

pub struct Flooder {
    network: Arc<Network>,
    keys: Credentials,
    size: Size,
    flood: Flood,
}

impl Flooder {
    pub fn new(folder: &NetworkFolder, size: Size, flood: Flood) -> Result<Self> {
        let keys = folder.credentials_of([CooperativeId(flood.cooperative)])?;
        Ok(Self { network: folder.network().clone(), keys, size, flood })
    }

    /// Floods when it is time, and waits until all that will be decided has been.
    pub async fn run(self, clock: RunClock) -> Result<Aftermath> {
        let (network, keys) = (self.network.clone(), self.keys.clone());
        let drained_us = self.flood.drained_us();
        let ((mut toll, sent), mut books) = tokio::try_join!(
            on_own_thread(async move || self.pour(clock).await),
            on_own_thread(async move || Books::keep(&network, &keys, clock, drained_us).await),
        )?;
        let decided = Vec::from_iter(sent.into_iter().filter_map(|(key, operation)| {
            books.take(key, operation.at_us).map(|record| (operation, record))
        }));
        toll.decided = decided.len();
        toll.committed = decided.iter().filter(|d| d.1.outcome == Outcome::Committed).count();
        Ok(Aftermath { toll, decided })
    }

    async fn pour(&self, clock: RunClock) -> (Toll, Vec<(RequestKey, Operation)>) {
        let (links, mut events) = tcp::client(self.network.clone(), &self.keys);
        let home = ShardId(self.size.shard_of(self.flood.cooperative).expect("the flooder exists"));
        let send = |message: ToReplica| {
            let frame = Bytes::from(encode(&message));
            home.replicas().for_each(|replica| links.send(Peer::Replica(replica), frame.clone()));
        };
        send(ToReplica::Follow(true));
        let offset_ms = volleys::clock_offset_ms(&links, &mut events, home).await.unwrap_or(0);
        let key = &self.keys.cooperatives[&CooperativeId(self.flood.cooperative)];
        sleep_until(clock.instant(self.flood.from_us)).await;

        let (mut toll, mut sent, mut last_volley) = (Toll::default(), Vec::new(), Vec::new());
        let mut beat = interval(Duration::from_secs(1) / VOLLEYS_PER_S);
        beat.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut end = pin!(sleep_until(clock.instant(self.flood.until_us)));
        loop {
            tokio::select! {
                biased;
                () = &mut end => return (Toll { sent: sent.len(), ..toll }, sent),
                _ = beat.tick() => {
                    let volley = self.volley(clock.now_us(), &mut sent);
                    let elapsed_ms = unix_ms().saturating_add_signed(offset_ms);
                    for requests in [&volley, &last_volley] {
                        volleys::messages(&self.network, key, elapsed_ms, requests).into_iter().for_each(send);
                    }
                    (0..volley.len() as u64).for_each(|serial| send(self.read(serial)));
                    last_volley = volley;
                    tokio::task::yield_now().await;
                }
                Some(Event::Frame(_, frame)) = events.recv() => {
                    toll.balances += usize::from(matches!(decode(&frame), Ok(ToClient::Balance(..))));
                }
            }
        }
    }

    /// Signs one beat's transfers, and adds them to `sent`.
    fn volley(&self, at_us: u64, sent: &mut Vec<(RequestKey, Operation)>) -> Vec<SignedRequest> {
        let now_ms = unix_ms();
        let submitter = CooperativeId(self.flood.cooperative);
        let sign = |_| {
            let (transfer, id) = (self.transfer(), RequestId::new(now_ms, &mut rand::rng()));
            let request = Request::new(submitter, id, Flood::LIFETIME_MS, action(&transfer));
            sent.push((request.key, Operation { at_us, action: Action::Transfer(transfer) }));
            let signed = request.sign(&self.network, |payer| self.keys.cooperatives.get(&payer));
            signed.expect("it is the only payer")
        };
        (0..self.flood.per_s.div_ceil(VOLLEYS_PER_S)).map(sign).collect()
    }

    fn transfer(&self) -> Transfer {
        let (own, cooperatives) = (self.flood.cooperative, self.size.cooperatives);
        let payer = self.member_of(own);
        let leaves = self.size.shards > 1 && rand::random_bool(CROSS_SHARD);
        let is_elsewhere = |other| self.size.shard_of(other) != self.size.shard_of(own);
        let payee = loop {
            let cooperative = if leaves { rand::random_range(0..cooperatives) } else { own };
            let payee = self.member_of(cooperative);
            if payee != payer && is_elsewhere(cooperative) == leaves {
                break payee;
            }
        };
        Transfer { debits: [(payer, 1)].into(), credits: [(payee, 1)].into() }
    }

    /// Every other read is for a block that will never come.
    fn read(&self, serial: u64) -> ToReplica {
        let account = account_id(self.member_of(self.flood.cooperative));
        ToReplica::Read { serial, account, min_height: serial % 2 * u64::MAX }
    }

    fn member_of(&self, cooperative: u32) -> Account {
        Account {
            cooperative,
            member: u64::from(rand::random_range(0..self.size.accounts_per_cooperative)),
        }
    }
}

/// The replicas are to feel the flood, and not the run's other tasks.
async fn on_own_thread<T: Send + 'static>(
    work: impl AsyncFnOnce() -> T + Send + 'static,
) -> Result<T> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let (done, is_done) = oneshot::channel();
    let thread = std::thread::Builder::new().name("flooder".to_owned());
    thread.spawn(move || _ = done.send(runtime.block_on(work())))?;
    is_done.await.context("the flooder failed")
}
