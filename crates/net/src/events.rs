//! What happens on the links, in one line for one reader.

use std::{
    future::poll_fn,
    task::{Context, Poll},
};

use bytes::Bytes;
use tallyport_protocol::Enactment;
use tokio::sync::mpsc::{Receiver, error::TryRecvError};

use crate::{ClientId, Peer, Rights, tcp::Ear};

/// What happens on the links.
#[derive(Clone, Debug)]
pub enum Event {
    /// A client has connected. This comes before any of its frames.
    Joined(ClientId, Rights),
    /// A frame has arrived.
    Frame(Peer, Bytes),
    /// The link has closed or could not be opened, and frames for it may have been lost.
    Left(Peer),
    /// A replica with which no link could be opened has given this news, which may say why. It is not checked.
    Amended(Box<Enactment>),
}

/// The events of all links. The queue is bounded: a reader that falls behind slows the senders.
///
/// A simulated network makes them [from](From) a channel.
pub struct Events(Source);

enum Source {
    Sockets(Ear),
    Channel(Receiver<Event>),
}

impl From<Receiver<Event>> for Events {
    fn from(channel: Receiver<Event>) -> Self {
        Self(Source::Channel(channel))
    }
}

impl Events {
    pub(crate) fn of_sockets(ear: Ear) -> Self {
        Self(Source::Sockets(ear))
    }

    /// The next event, or `None` once the links have ended. Cancelling it loses nothing.
    pub async fn recv(&mut self) -> Option<Event> {
        poll_fn(|context| self.poll_recv(context)).await
    }

    /// The same, by polling.
    pub fn poll_recv(&mut self, context: &mut Context<'_>) -> Poll<Option<Event>> {
        match &mut self.0 {
            Source::Sockets(ear) => ear.poll_next(context),
            Source::Channel(channel) => channel.poll_recv(context),
        }
    }

    /// The next event, if one is waiting. It reads no socket.
    pub fn try_recv(&mut self) -> Result<Event, TryRecvError> {
        match &mut self.0 {
            Source::Sockets(ear) => ear.try_next(),
            Source::Channel(channel) => channel.try_recv(),
        }
    }

    /// Whether no event is waiting.
    pub fn is_empty(&self) -> bool {
        match &self.0 {
            Source::Sockets(ear) => ear.is_empty(),
            Source::Channel(channel) => channel.is_empty(),
        }
    }
}
