//! What is remembered of a segment that has been read: which ids it has, and that it is true.
//!
//! The catalog has only the span of a segment's ids. Keys that were old when they were sent stretch
//! the spans until they overlap, and every lookup would then read and prove the same segments again.
//! A roster takes eight bytes for each id, so many more fit in memory than segments do.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tallyport_protocol::{Digest, Domain, Network, RequestKey};

use crate::Segment;

const SEGMENT: Domain = Domain::new("tallyport segment bytes");

/// How many ids the rosters have in all.
const KEPT_IDS: usize = 1 << 20;

/// A roster counts as at least this many, which bounds the number of rosters too.
const LEAST_IDS: usize = 256;

/// The ids of one segment that is known to be true.
pub struct Roster {
    digest: Digest,
    first_decision: u64,
    /// Each id's fingerprint and its place among the segment's decisions, ascending.
    ids: Vec<(u32, u32)>,
}

impl Roster {
    /// `None` if the segment is malformed.
    pub fn of(network: &Network, segment: &Segment) -> Option<Self> {
        let blocks = segment.blocks(network, |_, _| true).ok()?;
        let decisions = blocks.iter().flat_map(|block| &block.decisions);
        let mut ids = Vec::from_iter(decisions.map(|it| fingerprint(it.key)).zip(0..));
        ids.sort_unstable();
        ids.shrink_to_fit();
        let first_decision = segment.head().decisions.start;
        Some(Self { digest: digest(segment), first_decision, ids })
    }

    /// Whether it was made from these very bytes.
    pub fn is_of(&self, segment: &Segment) -> bool {
        self.digest == digest(segment)
    }

    /// The numbers of the decisions that could be on this id. A false match costs only a read.
    pub fn candidates(&self, key: RequestKey) -> impl Iterator<Item = u64> {
        let wanted = fingerprint(key);
        let later = &self.ids[self.ids.partition_point(|&(print, _)| print < wanted)..];
        let matching = later.iter().take_while(move |&&(print, _)| print == wanted);
        matching.map(|&(_, place)| self.first_decision + u64::from(place))
    }

    fn weight(&self) -> usize {
        self.ids.len().max(LEAST_IDS)
    }
}

/// The rosters that were made last, by the numbers of their segments.
#[derive(Default)]
pub struct Rosters {
    by_number: BTreeMap<u64, Arc<Roster>>,
    /// Oldest first, with their weights.
    made: VecDeque<(u64, usize)>,
    weight: usize,
}

impl Rosters {
    pub fn get(&self, number: u64) -> Option<Arc<Roster>> {
        self.by_number.get(&number).cloned()
    }

    pub fn insert(&mut self, number: u64, roster: Roster) {
        let weight = roster.weight();
        if self.by_number.insert(number, roster.into()).is_none() {
            self.made.push_back((number, weight));
            self.weight += weight;
        }
        while self.weight > KEPT_IDS
            && let Some((oldest, weight)) = self.made.pop_front()
        {
            self.by_number.remove(&oldest);
            self.weight -= weight;
        }
    }
}

fn fingerprint(key: RequestKey) -> u32 {
    crc32fast::hash(&key.id.0) ^ key.submitter.0
}

fn digest(segment: &Segment) -> Digest {
    SEGMENT.hash(&&segment.bytes()[..])
}
