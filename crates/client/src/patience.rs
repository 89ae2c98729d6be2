//! Asking again, for a caller whose answers can be true and yet of no use.

use std::time::Duration;

use crate::Client;

/// The time between two tries.
const PAUSE: Duration = Duration::from_millis(250);

/// What is left of a client's deadline.
pub struct Patience<'a> {
    client: &'a Client,
    ends: Duration,
}

impl Client {
    /// A whole deadline, from now.
    pub fn patience(&self) -> Patience<'_> {
        Patience { client: self, ends: self.shared.clock.elapsed().saturating_add(self.deadline) }
    }
}

impl Patience<'_> {
    /// Waits for the next try, unless it is too late for one.
    pub async fn awaits_another_try(&self) -> bool {
        let clock = &self.client.shared.clock;
        let is_in_time = clock.elapsed() < self.ends;
        if is_in_time {
            clock.sleep_until(clock.elapsed() + PAUSE).await;
        }
        is_in_time
    }
}
