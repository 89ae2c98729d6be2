//! What a gateway's answers mean, in the words of a history.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hyper::Response;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tallyport_client::IdempotencyKey;
use tallyport_protocol::RequestId;
use tallyport_protocol::STAY_HEIGHTS;
use uuid::Uuid;

use super::door::is_transient;
use crate::{
    history::{Outcome, Reason, Record},
    size::Account,
    trace::{self, Transfer},
};

/// A transfer as a gateway takes it.
#[derive(Serialize)]
pub struct Order {
    debits: Vec<Leg>,
    credits: Vec<Leg>,
}

#[derive(Serialize)]
struct Leg {
    account: Account,
    amount: u64,
}

impl From<&Transfer> for Order {
    fn from(Transfer { debits, credits }: &Transfer) -> Self {
        let leg = |&(account, amount): &trace::Leg| Leg { account, amount };
        Self {
            debits: debits.iter().map(leg).collect(),
            credits: credits.iter().map(leg).collect(),
        }
    }
}

/// How an operation ended: all of its record but the number and the times.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ending {
    pub outcome: Outcome,
    pub reason: Option<Reason>,
    pub leg: Option<u16>,
    pub heights: BTreeMap<u16, u64>,
    pub balance: Option<u64>,
    pub held: Option<u64>,
}

impl Ending {
    pub const UNKNOWN: Self = Self::new(Outcome::Unknown, None);

    const fn new(outcome: Outcome, reason: Option<Reason>) -> Self {
        Self { outcome, reason, leg: None, heights: BTreeMap::new(), balance: None, held: None }
    }

    pub const fn refused(reason: Reason) -> Self {
        Self::new(Outcome::Refused, Some(reason))
    }

    /// Completes a record.
    pub fn of(self, record: Record) -> Record {
        let Self { outcome, reason, leg, heights, balance, held } = self;
        let heights = heights.into_iter().collect();
        Record { outcome, reason, leg, heights, balance, held, ..record }
    }
}

/// What a gateway says of a transfer.
#[derive(Debug)]
pub enum Answer {
    /// The network has certified an outcome, and there is a receipt under this id.
    Decided(Uuid, Ending),
    /// It has no certified outcome, and never will.
    Void(Reason),
    /// Co-payers have yet to sign.
    Unsigned(Proposal),
    /// This call was turned away for lack of room.
    Overloaded,
    /// There is no outcome for now.
    Open,
}

/// A transfer that waits for signatures.
#[derive(Debug)]
pub struct Proposal {
    pub id: Uuid,
    /// The cooperatives that have yet to sign.
    pub missing: Vec<u32>,
    /// What they are shown.
    pub text: Value,
}

impl Proposal {
    /// The one that a gateway will make of a UUIDv7 key, if the transfer has co-payers.
    pub fn foreseen(key: Uuid, transfer: &Transfer) -> Option<Self> {
        let submitter = transfer.submitter()?;
        let payers = transfer.debits.iter().map(|(account, _)| account.cooperative);
        let missing = Vec::from_iter(BTreeSet::from_iter(payers.filter(|&it| it != submitter)));
        if missing.is_empty() {
            return None;
        }
        let expires_ms = RequestId(key.into_bytes()).time_ms() + IdempotencyKey::LIFETIME_MS;
        let Order { debits, credits } = transfer.into();
        let text = json!({ "id": key, "expires_ms": expires_ms, "debits": debits, "credits": credits, "reference": "" });
        Some(Self { id: key, missing, text })
    }
}

#[derive(Deserialize)]
struct Shown {
    id: Uuid,
    status: Status,
    reason: Option<Value>,
    account_at_fault: Option<Account>,
    heights: Option<BTreeMap<u16, u64>>,
    missing_signatures: Option<Vec<u32>>,
    proposal: Option<Value>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Status {
    Committed,
    Aborted,
    AwaitingSignatures,
    Pending,
    Unknown,
}

#[derive(Deserialize)]
struct Problem {
    code: String,
    #[serde(default)]
    request: Option<Shown>,
}

#[derive(Deserialize)]
struct Balance {
    balance: u64,
    held: u64,
    shard: u16,
    height: u64,
}

impl Answer {
    /// What an answer says of this transfer, unless it is one that the API does not allow.
    pub fn of(reply: &Response<Bytes>, transfer: &Transfer) -> Option<Self> {
        let problem = || serde_json::from_slice::<Problem>(reply.body()).ok();
        let shown: Shown = match reply.status().as_u16() {
            200 | 202 => serde_json::from_slice(reply.body()).ok()?,
            400 if problem()?.code == "invalid_request" => {
                return Some(Self::Void(Reason::Malformed));
            }
            402 => problem()?.request?,
            429 => return Some(Self::Overloaded),
            _ => return is_transient(reply.status()).then_some(Self::Open),
        };
        let Shown { id, status, reason, account_at_fault, heights, .. } = shown;
        Some(match (status, heights) {
            (Status::Committed, heights) => {
                let ending = Ending::new(Outcome::Committed, None);
                Self::Decided(id, Ending { heights: heights?, ..ending })
            }
            (Status::Aborted, Some(heights)) => {
                // A transfer that lacked a signature is cancelled, and its receipt shows it as expired.
                let reason = match reason? {
                    word if word == "unsigned" => Reason::Expired,
                    word => serde_json::from_value(word).ok()?,
                };
                let at_fault = |(account, _)| Some(account) == account_at_fault;
                let leg = transfer.legs().position(at_fault).map(|leg| leg as u16);
                Self::Decided(
                    id,
                    Ending { leg, heights, ..Ending::new(Outcome::Aborted, Some(reason)) },
                )
            }
            (Status::Aborted, None) => Self::Void(Reason::Expired),
            (Status::AwaitingSignatures, _) => {
                let (missing, text) = shown.missing_signatures.zip(shown.proposal)?;
                Self::Unsigned(Proposal { id, missing, text })
            }
            (Status::Pending | Status::Unknown, _) => Self::Open,
        })
    }
}

/// What an answer says of a balance, unless it is one that the API does not allow.
pub fn read(reply: &Response<Bytes>) -> Option<Ending> {
    match reply.status().as_u16() {
        200 => {
            let Balance { balance, held, shard, height } =
                serde_json::from_slice(reply.body()).ok()?;
            let (balance, held, heights) =
                (Some(balance), Some(held), [(shard, height % STAY_HEIGHTS)].into());
            Some(Ending { balance, held, heights, ..Ending::new(Outcome::Read, None) })
        }
        // Neither names a block, so the checker can only confirm that there is no such account.
        400 | 404 => Some(Ending::refused(Reason::UnknownAccount)),
        _ => None,
    }
}
