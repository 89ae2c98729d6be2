//! The other shards' proofs that a call had gathered when its deadline passed.
//!
//! The next call for that id begins with them, so a receipt needs no one call in which every shard
//! answers. Only time depends on them, and the oldest make room for the newest.

use std::collections::{BTreeMap, VecDeque};

use tallyport_protocol::RequestKey;

use super::wait::Wait;
use crate::answers::Evidence;

/// Some 6,000 usual proofs.
const KEPT_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Leftovers {
    proofs: BTreeMap<RequestKey, Vec<Evidence>>,
    oldest_first: VecDeque<RequestKey>,
    bytes: usize,
}

impl Leftovers {
    /// Keeps the proofs of a wait that has been waiting for [relayed](super::relayed) ones.
    pub fn keep(&mut self, wait: &Wait) {
        let abroad = wait.parts.iter().filter(|part| part.shard != wait.path.home);
        let proofs = Vec::from_iter(abroad.filter_map(|part| part.evidence.clone()));
        if wait.dials_from.is_none() || proofs.is_empty() {
            return;
        }
        self.bytes += bytes(&proofs);
        match self.proofs.insert(wait.key, proofs) {
            Some(earlier) => self.bytes -= bytes(&earlier),
            None => self.oldest_first.push_back(wait.key),
        }
        while self.bytes > KEPT_BYTES
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.bytes -= self.proofs.remove(&oldest).map_or(0, |proofs| bytes(&proofs));
        }
    }

    /// Gives a wait those that it lacks.
    pub fn give_to(&self, wait: &mut Wait) {
        for evidence in self.proofs.get(&wait.key).into_iter().flatten() {
            let shard = evidence.finality.header().shard;
            if wait.wants(shard, &evidence.proof.decision) {
                wait.involve(shard).evidence = Some(evidence.clone());
            }
        }
    }
}

fn bytes(proofs: &[Evidence]) -> usize {
    proofs.iter().map(Evidence::bytes).sum()
}
