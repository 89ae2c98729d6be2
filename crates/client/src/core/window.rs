//! The bound on the number of one cooperative's outstanding requests, and which may be refused.
//!
//! Its full size bounds the client's memory, and predicts nothing of a shard's speed. But what home cannot start in time
//! is withdrawn, and aborts take room too. So once overload has shown, the window is *narrow*: it holds what home has
//! [lately](LATELY) decided, not counting withdrawals. It then widens by itself, since a slow path may need more.
//!
//! "Refused" promises that the request does not apply, so it cannot be said of one that may have
//! been sent before. Such repeats go beyond the window, into room kept for them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_protocol::{RequestId, ShardId};

use crate::clock::Moment;

/// The requests that visit one other shard may hold this many places for each that is free. So they
/// never take the last, however long they wait.
const SHARE: usize = 3;

/// How many of the newest ids sent are remembered. Any older id may have been sent.
const REMEMBERED_IDS: usize = 4_096;

/// The room beyond the window, for repeats and withdrawals.
const SPARE: usize = 4_096;

/// Decisions fade in this time, which is so how long a narrow window's requests wait. It is half of an attempt's life.
const LATELY: Duration = Duration::from_millis(1_500);

/// However narrow, a window holds this many.
const LEAST_SIZE: usize = 16;

/// In this time a narrow window grows to three times what has been decided, and then it is full size again.
pub const NARROW_FOR: Duration = Duration::from_secs(10);

/// So many times what has lately been decided cannot start in time.
const HOPELESS: usize = 2;

pub struct Window {
    size: usize,
    narrow_until: Moment,
    /// How many requests had lately been decided at that moment.
    decided: (f64, Moment),
    outstanding: usize,
    /// How many of them visit each other shard.
    visiting: BTreeMap<ShardId, usize>,
    sent: BTreeSet<RequestId>,
    newest_forgotten: Option<RequestId>,
}

impl Window {
    pub fn new(size: usize) -> Self {
        Self {
            size: size.max(1),
            narrow_until: Moment::ZERO,
            decided: (0.0, Moment::ZERO),
            outstanding: 0,
            visiting: BTreeMap::new(),
            sent: BTreeSet::new(),
            newest_forgotten: None,
        }
    }

    pub fn outstanding(&self) -> usize {
        self.outstanding
    }

    /// A window of this size has room for so many requests, even if all visit one shard.
    pub fn sure_size(size: usize) -> usize {
        size / (SHARE + 1) * SHARE
    }

    pub fn may_have_sent(&self, id: RequestId) -> bool {
        Some(id) <= self.newest_forgotten || self.sent.contains(&id)
    }

    /// Whether there is room for a new request that visits these other shards.
    pub fn has_room(&self, now: Moment, abroad: impl Iterator<Item = ShardId>) -> bool {
        if !self.is_narrow(now) {
            return self.has_room_at_full_size(abroad);
        }
        let times = 3.0 - 2.0 * (self.narrow_until - now).div_duration_f64(NARROW_FOR);
        self.fits(self.size.min(LEAST_SIZE + (self.lately_decided(now) * times) as usize), abroad)
    }

    pub fn has_room_at_full_size(&self, abroad: impl Iterator<Item = ShardId>) -> bool {
        self.fits(self.size, abroad)
    }

    fn fits(&self, size: usize, mut abroad: impl Iterator<Item = ShardId>) -> bool {
        let share = size.saturating_sub(self.outstanding).saturating_mul(SHARE);
        share > 0 && abroad.all(|shard| self.visiting.get(&shard) < Some(&share))
    }

    /// Whether home would have to be quicker than it has been, to start all that is outstanding. A few dozen show nothing.
    pub fn is_hopeless(&self, now: Moment) -> bool {
        self.outstanding > HOPELESS * (2 * LEAST_SIZE + self.lately_decided(now) as usize)
    }

    pub fn is_narrow(&self, now: Moment) -> bool {
        now < self.narrow_until
    }

    pub fn narrow(&mut self, now: Moment) {
        self.narrow_until = now + NARROW_FOR;
    }

    /// Counts a request that home had room for.
    pub fn count_decision(&mut self, now: Moment) {
        self.decided = (self.lately_decided(now) + 1.0, now);
    }

    fn lately_decided(&self, now: Moment) -> f64 {
        let (count, then) = self.decided;
        count / (1.0 + (now - then).div_duration_f64(LATELY))
    }

    pub fn has_spare_room(&self) -> bool {
        self.outstanding < self.size.saturating_add(SPARE)
    }

    /// Takes a request in. Its id can no longer be refused.
    pub fn enter(&mut self, id: RequestId, abroad: &[ShardId]) {
        self.outstanding += 1;
        abroad.iter().for_each(|&shard| *self.visiting.entry(shard).or_default() += 1);
        if Some(id) > self.newest_forgotten
            && self.sent.insert(id)
            && self.sent.len() > REMEMBERED_IDS
        {
            self.newest_forgotten = self.sent.pop_first();
        }
    }

    pub fn leave(&mut self, abroad: &[ShardId]) {
        self.outstanding -= 1;
        abroad.iter().for_each(|&shard| *self.visiting.entry(shard).or_default() -= 1);
    }
}
