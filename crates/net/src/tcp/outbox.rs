//! The frames that wait for one link.
//!
//! They are taken for writing all at once. A link to a peer that has stopped reading therefore holds
//! at most two queuefuls: one that is being written, and one that waits.

use std::mem;

use bytes::Bytes;
use tokio::time::Instant;

use super::{
    limits::{Limits, footprint},
    records::Unsealed,
};
use crate::Setbacks;

#[derive(Default)]
pub struct Outbox {
    frames: Vec<Bytes>,
    waiting: Option<Backlog>,
    /// What was taken last, until it has been written.
    writing: Option<Backlog>,
}

/// Frames that are held in memory.
#[derive(Clone, Copy)]
pub struct Backlog {
    /// When the oldest was queued.
    pub since: Instant,
    pub bytes: usize,
}

impl Outbox {
    /// Queues a frame, unless it is too large or the queue is full. Returns whether it has.
    pub fn push(&mut self, frame: Bytes, limits: Limits, setbacks: &Setbacks) -> bool {
        if frame.len() > limits.send_bytes {
            tracing::warn!(bytes = frame.len(), "dropped a frame that is too large for its link");
            setbacks.dropped("link_frame_too_large", 1);
            return false;
        }
        let waiting =
            self.waiting.get_or_insert_with(|| Backlog { since: Instant::now(), bytes: 0 });
        if waiting.bytes >= limits.queue_bytes {
            setbacks.dropped("link_queue_full", 1);
            return false;
        }
        waiting.bytes += footprint(&frame);
        self.frames.push(frame);
        true
    }

    /// Drops the queue.
    pub fn clear(&mut self, setbacks: &Setbacks) {
        setbacks.dropped("link_down", mem::take(self).frames.len());
    }

    /// Empties the queue. Its frames count as held until the next call, which says that they have been written.
    pub fn take(&mut self) -> Unsealed {
        self.writing = self.waiting.take();
        mem::take(&mut self.frames).into()
    }

    /// Forgets what was being written, which is lost with its connection. Returns whether any frame still waits.
    pub fn end_write(&mut self) -> bool {
        self.writing = None;
        !self.frames.is_empty()
    }

    /// All that waits or is being written, if anything does.
    pub fn backlog(&self) -> Option<Backlog> {
        let join =
            |older: Backlog, newer: Backlog| Backlog { bytes: older.bytes + newer.bytes, ..older };
        self.writing.into_iter().chain(self.waiting).reduce(join)
    }
}
