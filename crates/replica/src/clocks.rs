//! What time it is, when this machine's clock may be wrong.
//!
//! Block time never goes back, so after a leader whose clock is ahead it would stand still, and
//! nobody could tell from a header who leads next. So each leader tells its peers what its clock
//! shows, and a replica whose own is far from the median of the seven goes by that median. With at
//! most f liars, it lies between two correct replicas' readings.
//!
//! Only uncorrected readings are told. Each is late by its way here, and corrected ones would drag
//! one another back for ever.

use std::time::Duration;

use tallyport_protocol::REPLICAS;

use crate::node::Node;

/// Each peer's latest reading, and when it came.
#[derive(Default)]
pub(crate) struct Clocks([Option<(u64, Duration)>; REPLICAS]);

impl Clocks {
    pub fn heard(&mut self, peer: u8, unix_ms: u64, now: Duration) {
        self.0[usize::from(peer)] = Some((unix_ms, now));
    }

    /// A peer that has not been heard counts as agreeing with us.
    fn median_ms(&self, own_ms: u64, now: Duration) -> u64 {
        let run_on = |(unix_ms, heard): (u64, Duration)| {
            unix_ms.saturating_add(now.saturating_sub(heard).as_millis() as u64)
        };
        let mut readings = self.0.map(|reading| reading.map_or(own_ms, run_on));
        *readings.select_nth_unstable(REPLICAS / 2).1
    }
}

impl Node {
    /// The time by which we date blocks and judge their age. Whether one is
    /// [from the future](Self::is_future) is for our own clock alone to say.
    pub(crate) fn date_ms(&self) -> u64 {
        let own_ms = self.clock.unix_ms();
        let median_ms = self.clocks.median_ms(own_ms, self.clock.elapsed());
        // A heartbeat is longer than a reading's way here.
        let is_wrong = own_ms.abs_diff(median_ms) > u64::from(self.network.timing().heartbeat_ms);
        if is_wrong { median_ms } else { own_ms }
    }
}
