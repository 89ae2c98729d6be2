//! What every part of a replica may use.
//!
//! | File | Is about |
//! |---|---|
//! | `parts` | The signer, the marker's store, the limits and the errors |
//! | `chores` | Work that goes on beside the loop |
//! | `timeline` | A log of each block's steps |

pub(crate) mod chores;
pub(crate) mod parts;
pub(crate) mod timeline;

use std::sync::Arc;

use tallyport_net::{Clock, Setbacks};
use tallyport_protocol::{Certificate, LiveNetwork, PublicKey, ReplicaId, TagKeys, term};

use self::parts::Limits;

/// What any part of a replica may read. Nothing can be sent or saved with it.
pub(crate) struct Host {
    /// As far as it is known, which may be further than the shard has executed.
    pub network: LiveNetwork,
    /// The seat that this replica has, waits for, or had.
    pub me: ReplicaId,
    pub key: PublicKey,
    pub limits: Limits,
    pub clock: Arc<dyn Clock>,
    pub tag_keys: TagKeys,
    pub setbacks: Setbacks,
    pub aside: chores::Aside,
}

impl Host {
    /// Whether this replica's key is the one that counts for its seat in a view.
    pub fn is_seated_in(&self, view: u64) -> bool {
        let then = self.network.at(term::epoch_of_view(view));
        then.is_ok_and(|it| it.replica(self.me).is_some_and(|holder| holder.key == self.key))
    }

    /// Whether a certificate of this shard's view is [forgeable](Certificate::is_forgeable).
    pub fn is_forgeable(&self, view: u64, certificate: &Certificate) -> bool {
        certificate.is_forgeable(&self.network, self.me.shard, term::epoch_of_view(view))
    }
}
