//! Who is in the network, as the council has amended it. All of it is in the manifest or in headers.

use serde::Serialize;
use tallyport_protocol::{CooperativeId, Exponent, Network, ShardId};

#[derive(Serialize)]
pub struct Charter {
    epoch: u32,
    format: u32,
    currency: Option<String>,
    exponent: Exponent,
    members: Vec<Member>,
    /// The shards that have yet to show the latest amendment in force.
    pending_on: Vec<ShardId>,
}

#[derive(Serialize)]
struct Member {
    cooperative: CooperativeId,
    shard: ShardId,
    is_suspended: bool,
}

impl Charter {
    pub fn new(network: &Network, epoch_of: impl Fn(ShardId) -> Option<u32>) -> Self {
        let listed = (0..).map(CooperativeId).zip(&network.manifest().cooperatives);
        let members = listed.map(|(cooperative, entry)| Member {
            cooperative,
            shard: entry.shard,
            is_suspended: network.is_suspended(cooperative),
        });
        let epoch = network.epoch();
        Self {
            epoch,
            format: network.format(),
            currency: network.bylaws().currency.clone(),
            exponent: network.exponent(),
            members: members.collect(),
            pending_on: network.shards().filter(|&it| epoch_of(it).unwrap_or(0) < epoch).collect(),
        }
    }
}
