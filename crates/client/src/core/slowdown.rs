//! A shard's *slowdown*: by how much its busy blocks are further apart than the manifest says.
//!
//! A shard that is short of CPU makes fewer blocks. By the manifest all its decisions would then be late, and
//! asking again for them would take the CPU that it has saved. The slowdown is [typical](Typical) of the leaders, so liars cannot add to it.

use std::time::Duration;

use tallyport_protocol::{Header, REPLICAS, Timing, leaders, typical::Typical};

/// Blocks with fewer decisions may be rare only for want of work.
const BUSY_DECISIONS: u64 = 8;

/// No shard slows down further of its own accord.
const MOST_SLOWDOWN: Duration = Duration::from_millis(400);

pub struct Slowdown(Typical);

impl Default for Slowdown {
    fn default() -> Self {
        let mut slowdown = Typical::default();
        (0..REPLICAS as u8).for_each(|leader| slowdown.add(leader, Duration::ZERO, Duration::ZERO));
        Self(slowdown)
    }
}

impl Slowdown {
    /// Takes a verified header that is higher than the `earlier` one.
    pub fn saw(&mut self, earlier: &Header, header: &Header, timing: &Timing) {
        // After a failed view, the beat is an earlier leader's.
        if header.view != header.parent_view + 1 {
            return;
        }
        let blocks = header.height - earlier.height;
        let is_busy = header.decided.saturating_sub(earlier.decided) / blocks >= BUSY_DECISIONS;
        let excess_ms = u32::from(header.beat_ms).saturating_sub(timing.block_interval_ms);
        let slowdown = Duration::from_millis(if is_busy { excess_ms.into() } else { 0 });
        self.0.add(
            leaders::leader(header.shard, header.view),
            slowdown.min(MOST_SLOWDOWN),
            MOST_SLOWDOWN,
        );
    }

    pub fn get(&self) -> Duration {
        self.0.value.max(self.0.latest())
    }
}
