//! Listening on every address of a name that belongs to this machine.

use std::{future::poll_fn, io, net::SocketAddr, task::Poll};

use rustix::io::Errno;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::names;

/// Room for every replica of a large network to dial at once.
const BACKLOG: u32 = 4096;

/// One port, on one address or several.
pub struct Port(Vec<TcpListener>);

impl Port {
    /// Listens on `HOST:PORT`.
    pub async fn open(address: &str) -> io::Result<Self> {
        let sockets = bind(&names::resolve(address).await?)?;
        sockets.into_iter().map(|it| it.listen(BACKLOG)).collect::<io::Result<_>>().map(Self)
    }

    /// Checks that [`open`](Self::open) would work. It never listens, so it is in nobody's way.
    pub fn check(address: &str) -> io::Result<()> {
        bind(&names::resolve_blocking(address)?).map(drop)
    }

    /// The next connection. The addresses take turns.
    pub async fn accept(&mut self) -> io::Result<TcpStream> {
        self.0.rotate_left(1);
        let accepted = poll_fn(|cx| {
            self.0.iter().map(|it| it.poll_accept(cx)).find(Poll::is_ready).unwrap_or(Poll::Pending)
        });
        accepted.await.map(|(stream, _)| stream)
    }
}

fn bind(addresses: &[SocketAddr]) -> io::Result<Vec<TcpSocket>> {
    // A link-local address is invalid without an interface, which no name server gives.
    let is_foreign = |error: &io::Error| {
        matches!(
            Errno::from_io_error(error),
            Some(Errno::ADDRNOTAVAIL | Errno::AFNOSUPPORT | Errno::INVAL)
        )
    };
    let own = addresses.iter().map(bind_one).filter(|it| !it.as_ref().is_err_and(is_foreign));
    let sockets = own.collect::<io::Result<Vec<_>>>()?;
    if sockets.is_empty() { Err(Errno::ADDRNOTAVAIL.into()) } else { Ok(sockets) }
}

fn bind_one(address: &SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A restarted replica must not wait for its old connections to leave TIME_WAIT.
    socket.set_reuseaddr(true)?;
    socket.bind(*address).map(|()| socket)
}
