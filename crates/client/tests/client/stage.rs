//! A client, and the replicas' end of its links.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use rand::{SeedableRng, rngs::StdRng};
use tallyport_client::{Client, Config, Credentials, TokioClock};
use tallyport_net::{Event, Links, MAX_CLIENT_FRAME_BYTES, Peer};
use tallyport_protocol::{
    AccountId, Action, Amount, CertifiedBooks, CooperativeId, Frame, Leg, LiveNetwork, ReplicaId,
    ShardId, SignedRequest, Transfer, decode, encode,
    wire::{ToClient, ToReplica},
};
use tokio::{sync::mpsc, task::JoinHandle, time::Instant};

use crate::shards::Shards;

/// The home of cooperative 0, which submits most requests here.
pub const HOME: ShardId = ShardId(0);

type Script = Box<dyn FnMut(ReplicaId, &ToReplica) -> Option<ToClient> + Send>;

#[derive(Default)]
struct Replicas {
    heard: Vec<(ReplicaId, ToReplica)>,
    script: Option<Script>,
    killed: Vec<ReplicaId>,
    /// Until when a frame is arriving from these.
    arrivals: BTreeMap<ReplicaId, Instant>,
    /// Whom the client has sent to and not hung up on, and the most that there have been.
    links: (BTreeSet<ReplicaId>, usize),
    /// It answers the pings that the script does not.
    clock: Option<Clock>,
    /// How long its answers, and the script's, take.
    round_trip_ms: u64,
}

/// Every shard's date and elapsed time, which begin at 0.
struct Clock {
    shards: Shards,
    began: Instant,
    leapt_ms: u64,
    tips: BTreeMap<ShardId, Option<Box<CertifiedBooks>>>,
}

impl Clock {
    fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64 + self.leapt_ms
    }

    fn answer(&mut self, shard: ShardId, message: &ToReplica) -> Option<ToClient> {
        let &ToReplica::Ping(serial) = message else { return None };
        let tip = self.tips.entry(shard).or_insert_with(|| self.shards.clock(shard, 0, 0)).clone();
        Some(ToClient::Pong(serial, self.now_ms(), tip))
    }
}

#[derive(Clone)]
struct Wires {
    replicas: Arc<Mutex<Replicas>>,
    events: mpsc::Sender<Event>,
}

impl Links for Wires {
    fn send(&self, to: Peer, frame: Bytes) {
        let Peer::Replica(replica) = to else { panic!("a client talks only to replicas") };
        assert!(frame.len() <= MAX_CLIENT_FRAME_BYTES);
        let message = decode(&frame).unwrap();
        let replicas = &mut *self.replicas.lock().unwrap();
        if replicas.killed.contains(&replica) {
            self.events.try_send(Event::Left(to)).unwrap();
        } else if let Some(answer) = replicas
            .script
            .as_mut()
            .and_then(|it| it(replica, &message))
            .or_else(|| replicas.clock.as_mut()?.answer(replica.shard, &message))
        {
            let (events, frame) = (self.events.clone(), Event::Frame(to, encode(&answer).into()));
            match replicas.round_trip_ms {
                0 => events.try_send(frame).unwrap(),
                ms => drop(tokio::spawn(pass(ms).map(move |()| events.try_send(frame)))),
            }
        }
        replicas.heard.push((replica, message));
        replicas.links.0.insert(replica);
        replicas.links.1 = replicas.links.1.max(replicas.links.0.len());
    }

    fn arriving(&self, from: ReplicaId) -> usize {
        let until = self.replicas.lock().unwrap().arrivals.get(&from).copied();
        until.map_or(0, |it| it.saturating_duration_since(Instant::now()).as_millis() as usize)
    }

    fn connect(&self, _: ReplicaId) {}

    fn disconnect(&self, peer: Peer) {
        self.replicas.lock().unwrap().links.0.retain(|&replica| Peer::Replica(replica) != peer);
        self.events.try_send(Event::Left(peer)).unwrap();
    }
}

/// Replicas tell the time, and say nothing else unless they are told to or given a script.
pub struct Stage {
    pub client: Client,
    /// The client's own, by which a test amends it.
    pub network: LiveNetwork,
    pub shards: Shards,
    pub driver: JoinHandle<()>,
    wires: Wires,
}

impl Stage {
    pub fn new() -> Self {
        Self::with(Config::default())
    }

    pub fn with(config: Config) -> Self {
        Self::on(Shards::new(16), config, 0)
    }

    /// A client for the auditor and for cooperatives 0 to 2.
    pub fn on(shards: Shards, config: Config, seed: u64) -> Self {
        let credentials = Credentials {
            cooperatives: (0..3)
                .map(CooperativeId)
                .zip(shards.keyring.cooperatives.clone())
                .collect(),
            auditor: Some(shards.keyring.auditor.clone()),
        };
        Self::acting_for(credentials, shards, config, seed)
    }

    pub fn acting_for(credentials: Credentials, shards: Shards, config: Config, seed: u64) -> Self {
        let (sender, events) = mpsc::channel(4_096);
        let clock =
            Clock { shards: shards.clone(), began: Instant::now(), leapt_ms: 0, tips: [].into() };
        let replicas = Replicas { clock: Some(clock), ..Replicas::default() };
        let wires = Wires { replicas: Mutex::new(replicas).into(), events: sender };
        let (network, rng) =
            (LiveNetwork::from(shards.network.clone()), StdRng::seed_from_u64(seed));
        let clock = TokioClock::default();
        let (client, driver) = Client::over(
            network.clone(),
            credentials,
            config,
            wires.clone(),
            events.into(),
            clock,
            rng,
        );
        Self { client, network, shards, driver: tokio::spawn(driver), wires }
    }

    /// A transfer from cooperative 0 to each of these.
    pub fn transfer(&self, payees: &[u32]) -> SignedRequest {
        self.client.sign(payment(0, payees)).unwrap()
    }

    pub fn script(
        &self,
        it: impl FnMut(ReplicaId, &ToReplica) -> Option<ToClient> + Send + 'static,
    ) {
        self.wires.replicas.lock().unwrap().script = Some(Box::new(it));
    }

    /// Has a long frame arrive from a replica for so long.
    pub fn trickle(&self, from: ReplicaId, duration: Duration) {
        self.wires.replicas.lock().unwrap().arrivals.insert(from, Instant::now() + duration);
    }

    pub fn set_round_trip(&self, ms: u64) {
        self.wires.replicas.lock().unwrap().round_trip_ms = ms;
    }

    /// Leaves pings to the test.
    pub fn stop_telling_the_time(&self) {
        self.wires.replicas.lock().unwrap().clock = None;
    }

    pub fn elapsed_ms(&self) -> u64 {
        self.with_clock(|clock| clock.now_ms())
    }

    pub fn leap(&self, ms: u64) {
        self.with_clock(|clock| clock.leapt_ms += ms);
    }

    /// From now on, home answers pings with a block of this height and of the present time.
    pub fn set_tip(&self, height: u64) {
        self.set_tip_of(HOME, height);
    }

    pub fn set_tip_of(&self, shard: ShardId, height: u64) {
        self.with_clock(|clock| {
            clock.tips.insert(shard, self.shards.clock(shard, height, clock.now_ms()))
        });
    }

    fn with_clock<T>(&self, act: impl FnOnce(&mut Clock) -> T) -> T {
        act(self.wires.replicas.lock().unwrap().clock.as_mut().unwrap())
    }

    pub fn say(&self, from: ReplicaId, message: impl Into<ToClient>) {
        self.say_bytes(from, encode(&message.into()));
    }

    pub fn say_bytes(&self, from: ReplicaId, frame: Vec<u8>) {
        self.wires.events.try_send(Event::Frame(Peer::Replica(from), frame.into())).unwrap();
    }

    /// Closes a replica's link, and fails every later dial.
    pub fn kill(&self, replica: ReplicaId) {
        self.wires.replicas.lock().unwrap().killed.push(replica);
        self.wires.events.try_send(Event::Left(Peer::Replica(replica))).unwrap();
    }

    pub fn links(&self) -> BTreeSet<ReplicaId> {
        self.wires.replicas.lock().unwrap().links.0.clone()
    }

    pub fn most_links(&self) -> usize {
        self.wires.replicas.lock().unwrap().links.1
    }

    pub fn revive_all(&self) {
        self.wires.replicas.lock().unwrap().killed.clear();
    }

    /// Commits a transfer so quickly that its windows then have room for any burst.
    pub async fn widen_windows(&self, payees: &[u32]) {
        let request = self.transfer(payees);
        let call = self.client.submit(request.clone());
        for shard in request.request.shards(&self.shards.network) {
            self.say(shard.replica(0), self.shards.commit(shard, 1, &request));
        }
        call.await.unwrap();
        self.heard_after(1_000).await;
    }

    /// Lets time pass, and returns what the client has sent since this was last called.
    pub async fn heard_after(&self, ms: u64) -> Heard {
        pass(ms).await;
        Heard(mem::take(&mut self.wires.replicas.lock().unwrap().heard))
    }
}

pub struct Heard(pub Vec<(ReplicaId, ToReplica)>);

impl Heard {
    /// Who got such a message, in order.
    pub fn by(&self, such: impl Fn(&ToReplica) -> bool) -> Vec<ReplicaId> {
        self.0.iter().filter(|(_, message)| such(message)).map(|&(replica, _)| replica).collect()
    }

    pub fn followed(&self, shard: ShardId) -> Vec<ReplicaId> {
        let followed = self.by(|message| *message == ToReplica::Follow(true));
        followed.into_iter().filter(|replica| replica.shard == shard).collect()
    }

    pub fn submitted(&self, request: &SignedRequest) -> Vec<ReplicaId> {
        self.by(|message| requests_in(message).contains(request))
    }

    /// How many requests each message of frames carried.
    pub fn batch_sizes(&self) -> Vec<usize> {
        self.0.iter().map(|(_, message)| requests_in(message).len()).filter(|&it| it > 0).collect()
    }

    pub fn looked_up(&self, request: &SignedRequest) -> Vec<ReplicaId> {
        let key = &request.request.key;
        self.by(|message| matches!(message, ToReplica::Lookup(all) if all.contains(key)))
    }
}

pub fn frames_in(message: &ToReplica) -> &[Frame] {
    match message {
        ToReplica::Frames(all) | ToReplica::SpareFrames(all) | ToReplica::Withdrawals(all) => all,
        _ => &[],
    }
}

pub fn requests_in(message: &ToReplica) -> Vec<SignedRequest> {
    frames_in(message).iter().flat_map(Frame::requests).cloned().collect()
}

/// Whether a replica that has the decision would answer this with it.
pub fn is_a_question(message: &ToReplica) -> bool {
    matches!(message, ToReplica::Frames(_) | ToReplica::Withdrawals(_) | ToReplica::Lookup(_))
}

/// One unit from member 0 of `payer` to a member of each of `payees`.
pub fn payment(payer: u32, payees: &[u32]) -> Action {
    let leg = |account, units| Leg { account, amount: Amount(units) };
    let credits = payees.iter().zip(1..).map(|(&to, member)| leg(AccountId::new(to, member), 1));
    Action::Transfer(Transfer {
        debits: vec![leg(AccountId::new(payer, 0), payees.len() as u64)].into(),
        credits: credits.collect(),
        ..Default::default()
    })
}

pub async fn pass(ms: u64) {
    tokio::time::sleep(Duration::from_millis(ms)).await;
}

/// Whether a call is still unanswered once the client has dealt with all that it was told.
pub async fn still_waits<T>(call: &JoinHandle<T>) -> bool {
    pass(5).await;
    !call.is_finished()
}
