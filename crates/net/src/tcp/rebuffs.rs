//! Which replicas keep turning a client away.
//!
//! A replica that has no seat for a client, or no longer knows its key, proves who it is and then hangs up without a welcome.
//! One that is down or cut off does not get that far. So a client can tell the two apart, and say so to its callers.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tallyport_protocol::{ReplicaId, ShardId};

/// A restart or a change of key causes shorter runs of rebuffs than this.
const LASTING: Duration = Duration::from_secs(2);

/// A run ends with a welcome, or after a gap of this length.
const GAP: Duration = Duration::from_secs(10);

/// The first and the latest time of each replica's run. Clones share them.
#[derive(Clone, Default)]
pub struct Rebuffs(Arc<Mutex<BTreeMap<ReplicaId, Range<Instant>>>>);

impl Rebuffs {
    /// What an operator needs to know.
    pub const EXPLANATION: &str = "it is turned away: the cooperative has 64 other gateways and commands running, which is the limit, or its key has been replaced";

    /// Notes how a dial has ended, once the replica had proved its key.
    pub(super) fn note(&self, replica: ReplicaId, is_welcome: bool) {
        let (mut runs, now) = (self.0.lock(), Instant::now());
        let run = runs.remove(&replica).filter(|it| now - it.end < GAP).unwrap_or(now..now);
        if is_welcome {
            return;
        }
        if run.end - run.start < LASTING && now - run.start >= LASTING {
            tracing::warn!(%replica, "{}", Self::EXPLANATION);
        }
        runs.insert(replica, run.start..now);
    }

    /// How many of a shard's replicas have been at it for some time, and still are.
    pub fn count(&self, shard: ShardId) -> usize {
        let is_lasting =
            |it: &Range<Instant>| it.end - it.start >= LASTING && it.end.elapsed() < GAP;
        self.0.lock().iter().filter(|(it, run)| it.shard == shard && is_lasting(run)).count()
    }
}
