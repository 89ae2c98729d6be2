//! From the lab's own types to the system's, and back.
//!
//! The checker shares no type with what it checks, so a run and the simulator both pass through here.

use std::collections::BTreeMap;

use tallyport::folder;
use tallyport_client::{self as client, Decided, Error};
use tallyport_protocol::{
    self as protocol, AccountId, AccountStatus, Amount, Malformed, ShardId, Side,
};

use crate::{
    balances::{Balance, Start, Status},
    entries::Entry,
    history::{Outcome, Reason, Record},
    size::{Account, Size},
    trace::{Leg, Transfer},
};

impl From<folder::Size> for Size {
    fn from(size: folder::Size) -> Self {
        let folder::Size { shards, cooperatives, accounts_per_cooperative, opening_balance } = size;
        Self { shards, cooperatives, accounts_per_cooperative, opening_balance }
    }
}

impl From<Size> for folder::Size {
    fn from(size: Size) -> Self {
        let Size { shards, cooperatives, accounts_per_cooperative, opening_balance } = size;
        Self { shards, cooperatives, accounts_per_cooperative, opening_balance }
    }
}

fn account(id: AccountId) -> Account {
    Account { cooperative: id.cooperative.0, member: id.member }
}

pub fn account_id(account: Account) -> AccountId {
    AccountId::new(account.cooperative, account.member)
}

pub fn action(transfer: &Transfer) -> protocol::Action {
    let leg = |&(a, amount): &Leg| protocol::Leg { account: account_id(a), amount: Amount(amount) };
    protocol::Action::Transfer(protocol::Transfer {
        debits: transfer.debits.iter().map(leg).collect(),
        credits: transfer.credits.iter().map(leg).collect(),
        ..Default::default()
    })
}

pub fn transfer(transfer: &protocol::Transfer) -> Transfer {
    let leg = |leg: &protocol::Leg| (account(leg.account), leg.amount.0);
    let [debits, credits] =
        [&transfer.debits, &transfer.credits].map(|legs| legs.iter().map(leg).collect());
    Transfer { debits, credits }
}

/// An account as a run leaves it.
pub fn balance((id, state): (AccountId, protocol::Account)) -> Balance {
    Balance { account: account(id), balance: state.balance.0, held: state.held.0 }
}

/// An account as a run finds it, if it exists.
pub fn start((id, state): (AccountId, protocol::Account)) -> Option<Start> {
    let status = match state.status {
        AccountStatus::Unknown => return None,
        AccountStatus::Open => Status::Open,
        AccountStatus::Frozen => Status::Frozen,
        AccountStatus::Blocked => Status::Blocked,
        AccountStatus::Closed => Status::Closed,
    };
    Some(Start { account: account(id), balance: state.balance.0, status })
}

/// An entry as the checker takes it.
pub fn entry(entry: &protocol::Entry) -> Entry {
    let &protocol::Entry { number, account, height, leg, side, amount, balance, .. } = entry;
    let account = self::account(account);
    let is_credit = side == Side::Credit;
    let leg = Some(leg);
    Entry { number, account, height, leg, is_credit, amount: amount.0, balance: balance.0 }
}

/// Completes a record with a client's answer to a transfer.
pub fn with_decision(record: Record, answer: Result<Decided, Error>) -> Record {
    match answer {
        Ok(decided) => with_outcome(record, decided.outcome(), decided.heights()),
        Err(error) => with_error(record, &error),
    }
}

pub fn with_outcome(
    record: Record,
    outcome: protocol::Outcome,
    heights: BTreeMap<ShardId, u64>,
) -> Record {
    let heights = heights.into_iter().map(|(shard, height)| (shard.0, height)).collect();
    let (outcome, reason, leg) = match outcome {
        protocol::Outcome::Committed => (Outcome::Committed, None, None),
        // The submitter's own leg is blamed only when it has cancelled a transfer that nobody completed in time.
        protocol::Outcome::Aborted { reason: protocol::Reason::NotSigned, leg: 0 } => {
            (Outcome::Aborted, Some(Reason::Expired), Some(0))
        }
        protocol::Outcome::Aborted { reason, leg } => (Outcome::Aborted, name(reason), Some(leg)),
        protocol::Outcome::Void(_) => (Outcome::Unknown, None, None),
    };
    Record { outcome, reason, leg, heights, ..record }
}

/// Completes a record with a client's answer to a read.
pub fn with_balance(record: Record, answer: Result<client::Balance, Error>) -> Record {
    match answer {
        Err(error) => with_error(record, &error),
        Ok(client::Balance { account, shard, height, .. }) => Record {
            outcome: Outcome::Read,
            reason: (account.status == AccountStatus::Unknown).then_some(Reason::UnknownAccount),
            heights: vec![(shard.0, height)],
            balance: Some(account.balance.0),
            held: Some(account.held.0),
            ..record
        },
    }
}

/// The outcome stays unknown unless the error says that nothing was sent.
fn with_error(record: Record, error: &Error) -> Record {
    let reason = match error {
        Error::Refused => Reason::Overloaded,
        Error::Malformed(Malformed::UnknownSubmitter(_)) | Error::NoSuchCooperative(_) => {
            Reason::UnknownAccount
        }
        Error::Malformed(_) => Reason::Malformed,
        _ => return record,
    };
    Record { outcome: Outcome::Refused, reason: Some(reason), ..record }
}

/// A reason that no transfer of a trace can have gets no name, and the checker reports the abort.
fn name(reason: protocol::Reason) -> Option<Reason> {
    match reason {
        protocol::Reason::InsufficientFunds => Some(Reason::InsufficientFunds),
        protocol::Reason::FundsHeld => Some(Reason::FundsHeld),
        protocol::Reason::UnknownAccount => Some(Reason::UnknownAccount),
        protocol::Reason::AccountFrozen => Some(Reason::AccountFrozen),
        protocol::Reason::AccountBlocked => Some(Reason::AccountBlocked),
        protocol::Reason::AccountClosed => Some(Reason::AccountClosed),
        protocol::Reason::Expired => Some(Reason::Expired),
        protocol::Reason::ShardUnavailable => Some(Reason::ShardUnavailable),
        protocol::Reason::AccountExists
        | protocol::Reason::AccountInUse
        | protocol::Reason::NotSigned
        | protocol::Reason::LimitReached
        | protocol::Reason::NotReturnable
        | protocol::Reason::OverMaxPayment
        | protocol::Reason::OverNetDebitCap
        | protocol::Reason::NoSuchReservation
        | protocol::Reason::CooperativeSuspended => None,
    }
}
