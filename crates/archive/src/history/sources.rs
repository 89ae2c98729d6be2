//! Reading from the nearest place that has it: memory, the disk, or the store.
//!
//! Whatever is found damaged on the way is noted for repair, and so is a file that keeps failing to be read.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::future::try_join_all;
use tallyport_protocol::{
    Digest,
    catalog::{Index, Span, Summary},
    decode,
};
use tallyport_store::StoreError;

use super::{
    History, holdings::File, loose::Block, roster::Rosters, search::Searched, writer::file_name,
};
use crate::{
    ArchiveError, Flaw, Segment, StoreFailure,
    segment::{Head, Part},
};

/// How many segments that have been read stay in memory. One at most is of unusual length.
const CACHED_SEGMENTS: usize = 8;

/// A segment is of unusual length if it has this much beyond twice `[rules]` `segment_bytes`.
const USUAL_SPARE_BYTES: u64 = 2 << 20;

/// How many indexes do. Ten years are six deep.
const CACHED_INDEXES: usize = 64;

/// How far a read may go. Each takes longer than the last, and only the store can fail to answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// Only the newest blocks. Such a read never waits.
    Memory,
    /// The replica's disk too.
    Disk,
    /// And its archive.
    Store,
}

impl Reach {
    /// The next one, if there is any.
    pub fn further(self) -> Option<Self> {
        [Self::Disk, Self::Store].into_iter().find(|&further| further > self)
    }
}

/// Things that are known to be true, the most recently used first.
#[derive(Default)]
pub struct Caches {
    segments: VecDeque<(u64, Segment)>,
    indexes: VecDeque<(Digest, Arc<Index>)>,
    pub rosters: Rosters,
    pub searched: Searched,
    /// The block of which a peer has last asked for a piece.
    block: Option<Arc<Block>>,
}

fn recall<K: PartialEq, V: Clone>(cache: &mut VecDeque<(K, V)>, key: K) -> Option<V> {
    let found = cache.remove(cache.iter().position(|(other, _)| *other == key)?)?;
    Some(cache.push_front_mut(found).1.clone())
}

fn remember<K, V>(cache: &mut VecDeque<(K, V)>, most: usize, key: K, value: V) {
    cache.truncate(most - 1);
    cache.push_front((key, value));
}

/// Some of one segment's blocks, oldest first.
pub struct Selection {
    pub blocks: Vec<Arc<Block>>,
    /// Whether they are all of those that were wanted.
    pub is_complete: bool,
}

impl History {
    /// The blocks of one segment that pass a test of their decisions' numbers and their ids' times.
    pub(super) async fn select(
        &self,
        summary: &Summary,
        reach: Reach,
        is_wanted: impl Fn(Range<u64>, Span) -> bool,
    ) -> Selection {
        let held = self.select_in_memory(summary, &is_wanted);
        if held.is_complete {
            return held;
        }
        let Some(segment) = self.segment(summary, reach).await else { return held };
        let Ok(blocks) = segment.blocks(self.network(), is_wanted) else { return held };
        Selection { blocks: blocks.into_iter().map(Block::new).collect(), is_complete: true }
    }

    /// The block that has the decision with this number. It is put together only once for all its pieces.
    pub(super) async fn block_with(
        &self,
        summary: &Summary,
        reach: Reach,
        number: u64,
    ) -> Option<Arc<Block>> {
        let last = self.0.caches.lock().block.clone();
        if last.as_ref().is_some_and(|block| block.contents.numbers().contains(&number)) {
            return last;
        }
        let block =
            self.select(summary, reach, |its, _| its.contains(&number)).await.blocks.pop()?;
        self.0.caches.lock().block = Some(block.clone());
        Some(block)
    }

    pub(super) fn select_in_memory(
        &self,
        summary: &Summary,
        is_wanted: impl Fn(Range<u64>, Span) -> bool,
    ) -> Selection {
        let holdings = self.holdings();
        let loose = holdings.in_memory(summary.last_segment());
        let blocks = loose.iter().flat_map(|loose| loose.blocks());
        Selection {
            blocks: blocks.filter(|it| is_wanted(it.contents.numbers(), it.ids)).cloned().collect(),
            is_complete: loose.is_some_and(|loose| loose.gap(&summary.decisions).is_none()),
        }
    }

    /// The index that a summary of several segments names.
    pub(super) async fn index(
        &self,
        carrier: u64,
        digest: Digest,
        reach: Reach,
    ) -> Option<Arc<Index>> {
        if let Some(index) = recall(&mut self.0.caches.lock().indexes, digest) {
            return Some(index);
        }
        let closing = self.holdings().in_memory(carrier).and_then(|loose| loose.closing.clone());
        let mut held =
            closing.into_iter().flat_map(|it| it.indexes).find(|it| it.digest() == digest);
        // A carrier that is not known to be anywhere may be lost for good.
        if held.is_none() && reach == Reach::Store && !self.holdings().is_kept(carrier) {
            let copied = self.archive().copied_index(carrier, digest).await;
            held = match copied.inspect_err(|failure| self.failed(failure)) {
                Err(StoreFailure::BrokenOff(_)) => None,
                copied => copied.ok()?,
            };
        }
        let parse = |[bytes]: [Bytes; 1], _| {
            Some(decode::<Index>(&bytes)?)
                .filter(|it| it.digest() == digest)
                .ok_or(Flaw::Incomplete)
        };
        let index = match held {
            None => self.parts(carrier, [Part::Index(digest)], reach, parse).await?,
            Some(index) => index,
        };
        Some(self.keep_index(digest, index))
    }

    pub(super) fn keep_index(&self, digest: Digest, index: Index) -> Arc<Index> {
        let index = Arc::new(index);
        remember(&mut self.0.caches.lock().indexes, CACHED_INDEXES, digest, index.clone());
        index
    }

    /// What `parse` makes of some parts of a segment. It is told where they came from, and must prove
    /// what came from the store.
    pub(super) async fn parts<T, const N: usize>(
        &self,
        number: u64,
        parts: [Part; N],
        reach: Reach,
        parse: impl Fn([Bytes; N], Reach) -> Result<T, Flaw>,
    ) -> Option<T> {
        let file = self.holdings().file(number);
        for source in [Reach::Disk, Reach::Store].into_iter().filter(|&source| source <= reach) {
            if source == Reach::Disk && file.is_none() {
                continue;
            }
            let read = self.read_parts(number, parts, source).await;
            let spoiled = |flaw| ArchiveError::Spoiled(number, flaw);
            match read.and_then(|bytes| parse(bytes, source).map_err(spoiled)) {
                Ok(value) => return Some(value),
                Err(error) if source == Reach::Store => self.lose_if_archived(number, &error),
                Err(ArchiveError::Store(_)) => {}
                Err(_) => file.into_iter().for_each(|file| self.discard_damaged(file)),
            }
        }
        None
    }

    /// A file's segment, unless it is damaged or cannot be read now.
    pub(super) async fn read_file(&self, file: File) -> Option<Segment> {
        let bytes = self.read_disk(file.number, 0..file.bytes).await.ok()?;
        self.holdings().has_read(file);
        let parsed = Segment::parse(self.network(), self.shard(), file.number, bytes);
        parsed.inspect_err(|_| self.discard_damaged(file)).ok()
    }

    /// A segment from the store, which is not proved. Those of unusual length are read one at a time,
    /// or every question that waits for the store could hold the longest that is allowed.
    pub(super) async fn get(&self, number: u64) -> Result<Segment, ArchiveError> {
        match self.archive().get_within(number, self.usual_bytes()).await {
            Err(ArchiveError::Spoiled(_, Flaw::NotASegment)) => {
                let _turn = self.0.long_read.lock().await;
                self.archive().get(number).await
            }
            usual => usual,
        }
    }

    pub(super) fn usual_bytes(&self) -> u64 {
        2 * u64::from(self.network().rules().segment_bytes) + USUAL_SPARE_BYTES
    }

    /// A segment from the store, proved to be all that the catalog says, but for its indexes, which
    /// come with it.
    pub(super) async fn fetch(
        &self,
        summary: &Summary,
    ) -> Result<(Segment, Vec<Index>), ArchiveError> {
        let number = summary.last_segment();
        let segment = self.get(number).await?;
        if segment.head().decisions != summary.decisions {
            return Err(ArchiveError::Spoiled(number, Flaw::Incomplete));
        }
        match segment.prove(self.network(), &mut self.rng()) {
            Ok(proved) if proved.summary == *summary => Ok((segment, proved.indexes)),
            Ok(_) => Err(ArchiveError::Spoiled(number, Flaw::Incomplete)),
            Err(flaw) => Err(ArchiveError::Spoiled(number, flaw)),
        }
    }

    /// A whole segment that is known to be true.
    async fn segment(&self, summary: &Summary, reach: Reach) -> Option<Segment> {
        let number = summary.last_segment();
        if reach == Reach::Memory {
            return None;
        }
        if let Some(segment) = recall(&mut self.0.caches.lock().segments, number) {
            return Some(segment);
        }
        let file = self.holdings().file(number);
        let segment = match async { self.read_file(file?).await }.await {
            None if reach == Reach::Store => {
                let fetched = self.fetch(summary).await;
                fetched.inspect_err(|error| self.lose_if_archived(number, error)).ok()?.0
            }
            local => local?,
        };
        let is_usual = |it: &Segment| it.bytes().len() as u64 <= self.usual_bytes();
        let cached = &mut self.0.caches.lock().segments;
        cached.retain(|(_, other)| is_usual(other) || is_usual(&segment));
        remember(cached, CACHED_SEGMENTS, number, segment.clone());
        Some(segment)
    }

    /// Reads only the head and the parts. A disk that fails counts as a store that does.
    async fn read_parts<const N: usize>(
        &self,
        number: u64,
        parts: [Part; N],
        source: Reach,
    ) -> Result<[Bytes; N], ArchiveError> {
        let spoiled = |flaw| match source {
            Reach::Store => self.archive().error_of(number, flaw),
            _ => ArchiveError::Spoiled(number, flaw),
        };
        let mut start = self.read_range(number, 0..Head::USUAL_BYTES, source).await?;
        let needed_bytes = Head::needed_bytes(&start).map_err(spoiled)?;
        if needed_bytes > start.len() as u64 {
            start = self.read_range(number, 0..needed_bytes, source).await?;
        }
        let head = Head::parse(self.network(), self.shard(), number, &start).map_err(spoiled)?;
        let places = parts.map(|part| head.place(part).ok_or(Flaw::Incomplete));
        let bytes = places.iter().flatten().map(|it| it.range.end - it.range.start).sum::<u64>();
        let is_long = source == Reach::Store && bytes > self.usual_bytes();
        let _turn = if is_long { Some(self.0.long_read.lock().await) } else { None };
        let read = places.map(|place| async move {
            let place = place.map_err(spoiled)?;
            let bytes = self.read_range(number, place.range.clone(), source).await?;
            place.check(&bytes).map(|()| bytes).map_err(spoiled)
        });
        Ok(try_join_all(read).await?.try_into().expect("there is one for each part"))
    }

    pub(super) async fn read_range(
        &self,
        number: u64,
        range: Range<u64>,
        source: Reach,
    ) -> Result<Bytes, ArchiveError> {
        if source == Reach::Disk {
            let read = self.read_disk(number, range).await;
            return read.map_err(|error| StoreFailure::Failed(error.to_string()).into());
        }
        if range.end > self.archive().most_segment_bytes() {
            return Err(ArchiveError::Spoiled(number, Flaw::Malformed));
        }
        let name = self.archive().segment_name(number);
        self.archive().store().get_range(&name, range).await?.ok_or(ArchiveError::Missing(number))
    }

    async fn read_disk(&self, number: u64, range: Range<u64>) -> Result<Bytes, StoreError> {
        let file = self.holdings().file(number);
        let read = self.0.setup.disk.read_at(&file_name(number), range).await;
        if let (Some(file), Err(error)) = (file, &read)
            && !error.is_shortage()
            && self.holdings().failed_to_read(file)
        {
            tracing::warn!("{error}; its segment will be fetched again");
        }
        read
    }

    fn discard_damaged(&self, file: File) {
        if self.holdings().file(file.number) == Some(file) {
            tracing::warn!(file = file_name(file.number), "a file of history is damaged");
            self.discard(file);
        }
    }

    /// A segment that was never believed to be in the store is being seen to already.
    pub(super) fn lose_if_archived(&self, number: u64, error: &ArchiveError) {
        if matches!(error, ArchiveError::Store(_)) || self.holdings().is_archived(number) {
            self.lose(number, error);
        }
    }
}
