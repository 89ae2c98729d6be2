//! Sparing a shard whose replicas are short of CPU.
//!
//! When a shard slows down, all that waits for it becomes late at once. If each client then asked again by
//! its usual timers, the replicas would spend what CPU they have on answering, and make hardly any blocks.
//! Most of that cost is for each frame, whatever is in it.
//!
//! So while more than f replicas [say](tallyport_protocol::allowance::Advice) that they are *strained*, a client
//! asks them again only in rounds, for all that is late at once, and gives each replica a round to answer.
//! Nothing is left out of a round, and liars cannot bring this about by their word.

use std::time::Duration;

use tallyport_protocol::ShardId;

use super::Routes;
use crate::{clock::Moment, core::outbox::Output};

const ROUND_MS: u64 = 1_000;

/// The least time between two frames of requests for a replica of a strained shard.
const SPACING: Duration = Duration::from_millis(100);

impl Routes {
    pub fn set_strained(&mut self, shard: ShardId, is_strained: bool) {
        self.shards[shard.index()].is_strained = is_strained;
    }

    /// How long to wait for a replica of this shard, in place of the `usual`.
    pub fn eased(&self, shard: ShardId, usual: Duration) -> Duration {
        let is_strained = self.shards[shard.index()].is_strained;
        if is_strained { usual.max(Duration::from_millis(ROUND_MS)) } else { usual }
    }

    /// When this shard may be asked for what has become late at `due`.
    pub fn round_for(&self, shard: ShardId, due: Moment) -> Moment {
        let round = Moment::from_millis((due.as_millis() as u64).next_multiple_of(ROUND_MS));
        if self.shards[shard.index()].is_strained { round.max(due) } else { due }
    }

    /// Takes all that may go now.
    pub fn flush(&mut self, now: Moment) -> Vec<Output> {
        self.outbox.flush(now, |shard| self.shards[shard.index()].is_strained.then_some(SPACING))
    }
}
