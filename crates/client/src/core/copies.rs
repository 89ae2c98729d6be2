//! The lookups that one replica is sent for decisions that may be on their way already.
//!
//! A late decision is usually in a queue on the client's own line, and a copy costs that line several times as much. So copies get
//! [a small part](REST) of its time, shared by the links that have any to take. A link takes them in batches, one at a time, each
//! between two pings. The time between the two pongs is what the batch has cost the replica and the line, whatever their distance,
//! and a late first pong adds to it. That sets the rest before the next batch, and the proofs that came in that time set its size.
//!
//! A liar can stop only its own link, and is otherwise one more that shares. A lookup whose call ends while it waits here is never sent.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use tallyport_protocol::{
    RequestKey,
    wire::{MAX_ITEMS, Serial, ToReplica},
};

use crate::clock::Moment;

/// All links together take about so many copies unmeasured, and as many in their first batches.
const UNMEASURED: usize = 96;

const LEAST_BATCH: usize = 8;

/// A batch is sized to cost about this, and to bring at most so many times the last one's proofs.
const BATCH_COST: Duration = Duration::from_millis(25);
const GROWTH: usize = 4;

/// A first pong that is later than the earliest by more than this has queued.
const JITTER: Duration = Duration::from_millis(50);

/// A link rests for so many times what its batch has cost, for each link that shares the line.
const REST: u32 = 8;

/// No rest is longer, and pongs that take this long count as lost.
const LONGEST_REST: Duration = Duration::from_secs(4);

/// The pings for [clocks](super::clock_offsets) never count so far.
const FIRST_SERIAL: Serial = 1 << 62;

#[derive(Default)]
pub struct Copies {
    /// Oldest first, and the same as a set. They are of calls that were open at the last batch, or have been since.
    queue: VecDeque<RequestKey>,
    queued: BTreeSet<RequestKey>,
    /// How many have gone since a batch last emptied the queue.
    unmeasured: usize,
    size: Option<usize>,
    not_before: Moment,
    batches: u64,
    /// The shortest time until a first pong.
    round_trip: Option<Duration>,
    /// The latest, until its second pong has come.
    batch: Option<Batch>,
}

struct Batch {
    left: Moment,
    first_pong: Option<Moment>,
    proofs: usize,
}

impl Copies {
    pub fn add(&mut self, key: RequestKey) {
        if self.queued.insert(key) {
            self.queue.push_back(key);
        }
    }

    /// Whether so many copies may be drawn at once and unmeasured, while so many `links` share the line. If so, they are counted.
    pub fn admits(&mut self, now: Moment, count: usize, links: usize) -> bool {
        let most = (UNMEASURED / links).min(self.size.unwrap_or(usize::MAX));
        let is_admitted = self.not_before <= now && self.unmeasured + count <= most;
        self.unmeasured += if is_admitted { count } else { 0 };
        is_admitted
    }

    pub fn next_due(&self) -> Option<Moment> {
        (!self.queue.is_empty()).then_some(self.not_before)
    }

    /// The messages that may go now.
    pub fn take(
        &mut self,
        now: Moment,
        links: usize,
        is_open: impl Fn(RequestKey) -> bool,
    ) -> Vec<ToReplica> {
        if now < self.not_before {
            return Vec::new();
        }
        if self.batch.take().is_some() {
            self.size = Some(LEAST_BATCH);
        }
        self.queue.retain(|key| is_open(*key) || !self.queued.remove(key));
        let size = self.size.unwrap_or(UNMEASURED / links).max(LEAST_BATCH);
        let count = self.queue.len().min(size);
        if count == 0 {
            return Vec::new();
        }
        let lookup = self.queue.drain(..count).inspect(|key| _ = self.queued.remove(key));
        let lookup = ToReplica::Lookup(lookup.collect());
        if self.admits(now, count, links) {
            return vec![lookup];
        }
        self.batches += 1;
        self.batch = Some(Batch { left: now, first_pong: None, proofs: 0 });
        self.unmeasured = if self.queue.is_empty() { 0 } else { UNMEASURED };
        self.not_before = now + LONGEST_REST;
        let [before, after] = self.serials().map(ToReplica::Ping);
        vec![before, lookup, after]
    }

    /// Notes so many proofs from the replica.
    pub fn heard(&mut self, count: usize) {
        if let Some(Batch { first_pong: Some(_), proofs, .. }) = &mut self.batch {
            *proofs += count;
        }
    }

    pub fn pong(&mut self, now: Moment, serial: Serial, links: usize) {
        let [before, after] = self.serials();
        let Some(Batch { left, first_pong, proofs }) = &mut self.batch else { return };
        if serial == before {
            first_pong.get_or_insert(now);
        } else if serial == after {
            let first = first_pong.unwrap_or(now) - *left;
            let round_trip =
                *self.round_trip.insert(self.round_trip.map_or(first, |it| it.min(first)));
            // After a lost packet both pongs come at once, and late.
            let cost = (now - *left - first.min(round_trip + JITTER)).max(Duration::from_micros(1));
            let fitting = (*proofs as f64 * BATCH_COST.div_duration_f64(cost)) as usize;
            let grown = fitting.min(*proofs * GROWTH).min(MAX_ITEMS);
            // A few proofs that came quickly do not show that the line has narrowed.
            let known = self.size.unwrap_or(UNMEASURED / links);
            self.size = Some(grown.max(if cost < BATCH_COST { known } else { 0 }).max(LEAST_BATCH));
            self.not_before = now + (cost * REST * links as u32).min(LONGEST_REST);
            self.batch = None;
        }
    }

    /// Those of the latest batch's pings.
    fn serials(&self) -> [Serial; 2] {
        [0, 1].map(|it| FIRST_SERIAL + 2 * self.batches + it)
    }
}
