//! How far the blocks that a replica has take its shard's streams, whether or not it knows them to be final.

use std::{collections::BTreeMap, iter::successors};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_ledger::Draft;
use tallyport_protocol::{Block, Digest, ShardId, StreamHead, Verified};

use super::{Chain, WORKING_DEPTH};

/// The most blocks beyond the tip that a start executes, to find how far they reach.
const MAX_EXECUTED: usize = 2 * WORKING_DEPTH as usize;

/// How far one shard has got with another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Reach {
    /// Batches sent to it.
    pub sent: u64,
    /// Batches taken from it.
    pub received: u64,
}

impl Reach {
    pub(crate) fn covers(self, other: Self) -> bool {
        self.sent >= other.sent && self.received >= other.received
    }
}

fn raise(reach: &mut [Reach], heads: impl Iterator<Item = StreamHead>) {
    for (reach, StreamHead { sent, received, .. }) in reach.iter_mut().zip(heads) {
        *reach = Reach { sent: reach.sent.max(sent), received: reach.received.max(received) };
    }
}

impl Chain {
    /// How far another shard has got with this one at least, by our final state.
    pub fn seen_of(&self, shard: ShardId) -> Reach {
        let settled = self.ledger.settled();
        Reach { sent: settled.received(shard), received: settled.acknowledged(shard) }
    }

    /// By shard, the furthest that the tip or any block in the log goes.
    pub fn reach(&self) -> Vec<Reach> {
        let mut reach = self.replayed_reach.clone();
        raise(&mut reach, self.ledger.stream_heads());
        let logged = self.candidates.values().filter(|candidate| candidate.logged.is_some());
        for draft in logged.filter_map(|candidate| candidate.draft.as_ref()) {
            raise(&mut reach, draft.stream_heads());
        }
        reach
    }

    /// Finds how far the blocks go that a replay has left unexecuted. Each was valid when it was
    /// logged. If they are too many, they may go any distance.
    pub fn note_replayed_reach(&mut self) {
        let mut blocks = Vec::from_iter(self.candidates.iter().map(|(&it, c)| (it, &*c.block)));
        blocks.sort_by_key(|(_, block)| block.header.height);
        let mut drafts = BTreeMap::<Digest, Draft>::new();
        for (digest, Block { header, inputs }) in blocks {
            if header.parent != self.tip && !drafts.contains_key(&header.parent) {
                continue;
            }
            if drafts.len() == MAX_EXECUTED {
                return self.replayed_reach.fill(Reach { sent: u64::MAX, received: u64::MAX });
            }
            let parent = drafts.get(&header.parent);
            let mut lineage =
                Vec::from_iter(successors(parent, |it| drafts.get(&it.header().parent)));
            lineage.reverse();
            let inputs = Verified::vouched_by_quorum(inputs);
            let draft = self.ledger.after(&lineage).execute(header.view, header.time_ms, inputs);
            raise(&mut self.replayed_reach, draft.stream_heads());
            drafts.insert(digest, draft);
        }
    }
}
