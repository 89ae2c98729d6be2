//! HTTP/1.1, with or without TLS, and the bounds on connections.

use std::{convert::Infallible, io, path::Path, sync::Arc, time::Duration};

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use prometheus_client::metrics::gauge::Gauge;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

use crate::Error;

/// One for each request that can be outstanding. Further callers wait to be accepted.
const MAX_CONNECTIONS: usize = 16_384;

/// How long a handshake may take.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a connection may be without a whole request head.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The longest request head.
const HEAD_BYTES: usize = 32 << 10;

/// The pause after a failure to accept, which usually means that there are no descriptors left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A certificate chain and its key.
#[derive(Clone)]
pub struct Tls(TlsAcceptor);

impl Tls {
    /// Reads them from PEM files.
    pub fn read(chain: &Path, key: &Path) -> Result<Self, Error> {
        let certificates = CertificateDer::pem_file_iter(chain).and_then(Iterator::collect);
        let certificates = certificates.map_err(|e| Error::file(chain, io::Error::other(e)))?;
        let secret = PrivateKeyDer::from_pem_file(key);
        let secret = secret.map_err(|e| Error::file(key, io::Error::other(e)))?;
        let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|builder| {
                builder.with_no_client_auth().with_single_cert(certificates, secret)
            });
        let config = config.map_err(|e| Error::file(chain, io::Error::other(e)))?;
        Ok(Self(Arc::new(config).into()))
    }
}

/// Serves `router` for ever, and counts the open connections in `connections`.
pub async fn serve(
    listener: TcpListener,
    tls: Option<Tls>,
    router: Router,
    connections: Gauge,
) -> Infallible {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let place = places.clone().acquire_owned().await.expect("it is never closed");
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_PAUSE).await;
                continue;
            }
        };
        let (tls, router, connections) = (tls.clone(), router.clone(), connections.clone());
        tokio::spawn(async move {
            connections.inc();
            if let Err(error) = attend(stream, tls, router).await {
                tracing::debug!(%error, "a connection ended");
            }
            connections.dec();
            drop(place);
        });
    }
}

async fn attend(stream: TcpStream, tls: Option<Tls>, router: Router) -> io::Result<()> {
    stream.set_nodelay(true)?;
    match tls {
        Some(Tls(tls)) => {
            converse(timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await??, router).await
        }
        None => converse(stream, router).await,
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router) -> io::Result<()> {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(HEAD_BYTES);
    let connection = http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    connection.await.map_err(io::Error::other)
}
