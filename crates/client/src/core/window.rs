//! The fixed bound on the number of one cooperative's outstanding requests, and which may be refused.
//!
//! It bounds the client's memory. It predicts nothing of a shard's speed: what home cannot start in time lapses.
//!
//! "Refused" promises that the request does not apply, so it cannot be said of one that may have
//! been sent before. Such repeats go beyond the window, into room kept for them.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_protocol::{RequestId, ShardId};

/// The requests that visit one other shard may hold this many places for each that is free. So they
/// never take the last, however long they wait.
const SHARE: usize = 3;

/// How many of the newest ids sent are remembered. Any older id may have been sent.
const REMEMBERED_IDS: usize = 4_096;

/// The room beyond the window, for repeats and withdrawals.
const SPARE: usize = 4_096;

pub struct Window {
    size: usize,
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
    pub fn has_room(&self, mut abroad: impl Iterator<Item = ShardId>) -> bool {
        let share = self.size.saturating_sub(self.outstanding).saturating_mul(SHARE);
        share > 0 && abroad.all(|shard| self.visiting.get(&shard) < Some(&share))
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
