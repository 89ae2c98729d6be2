//! A replica on a disk in memory, and the other end of all its links.

use std::{cell::Cell, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use rand::{SeedableRng, rngs::StdRng};
use tallyport_archive::MemoryStore;
use tallyport_ledger::Ledger;
use tallyport_net::{ClientId, Clock, CoreTimes, Event, Links, Peer, Rights, TokioClock};
use tallyport_protocol::{
    Amount, Certificate, Certified, Frame, Header, Keyring, Manifest, Network, Opening, QUORUM,
    REPLICAS, ReplicaId, Rules, ShardId, SignedRequest, TagKeys, Timing, decode, encode,
    wire::{ToClient, ToReplica},
};
use tallyport_replica::{Honest, Limits, Parts, format, messages::PeerMessage, serve};
use tallyport_store::MemoryDisk;
use tokio::{
    sync::mpsc,
    time::{Instant, advance, timeout_at},
};

/// Its shard has cooperative 0, and the other has cooperative 1.
pub const ME: ReplicaId = ReplicaId { shard: ShardId(0), index: 0 };

const AUDITOR: ClientId = ClientId(0);

/// The date on which every test begins.
pub const START_MS: u64 = 1_800_000_000_000;

thread_local! {
    /// What the replica is told of its thread, which is the test's.
    pub static CORE_TIMES: Cell<CoreTimes> = Cell::default();
}

/// A clock whose date too stands still and leaps with tokio's time.
#[derive(Clone, Copy, Default)]
pub struct StageClock {
    time: TokioClock,
}

impl Clock for StageClock {
    fn unix_ms(&self) -> u64 {
        START_MS + self.elapsed().as_millis() as u64
    }

    fn elapsed(&self) -> Duration {
        self.time.elapsed()
    }

    fn sleep_until(&self, elapsed: Duration) -> BoxFuture<'static, ()> {
        self.time.sleep_until(elapsed)
    }

    fn core_times(&self) -> Option<CoreTimes> {
        Some(CORE_TIMES.get())
    }
}

/// Until when a frame is arriving from each peer.
pub type Arrivals = Arc<std::sync::Mutex<[Option<Instant>; REPLICAS]>>;

#[derive(Clone)]
struct Wires {
    send_takes: Duration,
    frames: mpsc::UnboundedSender<(Peer, Bytes)>,
    dials: mpsc::UnboundedSender<ReplicaId>,
    slowings: mpsc::UnboundedSender<ClientId>,
    arrivals: Arrivals,
}

impl Links for Wires {
    fn send(&self, to: Peer, frame: Bytes) {
        // Time moves on at the first poll, and the replica has had its thread all the while.
        advance(self.send_takes).now_or_never();
        _ = self.frames.send((to, frame));
    }

    fn arriving(&self, from: ReplicaId) -> usize {
        let until = self.arrivals.lock().unwrap()[usize::from(from.index)];
        until.map_or(0, |it| it.saturating_duration_since(Instant::now()).as_millis() as usize)
    }

    fn connect(&self, to: ReplicaId) {
        _ = self.dials.send(to);
    }

    fn disconnect(&self, _: Peer) {}

    fn slow(&self, client: ClientId, _: Duration) {
        _ = self.slowings.send(client);
    }
}

pub struct Stage {
    pub network: Arc<Network>,
    pub keyring: Keyring,
    pub clock: StageClock,
    pub disk: Arc<MemoryDisk>,
    pub store: MemoryStore,
    pub events: mpsc::Sender<Event>,
    pub arrivals: Arrivals,
    pub dialled: mpsc::UnboundedReceiver<ReplicaId>,
    pub slowed: mpsc::UnboundedReceiver<ClientId>,
    sent: mpsc::UnboundedReceiver<(Peer, Bytes)>,
}

impl Stage {
    pub async fn new() -> Self {
        Self::apart(0).await
    }

    /// In a network whose replicas are this far apart.
    pub async fn apart(round_trip_ms: u16) -> Self {
        Self::open(round_trip_ms, Duration::ZERO).await
    }

    /// The same, on a machine where sending a frame takes this long. Nothing else takes any time.
    pub async fn open(round_trip_ms: u16, send_takes: Duration) -> Self {
        let disk = Arc::new(MemoryDisk::new());
        format(disk.clone(), &Limits::default()).await.unwrap();
        Self::start(disk, round_trip_ms, send_takes)
    }

    /// The same, from whatever is on this disk.
    pub fn start(disk: Arc<MemoryDisk>, round_trip_ms: u16, send_takes: Duration) -> Self {
        Self::launch(disk, Limits::default(), 8, round_trip_ms, send_takes)
    }

    /// A new replica with these limits.
    pub async fn limited(limits: Limits) -> Self {
        Self::large(8, limits).await
    }

    /// The same, with so many accounts.
    pub async fn large(accounts: u32, limits: Limits) -> Self {
        let disk = Arc::new(MemoryDisk::new());
        format(disk.clone(), &limits).await.unwrap();
        Self::launch(disk, limits, accounts, 0, Duration::ZERO)
    }

    fn launch(
        disk: Arc<MemoryDisk>,
        limits: Limits,
        accounts_per_cooperative: u32,
        round_trip_ms: u16,
        send_takes: Duration,
    ) -> Self {
        let opening = Opening::Generated { accounts_per_cooperative, balance: Amount(100) };
        let rng = &mut StdRng::seed_from_u64(0);
        // Forgotten ids leave no traces, or it would take too many to make a span.
        let rules = Rules { id_limit: 1 << 19, ..Rules::new(2, accounts_per_cooperative) };
        let (manifest, keyring) = Manifest::generate(2, 2, opening, rules, 20_000, rng);
        let block_interval_ms = Timing::local(2).block_interval_ms.max((2 * round_trip_ms).into());
        let timing = Timing { block_interval_ms, ..Timing::for_round_trip(2, round_trip_ms) };
        let manifest = Manifest { timing, ..manifest };
        let (network, key) = (Arc::new(Network::new(manifest).unwrap()), &keyring.replicas[0]);
        let ((events, received), (frames, sent)) =
            (mpsc::channel(4_096), mpsc::unbounded_channel());
        let (dials, dialled) = mpsc::unbounded_channel();
        let clock = StageClock::default();
        let (slowings, slowed) = mpsc::unbounded_channel();
        let (store, arrivals) = (MemoryStore::default(), Arrivals::default());
        tokio::spawn(serve(Parts {
            network: network.clone(),
            id: ME,
            opening: None,
            limits,
            signer: Arc::new(key.clone()),
            tag_keys: TagKeys::new(network.clone(), ME, key.clone()),
            proposer: Box::new(Honest),
            links: Wires { send_takes, frames, dials, slowings, arrivals: arrivals.clone() },
            events: received.into(),
            probes: Default::default(),
            disk: disk.clone(),
            marker: None,
            store: Arc::new(store.clone()),
            background: None,
            clock: Arc::new(clock),
            seed: [0; 32],
        }));
        let rights = Rights { auditor: true, ..Rights::default() };
        events.try_send(Event::Joined(AUDITOR, rights)).unwrap();
        Self { network, keyring, clock, disk, store, events, arrivals, dialled, slowed, sent }
    }

    pub fn genesis(&self) -> Ledger {
        Ledger::genesis(self.network.clone(), ME.shard, None).unwrap()
    }

    /// The message that submits a request in the first seconds of a test.
    pub fn submission(&self, signed: SignedRequest) -> ToReplica {
        // The first block's step from genesis is the longest that counts.
        let start_by_ms = u64::from(u32::MAX) + Frame::MAX_LEAD_MS;
        ToReplica::Frames(self.keyring.frames(&self.network, start_by_ms, [signed]))
    }

    pub fn certify(&self, header: Header) -> Certified {
        let vote = header.finalize_vote().digest(&self.network);
        let keys = &self.keyring.replicas[header.shard.index() * REPLICAS..];
        let signatures = std::array::from_fn(|index| keys[index + 1].sign(&vote));
        let signers = ((1 << QUORUM) - 1) << 1;
        Certified { header, certificate: Certificate { signers, signatures } }
    }

    pub fn say(&self, peer: u8, message: &PeerMessage) {
        self.deliver(Peer::Replica(ME.shard.replica(peer)), encode(message));
    }

    pub fn ask(&self, question: &ToReplica) {
        self.deliver(Peer::Client(AUDITOR), encode(question));
    }

    pub fn deliver(&self, from: Peer, frame: Vec<u8>) {
        self.events.try_send(Event::Frame(from, frame.into())).unwrap();
    }

    /// Waits for the first message to a peer that `pick` makes something of.
    pub async fn hear<T>(&mut self, mut pick: impl FnMut(PeerMessage) -> Option<T>) -> T {
        let end = Instant::now() + Duration::from_secs(60);
        loop {
            let sent = timeout_at(end, self.sent.recv()).await.expect("it never said that");
            if let (Peer::Replica(_), frame) = sent.expect("the replica has stopped")
                && let Some(picked) = pick(decode(&frame).unwrap())
            {
                return picked;
            }
        }
    }

    /// Lets time pass, and returns what was sent to replicas of any shard.
    pub async fn sent_to_replicas(&mut self, duration: Duration) -> Vec<(ReplicaId, PeerMessage)> {
        let (end, mut messages) = (Instant::now() + duration, Vec::new());
        while let Ok(sent) = timeout_at(end, self.sent.recv()).await {
            if let (Peer::Replica(to), frame) = sent.expect("the replica has stopped") {
                messages.push((to, decode(&frame).unwrap()));
            }
        }
        messages
    }

    /// Lets time pass, in which each peer answers by `script`. Returns what the auditor was sent.
    pub async fn play(
        &mut self,
        duration: Duration,
        mut script: impl FnMut(u8, PeerMessage) -> Option<PeerMessage>,
    ) -> Vec<ToClient> {
        let (end, mut answers) = (Instant::now() + duration, Vec::new());
        while let Ok(sent) = timeout_at(end, self.sent.recv()).await {
            match sent.expect("the replica has stopped") {
                (Peer::Client(_), frame) => answers.push(ToClient::from_frame(&frame).unwrap()),
                (Peer::Replica(to), frame) if to.shard == ME.shard => {
                    if let Some(answer) = script(to.index, decode(&frame).unwrap()) {
                        self.say(to.index, &answer);
                    }
                }
                (Peer::Replica(_), _) => {}
            }
        }
        answers
    }
}
