//! Transfers and account changes, as JSON.
//!
//! Every shape is one flat object, and a field that does not apply is left out. Generated clients
//! cannot read a choice between objects, so no shape has `oneOf` or `allOf` in its schema.

use std::collections::BTreeMap;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use tallyport_client::{IdempotencyKey, UndatedKey};
use tallyport_protocol::{
    self as protocol, AccountChange, AccountId, Action, Amount, Network, Outcome, Purpose, Reason,
    RequestId, ReturnReason,
};
use utoipa::ToSchema;

use crate::dispatcher::{Record, Stage};

/// `COOP:MEMBER`.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9]{1,10}:[0-9]{1,20}$", examples("1:7"))]
pub struct AccountNumber(pub AccountId);

/// A request's id: a UUID that begins with its time. Another cooperative's request may have the same.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, format = "uuid")]
pub struct Id(pub RequestId);

/// The bytes of a file.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "it only describes an answer")]
pub struct File(Vec<u8>);

/// One debit or credit.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Leg {
    account: AccountNumber,
    /// Minor units.
    #[schema(minimum = 1, maximum = 9007199254740991_u64)]
    amount: u64,
}

/// Money to move. The debits and the credits add up to the same, and name no account twice.
#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({
    "debits": [{ "account": "1:7", "amount": 1250 }],
    "credits": [{ "account": "2:9", "amount": 1250 }],
    "reference": "invoice 42"
})))]
pub struct NewTransfer {
    /// The payers. The first is one of the cooperative's own accounts.
    #[schema(min_items = 1, max_items = 999)]
    pub debits: Vec<Leg>,
    /// The payees.
    #[schema(min_items = 1, max_items = 999)]
    pub credits: Vec<Leg>,
    /// What the payment is for, in at most 140 bytes.
    #[schema(max_length = 140)]
    pub reference: Option<String>,
    /// The payer's own id for the payment, which every entry of it shows. It need not be unique.
    /// It has at most 35 characters, or is a UUID.
    #[schema(max_length = 36)]
    pub end_to_end: Option<String>,
    /// Whether to ask every shard before committing. That is slower. Without it, a transfer that is
    /// sent in the first 1.5 s of the outage of a payee's shard stays in flight until that ends.
    #[serde(default)]
    pub full_vote: bool,
    /// The payer's name, in a transfer with one debit and one credit. It is sent only if both cooperatives have opted in,
    /// and only the payee's can read it. A repeat has the names of the copy that was decided.
    #[schema(max_length = 140)]
    pub payer_name: Option<String>,
    /// The payee's name, likewise.
    #[schema(max_length = 140)]
    pub payee_name: Option<String>,
}

/// All that a co-payer signs.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub id: Id,
    pub expires_ms: u64,
    pub debits: Vec<Leg>,
    pub credits: Vec<Leg>,
    pub reference: String,
    /// Present only if the transfer has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub end_to_end: Option<String>,
    /// Present only if it is true.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub full_vote: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Open,
    Freeze,
    Unfreeze,
    Close,
    Block,
}

/// Only `aborted` is a failure. `pending` may still commit, and so may `awaiting_signatures`, through
/// this gateway or another. `unknown` may have committed: it is older than the network's opening
/// or its retention. `retryable` is only for a key with no date: an attempt was aborted for a passing cause, so repeat the `POST`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    AwaitingSignatures,
    Pending,
    Unknown,
    Committed,
    Aborted,
    Retryable,
}

/// An attempt that was aborted without spending its key. This is not the transfer's outcome.
#[derive(Serialize, ToSchema)]
pub struct Attempt {
    id: Id,
    /// `expired`, `shard_unavailable` or `funds_held`.
    #[schema(value_type = String)]
    pub reason: Reason,
    /// Where to get its receipt.
    receipt: String,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AbortReason {
    /// Home certified the cancellation of a transfer whose co-payers had not signed in time, or that one of their signatures is false.
    Unsigned,
    /// Home never decided it, and never will.
    TooLate,
    #[serde(untagged)]
    Certified(Reason),
}

/// A transfer or an account change, as it stands.
#[derive(Serialize, ToSchema)]
pub struct Request {
    /// A transfer whose key has no date has none until it is `committed` or `aborted`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub id: Option<Id>,
    pub status: Status,
    /// As it was sent. A gateway that knows only the id gives that, which is a key for it too.
    pub idempotency_key: String,
    /// If the key has no date: stop repeating it before this time. It is absent if the network has decided no attempt of this call.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    remembered_until_ms: Option<u64>,
    /// If it was found by a key with no date: a use of that key before this time may have been forgotten.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub known_since_ms: Option<u64>,
    /// Present if it is `retryable`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub attempt: Option<Attempt>,
    /// If the key has no date, this and `expires_ms` are those of one attempt.
    created_ms: u64,
    /// After this the network will not start on it.
    expires_ms: u64,
    /// A transfer's payers.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    debits: Option<Vec<Leg>>,
    /// A transfer's payees.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    credits: Option<Vec<Leg>>,
    /// What a transfer is for.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    reference: Option<String>,
    /// The payer's own id for a transfer, if it gave one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    end_to_end: Option<String>,
    /// Present if it carries its payer's or its payee's name.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    names_sent: Option<bool>,
    /// What kind of transfer it is, such as `return`. An ordinary payment has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    purpose: Option<&'static str>,
    /// For a return, the `transfer` of the entry that it pays back.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    return_of: Option<Id>,
    /// A return's code of ISO 20022.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, nullable = false)]
    return_reason: Option<ReturnReason>,
    /// The account that an account change is about.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    account: Option<AccountNumber>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    change: Option<Change>,
    /// Why it was aborted, such as `insufficient_funds`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, nullable = false)]
    pub reason: Option<AbortReason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub account_at_fault: Option<AccountNumber>,
    /// The shard that did not answer, if it was aborted as `shard_unavailable`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    unavailable_shard: Option<u16>,
    /// Present if it is `pending` although its home is known to have committed it. The payers have
    /// been debited, and it will apply on these shards once they answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub in_flight_to: Option<Vec<u16>>,
    /// Present if it is `unknown` because its key is from before this time, when the network opened.
    /// It was not sent. It may have committed on an earlier network, whose records alone can tell.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    network_opened_ms: Option<u64>,
    /// The block that decided it, on each shard that certified that.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, u64>>, nullable = false)]
    heights: Option<BTreeMap<u16, u64>>,
    /// Where to get its receipt.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    receipt: Option<String>,
    /// The cooperatives that have yet to sign.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    missing_signatures: Option<Vec<u32>>,
    /// What each of them posts to `/v1/signatures` at its own gateway.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    proposal: Option<Proposal>,
}

impl Request {
    pub fn new(network: &Network, record: &Record) -> Self {
        let Record { request, stage, .. } = record;
        let pending = Self::pending(record);
        match stage {
            Stage::Collecting => Self {
                status: Status::AwaitingSignatures,
                missing_signatures: Some(record.missing(network).map(|payer| payer.0).collect()),
                proposal: Proposal::of(request),
                ..pending
            },
            Stage::Sending | Stage::Unsent => pending,
            Stage::Forgotten => Self {
                status: Status::Unknown,
                network_opened_ms: network
                    .manifest()
                    .opened_ms
                    .filter(|_| network.predates(record.id())),
                ..pending
            },
            Stage::TooLate => Self {
                status: Status::Aborted,
                reason: Some(AbortReason::TooLate),
                // The bare id could be taken for that of a payment to this cooperative.
                receipt: Some(format!("/v1/receipts/{}", request.key.name())),
                ..pending
            },
            Stage::Decided(decided) => {
                let blocks = decided.heights().into_iter();
                let heights = Some(blocks.map(|(shard, height)| (shard.0, height)).collect());
                let receipt = format!("/v1/receipts/{}", record.id());
                if let outcome @ Outcome::Aborted { reason, .. } = decided.outcome()
                    && UndatedKey::is_retryable(request, outcome)
                {
                    let attempt = Some(Attempt { id: Id(record.id()), reason, receipt });
                    return Self { status: Status::Retryable, attempt, ..pending };
                }
                Self { heights, receipt: Some(receipt), ..pending }.end(
                    network,
                    record,
                    decided.outcome(),
                )
            }
        }
    }

    /// A transfer of which only the id is left.
    pub fn forgotten(network: &Network, key: tallyport_protocol::RequestKey) -> Self {
        let request = tallyport_client::IdempotencyKey::from(key.id)
            .request(key.submitter, Action::Transfer(Default::default()));
        let record = Record {
            key: key.id.into(),
            request,
            consents: Default::default(),
            stage: Stage::Forgotten,
        };
        Self { debits: None, credits: None, reference: None, ..Self::new(network, &record) }
    }

    /// Where it can be looked up.
    pub fn location(&self) -> String {
        let kind = if self.change.is_some() { "account-changes" } else { "transfers" };
        match self.id {
            Some(Id(id)) => format!("/v1/{kind}/{id}"),
            None => {
                let key = utf8_percent_encode(&self.idempotency_key, NON_ALPHANUMERIC);
                format!("/v1/{kind}?key={key}")
            }
        }
    }

    /// The transfer that an undated key names, of which this is an attempt.
    pub fn of_key(self, key: &UndatedKey, remembered_until_ms: Option<u64>) -> Self {
        let id = self.id.filter(|_| matches!(self.status, Status::Committed | Status::Aborted));
        Self { id, idempotency_key: key.to_string(), remembered_until_ms, ..self }
    }

    fn pending(record: &Record) -> Self {
        let transfer = record.request.transfer();
        let purpose = transfer.map(|it| it.purpose).filter(|&it| it != Purpose::Payment);
        let returned = purpose.and_then(Purpose::as_return);
        let (account, change) = match record.request.action {
            Action::Transfer(_) => (None, None),
            Action::Account(account, change) => (Some(AccountNumber(account)), Some(change.into())),
        };
        Self {
            id: Some(Id(record.id())),
            remembered_until_ms: None,
            known_since_ms: None,
            attempt: None,
            status: Status::Pending,
            idempotency_key: record.key.to_string(),
            created_ms: record.id().time_ms(),
            // A cancellation has no expiry of its own, so it shows that of what it cancels.
            expires_ms: match record.request.is_cancellation() {
                true => record.id().time_ms() + IdempotencyKey::LIFETIME_MS,
                false => record.request.expires_ms,
            },
            debits: transfer.map(|transfer| shown(&transfer.debits)),
            credits: transfer.map(|transfer| shown(&transfer.credits)),
            reference: transfer.map(|transfer| transfer.reference.clone()),
            end_to_end: transfer.and_then(end_to_end),
            names_sent: transfer.and_then(|it| it.names.as_ref()).map(|_| true),
            purpose: purpose.map(Purpose::name),
            return_of: returned.map(|it| Id(it.of.id_at(record.request.key.submitter))),
            return_reason: returned.map(|it| it.reason),
            account,
            change,
            reason: None,
            account_at_fault: None,
            unavailable_shard: None,
            in_flight_to: None,
            network_opened_ms: None,
            heights: None,
            receipt: None,
            missing_signatures: None,
            proposal: None,
        }
    }

    fn end(self, network: &Network, record: &Record, outcome: Outcome) -> Self {
        let request = &record.request;
        let (reason, leg) = match outcome {
            Outcome::Committed => return Self { status: Status::Committed, ..self },
            Outcome::Aborted { reason, leg } => (reason, leg),
            // Another request may have made the payment.
            Outcome::Void(_) => return Self { status: Status::Unknown, ..self },
        };
        let at_fault = request
            .account_of(leg)
            .filter(|_| reason != Reason::Expired && !request.is_cancellation());
        let then = match &record.stage {
            Stage::Decided(decided) => network.at(decided.homes_block(network).epoch()).ok(),
            _ => None,
        };
        let silent = request.unavailable_shard(then.unwrap_or(network), leg);
        let silent = silent.filter(|_| reason == Reason::ShardUnavailable);
        let reason = match record.is_unsigned() || reason == Reason::NotSigned {
            true => AbortReason::Unsigned,
            false => AbortReason::Certified(reason),
        };
        Self {
            status: Status::Aborted,
            reason: Some(reason),
            account_at_fault: at_fault.map(AccountNumber),
            unavailable_shard: silent.map(|shard| shard.0),
            ..self
        }
    }
}

impl Proposal {
    fn of(request: &protocol::Request) -> Option<Self> {
        let transfer = request.transfer()?;
        Some(Self {
            id: Id(request.key.id),
            expires_ms: request.expires_ms,
            debits: shown(&transfer.debits),
            credits: shown(&transfer.credits),
            reference: transfer.reference.clone(),
            end_to_end: end_to_end(transfer),
            full_vote: transfer.full_vote,
        })
    }
}

fn end_to_end(transfer: &protocol::Transfer) -> Option<String> {
    Some(&transfer.end_to_end).filter(|it| !it.is_empty()).cloned()
}

fn shown(legs: &[protocol::Leg]) -> Vec<Leg> {
    let show =
        |leg: &protocol::Leg| Leg { account: AccountNumber(leg.account), amount: leg.amount.0 };
    legs.iter().map(show).collect()
}

/// Its names are left to be sealed.
impl TryFrom<NewTransfer> for protocol::Transfer {
    type Error = protocol::Malformed;

    fn try_from(
        NewTransfer { debits, credits, reference, end_to_end, full_vote, .. }: NewTransfer,
    ) -> Result<Self, Self::Error> {
        let take = |leg: Leg| protocol::Leg { account: leg.account.0, amount: Amount(leg.amount) };
        let [debits, credits] = [debits, credits].map(|legs| legs.into_iter().map(take).collect());
        let [reference, end_to_end] = [reference, end_to_end].map(Option::unwrap_or_default);
        let transfer =
            Self { debits, credits, reference, full_vote, end_to_end, ..Self::default() };
        transfer.check().map(|()| transfer)
    }
}

impl From<Change> for AccountChange {
    fn from(change: Change) -> Self {
        match change {
            Change::Open => Self::Open,
            Change::Freeze => Self::Freeze,
            Change::Unfreeze => Self::Unfreeze,
            Change::Close => Self::Close,
            Change::Block => Self::Block,
        }
    }
}

impl From<AccountChange> for Change {
    fn from(change: AccountChange) -> Self {
        match change {
            AccountChange::Open => Self::Open,
            AccountChange::Freeze => Self::Freeze,
            AccountChange::Unfreeze => Self::Unfreeze,
            AccountChange::Close => Self::Close,
            AccountChange::Block => Self::Block,
        }
    }
}
