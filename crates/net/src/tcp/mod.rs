//! Links over TCP.
//!
//! A replica listens on one port, for its own shard, other shards and clients alike. A connection
//! is opened like this, and carries frames both ways from then on:
//!
//! ```text
//! dialler                               listener
//!    |<- hello: version and network ------->|   hello.rs; the dialler does not wait for it
//!    |-- its public key, Syn -------------->|   handshake.rs
//!    |<- SynAck ----------------------------|
//!    |-- Ack ------------------------------>|   all that follows is encrypted: records.rs
//!    |-- first grant, other grants -------->|   only from a client: grants.rs, vetting.rs
//!    |<- welcome ---------------------------|   settles simultaneous dials: link.rs
//!    |-- confirmation --------------------->|
//! ```
//!
//! If that fails, the two ends tell each other of amendments, which may have changed their keys: news.rs.
//!
//! Tasks open the connections (link.rs, listener.rs, clients.rs), and one switchboard then carries the frames of all:
//!
//! | File | Is about |
//! |---|---|
//! | `switchboard` | Which link is read or written next. Start here |
//! | `reactor`, `driver` | Who waits for the sockets: a replica's own thread, or a task |
//! | `inbox`, `rate_limit` | Each sender's share of the line of events, and of the time |
//! | `outbox` | Each link's own queue, so that a peer that stops reading delays nobody else |
//! | `wire`, `records` | The bytes |
//!
//! An open link has no timer, and no buffer while it is idle: the kernel's keepalive finds dead machines.
//!
//! Every task ends, and the port closes, once the [`Events`] and all clones of the [`TcpLinks`]
//! have been dropped.

mod cipher;
mod clients;
mod connection;
mod driver;
mod grants;
mod handshake;
mod hello;
mod inbox;
mod jack;
mod limits;
mod link;
mod listener;
mod news;
mod outbox;
mod port;
mod rate_limit;
mod reactor;
mod rebuffs;
mod records;
mod socket;
mod switchboard;
mod vetting;
mod wire;

use std::{
    collections::BTreeMap,
    io, mem,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyport_protocol::{CertifiedBooks, Contacts, Network, PublicKey, ReplicaId, SecretKey};
use tokio::{runtime::Handle, sync::mpsc, task::JoinSet, time::Instant};

pub(crate) use self::jack::Ear;
use self::{
    clients::Clients,
    grants::Grantor,
    handshake::{Identity, Role},
    jack::Allowance,
    link::LinkHandle,
    listener::Listener,
    switchboard::Switchboard,
    vetting::Vetting,
};
pub use self::{
    driver::Coalescer,
    hello::{Incompatible, probe},
    limits::MAX_CLIENTS_PER_GRANTOR,
    news::{Inquiry, Summary},
    port::Port,
    reactor::Reactor,
    rebuffs::Rebuffs,
};
use crate::{ClientId, Credentials, Events, Links, Peer, Rights, Setbacks};

/// Why a replica cannot listen.
#[derive(Debug, thiserror::Error)]
pub enum ListenError {
    /// The key is no replica's.
    #[error("the manifest lists no replica with the key {0}")]
    UnknownKey(PublicKey),
    /// The address is in use, does not resolve, or is not this machine's.
    #[error("cannot listen on {address}: {cause}")]
    Bind {
        /// The replica's address in the manifest.
        address: String,
        /// What the operating system said.
        cause: io::Error,
    },
}

/// Opens the links of the replica that has this key, at its address in the manifest.
pub async fn listen(
    network: Arc<Network>,
    key: SecretKey,
) -> Result<(TcpLinks, Events), ListenError> {
    let public = key.public();
    let entry = network.last_entry_of(&public).ok_or(ListenError::UnknownKey(public))?;
    let switchboard = Switchboard::new();
    let mut tasks = JoinSet::new();
    tasks.spawn(driver::run(switchboard.clone()));
    open_port(&entry.address, network.clone(), key, switchboard, tasks).await
}

/// The same at any address, such as one that a later amendment has given it, and for a reactor on the present thread
/// to drive. The tasks that open connections run on the present runtime, which must have threads of its own.
pub async fn listen_with_reactor(
    address: &str,
    network: Arc<Network>,
    key: SecretKey,
) -> Result<(TcpLinks, Events, Reactor), ListenError> {
    let switchboard = Switchboard::new();
    let reactor = Reactor::new(switchboard.clone())
        .map_err(|cause| ListenError::Bind { address: address.to_owned(), cause })?;
    let (links, events) = open_port(address, network, key, switchboard, JoinSet::new()).await?;
    Ok((links, events, reactor))
}

async fn open_port(
    address: &str,
    network: Arc<Network>,
    key: SecretKey,
    switchboard: Arc<Switchboard>,
    mut tasks: JoinSet<()>,
) -> Result<(TcpLinks, Events), ListenError> {
    let public = key.public();
    let entry = network.last_entry_of(&public).ok_or(ListenError::UnknownKey(public))?;
    let socket = Port::open(address)
        .await
        .map_err(|cause| ListenError::Bind { address: address.to_owned(), cause })?;
    let role = Role::Replica(entry.id);
    let endpoint = Endpoint::new(network, key, role, switchboard, &mut tasks);
    tasks.spawn(Listener::new(socket, endpoint.clone()).run());
    Ok(TcpLinks::new(endpoint, tasks))
}

/// Opens a client's links. It dials a replica when it first has something for it.
///
/// A replica hangs up on credentials that fail [`Credentials::check`], which shows as
/// [`Event::Left`](crate::Event::Left). So does every send to a replica that has just failed to
/// answer, at once: a caller that has run out of replicas must pause before it starts over.
///
/// # Panics
///
/// Outside a tokio runtime.
pub fn client(network: Arc<Network>, credentials: &Credentials) -> (TcpLinks, Events) {
    session(network, grantors(credentials))
}

fn grantors(credentials: &Credentials) -> impl Iterator<Item = (Grantor, &SecretKey)> {
    let auditor = credentials.auditor.iter().map(|key| (Grantor::Auditor, key));
    let cooperatives =
        credentials.cooperatives.iter().map(|(&id, key)| (Grantor::Cooperative(id), key));
    auditor.chain(cooperatives)
}

/// Opens the links of whoever holds a replica's key, as a client without any [`Rights`]. Only that
/// replica's shard takes them, and the replica's own links are undisturbed.
pub fn operator(network: Arc<Network>, replica: ReplicaId, key: &SecretKey) -> (TcpLinks, Events) {
    session(network, [(Grantor::Operator(replica), key)].into_iter())
}

/// Opens the links of the settlement agent.
pub fn agent(network: Arc<Network>, key: &SecretKey) -> (TcpLinks, Events) {
    session(network, [(Grantor::Agent, key)].into_iter())
}

fn session<'a>(
    network: Arc<Network>,
    grantors: impl Iterator<Item = (Grantor, &'a SecretKey)>,
) -> (TcpLinks, Events) {
    let key = SecretKey::generate(&mut rand::rng());
    let role = Role::Client(Arc::new(grants::sign(&network, grantors, &key.public())).into());
    let (switchboard, mut tasks) = (Switchboard::new(), JoinSet::new());
    tasks.spawn(driver::run(switchboard.clone()));
    TcpLinks::new(Endpoint::new(network, key, role, switchboard, &mut tasks), tasks)
}

/// What a client presents when it dials.
#[derive(Clone)]
pub struct Pass {
    identity: Arc<Identity>,
    switchboard: Arc<Switchboard>,
}

impl Pass {
    /// How often a replica has hung up on it. A replica gives no reason, but a key may have been replaced.
    pub fn refusals(&self) -> u64 {
        self.identity.refusals.load(Ordering::Relaxed)
    }

    /// Has these keys vouch for the links that it opens from now on. Links that fewer keys have opened are closed.
    pub fn renew(&self, credentials: &Credentials) {
        if let Identity { network, key, role: Role::Client(grants), .. } = &*self.identity {
            let renewed = Arc::new(grants::sign(network, grantors(credentials), &key.public()));
            if mem::replace(&mut *grants.lock(), renewed.clone()).are_fewer_than(&renewed) {
                let peers = Vec::from_iter(self.switchboard.lock().links.keys().copied());
                peers.into_iter().for_each(|peer| self.switchboard.hang_up(peer));
            }
        }
    }
}

/// One end of many links.
struct Endpoint {
    identity: Arc<Identity>,
    switchboard: Arc<Switchboard>,
    replicas: Mutex<Replicas>,
    runtime: Handle,
    clients: Clients,
    vetting: Vetting,
    follower: Mutex<Option<Follower>>,
}

/// The links to replicas, and their tasks.
#[derive(Default)]
struct Replicas {
    links: BTreeMap<ReplicaId, LinkHandle>,
    tasks: JoinSet<()>,
}

type Follower = Box<dyn FnMut(&Network) + Send>;

impl Endpoint {
    fn new(
        network: Arc<Network>,
        key: SecretKey,
        role: Role,
        switchboard: Arc<Switchboard>,
        tasks: &mut JoinSet<()>,
    ) -> Arc<Self> {
        socket::raise_file_limit();
        let (identity, errands) = Identity::new(network, key, role);
        let identity = Arc::new(identity);
        for errands in errands {
            let (identity, allowance) = (identity.clone(), Allowance::new(&switchboard));
            tasks.spawn(async move { news::run(&identity, errands, &allowance).await });
        }
        let clients = Clients::new(switchboard.setbacks.clone());
        let vetting = Vetting::new(switchboard.setbacks.clone());
        let (runtime, (replicas, follower)) = (Handle::current(), Default::default());
        let endpoint =
            Self { identity, switchboard, replicas, runtime, clients, vetting, follower };
        endpoint.add_links(&endpoint.identity.network);
        Arc::new(endpoint)
    }

    /// Starts an idle link to each of the network's replicas that has none.
    fn add_links(&self, network: &Network) {
        let Self { identity, switchboard, .. } = self;
        let (Replicas { links, tasks }, me) = (&mut *self.replicas.lock(), identity.replica());
        let guests = me.iter().flat_map(|me| me.shard.replicas()).map(ReplicaId::guest);
        let _runtime = self.runtime.enter();
        for name in network.manifest().replicas.iter().map(|it| it.id).chain(guests) {
            if me != Some(name.seat()) {
                links
                    .entry(name)
                    .or_insert_with(|| link::spawn(tasks, identity, name, switchboard));
            }
        }
    }
}

/// An endpoint's tasks. Dropping it ends them, and the events.
struct Running {
    endpoint: Arc<Endpoint>,
    _tasks: JoinSet<()>,
}

impl Drop for Running {
    fn drop(&mut self) {
        let board = &mut *self.endpoint.switchboard.lock();
        self.endpoint.switchboard.flush(board);
        board.has_ended = true;
        board.inbox.wake_reader();
    }
}

/// The sending side of a replica's or a client's links. It drops a frame that is too large for its
/// link, or is addressed to the sender itself or to nobody.
#[derive(Clone)]
pub struct TcpLinks {
    endpoint: Arc<Endpoint>,
    /// Never sent on: the channel closes when the last clone is dropped.
    _in_use: mpsc::Sender<()>,
}

impl TcpLinks {
    fn new(endpoint: Arc<Endpoint>, tasks: JoinSet<()>) -> (Self, Events) {
        let ((in_use, mut unused), switchboard) = (mpsc::channel(1), endpoint.switchboard.clone());
        let running = Running { endpoint: endpoint.clone(), _tasks: tasks };
        tokio::spawn(async move {
            unused.recv().await;
            drop(running);
        });
        let events = Events::of_sockets(Ear { switchboard, _in_use: in_use.clone() });
        (Self { endpoint, _in_use: in_use }, events)
    }

    /// Has `follower` see each network that the links [follow](Links::follow), before they do.
    pub fn on_follow(&self, follower: impl FnMut(&Network) + Send + 'static) {
        *self.endpoint.follower.lock() = Some(Box::new(follower));
    }

    /// What it presents, if it is a client's.
    pub fn pass(&self) -> Pass {
        let Endpoint { identity, switchboard, .. } = &*self.endpoint;
        Pass { identity: identity.clone(), switchboard: switchboard.clone() }
    }

    /// What lets a client's thread sleep through all but these links.
    pub fn coalescer(&self) -> Coalescer {
        Coalescer(self.endpoint.switchboard.clone())
    }
}

impl Links for TcpLinks {
    fn send(&self, to: Peer, frame: Bytes) {
        match to {
            Peer::Replica(_) => self.endpoint.switchboard.lock().send(to, Some(frame)),
            Peer::Client(id) => self.endpoint.clients.send(id, frame),
        }
    }

    fn flush(&self) {
        self.endpoint.switchboard.flush(&mut self.endpoint.switchboard.lock());
    }

    fn arriving(&self, from: ReplicaId) -> usize {
        let board = self.endpoint.switchboard.lock();
        board.links.get(&Peer::Replica(from)).map_or(0, |link| link.arriving())
    }

    fn connect(&self, to: ReplicaId) {
        self.endpoint.switchboard.lock().send(Peer::Replica(to), None);
    }

    fn disconnect(&self, peer: Peer) {
        self.endpoint.switchboard.hang_up(peer);
    }

    fn slow(&self, client: ClientId, by: Duration) {
        self.endpoint.clients.slow(client, by);
    }

    fn coalesce_wakeups(&self, duration: Duration) {
        self.endpoint.switchboard.lock().quiet_until =
            (!duration.is_zero()).then(|| Instant::now() + duration);
    }

    fn follow(&self, contacts: &Contacts) {
        let Endpoint { identity, replicas, clients, follower, .. } = &*self.endpoint;
        follower.lock().iter_mut().for_each(|it| it(contacts.network()));
        identity.network.adopt(contacts.network());
        identity.network.adopt_rekeys(contacts.network());
        clients.unseat_outdated(&identity.network);
        self.endpoint.add_links(contacts.network());
        // In one step, so that no connection is opened under the new names and then closed for the old.
        identity.contacts.send_modify(|known| {
            for (&name, link) in &replicas.lock().links {
                // A link that works is kept when only the address changes, since its replica may move later.
                if known.get(name).map(|it| it.key) != contacts.get(name).map(|it| it.key) {
                    link.jack.hang_up();
                }
            }
            known.clone_from(contacts);
        });
    }

    fn show_fence(&self, proof: CertifiedBooks) {
        *self.endpoint.identity.fence.lock() = Some(proof);
    }

    fn older_clients(&self, wire: u8) -> Rights {
        self.endpoint.clients.older_than(wire)
    }

    fn rebuffs(&self) -> Rebuffs {
        self.endpoint.identity.rebuffs.clone()
    }

    fn setbacks(&self) -> Setbacks {
        self.endpoint.switchboard.setbacks.clone()
    }
}

/// The other end broke the protocol, or may not connect.
fn refused(reason: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}
