//! A network of sites that are all equally far apart.
//!
//! A shard's replicas are dealt round the sites, and so are its cooperatives. There are only two
//! distances, so two queues in order of sending are also in order of arrival. A frame is held up or
//! lost only by a fault, in the ways that [`connections`](super::connections) describes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tallyport_net::{ClientId, Event, Events, Links, Peer, Rights};
use tallyport_protocol::{Network, REPLICAS, ReplicaId};
use tokio::sync::mpsc;

use super::{
    Geography,
    connections::Connections,
    costs::Meter,
    noise::Noise,
    sightings::{Passage, Sightings},
    trouble::MACHINES_PER_SITE,
};
use crate::sim::{
    hosts::Hosts,
    time::{HostClock, Time},
};

/// How long a frame takes within a site.
const NEAR: Duration = Duration::from_micros(100);

/// The round trips between a country's regions. Each but the last has two sites.
const REGIONS_MS: [[u16; 4]; 4] =
    [[10, 30, 70, 50], [30, 10, 40, 30], [70, 40, 10, 40], [50, 30, 40, 10]];

/// How many events may wait for a process.
const QUEUE: usize = 1 << 20;

#[derive(Clone)]
pub struct Sites {
    pub time: Time,
    count: usize,
    shards: usize,
    pub state: Arc<Mutex<State>>,
}

pub struct State {
    pub wires: Wires,
    pub connections: Connections,
    /// The percentage of time that hosts take, and what each process draws its [`Noise`] from.
    pub noise: Option<(u8, ChaCha8Rng)>,
}

/// What carries frames once a connection has taken them.
pub struct Wires {
    time: Time,
    near: Lane,
    /// By their round trips.
    far: BTreeMap<u16, Lane>,
    geography: Geography,
    /// What each site can send to each other one, unless that has no limit.
    pub line_mbit_s: Option<u32>,
    /// Each such line that has been used, and when it will have sent all that it was given.
    lines: BTreeMap<[usize; 2], (Lane, Duration)>,
    pub plugs: BTreeMap<Peer, Plug>,
    pub sightings: Sightings,
    pub meter: Meter,
}

/// A process's place on the network.
pub struct Plug {
    site: usize,
    events: mpsc::Sender<Event>,
    /// A client's.
    pub rights: Option<Rights>,
    pub health: Health,
    /// Whether it is the first process of that name.
    pub is_original: bool,
}

/// What a fault has done to a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Sound,
    /// Its kernel still takes frames.
    Paused,
    /// It stands still again and again, and its kernel does not.
    Starved,
    /// Its kernel refuses connections.
    Killed,
    /// Nothing answers.
    Unpowered,
    /// It reaches only those that are cut off with it.
    CutOff,
}

/// Carries events that all take as long.
struct Lane {
    delay: Duration,
    flights: mpsc::UnboundedSender<(Duration, mpsc::Sender<Event>, Event)>,
}

impl Lane {
    fn start(time: &Time, delay: Duration) -> Self {
        let (flights, mut queue) = mpsc::unbounded_channel::<(_, mpsc::Sender<_>, _)>();
        let timer = time.clone();
        time.spawn(async move {
            while let Some((arrival, events, event)) = queue.recv().await {
                timer.sleep_until(arrival).await;
                _ = events.try_send(event);
            }
        });
        Self { delay, flights }
    }
}

impl Geography {
    /// The round trip between two different sites.
    fn between_ms(&self, a: usize, b: usize) -> u16 {
        if self.regions { REGIONS_MS[a / 2][b / 2] } else { self.round_trip_ms }
    }
}

impl Sites {
    pub fn start(time: &Time, geography: Geography, network: Arc<Network>) -> Self {
        let sites = || 0..usize::from(geography.sites);
        let distances = sites().flat_map(|a| sites().map(move |b| geography.between_ms(a, b)));
        let lane = |ms: u16| Lane::start(time, (Duration::from_millis(ms.into()) / 2).max(NEAR));
        let shards = network.shards().len();
        let wires = Wires {
            time: time.clone(),
            near: Lane::start(time, NEAR),
            far: BTreeSet::from_iter(distances).into_iter().map(|ms| (ms, lane(ms))).collect(),
            geography,
            line_mbit_s: None,
            lines: BTreeMap::new(),
            plugs: BTreeMap::new(),
            sightings: Sightings::new(network),
            meter: Meter::default(),
        };
        let state =
            Arc::new(Mutex::new(State { wires, connections: Connections::default(), noise: None }));
        Self { time: time.clone(), count: geography.sites.into(), shards, state }
    }

    pub fn plug_replica(&self, id: ReplicaId) -> (Socket, Events) {
        self.plug(Peer::Replica(id), place(id), None)
    }

    pub fn plug_client(&self, cooperative: u32, rights: Rights) -> (Socket, Events) {
        let number = cooperative as usize;
        let name = Peer::Client(ClientId(cooperative.into()));
        self.plug(name, number / self.shards + number % self.shards, Some(rights))
    }

    /// The clock of a process that starts now.
    pub fn clock(&self, process: Peer) -> HostClock {
        self.time.clock(self.machine(process), 100)
    }

    /// Its noise, if the run has any.
    pub fn noise(&self, process: Peer) -> Option<Noise> {
        let mut state = self.state.lock();
        let (steal_percent, rng) = state.noise.as_mut()?;
        Some(Noise::new(*steal_percent, self.machine(process), ChaCha8Rng::from_rng(rng)))
    }

    /// Clients have machines of their own.
    fn machine(&self, process: Peer) -> usize {
        let half = Hosts::LIMIT / 2;
        match process {
            Peer::Replica(id) => place(id) % (self.count * MACHINES_PER_SITE) % half,
            Peer::Client(id) => half + id.0 as usize % half,
        }
    }

    fn plug(&self, name: Peer, place: usize, rights: Option<Rights>) -> (Socket, Events) {
        let (events, received) = mpsc::channel(QUEUE);
        let plugs = &mut self.state.lock().wires.plugs;
        let (site, is_original) = (place % self.count, !plugs.contains_key(&name));
        plugs.insert(name, Plug { site, events, rights, health: Health::Sound, is_original });
        (Socket { sites: self.clone(), name }, received.into())
    }
}

/// A replica's number in the deal, round the sites or round the machines.
pub fn place(id: ReplicaId) -> usize {
    id.shard.index() * REPLICAS + usize::from(id.index)
}

impl Wires {
    pub fn crossing(&self, from: Peer, to: Peer) -> Duration {
        self.lane(from, to).delay
    }

    /// Carries a frame that was handed over at `sent`.
    pub fn carry(&mut self, from: Peer, to: Peer, sent: Duration, frame: Bytes) {
        let arrived = self.tell(from, to, Event::Frame(from, frame.clone()));
        self.sightings.note(Passage { from, to, sent, arrived }, &frame);
    }

    /// Gives `to` an event once a packet from `from` could have reached it, and returns when that is.
    pub fn tell(&mut self, from: Peer, to: Peer, event: Event) -> Duration {
        let (sites, now) = ([from, to].map(|it| self.plugs[&it].site), self.time.now());
        let (lane, leaves) = match self.line_mbit_s.filter(|_| sites[0] != sites[1]) {
            None => (self.lane(from, to), now),
            Some(mbit_s) => {
                let delay = self.crossing(from, to);
                let open = || (Lane::start(&self.time, delay), now);
                let (lane, free) = self.lines.entry(sites).or_insert_with(open);
                let bytes = if let Event::Frame(_, it) = &event { it.len() as u64 } else { 0 };
                *free = now.max(*free) + Duration::from_nanos(8_000 * bytes) / mbit_s;
                (&*lane, *free)
            }
        };
        _ = lane.flights.send((leaves + lane.delay, self.plugs[&to].events.clone(), event));
        leaves + lane.delay
    }

    fn lane(&self, from: Peer, to: Peer) -> &Lane {
        let [a, b] = [from, to].map(|it| self.plugs[&it].site);
        if a == b { &self.near } else { &self.far[&self.geography.between_ms(a, b)] }
    }
}

/// One process's end of the network.
#[derive(Clone)]
pub struct Socket {
    sites: Sites,
    name: Peer,
}

impl Links for Socket {
    fn send(&self, to: Peer, frame: Bytes) {
        self.sites.send(self.name, to, Some(frame));
    }

    fn connect(&self, to: ReplicaId) {
        self.sites.send(self.name, Peer::Replica(to), None);
    }

    fn disconnect(&self, peer: Peer) {
        self.sites.state.lock().hang_up(self.name, peer);
    }
}
