//! Outcomes by id and entries by number, kept outside consensus and under a cap in bytes.
//!
//! Nothing is indexed per decision. Whole blocks are appended to [pages](page), and memory keeps
//! each page's range of ids, its ranges of decision numbers and its Bloom [filter] (2 bytes a
//! decision). Ids start with their time, so the range alone usually leads to a page or two; the
//! filter is for clients who date their ids to widen every range. It also keeps each page's
//! [coverage]: which numbers of which cooperatives' entries it has.
//!
//! **Retention.** Decision numbers are cut into stripes, and each stripe's pages go to one
//! [segment] file, in whatever order its blocks arrive. A block that does not fit drops the oldest
//! segments, but only those older than itself; failing that, it is the one dropped. Either way the
//! *floor* rises past what was dropped, and nothing below the floor is wanted again. So refilling
//! never evicts anything newer, and it ends.
//!
//! **Damage.** The log and the other replicas can supply any block again, so a torn or corrupt page
//! is no error: it is forgotten, and shows as [missing](History::missing). Opening reads whole only
//! the pages that no later page knows to have been synced, and just the headers of the rest.

mod block;
mod coverage;
mod filter;
mod index;
mod page;
mod recovery;
mod segment;
mod writer;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use block::{Block, Wanted};
use index::{Index, Source};
use page::{Blocks, Page};
use parking_lot::{Mutex, MutexGuard};
use tallyport_protocol::{
    BlockDecisions, CooperativeId, DecisionProof, ExtractProof, Finality, RequestId, RequestKey,
    wire::MAX_EXTRACTS,
};
use tokio::sync::Notify;
use tracing::warn;
pub use writer::HistoryWriter;

use crate::{Disk, StoreError};

/// The most pages, of about 256 KiB each, that one [`History::lookup`] searches.
pub const MAX_PAGES_PER_LOOKUP: usize = 32;

/// [`History::extracts`] stops once it has this many entries, or has read this many pages.
const EXCERPT_ENTRIES: u64 = 2_048;
const EXCERPT_PAGES: usize = 4;

/// What came of a [`History::lookup`].
#[derive(Debug, Default)]
pub struct Lookup {
    /// The decisions that were found, block by block.
    pub found: Vec<(Finality, Vec<DecisionProof>)>,
    /// Their requests, if this shard is their home.
    pub requests: Vec<tallyport_protocol::SignedRequest>,
    /// The keys that may be in pages which it did not reach. Any other is found, or is not there.
    pub unsearched: BTreeSet<RequestKey>,
}

/// A handle to the history. Nothing reaches the disk unless its [`HistoryWriter`] runs.
#[derive(Clone)]
pub struct History(Arc<Shared>);

struct Shared {
    disk: Box<dyn Disk>,
    index: Mutex<Index>,
    job_ready: Notify,
}

impl History {
    /// Opens the history that is there, or an empty one. Its files stay within `max_bytes`.
    /// `id_lead_ms` is the network's [rule](tallyport_protocol::Rules::id_lead_ms).
    pub async fn open(
        disk: impl Disk,
        max_bytes: u64,
        id_lead_ms: u32,
    ) -> Result<(Self, HistoryWriter), StoreError> {
        let (index, unsynced) = recovery::recover(&disk, max_bytes, id_lead_ms.into()).await?;
        let (disk, index) = (Box::new(disk), Mutex::new(index));
        let history = Self(Arc::new(Shared { disk, index, job_ready: Notify::new() }));
        Ok((history.clone(), HistoryWriter { history, unsynced }))
    }

    /// Adds a block that the caller has verified, in any order, and for lookups to see at once. A
    /// repeat, a block without decisions and one that is too old to keep are ignored.
    pub fn record(&self, block: BlockDecisions) {
        if let Some(block) = Block::new(block) {
            self.update(|index| index.record(block));
        }
    }

    /// Resolves once all that was recorded before this call is durable or dropped, and never if
    /// the disk fails. It seals a page however little is waiting, so call it per snapshot, not per
    /// block.
    pub fn sync(&self) -> impl Future<Output = ()> + Send + use<> {
        self.update(Index::sync).released()
    }

    /// Proves the decisions on these keys. It searches from the newest page back and stops after
    /// [`MAX_PAGES_PER_LOOKUP`], so keys that are spread more widely take further lookups.
    pub fn lookup(
        &self,
        keys: Vec<RequestKey>,
    ) -> impl Future<Output = Result<Lookup, StoreError>> + Send + use<> {
        let history = self.clone();
        async move { history.find(Wanted::new(keys)).await }
    }

    /// Proves the first of a cooperative's entries with these numbers, and some of those that follow
    /// it without a gap. There are none if the first is not held.
    pub async fn extracts(
        &self,
        cooperative: CooperativeId,
        numbers: Range<u64>,
    ) -> Result<Vec<ExtractProof>, StoreError> {
        let end = numbers.end.min(numbers.start.saturating_add(EXCERPT_ENTRIES));
        let (mut proofs, mut next, mut pages) = (Vec::new(), numbers.start, 0);
        let wants_more = |proofs: &[_], next| next < end && proofs.len() < MAX_EXTRACTS;
        while wants_more(&proofs, next) && pages < EXCERPT_PAGES {
            let Some(source) = self.index().source_of_entry(cooperative, next) else { break };
            pages += usize::from(matches!(source, Source::Page(_)));
            let mut blocks = self.blocks(&source).await?.to_vec();
            blocks.sort_unstable_by_key(|block| block.numbers.start);
            for block in blocks {
                while wants_more(&proofs, next)
                    && let Some(proof) = block.prove_entry(cooperative, next)
                {
                    next = proof.extract.first + proof.extract.lines.len() as u64;
                    proofs.push(proof);
                }
            }
        }
        Ok(proofs)
    }

    /// The lowest number after which every one of a cooperative's entries is held, up to `latest`.
    pub fn keeps_entries_after(&self, cooperative: CooperativeId, latest: u64) -> u64 {
        self.index().entries(cooperative).get(&latest).map_or(latest, |run| run.start - 1)
    }

    /// Whether retention could have dropped a decision on this id.
    pub fn too_old(&self, id: RequestId) -> bool {
        self.index().too_old(id)
    }

    /// A block time at which every id that retention has dropped could have been admitted.
    pub fn dropped_until_ms(&self) -> u64 {
        self.index().progress.floor.time_ms
    }

    /// A block time by which the first `decided` decisions had been made, if any later one is held.
    pub fn time_after(&self, decided: u64) -> Option<u64> {
        let later = self.index().sources(|source| source.end() > decided);
        later.last().map(|source| source.mark().time_ms)
    }

    /// The newest gap in the decision numbers below `decided` that is worth refilling.
    pub fn missing(&self, decided: u64) -> Option<Range<u64>> {
        self.index().missing(decided)
    }

    /// The blocks with decisions in `numbers`, newest first: as many as encode to `max_bytes`, but
    /// at least one if there is any.
    pub fn fetch(
        &self,
        numbers: Range<u64>,
        max_bytes: usize,
    ) -> impl Future<Output = Result<Vec<BlockDecisions>, StoreError>> + Send + use<> {
        let history = self.clone();
        async move { history.collect(numbers, max_bytes as u64).await }
    }

    async fn find(&self, mut wanted: Wanted) -> Result<Lookup, StoreError> {
        let sources = self.index().sources(|source| match source {
            Source::Unsealed(block) => !wanted.within(&block.ids).is_empty(),
            Source::Page(page) => !wanted.within(&page.ids()).is_empty(),
        });
        let (mut lookup, mut pages_left) = (Lookup::default(), MAX_PAGES_PER_LOOKUP);
        for source in sources {
            if let Source::Page(page) = &source {
                let likely = self.likely_in(page, wanted.within(&page.ids())).await?;
                if likely.is_empty() || pages_left == 0 {
                    lookup.unsearched.extend(likely);
                    continue;
                }
                pages_left -= 1;
            }
            for block in self.blocks(&source).await?.iter() {
                let proofs = block.prove(&mut wanted);
                if !proofs.is_empty() {
                    let is_found = |key| proofs.iter().any(|proof| proof.decision.key == key);
                    let requests = block.contents.requests.iter();
                    lookup.requests.extend(requests.filter(|it| is_found(it.request.key)).cloned());
                    lookup.found.push((block.contents.finality.clone(), proofs));
                }
            }
        }
        Ok(lookup)
    }

    async fn collect(
        &self,
        numbers: Range<u64>,
        max_bytes: u64,
    ) -> Result<Vec<BlockDecisions>, StoreError> {
        let overlaps = |run: &Range<u64>| run.start.max(numbers.start) < run.end.min(numbers.end);
        let sources = self.index().sources(|source| match source {
            Source::Unsealed(block) => overlaps(&block.numbers),
            Source::Page(page) => page.header.runs.iter().any(overlaps),
        });
        let mut sources = sources.into_iter().peekable();
        let (mut loaded, mut blocks, mut bytes) = (BTreeMap::new(), Vec::new(), 0);
        loop {
            // Pages interleave, so a block's turn comes once no unread page can hold a newer one.
            let newest = loaded.last_key_value().map_or(0, |(&end, _)| end);
            if let Some(source) = sources.next_if(|source| source.end() >= newest) {
                let all = self.blocks(&source).await?;
                let wanted = all.iter().filter(|block| overlaps(&block.numbers));
                loaded.extend(wanted.map(|block| (block.numbers.end, block.clone())));
                continue;
            }
            let Some((_, block)) = loaded.pop_last() else { return Ok(blocks) };
            bytes += block.encoded_bytes();
            if bytes > max_bytes && !blocks.is_empty() {
                return Ok(blocks);
            }
            blocks.push(block.contents.clone());
        }
    }

    /// Those of the keys that the page's filter lets through.
    async fn likely_in(
        &self,
        page: &Page,
        keys: &[RequestKey],
    ) -> Result<Vec<RequestKey>, StoreError> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let filter = self.or_discard(page, page.filter(&*self.0.disk).await?);
        let passes = |key: &RequestKey| filter.is_some_and(|filter| filter.may_contain(key));
        Ok(keys.iter().copied().filter(passes).collect())
    }

    async fn blocks(&self, source: &Source) -> Result<Blocks, StoreError> {
        Ok(match source {
            Source::Unsealed(block) => Arc::new(vec![block.clone()]),
            Source::Page(page) => {
                self.or_discard(page, page.blocks(&*self.0.disk).await?).unwrap_or_default()
            }
        })
    }

    /// Forgets the page if this part of it could not be read.
    fn or_discard<T>(&self, page: &Page, part: Option<T>) -> Option<T> {
        if part.is_none() && self.index().discard(page) {
            warn!(file = page.file, offset = page.extent.start, "a page of history is damaged");
        }
        part
    }

    /// Changes the index, and wakes the writer only if that leaves it something to do.
    fn update<T>(&self, change: impl FnOnce(&mut Index) -> T) -> T {
        let mut index = self.index();
        let result = change(&mut index);
        if !index.jobs.is_empty() {
            self.0.job_ready.notify_one();
        }
        result
    }

    fn index(&self) -> MutexGuard<'_, Index> {
        self.0.index.lock()
    }
}
