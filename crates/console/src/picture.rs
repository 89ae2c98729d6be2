//! The network at one moment, as the page and the metrics show it.
//!
//! Heights, block times, leaders, backlogs and equivocations are certified. Whether a replica votes,
//! its view, and all [rates](crate::rates) are replicas' words. That one is down is the console's.

use std::{collections::VecDeque, iter::zip, time::Duration};

use serde::Serialize;
use tallyport_client::health::ShardHealth;
use tallyport_protocol::{
    Digest, Header, Network, QUORUM, REPLICAS, ReplicaId, ShardId, leaders, wire::Status,
};

use crate::{
    observer::Sample,
    rates::{Figures, Rates},
};

/// A shard whose latest block is older than this is stalled. It leaves room for clocks to differ.
const STALLED_MS: u64 = 5_000;

/// A replica whose latest block is this much older than its shard's is behind.
const BEHIND_MS: u64 = 2_500;

/// A batch that has waited this long for its receiver is overdue.
const OVERDUE: Duration = Duration::from_secs(2);

#[derive(Serialize)]
pub struct Picture {
    network: Digest,
    time_ms: u64,
    pub shards: Vec<Shard>,
    /// The streams that have any.
    pub backlogs: Vec<Backlog>,
    /// The whole network's rates, oldest first.
    trend: VecDeque<TrendPoint>,
}

#[derive(Serialize)]
pub struct Shard {
    pub shard: ShardId,
    pub condition: Condition,
    pub block: Option<LatestBlock>,
    rates: Option<Figures>,
    pub replicas: Vec<Replica>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// All its replicas are sound.
    Healthy,
    /// It serves, and can lose another.
    Degraded,
    /// It serves, and cannot.
    Fragile,
    /// It makes no blocks, or has too few voters to.
    Stalled,
}

#[derive(Serialize)]
pub struct LatestBlock {
    pub height: u64,
    pub age_ms: u64,
    pub decided: u64,
    leader: u8,
}

#[derive(Serialize)]
pub struct Replica {
    pub id: ReplicaId,
    pub state: State,
    /// The view in which it is proved to have equivocated.
    pub caught_in: Option<u64>,
    height: Option<u64>,
    /// Blocks behind the highest of its shard.
    lag: Option<u64>,
    view: Option<u64>,
    missed_turn: bool,
    address: String,
    site: String,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Voting,
    /// It is catching up, or its latest block is old.
    Behind,
    Down,
}

/// Batches that one shard has certified as sent, and the other has not yet certified as taken.
#[derive(Serialize)]
pub struct Backlog {
    from: ShardId,
    pub to: ShardId,
    batches: u64,
    /// Those of them that had been sent [`OVERDUE`] ago.
    pub overdue: u64,
}

#[derive(Clone, Copy, Serialize)]
pub struct TrendPoint {
    pub time_ms: u64,
    #[serde(flatten)]
    figures: Figures,
}

impl TrendPoint {
    pub fn new(time_ms: u64, shards: &[Rates]) -> Self {
        Self { time_ms, figures: shards.iter().fold(Rates::default(), Rates::plus).figures() }
    }
}

impl Picture {
    pub fn draw(
        network: &Network,
        earlier: &VecDeque<Sample>,
        now: &Sample,
        rates: Option<&[Rates]>,
        trend: &VecDeque<TrendPoint>,
    ) -> Self {
        let shards = zip(&now.shards, &now.tips).map(|(health, tip)| {
            let rates = rates.map(|rates| rates[health.shard.index()].figures());
            Shard::new(network, health, tip.as_ref().map(|tip| &tip.header), now.time_ms, rates)
        });
        let then = earlier.iter().rfind(|then| now.taken - then.taken >= OVERDUE);
        let pairs = network.shards().flat_map(|from| network.shards().map(move |to| (from, to)));
        Self {
            network: network.id(),
            time_ms: now.time_ms,
            shards: shards.collect(),
            backlogs: pairs.filter_map(|(from, to)| Backlog::new(from, to, then, now)).collect(),
            trend: trend.clone(),
        }
    }
}

impl Shard {
    fn new(
        network: &Network,
        health: &ShardHealth,
        tip: Option<&Header>,
        now_ms: u64,
        rates: Option<Figures>,
    ) -> Self {
        let describe = |(id, status): &(_, Option<Status>)| {
            let proof = health.equivocations().find(|proof| proof.replica == *id);
            Replica::new(network, *id, status.as_ref(), tip, proof.map(|proof| proof.view()))
        };
        let replicas = Vec::from_iter(health.replicas.iter().map(describe));
        let block = tip.map(|header| LatestBlock {
            height: header.height,
            age_ms: now_ms.saturating_sub(header.time_ms),
            decided: header.decided,
            leader: leaders::leader(header.shard, header.view),
        });
        let is_moving = block.as_ref().is_some_and(|block| block.age_ms <= STALLED_MS);
        let condition = match replicas.iter().filter(|replica| replica.is_sound()).count() {
            _ if !is_moving || !health.is_serving() => Condition::Stalled,
            REPLICAS => Condition::Healthy,
            ..=QUORUM => Condition::Fragile,
            _ => Condition::Degraded,
        };
        Self { shard: health.shard, condition, block, rates, replicas }
    }
}

impl Replica {
    fn new(
        network: &Network,
        id: ReplicaId,
        status: Option<&Status>,
        highest: Option<&Header>,
        caught_in: Option<u64>,
    ) -> Self {
        let own = status.and_then(|status| Some(&status.tip.as_ref()?.header));
        let both = highest.zip(own);
        let keeps_up = both.is_some_and(|(a, b)| a.time_ms.saturating_sub(b.time_ms) <= BEHIND_MS);
        let entry = network.replica(id).expect("only the manifest's replicas are asked");
        Self {
            id,
            state: match status {
                None => State::Down,
                Some(status) if status.voting && keeps_up => State::Voting,
                Some(_) => State::Behind,
            },
            caught_in,
            height: own.map(|header| header.height),
            lag: both.map(|(highest, own)| highest.height.saturating_sub(own.height)),
            view: status.map(|status| status.view),
            missed_turn: highest.is_some_and(|header| header.absent & (1 << id.index) != 0),
            address: entry.address.clone(),
            site: entry.site.clone(),
        }
    }

    pub fn is_sound(&self) -> bool {
        self.state == State::Voting && self.caught_in.is_none()
    }
}

impl Backlog {
    fn new(from: ShardId, to: ShardId, then: Option<&Sample>, now: &Sample) -> Option<Self> {
        let head = |sample: &Sample, of: ShardId, with: ShardId| {
            Some(sample.tips[of.index()].as_ref()?.streams[with.index()])
        };
        let taken = head(now, to, from)?.received;
        let untaken = |sample| Some(head(sample, from, to)?.sent.saturating_sub(taken));
        let batches = untaken(now).filter(|&batches| batches > 0)?;
        Some(Self { from, to, batches, overdue: then.and_then(untaken).unwrap_or(0) })
    }
}
