//! Which keys may have been decided, as far as can be told without asking the network.
//!
//! A refusal must cost the replicas nothing, so a gateway cannot look up every key that it refuses. But it follows its cooperative's
//! entries anyway, and they have the id of every transfer that has paid, through any gateway. So it looks up only
//! those ids, those of its own aborts, and any that are older than its knowledge. No answer rests on this.

use std::{
    collections::{BTreeSet, HashSet},
    mem,
};

use parking_lot::Mutex;
use tallyport_client::UndatedKey;
use tallyport_protocol::RequestId;

/// How many of the latest ids are kept. They take about 2 MB.
const KEPT_IDS: usize = 65_536;

/// The ids in the entries that the gateway has followed.
pub struct PaidKeys(Mutex<Known>);

struct Known {
    /// Ids sort by their time.
    latest: BTreeSet<RequestId>,
    /// An id that is dated before this may be in entries that were not followed.
    since_ms: u64,
    /// The [brands](UndatedKey::brand_of) of keys that have no date, in two generations.
    brands: [HashSet<[u8; 5]>; 2],
}

impl Default for PaidKeys {
    fn default() -> Self {
        Self(
            Known { latest: BTreeSet::new(), since_ms: u64::MAX, brands: Default::default() }
                .into(),
        )
    }
}

impl PaidKeys {
    /// Notes that entries are followed from now on. The ids of all that were passed over are dated before `since_ms`.
    pub fn begin_at(&self, since_ms: u64) {
        self.0.lock().since_ms = since_ms;
    }

    /// Notes that these have been decided.
    pub fn note(&self, ids: impl Iterator<Item = RequestId>) {
        let Known { latest, brands: [older, newer], .. } = &mut *self.0.lock();
        for id in ids {
            if latest.insert(id) && latest.len() > KEPT_IDS {
                latest.pop_first();
            }
            newer.extend(UndatedKey::brand_of(id));
            if newer.len() == KEPT_IDS {
                *older = mem::take(newer);
            }
        }
    }

    /// Whether an id is among them.
    pub fn has(&self, id: RequestId) -> bool {
        self.0.lock().latest.contains(&id)
    }

    /// Whether this is an attempt of a key with no date, and another attempt of that key is among them.
    pub fn has_key_of(&self, id: RequestId) -> bool {
        UndatedKey::brand_of(id)
            .is_some_and(|brand| self.0.lock().brands.iter().any(|it| it.contains(&brand)))
    }

    /// Whether an id is among them, or is too old for its absence to mean anything.
    pub fn may_have(&self, id: RequestId) -> bool {
        let Known { latest, since_ms, .. } = &*self.0.lock();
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
