//! Replicas that lie.
//!
//! A liar is the real replica, which keeps it abreast of its shard, inside a shell that holds its
//! key. The shell chooses what the replica proposes, and drops, rewrites or adds to what it sends
//! and hears. It reads no clock and spawns nothing, so it runs in a process and in the simulator.
//!
//! A liar tells its [`Lie`]s at every chance, and draws one where several fit. It keeps a [`Tally`],
//! so that a test can tell an attack that failed from one that never took place.
//!
//! | File | Lies told |
//! |---|---|
//! | `leader`, `planner` | In its blocks, and in the plans that go ahead of them |
//! | `voter` | In consensus votes |
//! | `carrier` | In the slices and requests that it passes on |
//! | `tagger` | In tags |
//! | `teller` | To clients, about outcomes and balances |
//! | `clerk` | To clients, about entries |
//! | `tutor` | To a peer that is catching up |
//! | `noise` | Garbage, to anyone |

mod carrier;
mod clerk;
mod leader;
mod lie;
mod noise;
mod planner;
mod tagger;
mod teller;
mod tutor;
mod voter;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tallyport_net::{ClientId, Event, Events, Links, Peer};
use tallyport_protocol::{Network, ReplicaId, SecretKey, decode, encode, wire::ToClient};
use tallyport_replica::{Parts, messages::PeerMessage};
use tokio::sync::mpsc;

pub use self::lie::{Lie, Lies};

/// How many events may wait between the shell and the replica.
const EVENTS: usize = 64;

/// Makes a liar of a replica. Liars with the same `seed` collude: they pick the same victims.
///
/// The returned future passes events on to the replica, and must be polled for as long as it runs.
pub fn corrupt<L: Links>(
    parts: Parts<L>,
    key: SecretKey,
    lies: Lies,
    seed: u64,
) -> (Parts<LyingLinks<L>>, impl Future<Output = ()> + Send + 'static) {
    let liar = Arc::new(Mutex::new(Liar::new(parts.network.clone(), parts.id, key, lies, seed)));
    let mut parts = parts.map_links(|links| LyingLinks { links, liar: liar.clone() });
    parts.proposer = Box::new(leader::LyingProposer(liar));
    let (heard, filtered) = mpsc::channel(EVENTS);
    let listening = parts.links.clone().listen(mem::replace(&mut parts.events, filtered), heard);
    (parts, listening)
}

/// What a liar has done so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// How often it told each lie.
    pub told: BTreeMap<Lie, u64>,
    /// Who voted for a block of its that they should have found invalid.
    pub fooled: BTreeSet<ReplicaId>,
}

impl Tally {
    /// Adds another liar's.
    pub fn merge(&mut self, other: Self) {
        other.told.into_iter().for_each(|(lie, n)| *self.told.entry(lie).or_default() += n);
        self.fooled.extend(other.fooled);
    }
}

/// A liar's links.
#[derive(Clone)]
pub struct LyingLinks<L> {
    links: L,
    liar: Arc<Mutex<Liar>>,
}

impl<L: Links> LyingLinks<L> {
    /// What the liar has done so far.
    pub fn tally(&self) -> Tally {
        self.liar.lock().tally.clone()
    }

    async fn listen(self, mut events: Events, heard: mpsc::Sender<Event>) {
        while let Some(event) = events.recv().await {
            let is_heard = match &event {
                Event::Frame(from, frame) => self.with_liar(|liar| liar.hear(*from, frame)),
                Event::Joined(..) | Event::Left(_) => true,
            };
            if is_heard && heard.send(event).await.is_err() {
                return;
            }
        }
    }

    fn with_liar<T>(&self, act: impl FnOnce(&mut Liar) -> T) -> T {
        let mut liar = self.liar.lock();
        let result = act(&mut liar);
        liar.outbox.drain(..).for_each(|(to, frame)| self.links.send(to, frame));
        result
    }
}

impl<L: Links> Links for LyingLinks<L> {
    fn send(&self, to: Peer, frame: Bytes) {
        self.with_liar(|liar| liar.speak(to, &frame));
    }

    fn connect(&self, to: ReplicaId) {
        self.links.connect(to);
    }

    fn disconnect(&self, peer: Peer) {
        self.links.disconnect(peer);
    }

    fn slow(&self, client: ClientId, by: Duration) {
        self.links.slow(client, by);
    }

    fn doze(&self, duration: Duration) {
        self.links.doze(duration);
    }
}

/// The shell. Its methods are in the modules of the roles that they abuse.
struct Liar {
    network: Arc<Network>,
    me: ReplicaId,
    key: SecretKey,
    lies: Lies,
    seed: u64,
    rng: ChaCha8Rng,
    tally: Tally,
    outbox: Vec<(Peer, Bytes)>,
    leader: leader::Memory,
    planner: planner::Memory,
    voter: voter::Memory,
    teller: teller::Memory,
    clerk: clerk::Memory,
    tutor: tutor::Memory,
}

impl Liar {
    fn new(network: Arc<Network>, me: ReplicaId, key: SecretKey, lies: Lies, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(u64::from(me.shard.0) << 8 | u64::from(me.index));
        Self {
            network,
            me,
            key,
            lies,
            seed,
            rng,
            tally: Tally::default(),
            outbox: Vec::new(),
            leader: leader::Memory::default(),
            planner: planner::Memory::default(),
            voter: voter::Memory::default(),
            teller: teller::Memory::default(),
            clerk: clerk::Memory::default(),
            tutor: tutor::Memory::default(),
        }
    }

    /// Sends what it likes in place of a frame of the replica's.
    fn speak(&mut self, to: Peer, frame: &Bytes) {
        self.add_noise(to, frame);
        match to {
            Peer::Client(client) => {
                self.speak_to_client(client, decode(frame).expect("the replica encoded it"));
            }
            Peer::Replica(to) => match decode(frame).expect("the replica encoded it") {
                PeerMessage::Plan(plan) => self.leader.plan = Some(plan),
                PeerMessage::Proposal(header) => self.send_proposal(to, *header),
                PeerMessage::Engine(channel, bytes) => self.send_for_engine(to, channel, bytes),
                PeerMessage::Tags(view, mut tags) => {
                    self.tamper(tags.iter_mut().map(|(_, tags)| tags));
                    self.send(to, &PeerMessage::Tags(view, tags));
                }
                PeerMessage::Slice(slice) => self.send_slice(to, slice),
                PeerMessage::Requests(requests) => self.pass_on(to, requests),
                message => self.send_lesson(to, message),
            },
        }
    }

    /// Reacts to a frame, and returns whether the replica may hear it.
    fn hear(&mut self, from: Peer, frame: &Bytes) -> bool {
        match from {
            Peer::Client(client) => decode(frame).is_ok_and(|m| self.hear_client(client, m)),
            Peer::Replica(from) => decode(frame).is_ok_and(|message| match message {
                PeerMessage::Engine(channel, bytes) => {
                    self.overhear_engine(from, channel, &bytes);
                    true
                }
                PeerMessage::Proposal(header) => {
                    self.planner.grandparent = header.parent;
                    true
                }
                PeerMessage::Slice(_) => !self.tells(Lie::SwallowSlices),
                PeerMessage::Requests(requests) => self.hear_requests(&requests),
                message => self.hear_pupil(from, message),
            }),
        }
    }

    /// Draws one of those `lies` that this liar tells, and counts it as told.
    fn pick(&mut self, lies: &[Lie]) -> Option<Lie> {
        let lie = *self.own(lies).choose(&mut self.rng)?;
        self.count(lie);
        Some(lie)
    }

    /// Whether this liar tells `lie`, which then counts as told.
    fn tells(&mut self, lie: Lie) -> bool {
        self.pick(&[lie]).is_some()
    }

    fn own(&self, lies: &[Lie]) -> Vec<Lie> {
        lies.iter().copied().filter(|lie| self.lies.contains(lie)).collect()
    }

    fn count(&mut self, lie: Lie) {
        *self.tally.told.entry(lie).or_default() += 1;
    }

    fn send(&mut self, to: ReplicaId, message: &PeerMessage) {
        self.outbox.push((Peer::Replica(to), encode(message).into()));
    }

    fn send_to_shard(&mut self, message: &PeerMessage) {
        let me = self.me;
        me.shard.replicas().filter(|&to| to != me).for_each(|to| self.send(to, message));
    }

    fn answer(&mut self, client: ClientId, message: &ToClient) {
        self.outbox.push((Peer::Client(client), encode(message).into()));
    }
}

/// Inserts into a map that keeps only its `limit` greatest keys.
fn remember<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: V, limit: usize) {
    map.insert(key, value);
    if map.len() > limit {
        map.pop_first();
    }
}
