//! Catching up with the shard, and helping others to.
//!
//! Nothing that a peer sends is believed: a block must hash to a digest that a quorum signed or to
//! an ancestor of one, a snapshot and a piece of history to a certified header. A lying peer can
//! only waste its turn, and every question goes to the next peer.

mod blocks;
mod download;
mod exports;
mod refill;
mod rejoin;

use tallyport_protocol::{REPLICAS, ReplicaId};

pub(crate) use self::{
    blocks::Fetcher, download::Downloads, exports::Exports, refill::Refill, rejoin::Rejoin,
};

/// The index of the peer that follows `peer`, going round everyone but `me`.
fn next_peer(peer: u8, me: ReplicaId) -> u8 {
    let after = |index: u8| (index + 1) % REPLICAS as u8;
    if after(peer) == me.index { after(me.index) } else { after(peer) }
}
