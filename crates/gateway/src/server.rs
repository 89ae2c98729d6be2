//! HTTP/1.1, with or without TLS, and the bounds on connections.

use std::{
    convert::Infallible, future::poll_fn, io, net, path::Path, pin::pin, sync::Arc, time::Duration,
};

use axum::Router;
use futures::{FutureExt, future::join};
use hyper::{
    Request,
    body::Incoming,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use prometheus_client::metrics::gauge::Gauge;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::{coop::unconstrained, yield_now},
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

use crate::{
    Error, Tokens,
    places::{Place, Places},
    tokens::bearer,
};

/// How long a handshake may take.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a connection may be without a whole request head.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The longest request head.
const HEAD_BYTES: usize = 32 << 10;

/// The pause after a failure to accept, which usually means that there are no descriptors left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// How many accepted connections may wait for a thread to start on them. More would lengthen the wait
/// of the calls that have been taken.
const UNSTARTED: usize = 32;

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

/// Serves `router` for ever, and counts the open connections in `connections`. One that has shown any
/// of `tokens` is never closed to make room.
///
/// What `backlog` returns is kept for as long as connections wait to be served, in the kernel or here.
pub async fn serve<Backlog: Send + Sync + 'static>(
    listener: TcpListener,
    tls: Option<Tls>,
    router: Router,
    tokens: Tokens,
    connections: Gauge,
    backlog: impl Fn() -> Backlog,
) -> Infallible {
    let (mut places, server) = (Places::new(connections), Arc::new(Server { tls, router, tokens }));
    let (mut waiting, unstarted) = (None, Arc::new(Semaphore::new(UNSTARTED)));
    loop {
        let turn = unstarted.clone().acquire_owned().await.expect("it is never closed");
        let accepted = without_pause(listener.accept(), &mut waiting).await;
        match accepted.and_then(|(stream, _)| stream.into_std()) {
            Ok(stream) => {
                // A wait for a place says nothing of the CPU.
                let free = without_pause(places.free(), &mut waiting).await;
                let waiting = Arc::clone(waiting.get_or_insert_with(|| backlog().into()));
                // A call that came with the connection is read in the thread's next round.
                let starting = async move {
                    drop(turn);
                    yield_now().await;
                    yield_now().await;
                    drop(waiting);
                };
                let attend = |place| join(server.clone().attend(stream, place), starting).map(drop);
                places.seat(free, attend);
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                waiting = None;
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

/// Awaits a step of accepting. If that has to pause, nothing is waiting for this thread.
async fn without_pause<F: Future, T>(step: F, waiting: &mut Option<T>) -> F::Output {
    let mut step = pin!(unconstrained(step));
    poll_fn(|cx| {
        let poll = step.as_mut().poll(cx);
        waiting.take_if(|_| poll.is_pending());
        poll
    })
    .await
}

struct Server {
    tls: Option<Tls>,
    router: Router,
    tokens: Tokens,
}

impl Server {
    async fn attend(self: Arc<Self>, stream: net::TcpStream, place: Place) {
        if let Err(error) = self.open(stream, &place).await {
            tracing::debug!(%error, "a connection ended");
        }
    }

    async fn open(&self, stream: net::TcpStream, place: &Place) -> io::Result<()> {
        // From here on it wakes whichever threads it has been given to.
        let stream = TcpStream::from_std(stream)?;
        stream.set_nodelay(true)?;
        match &self.tls {
            Some(Tls(tls)) => {
                self.converse(timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await??, place).await
            }
            None => self.converse(stream, place).await,
        }
    }

    async fn converse(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        place: &Place,
    ) -> io::Result<()> {
        let router = TowerToHyperService::new(self.router.clone());
        let service = service_fn(|request: Request<Incoming>| {
            let scope = || self.tokens.scope_of(bearer(request.headers())?);
            if !place.is_kept() && scope().is_some() {
                place.keep();
            }
            router.call(request)
        });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(HEAD_BYTES);
        // An answer is short, so copying it into one buffer costs less than a vectored write.
        http.writev(false);
        http.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
    }
}
