//! Notices that wait for a block.
//!
//! A notice is worth something only if it is in a block before its transfer's prepare, and losing
//! it costs only that block. So none is passed on, retried or kept for long. Each cooperative has a
//! small lane of its own, and lanes take turns: one that floods crowds out only its own notices.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use tallyport_ledger::Branch;
use tallyport_protocol::{CooperativeId, Network, Notice};

use crate::pacemaker::Pace;

/// How many full lanes it takes to use up a stream's room for early votes.
const LANES_PER_STREAM: u32 = 8;

/// After this many blocks' time the prepare has come, or is about to.
const LIFE_BLOCKS: u32 = 2;

pub(crate) struct Notices {
    lanes: BTreeMap<CooperativeId, Lane>,
    lane_weight: u32,
    block_weight: u32,
}

#[derive(Default)]
struct Lane {
    /// Oldest first, each with the end of its life.
    notices: VecDeque<(Notice, Duration)>,
    weight: u32,
}

impl Notices {
    pub fn new(network: &Network) -> Self {
        Self {
            lanes: BTreeMap::new(),
            lane_weight: Notice::stream_limit(network) / LANES_PER_STREAM,
            block_weight: Notice::block_limit(network),
        }
    }

    /// Adds a notice that its submitter sent. In a full lane it displaces the oldest.
    pub fn insert(&mut self, notice: Notice, now: Duration, pace: &Pace) {
        if notice.weight() > self.lane_weight {
            return;
        }
        let lane = self.lanes.entry(notice.submitter).or_default();
        lane.weight += notice.weight();
        lane.notices.push_back((notice, now + pace.interval() * LIFE_BLOCKS));
        while let Some((oldest, end)) = lane.notices.front()
            && (*end <= now || lane.weight > self.lane_weight)
        {
            lane.weight -= oldest.weight();
            lane.notices.pop_front();
        }
    }

    /// Whether any is alive.
    pub fn any(&self, now: Duration) -> bool {
        self.lanes.values().any(|lane| lane.notices.back().is_some_and(|(_, end)| now < *end))
    }

    /// Chooses for a child of `parent` among those that no earlier block has voted on. `turn` says
    /// which lane goes first.
    pub fn select(&self, parent: Branch<'_>, now: Duration, turn: u64) -> Vec<Notice> {
        if !self.any(now) {
            return Vec::new();
        }
        let voted = BTreeSet::from_iter(parent.voted());
        let mut lanes = Vec::from_iter(self.lanes.values().map(|lane| lane.notices.iter()));
        lanes.rotate_left((turn % self.lanes.len() as u64) as usize);

        let (mut chosen, mut room) = (Vec::new(), self.block_weight);
        while !lanes.is_empty() {
            lanes.retain_mut(|lane| {
                let next =
                    lane.find(|(notice, end)| now < *end && !voted.contains(&notice.request));
                let Some((notice, _)) = next.filter(|(notice, _)| notice.weight() <= room) else {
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
