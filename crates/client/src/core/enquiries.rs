//! Asks home for a header when requests wait for another shard's allowance, and no header has come.
//!
//! A request that needs a shard which has stopped uses up the allowances of its other shards too. Only
//! home's grant says which of them is behind, and so frees the rest. Grants come with decisions, and a
//! client whose requests are all stuck or deferred gets none.

use std::time::Duration;

use tallyport_protocol::REPLICAS;

use super::Core;
use crate::clock::Moment;

/// Home takes a second to call a shard behind. Asking two liars first still fits in a request's patience.
const PERIOD: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Enquiries {
    /// While any request is deferred.
    due: Option<Moment>,
    rounds: usize,
}

impl Enquiries {
    pub fn next_due(&self) -> Option<Moment> {
        self.due
    }
}

impl Core {
    /// Once in a period, asks the next replica of each such home.
    pub(super) fn enquire(&mut self, now: Moment) {
        let mut period = PERIOD;
        if self.enquiries.due.take_if(|due| *due <= now).is_some() {
            self.enquiries.rounds += 1;
            for home in self.waits.allowances().homes_that_wait_for_others() {
                period = self.routes.eased(home, period);
                if self.routes.tip_seen(home).is_none_or(|seen| seen + period / 2 <= now) {
                    let replica = home.replica((self.enquiries.rounds % REPLICAS) as u8);
                    // Only the answer's header matters, and that is accepted like any other.
                    drop(self.status(now, replica));
                }
            }
        }
        let due = self.enquiries.due.unwrap_or(now + period);
        self.enquiries.due =
            (self.waits.allowances().has_deferred() && !self.stopped).then_some(due);
    }
}
