//! What waits to be given to the links.
//!
//! A packet costs more than the lookups in it, so a replica is sent its batch of them at most once per
//! [`SPACING`]. A link that has been quiet for that long adds no delay. Lookups that may draw [copies](super::copies) are paced too.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter, mem,
    time::Duration,
};

use bytes::Bytes;
use tallyport_net::MAX_CLIENT_FRAME_BYTES;
use tallyport_protocol::{
    FAULTS, Frame, Network, ReplicaId, RequestKey, ShardId, encode,
    wire::{MAX_ITEMS, Serial, ToReplica},
};

use super::copies::Copies;
use crate::clock::Moment;

const SPACING: Duration = Duration::from_millis(3);

/// Copies that must wait for longer show a full line.
const CROWDED: Duration = Duration::from_millis(200);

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
    copies: Copies,
    not_before: Moment,
}

impl Batch {
    fn due(&self) -> Option<Moment> {
        let from = if self.keys.is_empty() { self.copies.next_due()? } else { Moment::ZERO };
        Some(from.max(self.not_before))
    }
}

impl Outbox {
    pub fn connect(&mut self, to: ReplicaId) {
        self.ready.push(Output::Connect(to));
    }

    /// Closes a link, and drops the batch that would open it again.
    pub fn disconnect(&mut self, from: ReplicaId) {
        self.change(from, mem::take);
        self.ready.push(Output::Disconnect(from));
    }

    /// Notes that a link has closed, so that no pong will come on it.
    pub fn left(&mut self, replica: ReplicaId) {
        self.change(replica, |batch| batch.copies = Copies::default());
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

    /// Asks for a decision that nobody would send unasked.
    pub fn lookup(&mut self, to: ReplicaId, key: RequestKey) {
        self.change(to, |batch| batch.keys.push(key));
    }

    /// Asks for one that may be on its way.
    pub fn lookup_again(&mut self, to: ReplicaId, key: RequestKey) {
        self.change(to, |batch| batch.copies.add(key));
    }

    /// Whether a frame may ask again for so many decisions by itself.
    pub fn admits_copies(&mut self, now: Moment, to: ReplicaId, count: usize) -> bool {
        let links = self.sharing_with(to);
        self.change(to, |batch| batch.copies.admits(now, count, links))
    }

    pub fn pong(&mut self, now: Moment, from: ReplicaId, serial: Serial) {
        let links = self.sharing_with(from);
        self.change(from, |batch| batch.copies.pong(now, serial, links));
    }

    /// Notes so many proofs from a replica.
    pub fn heard(&mut self, from: ReplicaId, count: usize) {
        self.batches.entry(from).and_modify(|batch| batch.copies.heard(count));
    }

    /// Whether copies wait for this link, or for more than liars can hold up.
    pub fn is_crowded(&self, now: Moment, replica: ReplicaId) -> bool {
        let mut waiting = self.schedule.iter().filter(|(due, _)| now + CROWDED < *due);
        waiting.clone().count() > FAULTS || waiting.any(|(_, to)| *to == replica)
    }

    /// How many links have lookups to take, with this one.
    fn sharing_with(&self, replica: ReplicaId) -> usize {
        1 + self.schedule.iter().filter(|(_, to)| *to != replica).count()
    }

    /// Changes a batch, and keeps the schedule true.
    fn change<T>(&mut self, to: ReplicaId, change: impl FnOnce(&mut Batch) -> T) -> T {
        let batch = self.batches.entry(to).or_default();
        let (before, result) = (batch.due(), change(batch));
        if before != batch.due() {
            before.inspect(|&due| _ = self.schedule.remove(&(due, to)));
            self.schedule.extend(batch.due().map(|due| (due, to)));
        }
        result
    }

    /// Whether anything waits only to be [flushed](Self::flush).
    pub fn has_output(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn next_due(&self) -> Option<Moment> {
        self.schedule.first().map(|&(due, _)| due)
    }

    /// Takes all that may go now. A shard may need a longer `spacing`.
    pub fn flush(
        &mut self,
        now: Moment,
        spacing: impl Fn(ShardId) -> Duration,
        is_open: impl Fn(RequestKey) -> bool,
    ) -> Vec<Output> {
        while let Some(&(_, to)) = self.schedule.first().filter(|(due, _)| *due <= now) {
            let links = self.sharing_with(to);
            let (keys, copies) = self.change(to, |batch| {
                batch.not_before = now + spacing(to.shard).max(SPACING);
                (mem::take(&mut batch.keys), batch.copies.take(now, links, &is_open))
            });
            let lookups = keys.chunks(MAX_ITEMS).map(|it| ToReplica::Lookup(it.to_vec()));
            lookups.chain(copies).for_each(|message| self.send(to, &message));
        }
        mem::take(&mut self.ready)
    }
}
