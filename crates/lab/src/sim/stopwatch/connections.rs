//! What faults do to connections, after Linux's TCP and the dialling of `tallyport_net::tcp`.
//!
//! - A frame that cannot get through is held, with all that follow it, and tried again after a timeout
//!   that doubles. So a connection stays silent for a while after a cut has healed.
//! - A connection is closed by a reset from a machine that no longer knows it, or after [`DEAD_AFTER`]
//!   of silence. Keepalives find that out for one that is idle, unless it is between shards.
//! - A dial takes three round trips. The first between two original processes takes none, as on a
//!   network that has run for a long time.

use std::{collections::BTreeMap, mem, time::Duration};

use bytes::Bytes;
use tallyport_net::{Event, Peer};
use tallyport_protocol::ReplicaId;

use super::{
    costs::LinkClass,
    sightings::Passage,
    sites::{Health, Sites, State},
};

/// TCP's first timeout, beyond the round trip.
const LEAST_TIMEOUT: Duration = Duration::from_millis(200);

/// The time between keepalives, and between a dial's attempts.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

const PROBE_AFTER: Duration = Duration::from_secs(3);
const DEAD_AFTER: Duration = Duration::from_secs(5);
const DIAL_ATTEMPTS: usize = 3;

/// The rest after a failed dial. On real links the first few are shorter.
const REST: Duration = Duration::from_millis(500);

/// Each end of each connection, by its owner and its peer.
#[derive(Default)]
pub struct Connections(BTreeMap<(Peer, Peer), End>);

#[derive(Default)]
struct End {
    phase: Phase,
    /// Rises with each change of phase, which ends whatever was waiting in the last.
    serial: u64,
    /// With the times at which they were handed over.
    held: Vec<(Duration, Bytes)>,
    last_write: Duration,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Closed,
    Dialling,
    Resting,
    Open,
    Stalled,
}

/// What a packet would meet.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reception {
    Welcome,
    Reset,
    Silence,
}

impl Connections {
    fn end(&mut self, owner: Peer, peer: Peer) -> &mut End {
        self.0.entry((owner, peer)).or_default()
    }

    fn is_established(&self, owner: Peer, peer: Peer) -> bool {
        self.0
            .get(&(owner, peer))
            .is_some_and(|it| matches!(it.phase, Phase::Open | Phase::Stalled))
    }

    /// How many there are of each class.
    pub fn count(&self) -> BTreeMap<LinkClass, usize> {
        let mut counts = BTreeMap::new();
        for &(one, other) in self.0.keys().filter(|(a, b)| a > b && self.is_established(*a, *b)) {
            *counts.entry(LinkClass::of(one, other)).or_default() += 1;
        }
        counts
    }

    /// Those that have a connection with this process, as far as they know.
    fn peers_of(&self, process: Peer) -> Vec<Peer> {
        let ends = self.0.keys().filter(|&&(a, b)| b == process && self.is_established(a, b));
        ends.map(|&(owner, _)| owner).collect()
    }
}

impl End {
    /// Returns the frames that were held.
    fn enter(&mut self, phase: Phase) -> Vec<(Duration, Bytes)> {
        (self.phase, self.serial) = (phase, self.serial + 1);
        mem::take(&mut self.held)
    }
}

impl State {
    fn is_reachable(&self, from: Peer, to: Peer) -> bool {
        let [from, to] = [from, to].map(|it| self.wires.plugs[&it].health);
        to != Health::Unpowered && (from == Health::CutOff) == (to == Health::CutOff)
    }

    fn reception(&self, from: Peer, to: Peer) -> Reception {
        match (self.is_reachable(from, to), self.connections.is_established(to, from)) {
            (false, _) => Reception::Silence,
            (true, false) => Reception::Reset,
            (true, true) => Reception::Welcome,
        }
    }

    fn reception_of_dial(&self, from: Peer, to: Peer) -> Reception {
        match self.wires.plugs[&to].health {
            _ if !self.is_reachable(from, to) => Reception::Silence,
            Health::Paused => Reception::Silence,
            Health::Killed => Reception::Reset,
            _ => Reception::Welcome,
        }
    }

    /// Completes a dial. The new connection replaces any that the listener still has.
    fn open(&mut self, dialler: Peer, listener: Peer) {
        if self.connections.is_established(listener, dialler) {
            self.close(listener, dialler);
        }
        if let (Peer::Client(id), Some(rights)) = (dialler, &self.wires.plugs[&dialler].rights) {
            self.wires.tell(dialler, listener, Event::Joined(id, rights.clone()));
        }
        self.flush(dialler, listener);
        self.flush(listener, dialler);
    }

    fn flush(&mut self, from: Peer, to: Peer) {
        for (sent, frame) in self.connections.end(from, to).enter(Phase::Open) {
            self.wires.carry(from, to, sent, frame);
        }
    }

    fn close(&mut self, owner: Peer, peer: Peer) {
        self.connections.end(owner, peer).enter(Phase::Closed);
        self.wires.tell(peer, owner, Event::Left(peer));
    }

    /// Closes a connection, and tells the peer if it can be reached.
    pub fn hang_up(&mut self, owner: Peer, peer: Peer) {
        if self.connections.is_established(owner, peer) {
            if self.reception(owner, peer) == Reception::Welcome {
                self.close(peer, owner);
            }
            self.close(owner, peer);
        }
    }
}

impl Sites {
    /// Sends a frame, or with none only opens the connection.
    pub fn send(&self, from: Peer, to: Peer, frame: Option<Bytes>) {
        let (now, state) = (self.time.now(), &mut *self.state.lock());
        let may_dial = matches!(to, Peer::Replica(_));
        if may_dial
            && !state.connections.0.contains_key(&(from, to))
            && [from, to].iter().all(|it| state.wires.plugs[it].is_original)
            && state.reception_of_dial(from, to) == Reception::Welcome
        {
            state.open(from, to);
        }
        let is_clear = state.reception(from, to) == Reception::Welcome;
        let end = state.connections.end(from, to);
        match end.phase {
            Phase::Open if !is_clear && frame.is_some() => {
                end.enter(Phase::Stalled);
                self.time.spawn(self.attempt(from, to, end).retransmit());
            }
            Phase::Closed if may_dial => {
                end.enter(Phase::Dialling);
                self.time.spawn(self.attempt(from, to, end).dial());
            }
            Phase::Resting if matches!(from, Peer::Client(_)) => {
                state.wires.tell(from, from, Event::Left(to));
            }
            _ => {}
        }
        let Some(frame) = frame else { return };
        let last_write = mem::replace(&mut end.last_write, now);
        state.wires.meter.count_frame(LinkClass::of(from, to), &frame, now - last_write);
        if end.phase == Phase::Open {
            return state.wires.carry(from, to, now, frame);
        }
        state.wires.sightings.note(Passage { from, to, sent: now, arrived: Duration::MAX }, &frame);
        if matches!(end.phase, Phase::Dialling | Phase::Stalled) {
            end.held.push((now, frame));
        }
    }

    /// Notes what a fault has done to a replica, or that the fault is over.
    pub fn set_health(&self, id: ReplicaId, health: Health) {
        let (name, state) = (Peer::Replica(id), &mut *self.state.lock());
        state.wires.plugs.get_mut(&name).expect("it has been started").health = health;
        if matches!(health, Health::Killed | Health::Unpowered) {
            let own = state.connections.0.iter_mut().filter(|((owner, _), _)| *owner == name);
            own.for_each(|(_, end)| _ = end.enter(Phase::Closed));
        }
        for peer in state.connections.peers_of(name) {
            for (from, to) in [(peer, name), (name, peer)] {
                let is_probed = LinkClass::of(from, to) != LinkClass::BetweenShards;
                match state.reception(from, to) {
                    _ if !state.connections.is_established(from, to) => {}
                    Reception::Reset if health == Health::Killed => state.close(from, to),
                    Reception::Silence if is_probed => {
                        let attempt = self.attempt(from, to, state.connections.end(from, to));
                        self.time.spawn(attempt.keep_alive());
                    }
                    _ => {}
                }
            }
        }
    }

    fn attempt(&self, from: Peer, to: Peer, end: &End) -> Attempt {
        Attempt { sites: self.clone(), from, to, serial: end.serial }
    }
}

/// One end's effort to get through, which lasts while that end stays in its phase.
struct Attempt {
    sites: Sites,
    from: Peer,
    to: Peer,
    serial: u64,
}

impl Attempt {
    /// Waits, and then acts if the attempt is still on.
    async fn after<T>(&self, wait: Duration, act: impl FnOnce(&mut State) -> T) -> Option<T> {
        self.sites.time.sleep(wait).await;
        let state = &mut *self.sites.state.lock();
        (state.connections.end(self.from, self.to).serial == self.serial).then(|| act(state))
    }

    fn round_trip(&self) -> Duration {
        2 * self.sites.state.lock().wires.crossing(self.from, self.to)
    }

    async fn retransmit(self) {
        let first = LEAST_TIMEOUT + self.round_trip();
        let waits = (0..).map(|doublings| first * (1 << doublings));
        self.probe([Duration::ZERO].into_iter().chain(waits)).await;
    }

    async fn keep_alive(self) {
        self.probe([PROBE_AFTER].into_iter().chain(std::iter::repeat(PROBE_INTERVAL))).await;
    }

    async fn probe(&self, waits: impl Iterator<Item = Duration>) -> Option<()> {
        let (from, to, mut left) = (self.from, self.to, DEAD_AFTER);
        for wait in waits {
            if wait >= left {
                break;
            }
            left -= wait;
            match self.after(wait, |state| state.reception(from, to)).await? {
                Reception::Silence => {}
                Reception::Welcome => {
                    self.sites.state.lock().flush(from, to);
                    return Some(());
                }
                Reception::Reset => left = self.round_trip() / 2,
            }
        }
        self.after(left, |state| state.close(from, to)).await
    }

    async fn dial(mut self) {
        let (from, to, mut wait) = (self.from, self.to, self.round_trip());
        let reception = |state: &mut State| state.reception_of_dial(from, to);
        for _ in 0..DIAL_ATTEMPTS {
            match self.after(mem::take(&mut wait), reception).await {
                None => return,
                Some(Reception::Silence) => wait = PROBE_INTERVAL,
                Some(Reception::Reset) => break,
                Some(Reception::Welcome) => {
                    if self.after(2 * self.round_trip(), reception).await
                        == Some(Reception::Welcome)
                    {
                        return self.sites.state.lock().open(from, to);
                    }
                }
            }
        }
        let fail = |state: &mut State| {
            state.wires.tell(from, from, Event::Left(to));
            state.connections.end(from, to).enter(Phase::Resting);
        };
        if self.after(wait, fail).await.is_some() {
            self.serial += 1;
            self.after(REST, |state| state.connections.end(from, to).enter(Phase::Closed)).await;
        }
    }
}
