//! Authenticated, encrypted links between replicas and clients.
//!
//! A link carries whole frames, in order, and may lose any of them. Whoever needs a frame to
//! arrive sends it again. Replicas and clients see only [`Links`] and [`Events`], so the same code
//! runs over TCP and over a simulated network.

mod clock;
mod credentials;
mod events;
pub mod names;
mod setbacks;
pub mod tcp;
pub mod window;

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use tallyport_protocol::{CertifiedBooks, Contacts, CooperativeId, Network, ReplicaId, ShardId};

pub use clock::{Clock, CoreTimes, TokioClock, unix_ms};
pub use credentials::{Credentials, CredentialsError};
pub use events::{Event, Events};
pub use setbacks::{Setback, Setbacks};
pub use window::Window;

/// The largest frame between replicas of one shard, or from a replica to a client.
pub const MAX_FRAME_BYTES: usize = 16 << 20;

/// The largest frame between replicas of different shards.
pub const MAX_CROSS_SHARD_FRAME_BYTES: usize = 4 << 20;

/// The largest frame from a client to a replica.
pub const MAX_CLIENT_FRAME_BYTES: usize = 1 << 20;

/// A replica's number for one client connection. It is not used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// The other end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    /// A replica that has proved its key.
    Replica(ReplicaId),
    /// A client that has proved its [`Rights`].
    Client(ClientId),
}

/// Whom a client has proved that it acts for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rights {
    /// The cooperatives whose requests it may submit and whose accounts it may read.
    pub cooperatives: BTreeSet<CooperativeId>,
    /// Whether it may read everything.
    pub auditor: bool,
    /// Whether it is the settlement agent, which may read every cooperative's position.
    pub agent: bool,
}

impl Rights {
    /// Whether the client may see this cooperative's accounts and decisions.
    pub fn may_read(&self, cooperative: CooperativeId) -> bool {
        self.auditor || self.cooperatives.contains(&cooperative)
    }

    /// Whether it may see this cooperative's position and caps.
    pub fn may_read_position(&self, cooperative: CooperativeId) -> bool {
        self.agent || self.may_read(cooperative)
    }

    /// The shards of its cooperatives.
    pub fn homes(&self, network: &Network) -> BTreeSet<ShardId> {
        self.cooperatives.iter().filter_map(|&each| network.shard_of(each)).collect()
    }
}

/// The sending side of all links. No call waits.
pub trait Links: Send + Sync + 'static {
    /// Queues a frame, dialling a replica if need be. Drops it if the link's queue is full.
    fn send(&self, to: Peer, frame: Bytes);

    /// Writes what is queued now, for a caller that is about to be busy. Otherwise that is done once it waits.
    fn flush(&self) {}

    /// How much has come of a frame from this replica that is not whole yet.
    fn arriving(&self, _from: ReplicaId) -> usize {
        0
    }

    /// Opens a link ahead of need.
    fn connect(&self, to: ReplicaId);

    /// Closes a link and drops what is queued for it.
    fn disconnect(&self, peer: Peer);

    /// Says that a client has wasted this much of its time. One that wastes it faster than it passes
    /// is read more slowly, on all of its sponsor's links. Nothing is lost.
    fn slow(&self, _client: ClientId, _by: Duration) {}

    /// Says that for this long, or until the next call, only frames from the caller's own shard
    /// are worth waking it for. The others may be late, and are not lost.
    fn coalesce_wakeups(&self, _duration: Duration) {}

    /// Goes by these keys and addresses from now on, and closes each link whose other end has lost its name.
    fn follow(&self, _contacts: &Contacts) {}

    /// Shows anyone who asks for news this header, in which the caller's shard has given a round up.
    fn show_fence(&self, _proof: CertifiedBooks) {}

    /// The rights, all together, of the linked clients that do not speak this wire.
    fn older_clients(&self, _wire: u8) -> Rights {
        Rights::default()
    }

    /// Where the links note which replicas turn them away.
    fn rebuffs(&self) -> tcp::Rebuffs {
        tcp::Rebuffs::default()
    }

    /// Where the links count what they drop and defer.
    fn setbacks(&self) -> Setbacks {
        Setbacks::default()
    }
}
