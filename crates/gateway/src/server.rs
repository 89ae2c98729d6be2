//! HTTP/1.1 and HTTP/2, with or without TLS, and which thread serves whom.
//!
//! Nobody without the spending token is served on a thread that makes payments. Every connection begins at
//! the *door*, a thread that accepts it, shakes hands and reads the head of its call. The token then decides.
//!
//! | The call has | It is served |
//! |---|---|
//! | No token | At the door, in the strangers' [share](Share) unless it is a health check. Its connection is then closed. |
//! | A read token | On the readers' thread, if readers have a [place](crate::places) left. |
//! | The spending token | On the gateway's own thread, or beyond its places by the workers. |
//!
//! The door never waits for those threads. So calls do not age unseen in the kernel's queue: if the threads
//! are slow to take a connection, the door itself refuses the call, before its body is parsed.
//!
//! An HTTP/1.1 connection goes wherever its one call does. The calls of an HTTP/2 connection are [`streams`],
//! and each goes by itself.

mod ration;
mod streams;

use std::{
    convert::Infallible,
    io, net,
    path::Path,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use axum::{
    Router,
    body::Body,
    http::{HeaderMap, HeaderValue, header::CONNECTION},
    response::{IntoResponse, Response},
};
use futures::{
    FutureExt,
    future::{AbortHandle, Abortable, ready},
};
use hyper::{
    Request, Version,
    body::Incoming,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::conn::auto,
    service::TowerToHyperService,
};
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
    task::yield_now,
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

use self::{
    ration::Ration,
    streams::{Step, StreamPlaces, Streams},
};
use crate::{
    Error, Scope, Tokens,
    api::{Kind, Problem},
    dispatcher::Refusal,
    moving::{Mover, Socket},
    places::{Place, Places},
    share::Share,
    tokens::bearer,
    workers::Workers,
};

/// How long a handshake may take.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a connection may be without a whole request head, or without having shown a token.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The longest request head.
const HEAD_BYTES: usize = 32 << 10;

/// The pause after a failure to accept, which usually means that there are no descriptors left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// How many connections the door accepts before it attends to those that it has.
const ACCEPTS: u64 = 32;

/// How many spenders' connections may wait for a thread to start on them. More would lengthen the wait
/// of the calls that have been taken.
const UNSTARTED: usize = 32;

/// How long a further one waits at the door, before its call is refused.
const DOOR_PATIENCE: Duration = Duration::from_millis(500);

/// With more than this, the gateway's own thread would be the limit.
const MAX_WORKERS: usize = 3;

/// These cost less than their connections do, and must not wait behind strangers.
const HEALTH_CHECKS: [&str; 2] = ["/healthz", "/readyz"];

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
        let mut config = config.map_err(|e| Error::file(chain, io::Error::other(e)))?;
        config.alpn_protocols = ["h2", "http/1.1", "http/1.0"].map(Vec::from).into();
        Ok(Self(Arc::new(config).into()))
    }

    /// Offers callers no choice, so they speak HTTP/1.1.
    pub fn without_http2(self) -> Self {
        let mut config = ServerConfig::clone(self.0.config());
        config.alpn_protocols.clear();
        Self(Arc::new(config).into())
    }
}

/// What a server counts.
#[derive(Clone, Default)]
pub struct Counts {
    /// The open connections.
    pub connections: Gauge,
    /// The calls that were refused because no thread took them in time.
    pub refused_for_cpu: Counter,
}

/// Serves `router` for ever, with this thread as its own. Callers are told apart by `tokens`.
///
/// What `backlog` returns is kept for as long as a spender's connection waits for a thread. If it returns
/// nothing, the threads are behind, and the door refuses the call at once. But it never refuses a call for
/// whose headers `spare` has a permit, which is kept for as long.
pub async fn serve<Backlog: Send + 'static>(
    listener: TcpListener,
    tls: Option<Tls>,
    router: Router,
    tokens: Tokens,
    counts: Counts,
    backlog: impl Fn() -> Option<Backlog> + Send + Sync + 'static,
    spare: impl Fn(&HeaderMap) -> Option<OwnedSemaphorePermit> + Send + Sync + 'static,
) -> Infallible {
    let threads = Arc::new(Threads {
        own: Handle::current(),
        door: Workers::new("door", 1),
        readers: Workers::new("readers", 1),
        workers: Workers::new("worker", MAX_WORKERS),
    });
    let server = Arc::new(Server {
        tls,
        router: TowerToHyperService::new(router),
        tokens,
        counts,
        backlog: Box::new(move || Some(Box::new(backlog()?))),
        spare: Box::new(spare),
        threads: Arc::downgrade(&threads),
        unstarted: Arc::new(Semaphore::new(UNSTARTED)),
        strangers: Share::new().into(),
        stream_places: StreamPlaces::new(),
    });
    let listener = listener.into_std().expect("a listener can leave its thread");
    threads.door.handle().spawn(server.accept(listener)).await.expect("the door stays open")
}

struct Threads {
    own: Handle,
    door: Workers,
    readers: Workers,
    workers: Workers,
}

type Waiting = Box<dyn Send>;

type Spare = dyn Fn(&HeaderMap) -> Option<OwnedSemaphorePermit> + Send + Sync;

struct Server {
    tls: Option<Tls>,
    router: TowerToHyperService<Router>,
    tokens: Tokens,
    counts: Counts,
    backlog: Box<dyn Fn() -> Option<Waiting> + Send + Sync>,
    spare: Box<Spare>,
    /// Their tasks own the server, so the server must not own them.
    threads: Weak<Threads>,
    unstarted: Arc<Semaphore>,
    strangers: Arc<Share>,
    stream_places: StreamPlaces,
}

/// One connection.
struct Visit {
    server: Arc<Server>,
    place: Place,
    mover: Arc<Mover>,
    ration: Ration,
    streams: Streams,
}

impl Server {
    fn scope_of<B>(&self, request: &Request<B>) -> Option<Scope> {
        bearer(request.headers()).and_then(|token| self.tokens.scope_of(token))
    }

    async fn answer_stranger(&self, request: Request<Body>) -> Result<Response, Infallible> {
        let is_health_check = is_health_check(&request);
        let call = self.router.call(request);
        if is_health_check { call.await } else { self.strangers.spend_on(call).await }
    }

    async fn accept(self: Arc<Self>, listener: net::TcpListener) -> Infallible {
        let listener = TcpListener::from_std(listener).expect("the door can take a listener");
        let (places, mut arrivals) = (Places::new(self.counts.connections.clone()), 0);
        loop {
            match listener.accept().await {
                Ok((stream, _)) => {
                    arrivals += 1;
                    let (closer, closing) = AbortHandle::new_pair();
                    let (place, mover) =
                        (places.take(arrivals, closer).await, Arc::<Mover>::default());
                    let visit = Arc::new(Visit {
                        server: self.clone(),
                        place,
                        mover: mover.clone(),
                        ration: Ration::default(),
                        streams: Streams::new(),
                    });
                    let conversation = Abortable::new(visit.attend(stream), closing);
                    tokio::spawn(mover.host(conversation.map(drop).boxed()));
                    if arrivals % ACCEPTS == 0 {
                        yield_now().await;
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }
}

impl Visit {
    async fn attend(self: Arc<Self>, stream: TcpStream) {
        if let Err(error) = self.open(stream).await {
            tracing::debug!(%error, "a connection ended");
        }
    }

    async fn open(self: &Arc<Self>, stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let socket = Socket::new(stream, self.mover.clone());
        match &self.server.tls {
            Some(Tls(tls)) => {
                let shaken = timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).boxed();
                self.converse(shaken.await??).boxed().await
            }
            None => self.converse(socket).await,
        }
    }

    async fn converse(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
    ) -> io::Result<()> {
        let visit = self.clone();
        let service = service_fn(move |request: Request<Incoming>| {
            if request.version() == Version::HTTP_2 {
                return visit.take_stream(request);
            }
            let visit = visit.clone();
            async move { visit.answer(request).await.map_err(|never| match never {}) }.boxed()
        });
        let mut http = auto::Builder::new(self.streams.spawner());
        let mut http1 = http.http1();
        http1.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(HEAD_BYTES);
        // An answer is short, so copying it into one buffer costs less than a vectored write.
        http1.writev(false);
        streams::set_limits(&mut http.http2());
        let stream = TokioIo::new(self.ration.apply_to(stream, self.server.strangers.clone()));
        let mut connection = pin!(http.serve_connection(stream, service));
        loop {
            tokio::select! {
                biased;
                ended = &mut connection => return ended.map_err(io::Error::other),
                step = self.next_step() => match step {
                    Step::Move(threads) => self.mover.move_to(threads, ready(()).boxed()).await,
                    Step::WindDown => connection.as_mut().graceful_shutdown(),
                    Step::Close => return Ok(()),
                },
            }
        }
    }

    /// Answers a call of HTTP/1.1.
    async fn answer(&self, request: Request<Incoming>) -> Result<Response, Infallible> {
        let Server { router, counts, .. } = &*self.server;
        let scope = self.server.scope_of(&request);
        if scope.is_some() {
            self.ration.lift();
        }
        match scope {
            None => {
                self.place.expose();
                self.server.answer_stranger(request.map(Body::new)).await.map(last)
            }
            Some(scope) if self.place.is_seated_for(scope) => router.call(request).await,
            Some(Scope::Read) if self.join_readers().await => router.call(request).await,
            Some(Scope::Read) => {
                self.place.expose();
                Ok(last(no_place_for_readers().into_response()))
            }
            Some(Scope::Spend) if self.join_spenders(request.headers()).await => {
                router.call(request).await
            }
            Some(Scope::Spend) => {
                counts.refused_for_cpu.inc();
                Ok(Problem::from(Refusal::Behind).into_response())
            }
        }
    }

    /// Moves to the readers' thread, if there is a place. Returns whether it did.
    async fn join_readers(&self) -> bool {
        let is_seated = self.place.seat_reader();
        if is_seated {
            self.mover.move_to(self.threads(|it| it.readers.handle()), ready(()).boxed()).await;
        }
        is_seated
    }

    /// Moves to a thread that makes payments, if that can take it soon or the call is spared. Returns whether it did.
    async fn join_spenders(&self, headers: &HeaderMap) -> bool {
        self.place.keep();
        let waiting = (self.server.backlog)();
        let turn = self.server.unstarted.clone().acquire_owned();
        let turn = match waiting {
            Some(_) => timeout(DOOR_PATIENCE, turn).await.ok().and_then(Result::ok),
            None => None,
        };
        let Some(turn) = turn.or_else(|| (self.server.spare)(headers)) else { return false };
        // The call's body is read in the thread's next round.
        let arrival = async move {
            drop(turn);
            yield_now().await;
            yield_now().await;
            drop(waiting);
        };
        let is_own = self.place.seat_spender();
        let threads = self.threads(|it| if is_own { it.own.clone() } else { it.workers.handle() });
        self.mover.move_to(threads, arrival.boxed()).await;
        true
    }

    /// The chosen threads, unless the server is stopping.
    fn threads(&self, choose: impl FnOnce(&Threads) -> Handle) -> Handle {
        self.server.threads.upgrade().map_or_else(Handle::current, |threads| choose(&threads))
    }
}

fn is_health_check<B>(request: &Request<B>) -> bool {
    HEALTH_CHECKS.contains(&request.uri().path())
}

fn no_place_for_readers() -> Problem {
    Kind::Overloaded.because("readers have all the connections that they may")
}

/// Makes an answer the last of its connection.
fn last(mut response: Response) -> Response {
    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    response
}
