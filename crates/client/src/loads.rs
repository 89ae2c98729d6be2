//! How busy each cooperative is, by certified state alone.
//!
//! A cooperative's **load** is the legs that it has applied in a second. Each leg is an entry, and its leaf counts those. So the load is
//! the rise of that count between two certified blocks, over the time between their dates. Each count follows a [pulse](Client::pulse),
//! so a liar can neither invent a figure nor pass an old one off as new.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use futures::{StreamExt, TryFutureExt, TryStreamExt, future::join_all, stream};
use serde::Serialize;
use tallyport_protocol::{CooperativeId, Network, ShardId};

use crate::{Client, Statement};

/// How many of a shard's cooperatives are counted at once.
const AT_ONCE: usize = 8;

/// The pause before a shard that has no pulse is tried again.
const PAUSE: Duration = Duration::from_millis(250);

/// The legs a second of the cooperatives that could be counted.
#[derive(Clone, Debug, Default)]
pub struct Loads(BTreeMap<CooperativeId, u64>);

/// The load of all of a shard's cooperatives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ShardLoad {
    /// Which shard.
    pub shard: ShardId,
    /// Their sum.
    pub legs_per_s: u64,
    /// At most [`Self::NAMED`] of them, the busiest first. None is idle.
    pub busiest: Vec<CooperativeLoad>,
}

/// One cooperative's load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct CooperativeLoad {
    /// Which one.
    pub cooperative: CooperativeId,
    /// Its legs a second.
    pub legs_per_s: u64,
}

impl ShardLoad {
    /// How many of a shard's cooperatives are named.
    pub const NAMED: usize = 3;
}

impl Loads {
    /// A cooperative's, if it is known.
    pub fn of(&self, id: CooperativeId) -> Option<u64> {
        self.0.get(&id).copied()
    }

    /// A shard's, if that of each of its cooperatives is known.
    pub fn of_shard(&self, network: &Network, shard: ShardId) -> Option<ShardLoad> {
        let each = network.residents(shard).iter().map(|&cooperative| {
            Some(CooperativeLoad { cooperative, legs_per_s: self.of(cooperative)? })
        });
        let mut busiest: Vec<_> = each.collect::<Option<_>>()?;
        let legs_per_s = busiest.iter().map(|it| it.legs_per_s).sum();
        busiest.retain(|it| it.legs_per_s > 0);
        busiest.sort_by_key(|it| Reverse(it.legs_per_s));
        busiest.truncate(ShardLoad::NAMED);
        Some(ShardLoad { shard, legs_per_s, busiest })
    }
}

impl Client {
    /// Watches some shards' cooperatives for at least so long, which takes the auditor's key. It leaves out those of a shard that has
    /// no pulse within the client's deadline, and any that moves meanwhile or whose shard's date steps back.
    pub async fn loads(&self, shards: impl IntoIterator<Item = ShardId>, watch: Duration) -> Loads {
        let each = shards.into_iter().map(|shard| self.watch_shard(shard, watch));
        Loads(join_all(each).await.into_iter().flatten().flatten().collect())
    }

    async fn watch_shard(
        &self,
        shard: ShardId,
        watch: Duration,
    ) -> Option<Vec<(CooperativeId, u64)>> {
        let (before, clock) = (self.count_residents(shard).await?, &self.shared.clock);
        clock.sleep_until(clock.elapsed().saturating_add(watch)).await;
        let after = self.count_residents(shard).await?;
        let rate = |(id, now)| Some((id, legs_per_s(before.get(&id)?, &now)?));
        Some(after.into_iter().filter_map(rate).collect())
    }

    async fn count_residents(&self, shard: ShardId) -> Option<BTreeMap<CooperativeId, Statement>> {
        let clock = &self.shared.clock;
        let deadline = clock.elapsed().saturating_add(self.deadline);
        while self.pulse(shard).await.is_err() {
            (clock.elapsed() < deadline).then_some(())?;
            clock.sleep_until(clock.elapsed() + PAUSE).await;
        }
        let residents = self.network().residents(shard).to_vec();
        let count = |id| self.statement(id, u64::MAX).map_ok(move |it| (id, it));
        stream::iter(residents).map(count).buffer_unordered(AT_ONCE).try_collect().await.ok()
    }
}

fn legs_per_s(then: &Statement, now: &Statement) -> Option<u64> {
    (then.era == now.era && then.departures == now.departures).then_some(())?;
    let elapsed_ms = now.time_ms.checked_sub(then.time_ms).filter(|&it| it > 0)?;
    Some(now.latest.checked_sub(then.latest)?.saturating_mul(1_000).div_ceil(elapsed_ms))
}
