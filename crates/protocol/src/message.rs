//! What shards say to each other in order to commit a transfer.
//!
//! [Streams](crate::Batch) carry these, and the ledger's `commit` module acts on them.

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{
    AccountId, Amount, Credit, Digest, Few, Memo, Pausing, Reason, RequestKey, SignedRequest,
    StandingVote,
};

/// Home's number for one attempt to commit across shards. It is never used twice, and it ties a
/// vote or a decision to the prepare that it answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct Ticket(pub u64);

/// Which way a leg moves money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub enum Side {
    /// Out of the account.
    Debit,
    /// Into it.
    Credit,
}

/// A leg, as the shard that has its account sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Posting {
    /// The leg's number in its transfer.
    pub leg: u16,
    /// Which way.
    pub side: Side,
    /// Whose money.
    pub account: AccountId,
    /// How much.
    pub amount: Amount,
}

/// A no vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Refusal {
    /// Why.
    pub reason: Reason,
    /// The number of the leg at fault.
    pub leg: u16,
}

/// One step of the commit protocol.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub enum Message {
    /// Home asks a shard that is only credited, or that has the reservation, to vote.
    Prepare {
        /// Names this prepare.
        ticket: Ticket,
        /// The transfer's id.
        key: RequestKey,
        /// The transfer's digest.
        request: Digest,
        /// How many shards it involves, home included.
        shards: u16,
        /// The legs on that shard.
        postings: Few<Posting>,
        /// The transfer's payer if those are credits, and otherwise its payee, if it has only one.
        other: Option<AccountId>,
        /// What the transfer is for. Both go into that shard's entries.
        memo: Memo,
    },
    /// A shard tells home its vote. After a yes it holds the debits until home decides.
    Vote {
        /// The prepare that this answers.
        ticket: Ticket,
        /// `None` for yes.
        refusal: Option<Refusal>,
    },
    /// Home has decided to commit.
    Commit(Ticket),
    /// Home has decided to abort.
    Abort(Ticket),
    /// A shard votes yes on all credits to some of its accounts, until further notice.
    Standing(StandingVote),
    /// Home has taken the standing vote with this number, and relies on no earlier one.
    Heeded(u64),
    /// Home has committed a transfer on a standing vote.
    Credit(Credit),
    /// Nothing. Its acknowledgement shows home that the giver of a standing vote is up.
    Heartbeat,
    /// The prepare for a shard that is debited, which checks its payers' signatures itself.
    Draw {
        /// Names this prepare.
        ticket: Ticket,
        /// The whole request.
        signed: Arc<SignedRequest>,
    },
    /// A shard holds its debits in the transfer with this digest and votes yes, before home has asked.
    Pledge(Digest),
    /// Home had no use for that pledge.
    Release(Digest),
    /// A cooperative's home sends some of its state to the shard that has its copy.
    Part(Part),
    /// A step of the pause before a move.
    Pausing(Pausing),
    /// A shard tells one that was empty, and has been given a cooperative, which periods may be final.
    Booked {
        /// The sender's epoch.
        epoch: u32,
        /// Its [booked date](crate::booked).
        booked_ms: u64,
    },
}

/// Some of a cooperative's state, in an encoding that only the ledger knows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Part {
    /// The receiver's [slot](crate::Directory::slots) for it.
    pub slot: u32,
    /// What is in it.
    pub bytes: Arc<[u8]>,
}

impl Part {
    /// So many bytes cost as much to carry and to apply as one leg.
    pub const BYTES_PER_WEIGHT: usize = 64;
}

impl Message {
    /// Whether it is a step of a transfer or of a move, which somebody may be waiting for. The others keep standing votes up.
    pub fn is_of_a_transfer(&self) -> bool {
        !matches!(self, Self::Standing(_) | Self::Heeded(_) | Self::Heartbeat)
    }

    /// What it costs to carry, in legs.
    pub fn weight(&self) -> u32 {
        match self {
            Self::Prepare { postings, memo, .. } => 1 + postings.len() as u32 + memo.weight(),
            Self::Vote { .. } | Self::Commit(_) | Self::Abort(_) | Self::Booked { .. } => 1,
            Self::Standing(vote) => 1 + vote.cover.weight(),
            Self::Credit(credit) => 1 + credit.postings.len() as u32 + credit.memo.weight(),
            Self::Part(part) => 1 + (part.bytes.len() / Part::BYTES_PER_WEIGHT) as u32,
            Self::Pausing(step) => step.weight(),
            Self::Draw { signed, .. } => 1 + signed.weight(),
            Self::Heeded(_) | Self::Heartbeat | Self::Pledge(_) | Self::Release(_) => 1,
        }
    }
}
