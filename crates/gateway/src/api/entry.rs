//! An entry, as JSON or a line of CSV.

use serde::{Deserialize, Serialize};
use tallyport_client::cursor_of;
use tallyport_protocol::{
    self as protocol, AccountId, Network, RequestId, RequestName, ReturnReason,
};
use utoipa::{IntoParams, ToSchema};

use crate::{Opened, PartyNames};

/// Which fields an entry is shown with.
#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Fields {
    /// Whether each entry has its transfer's `name`.
    #[serde(default)]
    #[param(required = false)]
    pub names: bool,
}

/// A certified debit or credit of one of the cooperative's accounts.
#[derive(Clone, Serialize, ToSchema)]
pub struct Entry {
    /// Its place among all of the cooperative's entries: from 1, without gaps, except that a resume of
    /// its shard adds 10^13 to all later ones.
    pub cursor: u64,
    #[schema(value_type = String, examples("2:9"))]
    pub account: AccountId,
    #[schema(inline)]
    pub side: Side,
    pub amount: u64,
    /// The account's balance after it.
    pub balance: u64,
    /// The id of an own transfer, or the alias of another cooperative's. No other transfer has it here.
    #[schema(value_type = String, format = "uuid")]
    pub transfer: RequestId,
    /// The cooperative that made the transfer.
    pub submitter: u32,
    pub reference: String,
    /// The block that applied it.
    pub height: u64,
    pub time_ms: u64,
    /// The account that paid a credit. It is null for a debit, for several payers, and before format 2.
    #[schema(value_type = Option<String>, examples("1:7"))]
    pub payer: Option<AccountId>,
    /// The account that a debit paid. It is null for a credit, for several payees, and before format 2.
    #[schema(value_type = Option<String>)]
    pub payee: Option<AccountId>,
    /// The payer's own id for the payment, which may be empty.
    pub end_to_end: String,
    /// If it is a return, the `transfer` of the entry that it pays back.
    #[schema(value_type = Option<String>, format = "uuid")]
    pub return_of: Option<RequestId>,
    /// If it is a return, its code of ISO 20022.
    #[schema(value_type = Option<String>, examples("AC04"))]
    pub return_reason: Option<ReturnReason>,
    /// With `names=true`: `SUBMITTER.ID`, where `ID` is the id that the submitter knows.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, nullable = false)]
    pub name: Option<RequestName>,
    /// The date at which it counts in a period. It differs from `time_ms` only after its shard's date has jumped.
    /// A CSV file has no such column.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub booked_ms: Option<u64>,
    /// In a credit, what the payer's cooperative has called the payer, if anything.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub payer_name: Option<String>,
    /// The same for the payee. Nobody has checked it against the account.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub payee_name: Option<String>,
    /// Present if the credit has names that this gateway cannot open.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub names_sealed: Option<bool>,
}

#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Debit,
    Credit,
}

impl Fields {
    pub const ALL: Self = Self { names: true };

    /// The first line of a CSV file of entries.
    pub fn heading(self, has_party_names: bool) -> String {
        let parties = if has_party_names { ",payer_name,payee_name,names_sealed" } else { "" };
        let name = if self.names { ",name" } else { "" };
        format!(
            "cursor,account,side,amount,balance,transfer,submitter,reference,height,time_ms,\
             payer,payee,end_to_end,return_of,return_reason{name}{parties}\n"
        )
    }

    /// A line of a file with this heading that has only a balance at a cursor, with `kind` in place of a side.
    pub fn balance_line(
        heading: &str,
        cursor: u64,
        account: Option<AccountId>,
        kind: &str,
        balance: u64,
    ) -> String {
        let account = account.map(|it| it.to_string()).unwrap_or_default();
        let cells = format!("{cursor},{account},{kind},,{balance}");
        let empty = heading.matches(',').count() - cells.matches(',').count();
        format!("{cells}{}\n", ",".repeat(empty))
    }

    pub fn show(self, network: &Network, opened: Opened) -> Entry {
        let (names_sealed, Opened { entry, names }) = (opened.is_sealed().then_some(true), opened);
        let PartyNames { payer, payee } = names.unwrap_or_default();
        let [payer_name, payee_name] = [payer, payee].map(|it| (!it.is_empty()).then_some(it));
        let party = |side| entry.other.filter(|_| entry.side == side);
        let returned = entry.memo.purpose.as_return();
        Entry {
            cursor: cursor_of(network, entry.account.cooperative, entry.number, entry.height),
            account: entry.account,
            side: match entry.side {
                protocol::Side::Debit => Side::Debit,
                protocol::Side::Credit => Side::Credit,
            },
            amount: entry.amount.0,
            balance: entry.balance.0,
            transfer: entry.key.id_at(entry.account.cooperative),
            submitter: entry.key.submitter.0,
            reference: entry.memo.reference.clone(),
            height: entry.height,
            time_ms: entry.time_ms,
            booked_ms: Some(entry.booked_ms),
            name: self.names.then(|| entry.key.name()),
            payer: party(protocol::Side::Credit),
            payee: party(protocol::Side::Debit),
            end_to_end: entry.memo.end_to_end.clone(),
            return_of: returned.map(|it| it.of.id_at(entry.account.cooperative)),
            return_reason: returned.map(|it| it.reason),
            payer_name,
            payee_name,
            names_sealed,
        }
    }
}
