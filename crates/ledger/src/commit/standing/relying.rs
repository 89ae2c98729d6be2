//! Home's part: keep the votes, and commit on them.

use tallyport_protocol::{Credit, Message, Posting, RequestKey, ShardId, Side, StandingVote};

use crate::{
    books::Books,
    commit::{Execution, home::net},
};

impl Books {
    /// Whether a shard's lease was fresh as of these books.
    pub fn was_up(&self, shard: ShardId) -> bool {
        self.standing.leases[shard.index()].is_fresh(self.timers.claimed_ms())
    }

    /// An id's time by the books' timers, given the books' date.
    fn made_ms(&self, key: RequestKey, own_ms: u64) -> u64 {
        (self.timers.elapsed_ms() + key.id.time_ms()).saturating_sub(own_ms)
    }
}

impl Execution<'_> {
    /// Takes a vote in place of the last, and says so after every credit made under that one.
    pub(in crate::commit) fn heed(&mut self, giver: ShardId, vote: &StandingVote) {
        // Its cooperative may have moved since.
        if self.network.shard_of(vote.cover.cooperative()) == Some(giver) {
            self.books.standing.held.edit()[giver.index()].replace(vote.cover.clone());
        }
        self.send(giver, Message::Heeded(vote.number));
    }

    /// Whether a shard's lease is fresh for this request.
    pub(in crate::commit) fn is_up(&self, key: RequestKey, shard: ShardId) -> bool {
        let lease = &self.books.standing.leases[shard.index()];
        let now_ms = self.books.timers.claimed_ms().max(self.books.made_ms(key, self.now_ms));
        lease.is_fresh(now_ms) && lease.view() > self.stale_view
    }

    /// Tells the block's voters that it has taken a shard to be [up](Self::is_up).
    pub(in crate::commit) fn use_lease(&mut self, shard: ShardId) {
        let lease = &self.books.standing.leases[shard.index()];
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
        let covers = &self.books.standing.held[giver.index()];
        self.is_up(key, giver)
            && postings.iter().all(|it| it.side == Side::Credit && covers.contains(it.account))
    }

    /// Tells a giver of a commit that [relied](Self::can_rely_on) on it.
    pub(in crate::commit) fn credit(&mut self, giver: ShardId, credit: Credit) {
        self.use_lease(giver);
        let net = net(&credit.postings, credit.memo.purpose);
        self.books.streams[giver.index()].send(Message::Credit(credit), net);
    }

    /// Notes a transfer that could use this shard's vote.
    pub(in crate::commit) fn keep_warm(&mut self, giver: ShardId) {
        let (now_ms, lease_ms) = self.lease_times();
        self.books.standing.leases[giver.index()].warm(now_ms, lease_ms);
    }

    /// Takes every shard to be up as the network begins, since none can have been heard from.
    pub(in crate::commit) fn begin_leases(&mut self) {
        let ((now_ms, lease_ms), view) = (self.lease_times(), self.view);
        self.books.standing.leases.iter_mut().for_each(|it| it.begin(now_ms + lease_ms, view));
    }

    /// Renews a giver's lease by what it has just acknowledged, when it had sent so many batches.
    pub(in crate::commit) fn renew_lease(&mut self, giver: ShardId, sent: u64) {
        let stream = &self.books.streams[giver.index()];
        let (acknowledged, received) = (stream.unacknowledged().start, stream.received());
        let (_, lease_ms) = self.lease_times();
        let lease = &mut self.books.standing.leases[giver.index()];
        lease.acknowledge(acknowledged, sent);
        lease.renew(received, lease_ms);
    }

    /// Sends the heartbeats that are due. It comes after all else that a block sends.
    pub(in crate::commit) fn tend_leases(&mut self) {
        let (now_ms, lease_ms) = self.lease_times();
        let has_votes = self.network.rules().standing_vote_ms > 0;
        for (lease, stream) in self.books.standing.leases.iter_mut().zip(&mut self.books.streams) {
            if has_votes && lease.wants_heartbeat(stream, now_ms, lease_ms) {
                stream.send(Message::Heartbeat, 0);
            }
            let sent = stream.unacknowledged().end + u64::from(stream.is_being_written());
            lease.mark(sent, self.view, &self.books.timers, lease_ms);
        }
    }

    /// The time now, and the length of a lease.
    fn lease_times(&self) -> (u64, u64) {
        (self.books.timers.elapsed_ms(), self.network.rules().lease_ms())
    }
}
