//! What the commands that serve HTTP have in common: a port, and whether it is encrypted.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::{Context, Result, ensure};
use tallyport_gateway::Tls;
use tokio::net::{TcpListener, TcpSocket};

/// Room for a burst of callers, each of which waits on a connection of its own.
const BACKLOG: u32 = 4_096;

#[derive(clap::Args)]
pub struct Encryption {
    /// Serve HTTPS with this certificate chain
    #[arg(long, value_name = "PEM", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// That certificate's key
    #[arg(long, value_name = "PEM", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Allow HTTP beyond the loopback, because something else encrypts it
    #[arg(long, conflicts_with = "tls_cert")]
    plain_http: bool,
}

impl Encryption {
    /// Reads the certificate, and fails if there is none where one is needed.
    pub fn for_address(self, address: SocketAddr) -> Result<Option<Tls>> {
        let files = self.tls_cert.zip(self.tls_key);
        let tls = files.map(|(chain, key)| Tls::read(&chain, &key)).transpose()?;
        ensure!(
            tls.is_some() || self.plain_http || address.ip().is_loopback(),
            "tokens would cross the network in the clear: give --tls-cert and --tls-key, or --plain-http"
        );
        Ok(tls)
    }
}

pub fn listen(address: SocketAddr) -> Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    (socket.bind(address).and_then(|()| socket.listen(BACKLOG)))
        .with_context(|| format!("cannot listen on {address}"))
}

pub fn url(listener: &TcpListener, tls: Option<&Tls>) -> Result<String> {
    let scheme = if tls.is_some() { "https" } else { "http" };
    Ok(format!("{scheme}://{}", listener.local_addr()?))
}
