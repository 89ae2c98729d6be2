//! The first bytes each way: which wires an end speaks, and on which network. Two ends talk if they have a wire in common.
//! A client must also speak one that [suits the format](Versions::of_clients_in) in force.
//!
//! The magic, the oldest wire and the network id never move, so that any two versions can tell each other why they will
//! not talk. From wire 7 on, the newest wire follows. None of it is signed, but the handshake covers it all again.

use std::{
    io,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tallyport_protocol::{Digest, Network, ReplicaId, Versions};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use super::{limits::OPENING_TIMEOUT, refused, socket};

const MAGIC: [u8; 4] = *b"TLYP";

/// The first wire whose hello has a range.
const FIRST_WITH_RANGE: u8 = 7;

/// The magic, the oldest wire and the network id.
const HELLO_BYTES: usize = MAGIC.len() + 1 + size_of::<Digest>();

/// How much more is read from a dialler that has been refused.
const PARTING_BYTES: u64 = 4_096;

/// Dials fail twice a second for each peer, and anyone can dial, so the log hears of few of them.
const COMPLAINT_GAP: Duration = Duration::from_secs(60);

/// Why the other end, which is Tallyport too, cannot be talked to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Incompatible {
    /// This is the nearest to ours of the wires that it speaks.
    #[error("it speaks version {0} of the wire format, and this program version {ours}", ours = Versions::of_wires())]
    Version(u8),
    /// It is a client, and this is its newest wire.
    #[error("it is a client of wire {0}, which is too old for the format in force: upgrade it")]
    Outdated(u8),
    /// Its manifest has this id.
    #[error("it belongs to another network, {0}")]
    Network(Digest),
}

impl Incompatible {
    /// The incompatibility behind an error, if that is what it is.
    pub fn behind(error: &io::Error) -> Option<Self> {
        error.get_ref()?.downcast_ref().copied()
    }
}

/// Exchanges hellos with a replica, which needs no key, and returns the round trip.
pub async fn probe(network: &Network, replica: ReplicaId) -> io::Result<Duration> {
    let entry = network.replica(replica).ok_or_else(|| refused("no such replica"))?;
    // There is no second dial, so a slow name must not use up the time of this one.
    crate::names::resolve(&entry.address).await?;
    let exchange = async {
        let mut stream = socket::dial(entry).await?;
        let began = Instant::now();
        stream.write_all(&ours(network)).await?;
        hear(&mut stream, network).await.map(|_| began.elapsed())
    };
    timeout(OPENING_TIMEOUT, exchange).await?
}

/// This end's hello.
pub fn ours(network: &Network) -> Vec<u8> {
    offering(Versions::of_wires(), network)
}

fn offering(Versions { oldest, newest }: Versions, network: &Network) -> Vec<u8> {
    [&MAGIC[..], &[oldest], &network.id().0, &[newest]].concat()
}

/// Reads the other end's hello, and returns its wires unless it is incompatible.
pub async fn hear(stream: &mut TcpStream, network: &Network) -> io::Result<Versions> {
    let ours = Versions::of_wires();
    let mut hello = [0; HELLO_BYTES];
    stream.read_exact(&mut hello).await?;
    let [a, b, c, d, oldest, id @ ..] = hello;
    if [a, b, c, d] != MAGIC {
        Err(refused("it is not Tallyport"))
    } else if !(FIRST_WITH_RANGE..=ours.newest).contains(&oldest) {
        Err(refused(Incompatible::Version(oldest)))
    } else if id != network.id().0 {
        Err(refused(Incompatible::Network(Digest(id))))
    } else {
        match stream.read_u8().await? {
            newest if newest < ours.oldest.max(oldest) => {
                Err(refused(Incompatible::Version(newest)))
            }
            newest => Ok(Versions { oldest, newest }),
        }
    }
}

/// Tells a dialler that has been refused in which wires we would talk to it. The caller sets the deadline.
pub async fn explain(mut stream: TcpStream, wires: Versions, network: &Network) -> io::Result<()> {
    stream.write_all(&offering(wires, network)).await?;
    stream.shutdown().await?;
    // Closing with bytes unread would reset the connection, and the hello might never be read.
    tokio::io::copy(&mut stream.take(PARTING_BYTES), &mut tokio::io::sink()).await.map(drop)
}

/// When an incompatible peer was last logged.
#[derive(Default)]
pub struct Complaints(Mutex<Option<Instant>>);

impl Complaints {
    /// Logs an error if it is an incompatibility, unless one was logged lately.
    pub fn note(&self, peer: impl std::fmt::Display, error: &io::Error) {
        let Some(reason) = Incompatible::behind(error) else { return };
        let mut last = self.0.lock();
        if last.is_none_or(|last| last.elapsed() >= COMPLAINT_GAP) {
            *last = Some(Instant::now());
            tracing::warn!(%peer, %reason, "refusing an incompatible peer");
        }
    }
}
