//! What waits to be given to the links.
//!
//! A packet costs more than the lookups in it, so a replica is sent its batch of them at most once per
//! [`SPACING`]. A link that has been quiet for that long adds no delay.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter, mem,
    time::Duration,
};

use bytes::Bytes;
use tallyport_net::MAX_CLIENT_FRAME_BYTES;
use tallyport_protocol::{
    Frame, Network, ReplicaId, RequestKey, ShardId, encode,
    wire::{MAX_ITEMS, ToReplica},
};

use crate::clock::Moment;

const SPACING: Duration = Duration::from_millis(3);

/// The room in a message, after its kind and count.
const ROOM_BYTES: usize = MAX_CLIENT_FRAME_BYTES - 5;

/// What the links must do.
pub enum Output {
    Send(ReplicaId, Bytes),
    Connect(ReplicaId),
    Disconnect(ReplicaId),
}

#[derive(Default)]
pub struct Outbox {
    ready: Vec<Output>,
    batches: BTreeMap<ReplicaId, Batch>,
    /// When each batch that is not empty may go.
    schedule: BTreeSet<(Moment, ReplicaId)>,
}

#[derive(Default)]
struct Batch {
    keys: Vec<RequestKey>,
    not_before: Moment,
}

impl Outbox {
    pub fn connect(&mut self, to: ReplicaId) {
        self.ready.push(Output::Connect(to));
    }

    /// Closes a link, and drops the batch that would open it again.
    pub fn disconnect(&mut self, from: ReplicaId) {
        if let Some(batch) = self.batches.remove(&from) {
            self.schedule.remove(&(batch.not_before, from));
        }
        self.ready.push(Output::Disconnect(from));
    }

    /// Sends a message without delay, ahead of any batch.
    pub fn send(&mut self, to: ReplicaId, message: &ToReplica) {
        self.ready.push(Output::Send(to, encode(message).into()));
    }

    /// Asks for the amendments and rekeys that `known` lacks. It is for when news of them has been lost.
    pub fn ask_for_news(&mut self, to: ReplicaId, known: &Network) {
        self.send(to, &ToReplica::Epoch(known.epoch()));
        self.send(to, &ToReplica::Rekeys(known.rekeys().news([])));
    }

    /// Sends frames without delay, in as few messages as replicas accept.
    pub fn send_frames(
        &mut self,
        to: ReplicaId,
        frames: Vec<Frame>,
        message: fn(Vec<Frame>) -> ToReplica,
    ) {
        let mut frames = frames.into_iter().peekable();
        while frames.peek().is_some() {
            let (mut items, mut bytes) = (0, 0);
            let fitting = Vec::from_iter(iter::from_fn(|| {
                frames.next_if(|frame| {
                    items += frame.items.len();
                    bytes += borsh::object_length(frame).expect("a frame is small");
                    items <= MAX_ITEMS && bytes <= ROOM_BYTES
                })
            }));
            assert!(!fitting.is_empty(), "any frame fits a message");
            self.send(to, &message(fitting));
        }
    }

    pub fn lookup(&mut self, to: ReplicaId, key: RequestKey) {
        let batch = self.batches.entry(to).or_default();
        if batch.keys.is_empty() {
            self.schedule.insert((batch.not_before, to));
        }
        batch.keys.push(key);
    }

    /// Whether anything waits only to be [flushed](Self::flush).
    pub fn has_output(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn next_due(&self) -> Option<Moment> {
        self.schedule.first().map(|&(due, _)| due)
    }

    /// Takes all that may go now. A shard may need a longer `spacing`.
    pub fn flush(&mut self, now: Moment, spacing: impl Fn(ShardId) -> Duration) -> Vec<Output> {
        while self.next_due().is_some_and(|due| due <= now)
            && let Some((_, to)) = self.schedule.pop_first()
        {
            let next = Batch { keys: Vec::new(), not_before: now + spacing(to.shard).max(SPACING) };
            for keys in self.batches.insert(to, next).unwrap_or_default().keys.chunks(MAX_ITEMS) {
                self.send(to, &ToReplica::Lookup(keys.to_vec()));
            }
        }
        mem::take(&mut self.ready)
    }
}
