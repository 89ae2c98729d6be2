//! HTTP/1.1 and HTTP/2, with or without TLS, and which thread serves whom.
//!
//! Nobody without the spending token is served on a thread that makes payments. Every connection begins at
//! the *door*, a thread that accepts it, shakes hands and reads the head of its call. The token then decides.
//!
//! | The call has | It is served |
//! |---|---|
//! | No token | At the door, in the strangers' [share](Share) unless it is a health check. Its connection is then closed. |
//! | A read token | On the cooperative's thread for readers, if readers have a [place](crate::places) left. |
//! | The spending token | On the cooperative's own thread, or while that is busy by its [workers](crate::threads). |
//!
//! The door never waits for those threads. So calls do not age unseen in the kernel's queue: if the threads
//! are slow to take a connection, the door itself refuses the call, before its body is parsed.
//!
//! An HTTP/1.1 connection goes wherever its one call does. The calls of an HTTP/2 connection are [`streams`],
//! and each goes by itself. Either way, what a caller leaves unread is [bounded](unsent).

mod ration;
mod streams;
mod tenants;
#[cfg(test)]
mod tests;
mod tls;
pub(crate) mod unsent;

use std::{convert::Infallible, io, net, pin::pin, sync::Arc, time::Duration};

use axum::{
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
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    task::yield_now,
    time::{sleep, timeout},
};

use self::{
    ration::Ration,
    streams::{Step, StreamPlaces, Streams},
    unsent::{Outlet, Watch},
};
pub use self::{
    tenants::{Tenant, Tenants},
    tls::Tls,
};
use crate::{
    Scope,
    api::{Kind, Problem},
    dispatcher::lane::LaneId,
    moving::{Mover, Socket},
    places::{Place, Places},
    share::Share,
    threads::{self, UnderWay},
};

/// How long a handshake may take.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a connection may be without a whole request head, or without having shown a token. A load balancer
/// commonly reuses an idle connection for 60 s, and gives its caller a 502 if the gateway closes that one meanwhile.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);

/// The longest request head.
const HEAD_BYTES: usize = 32 << 10;

/// The pause after a failure to accept, which usually means that there are no descriptors left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// How many connections the door accepts before it attends to those that it has.
const ACCEPTS: u64 = 32;

/// How many of a cooperative's spenders' connections may wait for a thread to start on them. More would lengthen the wait
/// of the calls that have been taken.
const UNSTARTED: usize = 32;

/// How long a further one waits at the door, before its call is refused.
const DOOR_PATIENCE: Duration = Duration::from_millis(500);

/// These cost less than their connections do, and must not wait behind strangers.
const HEALTH_CHECKS: [&str; 2] = ["/healthz", "/readyz"];

/// Serves for ever. Its threads end with the current runtime.
pub async fn serve(listener: TcpListener, tls: Option<Tls>, tenants: Tenants) -> Infallible {
    let door = threads::start("door", &Handle::current()).unwrap_or_else(Handle::current);
    let server = Server::new(tls, tenants, door.clone());
    let listener = listener.into_std().expect("a listener can leave its thread");
    door.spawn(server.accept(listener)).await.expect("the door stays open")
}

struct Server {
    tls: Option<Tls>,
    tenants: Tenants,
    door: Handle,
    strangers: Arc<Share>,
    /// For calls without a token.
    stream_places: StreamPlaces,
}

/// One connection.
struct Visit {
    server: Arc<Server>,
    place: Place,
    /// While it is on a spenders' thread: its number among the cooperative's connections, and that thread's lane.
    station: Mutex<Option<(usize, LaneId)>>,
    mover: Arc<Mover>,
    ration: Ration,
    streams: Streams,
    watch: Watch,
}

impl Server {
    fn new(tls: Option<Tls>, tenants: Tenants, door: Handle) -> Arc<Self> {
        let (strangers, stream_places) = (Share::new().into(), StreamPlaces::new());
        Arc::new(Self { tls, tenants, door, strangers, stream_places })
    }

    async fn answer_stranger(&self, request: Request<Body>) -> Result<Response, Infallible> {
        let is_health_check = is_health_check(&request);
        let call = self.tenants.lobby.call(request);
        if is_health_check { call.await } else { self.strangers.spend_on(call).await }
    }

    async fn accept(self: Arc<Self>, listener: net::TcpListener) -> Infallible {
        let listener = TcpListener::from_std(listener).expect("the door can take a listener");
        let gauges = self.tenants.all.iter().map(|tenant| tenant.metrics.connections.clone());
        let (places, mut arrivals) = (Places::new(gauges.collect()), 0);
        loop {
            match listener.accept().await {
                Ok((stream, _)) => {
                    arrivals += 1;
                    let (closer, closing) = AbortHandle::new_pair();
                    let visit = Visit::new(self.clone(), places.take(arrivals, closer).await);
                    let mover = visit.mover.clone();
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
    fn new(server: Arc<Server>, place: Place) -> Arc<Self> {
        let (station, mover, ration) = Default::default();
        let (streams, watch) = (Streams::new(), Watch::new());
        Arc::new(Self { server, place, station, mover, ration, streams, watch })
    }

    async fn attend(self: Arc<Self>, stream: TcpStream) {
        if let Err(error) = self.open(stream).await {
            tracing::debug!(%error, "a connection ended");
        }
    }

    async fn open(self: &Arc<Self>, stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        {
            _ = socket2::SockRef::from(&stream).set_tcp_notsent_lowat(unsent::KERNEL_BYTES);
        }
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
        let (visit, share) = (self.clone(), self.server.strangers.clone());
        let stream = self.watch.apply_to(stream);
        let stream =
            TokioIo::new(self.ration.apply_to(stream, share, move || visit.place.weigh_down()));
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
        let Some(holder) = self.server.tenants.holder_of(request.headers()) else {
            self.place.expose();
            return self.server.answer_stranger(request.map(Body::new)).boxed().await.map(last);
        };
        self.ration.lift();
        let tenant = &self.server.tenants.all[holder.tenant];
        if self.place.holder() != Some(holder) {
            *self.station.lock() = None;
            if !self.place.seat(holder) {
                self.place.expose();
                return Ok(last(no_place().into_response()));
            }
            if holder.scope == Scope::Read {
                self.mover.move_to(tenant.threads.readers().clone(), ready(()).boxed()).await;
            }
        }
        let under_way = (holder.scope == Scope::Spend).then(|| tenant.threads.begin(1));
        if let Some(under_way) = &under_way {
            if self.station.lock().is_none() {
                if !self.join_spenders(tenant, under_way, request.headers()).boxed().await {
                    return Ok(tenant.refuse_for_cpu().into_response());
                }
            } else if let (lane, true) = self.follow_crowd(tenant, under_way) {
                self.mover.move_to(tenant.threads.of(lane).clone(), ready(()).boxed()).await;
            }
        }
        Ok(tenant.answer(holder.scope, request.map(Body::new), self.outlet()).await)
    }

    fn outlet(&self) -> Outlet {
        Outlet { watch: self.watch.clone(), backlog: None, is_safe: false, place: None }
    }

    /// Notes the lane where a spender's connection belongs now. Returns that, and whether it has to move there.
    fn follow_crowd(&self, tenant: &Tenant, under_way: &UnderWay) -> (LaneId, bool) {
        let mut station = self.station.lock();
        let number = station.map_or_else(|| tenant.threads.next_number(), |(number, _)| number);
        let lane = under_way.lane(number);
        (lane, station.replace((number, lane)) != Some((number, lane)))
    }

    /// Moves to a thread that makes payments, if that can take it soon or the call is spared. Returns whether it did.
    async fn join_spenders(
        &self,
        tenant: &Tenant,
        under_way: &UnderWay,
        headers: &HeaderMap,
    ) -> bool {
        let (lane, _) = self.follow_crowd(tenant, under_way);
        let (thread, waiting) = (tenant.threads.of(lane).clone(), tenant.stand_in_line(lane));
        let turn = tenant.unstarted.clone().acquire_owned();
        let turn = match waiting {
            Ok(_) => timeout(DOOR_PATIENCE, turn).await.ok().and_then(Result::ok),
            Err(_) => None,
        };
        let Some(turn) = turn.or_else(|| tenant.spare(headers)) else {
            *self.station.lock() = None;
            return false;
        };
        // The call's body is read in the thread's next round.
        let arrival = async move {
            drop(turn);
            yield_now().await;
            yield_now().await;
            drop(waiting);
        };
        self.mover.move_to(thread, arrival.boxed()).await;
        true
    }
}

fn is_health_check<B>(request: &Request<B>) -> bool {
    HEALTH_CHECKS.contains(&request.uri().path())
}

fn no_place() -> Problem {
    Kind::Overloaded.because("this token's holders have all the connections that they may")
}

/// Makes an answer the last of its connection.
fn last(mut response: Response) -> Response {
    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    response
}
