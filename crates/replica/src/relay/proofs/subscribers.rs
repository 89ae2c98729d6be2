//! The relays of other shards that this replica sends proofs to.
//!
//! A subscription stands until the relay replaces it or its link closes. A relay can subscribe only
//! for cooperatives of its own shard, whose decisions it knows already.

use std::collections::BTreeMap;

use tallyport_ledger::Decisions;
use tallyport_protocol::{
    CooperativeId, DecisionProof, Network, ReplicaId, RequestKey, wire::MAX_ITEMS,
};

use crate::messages::Subscription;

/// The most frames that one block sends a relay. It asks for the rest when they are overdue.
const FRAMES_PER_BLOCK: usize = 8;

#[derive(Default)]
pub(crate) struct Subscribers {
    /// Each relay's cooperatives, ascending.
    relays: BTreeMap<ReplicaId, Vec<CooperativeId>>,
}

impl Subscribers {
    /// Replaces a relay's subscription. Returns the ids that it asks about, and may.
    pub fn subscribe(
        &mut self,
        network: &Network,
        relay: ReplicaId,
        Subscription { cooperatives, mut keys }: Subscription,
    ) -> Vec<RequestKey> {
        // The relay may have heard of a move before this replica has.
        let is_coming = |&it: &_| network.copy_of(it).is_some_and(|it| it.shard == relay.shard);
        let coming = network.slots(relay.shard).iter().copied().filter(is_coming);
        let residents = network.residents(relay.shard).iter().copied().chain(coming);
        let mut own = Vec::from_iter(residents.filter(|it| cooperatives.binary_search(it).is_ok()));
        own.sort_unstable();
        keys.truncate(MAX_ITEMS);
        keys.retain(|key| own.binary_search(&key.submitter).is_ok());
        if own.is_empty() {
            self.relays.remove(&relay);
        } else {
            self.relays.insert(relay, own);
        }
        keys
    }

    pub fn relays(&self) -> impl Iterator<Item = ReplicaId> {
        self.relays.keys().copied()
    }

    pub fn left(&mut self, relay: ReplicaId) {
        self.relays.remove(&relay);
    }

    /// The frames of proofs that a final block owes, each with its relay.
    pub fn deliveries(
        &self,
        network: &Network,
        decisions: &Decisions,
    ) -> Vec<(ReplicaId, Vec<DecisionProof>)> {
        let mut positions = BTreeMap::<_, Vec<_>>::new();
        for (at, decision) in decisions.list.iter().enumerate().filter(|(_, it)| it.shards > 1) {
            let submitter = decision.key.submitter;
            let Some(home) = network.shard_of(submitter) else { continue };
            for (&relay, cooperatives) in self.relays.range(home.replica(0)..=home.replica(u8::MAX))
            {
                if cooperatives.binary_search(&submitter).is_ok() {
                    positions.entry(relay).or_default().push(at);
                }
            }
        }
        let prove = |&at: &usize| DecisionProof::new(&decisions.list, &decisions.tree, at);
        let frames = positions.iter().flat_map(|(&relay, positions)| {
            let frames = positions.chunks(MAX_ITEMS).take(FRAMES_PER_BLOCK);
            frames.map(move |frame| (relay, frame.iter().map(prove).collect()))
        });
        frames.collect()
    }
}
