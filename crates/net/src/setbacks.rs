//! One count of all that a process has refused, deferred or dropped, by reason.
//!
//! The links keep it, and whoever uses them adds to it. `docs/runbook.md` lists the reasons.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;

/// A fate and a reason, as the labels of a metric.
pub type Setback = [(&'static str, &'static str); 2];

/// The counts. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Setbacks(Arc<Mutex<BTreeMap<Setback, u64>>>);

impl Setbacks {
    /// Counts what was not done, and whose sender was told so.
    pub fn refused(&self, reason: &'static str, count: usize) {
        self.add("refused", reason, count);
    }

    /// Counts what was made to wait.
    pub fn deferred(&self, reason: &'static str, count: usize) {
        self.add("deferred", reason, count);
    }

    /// Counts what was thrown away without a word.
    pub fn dropped(&self, reason: &'static str, count: usize) {
        self.add("dropped", reason, count);
    }

    /// All that has happened at least once.
    pub fn counts(&self) -> BTreeMap<Setback, u64> {
        self.0.lock().clone()
    }

    fn add(&self, fate: &'static str, reason: &'static str, count: usize) {
        if count > 0 {
            *self.0.lock().entry([("fate", fate), ("reason", reason)]).or_default() += count as u64;
        }
    }
}
