//! The newest that a client has seen of each shard.
//!
//! Every answer of a gateway names a height. So this has a lock of its own, and is read during the core's turns.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
};

use tallyport_protocol::{Certified, ShardId};

use crate::{Heights, Seen};

/// Clones share it.
#[derive(Clone, Default)]
pub struct Sightings(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    seen: Seen,
    /// How often each shard's part has changed.
    changes: BTreeMap<ShardId, u64>,
}

impl Sightings {
    pub fn new(heights: Heights) -> Self {
        let seen = Seen { heights, ..Seen::default() };
        Self(Mutex::new(State { seen, ..State::default() }).into())
    }

    pub fn seen(&self) -> Seen {
        self.lock().seen.clone()
    }

    pub fn heights(&self) -> Heights {
        self.lock().seen.heights.clone()
    }

    pub fn height(&self, shard: ShardId) -> u64 {
        self.lock().seen.heights.get(shard)
    }

    pub fn latest(&self, shard: ShardId) -> Option<Certified> {
        self.lock().seen.headers.get(&shard).cloned()
    }

    /// How often one shard's part has changed, or else any.
    pub fn changes(&self, only: Option<ShardId>) -> u64 {
        let changes = &self.lock().changes;
        only.map_or_else(|| changes.values().sum(), |it| changes.get(&it).copied().unwrap_or(0))
    }

    pub fn raise(&self, shard: ShardId, height: u64) {
        let State { seen, changes } = &mut *self.lock();
        *changes.entry(shard).or_default() += u64::from(seen.heights.get(shard) < height);
        seen.heights.raise(shard, height);
    }

    /// Forgets what it has seen of a shard that has resumed from `height`.
    pub fn go_back(&self, shard: ShardId, height: u64) {
        let State { seen, changes } = &mut *self.lock();
        *changes.entry(shard).or_default() += 1;
        seen.go_back(shard, height);
    }

    /// Keeps a verified header if it is its shard's latest. Returns whether it is the first.
    pub fn keep(&self, certified: &Certified) -> bool {
        let (shard, State { seen, changes }) = (certified.header.shard, &mut *self.lock());
        let is_first = !seen.headers.contains_key(&shard);
        *changes.entry(shard).or_default() += u64::from(seen.keep(certified));
        is_first
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
