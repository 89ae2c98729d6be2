//! An entry, as JSON or a line of CSV.

use serde::Serialize;
use tallyport_protocol::{self as protocol, AccountId};
use utoipa::ToSchema;

use super::names::Name;

/// The header of a CSV file of entries.
pub const COLUMNS: &str =
    "cursor,account,side,amount,balance,transfer,submitter,reference,height,time_ms\n";

/// A certified debit or credit of one of the cooperative's accounts.
#[derive(Clone, Serialize, ToSchema)]
pub struct Entry {
    /// Its place among all of the cooperative's entries: from 1, without gaps.
    pub cursor: u64,
    #[schema(value_type = String, examples("2:9"))]
    pub account: AccountId,
    #[schema(inline)]
    pub side: Side,
    pub amount: u64,
    /// The account's balance after it.
    pub balance: u64,
    pub transfer: Name,
    /// The cooperative that made the transfer.
    pub submitter: u32,
    pub reference: String,
    /// The block that applied it.
    pub height: u64,
    pub time_ms: u64,
}

#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Debit,
    Credit,
}

impl From<protocol::Entry> for Entry {
    fn from(entry: protocol::Entry) -> Self {
        Self {
            cursor: entry.number,
            account: entry.account,
            side: match entry.side {
                protocol::Side::Debit => Side::Debit,
                protocol::Side::Credit => Side::Credit,
            },
            amount: entry.amount.0,
            balance: entry.balance.0,
            transfer: Name(entry.key.name_at(entry.account.cooperative)),
            submitter: entry.key.submitter.0,
            reference: entry.reference,
            height: entry.height,
            time_ms: entry.time_ms,
        }
    }
}
