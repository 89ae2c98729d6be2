//! The bound on the number of one cooperative's open calls, which bounds the client's memory, and which ids may be refused.
//!
//! "Refused" promises that the request does not apply, so it cannot be said of one that may have
//! been sent before. Such repeats go beyond the quota, into room kept for them.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_protocol::{RequestId, ShardId};

/// The calls that visit one other shard may hold this many places for each that is free. So they
/// never take the last, however long they wait.
const SHARE: usize = 3;

/// How many of the newest ids sent are remembered. Any older id may have been sent.
const REMEMBERED_IDS: usize = 4_096;

/// The room beyond the quota, for repeats and cancellations.
const SPARE: usize = 4_096;

pub struct Quota {
    size: usize,
    open: usize,
    /// How many of them visit each other shard.
    visiting: BTreeMap<ShardId, usize>,
    sent: BTreeSet<RequestId>,
    newest_forgotten: Option<RequestId>,
}

impl Quota {
    pub fn new(size: usize) -> Self {
        let (open, visiting, sent, newest_forgotten) = Default::default();
        Self { size: size.max(1), open, visiting, sent, newest_forgotten }
    }

    /// A quota of this size has room for so many calls, even if all visit one shard.
    pub fn sure_size(size: usize) -> usize {
        size / (SHARE + 1) * SHARE
    }

    /// Whether there is room for a new call that visits these other shards.
    pub fn has_room(&self, abroad: &[ShardId]) -> bool {
        let share = self.size.saturating_sub(self.open).saturating_mul(SHARE);
        share > 0 && abroad.iter().all(|shard| self.visiting.get(shard) < Some(&share))
    }

    pub fn has_spare_room(&self) -> bool {
        self.open < self.size.saturating_add(SPARE)
    }

    pub fn enter(&mut self, abroad: &[ShardId]) {
        self.open += 1;
        abroad.iter().for_each(|&shard| *self.visiting.entry(shard).or_default() += 1);
    }

    pub fn leave(&mut self, abroad: &[ShardId]) {
        self.open -= 1;
        abroad.iter().for_each(|&shard| *self.visiting.entry(shard).or_default() -= 1);
    }

    pub fn may_have_sent(&self, id: RequestId) -> bool {
        Some(id) <= self.newest_forgotten || self.sent.contains(&id)
    }

    /// Notes an id that can no longer be refused.
    pub fn note_sent(&mut self, id: RequestId) {
        if Some(id) > self.newest_forgotten
            && self.sent.insert(id)
            && self.sent.len() > REMEMBERED_IDS
        {
            self.newest_forgotten = self.sent.pop_first();
        }
    }
}
