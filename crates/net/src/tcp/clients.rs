//! A replica's client connections.
//!
//! Each takes a seat. Seats are bounded in all and for each grantor, so that no cooperative can take
//! the others'. Each client has a *sponsor*, its last grantor. When all seats are taken, the sponsor
//! with the most gives its newest up to a client whose sponsor has at least two fewer. So every
//! sponsor is sure of an equal share, whatever the others do. Any other client is turned away.
//!
//! More seats must not mean more weight. So all of a sponsor's clients share one allowance of unread
//! bytes.
//!
//! Their queues are bounded together too. To make room, clients are hung up on: first those whose
//! sponsor has more than its share waiting, then those whose frames have waited longest. Were new
//! frames dropped instead, those who do not read would silence those who do.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyport_protocol::{Network, Versions};

use super::{
    Endpoint,
    connection::Connection,
    grants::{self, Grantor, Grantors},
    jack::{Allowance, Jack},
    limits::{Limits, MAX_CLIENT_BACKLOG_BYTES, MAX_CLIENTS, MAX_CLIENTS_PER_GRANTOR, footprint},
};
use crate::{ClientId, Event, Peer, Rights, Setbacks};

/// What is kept when room is made. The rest is how much can be sent before the next count.
const KEPT_BACKLOG_BYTES: usize = MAX_CLIENT_BACKLOG_BYTES / 4 * 3;

/// One sponsor's share of that.
const SPONSOR_BACKLOG_BYTES: usize = KEPT_BACKLOG_BYTES / 3;

/// The clients that are seated.
pub struct Clients(Mutex<Seats>);

#[derive(Default)]
struct Seats {
    next_id: u64,
    /// Each with its client's sponsor.
    jacks: BTreeMap<ClientId, (Grantor, Arc<Jack>)>,
    /// Each with its link's wire.
    grantors: BTreeMap<ClientId, (Grantors, u8)>,
    taken: BTreeMap<Grantor, usize>,
    /// They outlive their clients, who could otherwise earn one after another by reconnecting.
    allowances: BTreeMap<Grantor, Allowance>,
    /// What the queues held when they were last counted, and all that has been sent since.
    most_backlog_bytes: usize,
    setbacks: Setbacks,
}

impl Seats {
    /// Takes a seat from the sponsor that has the most, if it is fairer that `sponsor` have it.
    fn evict_for(&mut self, sponsor: Grantor) -> Option<()> {
        let mut held = BTreeMap::<Grantor, (usize, ClientId)>::new();
        for (&id, (holder, _)) in &self.jacks {
            let (count, newest) = held.entry(*holder).or_insert((0, id));
            (*count, *newest) = (*count + 1, id);
        }
        let own = held.get(&sponsor).map_or(0, |&(count, _)| count);
        let (_, newest) = held.into_values().max().filter(|&(most, _)| most > own + 1)?;
        tracing::debug!("hung up on a client whose sponsor has the most seats");
        self.setbacks.dropped("client_unseated", 1);
        self.jacks.remove(&newest).map(|(_, jack)| jack.hang_up())
    }

    fn make_room(&mut self) {
        let (mut backlogs, mut shares) = (Vec::new(), BTreeMap::<Grantor, usize>::new());
        for (sponsor, jack) in self.jacks.values() {
            let Some(backlog) = jack.backlog() else { continue };
            *shares.entry(*sponsor).or_default() += backlog.bytes;
            backlogs.push((sponsor, backlog, jack));
        }
        let is_modest = |sponsor| shares[sponsor] <= SPONSOR_BACKLOG_BYTES;
        backlogs.sort_by_key(|&(sponsor, backlog, _)| (is_modest(sponsor), backlog.since));
        self.most_backlog_bytes = shares.values().sum();
        for (_, backlog, jack) in backlogs {
            if self.most_backlog_bytes <= KEPT_BACKLOG_BYTES {
                return;
            }
            tracing::debug!(bytes = backlog.bytes, "hung up on a client that is slow to read");
            self.setbacks.dropped("client_slow_to_read", 1);
            jack.hang_up();
            self.most_backlog_bytes -= backlog.bytes;
        }
    }
}

impl Clients {
    pub fn new(setbacks: Setbacks) -> Self {
        Self(Mutex::new(Seats { setbacks, ..Seats::default() }))
    }

    /// Queues a frame, if the client is seated.
    pub fn send(&self, id: ClientId, frame: Bytes) {
        let seats = &mut *self.0.lock();
        let Some((_, jack)) = seats.jacks.get(&id) else {
            return seats.setbacks.dropped("link_down", 1);
        };
        seats.most_backlog_bytes += footprint(&frame);
        jack.send(frame);
        if seats.most_backlog_bytes > MAX_CLIENT_BACKLOG_BYTES {
            seats.make_room();
        }
    }

    /// Charges a client's sponsor.
    pub fn slow(&self, id: ClientId, by: Duration) {
        let seats = self.0.lock();
        if let Some((sponsor, _)) = seats.jacks.get(&id) {
            seats.allowances[sponsor].slow(by);
        }
    }

    /// See [`Links::older_clients`](crate::Links::older_clients).
    pub fn older_than(&self, wire: u8) -> Rights {
        let seats = self.0.lock();
        let older = seats.grantors.values().filter(|(_, its)| *its < wire);
        grants::rights(&older.flat_map(|(grantors, _)| grantors.clone()).collect())
    }

    /// Hangs up on each client that a replaced key has vouched for, or that is too old for the format.
    pub fn unseat_outdated(&self, network: &Network) {
        let seats = self.0.lock();
        for (id, (_, jack)) in &seats.jacks {
            let (grantors, wire) = &seats.grantors[id];
            if is_outdated(grantors, *wire, network) {
                jack.hang_up();
            }
        }
    }

    fn seat(
        &self,
        grantors: &Grantors,
        wire: u8,
        Endpoint { identity, switchboard, .. }: &Endpoint,
    ) -> Option<(ClientId, Arc<Jack>)> {
        let (mut seats, &sponsor) = (self.0.lock(), grantors.keys().next_back()?);
        let is_full = |grantor| seats.taken.get(grantor) == Some(&MAX_CLIENTS_PER_GRANTOR);
        // A key or the format may have changed while its grant was being checked.
        if grantors.keys().any(is_full) || is_outdated(grantors, wire, &identity.network) {
            return None;
        }
        if seats.jacks.len() == MAX_CLIENTS {
            seats.evict_for(sponsor)?;
        }
        for &grantor in grantors.keys() {
            *seats.taken.entry(grantor).or_default() += 1;
        }
        let id = ClientId(seats.next_id);
        seats.next_id += 1;
        let allowance =
            seats.allowances.entry(sponsor).or_insert_with(|| Allowance::new(switchboard));
        let jack = Jack::new(Peer::Client(id), Limits::TO_CLIENT, allowance.clone());
        seats.jacks.insert(id, (sponsor, jack.clone()));
        seats.grantors.insert(id, (grantors.clone(), wire));
        Some((id, jack))
    }

    fn unseat(&self, id: ClientId, grantors: &Grantors) {
        let mut seats = self.0.lock();
        seats.jacks.remove(&id);
        seats.grantors.remove(&id);
        for &grantor in grantors.keys() {
            seats.taken.entry(grantor).and_modify(|taken| *taken -= 1);
        }
    }
}

fn is_outdated(grantors: &Grantors, wire: u8, network: &Network) -> bool {
    wire < Versions::of_clients_in(network.format()).oldest
        || grantors.iter().any(|(grantor, key)| grantor.listed_key(network) != Some(key))
}

/// Serves a client that has proved its rights, from `Joined` to `Left`.
pub async fn serve(endpoint: Arc<Endpoint>, connection: Box<Connection>, grantors: Grantors) {
    let Some((id, jack)) = endpoint.clients.seat(&grantors, connection.wire, &endpoint) else {
        tracing::debug!("turned a client away: it has its share of the connections");
        // Its grant may have brought the news that those connections are a thief's.
        endpoint.clients.unseat_outdated(&endpoint.identity.network);
        return endpoint.switchboard.setbacks.refused("client_without_seat", 1);
    };
    if let Ok(connection) = connection.welcome().await {
        jack.allowance.report(Event::Joined(id, grants::rights(&grantors))).await;
        tokio::select! {
            biased;
            () = jack.hung_up() => {}
            () = jack.carry(connection) => {}
        }
        jack.allowance.report(Event::Left(jack.peer)).await;
    }
    endpoint.clients.unseat(id, &grantors);
}
