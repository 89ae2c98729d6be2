//! What clients' clocks say about heights that they never saw.
//!
//! A block that some client had seen was final by then, so a transfer sent later is in later
//! blocks. That bounds a shard's vote on a transfer, which no receipt dates, from both sides.
//! Where clients have different clocks, "later" means later by more than those can differ.

use rayon::prelude::*;

use super::{fates::Case, homes::Stay};

/// The highest height seen, as time goes by.
#[derive(Default)]
pub struct Seen(Vec<(u64, u64)>);

impl Seen {
    /// From pairs of a time and a height, in any order.
    pub fn new(mut sightings: Vec<(u64, u64)>) -> Self {
        sightings.sort_unstable();
        sightings.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(sightings)
    }

    /// The highest seen before `time_us`, or 0.
    pub fn before(&self, time_us: u64) -> u64 {
        let count = self.0.partition_point(|&(seen_us, _)| seen_us < time_us);
        self.0[..count].last().map_or(0, |&(_, height)| height)
    }
}

/// The lowest height that decided a transfer still to be sent, as time goes by.
struct Ahead(Vec<(u64, u64)>);

impl Ahead {
    fn new(mut decisions: Vec<(u64, u64)>) -> Self {
        decisions.sort_unstable_by(|a, b| b.cmp(a));
        decisions.dedup_by(|earlier, later| earlier.1 >= later.1);
        Self(decisions)
    }

    fn after(&self, time_us: u64) -> u64 {
        let count = self.0.partition_point(|&(sent_us, _)| sent_us > time_us);
        self.0[..count].last().map_or(u64::MAX, |&(_, height)| height)
    }
}

/// Both bounds, for every shard.
pub struct Chronology {
    seen: Vec<Seen>,
    ahead: Vec<Ahead>,
    clock_error_us: u64,
}

impl Chronology {
    pub fn new(case: &Case, clock_error_us: u64) -> Self {
        let count = case.size.shards.max(case.homes.shard_count());
        let by_shard = |dated: &mut dyn Iterator<Item = (u64, &Vec<(u16, u64)>)>| {
            let mut shards = vec![Vec::new(); count.into()];
            for (time_us, heights) in dated {
                for &(shard, height) in heights.iter().filter(|h| h.0 < count) {
                    shards[usize::from(shard)].push((time_us, height));
                }
            }
            shards.into_par_iter()
        };
        let mut answers = case.records().map(|record| (record.done_us, &record.heights));
        let mut sent = case.fates().filter_map(|(_, f)| Some((f.sent_us, &f.decision?.heights)));
        Self {
            seen: by_shard(&mut answers).map(Seen::new).collect(),
            ahead: by_shard(&mut sent).map(Ahead::new).collect(),
            clock_error_us,
        }
    }

    /// The first position of a cooperative with these stays that can know of a transfer sent at `sent_us`.
    pub fn earliest(&self, stays: &[Stay], sent_us: u64) -> u64 {
        let sent_us = sent_us.saturating_sub(self.clock_error_us);
        first_within(stays, |shard| self.seen[shard].before(sent_us).saturating_add(1))
    }

    /// Its last position that can have been final at `time_us`.
    pub fn latest(&self, stays: &[Stay], time_us: u64) -> u64 {
        let time_us = time_us.saturating_add(self.clock_error_us);
        first_within(stays, |shard| self.ahead[shard].after(time_us).saturating_sub(1))
    }
}

/// The position in the first stay that its shard's height is not beyond.
fn first_within(stays: &[Stay], height_of: impl Fn(usize) -> u64) -> u64 {
    let heights = stays.iter().map(|stay| (stay, height_of(stay.shard.into())));
    let mut within = heights.filter(|(stay, height)| *height <= stay.last_height);
    within.next().map_or(u64::MAX, |(stay, height)| height.saturating_add(stay.offset))
}
