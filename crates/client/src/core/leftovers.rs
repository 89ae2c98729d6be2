//! The other shards' proofs that a call had gathered when its deadline passed.
//!
//! The next call for that id begins with them, so a receipt needs no one call in which every shard
//! answers. Only time depends on them, and the oldest make room for the newest.

use std::collections::{BTreeMap, VecDeque};

use tallyport_protocol::{Network, RequestKey};

use super::proofs::Proofs;
use crate::answers::Evidence;

/// Some 6,000 usual proofs.
const KEPT_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Leftovers {
    proofs: BTreeMap<RequestKey, Vec<Evidence>>,
    oldest_first: VecDeque<RequestKey>,
    bytes: usize,
}

impl Leftovers {
    /// Keeps the other shards' proofs of a call whose deadline has passed.
    pub fn keep(&mut self, key: RequestKey, gathered: &Proofs) {
        let proofs = Vec::from_iter(gathered.abroad().cloned());
        if proofs.is_empty() {
            return;
        }
        self.bytes += bytes(&proofs);
        match self.proofs.insert(key, proofs) {
            Some(earlier) => self.bytes -= bytes(&earlier),
            None => self.oldest_first.push_back(key),
        }
        while self.bytes > KEPT_BYTES
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.bytes -= self.proofs.remove(&oldest).map_or(0, |proofs| bytes(&proofs));
        }
    }

    /// Gives a call those that it lacks.
    pub fn give_to(&self, network: &Network, key: RequestKey, gathered: &mut Proofs) {
        for evidence in self.proofs.get(&key).into_iter().flatten() {
            if gathered.wants(network, evidence.finality.header(), &evidence.proof.decision) {
                gathered.add(network, evidence.clone());
            }
        }
    }
}

fn bytes(proofs: &[Evidence]) -> usize {
    proofs.iter().map(Evidence::bytes).sum()
}
