//! Brings other shards' proofs of a commit to its home, for a client that talks only to its home.
//!
//! A client makes one replica of home its *relay*. The relay subscribes to one replica of each other
//! shard, its *source* there, and passes on what that sends. Proofs prove themselves, so neither
//! replica is trusted. A client picks a relay that is near, and a relay picks sources in its own site.
//!
//! | File | Knows |
//! |---|---|
//! | [`collector`] | Which proofs a relay owes its clients, and when to pass them on |
//! | [`source`] | Whom it asks for one shard's proofs, and when to ask others |
//! | [`subscribers`] | Which relays a source sends its proofs to |
//!
//! A source sends only certificates that it has checked itself. Those inside slices would not do,
//! since most replicas take a slice on its tags.

mod collector;
mod source;
mod subscribers;
#[cfg(test)]
mod tests;

use std::time::Duration;

use futures::FutureExt;
use tallyport_archive::history::Reach;
use tallyport_protocol::{ReplicaId, wire::ToClient};

use self::collector::Effect;
pub(crate) use self::{collector::Collector, subscribers::Subscribers};
use crate::{
    chain::Finalized,
    messages::{PeerMessage, Proofs, Subscription},
    node::Node,
};

/// A replica that owes proofs leaves frames unread for no longer than this.
const NAP: Duration = Duration::from_millis(3);

impl Node {
    /// Sends a block's commits to the relays that subscribe to them, and awaits the other shards'
    /// proofs of those that it made as home.
    pub(crate) fn relay_proofs(&mut self, finalized: &Finalized) {
        let Some((decisions, finality)) = &finalized.decided else { return };
        for (relay, proofs) in self.subscribers.deliveries(&self.network, decisions) {
            let message = PeerMessage::Proofs(vec![Proofs { finality: finality.clone(), proofs }]);
            self.post.to_replica(relay, &message);
        }
        let home = Some(self.me.shard);
        let own =
            decisions.list.iter().filter(|it| self.network.shard_of(it.key.submitter) == home);
        let own = own.zip(decisions.requests.iter().map(|signed| &signed.request));
        self.collector.decided(own, self.clock.elapsed(), &mut self.rng);
    }

    /// Takes a relay's subscription, and answers for the commits that are in memory.
    pub(crate) fn on_subscription(&mut self, relay: ReplicaId, subscription: Subscription) {
        let keys = self.subscribers.subscribe(&self.network, relay, subscription);
        if keys.is_empty() || !self.consensus.is_voting() {
            return;
        }
        let lookup = self.history.look_up(self.chain.ledger().catalog(), keys, Reach::Memory);
        let found = lookup.now_or_never().expect("a read of memory never waits").found;
        let blocks = found.into_iter().map(|(finality, proofs)| Proofs { finality, proofs });
        let blocks = Vec::from_iter(blocks);
        if !blocks.is_empty() {
            self.post.to_replica(relay, &PeerMessage::Proofs(blocks));
        }
    }

    /// Does what the collector has to do, and returns when to look again.
    pub(crate) fn collect_proofs(&mut self, now: Duration) -> Option<Duration> {
        for effect in self.collector.poll(now) {
            match effect {
                Effect::Subscribe(source, subscription) => {
                    self.post.to_replica(source, &PeerMessage::Subscribe(subscription));
                }
                Effect::PassOn(client, Proofs { finality, proofs }) => {
                    self.post.to_client(client, &ToClient::Decisions { finality, proofs });
                }
            }
        }
        self.collector.next_due()
    }

    /// How long frames from other shards may be left unread.
    pub(crate) fn longest_coalescing(&self) -> Duration {
        if self.collector.owes_anything() { NAP } else { Duration::MAX }
    }
}
