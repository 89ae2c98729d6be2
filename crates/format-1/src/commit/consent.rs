//! A shard debits its accounts only on their owners' signatures, and only once for each.

use tallyport_protocol::{Domain, Few, Network, RequestId, ShardId, Side};

use crate::data::{Posting, SignedRequest};

use super::{Execution, Promise};
use crate::{Admission, ids};

const MARK: Domain = Domain::new("tallyport mark");

#[derive(Clone, Copy)]
pub(crate) enum Seen {
    Previewed,
    Drawn,
}

pub(crate) struct Claim<'a> {
    pub signed: &'a SignedRequest,
    pub home: ShardId,
    pub promise: Promise,
    pub slot: usize,
    own_slot: usize,
}

impl<'a> Claim<'a> {
    pub(crate) fn new(
        network: &Network,
        shard: ShardId,
        signed: &'a SignedRequest,
    ) -> Option<Self> {
        let request = &signed.request;
        let home = request.check(network).ok().filter(|&home| home != shard)?;
        let transfer = request.transfer()?;
        let is_here = |it: &Posting| network.shard_of(it.account.cooperative) == Some(shard);
        let postings = Few::from_iter(transfer.postings().filter(is_here));
        let payer = postings.first().filter(|first| first.side == Side::Debit)?.account.cooperative;
        let promise = Promise {
            key: request.key,
            request: request.digest(network),
            shards: request.shards(network).len() as u16,
            postings,
            reference: transfer.reference.clone(),
        };
        let (slot, own_slot) =
            (ids::slot_of_marks(network, shard, payer)?, network.slot(shard, payer)?);
        Some(Self { signed, home, promise, slot, own_slot })
    }

    pub(crate) fn mark(&self, seen: Seen) -> RequestId {
        let hash = MARK.hash(&(self.promise.request, seen as u8));
        self.promise.key.id.with_tail(&hash)
    }
}

impl Execution<'_> {
    pub(super) fn has_consent(&self, claim: &Claim<'_>) -> bool {
        let started_ms = self.now_ms.saturating_sub(self.network.rules().vote_deadline_ms.into());
        self.admission(claim, Seen::Drawn) == Admission::Fresh
            && !claim.signed.request.has_expired(started_ms)
            && self.is_permitted(claim)
            && claim.signed.is_signed_on(self.network, self.shard, &claim.promise.request)
    }

    pub(super) fn is_permitted(&self, claim: &Claim<'_>) -> bool {
        let (id, slot, rules) = (claim.promise.key.id, claim.own_slot, self.network.rules());
        let admission =
            |id| self.ids.of(slot).admission(&self.books.ids[slot], id, self.now_ms, rules);
        id.era().is_none()
            || (!self.is_ambiguous(id) && admission(self.books.era.bind(id)) == Admission::Used)
    }

    pub(super) fn admission(&self, claim: &Claim<'_>, seen: Seen) -> Admission {
        let (tally, rules) = (&self.books.ids[claim.slot], self.network.rules());
        self.ids.of(claim.slot).admission(tally, claim.mark(seen), self.now_ms, rules)
    }

    pub(super) fn remember(&mut self, claim: &Claim<'_>, seen: Seen) {
        self.ids.remember(claim.slot, &mut self.books.ids[claim.slot], claim.mark(seen));
    }
}
