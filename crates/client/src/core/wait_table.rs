//! The waits, by their ids. A transfer is looked up here about ten times, on a gateway's one serial thread.

use std::collections::{VecDeque, hash_map::Entry};

use foldhash::HashMap;
use tallyport_protocol::RequestKey;

use super::wait::{Wait, WaitId};

/// Nothing goes through the map in its own order, which no seed decides.
#[derive(Default)]
pub struct WaitTable {
    /// In the order of their calls' numbers.
    by_key: HashMap<RequestKey, VecDeque<(u64, Box<Wait>)>>,
    count: usize,
}

impl WaitTable {
    pub fn count(&self) -> usize {
        self.count
    }

    /// Its number must be above all before it.
    pub fn insert(&mut self, (key, number): WaitId, wait: Box<Wait>) {
        self.by_key.entry(key).or_default().push_back((number, wait));
        self.count += 1;
    }

    pub fn get(&self, (key, number): WaitId) -> Option<&Wait> {
        let waits = self.by_key.get(&key)?;
        Some(&waits[place(waits, number)?].1)
    }

    pub fn get_mut(&mut self, (key, number): WaitId) -> Option<&mut Wait> {
        let waits = self.by_key.get_mut(&key)?;
        let place = place(waits, number)?;
        Some(&mut waits[place].1)
    }

    pub fn remove(&mut self, (key, number): WaitId) -> Option<Box<Wait>> {
        let Entry::Occupied(mut waits) = self.by_key.entry(key) else { return None };
        let place = place(waits.get(), number)?;
        let (_, wait) = waits.get_mut().remove(place)?;
        if waits.get().is_empty() {
            waits.remove();
        }
        self.count -= 1;
        Some(wait)
    }

    pub fn on(&self, key: RequestKey) -> impl Iterator<Item = (WaitId, &Wait)> {
        let waits = self.by_key.get(&key).into_iter().flatten();
        waits.map(move |(number, wait)| ((key, *number), &**wait))
    }

    pub fn on_mut(&mut self, key: RequestKey) -> impl Iterator<Item = (WaitId, &mut Wait)> {
        let waits = self.by_key.get_mut(&key).into_iter().flatten();
        waits.map(move |(number, wait)| ((key, *number), &mut **wait))
    }
}

fn place(waits: &VecDeque<(u64, Box<Wait>)>, number: u64) -> Option<usize> {
    waits.binary_search_by_key(&number, |&(its, _)| its).ok()
}
