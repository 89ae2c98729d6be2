//! Whether home has room to start another transfer to a shard.
//!
//! This is back-pressure, and no part of why a commit is atomic: a transfer that finds no room is
//! aborted before anything is held or sent. If room is likely to come soon, it first waits unstarted.
//!
//! A prepare takes room in its stream until its transfer is decided, and a credit until it is
//! acknowledged. The second half of that room is only for cooperatives that have little in it, so that no flood can fill it against the others.

use std::collections::BTreeMap;

use tallyport_protocol::{CooperativeId, MAX_LEGS, Network, Request, ShardId};

use super::{Execution, Undecided};
use crate::books::Books;

/// The weight of each cooperative's undecided prepares to each shard.
pub(crate) type Shares = BTreeMap<(CooperativeId, ShardId), u64>;

impl Books {
    /// Whether a block at this date leaves a request's id unused, to wait for room at a shard that is
    /// busy, or that may only have stalled. The wait ends in time for an outcome within the promised 10 s.
    pub fn defers(&self, network: &Network, request: &Request, date_ms: u64) -> bool {
        let Some(transfer) = request.transfer() else { return false };
        let rules = network.rules();
        let wait_ms = u64::from(rules.vote_deadline_ms / 2);
        let may_make_room = |shard: ShardId| {
            let overdue_ms = self.streams[shard.index()].overdue_ms(rules);
            overdue_ms.is_some_and(|it| it < wait_ms) || self.awaits_window(request, shard)
        };
        let mut shards =
            transfer.legs().filter_map(|leg| network.shard_of(leg.account.cooperative));
        date_ms.abs_diff(request.key.id.time_ms()) < wait_ms && shards.any(may_make_room)
    }
}

impl Execution<'_> {
    pub(super) fn has_room(
        &mut self,
        submitter: CooperativeId,
        legs: usize,
        shard: ShardId,
    ) -> bool {
        let has_window = self.books.has_window(submitter, legs, shard);
        let (stream, rules) = (&self.books.streams[shard.index()], self.network.rules());
        let mut is_modest = || {
            let shares = self.shares.get_or_insert_with(|| shares(self.books.undecided.values()));
            let prepared = shares.get(&(submitter, shard)).copied().unwrap_or(0);
            let share = prepared + u64::from(stream.outstanding().of(submitter));
            share < u64::from(rules.stream_weight / 8).max(2 * MAX_LEGS as u64)
        };
        has_window && stream.is_available(rules) && (!stream.is_crowded(rules) || is_modest())
    }

    /// Counts a prepare against its stream, and against its submitter's share.
    pub(super) fn take_room(&mut self, submitter: CooperativeId, shard: ShardId, weight: u32) {
        self.books.streams[shard.index()].reserve(weight);
        if let Some(shares) = &mut self.shares {
            *shares.entry((submitter, shard)).or_default() += u64::from(weight);
        }
    }
}

fn shares<'a>(transfers: impl Iterator<Item = &'a Undecided>) -> Shares {
    let mut shares = Shares::new();
    for undecided in transfers {
        for (shard, weight) in undecided.prepares() {
            *shares.entry((undecided.key.submitter, shard)).or_default() += u64::from(weight);
        }
    }
    shares
}
