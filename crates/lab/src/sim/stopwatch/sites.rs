//! A network of sites that are all equally far apart, on which nothing is lost.
//!
//! A shard's replicas are dealt round the sites, and so are its cooperatives. There are only two
//! distances, so two queues in order of sending are also in order of arrival.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyport_net::{ClientId, Event, Events, Links, Peer, Rights};
use tallyport_protocol::{Network, REPLICAS, ReplicaId};
use tokio::sync::mpsc;

use super::{
    Geography,
    sightings::{Passage, Sightings},
};
use crate::sim::time::Time;

/// How long a frame takes within a site.
const NEAR: Duration = Duration::from_micros(100);

/// How many events may wait for a process.
const QUEUE: usize = 1 << 20;

#[derive(Clone)]
pub struct Sites(Arc<Shared>);

struct Shared {
    time: Time,
    count: usize,
    shards: usize,
    near: Lane,
    far: Lane,
    state: Mutex<State>,
}

struct State {
    /// Each process's site, and its events.
    plugs: BTreeMap<Peer, (usize, mpsc::Sender<Event>)>,
    /// The clients and replicas that have been introduced.
    sessions: BTreeSet<(Peer, Peer)>,
    sightings: Sightings,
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

impl Sites {
    pub fn start(time: &Time, geography: Geography, network: Arc<Network>) -> Self {
        let crossing = Duration::from_millis(geography.round_trip_ms.into()) / 2;
        let (plugs, sessions) = Default::default();
        Self(Arc::new(Shared {
            time: time.clone(),
            count: geography.sites.into(),
            shards: network.shards().len(),
            near: Lane::start(time, NEAR),
            far: Lane::start(time, crossing.max(NEAR)),
            state: Mutex::new(State { plugs, sessions, sightings: Sightings::new(network) }),
        }))
    }

    pub fn plug_replica(&self, id: ReplicaId) -> (Socket, Events) {
        self.plug(Peer::Replica(id), id.shard.index() * REPLICAS + usize::from(id.index), None)
    }

    pub fn plug_client(&self, cooperative: u32, rights: Rights) -> (Socket, Events) {
        let (number, shards) = (cooperative as usize, self.0.shards);
        let name = Peer::Client(ClientId(cooperative.into()));
        self.plug(name, number / shards + number % shards, Some(rights))
    }

    /// Takes out all that has been seen.
    pub fn take_sightings(&self) -> Sightings {
        self.0.state.lock().sightings.take()
    }

    fn plug(&self, name: Peer, place: usize, rights: Option<Rights>) -> (Socket, Events) {
        let (events, received) = mpsc::channel(QUEUE);
        self.0.state.lock().plugs.insert(name, (place % self.0.count, events));
        (Socket { sites: self.clone(), name, rights }, received)
    }
}

/// One process's end of the network.
#[derive(Clone)]
pub struct Socket {
    sites: Sites,
    name: Peer,
    /// A client's.
    rights: Option<Rights>,
}

impl Links for Socket {
    fn send(&self, to: Peer, frame: Bytes) {
        let Shared { time, near, far, state, .. } = &*self.sites.0;
        let State { plugs, sessions, sightings } = &mut *state.lock();
        let (from, (site, events)) = (self.name, &plugs[&to]);
        let lane = if plugs[&from].0 == *site { near } else { far };
        let (sent, arrived) = (time.now(), time.now() + lane.delay);
        sightings.note(Passage { from, to, sent, arrived }, &frame);
        if let (Peer::Client(id), Some(rights)) = (from, &self.rights)
            && sessions.insert((from, to))
        {
            _ = lane.flights.send((arrived, events.clone(), Event::Joined(id, rights.clone())));
        }
        _ = lane.flights.send((arrived, events.clone(), Event::Frame(from, frame)));
    }

    /// There is no handshake to get ahead of.
    fn connect(&self, _: ReplicaId) {}

    /// Only a faulty peer is ever dropped, and there is none.
    fn disconnect(&self, _: Peer) {}
}
