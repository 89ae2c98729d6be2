//! Pledges, which take one block out of a transfer with payers on several shards.
//!
//! ```text
//!        home                              a participant that is debited
//!   start: hold own debits ──── Draw ──╮ ╭── Pledge ───  a preview passes every check: hold
//!   count it, and decide   ◀───────────┼─╯
//!                                      ╰─────────────▶   the pledge becomes a promise
//!                          ─────── Commit ───────────▶   apply
//! ```
//!
//! A *preview* is a copy of the signed request, which anyone may put in a block of a shard that it
//! debits. That shard checks it as it would a draw, holds the debits, and *pledges*: it votes yes on the
//! request's digest. It previews a request once at most, and never after the request's draw.
//!
//! Home answers for a pledge in the block that takes it, and keeps no record. If a transfer with that
//! digest is waiting for the shard's vote, the pledge is that vote. In every other case home sends a
//! release: the request has not started, is decided, is forgotten, or its id went to another body.
//!
//! So home sends a draw or a release for every pledge, and whichever arrives first ends it. A draw
//! that finds the pledge needs no answer. No release came before that draw, so home took the pledge
//! no earlier than it started the transfer, and counted it unless it had aborted.

use std::collections::BTreeSet;

use tallyport_protocol::{Digest, Message, Network, ShardId, SignedRequest};

use super::{
    Execution, Promise,
    consent::{Claim, Seen},
};
use crate::books::Books;

/// The pledges that one block has taken from other shards, and has not counted.
pub(super) type Uncounted = BTreeSet<(Digest, ShardId)>;

impl Books {
    /// Whether a preview is new and in time, given which of its marks are fresh.
    ///
    /// A pledge takes room in the stream to its home, as a prepare would. None is given once half of
    /// that room is taken, or once home has begun to fall silent. An idle stream has no silence, so
    /// home must also have a fresh lease.
    ///
    /// Every cooperative in it must be known here. Home may have admitted one, whose legs the pledge would lack. And none may be about to move.
    pub fn wants_preview(
        &self,
        network: &Network,
        claim: &Claim<'_>,
        date_ms: u64,
        is_unseen: impl Fn(Seen) -> bool,
    ) -> bool {
        let mut legs = claim.signed.request.transfer().into_iter().flat_map(|it| it.legs());
        !self.streams[claim.home.index()].is_crowded(network.rules())
            && self.was_up(claim.home)
            && !self.added.pauses.holds_back(&claim.signed.request)
            && legs.all(|leg| network.shard_of(leg.account.cooperative).is_some())
            && !claim.signed.request.has_expired(date_ms)
            && is_unseen(Seen::Previewed)
            && is_unseen(Seen::Drawn)
    }
}

impl Execution<'_> {
    /// Holds and votes yes on a preview, or says nothing. A no can wait for the draw.
    pub(super) fn pledge(&mut self, signed: &SignedRequest) {
        let Some(claim) = Claim::new(self.network, self.shard, signed) else { return };
        let is_unseen = |seen| self.is_unseen(&claim, seen);
        if !self.books.wants_preview(self.network, &claim, self.now_ms, is_unseen)
            || !self.is_up(claim.promise.key, claim.home)
            || !self.is_permitted(&claim)
            || self.unsigned_leg(signed, &claim.promise.request).is_some()
        {
            return;
        }
        self.remember(&claim, Seen::Previewed);
        if self.check_claim(&claim).is_ok() {
            let Claim { home, promise, .. } = claim;
            self.use_lease(home);
            self.accounts.hold(&promise.postings);
            self.count_hold(&promise.postings, promise.memo.purpose);
            self.books.streams[home.index()].reserve(promise.weight());
            self.send(home, Message::Pledge(promise.request));
            self.books.pledges.insert((home, promise.request), promise);
        }
    }

    /// Ends a pledge, if there is one, and leaves its hold to the caller.
    pub(super) fn end_pledge(&mut self, home: ShardId, request: Digest) -> Option<Promise> {
        let promise = self.books.pledges.remove(&(home, request))?;
        self.books.streams[home.index()].unreserve(promise.weight());
        Some(promise)
    }

    /// Releases a pledge's hold. One that has become a promise waits for home's decision.
    pub(super) fn obey_release(&mut self, home: ShardId, request: Digest) {
        if let Some(promise) = self.end_pledge(home, request) {
            self.accounts.release(&promise.postings);
            self.discount_hold(&promise.postings, promise.memo.purpose);
        }
    }

    /// Counts the pledges that undecided transfers are waiting for, and takes them out of `pledges`.
    pub(super) fn count_pledges(&mut self, pledges: &mut Uncounted) {
        if pledges.is_empty() {
            return;
        }
        let mut yeses = Vec::new();
        for (&ticket, undecided) in self.books.undecided.iter() {
            let pledged = |&shard: &ShardId| pledges.remove(&(undecided.request, shard));
            yeses.extend(undecided.awaited().filter(pledged).map(|shard| (shard, ticket)));
        }
        yeses.into_iter().for_each(|(shard, ticket)| self.count(shard, ticket, None));
    }

    /// Tells the shards whose pledges no transfer was waiting for.
    pub(super) fn release_pledges(&mut self, pledges: Uncounted) {
        pledges
            .into_iter()
            .for_each(|(request, shard)| self.send(shard, Message::Release(request)));
    }
}
