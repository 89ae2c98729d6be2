//! A cooperative's debits and credits, as shards number and prove them.
//!
//! Each leg that a shard applies is an **entry** of its account's cooperative, and has that
//! cooperative's next number, from 1. So whoever holds entry `n` can tell whether what comes next is
//! `n + 1`, and a [`CountProof`](crate::CountProof) says whether anything has come next.
//!
//! The entries that one block gives one cooperative are sent together, as an [`Extract`](crate::Extract). Any one
//! credit also has a [proof of its own](crate::CreditProof).
//!
//! Two certified numbers in each entry let a reader find some entries without reading all, and know
//! that none was left out. [`Entry::previous`] links the entries of one account. [`Entry::era`] says
//! how far back the entries are in order of date.

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{AccountId, Amount, Digest, Memo, RequestKey, Side};

/// A debit or a credit that has been applied.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Entry {
    /// Its place among all of its cooperative's entries, from 1.
    pub number: u64,
    /// The transfer's id.
    pub key: RequestKey,
    /// The transfer's digest. A credit has none unless it is of format 1, since its payee could test guesses at the other legs.
    pub request: Option<Digest>,
    /// What the transfer was for.
    pub memo: Memo,
    /// The leg's number in the transfer.
    pub leg: u16,
    /// Which way the money moved.
    pub side: Side,
    /// Whose money.
    pub account: AccountId,
    /// How much.
    pub amount: Amount,
    /// A credit's payer or a debit's payee, if there is only one. An entry of format 1 has none.
    pub other: Option<AccountId>,
    /// The account's balance after it, including what was held.
    pub balance: Amount,
    /// The number of the account's entry before this one, or 0.
    pub previous: u64,
    /// The block of the account's shard that applied it.
    pub height: u64,
    /// That block's time.
    pub time_ms: u64,
    /// That block's [booked date](crate::booked), by which the entry counts in a period.
    pub booked_ms: u64,
    /// How many entries the cooperative had had when its shard's time last stepped back, or 0. The
    /// entries after that many, up to this one, are in order of date.
    pub era: u64,
}

impl Entry {
    /// What it added to its account's balance. No amount is too large for that.
    pub fn change(&self) -> i64 {
        let amount = self.amount.0.cast_signed();
        if self.side == Side::Credit { amount } else { amount.wrapping_neg() }
    }

    /// The account's balance before it.
    pub fn balance_before(&self) -> Amount {
        Amount(self.balance.0.wrapping_sub_signed(self.change()))
    }
}

/// The times of the ids that are bound to an era, and for whose transfers a shard holds debits of one
/// cooperative. Each of those may yet make an entry, whatever the date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Holds {
    /// The earliest of them.
    pub earliest_ms: u64,
    /// The latest.
    pub latest_ms: u64,
}

/// A cooperative's debits for bound ids whose blocks are dated too early to have admitted those ids, so
/// that a search by date would miss them. The date stepped back while the shard waited for home's commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Backdated {
    /// All of them come after the entry of this number.
    pub after: u64,
    /// The latest time of their ids.
    pub latest_ms: u64,
}
