//! The state that format 4 adds.
//!
//! Before format 4 it takes no bytes and is not hashed, so it must keep its default there. The switch converts nothing: a
//! shard goes on from that default. From then on the state is [certified](Books::roots), and ends each snapshot.
//!
//! | Rule of format 4 | Where |
//! |---|---|
//! | A payment is booked neither before its shard or its cooperative began, nor in a final period | `beginnings.rs` |
//! | Only undecided transfers make a refusal transient, for funds and caps alike | `commit/declines.rs` |
//! | A jump of the date takes no time from a reservation | `stopwatches.rs` |
//! | Notices that are put off keep no reservation's money held | `commit/reservations.rs` |
//! | A move begins only once the transfers that the last one, or an outage, held back have had time to start | `moving/pause.rs` |
//! | A copy goes no faster than it is acknowledged without delay | `moving/pace.rs` |

use std::collections::BTreeMap;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::ShardId;

use crate::{
    beginnings::Beginnings, books::Books, format_3::InFormat, moving::Pace,
    stopwatches::Stopwatches,
};

/// What format 4 adds to a shard's books.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Format4 {
    pub beginnings: Beginnings,
    pub stopwatches: Stopwatches,
    /// The elapsed time before which the shard takes no part in a move, since another move or an outage has just ended.
    pub rested_ms: u64,
    /// By destination.
    pub paces: BTreeMap<ShardId, Pace>,
}

impl Books {
    /// That state, as a snapshot has it and as a block hashes it.
    pub fn additions_of_format_4(&self) -> InFormat<&Format4> {
        InFormat(self.format_4.as_ref())
    }
}
