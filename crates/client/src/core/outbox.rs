//! Gathers requests and lookups into frames.
//!
//! A packet costs more than the requests in it, so a replica is sent its batch at most once per
//! [`SPACING`]. A link that has been quiet for that long adds no delay.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use borsh::BorshSerialize;
use bytes::Bytes;
use tallyport_net::MAX_CLIENT_FRAME_BYTES;
use tallyport_protocol::{
    ReplicaId, RequestKey, ShardId, SignedRequest, encode,
    wire::{MAX_ITEMS, ToReplica},
};

use crate::clock::Moment;

const SPACING: Duration = Duration::from_millis(3);

/// The room in a frame, after the message's kind and count.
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
    requests: Vec<SignedRequest>,
    spares: Vec<SignedRequest>,
    keys: Vec<RequestKey>,
    not_before: Moment,
    /// Its place in the schedule.
    due: Option<Moment>,
}

impl Outbox {
    pub fn connect(&mut self, to: ReplicaId) {
        self.ready.push(Output::Connect(to));
    }

    /// Closes a link, and drops the batch that would open it again.
    pub fn disconnect(&mut self, from: ReplicaId) {
        if let Some(due) = self.batches.remove(&from).and_then(|batch| batch.due) {
            self.schedule.remove(&(due, from));
        }
        self.ready.push(Output::Disconnect(from));
    }

    /// Sends a message without delay, ahead of any batch.
    pub fn send(&mut self, to: ReplicaId, message: &ToReplica) {
        self.ready.push(Output::Send(to, encode(message).into()));
    }

    /// Sends a request by `due`, or as soon after as the spacing allows.
    pub fn submit(&mut self, to: ReplicaId, request: &SignedRequest, due: Moment) {
        self.batch(to, due).requests.push(request.clone());
    }

    /// Sends a copy that needs no answer.
    pub fn spare(&mut self, to: ReplicaId, request: &SignedRequest) {
        self.batch(to, Moment::ZERO).spares.push(request.clone());
    }

    pub fn lookup(&mut self, to: ReplicaId, key: RequestKey) {
        self.batch(to, Moment::ZERO).keys.push(key);
    }

    /// Whether anything waits only to be [flushed](Self::flush).
    pub fn has_output(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn next_due(&self) -> Option<Moment> {
        self.schedule.first().map(|&(due, _)| due)
    }

    /// Takes all that may go now. A shard may have a `spacing` of its own.
    pub fn flush(
        &mut self,
        now: Moment,
        spacing: impl Fn(ShardId) -> Option<Duration>,
    ) -> Vec<Output> {
        while self.next_due().is_some_and(|due| due <= now)
            && let Some((_, to)) = self.schedule.pop_first()
        {
            let not_before = now + spacing(to.shard).unwrap_or(SPACING);
            let next = Batch { not_before, ..Batch::default() };
            let batch = self.batches.insert(to, next).unwrap_or_default();
            self.send_all(to, batch.requests, ToReplica::Submit);
            self.send_all(to, batch.spares, ToReplica::Spares);
            self.send_all(to, batch.keys, ToReplica::Lookup);
        }
        mem::take(&mut self.ready)
    }

    /// A replica's batch, which will go by `wanted` or as soon after as it may.
    fn batch(&mut self, to: ReplicaId, wanted: Moment) -> &mut Batch {
        let batch = self.batches.entry(to).or_default();
        let due = wanted.max(batch.not_before);
        if batch.due.is_none_or(|old| due < old) {
            if let Some(old) = batch.due.replace(due) {
                self.schedule.remove(&(old, to));
            }
            self.schedule.insert((due, to));
        }
        batch
    }

    fn send_all<T: BorshSerialize>(
        &mut self,
        to: ReplicaId,
        mut items: Vec<T>,
        message: fn(Vec<T>) -> ToReplica,
    ) {
        while !items.is_empty() {
            let mut bytes = 0;
            let fitting = items.iter().take(MAX_ITEMS).take_while(|item| {
                bytes += borsh::object_length(item).expect("a checked request is small");
                bytes <= ROOM_BYTES
            });
            let rest = items.split_off(fitting.count());
            self.send(to, &message(mem::replace(&mut items, rest)));
        }
    }
}
