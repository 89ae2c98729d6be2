//! Home's part: keep the votes, and commit on them.
//!
//! A giver cannot turn a credit away, so it gives each home a **window**: the legs that may be
//! committed and unacknowledged. Beyond it a transfer is put off, and then refused. It is not sent to
//! the full vote, which would triple the load on a shard that is behind. As with a stream's room,
//! the second half of a window is only for cooperatives that have little in it. A few of them
//! could still fill it, so each cooperative also has a small **reserve** that nobody else can take.

use std::collections::BTreeMap;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_format_1 as format_1;
use tallyport_protocol::{
    CooperativeId, Credit, Message, Posting, Request, RequestKey, ShardId, Side, StandingVote,
};

use super::{Covers, lease::Lease};
use crate::{books::Books, commit::Execution};

/// What one giver has told this shard.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(super) struct Held {
    covers: Covers,
    window: u32,
    lease: Lease,
}

impl Held {
    pub fn summary(&self) -> impl BorshSerialize {
        (self.covers.digest(), self.window)
    }

    pub fn lease(&self) -> &Lease {
        &self.lease
    }
}

/// The legs of the credits that one giver has not acknowledged.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Outstanding {
    legs: u32,
    by_submitter: BTreeMap<CooperativeId, u32>,
}

impl Outstanding {
    pub fn add(&mut self, credit: &Credit) {
        self.legs += credit.postings.len() as u32;
        *self.by_submitter.entry(credit.key.submitter).or_default() += credit.postings.len() as u32;
    }

    pub fn remove(&mut self, credit: &Credit) {
        let (submitter, legs) = (credit.key.submitter, credit.postings.len() as u32);
        self.legs -= legs;
        if let Some(left) = self.by_submitter.remove(&submitter).filter(|&own| own > legs) {
            self.by_submitter.insert(submitter, left - legs);
        }
    }

    /// One cooperative's part of them.
    pub fn of(&self, submitter: CooperativeId) -> u32 {
        self.by_submitter.get(&submitter).copied().unwrap_or(0)
    }

    /// The last transfer may overfill the window, or a payroll would never find room in a small one.
    fn has_room(&self, submitter: CooperativeId, window: u32) -> bool {
        let is_modest = || self.of(submitter) <= window / 8;
        self.legs <= window / 2 || (self.legs < window && is_modest())
    }
}

impl Books {
    /// Whether a shard's window has room for this cooperative's transfer with so many legs.
    /// The reserves add up to a quarter of a window.
    pub fn has_window(&self, submitter: CooperativeId, legs: usize, shard: ShardId) -> bool {
        let window = self.standing.held[shard.index()].window;
        let outstanding = self.streams[shard.index()].outstanding();
        let reserve = window as usize / 4 / self.entry_counts.len();
        outstanding.has_room(submitter, window)
            || outstanding.of(submitter) as usize + legs <= reserve
    }

    /// Whether only cooperatives that have little in a shard's window can still use it.
    pub fn is_short_of_window(&self, shard: ShardId) -> bool {
        self.streams[shard.index()].outstanding().legs
            > self.standing.held[shard.index()].window / 2
    }

    /// Whether a shard that is known to be up has no room in its window for this request. A
    /// lapse aborts the request, so one leader's word for the time is not enough. `own_ms` is the date of these books.
    pub fn awaits_window(&self, request: &Request, shard: ShardId, own_ms: u64) -> bool {
        let now_ms = self.timers.witnessed_ms().max(self.made_ms(request.key, own_ms));
        !self.has_window(request.key.submitter, request.weight() as usize, shard)
            && self.standing.held[shard.index()].lease.is_answering(now_ms)
    }

    /// Whether a shard's lease was fresh as of these books.
    pub fn was_up(&self, shard: ShardId) -> bool {
        self.standing.held[shard.index()].lease.is_fresh(self.timers.claimed_ms())
    }

    /// An id's time by the books' timers, given the books' date.
    fn made_ms(&self, key: RequestKey, own_ms: u64) -> u64 {
        (self.timers.elapsed_ms() + key.id.time_ms()).saturating_sub(own_ms)
    }
}

impl Execution<'_> {
    /// Takes a vote in place of the last, and says so after every credit made under that one.
    pub(in crate::commit) fn heed(&mut self, giver: ShardId, vote: &StandingVote) {
        let held = &mut self.books.standing.held[giver.index()];
        held.covers.replace(vote.cover.clone());
        held.window = vote.window;
        self.send(giver, Message::Heeded(vote.number));
    }

    /// Whether a shard's lease is fresh for this request.
    pub(in crate::commit) fn is_up(&self, key: RequestKey, shard: ShardId) -> bool {
        let lease = &self.books.standing.held[shard.index()].lease;
        let now_ms = self.books.timers.claimed_ms().max(self.books.made_ms(key, self.now_ms));
        lease.is_fresh(now_ms) && lease.view() > self.stale_view
    }

    /// Tells the block's voters that it has taken a shard to be [up](Self::is_up).
    pub(in crate::commit) fn use_lease(&mut self, shard: ShardId) {
        let lease = &self.books.standing.held[shard.index()].lease;
        let elapsed_ms = self.books.timers.elapsed_ms();
        let lapse_ms = self.now_ms.saturating_add(lease.ends_ms()).saturating_sub(elapsed_ms);
        self.shelf_life.until_ms = self.shelf_life.until_ms.min(lapse_ms);
        self.shelf_life.lease_view = self.shelf_life.lease_view.min(lease.view());
    }

    /// Whether a standing vote says yes to these legs. The answer holds for this block only.
    pub(in crate::commit) fn can_rely_on(
        &self,
        key: RequestKey,
        giver: ShardId,
        postings: &[Posting],
    ) -> bool {
        let covers = &self.books.standing.held[giver.index()].covers;
        self.is_up(key, giver)
            && self.books.has_window(key.submitter, postings.len(), giver)
            && postings.iter().all(|it| it.side == Side::Credit && covers.contains(it.account))
    }

    /// Tells a giver of a commit that [relied](Self::can_rely_on) on it.
    pub(in crate::commit) fn credit(&mut self, giver: ShardId, credit: Credit) {
        self.use_lease(giver);
        let net = credit.postings.iter().map(|posting| i128::from(posting.amount.0)).sum();
        self.books.streams[giver.index()].send(Message::Credit(credit), net);
    }

    /// Notes a transfer that could use this shard's vote.
    pub(in crate::commit) fn keep_warm(&mut self, giver: ShardId) {
        let (now_ms, lease_ms) = self.lease_times();
        self.books.standing.held[giver.index()].lease.warm(now_ms, lease_ms);
    }

    /// Takes every shard to be up as the network begins, since none can have been heard from.
    pub(in crate::commit) fn begin_leases(&mut self) {
        let ((now_ms, lease_ms), view) = (self.lease_times(), self.view);
        self.books.standing.held.iter_mut().for_each(|it| it.lease.begin(now_ms + lease_ms, view));
    }

    /// Renews a giver's lease by what it has just acknowledged, when it had sent so many batches.
    pub(in crate::commit) fn renew_lease(&mut self, giver: ShardId, sent: u64) {
        let stream = &self.books.streams[giver.index()];
        let (acknowledged, received) = (stream.unacknowledged().start, stream.received());
        let (_, lease_ms) = self.lease_times();
        let lease = &mut self.books.standing.held[giver.index()].lease;
        lease.acknowledge(acknowledged, sent, lease_ms);
        lease.renew(received, lease_ms);
    }

    /// Sends the heartbeats that are due. It comes after all else that a block sends.
    pub(in crate::commit) fn tend_leases(&mut self) {
        let (now_ms, lease_ms) = self.lease_times();
        let has_votes = self.network.rules().standing_vote_ms > 0;
        for (held, stream) in self.books.standing.held.iter_mut().zip(&mut self.books.streams) {
            if has_votes && held.lease.wants_heartbeat(stream, now_ms, lease_ms) {
                stream.send(Message::Heartbeat, 0);
            }
            let sent = stream.unacknowledged().end + u64::from(stream.is_being_written());
            held.lease.mark(sent, self.view, &self.books.timers, lease_ms);
        }
    }

    /// The time now, and the length of a lease.
    fn lease_times(&self) -> (u64, u64) {
        (self.books.timers.elapsed_ms(), self.network.rules().lease_ms())
    }
}

impl From<&format_1::commit::standing::relying::Held> for Held {
    fn from(old: &format_1::commit::standing::relying::Held) -> Self {
        Self {
            covers: (&old.covers).into(),
            window: old.window,
            lease: format_1::recode(&old.lease),
        }
    }
}
