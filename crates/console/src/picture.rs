//! The network at one moment, as the page and the metrics show it.
//!
//! Pulses, heights, block times, leaders, backlogs and equivocations are certified. Whether a replica
//! votes, its view, its clock, its program, whom it holds back, and all [rates](crate::rates) are replicas' words. That one is down is
//! the console's. No condition depends on a date.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use serde::Serialize;
use tallyport_client::health::{ShardHealth, is_clock_wrong, is_date_wrong};
use tallyport_protocol::{
    CooperativeId, Digest, FAULTS, Header, Network, Program, QUORUM, REPLICAS, ReplicaId, ShardId,
    leaders, wire::Hindrance,
};

use crate::{
    charter::Charter,
    rates::{Figures, Rates},
    sample::Sample,
};

/// A batch that has waited this long for its receiver is overdue.
const OVERDUE: Duration = Duration::from_secs(2);

#[derive(Serialize)]
pub struct Picture {
    network: Digest,
    time_ms: u64,
    charter: Charter,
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
    /// The date of a block that it has just made, against the console's clock.
    pub clock: Option<ClockError>,
    /// A new block's booked date, less its own date.
    #[serde(skip)]
    pub booked_ahead_ms: Option<i64>,
    rates: Option<Figures>,
    pub replicas: Vec<Replica>,
    /// Not for strangers.
    #[serde(skip)]
    pub held_back: Vec<HeldBack>,
}

/// A cooperative that more than f replicas say they hold back, so that a correct one does.
#[derive(Serialize)]
pub struct HeldBack {
    cooperative: CooperativeId,
    shard: ShardId,
    /// The gravest that so many reach.
    why: Hindrance,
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
    /// It had a pulse seconds ago, but too few of its replicas now say that they vote, or have room.
    Doubtful,
    /// It has no pulse, or no room for history, so it would decide nothing.
    Stalled,
    /// The council has halted it, so no other shard takes what it sends.
    Halted,
}

#[derive(Serialize)]
pub struct LatestBlock {
    pub height: u64,
    pub age_ms: u64,
    pub decided: u64,
    leader: u8,
}

#[derive(Clone, Copy, Serialize)]
pub struct ClockError {
    pub ahead_ms: i64,
    is_wrong: bool,
}

#[derive(Serialize)]
pub struct Replica {
    pub id: ReplicaId,
    pub state: State,
    /// The view in which it is proved to have equivocated.
    pub caught_in: Option<u64>,
    pub clock: Option<ClockError>,
    height: Option<u64>,
    /// Blocks behind the highest of its shard.
    lag: Option<u64>,
    view: Option<u64>,
    program: Option<Program>,
    missed_turn: bool,
    #[serde(skip)]
    has_room: bool,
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
        let then = earlier.iter().rfind(|then| now.taken - then.taken >= OVERDUE);
        let shards = network.shards().map(|shard| {
            Shard::new(network, shard, now, rates.map(|rates| rates[shard.index()].figures()))
        });
        let pairs = network.shards().flat_map(|from| network.shards().map(move |to| (from, to)));
        Self {
            network: network.id(),
            time_ms: now.time_ms,
            charter: Charter::new(network, |shard| Some(now.tip(shard)?.epoch())),
            shards: shards.collect(),
            backlogs: pairs.filter_map(|(from, to)| Backlog::new(from, to, then, now)).collect(),
            trend: trend.clone(),
        }
    }
}

impl Shard {
    fn new(network: &Network, shard: ShardId, now: &Sample, rates: Option<Figures>) -> Self {
        let (health, pulse, tip) =
            (&now.shards[shard.index()], now.pulses[shard.index()], now.tip(shard));
        let describe = |id| Replica::new(network, id, health, tip);
        let replicas = Vec::from_iter(shard.replicas().map(describe));
        let block = tip.map(|header| LatestBlock {
            height: header.height,
            age_ms: now.time_ms.saturating_sub(header.time_ms),
            decided: header.decided,
            leader: leaders::leader(header.shard, header.view),
        });
        let clock = pulse.map(|pulse| pulse.ahead_ms);
        let clock =
            clock.map(|ms| ClockError { ahead_ms: ms, is_wrong: is_date_wrong(network, ms) });
        let voting = replicas.iter().filter(|replica| replica.state == State::Voting).count();
        let condition = match replicas.iter().filter(|replica| replica.is_sound()).count() {
            _ if network.is_halted(shard) => Condition::Halted,
            _ if pulse.is_none() || health.is_out_of_room() => Condition::Stalled,
            _ if voting < QUORUM || health.may_be_out_of_room() => Condition::Doubtful,
            REPLICAS => Condition::Healthy,
            ..=QUORUM => Condition::Fragile,
            _ => Condition::Degraded,
        };
        let booked_ahead_ms = pulse.and_then(|pulse| pulse.booked_ahead_ms(network, shard));
        Self {
            shard,
            condition,
            block,
            clock,
            booked_ahead_ms,
            rates,
            replicas,
            held_back: HeldBack::find(health),
        }
    }
}

impl HeldBack {
    fn find(health: &ShardHealth) -> Vec<Self> {
        let mut claims = BTreeMap::<_, Vec<_>>::new();
        for status in health.statuses() {
            let gravest = BTreeMap::from_iter(BTreeSet::from_iter(status.held_back.clone()));
            gravest.into_iter().for_each(|(who, why)| claims.entry(who).or_default().push(why));
        }
        let believed = claims.into_iter().filter_map(|(cooperative, mut whys)| {
            whys.sort();
            Some(Self { cooperative, shard: health.shard, why: *whys.iter().nth_back(FAULTS)? })
        });
        believed.collect()
    }
}

impl Replica {
    fn new(
        network: &Network,
        id: ReplicaId,
        health: &ShardHealth,
        highest: Option<&Header>,
    ) -> Self {
        let status = health.replicas[usize::from(id.index)].1.as_ref();
        let own = status.and_then(|status| Some(&status.tip.as_ref()?.header));
        let both = highest.zip(own);
        let entry = network.replica(id).expect("only the manifest's replicas are asked");
        Self {
            id,
            state: match status {
                None => State::Down,
                Some(status) if health.votes(status) => State::Voting,
                Some(_) => State::Behind,
            },
            caught_in: health.equivocations().find(|it| it.replica == id).map(|proof| proof.view()),
            clock: health
                .clocks_ahead_ms
                .get(&id)
                .map(|&ms| ClockError { ahead_ms: ms, is_wrong: is_clock_wrong(network, ms) }),
            height: own.map(|header| header.height),
            lag: both.map(|(highest, own)| highest.height.saturating_sub(own.height)),
            view: status.map(|status| status.view),
            program: status.map(|status| status.program.clone()),
            missed_turn: highest.is_some_and(|header| header.absent & (1 << id.index) != 0),
            has_room: status.is_some_and(|status| status.has_room()),
            address: entry.address.clone(),
            site: entry.site.clone(),
        }
    }

    pub fn is_sound(&self) -> bool {
        self.state == State::Voting && self.caught_in.is_none() && self.has_room
    }
}

impl Backlog {
    fn new(from: ShardId, to: ShardId, then: Option<&Sample>, now: &Sample) -> Option<Self> {
        let head = |sample: &Sample, of: ShardId, with: ShardId| {
            Some(
                sample.tips[of.index()]
                    .as_ref()?
                    .streams
                    .get(with.index())
                    .copied()
                    .unwrap_or_default(),
            )
        };
        let taken = head(now, to, from)?.received;
        let untaken = |sample| Some(head(sample, from, to)?.sent.saturating_sub(taken));
        let batches = untaken(now).filter(|&batches| batches > 0)?;
        Some(Self { from, to, batches, overdue: then.and_then(untaken).unwrap_or(0) })
    }
}
