//! A replica's client connections.
//!
//! Each takes a seat. Seats are bounded in all and for each grantor, so that no cooperative can take
//! the others'. A client that finds none is turned away, and those already seated are undisturbed.
//!
//! Their queues are bounded together too. To make room, the clients whose frames have waited longest
//! are hung up on. Were new frames dropped instead, those who do not read would silence those who do.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{
    Endpoint,
    connection::Connection,
    grants::{self, Grantor, Grantors},
    limits::{Limits, MAX_CLIENT_BACKLOG_BYTES, MAX_CLIENTS, MAX_CLIENTS_PER_GRANTOR, footprint},
    outbox::Outbox,
};
use crate::{ClientId, Event, Peer};

/// What is kept when room is made. The rest is how much can be sent before the next count.
const KEPT_BACKLOG_BYTES: usize = MAX_CLIENT_BACKLOG_BYTES / 4 * 3;

/// The clients that are seated.
#[derive(Default)]
pub struct Clients(Mutex<Seats>);

#[derive(Default)]
struct Seats {
    next_id: u64,
    outboxes: BTreeMap<ClientId, Arc<Outbox>>,
    taken: BTreeMap<Grantor, usize>,
    /// What the queues held when they were last counted, and all that has been sent since.
    most_backlog_bytes: usize,
}

impl Seats {
    fn make_room(&mut self) {
        let backlogs =
            self.outboxes.values().filter_map(|outbox| Some((outbox.backlog()?, outbox)));
        let mut backlogs = Vec::from_iter(backlogs);
        backlogs.sort_by_key(|(backlog, _)| backlog.since);
        self.most_backlog_bytes = backlogs.iter().map(|(backlog, _)| backlog.bytes).sum();
        for (backlog, outbox) in backlogs {
            if self.most_backlog_bytes <= KEPT_BACKLOG_BYTES {
                return;
            }
            tracing::debug!(bytes = backlog.bytes, "hung up on a client that is slow to read");
            outbox.hang_up();
            self.most_backlog_bytes -= backlog.bytes;
        }
    }
}

impl Clients {
    /// A seated client's queue.
    pub fn outbox(&self, id: ClientId) -> Option<Arc<Outbox>> {
        self.0.lock().outboxes.get(&id).cloned()
    }

    /// Queues a frame, if the client is seated.
    pub fn send(&self, id: ClientId, frame: Bytes) {
        let seats = &mut *self.0.lock();
        let Some(outbox) = seats.outboxes.get(&id) else { return };
        seats.most_backlog_bytes += footprint(&frame);
        outbox.push(frame);
        if seats.most_backlog_bytes > MAX_CLIENT_BACKLOG_BYTES {
            seats.make_room();
        }
    }

    fn seat(&self, grantors: &Grantors) -> Option<(ClientId, Arc<Outbox>)> {
        let mut seats = self.0.lock();
        let is_full = |grantor| seats.taken.get(grantor) == Some(&MAX_CLIENTS_PER_GRANTOR);
        if seats.outboxes.len() == MAX_CLIENTS || grantors.iter().any(is_full) {
            return None;
        }
        for &grantor in grantors {
            *seats.taken.entry(grantor).or_default() += 1;
        }
        let (id, outbox) = (ClientId(seats.next_id), Arc::new(Outbox::new(Limits::TO_CLIENT)));
        seats.next_id += 1;
        seats.outboxes.insert(id, outbox.clone());
        Some((id, outbox))
    }

    fn unseat(&self, id: ClientId, grantors: &Grantors) {
        let mut seats = self.0.lock();
        seats.outboxes.remove(&id);
        for &grantor in grantors {
            seats.taken.entry(grantor).and_modify(|taken| *taken -= 1);
        }
    }
}

/// Serves a client that has proved its rights, from `Joined` to `Left`.
pub async fn serve(endpoint: Arc<Endpoint>, connection: Box<Connection>, grantors: Grantors) {
    let Some((id, outbox)) = endpoint.clients.seat(&grantors) else {
        tracing::debug!("turned a client away: it has too many connections, or all clients have");
        return;
    };
    if let Ok(connection) = connection.welcome().await {
        let (peer, allowance) = (Peer::Client(id), endpoint.inbox.allowance());
        allowance.report(Event::Joined(id, grants::rights(&grantors))).await;
        tokio::select! {
            biased;
            () = outbox.hung_up() => {}
            () = connection.carry(peer, &outbox, &allowance) => {}
        }
        allowance.report(Event::Left(peer)).await;
        // Otherwise a client could earn one allowance after another by reconnecting.
        allowance.drained().await;
    }
    endpoint.clients.unseat(id, &grantors);
}
