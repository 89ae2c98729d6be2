//! Who leads a shard, and whom to send work to.
//!
//! The lead passes on with every view. Work is sent straight to the next two replicas that are
//! likely to propose, so it is already in place when the first of them fails. A wrong guess costs
//! one more hop: whoever gets the work passes it on.

use crate::{Header, REPLICAS, ShardId, Timing};

/// The index of the replica that leads `view`.
pub fn leader(shard: ShardId, view: u64) -> u8 {
    let count = REPLICAS as u64;
    ((u64::from(shard.0) + view % count) % count) as u8
}

/// [`Header::absent`] for a child of `parent` in `view`.
pub fn absent(parent: &Header, view: u64) -> u8 {
    let bit = |view| 1 << leader(parent.shard, view);
    let skipped = (parent.view + 1..view).take(REPLICAS);
    skipped.fold(parent.absent, |absent, view| absent | bit(view)) & !bit(view)
}

/// The leaders from `view` on, without the absent, round and round.
pub fn upcoming(shard: ShardId, view: u64, absent: u8) -> impl Iterator<Item = u8> {
    // A mask that leaves fewer than two replicas says nothing useful.
    let absent = if absent.count_ones() as usize + 2 > REPLICAS { 0 } else { absent };
    let first = usize::from(leader(shard, view));
    (0..REPLICAS as u8).cycle().skip(first).filter(move |index| absent & (1 << index) == 0)
}

/// [`Header::beat_ms`] for a child of `parent` in `view`. A wait for a failed leader does not count.
pub fn beat_ms(parent: &Header, view: u64, time_ms: u64) -> u16 {
    let step_ms = u16::try_from(time_ms.saturating_sub(parent.time_ms)).unwrap_or(0);
    if view == parent.view + 1 { step_ms } else { step_ms.min(parent.beat_ms) }
}

/// The next two likely proposers of a shard when a message that leaves now gets there, judging by a
/// header of it that is `age_ms` old.
pub fn expected(header: &Header, age_ms: u64, timing: &Timing) -> [u8; 2] {
    let present = REPLICAS.saturating_sub(header.absent.count_ones() as usize).max(2);
    let beat_ms = timing.block_interval_ms.max(header.beat_ms.into());
    let blocks_since =
        age_ms.saturating_add(timing.crossing_ms()) / u64::from(beat_ms) % present as u64;
    let mut leaders = upcoming(header.shard, header.view.wrapping_add(1), header.absent)
        .skip(blocks_since as usize);
    [(); 2].map(|()| leaders.next().expect("the rotation has no end"))
}
