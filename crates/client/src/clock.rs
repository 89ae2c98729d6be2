//! Time, as the client's logic sees it.

use std::time::Duration;

/// A reading of [`Clock::elapsed`](crate::Clock::elapsed).
pub(crate) type Moment = Duration;

/// Retries fall on multiples of this, so that they share packets and wake-ups.
const TICK: Duration = Duration::from_millis(20);

/// The first multiple of `step` that is no earlier than `moment`.
pub(crate) fn round_up(moment: Moment, step: Duration) -> Moment {
    Moment::from_nanos_u128(moment.as_nanos().next_multiple_of(step.as_nanos()))
}

pub(crate) fn on_tick(moment: Moment) -> Moment {
    round_up(moment, TICK)
}
