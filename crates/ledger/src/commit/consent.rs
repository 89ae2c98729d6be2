//! A shard debits its accounts only on their owners' signatures, and only once for each.
//!
//! Only a cooperative's own shard checks its signatures, and takes nobody's word for them. So
//! even five liars in another shard cannot spend it, nor make it pay a signed request twice or late.
//!
//! The shard remembers each request that it has seen as a *mark*: the time of its id, and a hash of
//! its digest. Marks are kept and forgotten exactly as ids are (`../ids/`), in a second queue for each
//! of its payers here. Only that cooperative's signature can add to its queue. A mark that is too old to
//! be remembered is refused for ever.
//!
//! An id that is bound to an era names home's, and this shard's date may step back by itself. So for such
//! an id the payer must also give a *permit*: it uses up the same id, bound to this shard's era. The
//! next step back ends every permit, and so a debit that the date had ruled out stays ruled out. Format 3 holds nothing for such an id.

use std::collections::BTreeSet;

use tallyport_protocol::{
    Digest, Domain, Few, Memo, Network, Parties, Posting, Purpose, Reason, Refusal, RequestId,
    ShardId, Side, SignedRequest,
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
    /// Where each of its payers on that shard keeps its marks.
    pub slots: BTreeSet<usize>,
    /// Where the first of them keeps its own ids.
    own_slot: usize,
}

impl<'a> Claim<'a> {
    /// `None` unless the request is a well-formed payment that debits `shard` from another home.
    pub fn new(network: &Network, shard: ShardId, signed: &'a SignedRequest) -> Option<Self> {
        let request = &signed.request;
        let home = request.check(network).ok().filter(|&home| home != shard)?;
        let transfer = request.transfer().filter(|it| it.purpose == Purpose::Payment)?;
        // It needs no co-payer's signature, so it must claim nothing at any date.
        if request.wants_signatures() && network.has_format_3() {
            return None;
        }
        let is_here = |it: &Posting| network.shard_of(it.account.cooperative) == Some(shard);
        let postings = Few::from_iter(transfer.postings().filter(is_here));
        let payer = postings.first().filter(|first| first.side == Side::Debit)?.account.cooperative;
        let debits = postings.iter().filter(|posting| posting.side == Side::Debit);
        let slots =
            debits.map(|debit| ids::slot_of_marks(network, shard, debit.account.cooperative));
        let slots = slots.collect::<Option<_>>()?;
        let promise = Promise {
            key: request.key,
            request: request.digest(network),
            shards: request.shards(network).len() as u16,
            postings,
            parties: Parties::of(transfer),
            memo: Memo::of(transfer),
        };
        Some(Self {
            signed,
            home,
            promise,
            slots,
            own_slot: ids::slot_of_ids(network, shard, payer)?,
        })
    }

    pub fn mark(&self, seen: Seen) -> RequestId {
        mark(self.promise.key.id, self.promise.request, seen)
    }
}

fn mark(id: RequestId, request: Digest, seen: Seen) -> RequestId {
    id.with_tail(&MARK.hash(&(request, seen as u8)))
}

impl Execution<'_> {
    /// Marks a request as drawn for its co-payers that live at its home. A move may part them from the submitter, or have
    /// brought them together, and the other shard could then debit them once more.
    pub(super) fn mark_co_payers(
        &mut self,
        signed: &SignedRequest,
        digest: Digest,
    ) -> Result<(), Refusal> {
        if signed.signatures.is_empty() || !self.network.has_format_3() {
            return Ok(());
        }
        let (request, rules) = (&signed.request, self.network.rules());
        let mark = mark(request.key.id, digest, Seen::Drawn);
        for payer in request.cosigners(self.network) {
            let Some(slot) = ids::slot_of_marks(self.network, self.shard, payer) else { continue };
            let admission =
                self.ids.of(slot).admission(&self.books.ids[slot], mark, self.now_ms, rules);
            match admission {
                Admission::Fresh => self.ids.remember(slot, &mut self.books.ids[slot], mark),
                // No draw can use it either.
                Admission::Forgotten => {}
                Admission::Used | Admission::Premature => {
                    let mut legs = request.transfer().into_iter().flat_map(|it| it.postings());
                    let leg =
                        legs.find(|it| it.account.cooperative == payer).map_or(0, |it| it.leg);
                    return Err(Refusal { reason: Reason::ShardUnavailable, leg });
                }
            }
        }
        Ok(())
    }

    /// Whether a draw is in time and permitted, and this shard has not been drawn on for its request before.
    /// Home starts a transfer by its expiry, and waits no longer than the vote deadline.
    pub(super) fn is_new_draw(&self, claim: &Claim<'_>) -> bool {
        let started_ms = self.now_ms.saturating_sub(self.network.rules().vote_deadline_ms.into());
        self.check_arrived(&claim.promise.postings).is_ok()
            && self.is_unseen(claim, Seen::Drawn)
            && !claim.signed.request.has_expired(started_ms)
            && self.is_permitted(claim)
    }

    /// Whether the request has its payer's permit for this era, or needs none.
    pub(super) fn is_permitted(&self, claim: &Claim<'_>) -> bool {
        let (id, slot, rules) = (claim.promise.key.id, claim.own_slot, self.network.rules());
        let admission =
            |id| self.ids.of(slot).admission(&self.books.ids[slot], id, self.now_ms, rules);
        id.era().is_none()
            || (!self.books.has_outlived(id)
                && !self.is_ambiguous(id)
                && admission(self.books.era.bind(id)) == Admission::Used)
    }

    /// Whether the request's mark is fresh for every one of its payers here.
    pub(super) fn is_unseen(&self, claim: &Claim<'_>, seen: Seen) -> bool {
        let (mark, rules) = (claim.mark(seen), self.network.rules());
        claim.slots.iter().all(|&slot| {
            self.ids.of(slot).admission(&self.books.ids[slot], mark, self.now_ms, rules)
                == Admission::Fresh
        })
    }

    pub(super) fn remember(&mut self, claim: &Claim<'_>, seen: Seen) {
        let mark = claim.mark(seen);
        claim
            .slots
            .iter()
            .for_each(|&slot| self.ids.remember(slot, &mut self.books.ids[slot], mark));
    }
}
