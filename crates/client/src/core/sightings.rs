//! The newest that a client has seen of each shard.
//!
//! Every answer of a gateway names a height. So this has a lock of its own, and is read during the core's turns.

use std::{
    collections::BTreeSet,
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
    /// The shards on which the client's cooperatives live or have lived.
    homes: BTreeSet<ShardId>,
    /// How often their part has changed, and how often any shard's has.
    home_changes: u64,
    changes: u64,
}

impl State {
    fn count(&mut self, shard: ShardId, has_changed: bool) {
        self.changes += u64::from(has_changed);
        self.home_changes += u64::from(has_changed && self.homes.contains(&shard));
    }
}

impl Sightings {
    pub fn new(heights: Heights) -> Self {
        let seen = Seen { heights, ..Seen::default() };
        Self(Mutex::new(State { seen, ..State::default() }).into())
    }

    pub fn add_homes(&self, homes: BTreeSet<ShardId>) {
        let state = &mut *self.lock();
        state.home_changes += u64::from(!homes.is_subset(&state.homes));
        state.homes.extend(homes);
    }

    pub fn is_home(&self, shard: ShardId) -> bool {
        self.lock().homes.contains(&shard)
    }

    /// Every shard's height, and the headers of the homes or else of all.
    pub fn seen(&self, only_homes: bool) -> Seen {
        let State { seen, homes, .. } = &*self.lock();
        let kept = seen.headers.iter().filter(|(shard, _)| !only_homes || homes.contains(shard));
        let headers = kept.map(|(&shard, header)| (shard, header.clone())).collect();
        Seen { heights: seen.heights.clone(), headers }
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

    /// How often the homes' part has changed, or else any.
    pub fn changes(&self, only_homes: bool) -> u64 {
        let state = self.lock();
        if only_homes { state.home_changes } else { state.changes }
    }

    pub fn raise(&self, shard: ShardId, height: u64) {
        let state = &mut *self.lock();
        state.count(shard, state.seen.heights.get(shard) < height);
        state.seen.heights.raise(shard, height);
    }

    /// Forgets what it has seen of a shard that has resumed from `height`.
    pub fn go_back(&self, shard: ShardId, height: u64) {
        let state = &mut *self.lock();
        state.count(shard, true);
        state.seen.go_back(shard, height);
    }

    /// Keeps a verified header if it is its shard's latest. Returns whether it is the first.
    pub fn keep(&self, certified: &Certified) -> bool {
        let (shard, state) = (certified.header.shard, &mut *self.lock());
        let is_first = !state.seen.headers.contains_key(&shard);
        let is_latest = state.seen.keep(certified);
        state.count(shard, is_latest);
        is_first
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
