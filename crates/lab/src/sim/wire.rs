//! The simulated network.
//!
//! Like a real link, each of its links keeps its own frames in order. Every frame draws its own
//! latency, so frames on different links overtake each other all the time. If there are [`Lines`], it must first get through those.
//!
//! Each process names replicas by its own [`Contacts`]. A frame from a key that it does not know brings it only news.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tallyport_net::{ClientId, Event, Events, Links, Peer, Rights};
use tallyport_protocol::{Contacts, Digest, Network, PublicKey, ReplicaId};
use tokio::sync::{Notify, mpsc};

use super::{
    hosts::{Host, Hosts},
    lines::Lines,
    time::Time,
};

/// How many events wait for a process. No run sends one so many, even while it is paused.
const QUEUE: usize = 1 << 20;

/// What happens for a while to the frames that some hosts send to some others.
#[derive(Clone, Debug)]
pub struct Weather {
    pub during: Range<Duration>,
    pub from: Hosts,
    pub to: Hosts,
    pub effect: Effect,
}

#[derive(Clone, Copy, Debug)]
pub enum Effect {
    /// This share is lost.
    Loss(f64),
    /// This share arrives twice.
    Duplication(f64),
    /// Each is held for up to this long, but not beyond the weather's end.
    Delay(Duration),
}

/// Who a process has proved that it is.
#[derive(Clone)]
pub enum Identity {
    Replica(ReplicaId, PublicKey),
    Client(Rights),
}

#[derive(Clone)]
pub struct Wire(Arc<Shared>);

struct Shared {
    genesis: Arc<Network>,
    time: Time,
    state: Mutex<State>,
    /// Rung when an event is due before all others.
    bell: Notify,
}

struct State {
    rng: ChaCha8Rng,
    latency: Range<Duration>,
    /// The hosts whose links always have the least latency.
    swift: Hosts,
    weather: Vec<Weather>,
    plugs: BTreeMap<Host, Plug>,
    /// Numbers processes and flights.
    serial: u64,
    /// By when they arrive.
    flights: BTreeMap<(Duration, u64), Flight>,
    /// When each link's latest event arrives.
    arrivals: BTreeMap<(Host, Host), Duration>,
    /// With the host that is beyond them.
    lines: Option<(Lines<Carried>, Host)>,
    digest: blake3::Hasher,
}

/// A running process.
struct Plug {
    /// Its name if it is a client, which is new with each process.
    number: ClientId,
    contacts: Contacts,
    identity: Identity,
    events: mpsc::Sender<Event>,
    /// The other ends of its links between client and replica.
    sessions: BTreeSet<Host>,
}

struct Flight {
    link: (Host, Host),
    /// The process that it was sent to, and no successor.
    events: mpsc::Sender<Event>,
    event: Event,
}

/// A flight on a line, its latency, and the time until which the weather holds it.
pub struct Carried(Flight, Duration, Duration);

impl Wire {
    /// `tap` is shown each frame that reaches a process, with its host and its sender.
    pub fn start(
        time: &Time,
        genesis: Arc<Network>,
        latency: Range<Duration>,
        swift: Hosts,
        weather: Vec<Weather>,
        rng: ChaCha8Rng,
        tap: impl Fn(Host, Peer, &Bytes) + Send + 'static,
    ) -> Self {
        let (plugs, flights, arrivals, lines, digest) = Default::default();
        let state = State {
            rng,
            latency,
            swift,
            weather,
            plugs,
            serial: 0,
            flights,
            arrivals,
            lines,
            digest,
        };
        let shared =
            Shared { genesis, time: time.clone(), state: Mutex::new(state), bell: Notify::new() };
        let wire = Self(Arc::new(shared));
        time.spawn(wire.clone().carry(tap));
        wire
    }

    /// Gives every machine its line, if there are any. The `checker`'s links stay without a width, since it asks every replica for everything.
    pub fn with_lines(self, lines: Option<Lines<Carried>>, checker: Host) -> Self {
        self.0.state.lock().lines = lines.map(|it| (it, checker));
        self
    }

    /// Connects a host's new process.
    pub fn plug(&self, host: Host, identity: Identity) -> (Socket, Events) {
        let (events, received) = mpsc::channel(QUEUE);
        self.change(|state, _| {
            state.serial += 1;
            let (number, genesis) = (ClientId(state.serial), self.0.genesis.clone());
            let contacts = match identity {
                Identity::Replica(id, key) => Contacts::of_replica(genesis, id, &key, 0),
                Identity::Client(_) => Contacts::of_client(genesis),
            };
            state.plugs.insert(
                host,
                Plug { number, contacts, identity, events, sessions: BTreeSet::new() },
            );
        });
        (Socket { wire: self.clone(), host }, received.into())
    }

    /// Closes the links of a host's process. What it has sent still arrives.
    pub fn unplug(&self, host: Host) {
        self.change(|state, now| {
            let sessions = state.plugs.get(&host).map(|plug| plug.sessions.clone());
            sessions.into_iter().flatten().for_each(|other| state.close(now, host, other));
            state.plugs.remove(&host);
        });
    }

    /// Tells these hosts that a replica's links to them have closed, as its kernel does when only its
    /// process has died.
    pub fn hang_up(&self, host: Host, key: &PublicKey, peers: Hosts) {
        self.change(|state, now| {
            for peer in peers.iter() {
                if let (1.., released) = state.expose(now, host, peer)
                    && let Some(id) = state.plugs.get(&peer).and_then(|it| it.contacts.name_of(key))
                {
                    state.launch(now, released, (host, peer), Event::Left(Peer::Replica(id)));
                }
            }
        });
    }

    /// The digest of every frame so far, with its time, sender and recipient.
    pub fn digest(&self) -> Digest {
        Digest(self.0.state.lock().digest.finalize().into())
    }

    fn change(&self, change: impl FnOnce(&mut State, Duration)) {
        let mut state = self.0.state.lock();
        let due = state.next_due();
        change(&mut state, self.0.time.now());
        if state.next_due() != due {
            self.0.bell.notify_one();
        }
    }

    async fn carry(self, tap: impl Fn(Host, Peer, &Bytes)) {
        let Shared { time, state, bell, .. } = &*self.0;
        loop {
            let due = state.lock().deliver(time.now(), &tap);
            match due {
                Some(due) => _ = time.by(due, bell.notified()).await,
                None => bell.notified().await,
            }
        }
    }
}

impl State {
    fn next_due(&self) -> Option<Duration> {
        let flight = self.flights.first_key_value().map(|((due, _), _)| *due);
        flight.into_iter().chain(self.lines.as_ref().and_then(|it| it.0.due())).min()
    }

    fn deliver(&mut self, now: Duration, tap: impl Fn(Host, Peer, &Bytes)) -> Option<Duration> {
        let carried = self.lines.as_mut().map(|it| it.0.step(now)).unwrap_or_default();
        for Carried(flight, latency, released) in carried {
            self.fly(flight, released.max(now) + latency);
        }
        while let Some(first) = self.flights.first_entry().filter(|first| first.key().0 <= now) {
            let Flight { link: (_, to), events, event } = first.remove();
            let Ok(place) = events.try_reserve() else { continue };
            if let Event::Frame(from, frame) = &event {
                tap(to, *from, frame);
            }
            place.send(event);
        }
        self.next_due()
    }

    /// The hosts that answer to a name: none if it is down, and two if it has a twin.
    fn resolve(&self, caller: Host, name: Peer) -> Hosts {
        let entry = match name {
            Peer::Replica(id) => self.plugs.get(&caller).and_then(|it| it.contacts.get(id)),
            Peer::Client(_) => None,
        };
        let answers = |plug: &Plug| match plug.identity {
            Identity::Replica(_, key) => entry.is_some_and(|it| it.key == key),
            Identity::Client(_) => name == Peer::Client(plug.number),
        };
        self.plugs.iter().filter(|(_, plug)| answers(plug)).map(|(&host, _)| host).collect()
    }

    /// What one host's process calls another's, if it knows that one.
    fn name(&self, of: Host, at: Host) -> Option<Peer> {
        let plug = self.plugs.get(&of)?;
        match plug.identity {
            Identity::Replica(_, key) => {
                self.plugs.get(&at)?.contacts.name_of(&key).map(Peer::Replica)
            }
            Identity::Client(_) => Some(Peer::Client(plug.number)),
        }
    }

    /// Gives a process new contacts, and closes the links whose names that changes.
    fn follow(&mut self, now: Duration, host: Host, contacts: &Contacts) {
        let renamed = self.plugs.iter().filter(|&(&other, plug)| match plug.identity {
            Identity::Replica(_, key) => self
                .name(other, host)
                .is_some_and(|it| Some(it) != contacts.name_of(&key).map(Peer::Replica)),
            Identity::Client(_) => false,
        });
        for other in Hosts::from_iter(renamed.map(|(&other, _)| other)).iter() {
            self.drop_flights((other, host));
            self.close(now, host, other);
        }
        self.plugs.entry(host).and_modify(|plug| plug.contacts = contacts.clone());
    }

    /// The amendments that one host's process has, and another's lacks.
    fn news(&self, from: Host, to: Host) -> Option<Event> {
        let [ahead, behind] = [from, to].map(|it| self.plugs[&it].contacts.network());
        let news = (ahead.epoch() > behind.epoch()).then(|| ahead.enactment(behind.epoch()))??;
        Some(Event::Amended(news.into()))
    }

    fn send(&mut self, now: Duration, from: Host, to: Peer, frame: Bytes) {
        let Some(sender) = self.plugs.get(&from) else { return };
        let hosts = self.resolve(from, to);
        if hosts.is_empty() && matches!(sender.identity, Identity::Client(_)) {
            self.launch(now, now, (from, from), Event::Left(to));
        }
        for to in hosts.iter() {
            let stamp = [now.as_nanos() as u64, from as u64, to as u64, frame.len() as u64];
            self.digest.update(stamp.map(u64::to_le_bytes).as_flattened()).update(&frame);
            self.join(now, from, to);
            let (copies, released) = self.expose(now, from, to);
            let heard = self.name(from, to).map(|sender| Event::Frame(sender, frame.clone()));
            let Some(event) = heard.or_else(|| self.news(from, to)) else { continue };
            for _ in 0..copies {
                self.launch(now, released, (from, to), event.clone());
            }
        }
    }

    /// How many copies of a frame the weather lets through, and when.
    fn expose(&mut self, now: Duration, from: Host, to: Host) -> (u8, Duration) {
        let (mut copies, mut released) = (1, now);
        let applies =
            |w: &&Weather| w.during.contains(&now) && w.from.contains(from) && w.to.contains(to);
        for Weather { during, effect, .. } in self.weather.iter().filter(applies) {
            match *effect {
                Effect::Loss(share) if self.rng.random_bool(share) => return (0, now),
                Effect::Duplication(share) if self.rng.random_bool(share) => copies = 2,
                Effect::Delay(most) => {
                    let held = self.rng.random_range(most / 2..=most);
                    released = released.max(during.end.min(now + held));
                }
                Effect::Loss(_) | Effect::Duplication(_) => {}
            }
        }
        (copies, released)
    }

    /// Opens a session if this is a client's first frame to a replica.
    fn join(&mut self, now: Duration, client: Host, replica: Host) {
        if let Some(Plug { number: id, identity, sessions, .. }) = self.plugs.get_mut(&client)
            && let Identity::Client(rights) = identity
            && sessions.insert(replica)
        {
            let joined = Event::Joined(*id, rights.clone());
            self.plugs.entry(replica).and_modify(|plug| _ = plug.sessions.insert(client));
            self.launch(now, now, (client, replica), joined);
        }
    }

    /// Ends a session, and tells both ends.
    fn close(&mut self, now: Duration, one: Host, other: Host) {
        for (from, to) in [(one, other), (other, one)] {
            let Some(plug) = self.plugs.get_mut(&from) else { continue };
            plug.sessions.remove(&to);
            if let Some(name) = self.name(from, to) {
                self.launch(now, now, (from, to), Event::Left(name));
            }
        }
    }

    fn launch(&mut self, now: Duration, released: Duration, link: (Host, Host), event: Event) {
        let Some(plug) = self.plugs.get(&link.1) else { return };
        let latency = match self.swift.contains(link.0) || self.swift.contains(link.1) {
            true => self.latency.start,
            false => self.rng.random_range(self.latency.clone()),
        };
        let bytes = if let Event::Frame(_, frame) = &event { frame.len() } else { 0 };
        let flight = Flight { link, events: plug.events.clone(), event };
        match &mut self.lines {
            Some((lines, checker)) if ![link.0, link.1].contains(checker) => {
                lines.push(now, link, bytes, Carried(flight, latency, released))
            }
            _ => self.fly(flight, released + latency),
        }
    }

    fn fly(&mut self, flight: Flight, earliest: Duration) {
        let arrival = self.arrivals.entry(flight.link).or_default();
        *arrival = earliest.max(*arrival);
        self.serial += 1;
        self.flights.insert((*arrival, self.serial), flight);
    }

    fn drop_flights(&mut self, link: (Host, Host)) {
        self.flights.retain(|_, flight| flight.link != link);
        self.lines.iter_mut().for_each(|it| it.0.clear(link));
    }
}

/// One process's end of the network.
#[derive(Clone)]
pub struct Socket {
    wire: Wire,
    host: Host,
}

impl Links for Socket {
    fn send(&self, to: Peer, frame: Bytes) {
        self.wire.change(|state, now| state.send(now, self.host, to, frame));
    }

    fn follow(&self, contacts: &Contacts) {
        self.wire.change(|state, now| state.follow(now, self.host, contacts));
    }

    fn arriving(&self, from: ReplicaId) -> usize {
        let state = self.wire.0.state.lock();
        let Some((lines, _)) = &state.lines else { return 0 };
        let senders = state.resolve(self.host, Peer::Replica(from));
        senders.iter().map(|it| lines.arriving((it, self.host))).sum()
    }

    /// There is no handshake to get ahead of.
    fn connect(&self, _: ReplicaId) {}

    fn disconnect(&self, peer: Peer) {
        self.wire.change(|state, now| {
            for other in state.resolve(self.host, peer).iter() {
                state.drop_flights((self.host, other));
                state.close(now, self.host, other);
            }
        });
    }
}
