//! On a slow disk, two votes share one sync.
//!
//! A view usually has three syncs in a row: the vote to finalize the parent, the leader's vote for its block, and the
//! followers' votes. With syncs of 200 ms, four such blocks and the liars' turns between them outlast the promised 10 s.
//! So a replica whose own disk is slow does three things, after which a view has one.
//!
//! | As | It |
//! |---|---|
//! | Any voter | *Holds* the sync of its vote to finalize for a quarter of a sync, or until it casts another vote |
//! | The leader | Sends its block before its own vote for that is saved |
//! | A follower | Votes for the leader's block without waiting for that vote |
//!
//! The [rules](super::rules) ask for no vote of the leader's, and no vote leaves before it is saved.

use std::{mem, time::Duration};

use tallyport_store::Syncs;

/// With quicker syncs the promise has time to spare.
const SLOW_SYNC: Duration = Duration::from_millis(50);

/// How long the log's syncs have lately taken.
#[derive(Default)]
pub(super) struct Pairing {
    seen: Syncs,
    /// The latest first.
    recent: [Duration; 4],
}

impl Pairing {
    /// Takes the log's totals, at the start and when a vote has been saved. The first figure needs no second.
    pub fn saved(&mut self, syncs: Syncs) {
        if syncs.count > self.seen.count {
            let Syncs { count, time } = mem::replace(&mut self.seen, syncs);
            let mean = syncs.time.saturating_sub(time).div_f64((syncs.count - count) as f64);
            self.recent.rotate_right(1);
            self.recent[..if count == 0 { 2 } else { 1 }].fill(mean);
        }
    }

    /// For how long a sync is held, if the disk is slow or has yet to show its speed. One slow sync does not make it slow.
    pub fn hold(&self) -> Option<Duration> {
        let mut sorted = self.recent;
        sorted.sort_unstable();
        let [.., second_slowest, _] = sorted;
        (second_slowest >= SLOW_SYNC || self.seen.count == 0).then_some(second_slowest / 4)
    }
}
