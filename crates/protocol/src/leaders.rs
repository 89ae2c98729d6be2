//! Who leads a shard, and whom to send work to.
//!
//! The lead passes on with every term. Work is sent straight to the next two replicas that are
//! likely to propose, so it is already in place when the first of them fails. A wrong guess costs
//! one more hop: whoever gets the work passes it on.

use crate::{Header, REPLICAS, ShardId, Timing};

/// How many views in a row one replica leads. A view that is given up on ends its term.
pub const TERM_VIEWS: u64 = 4;

/// The number of the term that has this view.
pub fn term(view: u64) -> u64 {
    view.div_ceil(TERM_VIEWS)
}

/// The last view of that term.
pub fn term_end(view: u64) -> u64 {
    term(view).saturating_mul(TERM_VIEWS)
}

/// The last view of each term that ended early between a block's parent and the block.
pub fn skipped(parent_view: u64, view: u64) -> impl Iterator<Item = u64> {
    (term(parent_view + 1)..term(view)).take(REPLICAS).map(|term| term * TERM_VIEWS)
}

/// The index of the replica that leads `view`.
pub fn leader(shard: ShardId, view: u64) -> u8 {
    let count = REPLICAS as u64;
    ((u64::from(shard.0) + term(view) % count) % count) as u8
}

/// [`Header::absent`] for a child of `parent` in `view`.
pub fn absent(parent: &Header, view: u64) -> u8 {
    let bit = |view| 1 << leader(parent.shard, view);
    skipped(parent.view, view).fold(parent.absent, |absent, view| absent | bit(view)) & !bit(view)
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

/// The next two likely proposers of a shard, judging by a header of it that is `age_ms` old.
pub fn expected(header: &Header, age_ms: u64, timing: &Timing) -> [u8; 2] {
    let present = REPLICAS.saturating_sub(header.absent.count_ones() as usize).max(2);
    let beat_ms = timing.block_interval_ms.max(header.beat_ms.into());
    let (next, blocks_since) = (header.view.wrapping_add(1), age_ms / u64::from(beat_ms));
    let terms_since = (header.view % TERM_VIEWS).saturating_add(blocks_since) / TERM_VIEWS;
    let mut leaders =
        upcoming(header.shard, next, header.absent).skip((terms_since % present as u64) as usize);
    [(); 2].map(|()| leaders.next().expect("the rotation has no end"))
}
