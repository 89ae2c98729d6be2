//! What a history has, and where. No I/O.
//!
//! Its size follows the local files, and not the archive: what the store has is a few ranges.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use futures::channel::oneshot;
use rangemap::RangeSet;
use tallyport_protocol::{
    BlockDecisions,
    catalog::{Catalog, Filing},
};

use super::loose::{Block, Loose};
use crate::Segment;

/// How many whole segments stay in memory, for the readers who are only just behind.
const RECENT_SEGMENTS: usize = 2;

/// No file counts as less, which bounds their number.
const LEAST_FILE_BYTES: u64 = 4 << 10;

/// How the archiving is going.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// Files on the disk whose segments have not been verified in the store.
    pub unarchived_bytes: u64,
    /// What they may grow to: the limit, or less if the disk has no room for that.
    pub room_bytes: u64,
    /// Segments that have ended, and are known to be neither on the disk nor in the store.
    pub missing_segments: u64,
    /// Segments that were put in the store again, having been missing or spoiled there.
    pub repairs: u64,
    /// Operations that the store failed.
    pub failures: u64,
}

/// The latest stretch of history of which a replica lacks nothing.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Custody {
    /// It begins with this segment.
    pub from_segment: u64,
    /// It ends before the decision with this number.
    pub until_decision: u64,
}

/// A segment on the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct File {
    pub number: u64,
    pub bytes: u64,
    /// When it was written, or zero if an earlier run did that.
    pub written: Duration,
    /// Tells it from an earlier or later file of the same segment.
    serial: u64,
}

#[derive(Default)]
pub struct Holdings {
    /// The ledger's, as of its latest final block.
    pub catalog: Catalog,
    /// The segments that have no file yet.
    pub loose: BTreeMap<u64, Loose>,
    /// The newest that have one.
    recent: BTreeMap<u64, Loose>,
    /// What the newest file was written from, so that its first upload need not read it back.
    pub written: Option<(File, Segment)>,
    files: BTreeMap<u64, File>,
    /// The keys of `files`.
    filed: RangeSet<u64>,
    files_bytes: u64,
    serials: u64,
    /// The size of the file that has `loose`.
    loose_bytes: u64,
    /// The segments of which that file has blocks.
    saved: Vec<u64>,
    /// What the disk had free when a file was last written.
    pub free_bytes: Option<u64>,
    /// The segments that are believed to be in the store. It directs work, and proves nothing.
    archived: RangeSet<u64>,
    /// Those that were, until the store turned out not to have them.
    lost: RangeSet<u64>,
    /// The first segment to which this run added a block.
    first_recorded: Option<u64>,
    /// The segments below this have been pruned, and are beyond the retention.
    pub horizon: u64,
    repairs: u64,
    pub failures: u64,
    /// The writer's work: segments whose files are to go, and callers who wait for a sync.
    pub removals: BTreeSet<u64>,
    pub syncs: Vec<oneshot::Sender<()>>,
}

impl Holdings {
    pub fn record(&mut self, Filing { segment, closing }: Filing, block: Option<BlockDecisions>) {
        if block.is_none() && closing.is_none() {
            return;
        }
        if closing.is_some() || !self.loose.contains_key(&segment) {
            self.archived.remove(segment..segment + 1);
        }
        self.first_recorded.get_or_insert(segment);
        let loose = self.loose.entry(segment).or_default();
        block.into_iter().for_each(|block| loose.insert(Block::new(block)));
        loose.closing = closing.or(loose.closing.take());
    }

    /// As much of a segment as memory has.
    pub fn in_memory(&self, number: u64) -> Option<&Loose> {
        self.recent.get(&number).or_else(|| self.loose.get(&number))
    }

    /// The first run of these decisions, all of one segment, that is nowhere.
    pub fn gap(&self, number: u64, decisions: Range<u64>) -> Option<Range<u64>> {
        match self.in_memory(number) {
            _ if decisions.is_empty() || self.is_kept(number) => None,
            Some(loose) => loose.gap(&decisions),
            None => Some(decisions),
        }
    }

    /// Adds blocks from peers. If they are too few to make the segment whole, they are kept only
    /// beside a fragment, or memory could fill with the halves of segments that are lost.
    pub fn add_fetched(&mut self, number: u64, blocks: Vec<Arc<Block>>, are_all: bool) {
        if self.is_kept(number) || !(are_all || self.loose.contains_key(&number)) {
            return;
        }
        let held = self.recent.remove(&number);
        self.loose.extend(held.map(|held| (number, held)));
        blocks.into_iter().for_each(|block| self.loose.entry(number).or_default().insert(block));
    }

    /// Notes what the file of loose blocks has.
    pub fn save(&mut self, loose: &BTreeMap<u64, Loose>, bytes: u64) {
        (self.saved, self.loose_bytes) = (loose.keys().copied().collect(), bytes);
    }

    /// Whether that file alone is beyond the limit, and has blocks that are loose no more.
    pub fn is_saved_surplus(&self, limit_bytes: u64) -> bool {
        self.loose_bytes > limit_bytes && self.saved.iter().any(|it| !self.loose.contains_key(it))
    }

    pub fn file(&self, number: u64) -> Option<File> {
        self.files.get(&number).copied()
    }

    /// Notes a segment's new file, which takes the place of its loose blocks. Returns the blocks that
    /// leave memory for it, so that they can be freed without the lock that the replica's loop needs.
    pub fn add_file(&mut self, number: u64, bytes: u64, written: Duration) -> Option<Loose> {
        self.serials += 1;
        let (bytes, serial) = (bytes.max(LEAST_FILE_BYTES), self.serials);
        self.files.insert(number, File { number, bytes, written, serial });
        self.filed.insert(number..number + 1);
        self.files_bytes += bytes;
        self.recent.extend(self.loose.remove_entry(&number));
        let is_full = self.recent.len() > RECENT_SEGMENTS;
        is_full.then(|| self.recent.pop_first())?.map(|(_, blocks)| blocks)
    }

    /// Forgets a file, unless another has taken its place, and has the writer remove it.
    pub fn discard(&mut self, file: File) {
        if self.file(file.number) == Some(file) {
            self.files.remove(&file.number);
            self.filed.remove(file.number..file.number + 1);
            self.files_bytes -= file.bytes;
            self.removals.insert(file.number);
        }
    }

    /// The files whose segments the store is not believed to have, oldest first.
    pub fn unarchived(&self) -> impl Iterator<Item = File> {
        let gaps = self.archived.gaps(&(0..u64::MAX));
        gaps.flat_map(|gap| self.files.range(gap)).map(|(_, file)| *file)
    }

    /// Of the files that are not among the newest `limit_bytes`, those that the store should have.
    pub fn surplus(&self, limit_bytes: u64) -> impl Iterator<Item = File> {
        let mut excess_bytes = (self.files_bytes + self.loose_bytes).saturating_sub(limit_bytes);
        let oldest = self.files.values().copied().take_while(move |file| {
            let is_beyond = excess_bytes > 0;
            excess_bytes = excess_bytes.saturating_sub(file.bytes);
            is_beyond
        });
        oldest.filter(|file| self.is_archived(file.number))
    }

    pub fn is_archived(&self, number: u64) -> bool {
        self.archived.contains(&number)
    }

    /// The store is believed to have every segment below this.
    pub fn archived_below(&self) -> u64 {
        self.archived.get(&0).map_or(0, |run| run.end)
    }

    /// Notes that a segment has just been read from the store, and is true. Its fragments can go.
    pub fn verified(&mut self, number: u64, was_put: bool) {
        self.repairs += u64::from(was_put && self.lost.contains(&number));
        self.archived.insert(number..number + 1);
        self.lost.remove(number..number + 1);
        if self.is_kept(number) && self.loose.get(&number).is_some_and(|loose| !loose.is_whole()) {
            self.loose.remove(&number);
        }
    }

    /// Notes that the store lacks a segment which it should have, or has it spoiled. Returns whether
    /// that is news.
    pub fn lose(&mut self, number: u64) -> bool {
        let is_news = number >= self.horizon && !self.lost.contains(&number);
        if is_news {
            self.archived.remove(number..number + 1);
            self.lost.insert(number..number + 1);
        }
        is_news
    }

    /// Takes an earlier run's word that the store has the segments below `number`, and no others.
    /// A segment with blocks in memory is verified all the same.
    pub fn presume(&mut self, number: u64) {
        let earlier = self.first_recorded.unwrap_or(u64::MAX);
        if earlier > 0 {
            self.archived.remove(0..earlier);
        }
        self.archive_below(number.min(earlier).max(self.horizon));
        let doubted = self.loose.keys().map(|&number| number..number + 1);
        doubted.chain(self.lost.iter().cloned()).for_each(|run| self.archived.remove(run));
    }

    /// Notes that the segments below `horizon` are gone for good.
    pub fn prune(&mut self, horizon: u64) {
        self.horizon = self.horizon.max(horizon);
        self.archive_below(horizon);
    }

    /// The newest segment that has ended and is nowhere, but for those that have been `tried`.
    pub fn newest_missing(&self, tried: &RangeSet<u64>) -> Option<u64> {
        let mut number = self.catalog.open_segment();
        loop {
            number = number.checked_sub(1)?;
            match [&self.archived, &self.filed, tried].into_iter().find_map(|set| set.get(&number))
            {
                Some(run) => number = run.start,
                None if self.loose.get(&number).is_some_and(Loose::is_whole) => {}
                None => return Some(number),
            }
        }
    }

    pub fn custody(&self) -> Custody {
        let open = self.catalog.summaries().next_back().expect("one segment is open");
        let gap = self.gap(open.last_segment(), open.decisions.clone());
        Custody {
            from_segment: self.newest_missing(&RangeSet::new()).map_or(0, |number| number + 1),
            until_decision: gap.map_or(open.decisions.end, |gap| gap.start),
        }
    }

    pub fn health(&self, limit_bytes: u64) -> Health {
        let unarchived_bytes = self.unarchived().map(|file| file.bytes).sum();
        // The log and the snapshots need room too.
        let disk_bytes = self.free_bytes.map(|free| free.saturating_add(unarchived_bytes) / 4 * 3);
        let ended = 0..self.catalog.open_segment();
        let gaps = self.archived.gaps(&ended).flat_map(|gap| Vec::from_iter(self.filed.gaps(&gap)));
        let missing = |gap: Range<u64>| {
            let unwritten = self.loose.range(gap.clone()).filter(|(_, loose)| loose.is_whole());
            gap.end - gap.start - unwritten.count() as u64
        };
        Health {
            unarchived_bytes,
            room_bytes: limit_bytes.min(disk_bytes.unwrap_or(u64::MAX)),
            missing_segments: gaps.map(missing).sum(),
            repairs: self.repairs,
            failures: self.failures,
        }
    }

    /// A replica that is behind may have a file of the segment that its ledger is still filling.
    fn is_kept(&self, number: u64) -> bool {
        number < self.catalog.open_segment()
            && (self.filed.contains(&number) || self.is_archived(number))
    }

    fn archive_below(&mut self, number: u64) {
        if number > 0 {
            self.archived.insert(0..number);
        }
    }
}
