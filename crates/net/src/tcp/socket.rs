//! Sockets and their options.

use std::{io, net::SocketAddr, os::fd::BorrowedFd, time::Duration};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{SockRef, TcpKeepalive};
use tallyport_protocol::{Network, Replica};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream, lookup_host},
    time::{sleep, timeout},
};

/// Room for every replica of a large network to dial at once.
const BACKLOG: u32 = 4096;

/// How often a client tries afresh, beside a connection that gets no answer. A round trip is on top.
const FRESH_TRY: Duration = Duration::from_millis(150);

/// An idle connection is probed after this long, and then every second until `DEAD_AFTER`.
const PROBE_AFTER: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The same, between shards. Those links are many and mostly idle: at 142 shards, probing each every
/// three seconds would take more packets than the slices do.
const RARE_PROBE_AFTER: Duration = Duration::from_secs(120);

/// A connection closes when the other machine has acknowledged nothing for this long. Otherwise
/// TCP's own backoff would keep it silent for minutes after a partition has healed.
const DEAD_AFTER: Duration = Duration::from_secs(5);

/// Listens on the first of the name's addresses that belongs to this machine.
pub async fn bind(address: &str) -> io::Result<TcpListener> {
    for candidate in lookup_host(address).await? {
        match bind_to(candidate) {
            Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => {}
            result => return result,
        }
    }
    Err(io::ErrorKind::AddrNotAvailable.into())
}

fn bind_to(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A restarted replica must not wait for its old connections to leave TIME_WAIT.
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Connects to a replica's address.
pub async fn dial(entry: &Replica) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(&entry.address).await?;
    tune(&stream).map(|()| stream)
}

/// The same, for a client. TCP repeats its first packet only after a second or two, and a replica whose
/// machine has just come back does not wait so long to hear from its gateways.
pub async fn dial_eagerly(network: &Network, entry: &Replica) -> io::Result<TcpStream> {
    let addresses = Vec::from_iter(lookup_host(&entry.address).await?);
    let period = FRESH_TRY + Duration::from_millis(network.timing().round_trip_ms.into());
    let connect = || TcpStream::connect(&addresses[..]);
    let afresh = async {
        sleep(period).await;
        loop {
            if let Ok(connected) = timeout(period, connect()).await {
                break connected;
            }
        }
    };
    let stream = tokio::select! {
        biased;
        connected = connect() => connected,
        connected = afresh => connected,
    }?;
    tune(&stream).map(|()| stream)
}

/// Makes a connection send at once, and close soon after the other machine falls silent.
pub fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(DEAD_AFTER))?;
    let probes = (DEAD_AFTER - PROBE_AFTER).div_duration_f32(PROBE_INTERVAL) as u32;
    let keepalive = TcpKeepalive::new().with_time(PROBE_AFTER).with_interval(PROBE_INTERVAL);
    socket.set_tcp_keepalive(&keepalive.with_retries(probes))
}

/// Leaves it mostly to a connection's frames to find out that the other machine has fallen silent.
pub fn probe_rarely(socket: BorrowedFd<'_>) -> io::Result<()> {
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(RARE_PROBE_AFTER))
}

/// Lets the process open as many files as it may. The usual 1,024 would not even hold the strangers.
pub fn raise_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
