//! Which segment of a shard's history has what.

use std::{
    mem,
    ops::Range,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserializeBounded, BorshSerialize};

use tallyport_protocol::{
    CooperativeId, Decision, Digest, Domain, MAX_LIFETIME_MS, Network, ShardId,
};

use crate::data::{BlockEntries, SignedRequest};

const CATALOG: Domain = Domain::new("tallyport catalog");
const INDEX: Domain = Domain::new("tallyport index");

pub(crate) const FANOUT: usize = 16;

pub(crate) const SEGMENT_AGE_MS: u64 = 10_000;

pub(crate) const LEAST_BLOCK_BYTES: usize = 700;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Span {
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

impl Span {
    pub(crate) const EMPTY: Self = Self { earliest_ms: u64::MAX, latest_ms: 0 };

    fn with(self, time_ms: u64) -> Self {
        self.join(Self { earliest_ms: time_ms, latest_ms: time_ms })
    }

    fn join(self, other: Self) -> Self {
        let earliest_ms = self.earliest_ms.min(other.earliest_ms);
        Self { earliest_ms, latest_ms: self.latest_ms.max(other.latest_ms) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub enum Origin {
    Resident(CooperativeId),
    Late(CooperativeId),
    Elsewhere(ShardId),
}

impl Origin {
    fn of(network: &Network, shard: ShardId, submitter: CooperativeId, is_late: bool) -> Self {
        match network.shard_of(submitter) {
            Some(home) if home != shard => Self::Elsewhere(home),
            _ if is_late => Self::Late(submitter),
            _ => Self::Resident(submitter),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Summary {
    pub segments: Range<u64>,
    pub decisions: Range<u64>,
    pub dates: Span,
    pub ids: Vec<(Origin, Span)>,
    pub entries: Vec<(CooperativeId, Range<u64>)>,
    pub index: Option<Digest>,
}

impl Summary {
    pub(crate) fn empty(segment: u64, decided: u64) -> Self {
        let (segments, decisions) = (segment..segment + 1, decided..decided);
        let (ids, entries) = Default::default();
        Self { segments, decisions, dates: Span::EMPTY, ids, entries, index: None }
    }

    pub(crate) fn add(
        &mut self,
        network: &Network,
        shard: ShardId,
        time_ms: u64,
        decisions: &[Decision],
        entries: &BlockEntries,
    ) {
        self.decisions.end += decisions.len() as u64;
        self.dates = self.dates.with(time_ms);
        for &Decision { key, .. } in decisions {
            let is_late = key.id.time_ms() + MAX_LIFETIME_MS < time_ms;
            let origin = Origin::of(network, shard, key.submitter, is_late);
            let span = slot(&mut self.ids, origin, Span::EMPTY);
            *span = span.with(key.id.time_ms());
        }
        for extract in &entries.extracts {
            slot(&mut self.entries, extract.cooperative, extract.numbers()).end =
                extract.numbers().end;
        }
    }

    fn width(&self) -> u64 {
        self.segments.end - self.segments.start
    }

    fn extend(&mut self, next: &Self) {
        (self.segments.end, self.decisions.end) = (next.segments.end, next.decisions.end);
        self.dates = self.dates.join(next.dates);
        for &(origin, more) in &next.ids {
            let span = slot(&mut self.ids, origin, more);
            *span = span.join(more);
        }
        for (cooperative, more) in &next.entries {
            slot(&mut self.entries, *cooperative, more.clone()).end = more.end;
        }
    }
}

fn slot<K: Ord + Copy, V>(sorted: &mut Vec<(K, V)>, key: K, initial: V) -> &mut V {
    let at = sorted.binary_search_by_key(&key, |(key, _)| *key).unwrap_or_else(|at| {
        sorted.insert(at, (key, initial));
        at
    });
    &mut sorted[at].1
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Index(pub Vec<Summary>);

impl Index {
    pub(crate) fn digest(&self) -> Digest {
        INDEX.hash(self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filing {
    pub segment: u64,
    pub closing: Option<Closing>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Closing {
    pub decisions: Range<u64>,
    pub indexes: Vec<Index>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Catalog {
    pub closed: Arc<Closed>,
    pub open: Summary,
    pub open_bytes: u64,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Closed {
    pub summaries: Vec<Summary>,
    #[borsh(skip)]
    pub digest: OnceLock<Digest>,
}

impl Default for Catalog {
    fn default() -> Self {
        Self { closed: Arc::default(), open: Summary::empty(0, 0), open_bytes: 0 }
    }
}

impl Catalog {
    pub(crate) fn file(
        &mut self,
        network: &Network,
        shard: ShardId,
        time_ms: u64,
        decisions: &[Decision],
        requests: &[SignedRequest],
        entries: &BlockEntries,
    ) -> Filing {
        if !decisions.is_empty() {
            self.open.add(network, shard, time_ms, decisions, entries);
            self.open_bytes += estimated_bytes(decisions, requests, entries);
        }
        let is_due = self.open_bytes >= network.rules().segment_bytes.into()
            || time_ms.abs_diff(self.open.dates.earliest_ms) >= SEGMENT_AGE_MS;
        let segment = self.open_segment();
        Filing { segment, closing: (is_due && self.open_bytes > 0).then(|| self.close()) }
    }

    pub fn open_segment(&self) -> u64 {
        self.open.segments.start
    }

    pub(crate) fn digest(&self) -> Digest {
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
            let mut whole = Summary { index: Some(index.digest()), ..index.0[0].clone() };
            index.0[1..].iter().for_each(|next| whole.extend(next));
            summaries.push(whole);
            closing.indexes.push(index);
        }
        self.closed = Arc::new(Closed { summaries, digest: OnceLock::new() });
        self.open_bytes = 0;
        closing
    }
}

pub(crate) fn estimated_bytes(
    decisions: &[Decision],
    requests: &[SignedRequest],
    entries: &BlockEntries,
) -> u64 {
    let request = |signed: &SignedRequest| {
        let transfer = signed.request.transfer();
        let body = transfer.map_or(0, |it| 8 * it.legs().count() + it.reference.len());
        body + 64 * signed.signatures.len()
    };
    let movements = entries.extracts.iter().map(|extract| 32 + 16 * extract.movements.len());
    let references = entries.references.values().map(String::len);
    let items = requests.iter().map(request).chain(movements).chain(references);
    (LEAST_BLOCK_BYTES + 48 * decisions.len() + items.sum::<usize>()) as u64
}
