//! How tasks and the reader of the events reach the [`Switchboard`].

use std::{
    future::poll_fn,
    mem,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use tokio::sync::mpsc::{self, error::TryRecvError};

use super::{
    connection::Connection,
    inbox::ShareId,
    limits::Limits,
    outbox::Backlog,
    switchboard::{Link, Switchboard},
};
use crate::{Event, Peer};

/// One sender's right to report events. Clones share it.
#[derive(Clone)]
pub struct Allowance {
    switchboard: Arc<Switchboard>,
    share: ShareId,
}

impl Allowance {
    pub fn new(switchboard: &Arc<Switchboard>) -> Self {
        Self { switchboard: switchboard.clone(), share: switchboard.lock().inbox.add_share() }
    }

    /// Puts an event in line, once there is room for it.
    pub async fn report(&self, event: Event) {
        let mut event = Some(event);
        poll_fn(|context| {
            let inbox = &mut self.switchboard.lock().inbox;
            if inbox.is_spent(self.share) {
                inbox.await_room(self.share, context.waker());
                return Poll::Pending;
            }
            event.take().into_iter().for_each(|event| inbox.push(self.share, event));
            Poll::Ready(())
        })
        .await;
    }

    /// See [`Links::slow`](crate::Links::slow).
    pub fn slow(&self, by: Duration) {
        self.switchboard.lock().inbox.rate_limit(self.share).defer(by);
    }
}

/// One link's place on the switchboard, which lasts until this is dropped. Only one task may wait on it.
pub struct Jack {
    pub peer: Peer,
    pub allowance: Allowance,
}

impl Jack {
    pub fn new(peer: Peer, limits: Limits, allowance: Allowance) -> Arc<Self> {
        allowance.switchboard.lock().add(peer, limits, allowance.share);
        Arc::new(Self { peer, allowance })
    }

    /// Queues a frame, unless it is too large or the queue is full.
    pub fn send(&self, frame: Bytes) {
        self.switchboard().lock().send(self.peer, Some(frame));
    }

    /// Drops the queue.
    pub fn clear(&self) {
        self.switchboard().lock().clear(self.peer);
    }

    /// Closes the connection, drops the queue, and tells the task.
    pub fn hang_up(&self) {
        self.switchboard().hang_up(self.peer);
    }

    /// All that waits or is being written, if anything does.
    pub fn backlog(&self) -> Option<Backlog> {
        self.switchboard().lock().links[&self.peer].outbox.backlog()
    }

    /// Resolves if anyone has asked for the link since it was last open or cleared.
    pub async fn wanted(&self) {
        self.until(|link| link.is_wanted).await;
    }

    /// Resolves once after a [`Self::hang_up`].
    pub async fn hung_up(&self) {
        self.until(|link| mem::take(&mut link.is_hung_up)).await;
    }

    /// Has the switchboard carry frames both ways until the connection fails. Cancelling this closes it.
    pub async fn carry(&self, connection: Box<Connection>) {
        struct Plug<'a>(&'a Switchboard, Peer);
        impl Drop for Plug<'_> {
            fn drop(&mut self) {
                self.0.disconnect(&mut self.0.lock(), self.1);
            }
        }
        let (peer, switchboard) = (self.peer, self.switchboard());
        match connection.into_wire().and_then(|wire| switchboard.connect(peer, wire)) {
            Ok(()) => {
                let _plug = Plug(switchboard, peer);
                self.until(|link| !link.is_open()).await;
            }
            Err(error) => {
                tracing::debug!(?peer, %error, "a connection could not be used");
                self.clear();
            }
        }
    }

    async fn until(&self, mut holds: impl FnMut(&mut Link) -> bool) {
        poll_fn(|context| {
            let mut board = self.switchboard().lock();
            let link = board.links.get_mut(&self.peer).expect("it lasts as long as its jack");
            if holds(link) {
                return Poll::Ready(());
            }
            link.task = Some(context.waker().clone());
            Poll::Pending
        })
        .await;
    }

    fn switchboard(&self) -> &Switchboard {
        &self.allowance.switchboard
    }
}

impl Drop for Jack {
    fn drop(&mut self) {
        let board = &mut *self.switchboard().lock();
        self.switchboard().disconnect(board, self.peer);
        board.links.remove(&self.peer);
    }
}

/// The front of the line of events.
pub struct Ear {
    pub(super) switchboard: Arc<Switchboard>,
    /// Keeps the links open, as a [`TcpLinks`](super::TcpLinks) does.
    pub(super) _in_use: mpsc::Sender<()>,
}

impl Ear {
    pub fn poll_next(&self, context: &mut Context<'_>) -> Poll<Option<Event>> {
        let mut board = self.switchboard.lock();
        match board.pop() {
            None if !board.has_ended => {
                board.inbox.await_event(context.waker());
                Poll::Pending
            }
            event => Poll::Ready(event),
        }
    }

    pub fn try_next(&self) -> Result<Event, TryRecvError> {
        let mut board = self.switchboard.lock();
        let none = if board.has_ended { TryRecvError::Disconnected } else { TryRecvError::Empty };
        board.pop().ok_or(none)
    }

    pub fn is_empty(&self) -> bool {
        self.switchboard.lock().inbox.is_empty()
    }
}

impl Drop for Ear {
    fn drop(&mut self) {
        let mut board = self.switchboard.lock();
        board.inbox.lose_reader();
        board.wake_driver();
    }
}
