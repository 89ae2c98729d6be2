//! How much of a replica's time each cooperative's questions may have.
//!
//! A read or a lookup costs its asker a few bytes, and the replica a proof. One beyond its quota is
//! refused or dropped, and the client asks another replica.

use std::{collections::BTreeMap, time::Duration};

use tallyport_net::Rights;
use tallyport_protocol::CooperativeId;

/// What one account or id uses up: 4,000 a second, at each replica.
const COST: Duration = Duration::from_micros(250);

/// How much can be saved up: enough to ask about a client's whole window.
const BURST: Duration = Duration::from_secs(4);

/// Until when each cooperative's quota is spent.
#[derive(Default)]
pub(crate) struct Quotas(BTreeMap<CooperativeId, Duration>);

impl Quotas {
    /// Whether to answer a question about this cooperative's business. The auditor has no quota.
    pub fn allow(&mut self, asker: &Rights, about: CooperativeId, now: Duration) -> bool {
        if !asker.cooperatives.contains(&about) {
            return asker.auditor;
        }
        let spent_until = self.0.entry(about).or_default();
        let is_left = *spent_until < now + BURST;
        if is_left {
            *spent_until = now.max(*spent_until) + COST;
        }
        is_left
    }
}
