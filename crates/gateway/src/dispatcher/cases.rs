//! The ids that a gateway has in memory: those that are open, and the latest that were decided.
//!
//! Nothing depends on the decided ones. They only spare the network a question, so they are dropped
//! by number and size, and never by date.

use std::{
    collections::{HashMap, VecDeque},
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
};

use tallyport_client::Decided;
use tallyport_protocol::{Lapse, Network, RequestId};

use super::{Record, Stage, watched::Watched};

/// How many legs of decided requests are kept. A receipt is usually fetched within a second.
const KEPT_WEIGHT: u32 = 4_096;

/// How much their proofs may take. Usual ones take a third of this.
const KEPT_BYTES: usize = 16 << 20;

/// How many proofs of lapses are kept. Each has at most 4.6 KB, and covers up to 256 ids.
const KEPT_LAPSES: usize = 1_024;

/// One id's record, shared by its pursuit and by the callers who wait for it.
pub struct Case {
    pub record: Watched<Arc<Record>>,
    /// How many signatures are in the request store, the cooperative's own included. Zero if it is not there.
    pub filed: AtomicUsize,
    /// Whether a caller may have been told that it will go on.
    pub is_promised: AtomicBool,
}

impl Case {
    pub fn new(record: Record) -> Arc<Self> {
        Arc::new(Self {
            record: Watched::new(record.into()),
            filed: 0.into(),
            is_promised: false.into(),
        })
    }

    /// Ends the record because its attempts have lapsed, unless it must go on. Returns whether it did.
    pub fn lapse(&self, proof: Arc<Lapse>) -> bool {
        // Whoever promises reads the record afterwards, so one of the two sees the other.
        self.record.update(|record| {
            if !self.is_promised.load(SeqCst) && self.filed.load(SeqCst) == 0 {
                Arc::make_mut(record).stage = Stage::Lapsed(proof);
            }
        });
        !self.record.get().is_open()
    }
}

#[derive(Default)]
pub struct Cases {
    by_id: HashMap<RequestId, Arc<Case>>,
    /// Oldest first, with their weights and bytes.
    decided: VecDeque<(RequestId, u32, usize)>,
    decided_weight: u32,
    decided_bytes: usize,
    /// Newest first.
    lapses: VecDeque<Arc<Lapse>>,
    /// How many resumes the network had when those were kept.
    resumes: usize,
}

impl Cases {
    /// Drops every proof if a shard has resumed, which may have undone it.
    pub fn follow(&mut self, network: &Network) {
        let resumes = network.bylaws().resumes.len();
        if mem::replace(&mut self.resumes, resumes) != resumes {
            self.decided.drain(..).for_each(|(id, ..)| _ = self.by_id.remove(&id));
            (self.decided_weight, self.decided_bytes) = (0, 0);
            self.lapses.clear();
        }
    }

    pub fn get(&self, id: RequestId) -> Option<Arc<Case>> {
        self.by_id.get(&id).cloned()
    }

    /// The proofs of the latest lapses, newest first.
    pub fn lapses(&self) -> VecDeque<Arc<Lapse>> {
        self.lapses.clone()
    }

    /// Keeps a proof, which many cases may share.
    pub fn keep_lapse(&mut self, proof: &Arc<Lapse>) {
        if !self.lapses.iter().any(|kept| Arc::ptr_eq(kept, proof)) {
            self.lapses.push_front(proof.clone());
            self.lapses.truncate(KEPT_LAPSES);
        }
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

    /// Notes how an open case has ended. Only a proof is worth keeping.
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
