//! Tells a request that has been lost from one that is in a queue.
//!
//! Time cannot tell them apart: when a shard slows down, all that is outstanding becomes late at once,
//! and asking again for all of it takes the time that the shard needs to decide it. Order can, as in
//! TCP's RACK. A shard decides the oldest first, so a late decision is asked for again if:
//!
//! | It is | Because |
//! |---|---|
//! | Overtaken by one that was awaited later | It is not just waiting its turn |
//! | A probe: one in every [`PROBE_SPACING`], or among the last [`TAIL`] | Its answer overtakes all that were lost before it |
//! | Unasked for [`LONGEST_SILENCE`] | A probe may have no answer, if its signature is false |

use std::time::Duration;

use tallyport_protocol::{Network, ShardId, allowance::PROMISE};

const PROBE_SPACING: u64 = 16;
const TAIL: u64 = 4;

const LONGEST_SILENCE: Duration = Duration::from_secs(4);
const _: () = assert!(2 * LONGEST_SILENCE.as_millis() < PROMISE.as_millis(), "it leaves two tries");

/// A decision's place among those that have been awaited from one shard.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(u64);

/// By shard.
pub(super) struct Losses(Vec<Order>);

#[derive(Clone, Default)]
struct Order {
    awaited: Place,
    /// The latest place whose decision has come.
    answered: Place,
}

impl Losses {
    pub fn new(network: &Network) -> Self {
        Self(vec![Order::default(); network.shards().len()])
    }

    /// Gives a place to a decision that is the shard's to make from now on.
    pub fn expect(&mut self, shard: ShardId) -> Place {
        let awaited = &mut self.0[shard.index()].awaited;
        awaited.0 += 1;
        *awaited
    }

    pub fn answered(&mut self, shard: ShardId, place: Place) {
        let answered = &mut self.0[shard.index()].answered;
        *answered = place.max(*answered);
    }

    /// Whether to ask again for a late decision, which was last asked for so long ago.
    pub fn suspects(&self, shard: ShardId, place: Place, silence: Duration) -> bool {
        let Order { awaited, answered } = self.0[shard.index()];
        let is_probe = place.0.is_multiple_of(PROBE_SPACING) || awaited.0 - place.0 < TAIL;
        place < answered || is_probe || silence >= LONGEST_SILENCE
    }
}
