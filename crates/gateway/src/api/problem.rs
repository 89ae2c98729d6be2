//! Errors, as RFC 9457 problem documents that say what to do next.
//!
//! A caller who is told a final "no" pays again under another key. So `retry` is `new_key` or `never`
//! only with a proof that no copy of the request, at any gateway or liar, can ever commit. Any other
//! problem is about this one call, and says nothing of an earlier call with the same key.

use std::fmt::Display;

use axum::{
    Json,
    http::{
        HeaderValue, StatusCode,
        header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE},
    },
    response::{IntoResponse, Response},
};
use serde::Serialize;
use tallyport_client::{self as client, KeyRefusal};
use tallyport_protocol::{Malformed, Reason};
use utoipa::ToSchema;

use super::shapes::{AbortReason, Request};
use crate::{
    Error,
    dispatcher::{KEY_LEAD_MS, Refusal},
};

pub const MEDIA_TYPE: &str = "application/problem+json";

pub type Answer<T> = Result<T, Problem>;

pub struct Problem(Box<Document>);

/// An RFC 9457 problem document.
#[derive(Serialize, ToSchema)]
#[schema(as = Problem)]
pub struct Document {
    /// `urn:tallyport:problem:` and the code.
    r#type: String,
    /// What programs match on. For an abort, its reason.
    code: String,
    status: u16,
    title: &'static str,
    /// What was wrong with this call.
    detail: String,
    /// What to do about it.
    next: &'static str,
    retry: Retry,
    /// With a 402, the transfer or the account change that was aborted. With `attempt_aborted`, the transfer that is `retryable`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    request: Option<Request>,
    /// With a 410, the next cursor that works.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    resume_after: Option<u64>,
    /// With the 404 of a key: the network has forgotten no use of it after this time.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    known_since_ms: Option<u64>,
    /// For `Retry-After`, if a repeat can help.
    #[serde(skip)]
    pause_seconds: u64,
}

/// `same_key`: repeat the very same call. `when_corrected`: put the call right, and keep its key.
/// Those two are no outcome. `new_key`: this request is over, and a new one may work. `never`: it is
/// over, and a new one will not work until something has been put right.
#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Retry {
    SameKey,
    WhenCorrected,
    NewKey,
    Never,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    InvalidRequest,
    IdempotencyKeyMissing,
    IdempotencyKeyUndated,
    IdempotencyKeyPremature,
    Unauthorized,
    ReadOnlyToken,
    ForeignAccount,
    ForeignRequest,
    NotFound,
    MethodNotAllowed,
    IdempotencyKeyReused,
    CursorTooOld,
    CursorUndone,
    Overloaded,
    Unavailable,
    ClockWrong,
    AttemptAborted,
    OnceKeysFull,
    OnceKeysOff,
    #[serde(untagged)]
    Aborted(AbortReason),
}

impl Kind {
    pub fn because(self, detail: impl Display) -> Problem {
        let (status, title, next) = self.words();
        let code = serde_json::to_value(self).unwrap_or_default();
        let code = code.as_str().unwrap_or_default().to_owned();
        let (r#type, detail) = (format!("urn:tallyport:problem:{code}"), detail.to_string());
        let retry = self.retry();
        Problem(Box::new(Document {
            r#type,
            code,
            status,
            title,
            detail,
            next,
            retry,
            request: None,
            resume_after: None,
            known_since_ms: None,
            pause_seconds: 1,
        }))
    }

    fn retry(self) -> Retry {
        use Reason::{Expired, FundsHeld, ShardUnavailable};
        match self {
            // A gateway with another date may be holding a premature key, and will send it when it is due.
            Self::Overloaded
            | Self::Unavailable
            | Self::ClockWrong
            | Self::AttemptAborted
            | Self::OnceKeysFull
            | Self::IdempotencyKeyPremature => Retry::SameKey,
            Self::InvalidRequest
            | Self::IdempotencyKeyMissing
            | Self::OnceKeysOff
            | Self::Unauthorized
            | Self::ReadOnlyToken
            | Self::ForeignAccount
            | Self::ForeignRequest
            | Self::NotFound
            | Self::MethodNotAllowed => Retry::WhenCorrected,
            Self::Aborted(AbortReason::Unsigned | AbortReason::TooLate) => Retry::NewKey,
            Self::Aborted(AbortReason::Certified(FundsHeld | Expired | ShardUnavailable)) => {
                Retry::NewKey
            }
            Self::Aborted(_)
            | Self::IdempotencyKeyUndated
            | Self::IdempotencyKeyReused
            | Self::CursorTooOld
            | Self::CursorUndone => Retry::Never,
        }
    }

    /// The status, the title and what to do next.
    #[rustfmt::skip]
    fn words(self) -> (u16, &'static str, &'static str) {
        match self {
            Self::InvalidRequest => (400, "The request is not valid",
                "Correct it, and keep any key. /openapi.json describes every route."),
            Self::IdempotencyKeyMissing => (400, "An idempotency key is needed",
                "Add an Idempotency-Key header, such as your own id for the payment, and keep it for any repeat."),
            Self::IdempotencyKeyUndated => (400, "The idempotency key needs a valid time",
                "Use a new UUIDv7, or TIME/NAME as in 2027-05-31T09:00:00Z/invoice-42, and store it."),
            Self::IdempotencyKeyPremature => (429, "The idempotency key is not due yet",
                "This is not an outcome: if the key was sent anywhere else, it may pay when its time \
                comes. Repeat the request with the same key, and check the clock that made it."),
            Self::Unauthorized => (401, "A token is needed",
                "Send `Authorization: Bearer TOKEN`, from the gateway's read.token or spend.token."),
            Self::ReadOnlyToken => (403, "The token is read-only",
                "Use the token in the gateway's spend.token."),
            Self::ForeignAccount => (403, "The account is another cooperative's",
                "Ask that cooperative's gateway. A transfer's first debit must be of an own account."),
            Self::ForeignRequest => (404, "The request is another cooperative's",
                "Ask that cooperative for it, or for its receipt. An entry of it in your statement shows \
                that it has committed. This is not the outcome of any request of your own."),
            Self::NotFound => (404, "There is no such thing here",
                "Check the address. This is not an outcome: for that, repeat the request with its key."),
            Self::MethodNotAllowed => (405, "The method is not allowed",
                "Use one of those in the Allow header."),
            Self::IdempotencyKeyReused => (409, "The idempotency key has been used",
                "Send the first body to learn its outcome, or use a new key for a new request."),
            Self::CursorTooOld => (410, "Some entries are beyond the network's retention",
                "Go on from `resume_after`, and reconcile with the balances of the entries there."),
            Self::CursorUndone => (410, "A resume of the shard has undone what this cursor names",
                "Reverse all that you have booked after `resume_after`, and then go on from there."),
            Self::Overloaded => (429, "There is no room for this call now",
                "This is not an outcome: an earlier call with its key may have paid. Wait, and \
                repeat the request with the same key."),
            Self::Unavailable => (503, "There is no answer for now",
                "This is not an outcome. Wait, and repeat the request, with the same key if any."),
            Self::ClockWrong => (503, "The gateway's clock is wrong, or its shard's is",
                "This is not an outcome. Check the gateway's date. If it is right, tell the shard's \
                operators. Then repeat the request with the same key."),
            Self::AttemptAborted => (503, "An attempt was aborted, and the key is not spent",
                "This is not an outcome: a repeat may pay, or may have paid. Wait, and repeat the \
                request with the same key, and never with a new one."),
            Self::OnceKeysFull => (503, "There is no room for another key without a date",
                "This is not an outcome. Have the council raise the limit `keys`, and repeat the \
                request with the same key. Meanwhile, give new payments dated keys."),
            Self::OnceKeysOff => (400, "The network takes no key without a date yet",
                "This is not an outcome. Repeat a key that may have been sent once the network takes \
                it. Meanwhile, give new payments dated keys, such as UUIDv7s."),
            Self::Aborted(reason) => (402, "The request was aborted, and changed nothing",
                advice(reason)),
        }
    }
}

fn advice(reason: AbortReason) -> &'static str {
    const LATE: &str = "It came over 60 s after its key's time, or was cancelled because it was dated ahead or its shard had no room. \
        Check the clock that made the key. Then make a new one, and send it at once.";
    let reason = match reason {
        AbortReason::Certified(reason) => reason,
        AbortReason::TooLate => return LATE,
        AbortReason::Unsigned => {
            return "Make a new transfer with a new key, and collect its signatures within 60 s.";
        }
    };
    match reason {
        Reason::InsufficientFunds => {
            "This key will never pay. Fund the account or pay less, and only then use a new key."
        }
        Reason::FundsHeld => "The money is held for other transfers. Try soon, with a new key.",
        Reason::UnknownAccount => {
            "This key will never apply. Check the account's number, and only then use a new key."
        }
        Reason::AccountFrozen => {
            "This key will never apply. Have the account unfrozen, and only then use a new key."
        }
        Reason::AccountBlocked => {
            "This key will never pay. The account is blocked for debits. Have it unfrozen, and only then use a new key."
        }
        Reason::OverMaxPayment => {
            "This key will never pay. The amount is over the cooperative's maximum payment, which /v1/caps shows."
        }
        Reason::OverNetDebitCap => {
            "This key will never pay. Wait until /v1/caps shows enough headroom, and only then use a new key."
        }
        Reason::AccountClosed => "The account is closed for good. Use another, and a new key.",
        Reason::AccountExists => "No member number is used twice. Use another, and a new key.",
        Reason::AccountInUse => {
            "This key will never apply. Empty the account and let its transfers end, and only then use a new key."
        }
        Reason::NotSigned => {
            "A co-payer's signature was not by its present key. Collect it again, with a new key."
        }
        Reason::NotReturnable => {
            "This key will never pay. Less of the credit is left than that, or it is over 30 days old. See the account's statement for earlier returns."
        }
        Reason::NoSuchReservation => {
            "This key will never apply. The reservation has ended, and /v1/reservations/ID says how."
        }
        Reason::Expired => LATE,
        Reason::LimitReached => {
            "The cooperative may have no more accounts, open reservations or returned credits, or be issued no more money. Have its limit raised, and then use a new key."
        }
        Reason::CooperativeSuspended => {
            "This key will never apply. Wait until the account's cooperative is reinstated, and only then use a new key."
        }
        Reason::ShardUnavailable => "A shard is not answering. Try later, with a new key.",
    }
}

impl Problem {
    pub fn about(mut self, request: Request) -> Self {
        self.0.request = Some(request);
        self
    }

    /// If this is a 404, says from when the network would know of a key.
    pub fn knowing_since(mut self, since_ms: u64) -> Self {
        self.0.known_since_ms = (self.0.status == 404).then_some(since_ms);
        self
    }
}

impl From<KeyRefusal> for Problem {
    fn from(refusal: KeyRefusal) -> Self {
        let kind = match refusal {
            KeyRefusal::NeedsDate => Kind::IdempotencyKeyUndated,
            // Another gateway may have heard of the switch, and paid.
            KeyRefusal::EarlierFormat | KeyRefusal::NotInherited(_) => Kind::OnceKeysOff,
            KeyRefusal::Full => Kind::OnceKeysFull,
            KeyRefusal::Misdated(_) => Kind::ClockWrong,
            KeyRefusal::Unopened(_) | KeyRefusal::FormerHome => Kind::Unavailable,
            KeyRefusal::UsedUnquoted => Kind::InvalidRequest,
        };
        kind.because(refusal)
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let kind = match &refusal {
            Refusal::KeyReused(_) => Kind::IdempotencyKeyReused,
            Refusal::NeverDecided(_) => Kind::NotFound,
            Refusal::KeyPremature { .. } => Kind::IdempotencyKeyPremature,
            Refusal::WrongClock(_) => Kind::ClockWrong,
            Refusal::FalseSignature(_) | Refusal::Unreached(..) => Kind::InvalidRequest,
            Refusal::Overloaded | Refusal::Behind => Kind::Overloaded,
            Refusal::Client(error) if error.is_bad_input() => Kind::InvalidRequest,
            Refusal::KeyContested(_)
            | Refusal::Unconfirmed(_)
            | Refusal::CreditPruned(_)
            | Refusal::Lapsed(_)
            | Refusal::TurnedAway(_)
            | Refusal::RegisterPruned
            | Refusal::RegisterUnread { .. }
            | Refusal::Full
            | Refusal::DiskSilent
            | Refusal::Client(_)
            | Refusal::Store(_) => Kind::Unavailable,
        };
        let mut problem = kind.because(&refusal);
        if let Refusal::KeyPremature { ahead_ms } = refusal {
            problem.0.pause_seconds = ahead_ms.saturating_sub(KEY_LEAD_MS).div_ceil(1_000);
        }
        problem
    }
}

impl From<client::Error> for Problem {
    fn from(error: client::Error) -> Self {
        let (kind, resume_after) = match error {
            client::Error::TooOld { resume_after, .. } => (Kind::CursorTooOld, resume_after),
            client::Error::Undone { resume_after } => (Kind::CursorUndone, resume_after),
            _ => return Refusal::Client(error).into(),
        };
        let mut problem = kind.because(error);
        problem.0.resume_after = Some(resume_after);
        problem
    }
}

impl From<Malformed> for Problem {
    fn from(malformed: Malformed) -> Self {
        Kind::InvalidRequest.because(malformed)
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        Kind::Unavailable.because(error)
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.status).expect("every kind has a real status");
        let mut response = (status, [(CONTENT_TYPE, MEDIA_TYPE)], Json(&self.0)).into_response();
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        if matches!(self.0.retry, Retry::SameKey) {
            response.headers_mut().insert(RETRY_AFTER, self.0.pause_seconds.into());
        }
        response
    }
}
