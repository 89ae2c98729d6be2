//! Which keys may have paid, as far as can be told without asking the network.
//!
//! A gateway that is short of CPU cannot look up every key that it refuses. But it follows its cooperative's
//! entries anyway, and they have the id of every transfer that has paid, through any gateway. So it looks up only
//! those ids, and any that are older than its knowledge. No answer rests on this.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tallyport_protocol::RequestId;

/// How many of the latest ids are kept. They take about 2 MB.
const KEPT_IDS: usize = 65_536;

/// The ids in the entries that the gateway has followed.
#[derive(Default)]
pub struct PaidKeys(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// Ids sort by their time.
    latest: BTreeSet<RequestId>,
    /// An id that is dated before this may be in entries that were not followed.
    since_ms: u64,
}

impl PaidKeys {
    /// Notes that entries have been passed over, whose ids are all dated before `since_ms`.
    pub fn begin_at(&self, since_ms: u64) {
        self.0.lock().since_ms = since_ms;
    }

    /// Notes that these have paid.
    pub fn note(&self, ids: impl Iterator<Item = RequestId>) {
        let latest = &mut self.0.lock().latest;
        for id in ids {
            if latest.insert(id) && latest.len() > KEPT_IDS {
                latest.pop_first();
            }
        }
    }

    /// Whether an id is among them.
    pub fn has(&self, id: RequestId) -> bool {
        self.0.lock().latest.contains(&id)
    }

    /// Whether an id is among them, or is too old for its absence to mean anything.
    pub fn may_have(&self, id: RequestId) -> bool {
        let Known { latest, since_ms } = &*self.0.lock();
        let may_be_dropped = latest.len() == KEPT_IDS && latest.first() > Some(&id);
        id.time_ms() < *since_ms || may_be_dropped || latest.contains(&id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_that_was_dropped_or_passed_over_may_have_paid() {
        let (paid, id) =
            (PaidKeys::default(), |ms: usize| RequestId(((ms as u128) << 80).to_be_bytes()));
        paid.begin_at(5);
        paid.note([10].map(id).into_iter());
        assert_eq!([4, 5, 10, 11].map(|ms| paid.may_have(id(ms))), [true, false, true, false]);
        paid.note((0..KEPT_IDS).map(|number| id(20 + 2 * number)));
        assert_eq!([10, 20, 21].map(|ms| paid.may_have(id(ms))), [true, true, false]);
    }
}
