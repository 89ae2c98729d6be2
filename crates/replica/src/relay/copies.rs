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
//! | Anywhere | Whenever nothing has been acknowledged, or copied, for a [while](silence), even if no block becomes final |
//! | At a distance that no acknowledgement covers in that time | Also with every block, while anything is owed |
//!
//! A shard that is merely behind still acknowledges, and so is spared the first.
//!
//! A few lost views silence all the streams to and from a shard at once. Copies do not help then, and their
//! certificates take the CPU of a shard that is late already. So the more streams are busy, the longer each waits.

use std::time::Duration;

use tallyport_protocol::{
    FAULTS, Header, REPLICAS, Timing,
    leaders::{self, Rotation},
};

/// How long a stream may go without an acknowledgement before it is copied, at least and at most.
const SILENCE: Duration = Duration::from_millis(500);
const LONGEST_SILENCE: Duration = Duration::from_millis(1_500);

/// Between those, it waits this long for each stream that is owed an acknowledgement.
const SILENCE_PER_STREAM: Duration = Duration::from_millis(60);

const COPIES: usize = 2 * FAULTS + 1;

/// How long a stream goes uncopied, while so many are owed an acknowledgement.
pub(super) fn silence(owed_streams: usize) -> Duration {
    (SILENCE_PER_STREAM * owed_streams as u32).clamp(SILENCE, LONGEST_SILENCE)
}

/// Whether blocks are so far apart that one there, one here, and one that is missed outlast the [`SILENCE`].
pub(super) fn is_far(timing: &Timing) -> bool {
    3 * u128::from(timing.block_interval_ms) > SILENCE.as_millis()
}

/// To whom replica `me` sends its copy of `block`'s slice, if it sends one, given the rotation of the
/// receiving shard. The first round goes to the next five proposers, and each later one to five others.
pub(super) fn recipient(
    timing: &Timing,
    block: &Header,
    heard: Option<Rotation>,
    me: u8,
    round: usize,
) -> Option<u8> {
    let rank =
        leaders::upcoming(block.shard, block.view, 0).take(COPIES).position(|it| it == me)?;
    let final_ms = block.time_ms.saturating_add(3 * timing.crossing_ms());
    let next = heard.and_then(|heard| leaders::turns_after(heard, timing, final_ms).next());
    let first = next.map_or(0, |turn| usize::from(turn.leader));
    Some(((first + rank + round % REPLICAS * COPIES) % REPLICAS) as u8)
}
