//! A shard debits its accounts only on their owners' signatures, and only once for each.
//!
//! Home has checked those signatures too, but a shard does not take home's word for its own money. So
//! even five liars in another shard cannot spend it, nor make it pay a signed request twice or late.
//!
//! The shard remembers each request that it has seen as a *mark*: the time of its id, and a hash of
//! its digest. Marks are kept and forgotten exactly as ids are (`../ids/`), in a second queue for each
//! cooperative. Only that cooperative's signature can add to its queue. A mark that is too old to
//! be remembered is refused for ever.

use tallyport_protocol::{Domain, Few, Network, Posting, RequestId, ShardId, Side, SignedRequest};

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
            reference: transfer.reference.clone(),
        };
        Some(Self { signed, home, promise, slot: ids::slot_of_marks(network, shard, payer)? })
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
            && claim.signed.is_signed_on(self.network, self.shard, &claim.promise.request)
    }

    pub(super) fn admission(&self, claim: &Claim<'_>, seen: Seen) -> Admission {
        let (tally, rules) = (&self.books.ids[claim.slot], self.network.rules());
        self.ids.of(claim.slot).admission(tally, claim.mark(seen), self.now_ms, rules)
    }

    pub(super) fn remember(&mut self, claim: &Claim<'_>, seen: Seen) {
        self.ids.remember(claim.slot, &mut self.books.ids[claim.slot], claim.mark(seen));
    }
}
