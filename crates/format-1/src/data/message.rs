//! What shards say to each other in order to commit a transfer.

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};

use tallyport_protocol::{Amount, Digest, Few, Reason, RequestKey, Side, Ticket};

use crate::data::{AccountId, Credit, SignedRequest, StandingVote};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Posting {
    pub leg: u16,
    pub side: Side,
    pub account: AccountId,
    pub amount: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Refusal {
    pub reason: Reason,
    pub leg: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub enum Message {
    Prepare {
        ticket: Ticket,
        key: RequestKey,
        request: Digest,
        shards: u16,
        postings: Few<Posting>,
        reference: String,
    },
    Vote {
        ticket: Ticket,
        refusal: Option<Refusal>,
    },
    Commit(Ticket),
    Abort(Ticket),
    Standing(StandingVote),
    Heeded(u64),
    Credit(Credit),
    Heartbeat,
    Draw {
        ticket: Ticket,
        signed: Arc<SignedRequest>,
    },
    Pledge(Digest),
    Release(Digest),
}

impl Message {
    pub(crate) fn weight(&self) -> u32 {
        match self {
            Self::Prepare { postings, .. } => 1 + postings.len() as u32,
            Self::Vote { .. } | Self::Commit(_) | Self::Abort(_) => 1,
            Self::Standing(vote) => 1 + vote.cover.weight(),
            Self::Credit(credit) => 1 + credit.postings.len() as u32,
            Self::Draw { signed, .. } => 1 + signed.weight(),
            Self::Heeded(_) | Self::Heartbeat | Self::Pledge(_) | Self::Release(_) => 1,
        }
    }
}
