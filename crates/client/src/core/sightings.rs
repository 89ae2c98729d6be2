//! The newest that a client has seen of each shard.
//!
//! Every answer of a gateway names a height. So this has a lock of its own, and is read during the core's turns.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
};

use tallyport_protocol::{Certified, ShardId};

use crate::Heights;

/// Clones share it.
#[derive(Clone, Default)]
pub struct Sightings(Arc<Mutex<Seen>>);

#[derive(Default)]
struct Seen {
    /// An earlier client's may be above any header here.
    heights: Heights,
    latest: BTreeMap<ShardId, Certified>,
}

impl Sightings {
    pub fn new(heights: Heights) -> Self {
        Self(Mutex::new(Seen { heights, latest: BTreeMap::new() }).into())
    }

    pub fn heights(&self) -> Heights {
        self.lock().heights.clone()
    }

    pub fn height(&self, shard: ShardId) -> u64 {
        self.lock().heights.get(shard)
    }

    pub fn latest(&self, shard: ShardId) -> Option<Certified> {
        self.lock().latest.get(&shard).cloned()
    }

    pub fn raise(&self, shard: ShardId, height: u64) {
        self.lock().heights.raise(shard, height);
    }

    /// Forgets what it has seen of a shard that has resumed from `height`.
    pub fn go_back(&self, shard: ShardId, height: u64) {
        let Seen { heights, latest } = &mut *self.lock();
        let kept = |(it, seen): (_, u64)| (it, if it == shard { seen.min(height) } else { seen });
        *heights = heights.iter().map(kept).collect();
        latest.remove(&shard);
    }

    /// Keeps a verified header if it is its shard's latest. Returns whether it is the first.
    pub fn keep(&self, certified: &Certified) -> bool {
        let (header, latest) = (&certified.header, &mut self.lock().latest);
        latest.get(&header.shard).is_none_or(|it| it.header.height < header.height)
            && latest.insert(header.shard, certified.clone()).is_none()
    }

    fn lock(&self) -> MutexGuard<'_, Seen> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
