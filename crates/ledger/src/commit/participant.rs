//! A participant's part: vote, and do as home says.
//!
//! There is no clock here. A shard that gave up on a yes vote by itself could release money that
//! home has already paid out.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_format_1 as format_1;
use tallyport_protocol::{
    Backdated, Decision, Digest, Few, Memo, Message, Outcome, Parties, Posting, Purpose, Reason,
    Refusal, RequestKey, ShardId, Side, SignedRequest, Ticket,
};

use super::{
    Execution,
    consent::{Claim, Seen},
};

/// A yes vote that waits for home's decision.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Promise {
    pub key: RequestKey,
    pub request: Digest,
    /// How many shards the transfer involves.
    pub shards: u16,
    /// This shard's legs, which it holds.
    pub postings: Few<Posting>,
    pub parties: Parties,
    pub memo: Memo,
}

impl Promise {
    /// What it costs to keep, in legs.
    pub fn weight(&self) -> u32 {
        1 + self.postings.len() as u32 + self.memo.weight()
    }
}

/// The no of a shard that will not take home's word for a debit. A correct home gets it only when it
/// is very late, or when a clock is wrong.
fn no_consent(leg: u16) -> Option<Refusal> {
    Some(Refusal { reason: Reason::ShardUnavailable, leg })
}

impl Execution<'_> {
    /// Answers a draw, unless a pledge has done so.
    pub(super) fn vote_on_draw(&mut self, home: ShardId, ticket: Ticket, signed: &SignedRequest) {
        let claim = Claim::new(self.network, self.shard, signed).filter(|it| it.home == home);
        let Some(claim) = claim else {
            return self.send(home, Message::Vote { ticket, refusal: no_consent(0) });
        };
        if let Some(promise) = self.end_pledge(home, claim.promise.request) {
            self.remember(&claim, Seen::Drawn);
            return self.books.promises.insert((home, ticket), promise);
        }
        let refusal = if !self.is_new_draw(&claim) {
            no_consent(claim.promise.postings[0].leg)
        } else if let Some(leg) = self.unsigned_leg(signed, &claim.promise.request) {
            Some(Refusal { reason: Reason::NotSigned, leg })
        } else {
            self.remember(&claim, Seen::Drawn);
            self.check_claim(&claim).err()
        };
        if refusal.is_none() {
            self.accounts.hold(&claim.promise.postings);
            self.count_hold(&claim.promise.postings, Purpose::Payment);
            self.books.promises.insert((home, ticket), claim.promise);
        }
        self.send(home, Message::Vote { ticket, refusal });
    }

    /// Answers a prepare, which may only credit, or answer a reservation that was made for a cooperative of home.
    pub(super) fn vote(&mut self, home: ShardId, ticket: Ticket, promise: Promise) {
        let (Promise { key, postings, parties, .. }, purpose) = (&promise, promise.memo.purpose);
        let is_payees = postings.len() == 1
            && parties.payee.is_some_and(|it| it.cooperative == key.submitter)
            && self.network.shard_of(key.submitter) == Some(home);
        let debit = postings.iter().find(|posting| posting.side == Side::Debit);
        let refusal = match (debit, purpose.answered_reservation()) {
            (Some(_), Some(of)) if is_payees => {
                self.check_answer(postings, of, parties.payee, &promise.memo).err()
            }
            (Some(debit), _) => no_consent(debit.leg),
            (None, _) => self.check(postings).err(),
        };
        if refusal.is_none() {
            self.hold(postings, purpose);
            self.books.promises.insert((home, ticket), promise);
        }
        self.send(home, Message::Vote { ticket, refusal });
    }

    /// Applies a transfer, and records that for the receipt.
    ///
    /// On the final chain the promise is always there. It can be missing from a block that a slow
    /// replica is shown in a view long past, and such a block must fail its vote, not the replica.
    pub(super) fn obey_commit(&mut self, home: ShardId, ticket: Ticket) {
        if let Some(promise) = self.books.promises.remove(&(home, ticket)) {
            self.note_if_backdated(&promise);
            self.discount_hold(&promise.postings, promise.memo.purpose);
            self.post(promise.key, &promise.postings, promise.parties, &promise.memo);
            let Promise { key, request, shards, .. } = promise;
            self.decisions.push(Decision { key, request, outcome: Outcome::Committed, shards });
        }
    }

    /// Only a participant can apply a bound id in a later era than the one that admitted it.
    fn note_if_backdated(&mut self, Promise { key, postings, .. }: &Promise) {
        let (time_ms, lead_ms) = (key.id.time_ms(), self.network.rules().id_lead_ms.into());
        if key.id.era().is_none() || time_ms.saturating_sub(lead_ms) <= self.now_ms {
            return;
        }
        let debits = postings.iter().filter(|posting| posting.side == Side::Debit);
        for slot in debits.flat_map(|it| self.network.slot(self.shard, it.account.cooperative)) {
            let own = &mut self.books.cooperatives[slot];
            let first = Backdated { after: own.entries.count, latest_ms: time_ms };
            let Backdated { latest_ms, .. } = own.backdated.get_or_insert(first);
            *latest_ms = time_ms.max(*latest_ms);
        }
    }

    /// Releases a transfer's holds, if this shard voted yes.
    pub(super) fn obey_abort(&mut self, home: ShardId, ticket: Ticket) {
        if let Some(promise) = self.books.promises.remove(&(home, ticket)) {
            self.release(&promise.postings, promise.memo.purpose);
            self.discount_hold(&promise.postings, promise.memo.purpose);
        }
    }
}

impl From<&format_1::commit::participant::Promise> for Promise {
    fn from(old: &format_1::commit::participant::Promise) -> Self {
        Self {
            key: old.key,
            request: old.request,
            shards: old.shards,
            postings: old.postings.iter().map(Posting::from).collect(),
            parties: Parties::default(),
            memo: Memo::of_reference(old.reference.clone()),
        }
    }
}
