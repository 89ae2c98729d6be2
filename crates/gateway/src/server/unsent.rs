//! Answers that have been made and not yet written. They have a bound in bytes, and one in time.
//!
//! - **Bytes.** Each counts in the [`Backlog`] of its token's holders. A long answer to a `GET` that does not fit
//!   becomes a 429. Any other may report a payment, and is never replaced. If those fill twice the room, no call is taken.
//! - **Entries** count from before they are read. A feed that finds little room takes only a few, and a file waits for its turn.
//! - **Time.** An answer is handed over in slices. A connection whose [`Watch`] sees one wait for a minute is ended.
//!
//! Calls without a token have short answers and few places, and so need only the second.

use std::{
    collections::VecDeque,
    io, mem,
    pin::Pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{
    body::{Body, Bytes, HttpBody},
    response::{IntoResponse, Response},
};
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, sleep, sleep_until},
};

use super::streams::{Step, StreamPlace};
use crate::api::{Kind, Problem};

/// The room of one cooperative's readers, and that of its spenders.
const BACKLOG_BYTES: usize = 128 << 20;

/// An answer of one slice is short, and the bounds on calls bound all of those.
const SLICE_BYTES: usize = 16 << 10;

/// What an entry takes while it is read and made into an event or a line.
const ENTRY_BYTES: usize = 2 << 10;

/// How often the first of those that wait for room looks again.
const ROOM_PAUSE: Duration = Duration::from_millis(5);

/// How much the kernel holds unsent. It would take megabytes, and hide a slow caller's progress until a third was read.
#[cfg(target_os = "linux")]
pub const KERNEL_BYTES: u32 = 64 << 10;

/// The unit in which the wait for a caller to read its answer is measured.
const TICK: Duration = Duration::from_secs(15);

/// After a slice has waited for this many whole ticks, its connection takes no further call.
const WIND_DOWN_TICKS: usize = 4;

/// After this many it is closed. By then its other calls have had their usual wait twice over.
const CLOSE_TICKS: usize = 6;

/// How many bytes wait for the holders of one token.
#[derive(Clone, Default)]
pub struct Backlog(Arc<Tally>);

#[derive(Default)]
struct Tally {
    bytes: AtomicUsize,
    /// Whoever holds this is the next to get room.
    queue: tokio::sync::Mutex<()>,
}

/// Some of those, until it is dropped.
pub struct Charge(Backlog, usize);

impl Backlog {
    /// Fails if no call may be taken.
    pub fn check(&self) -> Result<(), Problem> {
        if self.0.bytes.load(Relaxed) > 2 * BACKLOG_BYTES { Err(no_room()) } else { Ok(()) }
    }

    /// Room for as many entries as are `wanted`, while half of all the room is free, and otherwise for a few.
    pub fn take_entries(&self, wanted: u64) -> (u64, Arc<Charge>) {
        let few = wanted.min((SLICE_BYTES / ENTRY_BYTES) as u64);
        let take = |count| {
            Some((count, self.charge(count as usize * ENTRY_BYTES, BACKLOG_BYTES / 2).ok()?))
        };
        take(wanted).or_else(|| take(few)).expect("what is short always fits")
    }

    /// Room for this many entries, once those who asked earlier have had theirs. A quarter is left for other answers.
    pub async fn await_entries(&self, count: u64) -> Arc<Charge> {
        let _first = self.0.queue.lock().await;
        loop {
            match self.charge(count as usize * ENTRY_BYTES, BACKLOG_BYTES / 4 * 3) {
                Ok(charge) => return charge,
                Err(_) => sleep(ROOM_PAUSE).await,
            }
        }
    }

    /// Room for what is gone again before its thread serves another call.
    pub fn borrow(&self, bytes: usize) -> Result<Arc<Charge>, Problem> {
        self.charge(bytes, 2 * BACKLOG_BYTES)
    }

    /// What is short or alone always fits.
    fn charge(&self, bytes: usize, room: usize) -> Result<Arc<Charge>, Problem> {
        let (before, charge) =
            (self.0.bytes.fetch_add(bytes, Relaxed), Charge(self.clone(), bytes));
        let fits = bytes <= SLICE_BYTES || before == 0 || before + bytes <= room;
        fits.then(|| charge.into()).ok_or_else(no_room)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.0.bytes.fetch_sub(self.1, Relaxed);
    }
}

pub fn no_room() -> Problem {
    Kind::Overloaded.because("this token's holders have left too many answers unread")
}

/// For how long one connection has had something to write.
#[derive(Clone)]
pub struct Watch(Arc<Mutex<Ticks>>);

/// Whatever waits to be written has a copy of the stamp of the tick in which it began to.
type Stamp = Arc<()>;

struct Ticks {
    present: Stamp,
    ends: Instant,
    /// From the oldest that is still in use.
    past: VecDeque<Weak<()>>,
}

impl Watch {
    pub fn new() -> Self {
        let (present, past) = Default::default();
        Self(Arc::new(Mutex::new(Ticks { present, ends: Instant::now() + TICK, past })))
    }

    /// Resolves when something has waited for too long. Dropping it loses no time.
    pub async fn overdue(&self) -> Step {
        loop {
            let ends = self.0.lock().ends;
            sleep_until(ends).await;
            let Ticks { present, ends, past } = &mut *self.0.lock();
            *ends = Instant::now() + TICK;
            past.push_back(Arc::downgrade(&mem::take(present)));
            while past.pop_front_if(|it| it.strong_count() == 0).is_some() {}
            match past.len().saturating_sub(1) {
                CLOSE_TICKS.. => return Step::Close,
                WIND_DOWN_TICKS => return Step::WindDown,
                _ => {}
            }
        }
    }

    pub fn apply_to<S>(&self, stream: S) -> Watched<S> {
        Watched { stream, watch: self.clone(), blocked: None }
    }

    fn stamp(&self) -> Stamp {
        self.0.lock().present.clone()
    }
}

/// The way by which every answer leaves.
pub struct Outlet {
    pub watch: Watch,
    /// That of the call's token, if it is served to one.
    pub backlog: Option<Backlog>,
    /// Whether the call changes nothing, so that its answer can be dropped.
    pub is_safe: bool,
    /// It is kept until the last slice has been written, which may be long after the call's task has ended.
    pub place: Option<StreamPlace>,
}

impl Outlet {
    pub fn send(self, response: Response) -> Response {
        // Only an answer that is whole in memory knows its size. Any other is charged piece by piece.
        let bytes = response.body().size_hint().exact();
        let whole = match bytes.map(|it| self.charge(it as usize, BACKLOG_BYTES)).transpose() {
            Ok(charge) => charge.flatten(),
            Err(problem) => return self.send(problem.into_response()),
        };
        let (is_whole, rest) = (whole.is_some(), Bytes::new());
        response.map(|body| Body::new(Unsent { body, outlet: self, is_whole, rest, charge: whole }))
    }

    fn charge(&self, bytes: usize, room: usize) -> Result<Option<Arc<Charge>>, Problem> {
        let room = if self.is_safe { room } else { usize::MAX };
        self.backlog.as_ref().map(|it| it.charge(bytes, room)).transpose()
    }
}

struct Unsent {
    body: Body,
    outlet: Outlet,
    is_whole: bool,
    /// What is left of the body's latest piece, and that piece's charge.
    rest: Bytes,
    charge: Option<Arc<Charge>>,
}

struct Slice {
    bytes: Bytes,
    _kept: (Option<Arc<Charge>>, Stamp, Option<StreamPlace>),
}

impl AsRef<[u8]> for Slice {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl HttpBody for Unsent {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let Self { body, outlet, is_whole, rest, charge } = self.get_mut();
        if rest.is_empty() {
            charge.take_if(|_| !*is_whole);
            match ready!(Pin::new(body).poll_frame(cx)?).map(Frame::into_data) {
                Some(Ok(piece)) => *rest = piece,
                other => return Poll::Ready(other.and_then(Result::err).map(Ok)),
            }
            if !*is_whole {
                let charged = outlet.charge(rest.len(), 2 * BACKLOG_BYTES);
                *charge = charged.map_err(|_| axum::Error::new("too many answers are unread"))?;
            }
        }
        let bytes = rest.split_to(rest.len().min(SLICE_BYTES));
        let _kept = (charge.clone(), outlet.watch.stamp(), outlet.place.clone());
        Poll::Ready(Some(Ok(Frame::data(Bytes::from_owner(Slice { bytes, _kept })))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let exact = self.body.size_hint().exact();
        exact.map_or_else(SizeHint::new, |it| SizeHint::with_exact(it + self.rest.len() as u64))
    }
}

/// A connection whose blocked writes are timed. Over HTTP/1.1 a slice waits as a copy, in the library's buffer.
pub struct Watched<S> {
    stream: S,
    watch: Watch,
    blocked: Option<Stamp>,
}

impl<S: Unpin> Watched<S> {
    fn time<T>(&mut self, write: impl FnOnce(Pin<&mut S>) -> Poll<T>) -> Poll<T> {
        let (written, since) = (write(Pin::new(&mut self.stream)), self.blocked.take());
        self.blocked = written.is_pending().then(|| since.unwrap_or_else(|| self.watch.stamp()));
        written
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.time(|stream| stream.poll_write(cx, bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.time(|stream| stream.poll_flush(cx))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.time(|stream| stream.poll_shutdown(cx))
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures::{StreamExt, stream};

    use super::*;

    fn send(backlog: &Backlog, is_safe: bool, body: Body) -> Response {
        Outlet { watch: Watch::new(), backlog: Some(backlog.clone()), is_safe, place: None }
            .send(body.into_response())
    }

    #[tokio::test]
    async fn a_full_backlog_drops_only_long_answers_to_questions() {
        let (backlog, long) = (Backlog::default(), Bytes::from(vec![0; BACKLOG_BYTES]));
        let mut first = send(&backlog, true, long.clone().into()).into_body().into_data_stream();
        let slice = first.next().await;
        drop(first);
        assert_eq!(send(&backlog, true, long.clone().into()).status(), 429);
        assert_eq!(send(&backlog, true, "short".into()).status(), 200);
        assert!(backlog.check().is_ok());

        let outcomes = [0, 1].map(|_| send(&backlog, false, long.clone().into()));
        assert!(outcomes.iter().all(|it| it.status() == 200) && backlog.check().is_err());
        let file = Body::from_stream(stream::iter([Ok::<_, Infallible>(long.clone())]));
        let mut file = send(&backlog, true, file).into_body().into_data_stream();
        assert!(file.next().await.unwrap().is_err());

        drop((slice, outcomes));
        assert_eq!(send(&backlog, true, long.into()).status(), 200);
    }

    #[tokio::test]
    async fn downloads_leave_room_for_a_page() {
        let backlog = Backlog::default();
        let step = || futures::FutureExt::now_or_never(backlog.await_entries(8_192));
        let downloads = Vec::from_iter(std::iter::from_fn(step));
        assert!(downloads.len() > 1 && backlog.charge(1 << 20, BACKLOG_BYTES).is_ok());
    }
}
