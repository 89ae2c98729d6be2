//! This shard's end of its two streams with another shard.

use std::{mem, ops::Range, slice, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{Network, QUORUM, Rules};

use crate::data::{Batch, Delivery, Message, StreamHead};

use crate::{
    batch_queue::BatchQueue,
    commit::{Asked, Outstanding},
    timers::Timers,
};

const MAX_SILENCE_STEP_MS: u64 = 1_000;

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Stream {
    pub counts: Counts,
    pub unacknowledged: BatchQueue,
    pub outstanding: Outstanding,
    pub asked: Asked,
    #[borsh(skip)]
    pub open: (Vec<Message>, u32),
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Counts {
    pub acknowledged: u64,
    pub received: u64,
    pub seen_view: u64,
    pub load: u64,
    pub silence_ms: u64,
    pub witnessed_silence_ms: u64,
    pub counted_ms: u64,
    pub leaders_since: u8,
    pub paid: i128,
    pub landed: i128,
    pub collected: i128,
}

fn remaining_ms(silence_ms: u64, owed: usize, is_light: bool) -> u64 {
    match owed as u64 {
        0 => 0,
        owed if is_light => silence_ms - 4 * silence_ms / (3 * (owed + 1)),
        owed => silence_ms - 2 * silence_ms / (3 * (owed + 1)),
    }
}

pub(crate) fn light_load(network: &Network) -> u64 {
    u64::from(network.rules().block_weight / 16) / network.shards().len() as u64
}

impl Stream {
    pub(crate) fn receive<'a>(
        &mut self,
        delivery: &'a Delivery,
        light_load: u64,
        timers: &Timers,
    ) -> &'a [Arc<Batch>] {
        let before = (self.counts.acknowledged, self.counts.received);
        while self.counts.acknowledged < delivery.acknowledged
            && let Some(link) = self.unacknowledged.pop()
        {
            self.counts.acknowledged += 1;
            self.counts.landed = link.batch.paid;
            let (owed, is_light) = (self.batches().len(), self.counts.load < light_load);
            let Counts { silence_ms, witnessed_silence_ms, counted_ms, .. } = &mut self.counts;
            for silence_ms in [silence_ms, witnessed_silence_ms] {
                *silence_ms = remaining_ms(*silence_ms, owed, is_light);
            }
            // It makes up as much for the silence that has yet to be witnessed.
            let uncounted_ms = timers.claimed_ms().saturating_sub(*counted_ms);
            *counted_ms += uncounted_ms - remaining_ms(uncounted_ms, owed, is_light);
            self.counts.load -= u64::from(link.weight);
            link.batch.credits().for_each(|credit| self.outstanding.remove(credit));
            link.batch.messages.iter().for_each(|message| self.asked.remove(message));
        }
        self.rest(timers);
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

    pub(crate) fn received(&self) -> u64 {
        self.counts.received
    }

    pub(crate) fn send(&mut self, message: Message, net: i128) {
        let weight = message.weight();
        if self.open.1 + weight > Batch::MAX_WEIGHT {
            Self::flush(slice::from_mut(self));
        }
        self.counts.load += u64::from(weight);
        if let Message::Credit(credit) = &message {
            self.outstanding.add(credit);
        }
        self.asked.add(&message);
        self.open.0.push(message);
        self.open.1 += weight;
        self.counts.paid += net;
    }

    pub(crate) fn is_being_written(&self) -> bool {
        !self.open.0.is_empty()
    }

    pub(crate) fn outstanding(&self) -> &Outstanding {
        &self.outstanding
    }

    pub(crate) fn asked(&self) -> &Asked {
        &self.asked
    }

    pub(crate) fn flush(streams: &mut [Self]) {
        let closed = streams.iter_mut().filter_map(|stream| Some((stream.close()?, stream)));
        let closed = Vec::from_iter(closed);
        let digests = Batch::digests(closed.iter().map(|(batch, _)| batch));
        for ((batch, stream), digest) in closed.into_iter().zip(digests) {
            stream.unacknowledged.push(batch, digest);
        }
    }

    fn close(&mut self) -> Option<Batch> {
        let (messages, _) = mem::take(&mut self.open);
        (!messages.is_empty()).then_some(Batch { messages, paid: self.counts.paid })
    }

    fn rest(&mut self, timers: &Timers) -> bool {
        let is_idle = self.unacknowledged().is_empty();
        if is_idle {
            (self.counts.counted_ms, self.counts.leaders_since) = (timers.elapsed_ms(), 0);
        }
        is_idle
    }

    pub(crate) fn wait(&mut self, step_ms: u64, timers: &Timers, leader: u8) {
        if self.rest(timers) {
            return;
        }
        let (counts, witnessed_ms) = (&mut self.counts, timers.witnessed_ms());
        counts.silence_ms += step_ms.min(MAX_SILENCE_STEP_MS);
        counts.witnessed_silence_ms +=
            witnessed_ms.saturating_sub(counts.counted_ms).min(MAX_SILENCE_STEP_MS);
        // A liar may have dated the sending ahead. Once a quorum has led since, its true time has been witnessed.
        counts.leaders_since |= 1 << leader;
        if counts.counted_ms <= witnessed_ms || counts.leaders_since.count_ones() >= QUORUM as u32 {
            (counts.counted_ms, counts.leaders_since) = (witnessed_ms, 0);
        }
    }

    pub(crate) fn keeps_up(&self, rules: &Rules) -> bool {
        self.counts.silence_ms < rules.silence_limit_ms.into()
    }

    pub(crate) fn is_full(&self, rules: &Rules) -> bool {
        self.counts.load >= rules.stream_weight.into()
    }

    pub(crate) fn overdue_ms(&self, rules: &Rules) -> Option<u64> {
        self.counts.silence_ms.checked_sub(rules.silence_limit_ms.into())
    }

    pub(crate) fn is_crowded(&self, rules: &Rules) -> bool {
        self.counts.load >= (rules.stream_weight / 2).into()
            || self.counts.witnessed_silence_ms >= (rules.silence_limit_ms / 2).into()
    }

    pub(crate) fn may_be_crowded(&self, rules: &Rules) -> bool {
        self.is_crowded(rules) || self.counts.silence_ms >= (rules.silence_limit_ms / 2).into()
    }

    pub(crate) fn is_behind(&self, rules: &Rules) -> bool {
        self.counts.load >= (rules.stream_weight / 2).into()
            || self.counts.silence_ms >= (rules.silence_limit_ms / 3).into()
    }

    pub(crate) fn reserve(&mut self, weight: u32) {
        self.counts.load += u64::from(weight);
    }

    pub(crate) fn unreserve(&mut self, weight: u32) {
        self.counts.load -= u64::from(weight);
    }

    pub(crate) fn unacknowledged(&self) -> Range<u64> {
        let first = self.counts.acknowledged;
        first..first.saturating_add(self.unacknowledged.batches().len() as u64)
    }

    pub(crate) fn batches(&self) -> impl ExactSizeIterator<Item = &Arc<Batch>> {
        self.unacknowledged.batches()
    }

    pub(crate) fn head(&self) -> StreamHead {
        let (sent, received) = (self.unacknowledged().end, self.counts.received);
        StreamHead { sent, link: self.unacknowledged.head(), received }
    }

    pub(crate) fn summary(&self) -> impl BorshSerialize {
        let chain = (self.unacknowledged.base(), self.unacknowledged.head());
        (self.counts, &self.outstanding, &self.asked, chain)
    }
}
