//! The ids that a gateway has in memory: those that are open, and the latest that were decided.
//!
//! Nothing depends on the decided ones. They only spare the network a question, so they are dropped
//! by number and size, and never by date.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, atomic::AtomicUsize},
};

use tallyport_client::Decided;
use tallyport_protocol::RequestId;

use super::{Record, watched::Watched};

/// How many legs of decided requests are kept. A receipt is usually fetched within a second.
const KEPT_WEIGHT: u32 = 4_096;

/// How much their proofs may take. Usual ones take a third of this.
const KEPT_BYTES: usize = 16 << 20;

/// One id's record, shared by its pursuit and by the callers who wait for it.
pub struct Case {
    pub record: Watched<Arc<Record>>,
    /// How many signatures are in the request store, the cooperative's own included. Zero if it is not there.
    pub filed: AtomicUsize,
}

impl Case {
    pub fn new(record: Record) -> Arc<Self> {
        Arc::new(Self { record: Watched::new(record.into()), filed: AtomicUsize::new(0) })
    }
}

#[derive(Default)]
pub struct Cases {
    by_id: HashMap<RequestId, Arc<Case>>,
    /// Oldest first, with their weights and bytes.
    decided: VecDeque<(RequestId, u32, usize)>,
    decided_weight: u32,
    decided_bytes: usize,
}

impl Cases {
    pub fn get(&self, id: RequestId) -> Option<Arc<Case>> {
        self.by_id.get(&id).cloned()
    }

    pub fn open_count(&self) -> usize {
        self.by_id.len() - self.decided.len()
    }

    /// Adds an open case, unless its id has one. Returns the id's case, and whether it is new.
    pub fn open(&mut self, record: Record) -> (Arc<Case>, bool) {
        let mut is_new = false;
        let case = self.by_id.entry(record.id()).or_insert_with(|| {
            is_new = true;
            Case::new(record)
        });
        (case.clone(), is_new)
    }

    /// Notes how an open case has ended. Only a receipt is worth keeping.
    pub fn close(&mut self, ended: &Record) {
        let Some(bytes) = ended.decision().map(Decided::proof_bytes) else {
            self.by_id.remove(&ended.id());
            return;
        };
        self.decided.push_back((ended.id(), ended.request.weight(), bytes));
        self.decided_weight += ended.request.weight();
        self.decided_bytes += bytes;
        while (self.decided_weight > KEPT_WEIGHT || self.decided_bytes > KEPT_BYTES)
            && let Some((oldest, weight, bytes)) = self.decided.pop_front()
        {
            self.by_id.remove(&oldest);
            self.decided_weight -= weight;
            self.decided_bytes -= bytes;
        }
    }
}
