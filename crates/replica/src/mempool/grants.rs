//! Grants: each client that is sending is told its equal share of what the shard can start in 0.6 s.

use std::{collections::BTreeMap, time::Duration};

use tallyport_net::ClientId;

/// A client is told its grant at most this often, and counts as sending for this long.
const SPACING: Duration = Duration::from_millis(200);
const ACTIVE_FOR: Duration = Duration::from_secs(2);

/// When each client was last told.
#[derive(Default)]
pub(crate) struct Grants(BTreeMap<ClientId, Duration>);

impl Grants {
    pub fn grant(&mut self, client: ClientId, budget: u32, now: Duration) -> Option<u32> {
        if self.0.get(&client).is_some_and(|&told| now < told + SPACING) {
            return None;
        }
        self.0.retain(|_, &mut told| now < told + ACTIVE_FOR);
        self.0.insert(client, now);
        Some(budget / self.0.len() as u32)
    }
}
