//! The link to one replica: at most one connection, whoever dialled it.
//!
//! **Dialling.** The first frame for an idle link starts a dial, and frames queue behind it. If the
//! dial fails, the queue is dropped, `Left` is reported, and the link rests: it drops what it is
//! given until the pause is over or the other end dials in.
//!
//! **Simultaneous dials.** No frame is sent on a connection until it has been welcomed and confirmed,
//! so until then either end can abandon it without loss. An end never dials and welcomes at once.
//! When a dial comes in during its own, the higher replica abandons its own and welcomes the other,
//! while the lower lets its own finish.
//!
//! **Replacement.** A dial that is confirmed while the link looks open means that the other end has
//! restarted or given up on the old connection, so the new one takes its place.

use std::{io, pin::pin, sync::Arc, time::Duration};

use tallyport_protocol::ReplicaId;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    connection::Connection,
    handshake::Identity,
    jack::{Allowance, Jack},
    limits::{Limits, OPENING_TIMEOUT},
    socket::probe_rarely,
    switchboard::Switchboard,
};
use crate::{Event, Peer};

/// The rest after a failed dial, which doubles with each failure in a row.
const SHORTEST_REST: Duration = Duration::from_millis(50);
const LONGEST_REST: Duration = Duration::from_millis(500);

/// A client's longest. No replica dials a client, and one that starts waits only briefly to hear from it.
const LONGEST_CLIENT_REST: Duration = Duration::from_millis(100);

/// How long the lower replica keeps an incoming dial waiting for its own, which may be stuck.
const PRECEDENCE: Duration = Duration::from_secs(1);

/// Incoming connections that may wait for their welcome.
const MAX_ARRIVALS: usize = 4;

/// How senders and the listener reach a link's task.
pub struct LinkHandle {
    pub jack: Arc<Jack>,
    arrivals: mpsc::Sender<Box<Connection>>,
}

impl LinkHandle {
    /// Hands over a connection on which the other end has proved its key.
    pub fn offer(&self, connection: Box<Connection>) {
        _ = self.arrivals.try_send(connection);
    }
}

/// Starts an idle link.
pub fn spawn(
    tasks: &mut JoinSet<()>,
    identity: &Arc<Identity>,
    peer: ReplicaId,
    switchboard: &Arc<Switchboard>,
) -> LinkHandle {
    let limits = match identity.replica() {
        Some(me) if me.shard == peer.shard => Limits::IN_SHARD,
        Some(_) => Limits::CROSS_SHARD,
        None => Limits::FROM_CLIENT,
    };
    let jack = Jack::new(Peer::Replica(peer), limits, Allowance::new(switchboard));
    if identity.replica().is_some_and(|me| me.shard == peer.shard) {
        switchboard.lock().urgent.push(jack.peer);
    }
    let (offers, arrivals) = mpsc::channel(MAX_ARRIVALS);
    tasks.spawn(Link { identity: identity.clone(), peer, jack: jack.clone() }.run(arrivals));
    LinkHandle { jack, arrivals: offers }
}

struct Link {
    identity: Arc<Identity>,
    peer: ReplicaId,
    jack: Arc<Jack>,
}

type Arrivals = mpsc::Receiver<Box<Connection>>;

impl Link {
    async fn run(self, mut arrivals: Arrivals) {
        loop {
            let mut next = tokio::select! {
                biased;
                () = self.jack.hung_up() => None,
                connection = self.open(&mut arrivals) => Some(connection),
            };
            // One may have waited among the arrivals while its key lost this name.
            while let Some(connection) =
                next.filter(|it| self.identity.knows_as(&it.other, self.peer))
            {
                next = tokio::select! {
                    biased;
                    () = self.jack.hung_up() => None,
                    successor = self.serve(connection, &mut arrivals) => successor,
                };
                self.report_left().await;
            }
        }
    }

    /// Waits for a connection, dialling whenever one is wanted.
    async fn open(&self, arrivals: &mut Arrivals) -> Box<Connection> {
        let mut rest = SHORTEST_REST;
        let longest = self.identity.replica().map_or(LONGEST_CLIENT_REST, |_| LONGEST_REST);
        loop {
            let attempt = tokio::select! {
                biased;
                Some(arrival) = arrivals.recv() => Ok(Opened::Arrived(arrival)),
                // Boxed, or every link would carry a handshake's state for life.
                () = self.jack.wanted() => Box::pin(self.dial(arrivals)).await,
            };
            let arrival = match attempt {
                Ok(Opened::Dialled(connection)) => return connection,
                Ok(Opened::Arrived(arrival)) => Some(arrival),
                Err(error) => {
                    tracing::debug!(peer = %self.peer, %error, "a dial has failed");
                    self.jack.clear();
                    self.report_left().await;
                    let arrival = self.rest(rest, arrivals).await;
                    rest = longest.min(rest * 2);
                    arrival
                }
            };
            if let Some(arrival) = arrival
                && let Ok(connection) = arrival.welcome().await
            {
                return connection;
            }
        }
    }

    async fn dial(&self, arrivals: &mut Arrivals) -> io::Result<Opened> {
        let mut dial = pin!(timeout(OPENING_TIMEOUT, self.identity.dial(self.peer)));
        let arrival = tokio::select! {
            biased;
            dialled = &mut dial => return Ok(Opened::Dialled(dialled??)),
            Some(arrival) = arrivals.recv() => arrival,
        };
        if self.identity.replica() < Some(self.peer)
            && let Ok(Ok(Ok(connection))) = timeout(PRECEDENCE, dial).await
        {
            return Ok(Opened::Dialled(connection));
        }
        Ok(Opened::Arrived(arrival))
    }

    /// Drops frames for a while, or until the other end dials in.
    async fn rest(&self, duration: Duration, arrivals: &mut Arrivals) -> Option<Box<Connection>> {
        let mut over = pin!(sleep(duration));
        loop {
            tokio::select! {
                biased;
                Some(arrival) = arrivals.recv() => return Some(arrival),
                () = &mut over => return None,
                () = self.jack.wanted() => self.jack.clear(),
            }
            // A client has six other replicas to ask, and should not wait to find that it must.
            if self.identity.replica().is_none() {
                self.report_left().await;
            }
        }
    }

    /// Carries frames until the connection fails or is replaced. Returns its replacement.
    async fn serve(
        &self,
        connection: Box<Connection>,
        arrivals: &mut Arrivals,
    ) -> Option<Box<Connection>> {
        if self.identity.replica().is_some_and(|me| me.shard != self.peer.shard) {
            // Failing that, it is only probed too often.
            _ = probe_rarely(connection.reader.socket.as_ref());
        }
        let mut closed = pin!(self.jack.carry(connection));
        loop {
            let mut welcome = tokio::select! {
                biased;
                Some(arrival) = arrivals.recv() => Box::pin(arrival.welcome()),
                () = &mut closed => return None,
            };
            tokio::select! {
                biased;
                welcomed = &mut welcome => if welcomed.is_ok() {
                    return welcomed.ok();
                },
                () = &mut closed => return welcome.await.ok(),
            }
        }
    }

    async fn report_left(&self) {
        self.jack.allowance.report(Event::Left(self.jack.peer)).await;
    }
}

enum Opened {
    /// Our own dial, confirmed.
    Dialled(Box<Connection>),
    /// The other end's, yet to be welcomed.
    Arrived(Box<Connection>),
}
