//! Whether the client's own thread is short of a core.
//!
//! A shard's [slowdown](super::slowdown) shows only after three slow blocks, and says nothing of a machine that has only gateways.
//! The thread's own wait for a core shows at once.

use std::time::Duration;

use tallyport_net::CoreTimes;

use crate::clock::Moment;

/// The thread is *starved* if it has waited for one such part of a period or more.
const PARTS: u32 = 3;
const PERIOD: Duration = Duration::from_millis(100);

/// A thread that saves CPU waits less, so it counts as starved for this long afterwards.
const LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Starvation {
    /// When the period began, and how long the thread had waited by then.
    began: Option<(Moment, Duration)>,
    until: Moment,
}

impl Starvation {
    /// Call it always on the same thread.
    pub fn look(&mut self, now: Moment, core_times: impl FnOnce() -> Option<CoreTimes>) {
        if self.began.is_none_or(|(at, _)| at + PERIOD <= now)
            && let Some(CoreTimes { waited, .. }) = core_times()
            && let Some((at, before)) = self.began.replace((now, waited))
            && waited.saturating_sub(before) >= (now - at) / PARTS
        {
            self.until = now + LASTS;
        }
    }

    pub fn is_starved(&self, now: Moment) -> bool {
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_is_starved_for_a_second_after_it_has_waited_for_a_third_of_its_time() {
        let (mut starvation, ms) = (Starvation::default(), Duration::from_millis);
        let looks = [(0, 500), (100, 530), (150, 560), (200, 570), (1_100, 600), (1_200, 600)];
        let starved = looks.map(|(at_ms, waited_ms)| {
            starvation.look(ms(at_ms), || Some(CoreTimes { ran: ms(0), waited: ms(waited_ms) }));
            starvation.is_starved(ms(at_ms))
        });
        assert_eq!(starved, [false, false, false, true, true, false]);
    }
}
