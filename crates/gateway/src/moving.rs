//! Moving a conversation to other threads, with its socket, once a call has shown whose it is.

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    task::{Context, Poll},
};

use futures::{
    FutureExt,
    future::{BoxFuture, join},
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    runtime::Handle,
};

type Task = BoxFuture<'static, ()>;

/// One conversation's means of moving.
#[derive(Default)]
pub struct Mover {
    /// Where it has asked to go, and what is to run beside it there.
    wish: Mutex<Option<(Handle, Task)>>,
    moves: AtomicUsize,
}

impl Mover {
    /// Runs a conversation until it ends, or has been handed to other threads.
    pub fn host(self: Arc<Self>, mut conversation: Task) -> Task {
        async move {
            let wish = poll_fn(|cx| match conversation.poll_unpin(cx) {
                Poll::Ready(()) => Poll::Ready(None),
                Poll::Pending => {
                    self.wish.lock().take().map_or(Poll::Pending, |it| Some(it).into())
                }
            });
            if let Some((threads, arrival)) = wish.await {
                self.moves.fetch_add(1, SeqCst);
                threads.spawn(join(self.host(conversation), arrival));
            }
        }
        .boxed()
    }

    /// Resolves on `threads`, where `arrival` starts too. Only the conversation itself may await it.
    pub async fn move_to(&self, threads: Handle, arrival: Task) {
        let before = self.moves.load(SeqCst);
        *self.wish.lock() = Some((threads, arrival));
        // It needs no waker, since a new task is polled unasked.
        poll_fn(|_| if self.moves.load(SeqCst) == before { Poll::Pending } else { ().into() })
            .await;
    }
}

/// A socket that wakes whichever threads its conversation is on.
pub struct Socket {
    /// `None` if they could not take it.
    stream: Option<TcpStream>,
    mover: Arc<Mover>,
    moves: usize,
}

impl Socket {
    pub fn new(stream: TcpStream, mover: Arc<Mover>) -> Self {
        Self { stream: Some(stream), moves: mover.moves.load(SeqCst), mover }
    }

    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let moves = self.mover.moves.load(SeqCst);
        if let Some(stream) = self.stream.take_if(|_| moves != self.moves) {
            (self.stream, self.moves) = (Some(TcpStream::from_std(stream.into_std()?)?), moves);
        }
        self.stream.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().stream()?.poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_shutdown(cx)
    }
}
