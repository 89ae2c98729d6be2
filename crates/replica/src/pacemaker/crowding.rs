//! How long this replica waits for a core.
//!
//! Its [lag](super::lag) shows that late and in part. A follower has little to do, so it is seldom held up just when
//! a timer is due, while a leader needs several turns on a core in a row. But the system counts all the time for
//! which a thread has waited. That, divided by the time for which it has run, is how many others it takes turns with.
//!
//! A replica that has far too many is *starved*. Its blocks then cost turns, and their weight matters much less.

use std::time::Duration;

use tallyport_net::CoreTimes;

/// How long a busy thread keeps a core that others want.
const TIME_SLICE: Duration = Duration::from_millis(4);

/// A shorter wait for each turn is no starvation. This one leaves a twentieth of a core.
const STARVING: Duration = Duration::from_millis(75);

/// A thread that runs only for moments gets a core sooner than it would seem. So up to this wait, its loop must be as late too.
const BEYOND_DOUBT: Duration = Duration::from_millis(200);

/// No wait for a leader grows beyond what this one calls for.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// Running and waiting count for half after the first time, and the wait that they show after the second.
const HALF_LIVES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];

/// A thread counts as having run this much longer, so that one slow wake-up of an idle one shows nothing.
const PRESUMED_RUN: Duration = Duration::from_millis(1);

#[derive(Debug, Default)]
pub(crate) struct Crowding {
    /// The last reading, and when it was taken.
    last: Option<(CoreTimes, Duration)>,
    /// What has been added to the readings, fading.
    recent: CoreTimes,
    wait: Duration,
}

impl Crowding {
    /// The longest recent wait for a turn, fading. It is zero unless the replica is starved, given its loop's `lag`.
    pub fn wait(&self, lag: Duration) -> Duration {
        if self.wait.min(lag) > STARVING || self.wait > BEYOND_DOUBT {
            self.wait
        } else {
            Duration::ZERO
        }
    }

    pub fn read(&mut self, times: CoreTimes, now: Duration) {
        let Some((before, then)) = self.last.replace((times, now)) else { return };
        let [kept, wait_kept] = HALF_LIVES.map(|it| (-(now - then).div_duration_f64(it)).exp2());
        let CoreTimes { ran, waited } = &mut self.recent;
        *ran = ran.mul_f64(kept) + times.ran.saturating_sub(before.ran);
        *waited = waited.mul_f64(kept) + times.waited.saturating_sub(before.waited);
        let wait = TIME_SLICE.mul_f64(waited.div_duration_f64(*ran + PRESUMED_RUN));
        self.wait = wait.clamp(self.wait.mul_f64(wait_kept), LONGEST_WAIT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The wait after a thread has run, waited and slept for these times between its readings.
    fn wait_ms(lag_ms: u32, spells_ms: &[[u32; 3]]) -> u128 {
        let (mut crowding, mut times, mut now) = <(Crowding, CoreTimes, Duration)>::default();
        for [ran, waited, slept] in [[0; 3]].iter().chain(spells_ms).map(|it| it.map(|ms| MS * ms))
        {
            times = CoreTimes { ran: times.ran + ran, waited: times.waited + waited };
            now += ran + waited + slept;
            crowding.read(times, now);
        }
        crowding.wait(MS * lag_ms).as_millis()
    }

    #[test]
    fn a_busy_machine_or_a_slow_wake_up_is_no_starvation() {
        assert_eq!(wait_ms(100, &[[10, 90, 0]; 50]), 0);
        assert_eq!(wait_ms(100, &[[0, 0, 300], [0, 15, 300]]), 0);
    }

    #[test]
    fn a_thirtieth_of_a_core_is_starvation_only_if_the_loop_is_late() {
        assert_eq!([40, 100].map(|lag_ms| wait_ms(lag_ms, &[[3, 87, 0]; 50]) > 0), [false, true]);
    }

    #[test]
    fn a_fall_to_a_hundredth_of_a_core_shows_within_half_a_second_and_ends_within_six() {
        let spells = [vec![[30, 10, 60]; 50], vec![[1, 99, 0]; 5]].concat();
        assert!(wait_ms(100, &spells) > 0);
        assert_eq!(
            wait_ms(100, &[spells, vec![[0, 9_000, 0]], vec![[30, 10, 60]; 60]].concat()),
            0
        );
    }
}
