//! What is remembered of a segment of the store that has been proved to lack an id: which ids it has.
//!
//! That proof hashes all of the segment's decisions. Keys that were old when they were sent stretch the catalog's
//! spans until they overlap, and every lookup would then read and prove the same segments again.
//! A roster takes four bytes for each id, so many more fit in memory than segments do.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tallyport_protocol::RequestKey;

/// How many ids the rosters have in all.
const KEPT_IDS: usize = 2 << 20;

/// A roster counts as at least this many, which bounds the number of rosters too.
const LEAST_IDS: usize = 512;

/// The fingerprints of all of one segment's ids, ascending.
pub struct Roster(Vec<u32>);

impl Roster {
    pub fn of(keys: &[RequestKey]) -> Self {
        let mut prints = Vec::from_iter(keys.iter().copied().map(fingerprint));
        prints.sort_unstable();
        Self(prints)
    }

    /// Whether the segment could have this id. A false match costs only a read.
    pub fn may_have(&self, key: RequestKey) -> bool {
        self.0.binary_search(&fingerprint(key)).is_ok()
    }

    fn weight(&self) -> usize {
        self.0.len().max(LEAST_IDS)
    }
}

/// The rosters that were made last, by the numbers of their segments.
#[derive(Default)]
pub struct Rosters {
    by_number: BTreeMap<u64, Arc<Roster>>,
    /// Oldest first, with their weights.
    made: VecDeque<(u64, usize)>,
    weight: usize,
}

impl Rosters {
    pub fn get(&self, number: u64) -> Option<Arc<Roster>> {
        self.by_number.get(&number).cloned()
    }

    pub fn insert(&mut self, number: u64, roster: Roster) {
        let weight = roster.weight();
        if self.by_number.insert(number, roster.into()).is_none() {
            self.made.push_back((number, weight));
            self.weight += weight;
        }
        while self.weight > KEPT_IDS
            && let Some((oldest, weight)) = self.made.pop_front()
        {
            self.by_number.remove(&oldest);
            self.weight -= weight;
        }
    }
}

fn fingerprint(key: RequestKey) -> u32 {
    crc32fast::hash(&key.id.0) ^ key.submitter.0
}
