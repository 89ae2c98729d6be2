//! Pledges, which take one block out of a transfer with payers on several shards.

use std::collections::BTreeSet;

use tallyport_protocol::{Digest, Network, ShardId};

use crate::data::{Message, SignedRequest};

use super::{
    Execution, Promise,
    consent::{Claim, Seen},
};
use crate::{Admission, books::Books};

pub(super) type Uncounted = BTreeSet<(Digest, ShardId)>;

impl Books {
    pub(crate) fn wants_preview(
        &self,
        network: &Network,
        claim: &Claim<'_>,
        date_ms: u64,
        admission: impl Fn(Seen) -> Admission,
    ) -> bool {
        !self.streams[claim.home.index()].may_be_crowded(network.rules())
            && self.was_up(claim.home)
            && !claim.signed.request.has_expired(date_ms)
            && admission(Seen::Previewed) == Admission::Fresh
            && admission(Seen::Drawn) == Admission::Fresh
    }
}

impl Execution<'_> {
    pub(super) fn pledge(&mut self, signed: &SignedRequest) {
        let Some(claim) = Claim::new(self.network, self.shard, signed) else { return };
        let admission = |seen| self.admission(&claim, seen);
        if !self.books.wants_preview(self.network, &claim, self.now_ms, admission)
            || !self.is_up(claim.promise.key, claim.home)
            || !self.is_permitted(&claim)
            || !signed.is_signed_on(self.network, self.shard, &claim.promise.request)
        {
            return;
        }
        self.remember(&claim, Seen::Previewed);
        let Claim { home, promise, .. } = claim;
        if self.accounts.check(&promise.postings).is_ok() {
            self.accounts.hold(&promise.postings);
            self.books.streams[home.index()].reserve(promise.weight());
            self.send(home, Message::Pledge(promise.request));
            self.books.pledges.insert((home, promise.request), promise);
        }
    }

    pub(super) fn end_pledge(&mut self, home: ShardId, request: Digest) -> Option<Promise> {
        let promise = self.books.pledges.remove(&(home, request))?;
        self.books.streams[home.index()].unreserve(promise.weight());
        Some(promise)
    }

    pub(super) fn obey_release(&mut self, home: ShardId, request: Digest) {
        if let Some(promise) = self.end_pledge(home, request) {
            self.accounts.release(&promise.postings);
        }
    }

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

    pub(super) fn release_pledges(&mut self, pledges: Uncounted) {
        pledges
            .into_iter()
            .for_each(|(request, shard)| self.send(shard, Message::Release(request)));
    }
}
