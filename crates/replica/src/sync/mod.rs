//! Catching up with the shard, and helping others to.
//!
//! Nothing that a peer sends is believed: a block must hash to a digest that a quorum signed or to
//! an ancestor of one, a snapshot and a piece of history to a certified header. A lying peer can
//! only waste its turn, and every question goes to the next peer.
//!
//! The [`Synchronizer`] returns what is to be sent, or a future that sends what it has read from the log.
//!
//! | File | Is about |
//! |---|---|
//! | `blocks` | Blocks that were missed |
//! | `download`, `exports` | Snapshots, to fetch and to serve |
//! | `backfill` | Gaps in the history |
//! | `rejoin`, `witnesses`, `leads` | When a replica that has started may vote |
//! | `shown` | The final blocks that witnesses know of |

mod backfill;
mod blocks;
mod download;
mod exports;
mod leads;
mod rejoin;
mod shown;
mod witnesses;

use std::time::Duration;

use rand::Rng;
use tallyport_net::Peer;
use tallyport_protocol::{REPLICAS, ReplicaId, wire::ChunkRequest};

use self::{
    backfill::Backfill, blocks::Fetcher, download::Downloads, exports::Exports, rejoin::Rejoin,
    shown::Shown,
};

pub(crate) use self::{
    backfill::{ask_for_history, next_want},
    blocks::{FinalBlock, are_forgeable, blocks_for},
    download::Sequel,
    exports::Exported,
    shown::{Showing, ask_for_amendments, is_current},
    witnesses::Witnesses,
};
use crate::{chain::Chain, host::Host};

pub(crate) struct Synchronizer {
    /// `None` once this replica votes.
    rejoin: Option<Rejoin>,
    /// The wait that it has ended without its nonce, until every witness has been heard and satisfied.
    heeding: Option<Rejoin>,
    /// The same, once all its witnesses have answered. It may yet learn of a shard that its log did not know.
    heeded: Option<Rejoin>,
    fetcher: Fetcher,
    downloads: Downloads,
    exports: Exports,
    backfill: Backfill,
    shown: Shown,
}

impl Synchronizer {
    /// `logged_view` is the latest view that the log knows of.
    pub fn new(logged_view: u64, host: &Host, rng: &mut impl Rng) -> Self {
        let (fetcher, downloads, exports, backfill, shown) = Default::default();
        Self {
            rejoin: Some(Rejoin::new(logged_view, host, rng)),
            heeding: None,
            heeded: None,
            fetcher,
            downloads,
            exports,
            backfill,
            shown,
        }
    }

    /// Part of a snapshot, for a peer or an auditor.
    pub fn export(
        &mut self,
        host: &Host,
        asker: Peer,
        request: ChunkRequest,
        chain: &Chain,
    ) -> Exported {
        self.exports.answer(host, asker, request, chain)
    }

    /// Lets go of the snapshots that nobody asks for any more.
    pub fn expire_exports(&mut self, now: Duration) {
        self.exports.expire(now);
    }
}

/// The index of the peer that follows `peer`, going round everyone but `me`.
fn next_peer(peer: u8, me: ReplicaId) -> u8 {
    let after = |index: u8| (index + 1) % REPLICAS as u8;
    if after(peer) == me.index { after(me.index) } else { after(peer) }
}
