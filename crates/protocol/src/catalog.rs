//! Which segment of a shard's history has what.
//!
//! A shard's history is cut into **segments**, numbered from 0. Each has whole blocks. The ledger
//! makes the cuts, so every replica makes the same ones.
//!
//! A [`Summary`] says what a run of segments holds. Every [`FANOUT`] summaries of equal runs are
//! gathered into an [`Index`], and one summary, which has that index's digest, takes their place. The
//! [`Catalog`] is the summaries that have not been gathered yet: about a hundred at most, after ten
//! years. It is part of the ledger's state, so it is certified and comes with every snapshot.
//!
//! So the catalog is the root of a Merkle tree over all of history, whose other nodes may be kept
//! anywhere. Whoever finds no segment in it that could hold an id knows that there is none.
//! Each segment's summary has a [chain](Detail::Blocks) over its blocks, so a recent header commits to every earlier decision.
//!
//! A catalog or an index of format 1 is read as it is, and a segment that was open then goes on being filled.

use std::{
    mem,
    ops::Range,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{
    BlockDecisions, BlockEntries, CooperativeId, Decision, Digest, Domain, Header, KeptFrame,
    MAX_LIFETIME_MS, Memos, Network, PackedExtract, RequestKey, Roots, SealedNames, Series,
    ShardId, SignedRequest, Transfer,
};

const BLOCKS: Domain = Domain::new("tallyport blocks");
const CATALOG: Domain = Domain::new("tallyport catalog");
const INDEX: Domain = Domain::new("tallyport index");

/// How many summaries an index has.
pub const FANOUT: usize = 16;

/// No catalog has more summaries, since it has fewer than [`FANOUT`] of each width.
pub const MAX_SUMMARIES: usize = FANOUT * (u64::BITS / FANOUT.ilog2()) as usize;

/// A segment ends when block time is this far from that of its first block, however little it has.
pub const SEGMENT_AGE_MS: u64 = 10_000;

/// No block with decisions is estimated at less.
pub const LEAST_BLOCK_BYTES: usize = 700;

/// The earliest and the latest of some times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Span {
    /// Since the Unix epoch.
    pub earliest_ms: u64,
    /// Since the Unix epoch.
    pub latest_ms: u64,
}

impl Span {
    /// The span of no times.
    pub const EMPTY: Self = Self { earliest_ms: u64::MAX, latest_ms: 0 };

    /// The span of these times.
    pub fn of(times_ms: impl IntoIterator<Item = u64>) -> Self {
        times_ms.into_iter().fold(Self::EMPTY, |span, time_ms| span.with(time_ms))
    }

    /// Whether a time lies within it.
    pub fn contains(self, time_ms: u64) -> bool {
        (self.earliest_ms..=self.latest_ms).contains(&time_ms)
    }

    fn with(self, time_ms: u64) -> Self {
        self.join(Self { earliest_ms: time_ms, latest_ms: time_ms })
    }

    fn join(self, other: Self) -> Self {
        let earliest_ms = self.earliest_ms.min(other.earliest_ms);
        Self { earliest_ms, latest_ms: self.latest_ms.max(other.latest_ms) }
    }
}

/// Whose ids share a span. A cooperative may date its ids as it likes, so each of a shard's own has
/// spans to itself, and can slow only its own lookups. Other shards send only commits, whose ids
/// are within a minute of their home's block time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserializeBounded)]
enum Origin {
    Resident(CooperativeId),
    /// Its ids that came after any expiry. One from last year would stretch a span over all between.
    Late(CooperativeId),
    Elsewhere(ShardId),
}

impl Origin {
    fn of(home: Option<ShardId>, shard: ShardId, submitter: CooperativeId, is_late: bool) -> Self {
        match home {
            Some(home) if home != shard => Self::Elsewhere(home),
            _ if is_late => Self::Late(submitter),
            _ => Self::Resident(submitter),
        }
    }
}

/// What consecutive segments hold.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Summary {
    /// Their numbers: one, or a power of [`FANOUT`].
    pub segments: Range<u64>,
    /// The numbers of their decisions, which are counted from 0 at genesis.
    pub decisions: Range<u64>,
    /// The times of their blocks.
    pub dates: Span,
    /// The times of their ids, ascending by origin.
    ids: Vec<(Origin, Span)>,
    /// The numbers of their entries and notices, ascending by series.
    entries: Vec<(Series, Range<u64>)>,
    /// The digest of whatever tells more.
    pub detail: Detail,
}

/// What a summary commits to, beyond what it says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Detail {
    /// Nothing. It is of one segment, whose blocks are all of format 1.
    None,
    /// The [`Index`] of its segments.
    Index(Digest),
    /// A hash chain over the height, time and roots of each later block of its one segment.
    Blocks(Digest),
}

impl Detail {
    /// Adds a block to one segment's chain, given the roots over its decisions and its entries.
    pub fn extend(&mut self, height: u64, time_ms: u64, decisions: Digest, entries: Digest) {
        let chain = if let Self::Blocks(chain) = *self { chain } else { Digest::ZERO };
        *self = Self::Blocks(BLOCKS.hash(&(chain, height, time_ms, decisions, entries)));
    }
}

/// What the catalog is told of a block.
#[derive(Clone, Copy)]
pub struct Filed<'a> {
    /// Its height.
    pub height: u64,
    /// Its time.
    pub time_ms: u64,
    /// Its epoch, which says where each submitter lived.
    pub epoch: u32,
    /// The root over its decisions.
    pub root: Digest,
    /// [`BlockDecisions::decisions`].
    pub decisions: &'a [Decision],
    /// [`BlockDecisions::requests`].
    pub requests: &'a [SignedRequest],
    /// [`BlockDecisions::frames`].
    pub frames: &'a [KeptFrame],
    /// Its extracts.
    pub extracts: &'a [PackedExtract],
    /// What their transfers were for.
    pub memos: &'a Memos,
    /// The root over its entries, unless it is of format 1.
    pub entries: Option<Digest>,
}

impl<'a> Filed<'a> {
    /// What the catalog was told of a block in history.
    pub fn of(block: &'a BlockDecisions) -> Self {
        let BlockDecisions { finality, decisions, requests, frames, entries } = block;
        let &Header { height, time_ms, decisions: root, .. } = finality.header();
        let BlockEntries { roots, extracts, memos, .. } = entries;
        let entries = match roots {
            Roots::Format1(_) => None,
            Roots::Format2(roots) => Some(roots.entries),
        };
        let epoch = finality.header().epoch();
        Self { height, time_ms, epoch, root, decisions, requests, frames, extracts, memos, entries }
    }

    /// About what the block adds to a segment. It decides the cuts, so it must not follow the encoding.
    pub fn estimated_bytes(&self) -> u64 {
        let request = |signed: &SignedRequest| {
            let body = |it: &Transfer| {
                8 * it.legs().count()
                    + it.reference.len()
                    + it.end_to_end.len()
                    + SealedNames::len_of(&it.names)
            };
            let once = signed.request.once.as_ref().map_or(0, |_| 64);
            signed.request.transfer().map_or(0, body) + once + 64 * signed.signatures.len()
        };
        let frames = self.frames.iter().map(|frame| 80 + 32 * frame.items.len());
        // A segment names an item by its decision, where the block has one.
        let frames = frames.sum::<usize>().saturating_sub(30 * self.requests.len());
        let movements = self.extracts.iter().map(|extract| 32 + 16 * extract.movements.len());
        let memos = self.memos.values().map(|memo| {
            memo.reference.len() + memo.end_to_end.len() + SealedNames::len_of(&memo.names)
        });
        let items = self.requests.iter().map(request).chain(movements).chain(memos);
        (LEAST_BLOCK_BYTES + 48 * self.decisions.len() + frames + items.sum::<usize>()) as u64
    }
}

impl Summary {
    /// The summary of a segment that has no block yet, and follows `decided` decisions.
    pub fn empty(segment: u64, decided: u64) -> Self {
        let (segments, decisions) = (segment..segment + 1, decided..decided);
        let (ids, entries) = Default::default();
        Self { segments, decisions, dates: Span::EMPTY, ids, entries, detail: Detail::None }
    }

    /// Adds the segment's next block, which has at least one decision.
    pub fn add(&mut self, network: &Network, shard: ShardId, block: Filed<'_>) {
        let Filed { height, time_ms, epoch, root, decisions, extracts, entries, .. } = block;
        let then = network.at(epoch).unwrap_or(network);
        if let Some(entries) = entries {
            self.detail.extend(height, time_ms, root, entries);
        }
        self.decisions.end += decisions.len() as u64;
        self.dates = self.dates.with(time_ms);
        let kind =
            |it: &Decision| (it.key.submitter, it.key.id.time_ms() + MAX_LIFETIME_MS < time_ms);
        for alike in decisions.chunk_by(|a, b| kind(a) == kind(b)) {
            let (submitter, is_late) = kind(&alike[0]);
            let origin = Origin::of(then.shard_of(submitter), shard, submitter, is_late);
            let span = slot(&mut self.ids, origin, Span::EMPTY);
            *span = span.join(Span::of(alike.iter().map(|it| it.key.id.time_ms())));
        }
        for extract in extracts {
            slot(&mut self.entries, extract.series, extract.numbers()).end = extract.numbers().end;
        }
    }

    /// Whether these segments of `shard` could have a decision on this id, wherever its submitter lived then.
    pub fn may_hold(&self, network: &Network, shard: ShardId, key: RequestKey) -> bool {
        let stays = network.stays(key.submitter);
        let mut homes =
            stays.iter().map(|it| Some(it.shard)).chain(stays.is_empty().then_some(None));
        homes.any(|home| {
            let span = |is_late| find(&self.ids, Origin::of(home, shard, key.submitter, is_late));
            [false, true].into_iter().filter_map(span).any(|span| span.contains(key.id.time_ms()))
        })
    }

    /// Whether these segments have an entry of a cooperative, or a request that it made while it lived on their shard.
    pub fn has_any_of(&self, id: CooperativeId) -> bool {
        let is_its = |it: Origin| it == Origin::Resident(id) || it == Origin::Late(id);
        self.ids.iter().any(|it| is_its(it.0)) || !self.entries(id).is_empty()
    }

    /// The numbers of a series' entries in these segments. If its cooperative has left and come back, some between are elsewhere.
    pub fn entries(&self, series: impl Into<Series>) -> Range<u64> {
        find(&self.entries, series.into()).cloned().unwrap_or_default()
    }

    /// Whether these segments have any notice.
    pub fn has_notices(&self) -> bool {
        self.entries.iter().any(|(series, _)| series.has_notices())
    }

    /// How many entries these segments have in all.
    pub fn entry_count(&self) -> u64 {
        self.entries.iter().map(|(_, numbers)| numbers.end - numbers.start).sum()
    }

    /// The digest of the [`Index`] that tells more, unless this is of one segment.
    pub fn index(&self) -> Option<Digest> {
        if let Detail::Index(digest) = self.detail { Some(digest) } else { None }
    }

    /// The last of its segments, which is the one that carries its index.
    pub fn last_segment(&self) -> u64 {
        self.segments.end - 1
    }

    fn width(&self) -> u64 {
        self.segments.end - self.segments.start
    }

    /// Adds the segments that follow.
    fn extend(&mut self, next: &Self) {
        (self.segments.end, self.decisions.end) = (next.segments.end, next.decisions.end);
        self.dates = self.dates.join(next.dates);
        for &(origin, more) in &next.ids {
            let span = slot(&mut self.ids, origin, more);
            *span = span.join(more);
        }
        for (series, more) in &next.entries {
            slot(&mut self.entries, *series, more.clone()).end = more.end;
        }
    }
}

fn find<K: Ord + Copy, V>(sorted: &[(K, V)], key: K) -> Option<&V> {
    sorted.binary_search_by_key(&key, |(key, _)| *key).ok().map(|at| &sorted[at].1)
}

/// A key's value, which is `initial` if the key is new.
fn slot<K: Ord + Copy, V>(sorted: &mut Vec<(K, V)>, key: K, initial: V) -> &mut V {
    let at = sorted.binary_search_by_key(&key, |(key, _)| *key).unwrap_or_else(|at| {
        sorted.insert(at, (key, initial));
        at
    });
    &mut sorted[at].1
}

/// [`FANOUT`] consecutive summaries, each of as many segments as the others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Index(pub Vec<Summary>);

impl Index {
    /// What [`Summary::index`] holds.
    pub fn digest(&self) -> Digest {
        INDEX.hash(self)
    }
}

/// Where a block belongs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filing {
    /// The number of its segment.
    pub segment: u64,
    /// What there is to know of that segment, if it ends with this block.
    pub closing: Option<Closing>,
}

/// What a segment must have to be whole.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Closing {
    /// The numbers of its decisions.
    pub decisions: Range<u64>,
    /// The indexes whose last segment it is, the narrowest first.
    pub indexes: Vec<Index>,
}

/// The summaries of all of a shard's segments, as of some block.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Catalog {
    /// Every draft has a catalog, and few change this part.
    closed: Arc<Closed>,
    open: Summary,
    /// About how long the open segment is.
    open_bytes: u64,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserializeBounded)]
struct Closed {
    /// Oldest first, and so widest first.
    summaries: Vec<Summary>,
    #[borsh(skip)]
    digest: OnceLock<Digest>,
}

impl Default for Catalog {
    fn default() -> Self {
        Self { closed: Arc::default(), open: Summary::empty(0, 0), open_bytes: 0 }
    }
}

impl Catalog {
    /// Adds the next block, and ends the segment with it if that is due.
    pub fn file(&mut self, network: &Network, shard: ShardId, block: Filed<'_>) -> Filing {
        if !block.decisions.is_empty() {
            self.open.add(network, shard, block);
            self.open_bytes += block.estimated_bytes();
        }
        let is_due = self.open_bytes >= network.rules().segment_bytes.into()
            || block.time_ms.abs_diff(self.open.dates.earliest_ms) >= SEGMENT_AGE_MS;
        let segment = self.open_segment();
        Filing { segment, closing: (is_due && self.open_bytes > 0).then(|| self.close()) }
    }

    /// Adds a whole segment, given its summary. It is for whoever rebuilds a catalog from segments.
    pub fn append(&mut self, segment: Summary) -> Closing {
        self.open = segment;
        self.close()
    }

    /// The number of the segment that is being filled, which is how many have ended.
    pub fn open_segment(&self) -> u64 {
        self.open.segments.start
    }

    /// Summaries that cover every segment once, oldest first. The last is the open segment's.
    pub fn summaries(&self) -> impl DoubleEndedIterator<Item = &Summary> {
        self.closed.summaries.iter().chain([&self.open])
    }

    /// The digest of all of it.
    pub fn digest(&self) -> Digest {
        let closed = self.closed.digest.get_or_init(|| INDEX.hash(&self.closed.summaries));
        CATALOG.hash(&(closed, &self.open, self.open_bytes))
    }

    fn close(&mut self) -> Closing {
        let next = Summary::empty(self.open.segments.end, self.open.decisions.end);
        let mut closing = Closing { decisions: self.open.decisions.clone(), indexes: Vec::new() };
        let mut summaries = self.closed.summaries.clone();
        summaries.push(mem::replace(&mut self.open, next));
        while let Some([first, .., last]) = summaries.last_chunk::<FANOUT>()
            && first.width() == last.width()
        {
            let index = Index(summaries.split_off(summaries.len() - FANOUT));
            let mut whole = Summary { detail: Detail::Index(index.digest()), ..index.0[0].clone() };
            index.0[1..].iter().for_each(|next| whole.extend(next));
            summaries.push(whole);
            closing.indexes.push(index);
        }
        self.closed = Arc::new(Closed { summaries, digest: OnceLock::new() });
        self.open_bytes = 0;
        closing
    }
}
