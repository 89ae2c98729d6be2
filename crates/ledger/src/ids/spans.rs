//! The ids that home may have forgotten, as a few spans of dates.
//!
//! Usually there is one span, whose upper end rises as ids are forgotten. A single such mark would
//! do if dates were always true. But ids that were used while the clocks were a month ahead would
//! raise it by a month, and no id could be used until then. So dates that the cooperative's ids
//! jumped over stay open, as a gap between two spans.
//!
//! Spans only grow and merge, so an id that is inside one stays inside for ever.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{MAX_LIFETIME_MS, RequestId};

/// With one more, a gap is closed.
const MAX_SPANS: usize = 16;

/// The least and the greatest id of each span, ascending.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(super) struct Spans(Vec<(RequestId, RequestId)>);

impl Spans {
    pub fn contains(&self, id: RequestId) -> bool {
        self.0.iter().rfind(|(least, _)| *least <= id).is_some_and(|(_, greatest)| id <= *greatest)
    }

    pub fn add(&mut self, id: RequestId, now_ms: u64) {
        let at = self.0.partition_point(|(_, greatest)| *greatest < id);
        if self.0.get(at).is_some_and(|(least, _)| *least <= id) {
            return;
        }
        self.0.insert(at, (id, id));
        for gap in [at, at.wrapping_sub(1)] {
            if self.gap(gap).is_some_and(|(from_ms, to_ms)| to_ms - from_ms <= MAX_LIFETIME_MS) {
                self.close(gap);
            }
        }
        if self.0.len() > MAX_SPANS {
            let worth = |&gap: &usize| self.gap(gap).map(|dates| worth(dates, now_ms));
            self.close((0..MAX_SPANS).min_by_key(worth).expect("there are gaps"));
        }
    }

    /// The dates between a span and the next.
    fn gap(&self, index: usize) -> Option<(u64, u64)> {
        let ((_, from), (to, _)) = (self.0.get(index)?, self.0.get(index + 1)?);
        Some((from.time_ms(), to.time_ms()))
    }

    fn close(&mut self, gap: usize) {
        self.0[gap].1 = self.0.remove(gap + 1).1;
    }
}

/// A gap's width over its distance from the present date. The true date may be in a gap that is
/// wide and recent, and hardly in one that a quiet night left a year ago.
fn worth((from_ms, to_ms): (u64, u64), now_ms: u64) -> u128 {
    let distance_ms = now_ms.abs_diff(now_ms.clamp(from_ms, to_ms));
    (u128::from(to_ms - from_ms) << 64) / (u128::from(distance_ms) + 1)
}
