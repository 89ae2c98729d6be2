//! Callers that want the same thing take turns, so that all but the first find it at hand.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use tokio::sync::{Mutex as Turn, OwnedMutexGuard};

/// A queue for each cursor from which somebody is reading.
#[derive(Default)]
pub(super) struct Turns(Mutex<BTreeMap<u64, Arc<Turn<()>>>>);

impl Turns {
    pub fn take(&self, cursor: u64) -> impl Future<Output = OwnedMutexGuard<()>> + use<> {
        let mut queues = self.0.lock().expect("nothing panics while it holds this");
        queues.retain(|_, queue| Arc::strong_count(queue) > 1);
        queues.entry(cursor).or_default().clone().lock_owned()
    }
}
