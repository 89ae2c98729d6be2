//! How much is read from a connection before it has shown a token.
//!
//! HTTP/2 lets a caller send frames without end and never make a call. The ration bounds all that work.
//! A few bytes can also be a whole call, so all but a connection's first are read in the strangers' [`Share`].

use std::{
    future, io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    task::JoinSet,
};

use super::HEAD_BYTES;
use crate::share::Share;

/// The last read may go beyond this, by no more than its buffer.
const RATION_BYTES: usize = 2 * HEAD_BYTES;

/// How every HTTP/2 connection begins, and no other.
const HTTP2_OPENING: &[u8] = b"PRI ";

/// How much of an HTTP/2 connection is read at once. It is room for the head of an ordinary call.
const FREE_BYTES: usize = 1 << 10;

/// How much more is read for each turn. At worst that costs about what a turn is charged.
const TURN_BYTES: usize = 256;

/// A connection of HTTP/1.1 is bulky once this much has been read from it.
const SLIGHT_BYTES: usize = 4 << 10;

/// Whether a connection's ration has been lifted.
#[derive(Clone, Default)]
pub struct Ration(Arc<AtomicBool>);

/// A connection that seems silent once its ration is used up.
pub struct Rationed<S> {
    stream: S,
    ration: Ration,
    bytes_left: usize,
    /// Its first bytes.
    opening: Vec<u8>,
    /// How much HTTP/2 may be read without another turn.
    granted: usize,
    share: Arc<Share>,
    /// A turn is a task, since it holds the others up if it is not polled.
    turn: JoinSet<()>,
    on_bulky: Option<Box<dyn FnOnce() + Send>>,
}

impl Ration {
    /// `on_bulky` is called if the connection begins HTTP/2 or a long head before it has shown a token.
    pub fn apply_to<S>(
        &self,
        stream: S,
        share: Arc<Share>,
        on_bulky: impl FnOnce() + Send + 'static,
    ) -> Rationed<S> {
        let (ration, opening, turn) = (self.clone(), Vec::new(), JoinSet::new());
        Rationed {
            stream,
            ration,
            bytes_left: RATION_BYTES,
            opening,
            granted: FREE_BYTES,
            share,
            turn,
            on_bulky: Some(Box::new(on_bulky)),
        }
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
        if self.ration.is_lifted() {
            return Pin::new(&mut self.stream).poll_read(cx, buffer);
        }
        if self.bytes_left == 0 {
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        if self.opening == HTTP2_OPENING {
            let most = ready!(self.poll_grant(cx)).min(buffer.remaining());
            let mut part = ReadBuf::new(buffer.initialize_unfilled_to(most));
            ready!(Pin::new(&mut self.stream).poll_read(cx, &mut part))?;
            let count = part.filled().len();
            buffer.advance(count);
            self.granted -= count;
        } else {
            ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        }
        let (read, lacking) =
            (&buffer.filled()[before..], HTTP2_OPENING.len() - self.opening.len());
        self.opening.extend(read.iter().take(lacking));
        self.bytes_left = self.bytes_left.saturating_sub(read.len());
        if self.opening == HTTP2_OPENING || self.bytes_left < RATION_BYTES - SLIGHT_BYTES {
            self.on_bulky.take().into_iter().for_each(|tell| tell());
        }
        Poll::Ready(Ok(()))
    }
}

impl<S> Rationed<S> {
    fn poll_grant(&mut self, cx: &mut Context<'_>) -> Poll<usize> {
        if self.granted == 0 {
            if self.turn.is_empty() {
                let share = self.share.clone();
                self.turn.spawn(async move { share.spend_on(future::ready(())).await });
            }
            ready!(self.turn.poll_join_next(cx));
            self.granted = TURN_BYTES;
        }
        Poll::Ready(self.granted)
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::{io::AsyncReadExt, time::Instant};

    use super::*;

    /// How long it takes to read 32 KiB from each of 40 connections. Like hyper, it first reads the opening.
    async fn time_to_read(opening: &[u8], ration: Ration) -> Duration {
        let (share, began) = (Arc::new(Share::new()), Instant::now());
        let sent = Vec::from_iter(opening.iter().copied().cycle().take(HEAD_BYTES));
        for _ in 0..40 {
            let (mut stream, mut read) =
                (ration.apply_to(&sent[..], share.clone(), || ()), vec![0; 24]);
            stream.read_exact(&mut read).await.unwrap();
            stream.read_to_end(&mut read).await.unwrap();
            assert_eq!(read, sent);
        }
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn only_http_2_without_a_token_waits_for_the_strangers_share() {
        assert!(time_to_read(b"PRI *", Ration::default()).await > Duration::from_secs(3));
        assert_eq!(time_to_read(b"POST ", Ration::default()).await, Duration::ZERO);
        assert_eq!(time_to_read(b"PRI *", Ration(Arc::new(true.into()))).await, Duration::ZERO);
    }
}
