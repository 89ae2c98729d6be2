//! Whether home has room to start another transfer to a shard.
//!
//! This is back-pressure, and no part of why a commit is atomic: a transfer that finds no room is
//! aborted before anything is held or sent. If room is likely to come soon, it first waits unstarted.
//!
//! A prepare takes room in its stream until its transfer is decided and it is acknowledged, and a credit until it is
//! acknowledged. The second half of that room is only for cooperatives that have little in it, so that no flood can fill it against the others.
//!
//! Home's own legs are in no stream, but every block copies those that wait, and one block may apply
//! them all. So each cooperative has a limit for them too.

use std::collections::BTreeMap;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{CooperativeId, MAX_LEGS, Message, Network, Request, ShardId};

use super::{Execution, Undecided};
use crate::books::Books;

/// The weight of each cooperative's undecided prepares to each shard. For home itself it is the legs
/// that wait there, but for the first of each transfer, which the streams bound.
pub(crate) type Shares = BTreeMap<(CooperativeId, ShardId), u64>;

/// The weight of each cooperative's prepares and draws that one shard has not acknowledged.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Asked(BTreeMap<CooperativeId, u32>);

impl Asked {
    pub fn add(&mut self, message: &Message) {
        if let Some(submitter) = asker(message) {
            *self.0.entry(submitter).or_default() += message.weight();
        }
    }

    pub fn remove(&mut self, message: &Message) {
        if let Some(submitter) = asker(message)
            && let Some(own) = self.0.remove(&submitter).filter(|&own| own > message.weight())
        {
            self.0.insert(submitter, own - message.weight());
        }
    }

    fn of(&self, submitter: CooperativeId) -> u64 {
        self.0.get(&submitter).map_or(0, |&weight| weight.into())
    }
}

fn asker(message: &Message) -> Option<CooperativeId> {
    match message {
        Message::Prepare { key, .. } => Some(key.submitter),
        Message::Draw { signed, .. } => Some(signed.request.key.submitter),
        _ => None,
    }
}

impl Books {
    /// Whether a block at this date leaves a request's id unused, to wait for room at a shard that is
    /// busy, or that may only have stalled. The wait ends in time for an outcome within the promised 10 s.
    ///
    /// A shard that is only busy is healthy, so it takes a witnessed date to end the wait for its window.
    /// `own_ms` is the date of these books.
    pub fn defers(&self, network: &Network, request: &Request, own_ms: u64, date_ms: u64) -> bool {
        let Some(transfer) = request.transfer() else { return false };
        let rules = network.rules();
        let (wait_ms, made_ms) = (u64::from(rules.vote_deadline_ms / 2), request.key.id.time_ms());
        let may_make_room = |shard: ShardId| {
            let overdue_ms = self.streams[shard.index()].overdue_ms(rules);
            (overdue_ms.is_some_and(|it| it < wait_ms) && date_ms < made_ms + wait_ms)
                || (self.awaits_window(request, shard, own_ms)
                    && self.timers.witnessed_date_ms(own_ms) < made_ms + wait_ms)
        };
        let mut shards =
            transfer.legs().filter_map(|leg| network.shard_of(leg.account.cooperative));
        made_ms.saturating_sub(date_ms) < wait_ms && shards.any(may_make_room)
    }
}

impl Execution<'_> {
    pub(super) fn has_room(
        &mut self,
        submitter: CooperativeId,
        legs: usize,
        shard: ShardId,
    ) -> bool {
        let (stream, rules) = (&self.books.streams[shard.index()], self.network.rules());
        if !self.books.has_window(submitter, legs, shard) || !stream.is_available(rules) {
            return false;
        }
        if !stream.is_crowded(rules) {
            return true;
        }
        let (asked, credited) = (stream.asked().of(submitter), stream.outstanding().of(submitter));
        // Most prepares are both undecided and unacknowledged, and count once.
        let share = self.share(submitter, shard).max(asked) + u64::from(credited);
        share < u64::from(rules.stream_weight / 8).max(2 * MAX_LEGS as u64)
    }

    /// Counts home's own legs of a transfer that is to wait for votes, if they have room.
    pub(super) fn take_room_at_home(&mut self, submitter: CooperativeId, legs: usize) -> bool {
        if legs > 1 {
            let limit = u64::from(self.network.rules().block_weight / 2).max(2 * MAX_LEGS as u64);
            if self.share(submitter, self.shard) >= limit {
                return false;
            }
            self.add_to_share(submitter, self.shard, legs as u32 - 1);
        }
        true
    }

    /// Counts a prepare against its stream, and against its submitter's share. The stream also keeps
    /// room for the message itself, which may be sent much later and cannot be refused then.
    pub(super) fn take_room(&mut self, submitter: CooperativeId, shard: ShardId, weight: u32) {
        self.books.streams[shard.index()].reserve(2 * weight);
        self.add_to_share(submitter, shard, weight);
    }

    fn share(&mut self, submitter: CooperativeId, shard: ShardId) -> u64 {
        let count = || shares(self.shard, self.books.undecided.values());
        self.shares.get_or_insert_with(count).get(&(submitter, shard)).copied().unwrap_or(0)
    }

    fn add_to_share(&mut self, submitter: CooperativeId, shard: ShardId, weight: u32) {
        if let Some(shares) = &mut self.shares {
            *shares.entry((submitter, shard)).or_default() += u64::from(weight);
        }
    }
}

fn shares<'a>(home: ShardId, transfers: impl Iterator<Item = &'a Undecided>) -> Shares {
    let mut shares = Shares::new();
    for undecided in transfers {
        let own = (home, undecided.postings.len().saturating_sub(1) as u32);
        for (shard, weight) in undecided.prepares().chain([own]) {
            *shares.entry((undecided.key.submitter, shard)).or_default() += u64::from(weight);
        }
    }
    shares
}
