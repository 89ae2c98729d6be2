//! When a shard may be the first to execute a change of seat: once the last one has taken effect.
//!
//! | It waits | Or else |
//! |---|---|
//! | Until the seat's shard has a final block in its latest term | That shard could fall terms behind. Its tip's signers would be retired, and a replica that lags would not believe them |
//! | For a [rest](REST_BLOCKS) after any shard's change of term | Streams stand still during a change, and would not move between two |
//!
//! Voters hold a leader to this, so it binds a council however that submits. A shard that follows another waits for nothing.

use std::{mem, time::Duration};

use tallyport_ledger::Branch;
use tallyport_protocol::{Amendment, Change, FAULTS, Network, REPLICAS, ShardId, term};

use crate::{
    host::Host,
    messages::{Envelope, PeerMessage},
};

/// How many intervals between blocks the streams get between two changes, so that no transfer has to wait for both.
const REST_BLOCKS: u32 = 8;

/// The pause between two questions for a shard that has yet to show its term.
const ASKING_PAUSE: Duration = Duration::from_millis(300);

/// Besides a round trip, the time in which news of an amendment reaches every replica, and a block that was made before that arrives.
const NEWS_MS: u32 = 20;

#[derive(Default)]
pub(crate) struct Seating {
    /// By shard, the epoch of the latest term in which it is known to have a final block.
    shown: Vec<u32>,
    /// That and each shard's latest term at the last tick, and since when they have been the same.
    seen: (Vec<[u32; 2]>, Duration),
    is_rested: bool,
    /// The epoch that every correct leader has had time to hear of, and the one that it will have by that time.
    spread: Option<(u32, u32, Duration)>,
    /// How often shards have been asked, and when that is next due.
    asked: (usize, Duration),
}

impl Seating {
    /// Whether a final block of this shard and view would be of a later term than any so far.
    pub fn is_news(&self, shard: ShardId, view: u64) -> bool {
        self.shown.get(shard.index()).is_some_and(|&shown| shown < term::epoch_of_view(view))
    }

    /// Takes the view of a shard's block that is known to be final.
    pub fn note_final(&mut self, shard: ShardId, view: u64) {
        if self.is_news(shard, view) {
            self.shown[shard.index()] = term::epoch_of_view(view);
        }
    }

    /// Returns the questions for shards whose streams have not shown their terms. Of those asked in each, one is correct.
    pub fn tick(&mut self, host: &Host, settled: Branch<'_>, now: Duration) -> Vec<Envelope> {
        let Host { network, me, .. } = host;
        let way = Duration::from_millis((network.timing().round_trip_ms + NEWS_MS).into());
        let (epoch, next, due) = self.spread.get_or_insert((0, network.epoch(), now));
        if *due <= now {
            (*epoch, *next, *due) = (*next, network.epoch(), now + way);
        }
        self.shown.resize(network.shards().len(), 0);
        self.note_final(me.shard, settled.header().view);
        settled.next_network().shards().for_each(|it| self.note_final(it, settled.seen_view(it)));

        let terms = network.shards().map(|it| [self.shown[it.index()], network.term_epoch(it)]);
        if mem::replace(&mut self.seen.0, terms.collect()) != self.seen.0 {
            self.seen.1 = now;
        }
        let interval = Duration::from_millis(network.timing().block_interval_ms.into());
        self.is_rested = self.seen.1 + interval * REST_BLOCKS <= now;

        if now < self.asked.1 {
            return Vec::new();
        }
        self.asked = (self.asked.0 + 1, now + ASKING_PAUSE);
        let first = usize::from(me.index) + self.asked.0 * (FAULTS + 1);
        let some = Vec::from_iter((first..=first + FAULTS).map(|it| (it % REPLICAS) as u8));
        let ask = |shard| {
            Envelope::Outsiders(
                shard,
                some.clone(),
                PeerMessage::WantTerm(network.term_epoch(shard)),
            )
        };
        let others = network.shards().filter(|&it| it != me.shard);
        others.filter(|&it| self.is_changing(network, it)).map(ask).collect()
    }

    /// The network without the news of the last moment, which a correct leader may lack. To go by that is as safe as to hear it later.
    pub fn commonly_known<'a>(&self, network: &'a Network) -> &'a Network {
        self.spread.and_then(|(epoch, ..)| network.at(epoch).ok()).unwrap_or(network)
    }

    /// Whether this amendment, which no shard is known to have executed, may be.
    pub fn allows(&self, network: &Network, amendment: &Amendment) -> bool {
        amendment.changes.iter().all(|change| match change {
            Change::Seat { seat, .. } => {
                // One in between, in a block that is not final yet, may change a seat too.
                amendment.number == network.epoch() + 1
                    && self.is_rested
                    && !self.is_changing(network, seat.shard)
            }
            _ => true,
        })
    }

    /// A halted shard goes on only by a resume, which the council vouches for.
    fn is_changing(&self, network: &Network, shard: ShardId) -> bool {
        self.shown.get(shard.index()).copied().unwrap_or(0) < network.term_epoch(shard)
            && !network.is_halted(shard)
    }
}
