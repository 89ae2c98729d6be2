//! The cooperatives behind one port. Their callers take them for one gateway, so none reads what is older than another has shown.

use std::sync::Arc;

use parking_lot::RwLock;
use tallyport_client::Client;
use tallyport_protocol::CooperativeId;

/// The client of each pool. Clones share it.
#[derive(Clone, Default)]
pub struct Neighbours(Arc<RwLock<Vec<Client>>>);

impl Neighbours {
    pub(crate) fn add(&self, client: Client) {
        self.0.write().push(client);
    }

    /// The highest of a cooperative's heights that any of them has seen.
    pub(crate) fn height_of(&self, cooperative: CooperativeId) -> u64 {
        self.0.read().iter().map(|client| client.height_of(cooperative)).max().unwrap_or(0)
    }
}
