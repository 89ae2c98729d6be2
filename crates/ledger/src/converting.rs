//! What a change of format does to the state. It comes first in the new term's first block.
//!
//! The last block's header commits to the old state, and its child's to the new. So a replay, a
//! snapshot and a rebuild need nothing of their own to cross the boundary.

use std::io;

use borsh::BorshSerialize;
use tallyport_protocol::{Header, format, trial};

use crate::{books::Books, stream::Stream};

impl Books {
    /// Converts the state after `last` to the format that follows its own.
    pub fn convert(&mut self, last: &Header, to: u32) {
        format::check(to).expect("no replica begins a term of a format that it does not know");
        self.streams.iter_mut().for_each(Stream::restart_chain);
        self.trial = TrialState((to == trial::FORMAT).then_some(last.height));
    }
}

/// All that the [trial] format adds: the height after which it began. That is certified, and ends each snapshot.
/// In any other format it takes no bytes.
#[derive(Clone, Copy, Default)]
pub(crate) struct TrialState(Option<u64>);

impl TrialState {
    /// Takes it off the end of a block's snapshot.
    pub fn split_off<'a>(header: &Header, snapshot: &'a [u8]) -> Option<(&'a [u8], Self)> {
        if !trial::is_known() || header.format() != trial::FORMAT {
            return Some((snapshot, Self(None)));
        }
        snapshot.split_last_chunk().map(|(rest, &it)| (rest, Self(Some(u64::from_le_bytes(it)))))
    }
}

impl BorshSerialize for TrialState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.iter().try_for_each(|height| height.serialize(writer))
    }
}
