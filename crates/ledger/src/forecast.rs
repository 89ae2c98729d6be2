//! What a block would make of the requests that its leader could put in it.
//!
//! An item that cannot start has no effect, so a forecast only saves room in blocks, and keeps the
//! cooperatives' turns. `commit/room.rs` has the rules.

use std::collections::BTreeSet;

use tallyport_protocol::{
    CooperativeId, Header, Inputs, Message, Network, ShardId, SignedRequest, leaders,
};

use crate::{
    books::Books,
    commit::{Room, demands},
    moving::Pauses,
    stream::{Stream, light_load},
    timers::Timers,
};

/// The clock and the room that a block will have, once it has taken its deliveries.
#[derive(Clone)]
pub struct Forecast<'a> {
    network: &'a Network,
    shard: ShardId,
    time_ms: u64,
    timers: Timers,
    streams: Vec<Stream>,
    books: &'a Books,
    pauses: Pauses,
    /// The shards whose streams are kept for a cooperative that is further up the line.
    kept: BTreeSet<ShardId>,
}

impl<'a> Forecast<'a> {
    pub(crate) fn new(
        network: &'a Network,
        (parent, books): (&Header, &'a Books),
        (view, date_ms): (u64, u64),
        inputs: &Inputs,
    ) -> Self {
        let (shard, time_ms) = (parent.shard, Header::child_time_ms(parent.time_ms, date_ms));
        let (mut timers, mut streams) = (books.timers, books.streams.clone());
        streams.resize_with(network.shards().len(), Stream::default);
        let step_ms = timers.step(parent.time_ms, time_ms, network.rules());
        if network.resumed_from(parent).is_some() {
            timers.resume();
        }
        timers.witness(leaders::leader(shard, view), inputs.ahead_ms, time_ms != parent.time_ms);
        streams.iter_mut().for_each(|stream| stream.wait(step_ms));
        let mut pauses = books.added.pauses.clone();
        pauses.follow(network, parent);
        for delivery in &inputs.deliveries {
            let source = delivery.source;
            let batches = streams[source.index()].receive(delivery, light_load(network), &timers);
            // A block can start what its own deliveries have freed.
            let batches = if pauses.holds_any() { batches } else { &[] };
            for message in batches.iter().flat_map(|it| &it.messages) {
                if let Message::Pausing(step) = message {
                    pauses.take(network, source, step);
                }
            }
        }
        Self { network, shard, time_ms, timers, streams, books, pauses, kept: BTreeSet::new() }
    }

    /// The block's date.
    pub fn time_ms(&self) -> u64 {
        self.time_ms
    }

    /// Whether the block may start a frame with this deadline.
    pub fn is_in_time(&self, start_by_ms: u64) -> bool {
        self.timers.allow_start(start_by_ms)
    }

    /// Takes the room that a request needs, if it has enough without a turn.
    pub fn take(&mut self, signed: &SignedRequest) -> bool {
        let is_enough = self.room(signed) == Room::Enough;
        if is_enough {
            self.fill(signed);
        }
        is_enough
    }

    /// Whether a request that was not [taken](Self::take) could start in a turn.
    pub fn needs_turn(&self, signed: &SignedRequest) -> bool {
        matches!(self.room(signed), Room::InTurn | Room::Taken)
    }

    /// A cooperative's place in the line for [turns](Self::take_in_turn).
    pub fn place_in_line(&self, cooperative: CooperativeId) -> usize {
        self.books.turns.place(cooperative)
    }

    /// Gives a request its cooperative's turn, after the block's other requests. If one of its streams is still
    /// full of another's turn, they are all kept for it, so that it needs no luck to find them free at once.
    pub fn take_in_turn(&mut self, signed: &SignedRequest) -> bool {
        let demands = demands(self.network, self.shard, signed, self.time_ms);
        let mut shards = demands.iter().map(|&(shard, _)| shard);
        match self.room(signed) {
            Room::InTurn if !shards.any(|it| self.kept.contains(&it)) => {
                self.fill(signed);
                return true;
            }
            Room::Taken => self.kept.extend(shards),
            _ => {}
        }
        false
    }

    fn room(&self, signed: &SignedRequest) -> Room {
        Room::find(
            self.network,
            self.shard,
            (&self.streams, self.books, &self.pauses),
            signed,
            self.time_ms,
        )
    }

    fn fill(&mut self, signed: &SignedRequest) {
        for &(shard, weight) in &demands(self.network, self.shard, signed, self.time_ms) {
            self.streams[shard.index()].window_mut().take(signed.request.key.submitter, weight);
        }
    }
}
