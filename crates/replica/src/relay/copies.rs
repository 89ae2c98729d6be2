//! Copies of a slice, so many that liars cannot have them all.
//!
//! A slice with one sender and one recipient is lost if either lies. So 2f + 1 replicas each send one
//! to a different replica of the other shard. The liars of both shards are in at most 2f of those pairs.
//! This is the *bijective sending* of Hellings and Sadoghi.
//!
//! Deadlines are in seconds, and so is the rule for copies:
//!
//! | Where | Copies go |
//! |---|---|
//! | Anywhere | Whenever nothing has been acknowledged, or copied, for a [while](SILENCE), even if no block becomes final |
//! | At a distance that no acknowledgement covers in that time | Also with every block, while anything is owed |
//!
//! A shard that is merely behind still acknowledges, and so is spared the first.

use std::time::Duration;

use tallyport_protocol::{FAULTS, Header, REPLICAS, Timing, leaders};

/// How long a stream may go without an acknowledgement before it is copied.
pub(super) const SILENCE: Duration = Duration::from_millis(500);

const COPIES: usize = 2 * FAULTS + 1;

/// Whether blocks are so far apart that one there, one here, and one that is missed outlast the [`SILENCE`].
pub(super) fn is_far(timing: &Timing) -> bool {
    3 * u128::from(timing.block_interval_ms) > SILENCE.as_millis()
}

/// To whom replica `me` sends its copy of `block`'s slice, if it sends one, given a header of the
/// receiving shard. The first round goes to the next five proposers, and each later one to five others.
pub(super) fn recipient(
    timing: &Timing,
    block: &Header,
    heard: Option<&Header>,
    me: u8,
    round: usize,
) -> Option<u8> {
    let rank =
        leaders::upcoming(block.shard, block.view, 0).take(COPIES).position(|it| it == me)?;
    let final_ms = block.time_ms.saturating_add(3 * timing.crossing_ms());
    let next = heard.and_then(|heard| leaders::turns(heard, timing, final_ms).next());
    let first = next.map_or(0, |turn| usize::from(turn.leader));
    Some(((first + rank + round % REPLICAS * COPIES) % REPLICAS) as u8)
}
