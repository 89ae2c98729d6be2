//! What history holds, where, and what it drops. No I/O: changes to files leave as [`Job`]s.

use std::{cmp::Reverse, collections::VecDeque, ops::Range, sync::Arc};

use rangemap::RangeSet;
use tallyport_protocol::{CooperativeId, RequestId};

use super::{
    block::{Block, Mark},
    page::{self, Blocks, PAGE_BYTES, Page, Progress},
    segment::{Sealed, Segment},
};
use crate::waiters::{Waiter, Waiters};

/// A stripe has one decision for this many bytes of the cap. A decision with two entries takes from
/// 110 bytes (in a full block) to about 1,000 (alone in its block): from 3% to 25% of the cap.
const CAP_BYTES_PER_STRIPE_DECISION: u64 = 4096;

/// A stripe of payrolls is far larger, so a segment also ends at the cap divided by this.
const CAP_PER_SEGMENT: u64 = 4;

/// How many of the latest pages stay in memory.
const RECENT_PAGES: usize = 8;

/// Work for the writer, to be done in order.
pub enum Job {
    Write(Sealed),
    Remove(String),
    /// Makes the first `sealed` pages durable.
    Sync {
        sealed: u64,
        waiters: Waiters,
    },
}

/// Somewhere that blocks are.
pub enum Source {
    Unsealed(Arc<Block>),
    Page(Arc<Page>),
}

impl Source {
    /// One past its highest decision number.
    pub fn end(&self) -> u64 {
        self.mark().decided
    }

    /// The end of its newest block.
    pub fn mark(&self) -> Mark {
        match self {
            Self::Unsealed(block) => block.end(),
            Self::Page(page) => page.header.end,
        }
    }
}

/// All that history keeps in memory.
pub struct Index {
    max_bytes: u64,
    id_lead_ms: u64,
    segments: Vec<Segment>,
    next_segment: u64,
    /// The numbers of all decisions in `segments`.
    held: RangeSet<u64>,
    /// Keeps the blocks of the latest pages alive.
    recent: VecDeque<Blocks>,
    pub progress: Progress,
    pub jobs: VecDeque<Job>,
}

impl Index {
    pub fn new(
        max_bytes: u64,
        id_lead_ms: u64,
        segments: Vec<Segment>,
        next_segment: u64,
        progress: Progress,
    ) -> Self {
        let (held, recent, jobs) = Default::default();
        let mut index =
            Self { max_bytes, id_lead_ms, segments, next_segment, held, recent, progress, jobs };
        index.recount();
        // The cap may be lower than it was.
        index.make_room(0, u64::MAX);
        index
    }

    pub fn record(&mut self, block: Block) {
        if block.end() <= self.progress.floor || self.held.overlaps(&block.numbers) {
            return;
        }
        let cost_bytes = page::cost_bytes(&block);
        if !self.make_room(cost_bytes, block.numbers.start) {
            self.raise_floor(block.end(), block.ids.end().time_ms());
            return;
        }
        self.held.insert(block.numbers.clone());
        self.segment_for(&block).push(block, cost_bytes);
        if self.segments.iter().map(|segment| segment.unsealed_bytes).sum::<u64>() >= PAGE_BYTES {
            self.seal();
        }
    }

    pub fn sync(&mut self) -> Waiter {
        self.seal();
        if let Some(Job::Sync { waiters, .. }) = self.jobs.back_mut() {
            return waiters.join();
        }
        let mut waiters = Waiters::default();
        let waiter = waiters.join();
        self.jobs.push_back(Job::Sync { sealed: self.progress.sealed, waiters });
        waiter
    }

    pub fn missing(&self, decided: u64) -> Option<Range<u64>> {
        self.held.gaps(&(self.progress.floor.decided.min(decided)..decided)).last()
    }

    /// The sources that pass `filter`, newest first.
    pub fn sources(&self, filter: impl FnMut(&Source) -> bool) -> Vec<Source> {
        let all = self.segments.iter().flat_map(|segment| {
            let unsealed = segment.unsealed.iter().cloned().map(Source::Unsealed);
            unsealed.chain(segment.pages.iter().cloned().map(Source::Page))
        });
        let mut sources = Vec::from_iter(all.filter(filter));
        sources.sort_by_key(|source| Reverse(source.end()));
        sources
    }

    /// Where one of a cooperative's entries is. Most readers want the newest, so that comes first.
    pub fn source_of_entry(&self, cooperative: CooperativeId, number: u64) -> Option<Source> {
        let has_it = |run: Range<u64>| run.contains(&number);
        self.segments.iter().rev().find_map(|segment| {
            let block = segment.unsealed.iter().rfind(|b| b.entries(cooperative).any(has_it));
            let page =
                || segment.pages.iter().rfind(|p| p.header.coverage.runs(cooperative).any(has_it));
            block.cloned().map(Source::Unsealed).or_else(|| page().cloned().map(Source::Page))
        })
    }

    /// The numbers of all of a cooperative's entries that are held.
    pub fn entries(&self, cooperative: CooperativeId) -> RangeSet<u64> {
        let mut held = RangeSet::new();
        for Segment { pages, unsealed, .. } in &self.segments {
            held.extend(pages.iter().flat_map(|page| page.header.coverage.runs(cooperative)));
            held.extend(unsealed.iter().flat_map(|block| block.entries(cooperative)));
        }
        held
    }

    /// Forgets a page that cannot be read. Returns whether it was still held.
    pub fn discard(&mut self, page: &Page) -> bool {
        let segment = self.segments.iter_mut().find(|segment| segment.file == page.file);
        let Some(segment) = segment else { return false };
        segment.pages.retain(|other| other.serial() != page.serial());
        self.recount();
        true
    }

    /// Drops segments, oldest first, until `bytes` more will fit. Fails rather than drop any
    /// decision numbered `keep` or higher.
    fn make_room(&mut self, bytes: u64, keep: u64) -> bool {
        while self.segments.iter().map(Segment::bytes).sum::<u64>() + bytes > self.max_bytes {
            let oldest = (0..self.segments.len()).min_by_key(|&index| self.segments[index].end);
            let Some(oldest) = oldest.filter(|&index| self.segments[index].end.decided <= keep)
            else {
                return false;
            };
            let newest_id_ms = self.segments[oldest].newest_id_ms();
            let Segment { file, end, .. } = self.segments.remove(oldest);
            self.jobs.retain(|job| !matches!(job, Job::Write(write) if write.page.file == file));
            self.jobs.push_back(Job::Remove(file));
            self.raise_floor(end, newest_id_ms);
            self.recount();
        }
        true
    }

    /// An id is admitted by its home's time, which can be far ahead of this shard's. So the floor's
    /// time goes by the ids that are dropped, as well as by their blocks.
    fn raise_floor(&mut self, mark: Mark, newest_id_ms: u64) {
        let floor = &mut self.progress.floor;
        let time_ms = mark.time_ms.max(newest_id_ms.saturating_sub(self.id_lead_ms));
        (floor.decided, floor.time_ms) =
            (floor.decided.max(mark.decided), floor.time_ms.max(time_ms));
    }

    pub fn too_old(&self, id: RequestId) -> bool {
        let floor = self.progress.floor;
        floor.decided > 0 && id.time_ms() <= floor.time_ms.saturating_add(self.id_lead_ms)
    }

    fn segment_for(&mut self, block: &Block) -> &mut Segment {
        let stripe = block.numbers.start / self.max_bytes.div_ceil(CAP_BYTES_PER_STRIPE_DECISION);
        let is_open = |segment: &Segment| {
            segment.stripe == Some(stripe) && segment.bytes() < self.max_bytes / CAP_PER_SEGMENT
        };
        match self.segments.iter().position(is_open) {
            Some(index) => &mut self.segments[index],
            None => {
                self.next_segment += 1;
                self.segments.push_mut(Segment::new(self.next_segment - 1, stripe))
            }
        }
    }

    fn seal(&mut self) {
        for segment in &mut self.segments {
            let Some(sealed) = segment.seal(self.progress) else { continue };
            self.progress.sealed += 1;
            self.recent.push_front(sealed.blocks.clone());
            self.recent.truncate(RECENT_PAGES);
            self.jobs.push_back(Job::Write(sealed));
        }
    }

    /// Pages can overlap, if a damaged one was refilled and then found again on opening. So what
    /// is held is counted afresh, and never by subtraction.
    fn recount(&mut self) {
        self.held.clear();
        for segment in &self.segments {
            self.held.extend(segment.pages.iter().flat_map(|page| page.header.runs.clone()));
            self.held.extend(segment.unsealed.iter().map(|block| block.numbers.clone()));
        }
    }
}
