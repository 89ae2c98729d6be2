//! How a network is doing, from asking every replica.
//!
//! Heights are certified, and equivocations and forks proved. Whether a replica votes, and what its clock
//! shows, are its own word, which counts only if it keeps up with the others and knows the format in force. None of it says whether a
//! shard decides: only its [pulse](Client::pulse) does.

use std::{collections::BTreeMap, pin::pin, time::Duration};

use futures::{
    StreamExt,
    future::{Either, join_all, ready, select},
    stream::FuturesUnordered,
};
use tallyport_net::tcp::Inquiry;
use tallyport_protocol::{
    Equivocation, FAULTS, Fork, Network, QUORUM, ReplicaId, ShardId, wire::Status,
};

use crate::Client;

/// What to tell the operator of a client that [is turned away](Client::is_turned_away).
pub const TURNED_AWAY: &str = "the replicas run, but turn this folder's key away. If it has been replaced, put the new one here";

/// How long replicas that seem to be down have to show that they are not.
const KEYLESS_PATIENCE: Duration = Duration::from_secs(2);

impl Client {
    /// Whether some shard's replicas answer a question that needs no key, and then still none of this client's.
    pub async fn is_turned_away(&self, patience: Duration) -> bool {
        let network = self.network();
        let ask = |shard: ShardId| async move {
            let mut answers = FuturesUnordered::new();
            for id in shard.replicas() {
                answers.extend(network.replica(id).map(|it| Inquiry::open(network, it)));
            }
            answers.filter_map(|it| ready(it.ok())).take(QUORUM).count().await == QUORUM
                && survey_shard(self, shard).await.statuses().next().is_none()
        };
        let asking = FuturesUnordered::from_iter(network.shards().map(ask)).any(ready);
        let clock = &self.shared.clock;
        let limit = clock.sleep_until(clock.elapsed() + patience.min(KEYLESS_PATIENCE));
        self.pass.is_some()
            && matches!(select(pin!(asking), pin!(limit)).await, Either::Left((true, _)))
    }
}

/// One shard's replicas.
#[derive(Clone, Debug)]
pub struct ShardHealth {
    /// Which shard.
    pub shard: ShardId,
    /// Each replica, with its status if it answered.
    pub replicas: Vec<(ReplicaId, Option<Status>)>,
    /// How far the clock of each that answered is ahead of this machine's, at least.
    pub clocks_ahead_ms: BTreeMap<ReplicaId, i64>,
    /// The format in force.
    format: u32,
}

impl ShardHealth {
    /// The height of the latest certified block that any of them has.
    pub fn height(&self) -> Option<u64> {
        self.statuses().filter_map(|status| Some(status.tip.as_ref()?.header.height)).max()
    }

    /// Whether the replica with this status takes part in consensus: it says so, it can, and it keeps up.
    pub fn votes(&self, status: &Status) -> bool {
        let own = status.tip.as_ref().map_or(0, |it| it.header.height);
        let mut tips = self.statuses().filter_map(|it| Some(&it.tip.as_ref()?.header));
        status.voting
            && u32::from(status.program.formats.newest) >= self.format
            && tips.all(|tip| tip.keeps_up(tip.height.saturating_sub(own)))
    }

    /// How many do.
    pub fn voting(&self) -> usize {
        self.statuses().filter(|status| self.votes(status)).count()
    }

    /// Whether its blocks may all be empty for want of room for history, so that its pulse proves nothing.
    /// A correct replica must be among those that say so, and none need be among the other voters.
    pub fn may_be_out_of_room(&self) -> bool {
        self.voting() - self.with_room() > FAULTS && self.with_room() <= FAULTS
    }

    /// Whether no voter denies that. One correct leader with room keeps a shard serving.
    pub fn is_out_of_room(&self) -> bool {
        self.may_be_out_of_room() && self.with_room() == 0
    }

    fn with_room(&self) -> usize {
        self.statuses().filter(|it| self.votes(it) && it.has_room()).count()
    }

    /// One proof against each replica that any of them has caught.
    pub fn equivocations(&self) -> impl Iterator<Item = &Equivocation> {
        let proofs = self.statuses().flat_map(|status| &status.equivocations);
        BTreeMap::from_iter(proofs.map(|proof| (proof.replica, proof))).into_values()
    }

    /// A proof that the shard has forked, if any of them has one.
    pub fn fork(&self) -> Option<&Fork> {
        self.statuses().find_map(|status| status.fork.as_deref())
    }

    /// The statuses of those that answered.
    pub fn statuses(&self) -> impl Iterator<Item = &Status> {
        self.replicas.iter().filter_map(|(_, status)| status.as_ref())
    }
}

/// Whether a replica's clock is so far from ours that one of the two needs putting right.
pub fn is_clock_wrong(network: &Network, ahead_ms: i64) -> bool {
    ahead_ms.unsigned_abs() > network.timing().clock_tolerance_ms.into()
}

/// Whether a shard's date is so far from our clock that our requests may wait or expire. No f
/// replicas can move it so far.
pub fn is_date_wrong(network: &Network, ahead_ms: i64) -> bool {
    ahead_ms.unsigned_abs() > network.manifest().rules.id_lead_ms.into()
}

/// Asks every replica at once, and returns each shard in order.
pub async fn survey(client: &Client) -> Vec<ShardHealth> {
    join_all(client.network().shards().map(|shard| survey_shard(client, shard))).await
}

/// Asks each of one shard's replicas.
pub async fn survey_shard(client: &Client, shard: ShardId) -> ShardHealth {
    let asked_ms = client.shared.clock.unix_ms();
    let ask = |id| async move {
        let status = client.status(id).await.ok();
        let clock = status.as_ref().map(|status| (id, client.ahead_ms(status.clock_ms, asked_ms)));
        ((id, status), clock)
    };
    let (replicas, clocks): (_, Vec<_>) =
        join_all(shard.replicas().map(ask)).await.into_iter().unzip();
    let clocks_ahead_ms = clocks.into_iter().flatten().collect();
    ShardHealth { shard, replicas, clocks_ahead_ms, format: client.network().format() }
}
