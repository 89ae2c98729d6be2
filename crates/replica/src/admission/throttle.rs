//! Taking less new work while history piles up on the disk, waiting for the archive.
//!
//! Nothing changes until half of the room for it is used. From there a leader's room for requests
//! halves sixteen times, to nothing. The cooperatives' queues take turns, so the heaviest feels it
//! first. When all of the room is used the leader takes nothing from other shards either, and they
//! abort what they would have sent.

use tallyport_archive::history::Health;

/// How often the room for requests is halved, between half full and full.
const HALVINGS: u64 = 16;

/// How much of its usual work a leader may propose.
pub(crate) struct Throttle {
    halvings: u64,
}

impl Throttle {
    pub fn new(Health { unarchived_bytes, room_bytes, .. }: Health) -> Self {
        let (half_bytes, step_bytes) = (room_bytes / 2, (room_bytes / 2 / HALVINGS).max(1));
        Self { halvings: unarchived_bytes.saturating_sub(half_bytes) / step_bytes }
    }

    /// What is left of a weight of requests.
    pub fn of(&self, weight: u32) -> u32 {
        weight >> self.halvings.min(HALVINGS)
    }

    pub fn is_shut(&self) -> bool {
        self.halvings >= HALVINGS
    }
}
