//! The frames that wait for one link.
//!
//! The link's task takes them all at once. A link to a peer that has stopped reading therefore holds
//! at most two queuefuls: one that is being written, and one that waits.

use std::mem;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use super::limits::{Limits, footprint};
use crate::Setbacks;

/// What senders share with a link's task.
pub struct Outbox {
    limits: Limits,
    setbacks: Setbacks,
    queue: Mutex<Queue>,
    woken: Notify,
    hung_up: Notify,
}

#[derive(Default)]
struct Queue {
    frames: Vec<Bytes>,
    waiting: Option<Backlog>,
    /// What was taken last, until it has been written.
    writing: Option<Backlog>,
    /// Whether anyone has asked for the link since the queue was last taken.
    wanted: bool,
}

/// Frames that are held in memory.
#[derive(Clone, Copy)]
pub struct Backlog {
    /// When the oldest was queued.
    pub since: Instant,
    pub bytes: usize,
}

impl Outbox {
    pub fn new(limits: Limits, setbacks: Setbacks) -> Self {
        let (queue, woken, hung_up) = Default::default();
        Self { limits, setbacks, queue, woken, hung_up }
    }

    pub fn limits(&self) -> Limits {
        self.limits
    }

    /// Queues a frame, unless it is too large or the queue is full.
    pub fn push(&self, frame: Bytes) {
        if frame.len() > self.limits.send_bytes {
            tracing::warn!(bytes = frame.len(), "dropped a frame that is too large for its link");
            return self.setbacks.dropped("link_frame_too_large", 1);
        }
        let mut queue = self.queue.lock();
        let waiting =
            queue.waiting.get_or_insert_with(|| Backlog { since: Instant::now(), bytes: 0 });
        if waiting.bytes < self.limits.queue_bytes {
            waiting.bytes += footprint(&frame);
            queue.frames.push(frame);
            self.want(&mut queue);
        } else {
            self.setbacks.dropped("link_queue_full", 1);
        }
    }

    /// Asks for the link without queueing anything.
    pub fn wake(&self) {
        self.want(&mut self.queue.lock());
    }

    fn want(&self, queue: &mut Queue) {
        if !mem::replace(&mut queue.wanted, true) {
            self.woken.notify_one();
        }
    }

    /// Drops the queue and tells the task to close the link.
    pub fn hang_up(&self) {
        self.clear();
        self.hung_up.notify_one();
    }

    /// Drops the queue.
    pub fn clear(&self) {
        let Queue { frames, .. } = mem::take(&mut *self.queue.lock());
        self.setbacks.dropped("link_down", frames.len());
    }

    /// Empties the queue. Its frames count as held until they are [`written`](Self::written).
    pub fn take(&self) -> Vec<Bytes> {
        let mut queue = self.queue.lock();
        let Queue { frames, waiting, .. } = mem::take(&mut *queue);
        queue.writing = waiting;
        frames
    }

    pub fn written(&self) {
        self.queue.lock().writing = None;
    }

    /// All that waits or is being written, if anything does.
    pub fn backlog(&self) -> Option<Backlog> {
        let Queue { writing, waiting, .. } = *self.queue.lock();
        let join =
            |older: Backlog, newer: Backlog| Backlog { bytes: older.bytes + newer.bytes, ..older };
        writing.into_iter().chain(waiting).reduce(join)
    }

    /// Resolves if there has been a `push` or a `wake` since the queue was last emptied.
    pub async fn woken(&self) {
        while !self.queue.lock().wanted {
            self.woken.notified().await;
        }
    }

    /// Resolves once after a `hang_up`.
    pub async fn hung_up(&self) {
        self.hung_up.notified().await;
    }
}
