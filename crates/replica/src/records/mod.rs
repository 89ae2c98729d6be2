//! The records of the write-ahead log. The chain and the engine append them, and [`storage`](crate::storage) replays them.

mod identity;

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{Block, Certificate, Digest, Header, decode_first, with_encoding};
use tallyport_store::{Log, Position};

pub(crate) use self::identity::{IDENTITY, Identity};
use crate::votes::{Entry, Finalization, Notarization, format_1};

/// What the log holds. Format 1's records differ only in their blocks and their journal, and an upgraded log begins with those.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub(crate) enum Record {
    /// A block that this replica may vote for, or that a quorum has.
    Block(Arc<Block>),
    /// An earlier block is final.
    Final { view: u64, block: Digest, certificate: Certificate },
    /// Part of the engine's journal, as format 1 wrote it.
    OldJournal(format_1::Files),
    /// The [landmark](crate::chain::Chain::landmark) of the snapshot that follows.
    Landmark(Arc<Block>, Certificate),
    /// The latest notarization. It comes before any vote to finalize its block, and can be read without the engine.
    Notarized(Notarization),
    /// Whose log this is. It is logged at each start and with each snapshot.
    Owner(Identity),
    /// An entry of the engine's journal.
    Journal(Entry),
    /// A term has ended at an earlier block, which has no certificate of its own here.
    Repeat(Finalization),
}

/// The first byte of a [`Record::Block`], and of a [`Record::Landmark`].
pub(crate) const BLOCK: u8 = 0;
const LANDMARK: u8 = 3;

impl Record {
    pub fn append_to(&self, log: &Log) -> Position {
        with_encoding(self, |bytes| log.append(bytes))
    }

    /// The header of the block in an encoded record of either format, without decoding its inputs.
    pub fn header(bytes: &[u8]) -> Option<Header> {
        let [BLOCK | LANDMARK, block @ ..] = bytes else { return None };
        decode_first(&mut &*block).ok()
    }
}
