//! Passing on the keys that cooperatives have replaced by themselves.
//!
//! Every shard puts each in a block, so that it refuses the old key's links after a restart too. A replica that
//! hears of one tells its peers, its clients and one replica of each other shard. Counts that go with the
//! [reminders of the epoch](super::epochs) make up for what is lost.

use tallyport_net::{ClientId, Rights};
use tallyport_protocol::{RekeyNews, ReplicaId, wire::ToClient};

use super::Node;
use crate::messages::{Envelope, PeerMessage};

impl Node {
    /// Learns from anyone's news, and returns the reply.
    pub(super) fn on_rekeys(&mut self, news: &RekeyNews) -> Option<RekeyNews> {
        if self.host.network.learn_rekeys(&news.rekeys).is_err() {
            self.host.setbacks.dropped("malformed", 1);
        }
        let own = self.host.network.rekeys();
        news.question(own).or_else(|| news.answer(own))
    }

    /// Hands new ones to the mempool, and tells the others.
    pub(super) fn follow_rekeys(&mut self) {
        let (network, me) = (self.host.network.latest(), self.host.me);
        let new = self.mempool.steps.follow_rekeys(self.chain.ledger().settled());
        if !new.is_empty() {
            let news = network.rekeys().news(&new);
            let others = network.shards().map(|it| it.replica(me.index)).chain(me.shard.replicas());
            self.post.deliver(
                (others.filter(|&it| it != me))
                    .map(|it| Envelope::to_outsider(it, PeerMessage::Rekeys(news.clone()))),
            );
            let message = ToClient::Rekeys(news);
            self.service.clients().for_each(|client| self.post.to_client(client, &message));
        }
    }

    pub(super) fn remind_of_rekeys(&self, to: ReplicaId) {
        let count = PeerMessage::Rekeys(self.host.network.rekeys().news([]));
        self.post.deliver([Envelope::to_outsider(to, count)]);
    }

    /// A client may have a key that its manifest does not list yet.
    pub(super) fn greet_with_rekeys(&self, client: ClientId, rights: &Rights) {
        if let Some(news) = self.host.network.rekey_greeting(&rights.cooperatives) {
            self.post.to_client(client, &ToClient::Rekeys(news));
        }
    }
}
