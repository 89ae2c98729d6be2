//! The requests that have been sent and depend on one shard, and whether that is enough of them.
//!
//! | It is | When a [`FEW`] of them | And its [`Rate`] allows no more | So a new request is |
//! |---|---|---|---|
//! | *Shut* | Are no longer young | To be sent | *Deferred*: kept in the client, where it costs the replicas nothing and can still be refused |
//! | *Full* | Are late | To wait, either | Refused at once |
//!
//! So a burst goes out whole, and a steep climb is not refused while the network keeps up.
//!
//! A request that a newer one has *overtaken* is in no queue that the next would join. So at the usual
//! load it takes no room, up to a point: to yield to someone else's flood would only make room for that.

use std::{
    collections::{BTreeMap, btree_map::Range},
    time::Duration,
};

use tallyport_protocol::ShardId;

use super::rate::{Rate, STUMBLE};
use crate::{Patience, clock::Moment};

/// A decision is late after this long, or after this many blocks if that is longer. It needs four.
const LATE: (Duration, u32) = (Duration::from_millis(500), 5);

/// A request is young for this long or, while the rate is unknown, for this many blocks.
const YOUNG: (Duration, u32) = (Duration::from_millis(120), 3);

/// Fewer old requests than this are stragglers, and no sign of a queue.
const FEW: usize = 8;

/// In a surge every shard is behind, and overlooking them all would leave nothing to count.
const MOST_OVERLOOKED: usize = 2;

pub struct Backlog {
    /// So many may be sent beyond what the rate allows.
    floor: usize,
    block_time: Duration,
    len: usize,
    /// How many were sent at each moment.
    sent: BTreeMap<Moment, usize>,
    /// When the newest to have been decided was sent, and how many from before that are still here.
    overtaken: (Moment, usize),
    /// How many also visit each other shard.
    also_on: BTreeMap<ShardId, usize>,
    decided: Rate,
}

impl Backlog {
    pub fn new(floor: usize, block_time: Duration) -> Self {
        let ((sent, also_on), decided) = (Default::default(), Rate::new(late_after(block_time)));
        Self { floor, block_time, len: 0, sent, overtaken: (Moment::ZERO, 0), also_on, decided }
    }

    pub fn delay(&self) -> Duration {
        self.decided.delay()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// How many count, if those that also visit the commonest `overlooked` shards do not.
    pub fn len_without(&self, overlooked: impl Fn(ShardId) -> bool) -> usize {
        let mut shared = Vec::from_iter(self.also_on.iter().map(|(&shard, &count)| (count, shard)));
        shared.sort_unstable();
        let excused = shared.into_iter().rev().filter(|&(_, shard)| overlooked(shard));
        self.len.saturating_sub(excused.take(MOST_OVERLOOKED).map(|(count, _)| count).sum())
    }

    /// When it last had a decision.
    pub fn moved(&self) -> Moment {
        self.decided.latest()
    }

    pub fn is_shut(&self, now: Moment, overlooked: impl Fn(ShardId) -> bool) -> bool {
        let young = if self.decided.is_known(now) { YOUNG.0 } else { self.block_time * YOUNG.1 };
        if self.len < self.floor || !self.has_a_few_older_than(young, now) {
            return false;
        }
        let overtaken = self.overtaken.1.min(self.decided.most_overtaken(now));
        let most = self.floor + self.decided.most_sent(now) + overtaken;
        // If even its quickest are late then it is behind itself, whatever other shards do. A few that avoid
        // them are still let through, in case that is not so.
        let is_behind = self.decided.quickest() >= late_after(self.block_time);
        let most_avoiding = if is_behind { self.floor } else { most };
        self.len >= most && self.len_without(overlooked) >= most_avoiding
    }

    /// Whether a backlog that is shut, and for which this many are `deferred`, is full.
    pub fn is_full(&self, now: Moment, deferred: usize, patience: Patience) -> bool {
        // With no rate to go by, only a request that can still be refused gets the benefit of the doubt.
        let is_doubtful = !self.decided.is_known(now) && patience != Patience::Promised;
        let late = late_after(self.block_time);
        let late = if is_doubtful { late.max(STUMBLE) } else { late };
        self.has_a_few_older_than(late, now)
            && self.len + deferred >= 2 * FEW + self.decided.most_waiting(now)
    }

    /// Counts a request that needs this backlog, whatever becomes of it.
    pub fn offer(&mut self, now: Moment) {
        self.decided.add_offered(now);
    }

    /// Adds a request that also visits these `others`.
    pub fn enter(&mut self, now: Moment, others: impl Iterator<Item = ShardId>) {
        self.len += 1;
        *self.sent.entry(now).or_default() += 1;
        others.for_each(|shard| *self.also_on.entry(shard).or_default() += 1);
    }

    /// Removes a request that entered at `sent`.
    pub fn leave(&mut self, sent: Moment, others: impl Iterator<Item = ShardId>) {
        self.len -= 1;
        take_one(&mut self.sent, sent);
        self.overtaken.1 -= usize::from(sent < self.overtaken.0);
        others.for_each(|shard| take_one(&mut self.also_on, shard));
        if self.len == 0 {
            self.decided.forget_delay();
        }
    }

    /// Counts the decision on a request that is about to leave.
    pub fn decide(&mut self, now: Moment, sent: Moment) {
        self.decided.add(now, now - sent);
        let (newest, count) = self.overtaken;
        if newest < sent {
            let passed: usize = self.sent.range(newest..sent).map(|(_, count)| count).sum();
            self.overtaken = (sent, count + passed);
        }
    }

    /// Counts the decision on any request that needed this backlog, whether or not it entered.
    pub fn serve(&mut self, now: Moment, sent: Moment, has_line: bool) {
        let late = late_after(self.block_time);
        // Any that are older than a stumble are stuck on some other shard.
        let newly_late = self.sent.range(now.saturating_sub(STUMBLE)..);
        let is_all_well = !has_line && now - sent < late && !are_a_few_older(newly_late, late, now);
        self.decided.add_served(now, is_all_well);
    }

    fn has_a_few_older_than(&self, age: Duration, now: Moment) -> bool {
        are_a_few_older(self.sent.range(..), age, now)
    }
}

fn are_a_few_older(sent: Range<'_, Moment, usize>, age: Duration, now: Moment) -> bool {
    let older = sent.take_while(|&(&sent, _)| sent + age <= now);
    older.take(FEW).map(|(_, count)| count).sum::<usize>() >= FEW
}

fn late_after(block_time: Duration) -> Duration {
    LATE.0.max(block_time * LATE.1)
}

fn take_one<K: Ord>(counts: &mut BTreeMap<K, usize>, key: K) {
    let count = counts.get_mut(&key).expect("a request leaves once");
    *count -= 1;
    if *count == 0 {
        counts.remove(&key);
    }
}
