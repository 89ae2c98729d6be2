//! Home's part: keep the votes, and commit on them.

use std::collections::BTreeMap;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{CooperativeId, RequestKey, ShardId, Side};

use crate::data::{Credit, Message, Posting, Request, StandingVote};

use super::{Covers, lease::Lease};
use crate::{books::Books, commit::Execution};

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Held {
    pub covers: Covers,
    pub window: u32,
    pub lease: Lease,
}

impl Held {
    pub(crate) fn summary(&self) -> impl BorshSerialize {
        (self.covers.digest(), self.window)
    }

    pub(crate) fn lease(&self) -> &Lease {
        &self.lease
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Outstanding {
    pub legs: u32,
    pub by_submitter: BTreeMap<CooperativeId, u32>,
}

impl Outstanding {
    pub(crate) fn add(&mut self, credit: &Credit) {
        self.legs += credit.postings.len() as u32;
        *self.by_submitter.entry(credit.key.submitter).or_default() += credit.postings.len() as u32;
    }

    pub(crate) fn remove(&mut self, credit: &Credit) {
        let (submitter, legs) = (credit.key.submitter, credit.postings.len() as u32);
        self.legs -= legs;
        if let Some(left) = self.by_submitter.remove(&submitter).filter(|&own| own > legs) {
            self.by_submitter.insert(submitter, left - legs);
        }
    }

    pub(crate) fn of(&self, submitter: CooperativeId) -> u32 {
        self.by_submitter.get(&submitter).copied().unwrap_or(0)
    }

    fn has_room(&self, submitter: CooperativeId, window: u32) -> bool {
        let is_modest = || self.of(submitter) <= window / 8;
        self.legs <= window / 2 || (self.legs < window && is_modest())
    }
}

impl Books {
    pub(crate) fn has_window(&self, submitter: CooperativeId, legs: usize, shard: ShardId) -> bool {
        let window = self.standing.held[shard.index()].window;
        let outstanding = self.streams[shard.index()].outstanding();
        let reserve = window as usize / 4 / self.entry_counts.len();
        outstanding.has_room(submitter, window)
            || outstanding.of(submitter) as usize + legs <= reserve
    }

    pub(crate) fn is_short_of_window(&self, shard: ShardId) -> bool {
        self.streams[shard.index()].outstanding().legs
            > self.standing.held[shard.index()].window / 2
    }

    pub(crate) fn awaits_window(&self, request: &Request, shard: ShardId, own_ms: u64) -> bool {
        let now_ms = self.timers.witnessed_ms().max(self.made_ms(request.key, own_ms));
        !self.has_window(request.key.submitter, request.weight() as usize, shard)
            && self.standing.held[shard.index()].lease.is_answering(now_ms)
    }

    pub(crate) fn was_up(&self, shard: ShardId) -> bool {
        self.standing.held[shard.index()].lease.is_fresh(self.timers.claimed_ms())
    }

    fn made_ms(&self, key: RequestKey, own_ms: u64) -> u64 {
        (self.timers.elapsed_ms() + key.id.time_ms()).saturating_sub(own_ms)
    }
}

impl Execution<'_> {
    pub(in crate::commit) fn heed(&mut self, giver: ShardId, vote: &StandingVote) {
        let held = &mut self.books.standing.held[giver.index()];
        held.covers.replace(vote.cover.clone());
        held.window = vote.window;
        self.send(giver, Message::Heeded(vote.number));
    }

    pub(in crate::commit) fn is_up(&self, key: RequestKey, shard: ShardId) -> bool {
        let lease = &self.books.standing.held[shard.index()].lease;
        let now_ms = self.books.timers.claimed_ms().max(self.books.made_ms(key, self.now_ms));
        lease.is_fresh(now_ms) && lease.view() > self.stale_view
    }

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

    pub(in crate::commit) fn credit(&mut self, giver: ShardId, credit: Credit) {
        let net = credit.postings.iter().map(|posting| i128::from(posting.amount.0)).sum();
        self.books.streams[giver.index()].send(Message::Credit(credit), net);
    }

    pub(in crate::commit) fn keep_warm(&mut self, giver: ShardId) {
        let (now_ms, lease_ms) = self.lease_times();
        self.books.standing.held[giver.index()].lease.warm(now_ms, lease_ms);
    }

    pub(in crate::commit) fn begin_leases(&mut self) {
        let ((now_ms, lease_ms), view) = (self.lease_times(), self.view);
        self.books.standing.held.iter_mut().for_each(|it| it.lease.begin(now_ms + lease_ms, view));
    }

    pub(in crate::commit) fn renew_lease(&mut self, giver: ShardId, sent: u64) {
        let stream = &self.books.streams[giver.index()];
        let (acknowledged, received) = (stream.unacknowledged().start, stream.received());
        let (_, lease_ms) = self.lease_times();
        let lease = &mut self.books.standing.held[giver.index()].lease;
        lease.acknowledge(acknowledged, sent, lease_ms);
        lease.renew(received, lease_ms);
    }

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

    fn lease_times(&self) -> (u64, u64) {
        (self.books.timers.elapsed_ms(), self.network.rules().lease_ms())
    }
}
