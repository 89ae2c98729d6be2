//! Which replica sends a block's new slice to another shard.
//!
//! When votes to finalize go to everyone, all seven replicas have a block's certificate at the same
//! moment. One of them usually stands in the site of the receiver's next proposer, and its slice
//! arrives a crossing sooner than the leader's would. That replica is the leader's **deputy**.
//!
//! Each replica works the deputy out for itself, from the block and from the receiver's latest rotation
//! in the chain, so they nearly always agree. The leader stands in for a deputy that did not vote. If
//! nobody sends a slice, it counts as lost: the next block's repeats it, and what is overdue is
//! always sent by the leader.

use tallyport_protocol::{
    Header, Network, REPLICAS, Voting,
    leaders::{self, Rotation},
};

/// The deputy for `block`, given the rotation of the receiving shard. It may be the leader itself.
pub(super) fn deputy(network: &Network, block: &Header, heard: Option<Rotation>) -> u8 {
    let timing = network.timing();
    let in_site = heard.filter(|_| timing.voting == Voting::Broadcast).and_then(|heard| {
        let final_ms = block.time_ms.saturating_add(3 * timing.crossing_ms());
        let proposer =
            heard.shard.replica(leaders::turns_after(heard, timing, final_ms).next()?.leader);
        let site = &network.replica(proposer)?.site;
        let is_there = |&index: &u8| {
            network.replica(block.shard.replica(index)).is_some_and(|it| it.site == *site)
        };
        leaders::upcoming(block.shard, block.view, block.absent).take(REPLICAS).find(is_there)
    });
    in_site.unwrap_or(leaders::leader(block.shard, block.view))
}
