//! How much a cooperative may have outstanding, as its home grants it in every header.
//!
//! An allowance is a weight of requests that have been sent and have no outcome yet. It has three parts:
//!
//! | Part | Is | So that |
//! |---|---|---|
//! | [`Earned`] | What the shard has decided for the holder in about the last [`HORIZON`] | All that is outstanding takes about that long, whatever the shard's speed |
//! | Spare | As much again, plus an equal share of the shard's burst, both times the [spare](Grant::spare_percent) part of its blocks | A load can grow, or start from nothing, while there is room |
//! | Reserve | An eighth of that share | A quiet cooperative is not shut out by busy ones |
//!
//! The *burst* is what the slowest shard that the manifest allows for does in a horizon. Each client earns
//! only by the decisions on its own requests, so two gateways of one cooperative divide what it earns.
//!
//! A transfer also needs an allowance for each other shard that it visits. That is earned there, and its
//! share is among all of the network's cooperatives, since all may choose one merchant at once. It is less
//! than the share at home, so no one shard can take all of that. For a shard that is
//! [behind](Grant::behind), nothing is spare.
//!
//! `docs/protocol.md` derives the promised 10 s from this.

use std::time::Duration;

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{Network, REPLICAS, ShardId};

/// Within this long, shards that have quorums certify the outcome of every request that is sent.
pub const PROMISE: Duration = Duration::from_secs(10);

/// How long a request may wait in its client for an allowance.
pub const PATIENCE: Duration = Duration::from_secs(2);

/// How long a shard takes over all that it has allowed, when it has more work than it can do.
pub const HORIZON: Duration = Duration::from_secs(1);

/// The promise holds though a shard suddenly decides this many times less. A block has a fixed cost, so
/// that is what a quarter of the CPU comes to.
const SLOWDOWN: u128 = 5;

/// A reserve is one part in so many of a share of the burst.
const RESERVE_PARTS: u32 = 8;

/// All cooperatives together may send another shard this many bursts unearned. A request is charged its
/// whole weight, of which at most half is usually on that shard.
const BURSTS_ABROAD: u32 = 2;

/// All of a shard's allowances come to at most this many horizons of its work, in percent. With a spare
/// part `s` they are `(1 + s)(1 - s) + s + (1 - s) / 8`, which is greatest near a half.
const MOST_ALLOWED_PERCENT: u128 = 132;

/// What is left of the promise for the blocks that a transfer needs even with no queue.
const BLOCKS_MS: u128 = 1_400;

const _: () = assert!(
    PATIENCE.as_millis() + SLOWDOWN * HORIZON.as_millis() * MOST_ALLOWED_PERCENT / 100 + BLOCKS_MS
        <= PROMISE.as_millis()
);

/// What a shard says in each header about the room that it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Grant {
    /// How much of a full block its leaders have lately left unused.
    pub spare_percent: u8,
    /// A bit for each shard that is behind with what this one has sent it. Shards 64 apart share a bit.
    pub behind: u64,
}

/// The grant of a shard with nothing to do, which a client assumes until it has seen a header.
impl Default for Grant {
    fn default() -> Self {
        Self { spare_percent: 100, behind: 0 }
    }
}

impl Grant {
    /// Goes by the median of how full each replica found the last block that it led. That lies between
    /// two correct replicas' figures, and the one or two full blocks after a stall do not move it.
    pub fn new(
        mut fullness_percent: [u8; REPLICAS],
        behind: impl IntoIterator<Item = ShardId>,
    ) -> Self {
        let median = *fullness_percent.select_nth_unstable(REPLICAS / 2).1;
        Self {
            spare_percent: 100_u8.saturating_sub(median),
            behind: behind.into_iter().fold(0, |bits, shard| bits | bit(shard)),
        }
    }

    /// Whether a shard is behind with what this one has sent it.
    pub fn is_behind(&self, shard: ShardId) -> bool {
        self.behind & bit(shard) != 0
    }

    /// The allowance for `shard` of a cooperative of `home`, whose grant this is. Its holder has
    /// `earned` this weight at `shard`.
    pub fn allowance(&self, network: &Network, home: ShardId, shard: ShardId, earned: u32) -> u32 {
        let spare = |weight: u32| (u64::from(weight) * u64::from(self.spare_percent) / 100) as u32;
        let share = share_of_burst(network, network.residents(home).len());
        let reserve = share.div_ceil(RESERVE_PARTS);
        let common = share_of_burst(network, network.manifest().cooperatives.len());
        let least = common.min(reserve.div_ceil(2));
        let unearned = if shard == home {
            spare(earned).saturating_add(reserve + spare(share - reserve))
        } else if self.is_behind(shard) {
            least
        } else {
            let share = share.saturating_sub(2 * reserve).min(common.saturating_mul(BURSTS_ABROAD));
            spare(earned).saturating_add(least.max(spare(share)))
        };
        earned.saturating_add(unearned)
    }
}

/// The weight of decided requests, fading over a [`HORIZON`]. At a steady rate it is a horizon's worth.
#[derive(Clone, Copy, Debug, Default)]
pub struct Earned {
    weight: f64,
    as_of: Duration,
}

impl Earned {
    /// Counts a decision. `now` is by any clock that never goes back.
    pub fn add(&mut self, now: Duration, weight: u32) {
        *self = Self { weight: self.faded(now) + f64::from(weight), as_of: now };
    }

    /// What is left of it.
    pub fn at(&self, now: Duration) -> u32 {
        self.faded(now) as u32
    }

    /// What there was when it was last added to.
    pub fn latest(&self) -> u32 {
        self.weight as u32
    }

    fn faded(&self, now: Duration) -> f64 {
        self.weight * (-now.saturating_sub(self.as_of).div_duration_f64(HORIZON)).exp()
    }
}

fn bit(shard: ShardId) -> u64 {
    1 << (shard.0 % 64)
}

/// At least 1, so that a request can be sent whenever none is outstanding.
fn share_of_burst(network: &Network, holders: usize) -> u32 {
    let burst = f64::from(network.timing().least_legs_per_s) * HORIZON.as_secs_f64();
    (burst as u32 / holders.max(1) as u32).max(1)
}
