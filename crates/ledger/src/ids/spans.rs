//! The ids that home may have forgotten, as a few spans of dates.
//!
//! Usually there is one span, whose upper end rises as ids are forgotten. A single such mark would
//! do if dates were always true. But ids that were used while the clocks were a month ahead would
//! raise it by a month, and no id could be used until then. So dates that the cooperative's ids
//! jumped over stay open, as a gap between two spans.
//!
//! When there are too many, one gap is closed, and the present date says which is least likely to
//! matter. But that date may be wrong too. So the gaps that were made last are spared, whatever it says.
//!
//! Spans only grow and merge, so an id that is inside one stays inside for ever.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{MAX_LIFETIME_MS, RequestId};

/// With one more, a gap is closed.
const MAX_SPANS: usize = 16;

/// This many of the latest gaps are never the one.
const SPARED_GAPS: usize = MAX_SPANS / 2;

/// Ascending.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(super) struct Spans(Vec<Span>);

#[derive(Clone, Copy, BorshSerialize, BorshDeserializeBounded)]
struct Span {
    least_ms: u64,
    greatest_ms: u64,
    /// Orders the gap below this span among the others, by when each was made or last narrowed.
    recency: u64,
}

impl Spans {
    pub fn contains(&self, id: RequestId) -> bool {
        let ms = id.time_ms();
        self.0.iter().rfind(|span| span.least_ms <= ms).is_some_and(|span| ms <= span.greatest_ms)
    }

    pub fn add(&mut self, time_ms: u64, now_ms: u64) {
        let at = self.0.partition_point(|span| span.greatest_ms < time_ms);
        if self.0.get(at).is_some_and(|span| span.least_ms <= time_ms) {
            return;
        }
        let recency = self.0.iter().map(|span| span.recency + 1).max().unwrap_or(0);
        if let Some(above) = self.0.get_mut(at) {
            above.recency = recency;
        }
        self.0.insert(at, Span { least_ms: time_ms, greatest_ms: time_ms, recency });
        for gap in [at, at.wrapping_sub(1)] {
            if self.gap(gap).is_some_and(|(from_ms, to_ms)| to_ms - from_ms <= MAX_LIFETIME_MS) {
                self.close(gap);
            }
        }
        if self.0.len() > MAX_SPANS {
            self.close(self.least_valuable_gap(now_ms));
        }
    }

    /// Adds every date that `other` has.
    pub fn absorb(&mut self, other: &Self, now_ms: u64) {
        for &Span { least_ms, greatest_ms, .. } in &other.0 {
            self.add(least_ms, now_ms);
            self.add(greatest_ms, now_ms);
            let at = self.0.partition_point(|span| span.greatest_ms < least_ms);
            while self.0[at].greatest_ms < greatest_ms {
                self.close(at);
            }
        }
    }

    fn least_valuable_gap(&self, now_ms: u64) -> usize {
        let mut gaps: [usize; MAX_SPANS] = std::array::from_fn(|gap| gap);
        gaps.sort_by_key(|&gap| self.0[gap + 1].recency);
        let worth = |&gap: &usize| self.gap(gap).map(|dates| worth(dates, now_ms));
        gaps.into_iter().take(MAX_SPANS - SPARED_GAPS).min_by_key(worth).expect("there are gaps")
    }

    /// The dates between a span and the next.
    fn gap(&self, index: usize) -> Option<(u64, u64)> {
        let (below, above) = (self.0.get(index)?, self.0.get(index + 1)?);
        Some((below.greatest_ms, above.least_ms))
    }

    fn close(&mut self, gap: usize) {
        self.0[gap].greatest_ms = self.0.remove(gap + 1).greatest_ms;
    }
}

/// A gap's width over its distance from the present date. The true date may be in a gap that is
/// wide and recent, and hardly in one that a quiet night left a year ago.
fn worth((from_ms, to_ms): (u64, u64), now_ms: u64) -> u128 {
    let distance_ms = now_ms.abs_diff(now_ms.clamp(from_ms, to_ms));
    (u128::from(to_ms - from_ms) << 64) / (u128::from(distance_ms) + 1)
}
