//! The parts of a request, each within its bounds, or else a problem.

use std::{ops::Range, time::Duration};

use axum::{
    body::{self, Bytes, to_bytes},
    extract::{self, FromRequest, FromRequestParts, Request},
    http::request::Parts,
};
use serde::{Deserialize, de::DeserializeOwned};
use tallyport_client::{self as client, KeyError};
use tallyport_protocol::MAX_EXACT;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::{
    mistakes,
    problem::{Answer, Kind, Problem},
};
use crate::{
    Gateway,
    dispatcher::{Deadline, USUAL_WAIT},
};

/// Room for 1,000 legs, however they are laid out.
const MAX_BODY_BYTES: usize = 256 << 10;

/// How long a body may take to arrive.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// The longest `wait` that a call may ask for.
const MAX_WAIT_SECONDS: f64 = 60.0;

/// A JSON body, whatever its `Content-Type` says, so that `curl -d` works.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Body<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Answer<Self> {
        parse(&read_body(request.into_body()).await?).map(Self)
    }
}

/// Reads an amount that may be left out to mean everything. A null is more likely a mistake, and is refused.
pub fn present<'de, D: serde::Deserializer<'de>>(amount: D) -> Result<Option<u64>, D::Error> {
    u64::deserialize(amount).map(Some)
}

pub fn parse<T: DeserializeOwned>(json: &[u8]) -> Answer<T> {
    // Serde would take a list's items for the fields, and an empty list for their defaults.
    if json.trim_ascii_start().starts_with(b"[") {
        return Err(Kind::InvalidRequest.because("a JSON object was expected, and this is a list"));
    }
    let explain = |error| Kind::InvalidRequest.because(mistakes::in_body::<T>(json, error));
    serde_json::from_slice(json).map_err(explain)
}

pub async fn read_body(body: body::Body) -> Answer<Bytes> {
    read_up_to(MAX_BODY_BYTES, body).await
}

pub async fn read_up_to(max_bytes: usize, body: body::Body) -> Answer<Bytes> {
    let bytes = timeout(BODY_TIMEOUT, to_bytes(body, max_bytes)).await.map_err(|_| {
        Kind::Unavailable.because(format!("the body did not arrive within {BODY_TIMEOUT:?}"))
    })?;
    bytes.map_err(|_| {
        Kind::InvalidRequest.because(format!("the body is cut short, or over {max_bytes} bytes"))
    })
}

/// The times that a call's `from_ms` and `before_ms` select.
pub fn dates_ms(from_ms: Option<u64>, before_ms: Option<u64>) -> Answer<Range<u64>> {
    if from_ms.max(before_ms) > Some(MAX_EXACT) {
        return Err(Kind::InvalidRequest.because("a time is below 2^53"));
    }
    let dates_ms = from_ms.unwrap_or(0)..before_ms.unwrap_or(u64::MAX);
    if dates_ms.start > dates_ms.end {
        return Err(Kind::InvalidRequest.because("from_ms is later than before_ms"));
    }
    Ok(dates_ms)
}

pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Answer<Self> {
        let path = extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|why| Kind::InvalidRequest.because(why.body_text()))
    }
}

pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Answer<Self> {
        let query = extract::Query::try_from_uri(&parts.uri);
        let explain = |why| Kind::InvalidRequest.because(mistakes::in_query(&why));
        query.map(|query| Self(query.0)).map_err(explain)
    }
}

#[derive(IntoParams)]
#[into_params(names("Idempotency-Key"), parameter_in = Header)]
pub struct IdempotencyKey(
    /// Your name for this request, of at most 255 characters. A repeat with the same key and body never applies twice, at any of
    /// your gateways. A UUIDv7 or `TIME/NAME` is dated: send it within a minute of its time, and it is remembered for ever. Any other
    /// key may be sent at any time, and is remembered for seven days from its last attempt. An account change, and a transfer with
    /// payers at several cooperatives, need a dated key. It may be in double quotes, which are no part of it.
    #[param(value_type = String, pattern = "^[!-~]+$", min_length = 1)]
    #[param(example = "2027-05-31T09:00:00Z/payroll-05")]
    pub client::Key,
);

impl<S: Sync> FromRequestParts<S> for IdempotencyKey {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Answer<Self> {
        let mut values = parts.headers.get_all("idempotency-key").iter();
        let value = values.next();
        if values.any(|other| Some(other) != value) {
            return Err(Kind::InvalidRequest.because("the request has several Idempotency-Keys"));
        }
        Self::read(value.map(|it| it.to_str().unwrap_or_default()))
    }
}

impl IdempotencyKey {
    pub fn read(text: Option<&str>) -> Answer<Self> {
        let Some(text) = text else {
            return Err(Kind::IdempotencyKeyMissing.because("the request has no Idempotency-Key"));
        };
        text.parse().map(Self).map_err(|error| match error {
            KeyError::Unprintable | KeyError::Misquoted => Kind::InvalidRequest.because(error),
            KeyError::Undated | KeyError::MalformedTime => {
                Kind::IdempotencyKeyUndated.because(error)
            }
        })
    }
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wait {
    /// Seconds to wait while the request is `pending`, or while there is no notice. A `POST` waits 15 by default, a `GET` 0.
    #[param(minimum = 0, maximum = 60, nullable = false)]
    wait: Option<f64>,
}

impl Wait {
    /// The deadline of a `POST` whose body has just arrived.
    pub fn of_post(&self, gateway: &Gateway) -> Answer<Deadline> {
        Ok(gateway.dispatcher.deadline(self.or(USUAL_WAIT)?))
    }

    /// That of a `GET`, for which a `wait` of 0 is the same as none.
    pub fn of_get(&self, gateway: &Gateway) -> Answer<Deadline> {
        let wait = self.or(Duration::ZERO)?;
        let deadline = gateway.dispatcher.deadline(wait);
        Ok(if wait.is_zero() { deadline.with_time_for_history() } else { deadline })
    }

    fn or(&self, default: Duration) -> Answer<Duration> {
        match self.wait {
            None => Ok(default),
            Some(seconds @ 0.0..=MAX_WAIT_SECONDS) => Ok(Duration::from_secs_f64(seconds.abs())),
            Some(_) => {
                Err(Kind::InvalidRequest.because(format!("wait is 0 to {MAX_WAIT_SECONDS}")))
            }
        }
    }
}
