//! What all [searches](super::search) of one series have read, and how far each has come.
//!
//! An entry is *about* its transfer, and a notice about its reservation. Of each that was read, the index keeps
//! a fingerprint of that request's id and one of its alias. So it can rule an entry out, but a match must be read again.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    ops::Range,
};

use rangemap::RangeSet;
use tallyport_protocol::{Departure, Entry, RequestId, RequestKey, Series};

/// Fingerprints are kept and dropped for so many consecutive entries at once.
pub(super) const CELL_ENTRIES: u64 = 128;

/// They cover 2,097,152 entries, and take about 18 MB.
const CELLS: usize = 16_384;

/// For how many ids the progress is kept, which outlasts the cells.
const BOOKMARKS: usize = 4_096;

/// Stands in for the fingerprint of an entry that can no longer be read. No id has it.
const PRUNED: u32 = 0;

#[derive(Default)]
pub(super) struct Index {
    /// By the cursor before each one's first entry.
    cells: Latest<u64, Cell, CELLS>,
    bookmarks: Latest<RequestId, Progress, BOOKMARKS>,
    /// The network no longer keeps the entries up to this cursor.
    pub pruned: u64,
    /// How the cooperative's earlier stays ended.
    pub departures: Vec<Departure>,
}

/// The first so many entries after a multiple of [`CELL_ENTRIES`], or after a departure. So filling one takes only one shard.
#[derive(Default)]
struct Cell {
    fingerprints: Vec<[u32; 2]>,
    /// The times in their ids, which rule out most cells at a glance.
    times_ms: Option<Range<u64>>,
}

/// How far the search for one id or alias has come.
#[derive(Clone, Default)]
pub(super) struct Progress {
    /// Between these cursors, no entry is about it but the `matches`.
    pub searched: RangeSet<u64>,
    pub matches: BTreeSet<u64>,
}

impl Index {
    /// Takes consecutive entries that [begin early enough](Self::resumes_at).
    pub fn note(&mut self, series: Series, entries: &[Entry]) {
        for entry in entries {
            let start = self.cell_of(series, entry.number - 1);
            let (place, key) = (entry.number - 1 - start, subject(series, entry));
            let Cell { fingerprints, times_ms } = self.cells.entry(start);
            if entry.number - 1 == self.pruned && (fingerprints.len() as u64) < place {
                fingerprints.resize(place as usize, [PRUNED; 2]);
            }
            if place == fingerprints.len() as u64 {
                fingerprints.push([key.id, key.alias()].map(fingerprint));
                let time_ms = key.id.time_ms();
                let Range { start, end } = times_ms.take().unwrap_or(time_ms..time_ms);
                *times_ms = Some(start.min(time_ms)..end.max(time_ms + 1));
            }
        }
    }

    pub fn note_pruned(&mut self, cursor: u64) {
        self.pruned = self.pruned.max(cursor);
    }

    /// From where to read, so that the entry after `cursor` is noted. It is beyond `cursor` if that one already is.
    pub fn resumes_at(&self, series: Series, cursor: u64) -> u64 {
        let start = self.cell_of(series, cursor);
        start + self.cells.values.get(&start).map_or(0, |it| it.fingerprints.len() as u64)
    }

    /// The cursor at which the stay began that has the entry after `cursor`.
    pub fn stay_of(&self, series: Series, cursor: u64) -> u64 {
        self.departures.iter().map(|it| it.count(series)).rfind(|&it| it <= cursor).unwrap_or(0)
    }

    fn cell_of(&self, series: Series, cursor: u64) -> u64 {
        (cursor - cursor % CELL_ENTRIES).max(self.stay_of(series, cursor))
    }

    /// Adds all that has been read since `progress` was made.
    pub fn advance(&self, id: RequestId, progress: &mut Progress) {
        let (wanted, time_ms) = (fingerprint(id), id.time_ms());
        let mut runs = Vec::<Range<u64>>::new();
        for gap in progress.searched.gaps(&(0..u64::MAX)) {
            let cells = self.cells.values.range(gap.start - gap.start % CELL_ENTRIES..gap.end);
            for (&start, Cell { fingerprints, times_ms }) in cells {
                if times_ms.as_ref().is_some_and(|it| it.contains(&time_ms)) {
                    let numbered = fingerprints.iter().zip(start + 1..);
                    let matches = numbered.filter(|(it, _)| it.contains(&wanted));
                    progress.matches.extend(matches.map(|(_, number)| number));
                }
                let end = start + fingerprints.len() as u64;
                match runs.last_mut().filter(|run| run.end == start) {
                    Some(run) => run.end = end,
                    None => runs.extend((start < end).then_some(start..end)),
                }
            }
        }
        progress.searched.extend(runs);
    }

    pub fn bookmark(&self, id: RequestId) -> Progress {
        self.bookmarks.values.get(&id).cloned().unwrap_or_default()
    }

    pub fn set_bookmark(&mut self, id: RequestId, progress: &Progress) {
        self.bookmarks.entry(id).clone_from(progress);
    }
}

/// The request that an entry or a notice is about.
pub(super) fn subject(series: Series, entry: &Entry) -> RequestKey {
    entry.memo.purpose.reservation(entry.key).filter(|_| series.has_notices()).unwrap_or(entry.key)
}

fn fingerprint(id: RequestId) -> u32 {
    (BuildHasherDefault::<DefaultHasher>::new().hash_one(id) as u32).max(PRUNED + 1)
}

/// A map in which the key that came first makes room.
struct Latest<K, V, const MOST: usize> {
    values: BTreeMap<K, V>,
    arrivals: VecDeque<K>,
}

impl<K, V, const MOST: usize> Default for Latest<K, V, MOST> {
    fn default() -> Self {
        Self { values: BTreeMap::new(), arrivals: VecDeque::new() }
    }
}

impl<K: Copy + Ord, V: Default, const MOST: usize> Latest<K, V, MOST> {
    fn entry(&mut self, key: K) -> &mut V {
        if !self.values.contains_key(&key) {
            self.arrivals.push_back(key);
            for first in self.arrivals.drain(..self.arrivals.len().saturating_sub(MOST)) {
                self.values.remove(&first);
            }
        }
        self.values.entry(key).or_default()
    }
}
