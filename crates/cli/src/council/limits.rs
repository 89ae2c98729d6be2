//! The limits that a cooperative gets unless someone states others.

use tallyport_protocol::{Amount, Limits, Network, ShardId};

/// A thousand million major units.
const ISSUED: Amount = Amount(100_000_000_000);

/// The limits of cooperatives that each have a shard and so many accounts, when `total` is all the money.
///
/// They share half of what each shard has left. The other half is for the council to give, since the
/// room of a limit never comes back.
pub fn of_founders(founders: &[(ShardId, u64)], total: Amount) -> Vec<Limits> {
    let mut shards = std::collections::BTreeMap::<_, (u64, u64)>::new();
    for &(shard, accounts) in founders {
        let (residents, taken) = shards.entry(shard).or_default();
        (*residents, *taken) = (*residents + 1, *taken + accounts);
    }
    let issued = ISSUED.min(Amount((Amount::MAX - total).0 / 2 / founders.len().max(1) as u64));
    let limits = |(shard, accounts): &(ShardId, u64)| {
        let (residents, taken) = shards[shard];
        let share = Limits::SHARD_ROOM.saturating_sub(taken) / 2 / residents;
        Limits { accounts: accounts + share - share / 8, records: share / 8, issued }
    };
    founders.iter().map(limits).collect()
}

/// The limits of a cooperative that is admitted.
pub fn of_newcomer(network: &Network) -> Limits {
    let others = network.bylaws().memberships.iter().filter_map(|it| Some(it.limits?.issued));
    Limits { accounts: 100_000, records: 10_000, issued: others.fold(ISSUED, Amount::min) }
}
