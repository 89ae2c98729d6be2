//! Sockets and their options.

use std::{io, net::SocketAddr, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{SockRef, TcpKeepalive};
use tallyport_protocol::{Network, Replica};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::names;

/// How long one of a name's addresses has to answer, before the next is tried beside it.
const NEXT_ADDRESS: Duration = Duration::from_millis(100);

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

/// Connects to a replica's address. The caller sets the deadline, which its name's lookup outlives.
pub async fn dial(entry: &Replica) -> io::Result<TcpStream> {
    connect(&names::resolve(&entry.address).await?).await
}

/// Tries each address beside those before it, and takes the first that answers, as in RFC 8305.
async fn connect(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let (mut untried, mut tries) = (addresses.iter(), FuturesUnordered::new());
    loop {
        tries.extend(untried.next().map(TcpStream::connect));
        let patience = if untried.len() == 0 { Duration::MAX } else { NEXT_ADDRESS };
        match timeout(patience, tries.next()).await {
            Ok(Some(Ok(stream))) => return tune(&stream).map(|()| stream),
            Ok(Some(Err(error))) if tries.is_empty() && untried.len() == 0 => return Err(error),
            Ok(None) => return Err(io::ErrorKind::AddrNotAvailable.into()),
            _ => {}
        }
    }
}

/// The same, for a client. TCP repeats its first packet only after a second or two, and a replica whose
/// machine has just come back does not wait so long to hear from its gateways.
pub async fn dial_eagerly(network: &Network, entry: &Replica) -> io::Result<TcpStream> {
    let addresses = names::resolve(&entry.address).await?;
    let period = FRESH_TRY + Duration::from_millis(network.timing().round_trip_ms.into());
    let connect = || connect(&addresses);
    let afresh = async {
        sleep(period).await;
        loop {
            if let Ok(connected) = timeout(period, connect()).await {
                break connected;
            }
        }
    };
    tokio::select! {
        biased;
        connected = connect() => connected,
        connected = afresh => connected,
    }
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
pub fn probe_rarely(stream: &TcpStream) -> io::Result<()> {
    SockRef::from(stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(RARE_PROBE_AFTER))
}

/// Lets the process open as many files as it may. The usual 1,024 would not even hold the strangers.
pub fn raise_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
