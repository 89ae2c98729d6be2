//! A replica's count of what its shard has done. No certificate covers it.

use borsh::{BorshDeserializeBounded, BorshSerialize};

/// Counts over the final blocks that a replica has followed since it caught up.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Work {
    /// The requests that they decided as their home, so that shards' counts add up.
    pub requests: u64,
    /// An estimate of those, by the time from their sending to the block's being final here: one
    /// count for each of [`Self::WAIT_BOUNDS_MS`], and one for longer waits.
    pub waits: [u64; Self::WAIT_BOUNDS_MS.len() + 1],
    /// The sum of those times.
    pub waited_ms: u64,
}

impl Work {
    /// The longest wait in each class.
    pub const WAIT_BOUNDS_MS: [u64; 19] = [
        10, 15, 25, 35, 50, 75, 100, 150, 250, 350, 500, 750, 1_000, 1_500, 2_500, 3_500, 5_000,
        6_000, 10_000,
    ];

    /// Counts so many decisions, each of which was waited for so long.
    pub fn count_waits(&mut self, count: u64, wait_ms: u64) {
        self.waits[Self::WAIT_BOUNDS_MS.partition_point(|&bound| bound < wait_ms)] += count;
        self.waited_ms = self.waited_ms.saturating_add(wait_ms.saturating_mul(count));
    }
}
