//! Where lookups that were cut short have already looked, so that the next one goes on from there.
//!
//! A segment that has ended never changes. So one that lacks an id lacks it for good, whoever asks.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use rangemap::RangeSet;
use tallyport_protocol::{CooperativeId, RequestId, RequestKey, catalog::Summary, wire::MAX_ITEMS};

/// How many runs of segments a bookmark keeps. Segments that could not be read lie between them.
const MAX_RUNS: usize = 16;

/// The segments that are known to lack one id.
#[derive(Clone, Default, PartialEq)]
pub struct Bookmark(RangeSet<u64>);

impl Bookmark {
    /// Whether all of these segments are known to lack it.
    pub fn rules_out(&self, summary: &Summary) -> bool {
        self.0.get(&summary.segments.start).is_some_and(|run| summary.segments.end <= run.end)
    }

    /// Adds the segments that have ended, but for those that are still in doubt.
    fn extend(&mut self, open_segment: u64, doubts: impl Iterator<Item = Range<u64>>) {
        let doubts = RangeSet::from_iter(doubts);
        self.0.extend(doubts.gaps(&(0..open_segment)));
        self.0 = self.0.iter().take(MAX_RUNS).cloned().collect();
    }
}

/// Each cooperative has room for the ids of one lookup, and so cannot push out another's.
#[derive(Default)]
pub struct Bookmarks {
    by_key: BTreeMap<RequestKey, Bookmark>,
    /// Oldest first.
    made: BTreeMap<CooperativeId, VecDeque<RequestId>>,
}

impl Bookmarks {
    /// The bookmarks of those of these ids that have one.
    pub fn of(&self, keys: &[RequestKey]) -> BTreeMap<RequestKey, Bookmark> {
        keys.iter().filter_map(|key| Some((*key, self.by_key.get(key)?.clone()))).collect()
    }

    /// Notes that only these segments, and the open one, could have an id. Returns whether that is news.
    pub fn advance(
        &mut self,
        key: RequestKey,
        open_segment: u64,
        doubts: impl Iterator<Item = Range<u64>>,
    ) -> bool {
        if !self.by_key.contains_key(&key) {
            let made = self.made.entry(key.submitter).or_default();
            made.push_back(key.id);
            for id in made.drain(..made.len().saturating_sub(MAX_ITEMS)) {
                self.by_key.remove(&RequestKey { id, ..key });
            }
        }
        let bookmark = self.by_key.entry(key).or_default();
        let before = bookmark.clone();
        bookmark.extend(open_segment, doubts);
        *bookmark != before
    }
}
