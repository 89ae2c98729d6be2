//! How late this replica gets round to what is due.
//!
//! A replica that waits for a core, or is deep in long jobs, cannot tell a failed leader from one that
//! is as slow as itself. Its own lateness shows that before any view is lost, and no peer can claim it.
//! SWIM's Lifeguard uses the same evidence, and calls it local health.

use std::{mem, time::Duration};

use super::typical::Typical;

/// A lag fades to a half in this much time in which the replica is not held up.
const HALF_LIFE: Duration = Duration::from_secs(1);

/// A lag above the first has the second as its half-life. A replica that has little of a core is held up
/// only when it has much to do, which may be once in a rotation of leaders.
const GRAVE: (Duration, Duration) = (Duration::from_millis(75), Duration::from_secs(4));

/// The longest recent delay, fading.
#[derive(Debug, Default)]
pub(crate) struct Lag {
    value: Duration,
    /// When the loop last ran, and when it was to run again at the latest.
    ran: Duration,
    due: Option<Duration>,
    /// The longest delay in the present view, and in each leader's latest.
    in_view: Duration,
    by_leader: Typical,
}

impl Lag {
    pub fn value(&self) -> Duration {
        self.value
    }

    /// As much of it as the latest views of five leaders have all had. Liars' plans can reach so many while the next leaders are out (T3).
    pub fn steady(&self) -> Duration {
        if self.by_leader.is_full() { self.by_leader.value.min(self.value) } else { Duration::ZERO }
    }

    /// Notes that a view of this leader has ended.
    pub fn view_ended(&mut self, leader: u8) {
        self.by_leader.add(leader, mem::take(&mut self.in_view), self.value);
    }

    /// Notes when the loop must run again.
    pub fn expect(&mut self, due: Duration) {
        self.due = Some(due.max(self.ran));
    }

    /// Notes that the loop runs. A delay counts for at most twice the lag plus `step`, so that one
    /// pause of the process leaves no long wait.
    pub fn ran(&mut self, now: Duration, step: Duration) {
        let delay = self.due.take().map_or(Duration::ZERO, |due| now.saturating_sub(due));
        self.in_view = self.in_view.max(delay);
        let calm = now.saturating_sub(self.ran + delay);
        let half_life = if self.value > GRAVE.0 { GRAVE.1 } else { HALF_LIFE };
        let faded = self.value.mul_f64((-calm.div_duration_f64(half_life)).exp2());
        (self.value, self.ran) = (delay.clamp(faded, faded * 2 + step), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The lag after a loop has slept for each first time, and woken late by each second.
    fn lag_ms(turns_ms: &[(u32, u32)]) -> u128 {
        let (mut lag, mut now) = (Lag::default(), Duration::ZERO);
        for &(sleep_ms, late_ms) in turns_ms {
            lag.expect(now + MS * sleep_ms);
            now += MS * (sleep_ms + late_ms);
            lag.ran(now, MS * 50);
        }
        lag.value().as_millis()
    }

    #[test]
    fn it_is_the_longest_delay_and_halves_in_each_second_without_one() {
        assert_eq!(lag_ms(&[(500, 0), (0, 40), (0, 10)]), 40);
        assert_eq!(lag_ms(&[(0, 40), (2_000, 0)]), 10);
    }

    #[test]
    fn a_grave_lag_takes_four_seconds_to_halve() {
        assert_eq!(lag_ms(&[(0, 50), (0, 150), (0, 320), (4_000, 0)]), 160);
    }

    #[test]
    fn one_long_pause_counts_for_little_and_several_for_more() {
        assert_eq!([1, 2, 3].map(|pauses| lag_ms(&vec![(0, 9_000); pauses])), [50, 150, 350]);
    }
}
