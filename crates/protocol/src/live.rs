//! The network as far as one program has followed it.

use std::{
    ops::Deref,
    sync::{Arc, Mutex},
};

use crate::Network;

/// A handle that dereferences to the latest [`Network`] that any of its clones has been given.
///
/// It is for whoever routes, admits or checks proofs. A ledger must go by what it has executed, and
/// so holds a plain [`Network`].
#[derive(Clone, Debug)]
pub struct LiveNetwork(Arc<Adopted>);

#[derive(Debug)]
struct Adopted {
    /// Oldest first. None is ever dropped, so a reader needs no lock.
    networks: boxcar::Vec<Arc<Network>>,
    writer: Mutex<()>,
}

impl LiveNetwork {
    /// The network as it is now.
    pub fn latest(&self) -> &Arc<Network> {
        &self.0.networks[self.0.networks.count() - 1]
    }

    /// Moves on to `network`, if that continues the latest. Returns whether it did.
    pub fn adopt(&self, network: &Arc<Network>) -> bool {
        let _alone = self.0.writer.lock().expect("no holder panics");
        let is_later = network.epoch() > self.epoch() && network.continues(self);
        if is_later {
            self.0.networks.push(network.clone());
        }
        is_later
    }
}

impl From<Arc<Network>> for LiveNetwork {
    fn from(network: Arc<Network>) -> Self {
        Self(Arc::new(Adopted { networks: boxcar::vec![network], writer: Mutex::new(()) }))
    }
}

impl Deref for LiveNetwork {
    type Target = Network;

    fn deref(&self) -> &Network {
        self.latest()
    }
}
