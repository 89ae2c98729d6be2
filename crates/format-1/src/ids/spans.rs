//! The ids that home may have forgotten, as a few spans of dates.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{MAX_LIFETIME_MS, RequestId};

const MAX_SPANS: usize = 16;

const SPARED_GAPS: usize = MAX_SPANS / 2;

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Spans(pub Vec<Span>);

#[derive(Clone, Copy, BorshSerialize, BorshDeserializeBounded)]
pub struct Span {
    pub least_ms: u64,
    pub greatest_ms: u64,
    pub recency: u64,
}

impl Spans {
    pub(crate) fn contains(&self, id: RequestId) -> bool {
        let ms = id.time_ms();
        self.0.iter().rfind(|span| span.least_ms <= ms).is_some_and(|span| ms <= span.greatest_ms)
    }

    pub(crate) fn add(&mut self, time_ms: u64, now_ms: u64) {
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

    fn least_valuable_gap(&self, now_ms: u64) -> usize {
        let mut gaps: [usize; MAX_SPANS] = std::array::from_fn(|gap| gap);
        gaps.sort_by_key(|&gap| self.0[gap + 1].recency);
        let worth = |&gap: &usize| self.gap(gap).map(|dates| worth(dates, now_ms));
        gaps.into_iter().take(MAX_SPANS - SPARED_GAPS).min_by_key(worth).expect("there are gaps")
    }

    fn gap(&self, index: usize) -> Option<(u64, u64)> {
        let (below, above) = (self.0.get(index)?, self.0.get(index + 1)?);
        Some((below.greatest_ms, above.least_ms))
    }

    fn close(&mut self, gap: usize) {
        self.0[gap].greatest_ms = self.0.remove(gap + 1).greatest_ms;
    }
}

fn worth((from_ms, to_ms): (u64, u64), now_ms: u64) -> u128 {
    let distance_ms = now_ms.abs_diff(now_ms.clamp(from_ms, to_ms));
    (u128::from(to_ms - from_ms) << 64) / (u128::from(distance_ms) + 1)
}
