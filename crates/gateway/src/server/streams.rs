//! The calls of an HTTP/2 connection, which may be anybody's at the same time.
//!
//! Each call is a task of its own, on the threads that its token decides, and holds a place among its kind
//! until the last of its answer has been written. So no kind can hold places against another.
//!
//! The connection's frames follow the first of the strongest tokens that it has shown: from the door to that
//! cooperative's thread for readers, and from either to one of its [threads for spenders](crate::threads).

use std::{
    future::{pending, poll_fn},
    mem,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use axum::{
    body::{Body, Bytes, HttpBody},
    response::{IntoResponse, Response},
};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, ready},
};
use hyper::{
    Request,
    body::{Frame, Incoming, SizeHint},
    rt::Executor,
};
use hyper_util::server::conn::auto::Http2Builder;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};

use super::{HEAD_BYTES, IDLE_TIMEOUT, Visit, is_health_check, no_place, unsent::Outlet};
use crate::{
    Scope,
    api::{Kind, Problem, read_up_to},
    places::Holder,
};

/// How many calls one connection may have under way.
const STREAMS: u32 = 1_024;

/// How much of its bodies a connection may send before the gateway has read them. A stranger has its ration.
///
/// `h2` ends a connection whose short unread frames, at up to 256 bytes each, come to half of this. Many
/// callers send a transfer in such a frame, and end its stream with another.
const WINDOW_BYTES: u32 = 2 * 256 * STREAMS;

/// How much of that one call may use.
const STREAM_WINDOW_BYTES: u32 = 65_535;

/// No route takes a reader's body, unless it says nothing.
const READERS_BODY_BYTES: usize = 1 << 10;

/// How much of a refused call's body is read, and for how long.
const DRAINED_BYTES: usize = 64 << 10;
const DRAIN_TIME: Duration = Duration::from_secs(10);

/// How much of an endless answer is made ahead of a slow reader.
const AHEAD_BYTES: usize = 32 << 10;

/// How many calls a connection may make before it has shown a token.
const CALLS_AT_THE_DOOR: usize = 16;

/// After this many it is closed, since each further call waits in memory to be reset.
const ATTEMPTS_AT_THE_DOOR: usize = 128;

/// The places of all of one cooperative's calls, or of those without a token, in the proportions of [those for connections](crate::places).
pub struct StreamPlaces {
    spenders: Arc<Semaphore>,
    readers: Arc<Semaphore>,
    strangers: Arc<Semaphore>,
    /// For answers that are ready at once: refusals and health checks.
    brief: Arc<Semaphore>,
}

impl StreamPlaces {
    pub fn new() -> Self {
        let [spenders, readers, strangers, brief] =
            [16_384, 8_192, 4_096, 16_384].map(Semaphore::new).map(Arc::new);
        Self { spenders, readers, strangers, brief }
    }
}

pub fn set_limits<E>(http: &mut Http2Builder<'_, E>) {
    http.max_concurrent_streams(STREAMS).max_header_list_size(HEAD_BYTES as u32);
    http.initial_connection_window_size(WINDOW_BYTES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES);
    // A caller may give up all of its calls at once.
    http.max_pending_accept_reset_streams(STREAMS as usize).max_send_buf_size(AHEAD_BYTES);
}

/// What a connection is to do next.
pub enum Step {
    Move(Handle),
    /// Tell the caller to make no more calls on it, and finish those that it has.
    WindDown,
    Close,
}

/// One connection's calls.
pub struct Streams {
    /// For a call without a token, when its kind has none left.
    own_place: Arc<Semaphore>,
    spawner: Spawner,
    /// Each call under way has a copy.
    under_way: Arc<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    calls: usize,
    is_winding_down: bool,
    step: Option<Step>,
}

impl Streams {
    pub fn new() -> Self {
        let (spawner, under_way, state) = Default::default();
        Self { own_place: Semaphore::new(1).into(), spawner, under_way, state }
    }

    pub fn spawner(&self) -> Spawner {
        self.spawner.clone()
    }
}

/// Starts a call on the threads that were chosen for it. Hyper hands each call over right after it was taken.
#[derive(Clone, Default)]
pub struct Spawner(Arc<Mutex<Option<Handle>>>);

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for Spawner {
    fn execute(&self, call: F) {
        self.0.lock().take().unwrap_or_else(Handle::current).spawn(call);
    }
}

/// An answer, or the reason with which its stream is reset.
type Answering = BoxFuture<'static, Result<Response, h2::Error>>;

impl Visit {
    /// Gives a call its place and its threads, or refuses it.
    pub(super) fn take_stream(&self, request: Request<Incoming>) -> Answering {
        let holder = self.server.tenants.holder_of(request.headers());
        let is_seated = holder.is_some_and(|holder| self.seat(holder));
        if !self.count_call() {
            return reset();
        }
        let Some(holder) = holder else { return self.take_strangers_stream(request) };
        let request = request.map(|body| Drained(Body::new(body)));
        let tenant = self.server.tenants.all[holder.tenant].clone();
        let places = &tenant.stream_places;
        if !is_seated {
            return self.refuse(places, no_place());
        }
        let kind = if holder.scope == Scope::Read { &places.readers } else { &places.spenders };
        let Some(outlet) = self.take_place(kind) else { return self.refuse(places, too_many()) };
        let under_way = (holder.scope == Scope::Spend).then(|| tenant.threads.begin(1));
        let lane = under_way.as_ref().map(|under_way| {
            if self.place.holder() != Some(holder) {
                return under_way.lane(tenant.threads.next_number());
            }
            let (lane, must_move) = self.follow_crowd(&tenant, under_way);
            if must_move {
                self.move_frames(tenant.threads.of(lane));
            }
            lane
        });
        let thread = lane.map_or_else(|| tenant.threads.readers(), |it| tenant.threads.of(it));
        let waiting = lane
            .map(|lane| tenant.stand_in_line(lane).map_err(|_| tenant.spare(request.headers())));
        if let Some(Err(None)) = waiting {
            return self.refuse(places, tenant.refuse_for_cpu());
        }
        *self.streams.spawner.0.lock() = Some(thread.clone());
        async move {
            drop(waiting);
            let (head, body) = request.into_parts();
            let body = body_for(Some(holder.scope), Body::new(body)).await;
            let response =
                tenant.answer(holder.scope, Request::from_parts(head, body), outlet).await;
            drop(under_way);
            Ok(response)
        }
        .boxed()
    }

    fn take_strangers_stream(&self, request: Request<Incoming>) -> Answering {
        let server = self.server.clone();
        let places = &server.stream_places;
        let kind = if is_health_check(&request) { &places.brief } else { &places.strangers };
        // Anybody can use up the places of calls without a token, and must not stop health checks by that.
        let Some(outlet) =
            self.take_place(kind).or_else(|| self.take_place(&self.streams.own_place))
        else {
            return self.refuse(places, too_many());
        };
        *self.streams.spawner.0.lock() = Some(server.door.clone());
        async move {
            let (head, body) = request.into_parts();
            let request = Request::from_parts(head, body_for(None, Body::new(body)).await);
            let Ok(response) = server.answer_stranger(request).await;
            Ok(outlet.send(response))
        }
        .boxed()
    }

    /// Resolves when the connection has something to do. Poll it after the connection, whose calls decide that.
    pub(super) async fn next_step(&self) -> Step {
        let state = &self.streams.state;
        tokio::select! {
            biased;
            step = poll_fn(|_| state.lock().step.take().map_or(Poll::Pending, Poll::Ready)) => step,
            step = self.outstay() => step,
            step = self.watch.overdue() => step,
        }
    }

    /// Resolves when the connection has been a stranger's, or idle, for too long.
    async fn outstay(&self) -> Step {
        loop {
            let calls = self.streams.state.lock().calls;
            sleep(IDLE_TIMEOUT).await;
            if !self.ration.is_lifted() {
                return Step::Close;
            }
            if self.streams.state.lock().calls == 0 {
                // It is HTTP/1.1, whose idleness hyper watches.
                return pending().await;
            }
            let mut state = self.streams.state.lock();
            if state.calls == calls && Arc::strong_count(&self.streams.under_way) == 1 {
                let was_told = mem::replace(&mut state.is_winding_down, true);
                return if was_told { Step::Close } else { Step::WindDown };
            }
        }
    }

    /// Sees to it that the connection has a seat of this scope, or a better one. Returns whether it has.
    fn seat(&self, holder: Holder) -> bool {
        if self.place.holder().is_some_and(|it| [Scope::Spend, holder.scope].contains(&it.scope)) {
            return true;
        }
        if !self.place.seat(holder) {
            return false;
        }
        self.ration.lift();
        if holder.scope == Scope::Read {
            self.move_frames(self.server.tenants.all[holder.tenant].threads.readers());
        }
        true
    }

    fn move_frames(&self, thread: &Handle) {
        let mut state = self.streams.state.lock();
        if let Some(Step::WindDown) = state.step.replace(Step::Move(thread.clone())) {
            state.is_winding_down = false;
        }
    }

    /// Returns whether the connection may make this call. One that is still a stranger's is wound down.
    fn count_call(&self) -> bool {
        let (mut state, is_strangers) = (self.streams.state.lock(), !self.ration.is_lifted());
        state.calls += 1;
        if is_strangers && !mem::replace(&mut state.is_winding_down, true) {
            state.step = Some(Step::WindDown);
        }
        if is_strangers && state.calls > ATTEMPTS_AT_THE_DOOR {
            state.step = Some(Step::Close);
        }
        !is_strangers || state.calls <= CALLS_AT_THE_DOOR
    }

    fn take_place(&self, places: &Arc<Semaphore>) -> Option<Outlet> {
        let permit = places.clone().try_acquire_owned().ok()?;
        let place = StreamPlace { _shared: Arc::new((permit, self.streams.under_way.clone())) };
        Some(Outlet { place: Some(place), ..self.outlet() })
    }

    fn refuse(&self, places: &StreamPlaces, problem: Problem) -> Answering {
        match self.take_place(&places.brief) {
            Some(outlet) => ready(Ok(outlet.send(problem.into_response()))).boxed(),
            None => reset(),
        }
    }
}

/// Only a spender's body may wait in the window that all calls share. A reader's is read at once if it is
/// short. In place of any other, the routes get one that they refuse.
async fn body_for(scope: Option<Scope>, body: Body) -> Body {
    let unread = Body::from("unread");
    match scope {
        _ if body.is_end_stream() => body,
        Some(Scope::Spend) => body,
        Some(Scope::Read) => {
            read_up_to(READERS_BODY_BYTES, body).boxed().await.map_or(unread, Body::from)
        }
        None => unread,
    }
}

fn too_many() -> Problem {
    Kind::Overloaded.because("too many calls are under way")
}

/// HTTP/2's own way to say that a call was not looked at.
fn reset() -> Answering {
    ready(Err(h2::Reason::REFUSED_STREAM.into())).boxed()
}

/// One call's place, until every copy is dropped.
#[derive(Clone)]
pub struct StreamPlace {
    _shared: Arc<(OwnedSemaphorePermit, Arc<()>)>,
}

/// A token holder's body, whose rest is read even if its call is refused first.
///
/// `h2` never forgives a short frame that comes for a stream which it has reset. After about 1,800 of those it would
/// end the connection, with every call on it.
struct Drained(Body);

impl Drop for Drained {
    fn drop(&mut self) {
        if !self.0.is_end_stream()
            && let Ok(thread) = Handle::try_current()
        {
            let (mut rest, mut bytes) = (mem::take(&mut self.0).into_data_stream(), 0);
            let drain = async move {
                while bytes < DRAINED_BYTES
                    && let Some(Ok(piece)) = rest.next().await
                {
                    bytes += piece.len();
                }
            };
            thread.spawn(async { timeout(DRAIN_TIME, drain).await });
        }
    }
}

impl HttpBody for Drained {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        Pin::new(&mut self.0).poll_frame(cx)
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}
