//! What a replica carries between shards.
//!
//! The [`Relay`] sends nothing itself: it returns what is to be sent.
//!
//! | File | Is about |
//! |---|---|
//! | `relayer` | The slices of this shard's streams, and when they are repeated |
//! | `deputies` | Which replica sends a new one |
//! | `copies` | Which replicas send one that must not be lost |
//! | `bulk` | How much of a move's copy is on its way, in format 3 |
//! | `proofs` | Other shards' proofs, for clients that talk only to this one |

mod bulk;
mod copies;
mod deputies;
mod proofs;
mod relayer;

use tallyport_protocol::{Delivery, Evidence, Network, ReplicaId, ShardId, SignedRequest, Tags};

pub(crate) use self::relayer::{Turnout, acknowledgement};
use self::{
    proofs::{Collector, Subscribers},
    relayer::Relayer,
};
use crate::{
    host::Host,
    messages::{Envelope, PeerMessage},
};

pub(crate) struct Relay {
    relayer: Relayer,
    collector: Collector,
    subscribers: Subscribers,
}

impl Relay {
    pub fn new(Host { network, me, setbacks, .. }: &Host) -> Self {
        Self {
            relayer: Relayer::new(network, *me),
            collector: Collector::new(network, *me, setbacks.clone()),
            subscribers: Subscribers::default(),
        }
    }

    /// Keeps a peer's tags on its vote to finalize `view`.
    pub fn keep_tags(&mut self, peer: u8, view: u64, tags: Vec<(ShardId, Tags)>) {
        self.relayer.keep_tags(peer, view, tags);
    }

    /// The replicas of other shards that are sent this one's proofs.
    pub fn subscribers(&self) -> impl Iterator<Item = ReplicaId> {
        self.subscribers.relays()
    }

    /// See [`Relayer::overhear`].
    pub fn overhear(&mut self, deliveries: &[Delivery], proofs: &[Evidence]) {
        self.relayer.overhear(deliveries, proofs);
    }

    /// See [`Relayer::heard_view`].
    pub fn heard_view(&self, shard: ShardId) -> u64 {
        self.relayer.heard_view(shard)
    }

    /// Addresses previews to the likely proposers of the shard that they debit.
    pub fn address_previews(
        &self,
        network: &Network,
        shard: ShardId,
        previews: Vec<SignedRequest>,
        date_ms: u64,
    ) -> Envelope {
        let proposers = self.relayer.likely_proposers(shard, date_ms, network);
        Envelope::Outsiders(shard, proposers.into(), PeerMessage::Previews(previews))
    }
}
