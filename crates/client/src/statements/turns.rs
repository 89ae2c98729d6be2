//! Callers that want the same thing take turns, so that all but the first find it at hand, or fail with the first.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use tallyport_protocol::ShardId;
use tokio::sync::{Mutex as Turn, OwnedMutexGuard};

use crate::clock::Moment;

/// When a turn last ended without an answer, and from which shard.
pub(super) type Silence = Option<(Moment, ShardId)>;

/// A queue for each cursor from which somebody is reading.
#[derive(Default)]
pub(super) struct Turns(Mutex<BTreeMap<u64, Arc<Turn<Silence>>>>);

impl Turns {
    pub fn take(&self, cursor: u64) -> impl Future<Output = OwnedMutexGuard<Silence>> + use<> {
        let mut queues = self.0.lock().expect("nothing panics while it holds this");
        queues.retain(|_, queue| Arc::strong_count(queue) > 1);
        queues.entry(cursor).or_default().clone().lock_owned()
    }
}
