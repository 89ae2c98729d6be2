//! Accepting connections, and telling replicas and clients from strangers.
//!
//! A connection is a stranger until it has proved a replica's key or presented its grants. Strangers
//! are bounded in number and in time. When there are too many the oldest is evicted, not the newest
//! refused: an honest dialler needs only two round trips, so idle connections cannot keep it out.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use rustix::io::Errno;
use tokio::{
    net::TcpStream,
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout},
};

use super::{
    Endpoint, Port, clients,
    connection::Connection,
    grants::{self, Grantors},
    limits::{MAX_STRANGERS, OPENING_TIMEOUT},
};

/// The pause after a failed accept, which would otherwise fail again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);

/// The strangers that are evicted when the process has run out of files.
const EVICTIONS_FOR_FILES: usize = 32;

type Client = (Box<Connection>, Grantors);

/// A replica's port.
pub struct Listener {
    socket: Port,
    endpoint: Arc<Endpoint>,
    accepted: u64,
    /// The running greetings, in order of arrival.
    strangers: BTreeMap<u64, AbortHandle>,
    greetings: JoinSet<(u64, io::Result<Option<Client>>)>,
    clients: JoinSet<()>,
}

impl Listener {
    pub fn new(socket: Port, endpoint: Arc<Endpoint>) -> Self {
        let (greetings, clients) = (JoinSet::new(), JoinSet::new());
        Self { socket, endpoint, accepted: 0, strangers: BTreeMap::new(), greetings, clients }
    }

    /// Accepts for ever. Dropping the future closes the port and every client's connection.
    pub async fn run(mut self) {
        loop {
            tokio::select! {
                biased;
                Some(_) = self.clients.join_next() => {}
                Some(greeted) = self.greetings.join_next() => if let Ok((number, outcome)) = greeted {
                    self.strangers.remove(&number);
                    self.admit(outcome);
                },
                accepted = self.socket.accept() => match accepted {
                    Ok(stream) => self.meet(stream),
                    Err(error) => self.recover(&error).await,
                },
            }
        }
    }

    fn meet(&mut self, stream: TcpStream) {
        if self.strangers.len() == MAX_STRANGERS {
            self.evict_oldest();
        }
        self.accepted += 1;
        let (number, endpoint) = (self.accepted, self.endpoint.clone());
        let greeting = self.greetings.spawn(async move {
            let outcome = timeout(OPENING_TIMEOUT, greet(&endpoint, stream)).await;
            (number, outcome.unwrap_or_else(|late| Err(late.into())))
        });
        self.strangers.insert(number, greeting);
    }

    fn admit(&mut self, outcome: io::Result<Option<Client>>) {
        match outcome {
            Ok(Some((connection, grantors))) => {
                self.clients.spawn(clients::serve(self.endpoint.clone(), connection, grantors));
            }
            Ok(None) => {}
            Err(error) => {
                tracing::debug!(%error, "turned a stranger away");
                self.endpoint.switchboard.setbacks.refused("stranger_unproved", 1);
            }
        }
    }

    async fn recover(&mut self, error: &io::Error) {
        tracing::debug!(%error, "cannot accept a connection");
        if matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE)) {
            (0..EVICTIONS_FOR_FILES).for_each(|_| self.evict_oldest());
        }
        sleep(ACCEPT_PAUSE).await;
    }

    fn evict_oldest(&mut self) {
        if let Some((_, greeting)) = self.strangers.pop_first() {
            greeting.abort();
            self.endpoint.switchboard.setbacks.dropped("too_many_strangers", 1);
        }
    }
}

/// Finds out who has dialled. Hands a replica to its link, and returns a client.
async fn greet(endpoint: &Endpoint, stream: TcpStream) -> io::Result<Option<Client>> {
    let Some(mut connection) = endpoint.identity.answer(stream).await? else { return Ok(None) };
    let (key, network) = (connection.other, &endpoint.identity.network);
    let shard = endpoint.identity.replica().expect("only replicas listen").shard;
    tokio::select! {
        biased;
        name = endpoint.identity.name_of(&key) => {
            endpoint.replicas.lock().links[&name].offer(connection);
            Ok(None)
        }
        grantors = grants::verify(&mut connection.reader, &endpoint.vetting, network, shard, &key) => {
            Ok(Some((connection, grantors?)))
        }
    }
}
