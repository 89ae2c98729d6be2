//! Format 1's values as the present protocol's. This is the one file here that follows the present format.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{self as present, Few, Finality, decode_within, encode_large};

use crate::{Decisions, data::*};

/// A value as a type that has kept its encoding.
pub fn recode<T: BorshDeserializeBounded>(value: &impl BorshSerialize) -> T {
    decode_within(&encode_large(value), usize::MAX).expect("the two types have one encoding")
}

fn each<'a, Old, New: From<&'a Old>>(items: &'a [Old]) -> Few<New> {
    items.iter().map(New::from).collect()
}

impl Decisions {
    /// Where in history the block belongs.
    pub fn filing(&self) -> present::catalog::Filing {
        let catalog::Filing { segment, closing } = &self.filing;
        present::catalog::Filing { segment: *segment, closing: recode(closing) }
    }

    /// What history keeps of them, given the proof that their block is final.
    pub fn with_finality(&self, finality: Finality) -> present::BlockDecisions {
        recode(&(finality, &self.list, &self.requests, &self.entries))
    }
}

impl From<AccountId> for present::AccountId {
    fn from(AccountId { cooperative, member }: AccountId) -> Self {
        Self { cooperative, member: member.into() }
    }
}

impl From<Account> for present::Account {
    fn from(Account { balance, held, status, last_entry }: Account) -> Self {
        Self { balance, held, status, last_entry }
    }
}

impl From<&Posting> for present::Posting {
    fn from(&Posting { leg, side, account, amount }: &Posting) -> Self {
        Self { leg, side, account: account.into(), amount }
    }
}

impl From<&SignedRequest> for present::SignedRequest {
    /// A request keeps its encoding, and so its digest and its signatures.
    fn from(SignedRequest { request, signatures, .. }: &SignedRequest) -> Self {
        Self::new(recode(request), signatures.to_vec())
    }
}

impl SignedRequest {
    /// A request that has started, without its submitter's signature, which a frame would now have.
    pub fn cosigned(&self) -> present::SignedRequest {
        let present::SignedRequest { request, signatures, .. } = self.into();
        let debits = request.transfer().into_iter().flat_map(|transfer| &transfer.debits);
        let payers = BTreeSet::from_iter(debits.map(|leg| leg.account.cooperative));
        let own = payers.range(..request.key.submitter).count();
        let others = signatures.iter().enumerate().filter(|&(at, _)| at != own);
        present::SignedRequest::new(request, others.map(|(_, &it)| it).collect())
    }
}

impl From<&Cover> for present::Cover {
    fn from(cover: &Cover) -> Self {
        let runs = cover.runs.iter().map(|run| [run.first, run.end - 1].map(u64::from));
        Self::of_runs(cover.cooperative, runs)
    }
}

impl From<&Message> for present::Message {
    fn from(message: &Message) -> Self {
        match *message {
            Message::Prepare { ticket, key, request, shards, ref postings, ref reference } => {
                let (postings, memo) =
                    (each(postings), present::Memo::of_reference(reference.clone()));
                Self::Prepare { ticket, key, request, shards, postings, other: None, memo }
            }
            Message::Vote { ticket, refusal } => Self::Vote { ticket, refusal: recode(&refusal) },
            Message::Commit(ticket) => Self::Commit(ticket),
            Message::Abort(ticket) => Self::Abort(ticket),
            Message::Standing(StandingVote { number, ref cover, .. }) => {
                let cover = Arc::new(cover.as_ref().into());
                Self::Standing(present::StandingVote { number, cover })
            }
            Message::Heeded(number) => Self::Heeded(number),
            Message::Credit(Credit { key, request, shards, ref postings, ref reference }) => {
                let (postings, memo) =
                    (each(postings), present::Memo::of_reference(reference.clone()));
                Self::Credit(present::Credit { key, request, shards, postings, payer: None, memo })
            }
            Message::Heartbeat => Self::Heartbeat,
            Message::Draw { ticket, ref signed } => {
                Self::Draw { ticket, signed: Arc::new(signed.cosigned()) }
            }
            Message::Pledge(request) => Self::Pledge(request),
            Message::Release(request) => Self::Release(request),
        }
    }
}
