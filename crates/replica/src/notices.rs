//! Notices, on their way from a transfer's home into a block of each other shard.
//!
//! The replica of home that gets a request from a client sends its notices at once, to the two likely
//! proposers of each shard. A receiver that is not about to propose passes them on to those that are.
//!
//! A notice is worth something only if it is in a block before its transfer's prepare, and losing
//! it costs only that block. So none is retried or kept for long. Each cooperative has a small lane
//! for each way that its notices can come, and lanes take turns: a flood crowds out only its own.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use tallyport_ledger::Branch;
use tallyport_protocol::{CooperativeId, Network, Notice, ReplicaId, ShardId, SignedRequest};

use crate::{messages::PeerMessage, node::Node};

/// How many full lanes it takes to use up a stream's room for early votes.
const LANES_PER_STREAM: u32 = 8;

/// After this many blocks' time the prepare has come, or is about to.
const LIFE_BLOCKS: u32 = 2;

/// The least time between two frames of notices to one shard.
pub(crate) const SPACING: Duration = Duration::from_millis(4);

/// The notices that this replica has yet to send.
#[derive(Default)]
pub(crate) struct Outgoing(BTreeMap<ShardId, Bundle>);

#[derive(Default)]
struct Bundle {
    notices: Vec<Notice>,
    weight: u32,
    not_before: Duration,
}

impl Outgoing {
    /// Adds a notice, unless it is more than `shard` could vote on.
    fn push(&mut self, network: &Network, shard: ShardId, notice: Notice) {
        let (bundle, weight) = (self.0.entry(shard).or_default(), notice.weight());
        if weight <= lane_weight(network) && bundle.weight + weight <= Notice::stream_limit(network)
        {
            bundle.weight += weight;
            bundle.notices.push(notice);
        }
    }

    /// Takes what may go now.
    fn take(&mut self, now: Duration) -> Vec<(ShardId, Vec<Notice>)> {
        self.0.retain(|_, bundle| bundle.weight > 0 || now < bundle.not_before);
        let next = || Bundle { not_before: now + SPACING, ..Bundle::default() };
        let due = self.0.iter_mut().filter(|(_, bundle)| bundle.not_before <= now);
        due.map(|(&shard, bundle)| (shard, mem::replace(bundle, next()).notices)).collect()
    }

    fn next_due(&self) -> Option<Duration> {
        self.0.values().filter(|bundle| bundle.weight > 0).map(|bundle| bundle.not_before).min()
    }
}

/// The notices that wait for a block of this shard.
#[derive(Default)]
pub(crate) struct Incoming {
    /// By submitter and sender.
    lanes: BTreeMap<(CooperativeId, ReplicaId), Lane>,
}

#[derive(Default)]
struct Lane {
    /// Oldest first, each with the end of its life.
    notices: VecDeque<(Notice, Duration)>,
    weight: u32,
}

impl Lane {
    fn trim(&mut self, room: u32, now: Duration) {
        while let Some((oldest, end)) = self.notices.front()
            && (*end <= now || self.weight > room)
        {
            self.weight -= oldest.weight();
            self.notices.pop_front();
        }
    }
}

fn lane_weight(network: &Network) -> u32 {
    Notice::stream_limit(network) / LANES_PER_STREAM
}

impl Incoming {
    /// Keeps a notice until `end`. In a full lane it displaces the oldest.
    fn insert(&mut self, network: &Network, sender: ReplicaId, notice: Notice, end: Duration) {
        let lane = self.lanes.entry((notice.submitter, sender)).or_default();
        lane.weight += notice.weight();
        lane.notices.push_back((notice, end));
        lane.trim(lane_weight(network), Duration::ZERO);
    }

    /// Drops those whose life has ended.
    pub fn expire(&mut self, now: Duration) {
        self.lanes.retain(|_, lane| {
            lane.trim(u32::MAX, now);
            !lane.notices.is_empty()
        });
    }

    /// Whether any is alive.
    pub fn any(&self, now: Duration) -> bool {
        self.lanes.values().any(|lane| lane.notices.back().is_some_and(|(_, end)| now < *end))
    }

    /// Chooses for a child of `parent` among those that no earlier block has voted on. `turn` says
    /// which lane goes first.
    pub fn select(
        &mut self,
        network: &Network,
        parent: Branch<'_>,
        now: Duration,
        turn: u64,
    ) -> Vec<Notice> {
        self.expire(now);
        if self.lanes.is_empty() {
            return Vec::new();
        }
        let voted = BTreeSet::from_iter(parent.voted());
        let mut lanes = Vec::from_iter(self.lanes.values().map(|lane| lane.notices.iter()));
        lanes.rotate_left((turn % self.lanes.len() as u64) as usize);

        // A liar's notice can have a true one's digest, so copies are told by their payees too.
        let (mut chosen, mut seen) = (Vec::new(), BTreeSet::new());
        let mut room = Notice::block_limit(network);
        while !lanes.is_empty() {
            lanes.retain_mut(|lane| {
                let next = lane.map(|(notice, _)| notice).find(|notice| {
                    !voted.contains(&notice.request)
                        && seen.insert((notice.request, notice.submitter, &notice.accounts[..]))
                });
                let Some(notice) = next.filter(|notice| notice.weight() <= room) else {
                    return false;
                };
                room -= notice.weight();
                chosen.push(notice.clone());
                true
            });
        }
        chosen
    }
}

impl Node {
    /// Gives the other shards word of a request that a client has just submitted here.
    ///
    /// A client submits to the next two proposers. The second leaves the notices to the first.
    pub(crate) fn give_notice(&mut self, signed: &SignedRequest, is_second: bool) {
        if !is_second {
            for (shard, notice) in Notice::all(&self.network, &signed.request) {
                self.outgoing_notices.push(&self.network, shard, notice);
            }
        }
    }

    /// Sends the notices that may go, and returns when the next may.
    pub(crate) fn send_notices(&mut self, now: Duration) -> Option<Duration> {
        for (shard, notices) in self.outgoing_notices.take(now) {
            let message = PeerMessage::Notices(notices);
            for index in self.courier.likely_proposers(shard, self.date_ms(), &self.network) {
                self.post.to_replica(shard.replica(index), &message);
            }
        }
        self.outgoing_notices.next_due()
    }

    /// Takes notices from a replica of their home, or from a peer that passes them on.
    pub(crate) fn on_notices(&mut self, sender: ReplicaId, mut notices: Vec<Notice>) {
        let is_direct = sender.shard != self.me.shard;
        let mut room = Notice::stream_limit(&self.network);
        notices.retain(|notice| {
            let home = self.network.shard_of(notice.submitter);
            home.is_some_and(|home| home != self.me.shard && (home == sender.shard || !is_direct))
                && room.checked_sub(notice.weight()).map(|left| room = left).is_some()
        });
        match self.better_proposers() {
            Some(proposers) if is_direct && !notices.is_empty() => {
                self.post.to_peers(proposers, &PeerMessage::Notices(notices));
            }
            _ => {
                let end = self.clock.elapsed() + self.pace.interval() * LIFE_BLOCKS;
                for notice in notices {
                    self.notices.insert(&self.network, sender, notice, end);
                }
            }
        }
    }
}
