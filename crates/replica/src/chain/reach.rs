//! How far the notarized blocks that a replica has take its shard's streams, whether or not it knows them to be final.
//!
//! A block that is merely in the log does not count, since the replica would give up on its view.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{ShardId, StreamHead};
use tallyport_store::Log;

use super::Chain;
use crate::{records::Record, votes::Notarization};

/// How far one shard has got with another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Reach {
    /// Batches sent to it.
    pub sent: u64,
    /// Batches taken from it.
    pub received: u64,
    /// The view of its own block. Rivals can have equal counts, but a notarized block descends from every
    /// final one that is not of a later view.
    pub view: u64,
}

impl Reach {
    pub(crate) fn covers(self, other: Self) -> bool {
        self.sent >= other.sent && self.received >= other.received && self.view >= other.view
    }
}

fn raise(reach: &mut Vec<Reach>, view: u64, heads: impl Iterator<Item = StreamHead>) {
    for (index, StreamHead { sent, received, .. }) in heads.enumerate() {
        reach.resize(reach.len().max(index + 1), Reach::default());
        let reach = &mut reach[index];
        let (sent, received) = (reach.sent.max(sent), reach.received.max(received));
        *reach = Reach { sent, received, view: reach.view.max(view) };
    }
}

impl Chain {
    /// How far another shard has got with this one at least, by our final state. `view` is that of any
    /// other final block of its that we know of.
    pub fn seen_of(&self, shard: ShardId, view: u64) -> Reach {
        let settled = self.ledger.settled();
        let view = view.max(settled.seen_view(shard));
        Reach { sent: settled.received(shard), received: settled.acknowledged(shard), view }
    }

    /// The view of that shard's latest block that proves a delivery in our log beyond the tip, or 0.
    /// A restart can take from all seven replicas the news that such a delivery is final.
    pub fn logged_view_of(&self, shard: ShardId) -> u64 {
        let logged = self.candidates.values().filter(|candidate| candidate.logged.is_some());
        let deliveries = logged.flat_map(|candidate| &candidate.block.inputs.deliveries);
        deliveries.filter(|it| it.source == shard).map(|it| it.view).max().unwrap_or(0)
    }

    /// By shard, the furthest that the tip goes, or any block that was executed on a quorum's word.
    /// It lacks the shards that were added after all of those.
    pub fn reach(&self) -> Vec<Reach> {
        let mut reach = Vec::new();
        raise(&mut reach, self.tip().view, self.ledger.stream_heads());
        let vouched = self.candidates.values().filter(|candidate| candidate.is_vouched);
        for draft in vouched.filter_map(|candidate| candidate.draft.as_ref()) {
            raise(&mut reach, draft.header().view, draft.stream_heads());
        }
        reach
    }

    /// The latest notarization that is known, if that is beyond the tip. Its block descends from every
    /// final one of an earlier view, and need not be here.
    pub fn notarization(&self) -> Option<&Notarization> {
        self.notarization.as_ref().filter(|it| it.view > self.floor_view())
    }

    /// Keeps a verified notarization, if it is the latest. There is no log while it is being replayed.
    pub fn add_notarization(&mut self, notarization: Notarization, log: Option<&Log>) {
        if notarization.view > self.notarization().map_or(self.floor_view(), |it| it.view) {
            self.notarization = Some(notarization);
            log.into_iter().for_each(|log| self.log_notarization(log));
        }
    }

    pub(super) fn log_notarization(&self, log: &Log) {
        if let Some(notarization) = self.notarization() {
            Record::Notarized(notarization.clone()).append_to(log);
        }
    }
}
