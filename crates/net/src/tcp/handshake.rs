//! Proving keys and agreeing on ciphers, with commonware's SAKE.
//!
//! The transcript starts from the dialler's oldest wire and the network id, and ends with both ends' wires. So a link
//! fails if a hello was altered. SAKE's timestamps are always zero, so that a wrong clock cannot stop a link. They
//! would only limit the replay of a `Syn`, which earns nothing: the listener believes a dialler
//! after its `Ack`, which answers a fresh key.

use std::{
    io,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use commonware_codec::{Copying, DecodeExt, Encode, FixedSize};
use commonware_cryptography::{
    handshake::sake::{self, Context, Version},
    transcript::Transcript,
};
use commonware_cryptography_curve25519::signing::{SigningKey, VerifyingKey};
use parking_lot::Mutex;
use tallyport_protocol::{
    CertifiedBooks, Contacts, Domain, LiveNetwork, Network, PublicKey, Replica, ReplicaId,
    SecretKey, Versions,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::{mpsc, watch},
    time::timeout,
};

use super::{
    cipher::Cipher,
    connection::Connection,
    grants::Grants,
    hello::{self, Complaints, Incompatible},
    news::{self, Errand, NOBODY},
    rebuffs::Rebuffs,
    records::{Reader, Writer},
    refused, socket,
};

const LINK: Domain = Domain::new("tallyport link");
const FROM_DIALLER: &[u8] = b"from the dialler";
const FROM_LISTENER: &[u8] = b"from the listener";

/// How many exchanges of news may wait, each way.
const MAX_ERRANDS: usize = 4;

/// How long a peer has to welcome a replica's dial, before it is offered news.
const WELCOME_PATIENCE: Duration = Duration::from_millis(250);

/// How long an old dialler's key may be behind its hello. They are sent together, except that a probe has no key.
const KEY_PATIENCE: Duration = Duration::from_millis(250);

/// Who this end of the links is.
pub struct Identity {
    pub network: LiveNetwork,
    pub contacts: watch::Sender<Contacts>,
    pub key: SecretKey,
    pub role: Role,
    /// What a replica's [summary](news::Summary) shows.
    pub fence: Mutex<Option<CertifiedBooks>>,
    /// How often a replica has hung up on this client's grants.
    pub refusals: AtomicU64,
    pub rebuffs: Rebuffs,
    /// The exchanges of [news] that this end wants, and those that others want of it.
    errands: [mpsc::Sender<Errand>; 2],
    about_replicas: Complaints,
    /// Kept apart, so that strangers cannot drown out the complaints about replicas that we dial.
    about_strangers: Complaints,
}

/// What makes a key worth talking to.
pub enum Role {
    /// The manifest lists it.
    Replica(ReplicaId),
    /// It is a session key, with these grants.
    Client(Mutex<Arc<Grants>>),
}

impl Identity {
    pub fn new(
        network: Arc<Network>,
        key: SecretKey,
        role: Role,
    ) -> (Self, [mpsc::Receiver<Errand>; 2]) {
        let [(ask, asking), (answer, answering)] = [(); 2].map(|()| mpsc::channel(MAX_ERRANDS));
        let (fence, refusals, rebuffs, about_replicas, about_strangers) = Default::default();
        let contacts = watch::Sender::new(match role {
            Role::Replica(me) => Contacts::of_replica(network.clone(), me, &key.public(), 0),
            Role::Client(_) => Contacts::of_client(network.clone()),
        });
        let (network, errands) = (network.into(), [ask, answer]);
        (
            Self {
                network,
                contacts,
                key,
                role,
                fence,
                refusals,
                rebuffs,
                errands,
                about_replicas,
                about_strangers,
            },
            [asking, answering],
        )
    }

    /// This end's name, unless it is a client.
    pub fn replica(&self) -> Option<ReplicaId> {
        match self.role {
            Role::Replica(id) => Some(id),
            Role::Client(_) => None,
        }
    }

    /// Whether this key has this name now.
    pub fn knows_as(&self, key: &PublicKey, name: ReplicaId) -> bool {
        self.contacts.borrow().get(name).is_some_and(|entry| entry.key == *key)
    }

    /// The name of a replica with this key, as soon as it has one. A new replica may dial before the news of it has come.
    pub async fn name_of(&self, key: &PublicKey) -> ReplicaId {
        let mut name = None;
        _ = self
            .contacts
            .subscribe()
            .wait_for(|it| {
                name = it.name_of(key);
                name.is_some()
            })
            .await;
        name.expect("the sender is in use")
    }

    /// Opens a connection, all the way to the confirmation. The caller sets the deadline.
    pub async fn dial(&self, to: ReplicaId) -> io::Result<Box<Connection>> {
        let entry = self.contacts.borrow().get(to).cloned();
        let entry = entry.ok_or_else(|| refused("no such replica"))?;
        let mut stream = match self.replica() {
            Some(_) => socket::dial(&entry).await?,
            None => socket::dial_eagerly(&self.network, &entry).await?,
        };

        let ours = Versions::of_wires();
        let (state, syn) = sake::dial_start(rand::rng(), self.context(&entry.key, ours));
        let hello = hello::ours(&self.network);
        stream.write_all(&[&hello, &self.key.public().0[..], &syn.encode()].concat()).await?;
        let heard = hello::hear(&mut stream, &self.network).await;
        let theirs = heard.inspect_err(|error| self.about_replicas.note(to, error))?;
        let mut doubt = Doubt(self, Some(&entry));
        let (ack, secret) = sake::dial_end(state, read(&mut stream).await?).map_err(refused)?;
        stream.write_all(&ack.encode()).await?;

        let mut connection =
            encrypt(stream, entry.key, secret, [ours, theirs], FROM_LISTENER, FROM_DIALLER);
        if let Role::Client(grants) = &self.role {
            let grants = grants.lock().clone();
            let admitted = async {
                grants.present(&mut connection.writer, &self.network).await?;
                connection.confirm().await
            };
            let turned_away = |_: &_| _ = self.refusals.fetch_add(1, Ordering::Relaxed);
            let admitted = admitted.await;
            self.rebuffs.note(to, admitted.is_ok());
            return admitted.inspect(|_| doubt.1 = None).inspect_err(turned_away);
        }
        let mut confirmed = pin!(connection.confirm());
        // A replica that has not heard of this key waits for news of it, and may be about to vote without us.
        let may_be_unknown = |me: ReplicaId| {
            me.shard == to.shard
                || (me.shard > to.shard && self.network.addition_of(me.shard).is_some())
        };
        if self.replica().is_some_and(may_be_unknown) && self.network.epoch() > 0 {
            match timeout(WELCOME_PATIENCE, &mut confirmed).await {
                Ok(confirmed) => return confirmed.inspect(|_| doubt.1 = None),
                Err(_) => drop(Doubt(self, Some(&entry))),
            }
        }
        confirmed.await.inspect(|_| doubt.1 = None)
    }

    /// Answers a dial, as far as learning the dialler's key, unless it only wants news. The caller sets the deadline.
    pub async fn answer(&self, mut stream: TcpStream) -> io::Result<Option<Box<Connection>>> {
        let theirs = match hello::hear(&mut stream, &self.network).await {
            Err(error) if Incompatible::behind(&error).is_some() => {
                self.about_strangers.note(stream.peer_addr()?.ip(), &error);
                hello::explain(stream, Versions::of_wires(), &self.network).await?;
                return Err(error);
            }
            heard => heard?,
        };
        socket::tune(&stream)?;
        let (served, mut dialler) = (Versions::of_clients_in(self.network.format()), None);
        if theirs.newest < served.oldest {
            // An old replica must hear of the format, in order to stop and say why. So must its supervisor.
            let key = timeout(KEY_PATIENCE, read(&mut stream)).await.ok().and_then(Result::ok);
            let is_no_client =
                |key: &_| *key == NOBODY || self.network.last_entry_of(key).is_some();
            dialler = key.map(PublicKey).filter(is_no_client);
            if dialler.is_none() {
                let error = refused(Incompatible::Outdated(theirs.newest));
                self.about_strangers.note(stream.peer_addr()?.ip(), &error);
                hello::explain(stream, served, &self.network).await?;
                return Err(error);
            }
        }
        stream.write_all(&hello::ours(&self.network)).await?;
        let dialler = match dialler {
            Some(key) => key,
            None => PublicKey(read(&mut stream).await?),
        };
        if dialler == NOBODY {
            if let Some(errand) = news::receive(self, stream, theirs).await? {
                _ = self.errands[1].try_send(errand);
            }
            return Ok(None);
        }
        let syn = read(&mut stream).await?;
        let (state, syn_ack) = sake::listen_start(rand::rng(), self.context(&dialler, theirs), syn)
            .map_err(refused)?;
        stream.write_all(&syn_ack.encode()).await?;
        let secret = sake::listen_end(state, read(&mut stream).await?).map_err(refused)?;
        let wires = [theirs, Versions::of_wires()];
        Ok(Some(encrypt(stream, dialler, secret, wires, FROM_DIALLER, FROM_LISTENER)))
    }

    fn context(&self, other: &PublicKey, diallers: Versions) -> Context<SigningKey, VerifyingKey> {
        let namespace = LINK.hash(&(diallers.oldest, self.network.id()));
        let key = self.key.signing_key().clone();
        Context::new(&namespace.0, 0, 0..1, key, other.verifying_key(), Version::V1)
    }
}

/// Asks a replica for news if a handshake with it fails, or is given up.
struct Doubt<'a>(&'a Identity, Option<&'a Replica>);

impl Drop for Doubt<'_> {
    fn drop(&mut self) {
        self.1.inspect(|&it| _ = self.0.errands[0].try_send(Errand::Ask(it.clone())));
    }
}

async fn read<T: FixedSize + DecodeExt<()>>(stream: &mut TcpStream) -> io::Result<T> {
    let mut bytes = vec![0; T::SIZE];
    stream.read_exact(&mut bytes).await?;
    T::decode(Copying(&bytes[..])).map_err(refused)
}

fn encrypt(
    stream: TcpStream,
    other: PublicKey,
    mut secret: Transcript,
    wires: [Versions; 2],
    incoming: &'static [u8],
    outgoing: &'static [u8],
) -> Box<Connection> {
    secret.commit(wires.map(|it| [it.oldest, it.newest]).as_flattened());
    let cipher = |direction| Cipher::new(secret.noise(direction));
    let (read_half, write_half) = stream.into_split();
    Box::new(Connection {
        other,
        wire: wires[0].newest.min(wires[1].newest),
        reader: Reader { socket: read_half, cipher: cipher(incoming) },
        writer: Writer { socket: write_half, cipher: cipher(outgoing) },
    })
}
