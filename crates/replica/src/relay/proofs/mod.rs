//! Brings other shards' proofs of a commit to its home, since a client talks only to that shard.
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

use std::{collections::BTreeSet, time::Duration};

use futures::FutureExt;
use rand::CryptoRng;
use tallyport_archive::history::{History, Reach};
use tallyport_ledger::Decisions;
use tallyport_net::ClientId;
use tallyport_protocol::{
    CooperativeId, Decision, Finality, ReplicaId, Request, catalog::Catalog, wire::ToClient,
};

use self::collector::Effect;
pub(super) use self::{collector::Collector, subscribers::Subscribers};
use super::Relay;
use crate::{
    host::Host,
    messages::{Envelope, PeerMessage, Proofs, Subscription},
};

/// A replica that owes proofs leaves frames unread for no longer than this.
const NAP: Duration = Duration::from_millis(3);

impl Relay {
    /// Becomes the relay of a client that acts for these cooperatives.
    pub fn serve(&mut self, client: ClientId, cooperatives: &BTreeSet<CooperativeId>) {
        self.collector.serve(client, cooperatives);
    }

    /// Stops being that.
    pub fn release(&mut self, client: ClientId) {
        self.collector.release(client);
    }

    /// Notes that a client has been passed a false proof.
    pub fn distrust(&mut self, client: ClientId, now: Duration) {
        self.collector.distrust(client, now);
    }

    pub fn client_left(&mut self, client: ClientId) {
        self.collector.client_left(client);
    }

    pub fn outsider_left(&mut self, outsider: ReplicaId, now: Duration) {
        self.subscribers.left(outsider);
        self.collector.source_left(outsider, now);
    }

    /// A block's commits, for the relays that subscribe to them.
    pub fn publish(
        &self,
        host: &Host,
        (decisions, finality): &(Decisions, Finality),
    ) -> impl Iterator<Item = Envelope> {
        let deliveries = self.subscribers.deliveries(&host.network, decisions);
        deliveries.into_iter().map(|(relay, proofs)| {
            let block = Proofs { finality: finality.clone(), proofs };
            Envelope::to_outsider(relay, PeerMessage::Proofs(vec![block]))
        })
    }

    /// Awaits the other shards' proofs of the commits that a block made as home.
    pub fn decided(
        &mut self,
        host: &Host,
        (decisions, finality): &(Decisions, Finality),
        rng: &mut impl CryptoRng,
    ) {
        let (home, epoch) = (Some(host.me.shard), finality.header().epoch());
        let own = decisions
            .list
            .iter()
            .filter(|it| host.network.home_in(it.key.submitter, epoch) == home);
        let own = own.zip(decisions.requests.iter().map(|signed| &signed.request));
        self.collector.decided(own, host.clock.elapsed(), rng);
    }

    /// Fetches the proofs of those commits that a client has looked up.
    pub fn looked_up<'a>(
        &mut self,
        client: ClientId,
        found: impl Iterator<Item = (&'a Decision, &'a Request)>,
        now: Duration,
    ) {
        self.collector.looked_up(client, found, now);
    }

    /// Takes a relay's subscription. If this replica votes, it answers for the commits that are in memory.
    pub fn subscribe(
        &mut self,
        host: &Host,
        (history, catalog): (&History, &Catalog),
        is_voting: bool,
        relay: ReplicaId,
        subscription: Subscription,
    ) -> Option<Envelope> {
        let keys = self.subscribers.subscribe(&host.network, relay, subscription);
        if keys.is_empty() || !is_voting {
            return None;
        }
        let lookup = history.look_up(catalog, keys, Reach::Memory);
        let found = lookup.now_or_never().expect("a read of memory never waits").found;
        let blocks = found.into_iter().map(|(finality, proofs)| Proofs { finality, proofs });
        let blocks = Vec::from_iter(blocks);
        (!blocks.is_empty()).then(|| Envelope::to_outsider(relay, PeerMessage::Proofs(blocks)))
    }

    /// Takes what a source has sent.
    pub fn take_proofs(
        &mut self,
        source: ReplicaId,
        blocks: Vec<Proofs>,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) {
        self.collector.received(source, blocks, now, rng);
    }

    /// The subscriptions and the proofs that are to go now.
    pub fn due_proofs(&mut self, now: Duration) -> impl Iterator<Item = Envelope> + use<> {
        self.collector.poll(now).into_iter().map(|effect| match effect {
            Effect::Subscribe(source, subscription) => {
                Envelope::to_outsider(source, PeerMessage::Subscribe(subscription))
            }
            Effect::PassOn(client, Proofs { finality, proofs }) => {
                Envelope::Client(client, Box::new(ToClient::Decisions { finality, proofs }))
            }
        })
    }

    /// Gives every source so much longer, since it may be as short of CPU as this replica.
    pub fn allow_for_lag(&mut self, leeway: Duration) {
        self.collector.allow_for_lag(leeway);
    }

    /// When there may be more.
    pub fn next_proofs_due(&self) -> Option<Duration> {
        self.collector.next_due()
    }

    /// How long frames from other shards may be left unread.
    pub fn longest_coalescing(&self) -> Duration {
        if self.collector.owes_anything() { NAP } else { Duration::MAX }
    }
}
