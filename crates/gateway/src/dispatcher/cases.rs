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
        match ended.decision().map(Decided::proof_bytes) {
            Some(bytes) => self.keep(ended.id(), ended.request.weight(), bytes),
            None => _ = self.by_id.remove(&ended.id()),
        }
    }

    fn keep(&mut self, id: RequestId, weight: u32, bytes: usize) {
        self.decided.push_back((id, weight, bytes));
        self.decided_weight += weight;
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

#[cfg(test)]
mod tests {
    use tallyport_client::IdempotencyKey;
    use tallyport_protocol::{AccountChange, AccountId, Action, CooperativeId};

    use super::*;
    use crate::dispatcher::Stage;

    #[test]
    fn long_proofs_push_the_oldest_out_and_leave_open_cases_alone() {
        let (mut cases, ids) = (Cases::default(), [0, 1, 2, 3].map(|n| RequestId([n; 16])));
        for key in ids.map(IdempotencyKey::from) {
            let action = Action::Account(AccountId::new(0, 0), AccountChange::Open);
            let request = key.request(CooperativeId(0), action);
            cases.open(Record { key, request, consents: [].into(), stage: Stage::Sending });
        }
        ids[1..].iter().for_each(|&id| cases.keep(id, 1, KEPT_BYTES / 2));
        assert_eq!(ids.map(|id| cases.get(id).is_some()), [true, false, true, true]);
        assert_eq!(cases.open_count(), 1);
    }
}
