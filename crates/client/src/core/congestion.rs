//! Which shards are behind with what other shards send them.
//!
//! A [`Backlog`](super::backlog::Backlog) is for one cooperative and one set of shards, and most
//! sets are too rare to measure. So every request also counts at each shard that it visits besides
//! its home, whatever its cooperative.
//!
//! A slow request does not say which of its shards was slow, but a quick one clears them all. So a
//! shard is *behind* when a [`FEW`] commits there in a row were slow, and then it gets only as many
//! requests as it has lately committed. A stalled shard commits nothing, and so taints no other.

use std::time::Duration;

use tallyport_protocol::{Network, ShardId};

use super::{
    backlog::{FEW, PATIENCE_WHEN_KNOWN},
    rate::Rate,
};
use crate::clock::Moment;

/// A commit is slow if it takes this many blocks. It needs four.
const SLOW_BLOCKS: u32 = 10;

pub struct Congestion {
    shards: Vec<Visits>,
    slow: Duration,
}

#[derive(Clone, Default)]
struct Visits {
    outstanding: usize,
    committed: Rate,
    slow_in_a_row: usize,
}

impl Congestion {
    pub fn new(network: &Network) -> Self {
        let block_interval = Duration::from_millis(network.timing().block_interval_ms.into());
        Self {
            shards: vec![Visits::default(); network.shards().len()],
            slow: (block_interval * SLOW_BLOCKS).max(PATIENCE_WHEN_KNOWN),
        }
    }

    pub fn has_room(&self, now: Moment, home: ShardId, shards: &[ShardId]) -> bool {
        visited(home, shards).map(|shard| &self.shards[shard]).all(|visits| {
            visits.slow_in_a_row < FEW || !visits.committed.is_outrun_by(visits.outstanding, now)
        })
    }

    pub fn enter(&mut self, home: ShardId, shards: &[ShardId]) {
        visited(home, shards).for_each(|shard| self.shards[shard].outstanding += 1);
    }

    /// Removes a request that entered at `sent`. An abort says nothing: home certifies it alone.
    pub fn leave(
        &mut self,
        (home, shards): (ShardId, &[ShardId]),
        sent: Moment,
        committed: Option<Moment>,
    ) {
        for shard in visited(home, shards) {
            let visits = &mut self.shards[shard];
            visits.outstanding -= 1;
            if let Some(now) = committed {
                let is_quick = now - sent < self.slow;
                visits.committed.add(now, is_quick);
                visits.slow_in_a_row = if is_quick { 0 } else { visits.slow_in_a_row + 1 };
            }
            if visits.outstanding == 0 {
                visits.slow_in_a_row = 0;
            }
        }
    }
}

fn visited(home: ShardId, shards: &[ShardId]) -> impl Iterator<Item = usize> {
    shards.iter().filter(move |&&shard| shard != home).map(|shard| shard.index())
}
