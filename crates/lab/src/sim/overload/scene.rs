//! A scenario's replicas and clients, and all that happens to them.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::join, stream::FuturesUnordered};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyport_client::{Client, Config, Credentials};
use tallyport_net::{ClientId, Links, Peer};
use tallyport_protocol::{
    Amount, CooperativeId, Keyring, Manifest, Network, Opening, REPLICAS, Request, RequestId,
    Rules, ShardId, SignedRequest, TagKeys, Timing, encode,
};
use tallyport_replica::{Honest, Limits, Parts, format, serve};
use tallyport_store::MemoryDisk;
use tracing::{Instrument, error_span};

use super::{
    Scenario,
    mesh::{Mesh, Party},
    processor::{Machine, Processor},
};
use crate::{
    history::{Outcome, Record},
    sim::time::Time,
    size::{Account, Size},
    trace::{Action, Trace, Transfer},
    translate::{action, with_decision},
    volleys,
};

/// How long the shards have to elect their first leaders.
const WARMING: Duration = Duration::from_secs(2);

const SECOND: Duration = Duration::from_secs(1);
const LIFETIME_MS: u64 = 30_000;
const VOLLEYS_PER_S: u32 = 20;

#[derive(Clone)]
pub struct Scene {
    scenario: Scenario,
    size: Size,
    time: Time,
    mesh: Mesh,
    network: Arc<Network>,
    keys: Arc<Keyring>,
    machine: Machine,
    /// In the manifest's order.
    processors: Vec<Processor>,
    rng: ChaCha8Rng,
}

impl Scene {
    pub fn start(scenario: Scenario, size: Size, time: Time) -> Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        let Size { shards, cooperatives, accounts_per_cooperative, opening_balance } = size;
        let opening =
            Opening::Generated { accounts_per_cooperative, balance: Amount(opening_balance) };
        let rules = Rules::new(shards, accounts_per_cooperative);
        let (manifest, keys) =
            Manifest::generate(shards, cooperatives, opening, rules, 1, &mut rng);
        let timing = Timing::for_round_trip(shards, scenario.round_trip_ms);
        let mesh = Mesh::new(time.clone(), Duration::from_millis(timing.crossing_ms()));
        let network = Arc::new(Network::new(Manifest { timing, ..manifest })?);
        let machine = Machine::new(time.clone(), scenario.cores, scenario.speed);
        let mut processors = Vec::new();
        for (id, key) in network.shards().flat_map(ShardId::replicas).zip(&keys.replicas) {
            let (disk, limits) = (Arc::new(MemoryDisk::new()), Limits::default());
            format(disk.clone(), &limits).now_or_never().expect("a new disk does not wait")?;
            let processor = machine.add_processor(scenario.frame_legs);
            let (links, events) = mesh.plug(Peer::Replica(id), Party::Replica(processor.clone()));
            let serving = serve(Parts {
                network: network.clone(),
                id,
                opening: None,
                limits,
                signer: Arc::new(key.clone()),
                tag_keys: TagKeys::new(network.clone(), id, key.clone()),
                proposer: Box::new(Honest),
                links,
                events,
                probes: Default::default(),
                disk,
                marker: None,
                store: Arc::new(tallyport_archive::MemoryStore::default()),
                background: None,
                clock: Arc::new(processor.clone()),
                seed: rng.random(),
            });
            let serving =
                processor.clone().run(serving.boxed()).instrument(error_span!("replica", %id));
            time.spawn(serving.map(move |error| panic!("replica {id} stopped: {error}")));
            processors.push(processor);
        }
        Ok(Self {
            scenario,
            size,
            time,
            mesh,
            network,
            keys: Arc::new(keys),
            machine,
            processors,
            rng,
        })
    }

    /// Returns each transfer's record, and the busiest replica's share of work in each second.
    pub async fn play(mut self, trace: &Trace) -> (Vec<Record>, Vec<f64>) {
        self.time.spawn(self.clone().stall());
        self.time.spawn(self.clone().slump());
        for flooder in self.scenario.flooders(&self.size) {
            let rng = ChaCha8Rng::from_rng(&mut self.rng);
            self.time.spawn(Self { rng, ..self.clone() }.flood(flooder));
        }
        join(self.clone().offer(trace), self.meter()).await
    }

    async fn offer(mut self, trace: &Trace) -> Vec<Record> {
        let (gateways, cooperatives) = (self.scenario.gateways, self.size.cooperatives);
        let clients = Vec::from_iter((0..gateways * cooperatives).map(|it| self.connect(it)));
        let (mut answers, mut history) = (FuturesUnordered::new(), Vec::new());
        for (op, operation) in (0..).zip(trace.operations()) {
            let Action::Transfer(transfer) = &operation.action else { continue };
            let (at_us, time) = (operation.at_us, self.time.clone());
            let mut due = self.until(Duration::from_micros(at_us)).boxed();
            loop {
                tokio::select! {
                    biased;
                    Some(record) = answers.next() => history.push(record),
                    () = &mut due => break,
                }
            }
            let signed = self.sign(transfer);
            let gateway = self.rng.random_range(0..gateways);
            let client = gateway * cooperatives + signed.request.key.submitter.0;
            answers.push(clients[client as usize].submit(signed).map(move |answer| {
                let done_us = (time.now() - WARMING).as_micros() as u64;
                with_decision(Record::new(op, at_us, done_us, Outcome::Unknown), answer)
            }));
        }
        history.extend(answers.collect::<Vec<_>>().await);
        history
    }

    fn connect(&mut self, number: u32) -> Client {
        let credentials = self.credentials(number % self.size.cooperatives);
        let name = Peer::Client(ClientId(number.into()));
        let (links, events) = self.mesh.plug(name, Party::Client(credentials.rights()));
        let (network, clock) = (self.network.clone(), self.time.clock(0, 100));
        let rng = ChaCha8Rng::from_rng(&mut self.rng);
        let (client, driver) =
            Client::over(network, credentials, Config::default(), links, events, clock, rng);
        self.time.spawn(driver);
        client
    }

    /// Sends every replica of home new transfers, and listens to nothing but the time.
    async fn flood(mut self, cooperative: u32) {
        let name = Peer::Client(ClientId(u64::MAX - u64::from(cooperative)));
        let (links, mut events) =
            self.mesh.plug(name, Party::Client(self.credentials(cooperative).rights()));
        let (episode, members) = (self.scenario.episode(), self.size.accounts_per_cooperative);
        self.until(Duration::ZERO).await;
        let offset_ms =
            volleys::clock_offset_ms(&links, &mut events, ShardId(0)).await.unwrap_or(0);
        drop(events);
        let key = &self.credentials(cooperative).cooperatives[&CooperativeId(cooperative)];
        self.until(episode.start).await;
        while self.time.now() < WARMING + episode.end {
            let elapsed_ms = self.time.date_ms(0).saturating_add_signed(offset_ms);
            let volley = (0..self.scenario.flood_rate / VOLLEYS_PER_S).map(|_| {
                let first = self.rng.random_range(0..members);
                let [debits, credits] = [first, (first + 1) % members]
                    .map(|member| [(Account { cooperative, member: member.into() }, 1)].into());
                self.sign(&Transfer { debits, credits })
            });
            let volley = Vec::from_iter(volley);
            for message in volleys::messages(&self.network, key, elapsed_ms, &volley) {
                let bytes = Bytes::from(encode(&message));
                ShardId(0).replicas().for_each(|to| links.send(Peer::Replica(to), bytes.clone()));
            }
            self.time.sleep(SECOND / VOLLEYS_PER_S).await;
        }
    }

    async fn stall(self) {
        let stall = Duration::from_millis(self.scenario.stall_ms);
        for (turn, shard) in (0..).zip(self.processors.chunks(REPLICAS)) {
            self.until(self.scenario.episode().start + (stall + 2 * SECOND) * turn).await;
            shard.iter().for_each(|processor| processor.pause(stall));
        }
    }

    async fn slump(self) {
        let episode = self.scenario.episode();
        self.until((episode.start + episode.end) / 2).await;
        if self.scenario.slump {
            self.machine.slow_down(4.0);
        }
    }

    async fn meter(&self) -> Vec<f64> {
        let worked = || Vec::from_iter(self.processors.iter().map(Processor::worked_for));
        let mut shares = Vec::new();
        self.until(Duration::ZERO).await;
        for second in 1..=self.scenario.seconds {
            let before = worked();
            self.until(Duration::from_secs(second)).await;
            let each = worked().into_iter().zip(before).map(|(after, before)| after - before);
            shares.push(each.max().unwrap_or_default().as_secs_f64());
        }
        shares
    }

    fn sign(&mut self, transfer: &Transfer) -> SignedRequest {
        let submitter = CooperativeId(transfer.submitter().expect("every transfer has a payer"));
        let id = RequestId::new(self.time.date_ms(0), &mut self.rng);
        let request = Request::new(submitter, id, LIFETIME_MS, action(transfer));
        let key_of = |payer: CooperativeId| self.keys.cooperatives.get(payer.0 as usize);
        request.sign(&self.network, key_of).expect("all keys are here")
    }

    fn credentials(&self, cooperative: u32) -> Credentials {
        let key = self.keys.cooperatives[cooperative as usize].clone();
        Credentials { cooperatives: [(CooperativeId(cooperative), key)].into(), auditor: None }
    }

    /// Resolves this long into the load.
    fn until(&self, time: Duration) -> impl Future<Output = ()> + Send + use<> {
        self.time.sleep_until(WARMING + time)
    }
}
