//! The way from all links to the one reader of [`Events`], bounded in bytes and fair.
//!
//! Each link has an [`Allowance`] of unread bytes. When that is spent the link stops reading, and TCP
//! slows its sender. So however hard one link floods, it has at most one allowance, or one frame,
//! waiting ahead of anyone else's.
//!
//! A channel counts messages, not bytes, and does not say whose message was read. So events wait in
//! a line of our own, from which the [`Pump`] moves them to the channel, a little at a time.

use std::sync::Arc;

use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::coop,
};

use super::{limits::footprint, rate_limit::RateLimit};
use crate::{Event, Events, Setbacks};

/// One link's share of the line. A larger frame takes all of it.
const ALLOWANCE_BYTES: u32 = 128 << 10;

/// The channel holds at most this many events, and this many bytes plus one frame.
const CHANNEL_EVENTS: usize = 256;
const CHANNEL_BYTES: usize = 1 << 20;

type Waiting = (Event, OwnedSemaphorePermit);

/// Makes both ends of the line, and the channel beyond it.
pub fn open() -> (Inbox, Pump, Events) {
    let (back, front) = mpsc::unbounded_channel();
    let (channel, events) = mpsc::channel(CHANNEL_EVENTS);
    (Inbox { line: back, setbacks: Setbacks::default() }, Pump { line: front, channel }, events)
}

/// The back of the line, which is bounded by the allowances of those who join it.
#[derive(Clone)]
pub struct Inbox {
    line: mpsc::UnboundedSender<Waiting>,
    /// Those of all the links.
    pub setbacks: Setbacks,
}

impl Inbox {
    /// A new allowance, for one link or for several.
    pub fn allowance(&self) -> Allowance {
        let bytes = Arc::new(Semaphore::new(ALLOWANCE_BYTES as usize));
        Allowance { inbox: self.clone(), bytes, rate_limit: RateLimit::new(self.setbacks.clone()) }
    }
}

/// One link's right to report events. Clones share it.
#[derive(Clone)]
pub struct Allowance {
    inbox: Inbox,
    bytes: Arc<Semaphore>,
    /// The time that reading for it has taken.
    pub rate_limit: RateLimit,
}

impl Allowance {
    /// Puts an event in line, once there is room for it.
    pub async fn report(&self, event: Event) {
        let bytes = cost(&event).min(ALLOWANCE_BYTES as usize) as u32;
        let must_wait = self.bytes.available_permits() < bytes as usize;
        self.inbox.setbacks.deferred("link_inbox_full", must_wait.into());
        let room = self.bytes.clone().acquire_many_owned(bytes).await.expect("it is never closed");
        // This fails only if nobody is listening, which is no reason to stop sending.
        _ = self.inbox.line.send((event, room));
    }
}

/// Moves events from the front of the line to the channel.
pub struct Pump {
    line: mpsc::UnboundedReceiver<Waiting>,
    channel: mpsc::Sender<Event>,
}

impl Pump {
    /// Runs until the [`Events`] are dropped.
    ///
    /// It yields only when the channel is full. With one task's usual share of a busy thread, it would
    /// deliver less than all the other tasks ask for.
    pub async fn run(mut self) {
        let channel = self.channel.clone();
        tokio::select! {
            biased;
            _ = coop::unconstrained(self.deliver()) => {}
            () = channel.closed() => {}
        }
    }

    async fn deliver(&mut self) -> Option<()> {
        let mut bytes_since_empty = 0;
        loop {
            let (event, _room) = self.line.recv().await?;
            if bytes_since_empty >= CHANNEL_BYTES {
                // Every slot can be reserved only when the channel is empty.
                drop(self.channel.reserve_many(CHANNEL_EVENTS).await.ok()?);
                bytes_since_empty = 0;
            }
            bytes_since_empty += cost(&event);
            self.channel.send(event).await.ok()?;
        }
    }
}

fn cost(event: &Event) -> usize {
    footprint(if let Event::Frame(_, frame) = event { frame } else { &[] })
}
