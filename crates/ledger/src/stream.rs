//! This shard's end of its two streams with another shard.
//!
//! Incoming batches are taken in order and once. Outgoing batches are kept until the other shard
//! has certified that it took them.
//!
//! Only new transfers ever have to wait, and that bounds the rest: each prepare causes one vote and
//! one decision. If those had to wait too, two full streams would wait for each other.

use std::{mem, ops::Range, slice, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_format_1 as format_1;
use tallyport_protocol::{
    Batch, Certified, Delivery, Digest, Message, Network, Rules, Slice, SliceProof, StreamHead,
    merkle::Path,
};

use crate::{batch_queue::BatchQueue, commit::Window, timers::Timers};

/// The most that one block adds to another shard's silence. A longer gap between our own blocks is
/// our outage, or a leader's jump in time, and says nothing about the other shard.
const MAX_SILENCE_STEP_MS: u64 = 1_000;

/// A batch ends before it passes this weight, unless it has one message. A shard that is saturated makes small
/// blocks, and a batch that fits none of them has to wait until its source goes first.
const BATCH_WEIGHT: u32 = 500;

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Stream {
    counts: Counts,
    unacknowledged: BatchQueue,
    /// The transfers in the unacknowledged batches and the one being filled.
    window: Window,
    /// The batch being filled, and its weight. Empty between blocks.
    #[borsh(skip)]
    open: (Vec<Message>, u32),
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
struct Counts {
    /// Batches that the other shard has taken.
    acknowledged: u64,
    /// Batches taken from it.
    received: u64,
    /// The view of its latest block whose proof has moved either of those.
    seen_view: u64,
    /// The weight of unacknowledged messages, plus that of the pledges that stand.
    load: u64,
    /// For how long it has owed an acknowledgement and given none, or too few to keep up.
    silence_ms: u64,
    /// The net amount that our commits add to its accounts.
    paid: i128,
    /// The part of that which it has acknowledged.
    landed: i128,
    /// The net amount that its commits have added to ours, by its own count.
    collected: i128,
}

/// One shard's [counts](Counts) of its two streams with another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct End {
    sent: u64,
    acknowledged: u64,
    received: u64,
    pub seen_view: u64,
    paid: i128,
    collected: i128,
}

impl End {
    /// Whether the other end has sent all that this has taken, and taken all that this has dropped.
    pub fn is_borne_out_by(&self, other: &Self) -> bool {
        self.acknowledged <= other.received
            && (self.received < other.sent
                || (self.received, self.collected) == (other.sent, other.paid))
    }
}

/// What is left of a shard's silence once it has acknowledged one batch, and still owes `owed`.
///
/// If that wiped it out, a shard could fall any distance behind and still be sent more. It comes to
/// one and a half times a steady lag, since a transfer waits in the stream twice. A light stream's lag is
/// no queue, but the blocks there and back that a vote takes anyway, and comes to half as much.
fn remaining_ms(silence_ms: u64, owed: usize, is_light: bool) -> u64 {
    match owed as u64 {
        0 => 0,
        owed if is_light => silence_ms - 4 * silence_ms / (3 * (owed + 1)),
        owed => silence_ms - 2 * silence_ms / (3 * (owed + 1)),
    }
}

/// The load below which a stream is *light*: all such streams to one shard fill a sixteenth of its block.
pub(crate) fn light_load(network: &Network) -> u64 {
    u64::from(network.rules().block_weight / 16) / network.shards().len() as u64
}

impl Stream {
    /// Takes a delivery's acknowledgement, and returns those of its batches whose turn it is.
    pub fn receive<'a>(
        &mut self,
        delivery: &'a Delivery,
        light_load: u64,
        timers: &Timers,
    ) -> &'a [Arc<Batch>] {
        let before = (self.counts.acknowledged, self.counts.received);
        if self.counts.acknowledged < delivery.acknowledged {
            self.window.fade(timers.witnessed_ms(), delivery.view);
        }
        let count = delivery.acknowledged.saturating_sub(self.counts.acknowledged);
        let Self { counts, window, unacknowledged, .. } = self;
        for owed in (0..unacknowledged.len()).rev().take(count as usize) {
            unacknowledged.pop(|link| {
                counts.acknowledged += 1;
                counts.landed = link.batch.paid;
                counts.silence_ms = remaining_ms(counts.silence_ms, owed, counts.load < light_load);
                counts.load -= u64::from(link.weight);
                window.acknowledge(&link.batch);
            });
        }
        let seen = self.counts.received.checked_sub(delivery.first);
        let fresh = seen.and_then(|seen| delivery.batches.get(seen as usize..)).unwrap_or_default();
        self.counts.received += fresh.len() as u64;
        if let Some(last) = fresh.last() {
            self.counts.collected = last.paid;
        }
        // If any proof counted, a liar could keep an idle shard's backup behind what we have seen.
        if (self.counts.acknowledged, self.counts.received) != before {
            self.counts.seen_view = self.counts.seen_view.max(delivery.view);
        }
        fresh
    }

    /// How many batches have been taken from the other shard.
    pub fn received(&self) -> u64 {
        self.counts.received
    }

    /// The view of the other shard's latest block that this one has acted on.
    pub fn seen_view(&self) -> u64 {
        self.counts.seen_view
    }

    /// Queues a message that adds `net` to the other shard's accounts.
    pub fn send(&mut self, message: Message, net: i128) {
        let weight = message.weight();
        if self.open.1 + weight > BATCH_WEIGHT {
            Self::flush(slice::from_mut(self));
        }
        self.counts.load += u64::from(weight);
        self.window.add(&message);
        if self.open.0.is_empty() {
            // Most batches have one message or two.
            self.open.0.reserve_exact(2);
        }
        self.open.0.push(message);
        self.open.1 += weight;
        self.counts.paid += net;
    }

    /// The weight of its unacknowledged messages, and of the pledges that stand.
    pub fn load(&self) -> u64 {
        self.counts.load
    }

    /// Whether this block has sent anything.
    pub fn is_being_written(&self) -> bool {
        !self.open.0.is_empty()
    }

    pub fn window(&self) -> &Window {
        &self.window
    }

    pub fn window_mut(&mut self) -> &mut Window {
        &mut self.window
    }

    /// Ends a block by closing every batch that is being filled. They are hashed together.
    pub fn flush(streams: &mut [Self]) {
        let mut closed = Vec::with_capacity(streams.len());
        for stream in streams.iter_mut().filter(|it| it.is_being_written()) {
            let (messages, _) = mem::take(&mut stream.open);
            closed.push((&mut stream.unacknowledged, Batch { messages, paid: stream.counts.paid }));
        }
        BatchQueue::push_each(closed);
    }

    /// Hashes the unacknowledged batches anew, under the same numbers, so that no chain spans two formats.
    pub fn restart_chain(&mut self) {
        let batches = self.batches().map(|it| Batch::clone(it)).collect();
        self.unacknowledged = BatchQueue::new(Digest::ZERO, batches);
    }

    /// Notes that block time has moved on by `step_ms`.
    pub fn wait(&mut self, step_ms: u64) {
        if !self.unacknowledged().is_empty() {
            self.counts.silence_ms += step_ms.min(MAX_SILENCE_STEP_MS);
        }
    }

    pub fn silence_ms(&self) -> u64 {
        self.counts.silence_ms
    }

    /// Whether the other shard keeps up well enough to be sent a new transfer.
    pub fn keeps_up(&self, rules: &Rules) -> bool {
        self.counts.silence_ms < rules.silence_limit_ms.into()
    }

    /// Whether it acknowledges so soon that it can have no long queue.
    pub fn is_prompt(&self, rules: &Rules) -> bool {
        self.counts.silence_ms < (rules.silence_limit_ms / 2).into()
    }

    /// Whether it has been silent for so much longer that a new transfer is aborted, and not left to wait.
    pub fn is_gone(&self, rules: &Rules) -> bool {
        let overdue_ms = self.counts.silence_ms.checked_sub(rules.silence_limit_ms.into());
        overdue_ms >= Some((rules.vote_deadline_ms / 2).into())
    }

    /// Whether it is at least half way to its limit of weight or of silence.
    pub fn is_crowded(&self, rules: &Rules) -> bool {
        self.counts.load >= (rules.stream_weight / 2).into()
            || self.counts.silence_ms >= (rules.silence_limit_ms / 2).into()
    }

    /// Counts a pledge against the stream until it has ended, even once it is acknowledged.
    pub fn reserve(&mut self, weight: u32) {
        self.counts.load += u64::from(weight);
    }

    pub fn unreserve(&mut self, weight: u32) {
        self.counts.load -= u64::from(weight);
    }

    pub fn unacknowledged(&self) -> Range<u64> {
        let first = self.counts.acknowledged;
        first..first.saturating_add(self.unacknowledged.len() as u64)
    }

    pub fn batches(&self) -> impl ExactSizeIterator<Item = &Arc<Batch>> {
        self.unacknowledged.batches()
    }

    /// Its head, with a link that has yet to be [sealed](StreamHead::seal).
    pub fn head(&self) -> StreamHead {
        let (sent, received) = (self.unacknowledged().end, self.counts.received);
        StreamHead { sent, link: self.unacknowledged.head(), received }
    }

    /// What our commits have paid the other shard, less what we have collected from its.
    pub fn outflow(&self) -> i128 {
        self.counts.paid - self.counts.collected
    }

    /// What an audit holds against the other shard's end.
    pub fn end(&self) -> End {
        let Counts { acknowledged, received, seen_view, paid, collected, .. } = self.counts;
        End { sent: self.unacknowledged().end, acknowledged, received, seen_view, paid, collected }
    }

    /// Whether the other end bears this one out, even by the total of the last batch taken, if it still has that.
    pub fn follows(&self, other: &Self) -> bool {
        let mut totals = [other.counts.landed].into_iter().chain(other.batches().map(|it| it.paid));
        let unacknowledged = self.counts.received.checked_sub(other.counts.acknowledged);
        let paid = unacknowledged.and_then(|count| totals.nth(count as usize));
        self.end().is_borne_out_by(&other.end())
            && paid.is_none_or(|it| it == self.counts.collected)
    }

    /// What our commits have paid the other shard, and it has not acknowledged.
    pub fn in_flight(&self) -> i128 {
        self.counts.paid - self.counts.landed
    }

    /// The oldest unacknowledged batches that fit in `room`.
    pub fn slice(&self, room: u32, certified: Certified, blind: Digest, path: Path) -> Slice {
        let first = self.counts.acknowledged;
        let delivery = Delivery {
            source: certified.header.shard,
            epoch: certified.header.epoch(),
            first,
            batches: self.unacknowledged.batches().cloned().collect(),
            acknowledged: self.counts.received,
            sent: self.unacknowledged().end,
            view: certified.header.view,
        };
        let link = self.unacknowledged.base();
        let whole = Slice {
            delivery,
            proof: SliceProof { certified, link, later: vec![], blind, path, tags: vec![] },
        };
        whole.trimmed(first, room).expect("a slice reaches its own start")
    }

    /// Commits to all of it.
    pub fn summary(&self) -> impl BorshSerialize {
        let chain = (self.unacknowledged.base(), self.unacknowledged.head());
        (self.counts, self.window.summary(), chain)
    }
}

impl From<&format_1::stream::Stream> for Stream {
    fn from(old: &format_1::stream::Stream) -> Self {
        // The batches keep their numbers. They are encoded and weighed anew, and start a new chain.
        let format_1::stream::Counts {
            acknowledged,
            received,
            seen_view,
            silence_ms,
            paid,
            landed,
            collected,
            ..
        } = old.counts;
        let counts = Counts {
            acknowledged,
            received,
            seen_view,
            load: 0,
            silence_ms,
            paid,
            landed,
            collected,
        };
        let (mut stream, mut batches) = (Self { counts, ..Self::default() }, Vec::new());
        for old in old.unacknowledged.batches() {
            let batch = Batch {
                messages: old.messages.iter().map(Message::from).collect(),
                paid: old.paid,
            };
            stream.counts.load += u64::from(batch.weight());
            batch.messages.iter().for_each(|message| stream.window.add(message));
            batches.push(batch);
        }
        Self { unacknowledged: BatchQueue::new(Digest::ZERO, batches), ..stream }
    }
}

#[cfg(test)]
mod tests {
    use tallyport_protocol::ShardId;

    use super::*;

    /// Whether a stream stays available if blocks are 500 ms apart, each sends a batch of this weight,
    /// and each batch is acknowledged so many blocks later.
    fn stays_available(weight: u32, lag: u64) -> bool {
        let (mut stream, rules) = (Stream::default(), Rules::new(2, 1));
        let timers = Timers::default();
        (0..100_u64).all(|block| {
            stream.wait(500);
            let (source, acknowledged) = (ShardId(1), (block + 1).saturating_sub(lag));
            stream.receive(
                &Delivery {
                    source,
                    first: 0,
                    batches: vec![],
                    acknowledged,
                    sent: 0,
                    view: 0,
                    epoch: 0,
                },
                100,
                &timers,
            );
            (0..weight).for_each(|_| stream.send(Message::Heartbeat, 0));
            Stream::flush(slice::from_mut(&mut stream));
            stream.keeps_up(&rules)
        })
    }

    #[test]
    fn a_light_stream_may_lag_twice_as_long_as_a_heavy_one() {
        assert_eq!([3, 5, 10].map(|lag| stays_available(100, lag)), [true, false, false]);
        assert_eq!([3, 5, 10].map(|lag| stays_available(1, lag)), [true, true, false]);
    }
}
