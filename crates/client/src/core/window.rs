//! The bound on the number of one cooperative's requests, sent or deferred, and which may be refused.
//!
//! It bounds memory, and keeps every outstanding id among those that home remembers. Overload is for the
//! [allowances](super::allowances).
//!
//! "Refused" promises that the request does not apply, so it cannot be said of one that may have
//! been sent before. Such repeats go beyond the window, into room kept for them.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_protocol::{RequestId, Rules, ShardId};

use super::allowances::Path;

/// The requests that visit one other shard may hold this many places for each that is free. So they
/// never take the last, however long they wait.
const SHARE: usize = 3;

/// How many of the newest ids sent are remembered. Any older id may have been sent.
const REMEMBERED_IDS: usize = 4_096;

pub struct Window {
    size: usize,
    /// The bound on all requests, repeats included.
    ceiling: usize,
    outstanding: usize,
    /// How many of them visit each other shard.
    visiting: BTreeMap<ShardId, usize>,
    sent: BTreeSet<RequestId>,
    newest_forgotten: Option<RequestId>,
}

impl Window {
    pub fn new(size: usize, rules: &Rules) -> Self {
        let remembered = rules.remembered_ids as usize;
        Self {
            size: size.min(remembered * 3 / 4).max(1),
            ceiling: remembered.saturating_sub(1).max(1),
            outstanding: 0,
            visiting: BTreeMap::new(),
            sent: BTreeSet::new(),
            newest_forgotten: None,
        }
    }

    pub fn may_have_sent(&self, id: RequestId) -> bool {
        Some(id) <= self.newest_forgotten || self.sent.contains(&id)
    }

    /// Notes that an id has left this client, and can no longer be refused.
    pub fn note_sent(&mut self, id: RequestId) {
        if Some(id) > self.newest_forgotten
            && self.sent.insert(id)
            && self.sent.len() > REMEMBERED_IDS
        {
            self.newest_forgotten = self.sent.pop_first();
        }
    }

    pub fn has_room(&self, path: &Path) -> bool {
        let share = self.size.saturating_sub(self.outstanding) * SHARE;
        share > 0 && path.abroad().all(|shard| self.visiting.get(&shard) < Some(&share))
    }

    pub fn has_room_for_a_repeat(&self) -> bool {
        self.outstanding < self.ceiling
    }

    pub fn enter(&mut self, path: &Path) {
        self.outstanding += 1;
        path.abroad().for_each(|shard| *self.visiting.entry(shard).or_default() += 1);
    }

    pub fn leave(&mut self, path: &Path) {
        self.outstanding -= 1;
        path.abroad().for_each(|shard| *self.visiting.entry(shard).or_default() -= 1);
    }
}
