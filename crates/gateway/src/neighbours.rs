//! The cooperatives behind one port. Their callers take them for one gateway, so none reads what is older than another has shown.

use std::sync::Arc;

use parking_lot::RwLock;
use tallyport_client::{Certificates, Client};
use tallyport_protocol::CooperativeId;

/// Clones share it.
#[derive(Clone, Default)]
pub struct Neighbours {
    /// That of each pool.
    clients: Arc<RwLock<Vec<Client>>>,
    /// What one pool has checked, the others need not.
    pub(crate) certificates: Certificates,
}

impl Neighbours {
    pub(crate) fn add(&self, client: Client) {
        self.clients.write().push(client);
    }

    /// The highest of a cooperative's heights that any of them has seen.
    pub(crate) fn height_of(&self, cooperative: CooperativeId) -> u64 {
        self.clients.read().iter().map(|client| client.height_of(cooperative)).max().unwrap_or(0)
    }
}
