//! Blocks on demand.
//!
//! After a block with [little work](super::Pace::is_busy) the next comes only when there is more, or when a heartbeat is due.
//! Its leader waits three quarters of an interval from the first of that work, so that more can share the block.
//! That is less than work may wait in a busy shard.
//!
//! Only the few replicas that were sent the work know of it, so the others would wait a heartbeat for a leader that has
//! failed. So a replica whose work has waited longer *prompts* everyone, and the block is due from then.
//! Each passes the prompt on to the leader, so that a liar cannot hurry them behind its back.
//! A liar that always prompts gets a block in every slot, and no more.

use std::time::Duration;

use super::Pacemaker;
use crate::chain::Sighting;

#[derive(Default)]
pub(super) struct Demand {
    /// The latest view in which this replica has had work, and when that should have its block.
    own: (u64, Duration),
    /// The latest view in which anyone has prompted, and when.
    prompted: (u64, Duration),
}

impl Demand {
    /// When our own work should have its block.
    pub fn own(&self, view: u64) -> Option<Duration> {
        (self.own.0 == view).then_some(self.own.1)
    }

    pub fn prompted(&self, view: u64) -> Option<Duration> {
        (self.prompted.0 == view).then_some(self.prompted.1)
    }
}

impl Pacemaker {
    /// Whether the block of this view waits for work, and none is known yet.
    pub fn awaits_work(&self, parent: &Sighting, view: u64) -> bool {
        !self.pace.is_busy(parent) && self.demand.own(view).or(self.demand.prompted(view)).is_none()
    }

    /// Notes that there is work here for a child of `parent`. A shard that has been idle does not wait for more.
    pub fn found_work(&mut self, parent: &Sighting, view: u64, now: Duration) {
        let wait = if parent.has_work { self.pace.interval() * 3 / 4 } else { Duration::ZERO };
        self.demand.own = (view, now + wait);
    }

    /// When we should prompt, unless the view's block has come by then.
    pub fn prompt_time(&self, parent: &Sighting, view: u64) -> Option<Duration> {
        let own = self.demand.own(view).filter(|_| self.demand.prompted(view).is_none())?;
        let due = own.max(parent.arrived + self.pace.interval_after(parent));
        Some(due + self.timer.waits.slack / 4 + self.pace.crossing() * 2 + self.pace.latency() / 2)
    }

    /// Notes a prompt, and returns whether it is the first in its view.
    pub fn prompted(&mut self, view: u64, now: Duration) -> bool {
        let is_first = self.demand.prompted.0 < view;
        if is_first {
            self.demand.prompted = (view, now);
        }
        is_first
    }
}
