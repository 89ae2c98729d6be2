//! A shard debits its accounts only on their owners' signatures, and only once for each.
//!
//! Home has checked those signatures too, but a shard does not take home's word for its own money. So
//! even five liars in another shard cannot spend it, nor make it pay a signed request twice or late.
//!
//! The shard remembers each request that it has seen as a *mark*: the time of its id, and a hash of
//! its digest. Marks are kept and forgotten exactly as ids are (`../ids/`), in a second queue for each
//! cooperative. Only that cooperative's signature can add to its queue. A mark that is too old to
//! be remembered is refused for ever.
//!
//! An id that is bound to an era names home's, and this shard's date may step back by itself. So for such
//! an id the payer must also give a *permit*: it uses up the same id, bound to this shard's era. The
//! next step back ends every permit, and so a debit that the date had ruled out stays ruled out.

use tallyport_protocol::{
    Domain, Few, Memo, Network, Parties, Posting, RequestId, ShardId, Side, SignedRequest,
};

use super::{Execution, Promise};
use crate::{Admission, ids};

const MARK: Domain = Domain::new("tallyport mark");

/// The two ways in which a request can reach a shard that it debits.
#[derive(Clone, Copy)]
pub(crate) enum Seen {
    Previewed,
    Drawn,
}

/// What a request of another home asks of one shard that it debits. The signatures are unchecked.
pub(crate) struct Claim<'a> {
    pub signed: &'a SignedRequest,
    pub home: ShardId,
    pub promise: Promise,
    /// Where the first of its payers on that shard keeps its marks.
    pub slot: usize,
    /// Where it keeps its own ids.
    own_slot: usize,
}

impl<'a> Claim<'a> {
    /// `None` unless the request is a well-formed transfer that debits `shard` from another home.
    pub fn new(network: &Network, shard: ShardId, signed: &'a SignedRequest) -> Option<Self> {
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
            parties: Parties::of(transfer),
            memo: Memo::of(transfer),
        };
        let (slot, own_slot) =
            (ids::slot_of_marks(network, shard, payer)?, network.slot(shard, payer)?);
        Some(Self { signed, home, promise, slot, own_slot })
    }

    pub fn mark(&self, seen: Seen) -> RequestId {
        let hash = MARK.hash(&(self.promise.request, seen as u8));
        self.promise.key.id.with_tail(&hash)
    }
}

impl Execution<'_> {
    /// Whether this shard's payers have signed a draw's request, which it has not been drawn for before.
    /// Home starts a transfer by its expiry, and waits no longer than the vote deadline.
    pub(super) fn has_consent(&self, claim: &Claim<'_>) -> bool {
        let started_ms = self.now_ms.saturating_sub(self.network.rules().vote_deadline_ms.into());
        self.admission(claim, Seen::Drawn) == Admission::Fresh
            && !claim.signed.request.has_expired(started_ms)
            && self.is_permitted(claim)
            && claim.signed.is_signed_on(self.network, self.shard, &claim.promise.request)
    }

    /// Whether the request has its payer's permit for this era, or needs none.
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
