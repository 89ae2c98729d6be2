//! The ids that a gateway has in memory: those that are open, and the latest that were decided.
//!
//! Nothing depends on the decided ones. They only spare the network a question, so they are dropped
//! by number and size, and never by date.

use std::{
    collections::{HashMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use tallyport_client::{Client, Remembered};
use tallyport_protocol::{Outcome, RequestId};

use super::{PaidKeys, Record, Stage, watched::Watched};

/// How many legs of decided requests are kept. A receipt is usually fetched within a second.
const KEPT_WEIGHT: u32 = 4_096;

/// How much their proofs may take. Usual ones take a third of this.
const KEPT_BYTES: usize = 16 << 20;

/// One id's record, shared by its pursuit and by the callers who wait for it.
pub struct Case {
    pub record: Watched<Arc<Record>>,
    /// How many signatures are in the request store, the cooperative's own included. Zero if it is not there.
    pub filed: AtomicUsize,
    /// Whether it must be seen through, even if it finds no room. This changes only under the lock of the [`Cases`].
    is_owed: AtomicBool,
}

impl Case {
    pub fn new(record: Record) -> Arc<Self> {
        Arc::new(Self {
            record: Watched::new(record.into()),
            filed: 0.into(),
            is_owed: false.into(),
        })
    }
}

pub struct Cases {
    open: HashMap<RequestId, Arc<Case>>,
    ended: Remembered<Ended>,
}

#[derive(Default)]
struct Ended {
    by_id: HashMap<RequestId, Arc<Case>>,
    /// Oldest first, with their weights and bytes.
    decided: VecDeque<(RequestId, u32, usize)>,
    decided_weight: u32,
    decided_bytes: usize,
    paid_keys: Arc<PaidKeys>,
}

impl Cases {
    pub fn new(client: &Client) -> Self {
        Self { open: HashMap::new(), ended: client.remembered() }
    }

    pub fn get(&mut self, id: RequestId) -> Option<Arc<Case>> {
        self.open.get(&id).cloned().or_else(|| self.ended().by_id.get(&id).cloned())
    }

    pub fn paid_keys(&mut self) -> Arc<PaidKeys> {
        self.ended().paid_keys.clone()
    }

    pub fn open_count(&self) -> usize {
        self.open.len()
    }

    /// Adds an open case, unless its id has one. Returns the id's case, and whether it is new.
    pub fn open(&mut self, record: Record) -> (Arc<Case>, bool) {
        match self.get(record.id()) {
            Some(case) => (case, false),
            None => (self.open.entry(record.id()).or_insert(Case::new(record)).clone(), true),
        }
    }

    /// Sees to it that a case which is still open is not [dropped](Self::drop_unsent).
    pub fn owe(&mut self, case: &Case) {
        case.is_owed.store(true, Relaxed);
    }

    /// Ends a case that has found no room, unless it is owed an outcome. Returns whether it has.
    pub fn drop_unsent(&mut self, case: &Case) -> bool {
        let is_free = !case.is_owed.load(Relaxed);
        if is_free {
            self.open.remove(&case.record.get().id());
            case.record.update(|record| Arc::make_mut(record).stage = Stage::Unsent);
        }
        is_free
    }

    /// Notes how an open case has ended. Only a proof is worth keeping.
    pub fn close(&mut self, ended: &Record) {
        if let Some((case, decided)) = self.open.remove(&ended.id()).zip(ended.decision()) {
            // An abort makes no entry.
            if decided.outcome() != Outcome::Committed {
                self.ended().paid_keys.note([ended.id()].into_iter());
            }
            self.ended().keep(ended.id(), case, ended.request.weight(), decided.proof_bytes());
        }
    }

    fn ended(&mut self) -> &mut Ended {
        self.ended.get(Ended::default)
    }
}

impl Ended {
    fn keep(&mut self, id: RequestId, case: Arc<Case>, weight: u32, bytes: usize) {
        self.by_id.insert(id, case);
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
    fn long_proofs_push_the_oldest_out() {
        let (mut ended, ids) = (Ended::default(), [1, 2, 3].map(|n| RequestId([n; 16])));
        for id in ids {
            let (key, action) = (
                IdempotencyKey::from(id),
                Action::Account(AccountId::new(0, 0), AccountChange::Open),
            );
            let request = key.request(CooperativeId(0), action);
            let record = Record { key, request, consents: [].into(), stage: Stage::Sending };
            ended.keep(id, Case::new(record), 1, KEPT_BYTES / 2);
        }
        assert_eq!(ids.map(|id| ended.by_id.contains_key(&id)), [false, true, true]);
    }
}
