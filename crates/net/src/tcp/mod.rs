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
//! Each link has one task and one queue, so a peer that stops reading delays nobody else. All that
//! is queued when the task runs leaves in one write. An open link has no timer, and no buffer while
//! it is idle: the kernel's keepalive finds dead machines.
//!
//! Every task ends, and the port closes, once the [`Events`] and all clones of the [`TcpLinks`]
//! have been dropped.

mod cipher;
mod clients;
mod coalescing;
mod connection;
mod grants;
mod handshake;
mod hello;
mod inbox;
mod limits;
mod link;
mod listener;
mod news;
mod outbox;
mod port;
mod rate_limit;
mod records;
mod socket;
mod vetting;

use std::{collections::BTreeMap, io, mem, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tallyport_protocol::{Contacts, Network, PublicKey, ReplicaId, SecretKey};
use tokio::{sync::mpsc, task::JoinSet};

use self::{
    clients::Clients,
    grants::Grantor,
    handshake::{Identity, Role},
    inbox::{Inbox, Pump},
    link::LinkHandle,
    listener::Listener,
    outbox::Outbox,
    vetting::Vetting,
};
pub use self::{
    coalescing::Coalescer,
    hello::{Incompatible, probe},
    limits::MAX_CLIENTS_PER_GRANTOR,
    news::ask_for_news,
    port::Port,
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
    listen_at(&entry.address, network.clone(), key).await
}

/// The same at an address that a later amendment has given it.
pub async fn listen_at(
    address: &str,
    network: Arc<Network>,
    key: SecretKey,
) -> Result<(TcpLinks, Events), ListenError> {
    let public = key.public();
    let entry = network.last_entry_of(&public).ok_or(ListenError::UnknownKey(public))?;
    let socket = Port::open(address)
        .await
        .map_err(|cause| ListenError::Bind { address: address.to_owned(), cause })?;
    let role = Role::Replica(entry.id);

    let (endpoint, mut tasks, pump, events) = Endpoint::new(network, key, role);
    endpoint.coalescer.want();
    tasks.spawn(Listener::new(socket, endpoint.clone()).run());
    Ok((TcpLinks::new(endpoint, tasks, pump), events))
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

fn session<'a>(
    network: Arc<Network>,
    grantors: impl Iterator<Item = (Grantor, &'a SecretKey)>,
) -> (TcpLinks, Events) {
    let key = SecretKey::generate(&mut rand::rng());
    let role = Role::Client(Arc::new(grants::sign(&network, grantors, &key.public())).into());
    let (endpoint, tasks, pump, events) = Endpoint::new(network, key, role);
    (TcpLinks::new(endpoint, tasks, pump), events)
}

/// What a client presents when it dials.
#[derive(Clone)]
pub struct Pass {
    identity: Arc<Identity>,
    replicas: Arc<Replicas>,
}

impl Pass {
    /// Has these keys vouch for the links that it opens from now on. Links that fewer keys have opened are closed.
    pub fn renew(&self, credentials: &Credentials) {
        if let Identity { network, key, role: Role::Client(grants), .. } = &*self.identity {
            let renewed = Arc::new(grants::sign(network, grantors(credentials), &key.public()));
            if mem::replace(&mut *grants.lock(), renewed.clone()).are_fewer_than(&renewed) {
                self.replicas.read().values().for_each(|it| it.outbox.hang_up());
            }
        }
    }
}

/// One end of many links.
struct Endpoint {
    identity: Arc<Identity>,
    inbox: Inbox,
    replicas: Arc<Replicas>,
    /// The tasks of the links with shards that have been added since the start.
    later_tasks: Mutex<JoinSet<()>>,
    clients: Clients,
    vetting: Vetting,
    coalescer: Coalescer,
    follower: Mutex<Option<Follower>>,
}

type Replicas = RwLock<BTreeMap<ReplicaId, LinkHandle>>;

type Follower = Box<dyn FnMut(&Network) + Send>;

impl Endpoint {
    fn new(
        network: Arc<Network>,
        key: SecretKey,
        role: Role,
    ) -> (Arc<Self>, JoinSet<()>, Pump, Events) {
        socket::raise_file_limit();
        let (identity, errands) = Identity::new(network, key, role);
        let identity = Arc::new(identity);
        let (inbox, pump, events) = inbox::open();
        let (mut tasks, coalescer) = (JoinSet::new(), Coalescer::default());
        for errands in errands {
            let (identity, allowance) = (identity.clone(), inbox.allowance());
            tasks.spawn(async move { news::run(&identity, errands, &allowance).await });
        }
        let me = identity.replica();
        let guests = me.iter().flat_map(|me| me.shard.replicas()).map(ReplicaId::guest);
        let replicas = (identity.network.manifest().replicas.iter().map(|it| it.id).chain(guests))
            .filter(|name| me != Some(name.seat()))
            .map(|name| (name, link::spawn(&mut tasks, &identity, name, &inbox, &coalescer)))
            .collect();
        let (replicas, later_tasks) = (Arc::new(RwLock::new(replicas)), Mutex::default());
        let clients = Clients::new(inbox.setbacks.clone());
        let vetting = Vetting::new(inbox.setbacks.clone());
        let endpoint = Self {
            identity,
            inbox,
            replicas,
            later_tasks,
            clients,
            vetting,
            coalescer,
            follower: None.into(),
        };
        (Arc::new(endpoint), tasks, pump, events)
    }

    /// Makes the links with the shards that this network has added.
    fn add_links(&self, network: &Network) {
        let Self { identity, inbox, coalescer, .. } = self;
        let (mut links, mut tasks) = (self.replicas.write(), self.later_tasks.lock());
        let names = network.manifest().replicas.iter().map(|it| it.id);
        for name in names.filter(|&it| identity.replica() != Some(it)) {
            let spawn = || link::spawn(&mut tasks, identity, name, inbox, coalescer);
            links.entry(name).or_insert_with(spawn);
        }
    }

    fn with_outbox(&self, peer: Peer, act: impl FnOnce(&Outbox)) {
        match peer {
            Peer::Replica(id) => self.replicas.read().get(&id).map(|link| act(&link.outbox)),
            Peer::Client(id) => self.clients.outbox(id).map(|outbox| act(&outbox)),
        };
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
    fn new(endpoint: Arc<Endpoint>, tasks: JoinSet<()>, pump: Pump) -> Self {
        let (in_use, mut unused) = mpsc::channel(1);
        tokio::spawn(async move {
            pump.run().await;
            unused.recv().await;
            drop(tasks);
        });
        Self { endpoint, _in_use: in_use }
    }

    /// Has `follower` see each network that the links [follow](Links::follow), before they do.
    pub fn on_follow(&self, follower: impl FnMut(&Network) + Send + 'static) {
        *self.endpoint.follower.lock() = Some(Box::new(follower));
    }

    /// What it presents, if it is a client's.
    pub fn pass(&self) -> Pass {
        Pass { identity: self.endpoint.identity.clone(), replicas: self.endpoint.replicas.clone() }
    }

    /// What the runtime's thread must wait on for [`Links::coalesce_wakeups`] to have any effect. A client must
    /// ask for it before it dials.
    pub fn coalescer(&self) -> Coalescer {
        self.endpoint.coalescer.want();
        self.endpoint.coalescer.clone()
    }
}

impl Links for TcpLinks {
    fn send(&self, to: Peer, frame: Bytes) {
        match to {
            Peer::Replica(_) => self.endpoint.with_outbox(to, |outbox| outbox.push(frame)),
            Peer::Client(id) => self.endpoint.clients.send(id, frame),
        }
    }

    fn connect(&self, to: ReplicaId) {
        self.endpoint.with_outbox(Peer::Replica(to), Outbox::wake);
    }

    fn disconnect(&self, peer: Peer) {
        self.endpoint.with_outbox(peer, Outbox::hang_up);
    }

    fn slow(&self, client: ClientId, by: Duration) {
        self.endpoint.clients.slow(client, by);
    }

    fn coalesce_wakeups(&self, duration: Duration) {
        self.endpoint.coalescer.set(duration);
    }

    fn follow(&self, contacts: &Contacts) {
        let Endpoint { identity, replicas, clients, follower, .. } = &*self.endpoint;
        follower.lock().iter_mut().for_each(|it| it(contacts.network()));
        identity.network.adopt(contacts.network());
        identity.network.adopt_rekeys(contacts.network());
        clients.unseat_outdated(&identity.network);
        self.endpoint.add_links(contacts.network());
        let before = identity.contacts.send_replace(contacts.clone());
        for (&name, link) in &*replicas.read() {
            // A link that works is kept when only the address changes, since its replica may move later.
            if before.get(name).map(|it| it.key) != contacts.get(name).map(|it| it.key) {
                link.outbox.hang_up();
            }
        }
    }

    fn older_clients(&self, wire: u8) -> Rights {
        self.endpoint.clients.older_than(wire)
    }

    fn setbacks(&self) -> Setbacks {
        self.endpoint.inbox.setbacks.clone()
    }
}

/// The other end broke the protocol, or may not connect.
fn refused(reason: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}
