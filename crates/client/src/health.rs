//! How a network is doing, from asking every replica.
//!
//! Heights are certified, and equivocations proved. Whether a replica votes is its own word, which is
//! good enough to wait for or to show, and for nothing else.

use std::collections::BTreeMap;

use futures::future::join_all;
use tallyport_protocol::{Equivocation, QUORUM, ReplicaId, ShardId, wire::Status};

use crate::Client;

/// One shard's replicas.
#[derive(Clone, Debug)]
pub struct ShardHealth {
    /// Which shard.
    pub shard: ShardId,
    /// Each replica, with its status if it answered.
    pub replicas: Vec<(ReplicaId, Option<Status>)>,
}

impl ShardHealth {
    /// The height of the latest certified block that any of them has.
    pub fn height(&self) -> Option<u64> {
        self.statuses().filter_map(|status| Some(status.tip.as_ref()?.header.height)).max()
    }

    /// How many take part in consensus.
    pub fn voting(&self) -> usize {
        self.statuses().filter(|status| status.voting).count()
    }

    /// Whether the shard has certified a block, and has the voters to certify more.
    pub fn is_serving(&self) -> bool {
        self.height().is_some() && self.voting() >= QUORUM
    }

    /// One proof against each replica that any of them has caught.
    pub fn equivocations(&self) -> impl Iterator<Item = &Equivocation> {
        let proofs = self.statuses().flat_map(|status| &status.equivocations);
        BTreeMap::from_iter(proofs.map(|proof| (proof.replica, proof))).into_values()
    }

    /// The statuses of those that answered.
    pub fn statuses(&self) -> impl Iterator<Item = &Status> {
        self.replicas.iter().filter_map(|(_, status)| status.as_ref())
    }
}

/// Asks every replica at once, and returns each shard in order.
pub async fn survey(client: &Client) -> Vec<ShardHealth> {
    let ask = |id| async move { (id, client.status(id).await.ok()) };
    let ask_shard = |shard: ShardId| async move {
        ShardHealth { shard, replicas: join_all(shard.replicas().map(ask)).await }
    };
    join_all(client.network().shards().map(ask_shard)).await
}
