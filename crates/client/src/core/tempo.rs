//! By how much a busy shard's blocks are further apart than the manifest says.

use std::time::Duration;

use tallyport_protocol::{Header, REPLICAS, Timing, leaders, typical::Typical};

const BUSY_DECISIONS: u64 = 8;
const MOST_DRAG: Duration = Duration::from_millis(400);

pub struct Tempo(Typical);

impl Default for Tempo {
    fn default() -> Self {
        let mut drag = Typical::default();
        (0..REPLICAS as u8).for_each(|leader| drag.add(leader, Duration::ZERO, Duration::ZERO));
        Self(drag)
    }
}

impl Tempo {
    pub fn saw(&mut self, earlier: &Header, header: &Header, timing: &Timing) {
        if header.view != header.parent_view + 1 {
            return;
        }
        let blocks = header.height - earlier.height;
        let is_busy = header.decided.saturating_sub(earlier.decided) / blocks >= BUSY_DECISIONS;
        let excess_ms = u32::from(header.beat_ms).saturating_sub(timing.block_interval_ms);
        let drag = Duration::from_millis(if is_busy { excess_ms.into() } else { 0 });
        self.0.add(leaders::leader(header.shard, header.view), drag.min(MOST_DRAG), MOST_DRAG);
    }

    pub fn drag(&self) -> Duration {
        self.0.value.max(self.0.latest())
    }
}

/// What the lateness of the client's own timers calls for.
#[derive(Default)]
pub struct Lateness {
    latest: [Duration; 3],
    peak: Duration,
    at: Duration,
}

impl Lateness {
    pub fn woke(&mut self, now: Duration, late: Duration) {
        self.latest.rotate_left(1);
        self.latest[2] = late;
        let least = self.latest.into_iter().min().unwrap_or_default();
        let drag = least.saturating_sub(Duration::from_millis(3)) * tallyport_protocol::knob!("TP_O", 0);
        (self.peak, self.at) = (drag.min(MOST_DRAG / 2).max(self.drag(now)), now);
    }

    pub fn drag(&self, now: Duration) -> Duration {
        self.peak.saturating_sub((now - self.at) / 10)
    }
}
