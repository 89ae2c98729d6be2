//! A shard's yes to credits that nobody has asked for yet.

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{AccountId, Cover, Digest, Few, Memo, Posting, RequestKey};

/// Tells a home which accounts of one cooperative it may credit without asking. It replaces the
/// last such vote on that cooperative, so it withdraws whatever it leaves out.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct StandingVote {
    /// The giver's count of its standing votes to this home, which home repeats in its answer.
    pub number: u64,
    /// The accounts.
    pub cover: Arc<Cover>,
}

/// A transfer that home has committed on a standing vote, as the giver of that vote must apply it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Credit {
    /// The transfer's id.
    pub key: RequestKey,
    /// The transfer's digest.
    pub request: Digest,
    /// How many shards it involves, home included.
    pub shards: u16,
    /// The legs on the giver, all of them credits.
    pub postings: Few<Posting>,
    /// The transfer's payer, if it has only one.
    pub payer: Option<AccountId>,
    /// What the transfer is for. Both go into the giver's entries.
    pub memo: Memo,
}
