//! What shards say to each other in order to move a cooperative at a moment when no transfer names it.
//!
//! The ledger's `moving/pause.rs` has the rules.

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{Amendment, CooperativeId, Network, ShardId};

/// One try at a move. A later one is greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct Try {
    /// The epoch that the move would end.
    pub epoch: u32,
    /// The move's [round](Amendment::round).
    pub round: u32,
    /// How many tries of that round have failed before it.
    pub failures: u32,
}

/// One step of a pause.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub enum Pausing {
    /// The source asks every shard to start nothing that names these cooperatives.
    Pause {
        /// Names this pause.
        attempt: Try,
        /// Those that are to move.
        cooperatives: Vec<CooperativeId>,
        /// The latest booked date that the source will hand over.
        booked_ms: u64,
    },
    /// A shard tells every other that it will send no more about them.
    Flushed(Try),
    /// It tells the source that it has had that word from all others.
    Quiet(Try),
    /// It tells the source that it will not say that in this try.
    Declined(Try),
    /// The source ends the pause without a move.
    Go(Try),
    /// The destination tells every shard that it serves this cooperative.
    Arrived(CooperativeId),
}

impl Pausing {
    pub(crate) fn weight(&self) -> u32 {
        match self {
            Self::Pause { cooperatives, .. } => 1 + cooperatives.len() as u32 / 16,
            _ => 1,
        }
    }
}

impl Network {
    /// The only shard that may be the first to execute this next amendment, if it moves cooperatives and has no flaw.
    ///
    /// Once such an amendment has all its signatures, any one shard's fence of its round proves that no shard will execute it.
    pub fn source_of(&self, amendment: &Amendment) -> Option<ShardId> {
        let source = self.shard_of(amendment.moved().next()?)?;
        self.changed(&amendment.changes).is_ok().then_some(source)
    }
}
