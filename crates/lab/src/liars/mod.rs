//! Replicas that lie.
//!
//! A liar is the real replica, which keeps it abreast of its shard, inside a shell that holds its
//! key. The shell chooses what the replica proposes, and drops, rewrites or adds to what it sends
//! and hears. It uses the replica's clock and spawns nothing, so it runs in a process and in the
//! simulator.
//!
//! A liar tells its [`Lie`]s at every chance, and draws one where several fit. It keeps a [`Tally`],
//! so that a test can tell an attack that failed from one that never took place.
//!
//! Liars that share a [`Plot`] are *colluders*: on every shard they follow one [`Strategy`] at a time,
//! and answer what they see with others.
//!
//! | File | Lies told |
//! |---|---|
//! | `leader`, `planner` | In its blocks, and in the plans that go ahead of them |
//! | `voter` | In consensus votes |
//! | `carrier` | In the slices, requests and proofs that it passes on |
//! | `tagger` | In tags |
//! | `outcomes` | To clients, about outcomes and balances |
//! | `entries` | To clients, about entries |
//! | `catch_up` | To a peer that is catching up |
//! | `amender` | About amendments and retired keys |
//! | `noise` | Garbage, to anyone |
//! | `colluder` | Whatever the strategy in force calls for, which `plot` decides |
//! | `campaign` | The same, for the strategies that aim at the pacemaker |
//! | `sly` | The same, for those that aim at the bench and at early proposals |

mod amender;
mod campaign;
mod carrier;
mod catch_up;
mod colluder;
mod entries;
mod leader;
mod lie;
mod noise;
mod outcomes;
mod planner;
mod plot;
mod sly;
mod strategy;
mod tagger;
mod voter;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::select};
use parking_lot::Mutex;
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tallyport_net::{ClientId, Clock, Event, Events, Links, Peer};
use tallyport_protocol::{Contacts, Network, ReplicaId, SecretKey, decode, encode, wire::ToClient};
use tallyport_replica::{Parts, messages::PeerMessage};
use tokio::sync::{Notify, mpsc};

use self::{colluder::Fate, plot::Script};
pub use self::{
    lie::{Lie, Lies},
    plot::Plot,
    strategy::Strategy,
};

/// How many events may wait between the shell and the replica.
const EVENTS: usize = 64;

/// Makes a liar of a replica. Liars with the same `seed` pick the same victims.
///
/// The returned future passes events on to the replica, and must be polled for as long as it runs.
pub fn corrupt<L: Links + Clone>(
    parts: Parts<L>,
    key: SecretKey,
    lies: Lies,
    plot: Plot,
    seed: u64,
) -> (Parts<LyingLinks<L>>, impl Future<Output = ()> + Send + 'static) {
    let liar = Arc::new(Mutex::new(Liar::new(&parts, key, lies, plot, seed)));
    let mut parts = parts.map_links(|links| LyingLinks { links, liar: liar.clone() });
    parts.proposer = Box::new(leader::LyingProposer(liar));
    let (heard, filtered) = mpsc::channel(EVENTS);
    let listening =
        parts.links.clone().listen(mem::replace(&mut parts.events, filtered.into()), heard);
    let shell = select(listening.boxed(), parts.links.clone().release().boxed());
    (parts, shell.map(drop))
}

/// What a liar has done so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// How often it told each lie.
    pub told: BTreeMap<Lie, u64>,
    /// How often it acted on each strategy.
    pub played: BTreeMap<Strategy, u64>,
    /// Who voted for a block of its that they should have found invalid.
    pub fooled: BTreeSet<ReplicaId>,
}

impl Tally {
    /// Adds another liar's.
    pub fn merge(&mut self, other: Self) {
        other.told.into_iter().for_each(|(lie, n)| *self.told.entry(lie).or_default() += n);
        other.played.into_iter().for_each(|(what, n)| *self.played.entry(what).or_default() += n);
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
                Event::Joined(..) | Event::Left(_) | Event::Amended(_) => true,
            };
            if is_heard && heard.send(event).await.is_err() {
                return;
            }
        }
    }

    /// Sends each delayed frame when it is due. Never ends.
    async fn release(self) {
        let (clock, bell) = self.with_liar(|liar| (liar.clock.clone(), liar.bell.clone()));
        loop {
            match self.with_liar(Liar::release) {
                Some(due) => _ = select(clock.sleep_until(due), bell.notified().boxed()).await,
                None => bell.notified().await,
            }
        }
    }

    fn with_liar<T>(&self, act: impl FnOnce(&mut Liar) -> T) -> T {
        let mut liar = self.liar.lock();
        liar.follow_script();
        let result = act(&mut liar);
        liar.outbox.drain(..).for_each(|(to, frame)| self.links.send(to, frame));
        result
    }
}

impl<L: Links> Links for LyingLinks<L> {
    fn send(&self, to: Peer, frame: Bytes) {
        self.with_liar(|liar| liar.speak(to, &frame));
    }

    fn flush(&self) {
        self.links.flush();
    }

    fn arriving(&self, from: ReplicaId) -> usize {
        self.links.arriving(from)
    }

    fn connect(&self, to: ReplicaId) {
        self.links.connect(to);
    }

    fn disconnect(&self, peer: Peer) {
        self.links.disconnect(peer);
    }

    fn follow(&self, contacts: &Contacts) {
        self.liar.lock().note_epoch(contacts.network());
        self.links.follow(contacts);
    }

    fn slow(&self, client: ClientId, by: Duration) {
        self.links.slow(client, by);
    }

    fn coalesce_wakeups(&self, duration: Duration) {
        self.links.coalesce_wakeups(duration);
    }
}

/// The shell. Its methods are in the modules of the roles that they abuse.
struct Liar {
    network: Arc<Network>,
    me: ReplicaId,
    key: SecretKey,
    clock: Arc<dyn Clock>,
    /// What it tells whatever the strategy.
    own_lies: Lies,
    /// Those, and the lies of the strategies in force.
    lies: Lies,
    script: Script,
    seed: u64,
    rng: ChaCha8Rng,
    tally: Tally,
    outbox: Vec<(Peer, Bytes)>,
    /// By when they are due.
    delayed: BTreeMap<Duration, Vec<(Peer, Bytes)>>,
    /// Rung when a frame has been delayed.
    bell: Arc<Notify>,
    colluder: colluder::Memory,
    campaign: campaign::Memory,
    leader: leader::Memory,
    planner: planner::Memory,
    voter: voter::Memory,
    outcomes: outcomes::Memory,
    entries: entries::Memory,
    catch_up: catch_up::Memory,
    amender: amender::Memory,
}

impl Liar {
    fn new<L>(parts: &Parts<L>, key: SecretKey, lies: Lies, plot: Plot, seed: u64) -> Self {
        let (me, mut rng) = (parts.id, ChaCha8Rng::seed_from_u64(seed));
        rng.set_stream(u64::from(me.shard.0) << 8 | u64::from(me.index));
        Self {
            network: parts.network.clone(),
            me,
            key,
            clock: parts.clock.clone(),
            own_lies: lies.clone(),
            lies,
            script: Script::new(plot, seed),
            seed,
            rng,
            tally: Tally::default(),
            outbox: Vec::new(),
            delayed: BTreeMap::new(),
            bell: Arc::default(),
            colluder: colluder::Memory::default(),
            campaign: campaign::Memory::default(),
            leader: leader::Memory::default(),
            planner: planner::Memory::default(),
            voter: voter::Memory::default(),
            outcomes: outcomes::Memory::default(),
            entries: entries::Memory::default(),
            catch_up: catch_up::Memory::default(),
            amender: amender::Memory::default(),
        }
    }

    /// Sends what it likes in place of a frame of the replica's.
    fn speak(&mut self, to: Peer, frame: &Bytes) {
        self.add_noise(to, frame);
        match to {
            Peer::Client(client) => {
                let mut message = ToClient::from_frame(frame).expect("the replica encoded it");
                let fate = self.intercept_answer(&mut message);
                self.dispatch(fate, |liar| liar.speak_to_client(client, message));
            }
            Peer::Replica(to) if to.is_guest() => {
                self.speak_to_replica(to, decode(frame).expect("the replica encoded it"))
            }
            Peer::Replica(to) if self.is_accomplice(to) => {
                self.confide(to, &decode(frame).expect("the replica encoded it"));
            }
            Peer::Replica(to) => {
                let mut message = decode(frame).expect("the replica encoded it");
                let fate = self
                    .manoeuvre(to, &mut message)
                    .or_else(|| self.sneak(to, &message))
                    .unwrap_or_else(|| self.intercept(to, &mut message));
                self.dispatch(fate, |liar| liar.speak_to_replica(to, message));
            }
        }
    }

    /// Gives all that `speak` sends the same fate.
    fn dispatch(&mut self, fate: Fate, speak: impl FnOnce(&mut Self)) {
        match fate {
            Fate::Sent => speak(self),
            Fate::Delayed(by) => {
                let earlier = self.outbox.len();
                speak(self);
                let later = self.delayed.entry(self.clock.elapsed() + by).or_default();
                later.extend(self.outbox.drain(earlier..));
                self.bell.notify_one();
            }
            Fate::Dropped => {}
        }
    }

    /// Sends the delayed frames that are due, and returns when the next is.
    fn release(&mut self) -> Option<Duration> {
        let now = self.clock.elapsed();
        while let Some(first) = self.delayed.first_entry().filter(|first| *first.key() <= now) {
            self.outbox.extend(first.remove());
        }
        self.delayed.keys().next().copied()
    }

    fn speak_to_replica(&mut self, to: ReplicaId, message: PeerMessage) {
        match message {
            PeerMessage::Plan(plan) => _ = self.leader.plans.insert(to, plan),
            PeerMessage::Proposal(header) => self.send_proposal(to, *header),
            PeerMessage::Engine(channel, bytes) => self.send_for_engine(to, channel, bytes),
            PeerMessage::Tags(view, mut tags) => {
                self.tamper(tags.iter_mut().map(|(_, tags)| tags));
                self.send(to, &PeerMessage::Tags(view, tags));
            }
            PeerMessage::Slice(slice) => self.send_slice(to, slice),
            PeerMessage::Previews(previews) => self.send_previews(to, previews),
            PeerMessage::Frames(frames) => self.pass_on(to, frames),
            PeerMessage::Proofs(mut blocks) => {
                blocks.retain_mut(|block| self.mishandle(&mut block.finality, &mut block.proofs));
                self.send(to, &PeerMessage::Proofs(blocks));
            }
            PeerMessage::Step(_)
            | PeerMessage::Rekeys(_)
            | PeerMessage::Epoch(_)
            | PeerMessage::Amended(_)
            | PeerMessage::Fenced(_)
            | PeerMessage::Final(_) => self.send_news(to, message),
            message => self.send_lesson(to, message),
        }
    }

    /// Reacts to a frame, and returns whether the replica may hear it.
    fn hear(&mut self, from: Peer, frame: &Bytes) -> bool {
        match from {
            Peer::Client(client) => decode(frame).is_ok_and(|m| self.hear_client(client, m)),
            Peer::Replica(from) if from.is_guest() => {
                decode(frame).is_ok_and(|it| self.hear_pupil(from, it))
            }
            Peer::Replica(from) if self.is_accomplice(from) => {
                self.overhear_accomplice(from, frame);
                true
            }
            Peer::Replica(from) => decode(frame).is_ok_and(|message| {
                self.reconnoitre(from, &message)
                    && self.spy_on(from, &message)
                    && self.hear_replica(from, message)
            }),
        }
    }

    fn hear_replica(&mut self, from: ReplicaId, message: PeerMessage) -> bool {
        match message {
            PeerMessage::Engine(channel, bytes) => {
                self.overhear_engine(from, channel, &bytes);
                true
            }
            PeerMessage::Proposal(header) => {
                self.planner.grandparent = header.parent;
                true
            }
            PeerMessage::Slice(_) => !self.tells(Lie::SwallowSlices),
            PeerMessage::Frames(frames) => self.hear_frames(&frames),
            PeerMessage::Step(step) => self.hear_step(&step),
            message => self.hear_pupil(from, message),
        }
    }

    fn is_accomplice(&self, replica: ReplicaId) -> bool {
        replica.shard == self.me.shard && self.script.is_accomplice(replica.index)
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
