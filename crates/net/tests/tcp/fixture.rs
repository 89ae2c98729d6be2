//! A network on loopback, and ways to wait for its events.

use std::{
    mem,
    net::{TcpListener, UdpSocket},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use tallyport_net::{
    ClientId, Credentials, Event, Events, Links, Peer, Rights,
    tcp::{self, TcpLinks},
};
use tallyport_protocol::{
    Amount, CooperativeId, Keyring, Manifest, Network, Opening, REPLICAS, ReplicaId, Rules,
    SecretKey, ShardId,
};
use tokio::time::{sleep, timeout};

/// Two replicas of one shard, and one of another.
pub const A: ReplicaId = ReplicaId { shard: ShardId(0), index: 0 };
pub const B: ReplicaId = ReplicaId { shard: ShardId(0), index: 1 };
pub const FAR: ReplicaId = ReplicaId { shard: ShardId(1), index: 0 };

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Fixture {
    pub network: Arc<Network>,
    pub keys: Keyring,
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_cooperatives(4)
    }

    pub fn with_cooperatives(cooperatives: u32) -> Self {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let (mut manifest, keys) =
            Manifest::generate(2, cooperatives, opening, Rules::new(2, 1), 1, &mut rand::rng());
        for id in [A, B, FAR] {
            manifest.replicas[place(id)].address = free_address();
        }
        Self { network: Arc::new(Network::new(manifest).unwrap()), keys }
    }

    /// The same keys under an edited manifest.
    pub fn edited(&self, edit: impl FnOnce(&mut Manifest)) -> Self {
        let mut manifest = self.network.manifest().clone();
        edit(&mut manifest);
        Self { network: Arc::new(Network::new(manifest).unwrap()), keys: self.keys.clone() }
    }

    /// The same network, as seen by someone who looks for `id` at another address.
    pub fn moved(&self, id: ReplicaId, address: String) -> Self {
        self.edited(|manifest| manifest.replicas[place(id)].address = address)
    }

    pub fn address(&self, id: ReplicaId) -> &str {
        &self.network.replica(id).unwrap().address
    }

    pub fn key(&self, id: ReplicaId) -> SecretKey {
        self.keys.replicas[place(id)].clone()
    }

    pub fn credentials(&self, cooperatives: impl IntoIterator<Item = u32>) -> Credentials {
        let key = |id| (CooperativeId(id), self.keys.cooperatives[id as usize].clone());
        Credentials { cooperatives: cooperatives.into_iter().map(key).collect(), auditor: None }
    }

    pub async fn replica(&self, id: ReplicaId) -> End {
        let (links, events) = tcp::listen(self.network.clone(), self.key(id)).await.unwrap();
        End { links, events }
    }

    pub fn client(&self, credentials: &Credentials) -> End {
        let (links, events) = tcp::client(self.network.clone(), credentials);
        End { links, events }
    }
}

fn place(id: ReplicaId) -> usize {
    id.shard.index() * REPLICAS + usize::from(id.index)
}

/// A port below those of local networks, which no other test is given while this process lives.
/// The claim is a UDP socket on that port.
pub fn free_address() -> String {
    const PORTS: Range<u16> = 6_200..10_200;
    let ports = PORTS.cycle().skip(std::process::id() as usize * 61 % PORTS.len());
    let claim = |address: &String| {
        UdpSocket::bind(address).map(mem::forget).is_ok() && TcpListener::bind(address).is_ok()
    };
    ports.take(PORTS.len()).map(|port| format!("127.0.0.1:{port}")).find(claim).unwrap()
}

/// A frame that says which it is.
pub fn numbered(number: usize, bytes: usize) -> Bytes {
    (0..bytes).map(|offset| (number >> (offset % 4 * 8)) as u8 ^ (offset / 4 % 251) as u8).collect()
}

pub async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, waiting).await.expect("it never came true");
}

/// A replica's or a client's links.
pub struct End {
    pub links: TcpLinks,
    pub events: Events,
}

impl End {
    pub fn send(&self, to: ReplicaId, frame: impl Into<Bytes>) {
        self.links.send(Peer::Replica(to), frame.into());
    }

    pub async fn next(&mut self) -> Event {
        timeout(PATIENCE, self.events.recv()).await.expect("no event came").unwrap()
    }

    pub async fn frame(&mut self) -> (Peer, Bytes) {
        match self.next().await {
            Event::Frame(peer, frame) => (peer, frame),
            other => panic!("expected a frame, not {other:?}"),
        }
    }

    pub async fn frame_from(&mut self, id: ReplicaId) -> Bytes {
        let (peer, frame) = self.frame().await;
        assert_eq!(peer, Peer::Replica(id));
        frame
    }

    pub async fn joined(&mut self) -> (ClientId, Rights) {
        match self.next().await {
            Event::Joined(id, rights) => (id, rights),
            other => panic!("expected a client to join, not {other:?}"),
        }
    }

    pub async fn left(&mut self) -> Peer {
        match self.next().await {
            Event::Left(peer) => peer,
            Event::Frame(peer, _) => panic!("expected a peer to leave, not a frame from {peer:?}"),
            other => panic!("expected a peer to leave, not {other:?}"),
        }
    }

    /// Asserts that nothing has happened, by showing that a new client's events come first.
    pub async fn has_heard_nothing(&mut self, fixture: &Fixture, me: ReplicaId) {
        let witness = fixture.client(&fixture.credentials([3]));
        witness.send(me, "witness");
        assert_eq!(self.joined().await.1, fixture.credentials([3]).rights());
        assert_eq!(self.frame().await.1, "witness");
        drop(witness);
        self.left().await;
    }
}
