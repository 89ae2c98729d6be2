//! Some entries in memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tallyport_protocol::Entry;

/// Any of one cooperative's entries, by number and by account. When it is full, the one that was put
/// there first makes room.
pub struct Shelf {
    capacity: usize,
    entries: BTreeMap<u64, Entry>,
    /// Members and numbers.
    places: BTreeSet<(u64, u64)>,
    arrivals: VecDeque<u64>,
}

impl Shelf {
    /// An empty shelf for this many entries.
    pub fn new(capacity: usize) -> Self {
        let (entries, places, arrivals) = Default::default();
        Self { capacity, entries, places, arrivals }
    }

    /// Keeps an entry.
    pub fn put(&mut self, entry: Entry) {
        if self.places.insert((entry.account.member, entry.number)) {
            self.arrivals.push_back(entry.number);
            self.entries.insert(entry.number, entry);
        }
        if self.arrivals.len() > self.capacity
            && let Some(oldest) = self.arrivals.pop_front()
            && let Some(entry) = self.entries.remove(&oldest)
        {
            self.places.remove(&(entry.account.member, oldest));
        }
    }

    /// The entries from number `after + 1`, up to `until` or to the first that is not here.
    pub fn consecutive(&self, after: u64, until: u64) -> Vec<Entry> {
        (after + 1..=until).map_while(|number| self.entries.get(&number)).cloned().collect()
    }

    /// The first `limit` of a member's entries after number `after` that are here.
    pub fn of_member(&self, member: u64, after: u64, limit: usize) -> Vec<Entry> {
        let places = self.places.range((member, after + 1)..=(member, u64::MAX));
        places.take(limit).map(|(_, number)| self.entries[number].clone()).collect()
    }
}
