//! The way from all links to the one reader of [`Events`](crate::Events), bounded in bytes and fair.
//!
//! Events wait in one line, and each sender has a *share* of it. Once that is spent its further events are held
//! back, its sockets are not read, and TCP slows it. So however hard a sender floods, it has at most one share and
//! one frame ahead of anyone else's.

use std::{collections::VecDeque, mem, task::Waker};

use tokio::time::Instant;

use super::{limits::footprint, rate_limit::RateLimit};
use crate::{Event, Peer, Setbacks};

/// One sender's share of the line.
const SHARE_BYTES: usize = 128 << 10;

/// The slots that the line keeps while it is empty.
const IDLE_SLOTS: usize = 256;

/// Names a share. A replica has one, and so do all of a sponsor's clients together.
#[derive(Clone, Copy)]
pub struct ShareId(usize);

/// The line, and the links that wait to add to it.
pub struct Inbox {
    line: VecDeque<(Event, ShareId)>,
    shares: Vec<Share>,
    /// The links that may have something to read, in the order of their turns.
    due: VecDeque<Peer>,
    /// Those that would be due, if their sender had not had its share of the time. Each with the end of its rest.
    resting: Vec<(Instant, Peer)>,
    reader: Option<Waker>,
    has_reader: bool,
    setbacks: Setbacks,
}

struct Share {
    /// What it has in the line.
    bytes: usize,
    /// What came in the read that spent it.
    held: VecDeque<Event>,
    /// The links that would be due, and the tasks that would report, if it were not spent.
    links: Vec<Peer>,
    tasks: Vec<Waker>,
    rate_limit: RateLimit,
}

impl Inbox {
    pub fn new(setbacks: Setbacks) -> Self {
        let (line, shares, due, resting) = Default::default();
        Self { line, shares, due, resting, reader: None, has_reader: true, setbacks }
    }

    /// A share for one more sender. It lasts as long as the inbox.
    pub fn add_share(&mut self) -> ShareId {
        let (bytes, held, links, tasks) = Default::default();
        let rate_limit = RateLimit::new(self.setbacks.clone());
        self.shares.push(Share { bytes, held, links, tasks, rate_limit });
        ShareId(self.shares.len() - 1)
    }

    /// The time that reading for this sender has taken.
    pub fn rate_limit(&self, id: ShareId) -> &RateLimit {
        &self.shares[id.0].rate_limit
    }

    pub fn is_spent(&self, id: ShareId) -> bool {
        self.shares[id.0].bytes >= SHARE_BYTES
    }

    /// Puts an event in line, or holds it back. To bound what is held, start no read while the share is spent.
    pub fn push(&mut self, id: ShareId, event: Event) {
        if self.is_spent(id) {
            self.setbacks.deferred("link_inbox_full", 1);
            self.shares[id.0].held.push_back(event);
        } else if self.has_reader {
            self.shares[id.0].bytes += cost(&event);
            self.line.push_back((event, id));
            self.wake_reader();
        }
    }

    /// Takes the first in line. That may make links [due](Self::next_due).
    pub fn pop(&mut self) -> Option<Event> {
        let Some((event, id)) = self.line.pop_front() else {
            self.line.shrink_to(IDLE_SLOTS);
            return None;
        };
        let (was_spent, share) = (self.is_spent(id), &mut self.shares[id.0]);
        share.bytes -= cost(&event);
        while share.bytes < SHARE_BYTES
            && let Some(held) = share.held.pop_front()
        {
            share.bytes += cost(&held);
            self.line.push_back((held, id));
        }
        if was_spent && share.bytes < SHARE_BYTES {
            share.held = VecDeque::new();
            self.due.extend(mem::take(&mut share.links));
            mem::take(&mut share.tasks).into_iter().for_each(Waker::wake);
        }
        Some(event)
    }

    pub fn is_empty(&self) -> bool {
        self.line.is_empty()
    }

    /// Has the next event wake the reader.
    pub fn await_event(&mut self, waker: &Waker) {
        if !self.reader.as_ref().is_some_and(|it| it.will_wake(waker)) {
            self.reader = Some(waker.clone());
        }
    }

    pub fn wake_reader(&mut self) {
        self.reader.take().into_iter().for_each(Waker::wake);
    }

    /// Has a task woken once this share is no longer spent.
    pub fn await_room(&mut self, id: ShareId, waker: &Waker) {
        let tasks = &mut self.shares[id.0].tasks;
        if !tasks.iter().any(|it| it.will_wake(waker)) {
            tasks.push(waker.clone());
        }
    }

    /// Drops all events from now on. Having no reader is no reason to stop sending.
    pub fn lose_reader(&mut self) {
        self.has_reader = false;
        while self.pop().is_some() {}
    }

    /// Gives a link a turn to be read, after those that have one.
    pub fn make_due(&mut self, peer: Peer) {
        self.due.push_back(peer);
    }

    /// How many links are due.
    pub fn due_count(&self) -> usize {
        self.due.len()
    }

    /// The link whose turn it is.
    pub fn next_due(&mut self) -> Option<Peer> {
        self.due.pop_front()
    }

    /// Whether a link whose turn has come may be read. If not, it is due again as soon as it may.
    pub fn admits(&mut self, peer: Peer, id: ShareId, now: Instant) -> bool {
        if self.is_spent(id) {
            self.shares[id.0].links.push(peer);
        } else if let Some(until) = self.rate_limit(id).rests_until(now) {
            self.resting.push((until, peer));
        } else {
            return true;
        }
        false
    }

    /// Takes away the turn of a link that has closed.
    pub fn forget(&mut self, peer: Peer, id: ShareId) {
        self.due.retain(|&it| it != peer);
        self.resting.retain(|&(_, it)| it != peer);
        self.shares[id.0].links.retain(|&it| it != peer);
    }

    /// Makes the links due whose rest is over.
    pub fn end_rests(&mut self, now: Instant) {
        self.due.extend(self.resting.extract_if(.., |it| it.0 <= now).map(|(_, peer)| peer));
    }

    /// When the next rest is over.
    pub fn next_rest_end(&self) -> Option<Instant> {
        self.resting.iter().map(|&(until, _)| until).min()
    }
}

fn cost(event: &Event) -> usize {
    footprint(if let Event::Frame(_, frame) = event { frame } else { &[] })
}
