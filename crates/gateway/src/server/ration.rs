//! How much is read from a connection before it has shown a token.
//!
//! HTTP/2 lets a caller send frames without end and never make a call. The ration bounds all that work.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::HEAD_BYTES;

/// The last read may go beyond this, by no more than its buffer.
const RATION_BYTES: usize = 2 * HEAD_BYTES;

/// Whether a connection's ration has been lifted.
#[derive(Clone, Default)]
pub struct Ration(Arc<AtomicBool>);

/// A connection that seems silent once its ration is used up.
pub struct Rationed<S> {
    stream: S,
    ration: Ration,
    bytes_left: usize,
}

impl Ration {
    pub fn apply_to<S>(&self, stream: S) -> Rationed<S> {
        Rationed { stream, ration: self.clone(), bytes_left: RATION_BYTES }
    }

    /// This wakes nobody. A connection that has shown a token moves, and is then polled unasked.
    pub fn lift(&self) {
        self.0.store(true, SeqCst);
    }

    pub fn is_lifted(&self) -> bool {
        self.0.load(SeqCst)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Rationed<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.bytes_left == 0 && !self.ration.is_lifted() {
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.bytes_left = self.bytes_left.saturating_sub(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Rationed<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
