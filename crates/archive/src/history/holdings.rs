//! What a history has, and where. No I/O.
//!
//! Its size follows the local files, and not the archive: what the store has is a few ranges.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use futures::channel::oneshot;
use rangemap::RangeSet;
use tallyport_protocol::{
    BlockDecisions,
    catalog::{Catalog, Filing},
};

use super::{
    held::{Custody, Held, Inventory},
    loose::{Block, Loose},
};
use crate::Segment;

/// How many whole segments stay in memory, for the readers who are only just behind.
const RECENT_SEGMENTS: usize = 2;

/// No file counts as less, which bounds their number.
const LEAST_FILE_BYTES: u64 = 4 << 10;

/// So many of the newest segments that a store claims must be listed there. By default no peer's disk has older ones.
const LISTED_SEGMENTS: u64 = 1 << 16;

/// A file that has failed so many reads in a row is given up.
const FAILED_READS: u32 = 3;

/// How the archiving is going.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// Files on the disk whose segments have not been verified in the store.
    pub unarchived_bytes: u64,
    /// What they may grow to: the limit, or less if the disk has no room for that.
    pub room_bytes: u64,
    /// Segments that have ended, and are neither on the disk nor in the store. It is at least 1 while
    /// the open segment has a gap, until what was backfilled has been synced, and until what the store
    /// claims has been listed there.
    pub missing_segments: u64,
    /// Segments that were put in the store again, having been missing or spoiled there.
    pub repairs: u64,
    /// Operations that the store failed.
    pub failures: u64,
}

/// A segment on the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct File {
    pub number: u64,
    pub bytes: u64,
    /// When it was written, or zero if an earlier run did that.
    pub written: Duration,
    pub is_inherited: bool,
    /// Tells it from an earlier or later file of the same segment.
    serial: u64,
}

#[derive(Default)]
pub struct Holdings {
    /// The ledger's, as of its latest final block.
    pub catalog: Catalog,
    /// What a restart would keep of all this.
    pub held: Held,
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
    /// How many reads of a file have failed since one last succeeded. One that is given up stays
    /// here, and on the disk, until its segment is to be had again.
    failed_reads: BTreeMap<u64, u32>,
    /// The size of the file that has `loose`.
    loose_bytes: u64,
    /// The segments of which that file has blocks.
    saved: Vec<u64>,
    /// The number in that file's name.
    pub inventory_number: u64,
    /// Those of the earlier inventories, which could not be read.
    pub unread: BTreeSet<u64>,
    /// What the disk had free when it was last measured.
    pub free_bytes: Option<u64>,
    /// The segments that are believed to be in the store. It directs work, and proves nothing.
    archived: RangeSet<u64>,
    /// Those that were, until the store turned out not to have them.
    lost: RangeSet<u64>,
    /// The segments that the store has denied or spoiled, and not merely failed to answer for.
    pub denied: RangeSet<u64>,
    /// Those of them that no peer has given either.
    given_up: RangeSet<u64>,
    /// Those of these that a quorum of peers had given up too, when they were last asked.
    gone: RangeSet<u64>,
    /// The store says that it has the segments below this, which has yet to be borne out.
    hint: u64,
    /// Those that are believed on that word alone, and have yet to be listed.
    unlisted: RangeSet<u64>,
    /// The first segment to which this run added a block.
    pub first_recorded: Option<u64>,
    /// The segments below this have been pruned, and are beyond the retention.
    pub horizon: u64,
    /// The newest segment that awaits a [review](super::review).
    pub in_doubt: Option<u64>,
    /// What the disk says of that.
    pub saved_doubt: Option<u64>,
    repairs: u64,
    pub failures: u64,
    pub last_failure: Option<crate::StoreFailure>,
    /// The writer's work: segments whose files are to go, and callers who wait for a sync.
    pub removals: BTreeSet<u64>,
    pub syncs: Vec<oneshot::Sender<()>>,
    /// Whether a peer has asked about something that a sync would make held.
    is_sync_wanted: bool,
}

impl Holdings {
    pub fn record(&mut self, Filing { segment, closing }: Filing, block: Option<BlockDecisions>) {
        if block.is_none() && closing.is_none() {
            return;
        }
        if closing.is_some() || !self.loose.contains_key(&segment) {
            self.doubt(segment..segment + 1);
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
        // One that has ended needs its file again. One that is open has a file only if the ledger is behind.
        let has_ended = number < self.catalog.open_segment();
        let recent = has_ended.then(|| self.recent.remove(&number)).flatten();
        if recent.is_some() || !blocks.is_empty() {
            self.held.owe();
        }
        self.loose.extend(recent.map(|recent| (number, recent)));
        blocks.into_iter().for_each(|block| self.loose.entry(number).or_default().insert(block));
    }

    /// The newest segment below `end` of which anything is here, or is believed to be in the store.
    pub fn newest_below(&self, end: u64) -> Option<u64> {
        let last =
            |set: &RangeSet<u64>| Some(set.iter().rfind(|run| run.start < end)?.end.min(end) - 1);
        let loose = self.loose.range(..end).next_back().map(|(&number, _)| number);
        loose.max(last(&self.filed)).max(last(&self.archived))
    }

    /// Whether the segments before this one are true if it is. A true copy in the store may be a peer's.
    pub fn vouches_for_earlier(&self, number: u64) -> bool {
        self.loose.contains_key(&number)
            || self.files.range(..=number).next_back().is_none_or(|(&last, _)| last == number)
    }

    /// Puts these blocks in the place of all that there is of a segment, but for those that are to stay.
    pub fn replace(
        &mut self,
        number: u64,
        mut blocks: Vec<Arc<Block>>,
        stays: impl Fn(&Block) -> bool,
    ) {
        for old in self.recent.remove(&number).into_iter().chain(self.loose.remove(&number)) {
            blocks.extend(old.blocks().filter(|it| stays(it)).cloned());
        }
        self.discard_any(number);
        self.doubt(number..number + 1);
        self.hint = self.hint.min(number);
        self.held.owe();
        blocks.into_iter().for_each(|block| self.loose.entry(number).or_default().insert(block));
    }

    /// Adds the blocks of an earlier inventory.
    pub fn add_salvaged(&mut self, loose: BTreeMap<u64, Loose>) {
        for (number, old) in loose {
            self.add_fetched(number, old.blocks().cloned().collect(), true);
            if let Some(loose) = self.loose.get_mut(&number) {
                loose.closing = loose.closing.take().or(old.closing);
            }
        }
    }

    /// How many whole segments wait in memory for their files.
    pub fn unwritten(&self) -> usize {
        self.loose.values().filter(|loose| loose.is_whole()).count()
    }

    /// The files that the next sync must make durable.
    pub fn unsynced(&self) -> Vec<File> {
        let gaps = self.held.files().gaps(&(0..u64::MAX));
        gaps.flat_map(|gap| self.files.range(gap)).map(|(_, file)| *file).collect()
    }

    /// Asks for a sync, if these decisions of one segment are at hand. Returns whether they are.
    pub fn want_sync_of(&mut self, number: u64, decisions: Range<u64>) -> bool {
        let is_at_hand = self.filed.contains(&number)
            || self.loose.get(&number).is_some_and(|loose| loose.gap(&decisions).is_none());
        self.is_sync_wanted |= is_at_hand;
        is_at_hand
    }

    /// Whether the writer should make a sync that nobody waits for.
    pub fn is_sync_due(&self) -> bool {
        self.is_sync_wanted || self.held.is_owing()
    }

    /// What there is to write down, now that these files too are synced, and the debts that it pays.
    pub fn take_inventory(&mut self, synced: &[File]) -> (Inventory, u64) {
        self.is_sync_wanted = false;
        let mut files = self.held.files().clone();
        let present = synced.iter().filter(|&&file| self.file(file.number) == Some(file));
        files.extend(present.map(|file| file.number..file.number + 1));
        let (open, decisions) = self.open_decisions();
        let gap = self.loose.get(&open).map_or(Some(decisions.clone()), |it| it.gap(&decisions));
        let until_decision = gap.map_or(decisions.end, |gap| gap.start);
        let first_unlisted = self.unlisted.first().map_or(u64::MAX, |run| run.start);
        let inventory = Inventory {
            loose: self.loose.clone(),
            files: files.into_iter().collect(),
            verified: self.held.verified().iter().cloned().collect(),
            once_verified: self.held.once_verified().iter().cloned().collect(),
            archived_below: self.archived_below().min(first_unlisted),
            open: Custody { from_segment: open, until_decision },
        };
        (inventory, self.held.debts())
    }

    /// Notes that an inventory of so many bytes is on the disk.
    pub fn synced(&mut self, inventory: &Inventory, debts: u64, bytes: u64) {
        (self.saved, self.loose_bytes) = (inventory.loose.keys().copied().collect(), bytes);
        self.held.synced(inventory, debts);
        self.filed.gaps(&(0..u64::MAX)).for_each(|gone| self.held.forget_files(gone));
    }

    /// Takes up what an earlier run wrote down. Its files must have been added.
    pub fn resume(&mut self, inventory: Inventory, bytes: u64) {
        self.synced(&inventory, 0, bytes);
        self.loose = inventory.loose;
        inventory.once_verified.into_iter().for_each(|run| self.verify(run));
        self.doubt(0..u64::MAX);
        inventory.verified.into_iter().for_each(|run| self.verify(run));
        self.presume(0..inventory.archived_below);
        Vec::from_iter(self.loose.keys().copied())
            .into_iter()
            .for_each(|it| self.doubt(it..it + 1));
        if !self.unsynced().is_empty() {
            self.held.owe();
        }
    }

    /// Whether that file alone is beyond the limit, and has blocks that are loose no more.
    pub fn is_saved_surplus(&self, limit_bytes: u64) -> bool {
        self.loose_bytes > limit_bytes && self.saved.iter().any(|it| !self.loose.contains_key(it))
    }

    pub fn file(&self, number: u64) -> Option<File> {
        self.files.get(&number).copied()
    }

    /// The files from this segment's on, and then those before it.
    pub fn files_round_from(&self, number: u64) -> impl Iterator<Item = File> {
        self.files.range(number..).chain(self.files.range(..number)).map(|(_, file)| *file)
    }

    /// Notes a segment's new file, which takes the place of its loose blocks. Returns the blocks that
    /// leave memory for it, so that they can be freed without the lock that the replica's loop needs.
    pub fn add_file(
        &mut self,
        number: u64,
        bytes: u64,
        written: Option<Duration>,
    ) -> Option<Loose> {
        self.serials += 1;
        let (bytes, serial) = (bytes.max(LEAST_FILE_BYTES), self.serials);
        let (is_inherited, written) = (written.is_none(), written.unwrap_or_default());
        self.files.insert(number, File { number, bytes, written, is_inherited, serial });
        self.filed.insert(number..number + 1);
        self.failed_reads.remove(&number);
        self.turned_up(number..number + 1);
        self.files_bytes += bytes;
        self.recent.extend(self.loose.remove_entry(&number));
        let is_full = self.recent.len() > RECENT_SEGMENTS;
        is_full.then(|| self.recent.pop_first())?.map(|(_, blocks)| blocks)
    }

    /// Forgets a file, unless another has taken its place, and has the writer remove it.
    pub fn discard(&mut self, file: File) {
        if self.forget(file) {
            self.failed_reads.remove(&file.number);
            self.removals.insert(file.number);
        }
    }

    /// Has whatever file a segment has removed, even one that was given up.
    pub fn discard_any(&mut self, number: u64) {
        self.file(number).into_iter().for_each(|file| self.discard(file));
        self.removals.extend(self.failed_reads.remove(&number).map(|_| number));
    }

    /// Notes that a file could not be read. Returns whether that makes its segment count as missing.
    pub fn failed_to_read(&mut self, file: File) -> bool {
        if self.file(file.number) != Some(file) {
            return false;
        }
        let failures = self.failed_reads.entry(file.number).or_default();
        *failures += 1;
        *failures >= FAILED_READS && self.forget(file)
    }

    /// Notes that all of a file could be read.
    pub fn has_read(&mut self, file: File) {
        if self.file(file.number) == Some(file) {
            self.failed_reads.remove(&file.number);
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

    /// Whether each of these segments is held, or was once read in the store and is now neither there nor in a file.
    pub fn holds_or_has_lost(&self, numbers: Range<u64>) -> bool {
        let is_lost = |run: Range<u64>| {
            self.held.once_verified().gaps(&run).next().is_none()
                && !(self.filed.overlaps(&run) || self.archived.overlaps(&run))
        };
        let mut unfiled = self.held.files().gaps(&numbers);
        unfiled.all(|run| self.held.verified().gaps(&run).all(is_lost))
    }

    /// The store is believed to have every segment below this.
    pub fn archived_below(&self) -> u64 {
        self.archived.get(&0).map_or(0, |run| run.end)
    }

    /// Notes that a segment has just been read from the store, and is true. Its fragments can go.
    pub fn verified(&mut self, number: u64, was_put: bool) {
        self.repairs += u64::from(was_put && self.lost.contains(&number));
        self.verify(number..number + 1);
        self.lost.remove(number..number + 1);
        if number < self.hint && !was_put {
            let newest = number.saturating_sub(LISTED_SEGMENTS)..number;
            self.unlisted.extend(self.archived.gaps(&newest));
            self.presume(0..number);
        }
        if self.file(number).is_none() {
            self.discard_any(number);
        }
        if self.is_kept(number) && self.loose.get(&number).is_some_and(|loose| !loose.is_whole()) {
            self.loose.remove(&number);
        }
    }

    pub fn newest_unlisted(&self) -> Option<u64> {
        self.unlisted.last().map(|run| run.end - 1)
    }

    /// Notes that each of these segments has been listed in the store, or found lacking.
    pub fn listed(&mut self, numbers: Range<u64>) {
        self.unlisted.remove(numbers);
    }

    /// Notes that the store lacks a segment which it should have, or has it spoiled. Returns whether
    /// that is news.
    pub fn lose(&mut self, number: u64) -> bool {
        self.found_lacking(number);
        let is_news = number >= self.horizon && !self.lost.contains(&number);
        if is_news {
            self.doubt(number..number + 1);
            self.lost.insert(number..number + 1);
        }
        is_news
    }

    /// Takes the store's word that an earlier run found the segments below `number` there, and no
    /// others. It counts for a segment that has a file, and below one that is then read there.
    pub fn take_hint(&mut self, number: u64) {
        let earlier = self.first_recorded.unwrap_or(u64::MAX);
        self.doubt(number.max(self.horizon)..earlier);
        self.hint = number.min(earlier);
        let filed = self.filed.iter().map(|run| run.start..run.end.min(self.hint));
        Vec::from_iter(filed).into_iter().for_each(|run| self.presume(run));
    }

    /// Notes that the store does not have a segment, which may give the lie to its word.
    pub fn found_lacking(&mut self, number: u64) {
        self.denied.insert(number..number + 1);
        if (self.horizon..self.hint).contains(&number) {
            self.hint = 0;
        }
    }

    /// Notes that no peer has given a segment. Returns whether the store has denied it too.
    pub fn give_up(&mut self, number: u64) -> bool {
        let is_nowhere = self.denied.contains(&number) && !self.is_kept(number);
        self.given_up.extend(is_nowhere.then_some(number..number + 1));
        is_nowhere
    }

    pub fn has_given_up(&self, number: u64) -> bool {
        self.given_up.contains(&number) && self.denied.contains(&number)
    }

    /// Notes whether a quorum of peers has given up a segment too.
    pub fn note_gone(&mut self, number: u64, is_gone: bool) {
        self.gone.remove(number..number + 1);
        self.gone.extend((is_gone && self.has_given_up(number)).then_some(number..number + 1));
    }

    /// Whether nothing is missing but segments that are gone.
    pub fn has_all_that_is_left(&self) -> bool {
        !self.is_short() && self.newest_missing(&self.gone).is_none()
    }

    /// Notes that the segments below `horizon` are gone for good.
    pub fn prune(&mut self, horizon: u64) {
        self.horizon = self.horizon.max(horizon);
        self.verify(0..horizon);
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
            missing_segments: gaps.map(missing).sum::<u64>().max(self.is_short().into()),
            repairs: self.repairs,
            failures: self.failures,
        }
    }

    /// A replica that is behind may have a file of the segment that its ledger is still filling.
    pub fn is_kept(&self, number: u64) -> bool {
        number < self.catalog.open_segment()
            && (self.filed.contains(&number) || self.is_archived(number))
    }

    pub fn open_decisions(&self) -> (u64, Range<u64>) {
        let open = self.catalog.summaries().next_back().expect("one segment is open");
        (open.last_segment(), open.decisions.clone())
    }

    fn is_short(&self) -> bool {
        let (open, decisions) = self.open_decisions();
        self.gap(open, decisions).is_some() || self.held.is_owing() || !self.unlisted.is_empty()
    }

    fn turned_up(&mut self, numbers: Range<u64>) {
        for set in [&mut self.denied, &mut self.given_up, &mut self.gone] {
            set.remove(numbers.clone());
        }
    }

    /// Returns whether the file was the segment's present one.
    fn forget(&mut self, file: File) -> bool {
        let is_present = self.file(file.number) == Some(file);
        if is_present {
            self.files.remove(&file.number);
            self.filed.remove(file.number..file.number + 1);
            self.held.forget_files(file.number..file.number + 1);
            self.files_bytes -= file.bytes;
        }
        is_present
    }

    /// Believes these segments to be in the store. One with blocks in memory is verified all the same.
    fn presume(&mut self, numbers: Range<u64>) {
        if !numbers.is_empty() {
            let mut presumed = RangeSet::from_iter([numbers]);
            let doubted = self.loose.keys().map(|&number| number..number + 1);
            doubted.chain(self.lost.iter().cloned()).for_each(|run| presumed.remove(run));
            self.archived.extend(presumed);
        }
    }

    fn verify(&mut self, numbers: Range<u64>) {
        if !numbers.is_empty() {
            self.archived.insert(numbers.clone());
            self.turned_up(numbers.clone());
            self.held.verify(numbers);
        }
    }

    fn doubt(&mut self, numbers: Range<u64>) {
        if !numbers.is_empty() {
            self.archived.remove(numbers.clone());
            self.held.doubt(numbers);
        }
    }
}
