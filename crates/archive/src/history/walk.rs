//! Going down the catalog to the segments that matter.

use tallyport_protocol::catalog::{Catalog, Summary};

use super::{History, Reach};

/// A walk goes through no more indexes than this. Reaching one segment of ten years takes six.
const MAX_INDEXES: usize = 4_096;

/// The summaries that have yet to be looked at, the next one last.
pub struct Walk {
    stack: Vec<Summary>,
    newest_first: bool,
    open_segment: u64,
    reach: Reach,
    /// How many it has gone through.
    indexes: usize,
}

/// Where a walk has got to.
pub enum Step {
    /// One segment, and how far to go for it. Only memory has the open segment.
    Segment(Summary, Reach),
    /// Several, whose index is out of reach.
    Blocked(Summary),
}

impl Walk {
    /// Begins with those of the catalog's summaries that pass a test.
    pub fn oldest_first(catalog: &Catalog, reach: Reach, test: impl Fn(&Summary) -> bool) -> Self {
        let stack = catalog.summaries().rev().filter(|it| test(it)).cloned().collect();
        Self { stack, newest_first: false, open_segment: catalog.open_segment(), reach, indexes: 0 }
    }

    pub fn newest_first(catalog: &Catalog, reach: Reach, test: impl Fn(&Summary) -> bool) -> Self {
        let mut walk = Self::oldest_first(catalog, reach, test);
        walk.stack.reverse();
        Self { newest_first: true, ..walk }
    }

    /// The summaries that it has not come to.
    pub fn rest(&self) -> &[Summary] {
        &self.stack
    }

    /// Whether it has met more indexes than it may go through.
    pub fn is_spent(&self) -> bool {
        self.indexes > MAX_INDEXES
    }

    /// The next segment that passes the test. A summary must pass it if any of its segments does.
    pub async fn next(
        &mut self,
        history: &History,
        test: impl Fn(&Summary) -> bool,
    ) -> Option<Step> {
        loop {
            let summary = self.stack.pop()?;
            if !test(&summary) {
                continue;
            }
            let Some(digest) = summary.index() else {
                let is_open = summary.last_segment() == self.open_segment;
                return Some(Step::Segment(
                    summary,
                    if is_open { Reach::Memory } else { self.reach },
                ));
            };
            self.indexes += 1;
            let index = if self.is_spent() {
                None
            } else {
                history.index(summary.last_segment(), digest, self.reach).await
            };
            let Some(index) = index else {
                return Some(Step::Blocked(summary));
            };
            let first = self.stack.len();
            self.stack.extend(index.0.iter().filter(|child| test(child)).cloned());
            if !self.newest_first {
                self.stack[first..].reverse();
            }
        }
    }
}
