//! Adding a shard to a running network.
//!
//! The shard takes the next number. Its genesis follows from the amendment: it has no cooperative, and counts as the
//! last block of the epoch before. So the shard begins as any [term](crate::term) does, at that term's first view.
//!
//! Its keys are named by the amendment itself. So its word [never proves](Network::takes_the_word_of) that amendment,
//! and its replicas start only from a manifest in which another shard has.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Change, Network, PublicKey, REPLICAS, ShardId};

/// A shard that an amendment adds.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewShard {
    /// When it was proposed. In format 3 its [booked date](crate::booked) starts from there. Later formats ignore it.
    pub planned_ms: u64,
    /// By seat.
    pub replicas: [NewReplica; REPLICAS],
}

/// The first holder of one of its seats.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewReplica {
    /// It has never had a seat.
    pub key: PublicKey,
    /// `HOST:PORT`.
    pub address: String,
    /// Where it stands.
    pub site: String,
}

impl Change {
    fn as_new_shard(&self) -> Option<&NewShard> {
        if let Self::AddShard(shard) = self { Some(shard) } else { None }
    }
}

impl Network {
    /// The network as of the epoch that added a shard. `None` for a shard of genesis, or one that does not exist.
    pub fn addition_of(&self, shard: ShardId) -> Option<&Self> {
        self.epochs().take_while(|it| it.has_shard(shard)).last().filter(|it| it.epoch() > 0)
    }

    /// The date from which a shard's [booked date](crate::booked) starts, unless that is its first block's.
    ///
    /// From format 4 on that is never before the opening, and an added shard has no date until it is given a cooperative.
    pub fn first_booked_ms(&self, shard: ShardId) -> Option<u64> {
        let Some(then) = self.addition_of(shard) else {
            let opened_ms = self.manifest().opened_ms.filter(|_| self.first().has_format_4());
            return self.manifest().planned_ms.max(opened_ms);
        };
        if then.has_format_4() {
            return Some(0);
        }
        let mut added = then.amendment()?.motion.changes.iter().filter_map(Change::as_new_shard);
        Some(added.nth_back(then.shards().len() - 1 - shard.index())?.planned_ms)
    }

    /// A halt or a resume counts the shards, and must do so as they were when it was proposed.
    pub(crate) fn check_additions(&self, changes: &[Change]) -> Result<(), String> {
        changes.iter().filter_map(Change::as_new_shard).try_for_each(|shard| {
            if !self.has_format_3() {
                Err("a shard can be added only once format 3 is in force".to_owned())
            } else if changes.iter().any(|it| matches!(it, Change::Halt { .. } | Change::Resume(_)))
            {
                Err("an amendment that adds a shard can neither halt nor resume one".to_owned())
            } else {
                shard.replicas.iter().try_for_each(|it| self.check_fresh(&it.key))
            }
        })
    }
}
