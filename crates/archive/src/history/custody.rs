//! Vouching for history, so that another replica may jump over it.
//!
//! A replica vouches only for what it [holds](super::held). Asked about more, it sets about holding
//! that: it syncs what is at hand, and reads in its store what it had only been told is there. So
//! the asker gets a longer stretch when it asks again.
//!
//! The one exception is a segment that it did hold in its store, and that the store has lost. That
//! could as well have happened just after the answer. No log reaches back to it, so the asker could
//! never prove its own copy of the blocks, and would only wait for ever.

use std::ops::Range;

use tallyport_protocol::catalog::{Catalog, Summary};

use super::{
    Custody, History, Reach,
    entries::overlap,
    walk::{Step, Walk},
};

/// How many segments one answer covers. Only 64 blocks beyond a final one can have work in them.
const MAX_SEGMENTS: usize = 1_024;

/// How many of them are read from the store for it.
const MAX_READS: usize = 4;

impl History {
    /// The latest stretch that this replica holds, here or in its archive.
    pub fn custody(&self) -> Custody {
        self.holdings().held.custody()
    }

    /// As much of the `wanted` stretch as this replica holds, from its beginning.
    pub async fn vouch(&self, catalog: &Catalog, wanted: Custody) -> Custody {
        let Custody { from_segment, until_decision } = wanted;
        let matters =
            |it: &Summary| it.segments.end > from_segment && it.decisions.start < until_decision;
        let mut walk = Walk::oldest_first(catalog, self.reach_for_peers(), matters);
        let (mut custody, mut reads) = (Custody { from_segment, until_decision: 0 }, 0);
        for _ in 0..MAX_SEGMENTS {
            let (summary, reach) = match walk.next(self, matters).await {
                Some(Step::Segment(summary, reach)) => (summary, reach),
                Some(Step::Blocked(summary)) => (summary, Reach::Memory),
                None => break,
            };
            let held = || self.holdings().held.until(&summary, from_segment);
            let (number, end) = (summary.last_segment(), summary.decisions.end.min(until_decision));
            if held() < end {
                if self.holdings().want_sync_of(number, summary.decisions.start..end) {
                    self.0.writing.notify_one();
                } else if reach == Reach::Store && reads < MAX_READS {
                    reads += 1;
                    self.find_in_store(number).await;
                }
            }
            // A lost segment can take the index of those before it along, and they then count together.
            let segments = summary.segments.start.max(from_segment)..summary.segments.end;
            let is_covered = self.holdings().holds_or_has_lost(segments);
            custody.until_decision = if is_covered { summary.decisions.end } else { held() };
            if custody.until_decision < summary.decisions.end {
                break;
            }
        }
        custody
    }

    /// Copies the blocks of a stretch from the store, unless they are here. Returns whether it has
    /// them all, which the next sync then makes held.
    pub async fn take_custody(&self, catalog: &Catalog, wanted: Range<u64>) -> bool {
        let matters = |it: &Summary| overlap(&it.decisions, &wanted);
        let mut walk = Walk::oldest_first(catalog, Reach::Store, matters);
        while let Some(step) = walk.next(self, matters).await {
            let Step::Segment(summary, reach) = step else { return false };
            let (number, all) = (summary.last_segment(), &summary.decisions);
            let decisions = all.start.max(wanted.start)..all.end.min(wanted.end);
            let found = self.select(&summary, reach, |own, _| overlap(&own, &decisions)).await;
            let mut holdings = self.holdings();
            let loose = holdings.loose.entry(number).or_default();
            found.blocks.into_iter().for_each(|block| loose.insert(block));
            if loose.gap(&decisions).is_some() {
                return false;
            }
        }
        true
    }
}
