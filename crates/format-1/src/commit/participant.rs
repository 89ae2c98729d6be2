//! A participant's part: vote, and do as home says.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    Backdated, Decision, Digest, Few, Outcome, Reason, RequestKey, ShardId, Side, Ticket,
};

use crate::data::{Message, Posting, Refusal, SignedRequest};

use super::{
    Execution,
    consent::{Claim, Seen},
};

#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub struct Promise {
    pub key: RequestKey,
    pub request: Digest,
    pub shards: u16,
    pub postings: Few<Posting>,
    pub reference: String,
}

impl Promise {
    pub(super) fn weight(&self) -> u32 {
        1 + self.postings.len() as u32
    }
}

fn no_consent(leg: u16) -> Option<Refusal> {
    Some(Refusal { reason: Reason::ShardUnavailable, leg })
}

impl Execution<'_> {
    pub(super) fn vote_on_draw(&mut self, home: ShardId, ticket: Ticket, signed: &SignedRequest) {
        let claim = Claim::new(self.network, self.shard, signed).filter(|it| it.home == home);
        let Some(claim) = claim else {
            return self.send(home, Message::Vote { ticket, refusal: no_consent(0) });
        };
        if let Some(promise) = self.end_pledge(home, claim.promise.request) {
            self.remember(&claim, Seen::Drawn);
            return self.books.promises.insert((home, ticket), promise);
        }
        let refusal = if self.has_consent(&claim) {
            self.remember(&claim, Seen::Drawn);
            self.accounts.check(&claim.promise.postings).err()
        } else {
            no_consent(claim.promise.postings[0].leg)
        };
        if refusal.is_none() {
            self.accounts.hold(&claim.promise.postings);
            self.books.promises.insert((home, ticket), claim.promise);
        }
        self.send(home, Message::Vote { ticket, refusal });
    }

    pub(super) fn vote(&mut self, home: ShardId, ticket: Ticket, promise: Promise) {
        let refusal = match promise.postings.iter().find(|posting| posting.side == Side::Debit) {
            Some(debit) => no_consent(debit.leg),
            None => self.accounts.check(&promise.postings).err(),
        };
        if refusal.is_none() {
            self.books.promises.insert((home, ticket), promise);
        }
        self.send(home, Message::Vote { ticket, refusal });
    }

    pub(super) fn obey_commit(&mut self, home: ShardId, ticket: Ticket) {
        if let Some(promise) = self.books.promises.remove(&(home, ticket)) {
            self.note_if_backdated(&promise);
            self.post(&promise.postings, &promise.reference);
            let Promise { key, request, shards, .. } = promise;
            self.decisions.push(Decision { key, request, outcome: Outcome::Committed, shards });
        }
    }

    fn note_if_backdated(&mut self, Promise { key, postings, .. }: &Promise) {
        let (time_ms, lead_ms) = (key.id.time_ms(), self.network.rules().id_lead_ms.into());
        if key.id.era().is_none() || time_ms.saturating_sub(lead_ms) <= self.now_ms {
            return;
        }
        let debits = postings.iter().filter(|posting| posting.side == Side::Debit);
        for slot in debits.flat_map(|it| self.network.slot(self.shard, it.account.cooperative)) {
            let first = Backdated { after: self.books.entry_counts[slot], latest_ms: time_ms };
            let Backdated { latest_ms, .. } = self.books.backdated[slot].get_or_insert(first);
            *latest_ms = time_ms.max(*latest_ms);
        }
    }

    pub(super) fn obey_abort(&mut self, home: ShardId, ticket: Ticket) {
        if let Some(promise) = self.books.promises.remove(&(home, ticket)) {
            self.accounts.release(&promise.postings);
        }
    }
}
