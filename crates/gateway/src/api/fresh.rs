//! Reading one's own writes, at any gateway.
//!
//! Every answer has a `Tallyport-Seen` header: the highest block of the cooperative's shard that it
//! can rest on. A read that is sent that header is no older, whichever gateway it goes to.

use std::sync::Arc;

use axum::{extract::FromRequestParts, http::request::Parts, response::Response};
use utoipa::IntoParams;

use super::{
    input::Wait,
    problem::{Answer, Kind, Problem},
};
use crate::{Gateway, dispatcher::Deadline};

pub const SEEN: &str = "tallyport-seen";

/// What the caller says that it has seen.
#[derive(IntoParams)]
#[into_params(names("Tallyport-Seen"), parameter_in = Header)]
pub struct Seen(
    /// The highest value of this header in any answer that you have had, from any of your gateways.
    #[param(nullable = false, maximum = 9007199254740991_u64)]
    pub Option<u64>,
);

impl Seen {
    /// That block, or any higher one that was shown to a cooperative behind the same port.
    pub fn or_shown_by(&self, gateway: &Gateway) -> u64 {
        self.0.unwrap_or(0).max(gateway.neighbours.height_of(gateway.dispatcher.cooperative))
    }
}

impl FromRequestParts<Arc<Gateway>> for Seen {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Gateway>) -> Answer<Self> {
        let seen = parts.headers.get(SEEN).map(|value| {
            let height = value.to_str().ok().and_then(|text| text.parse().ok());
            height.ok_or_else(|| Kind::InvalidRequest.because("Tallyport-Seen is not a height"))
        });
        seen.transpose().map(Self)
    }
}

/// Proof that what the handler reads next reflects all that this gateway has ever shown, and all
/// that its caller has [`Seen`] at another. It has the deadline of a read that takes no `wait`.
pub struct Fresh(pub Deadline);

impl FromRequestParts<Arc<Gateway>> for Fresh {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Answer<Self> {
        let seen = Seen::from_request_parts(parts, gateway).await?;
        let deadline = Wait::default().of_get(gateway)?;
        gateway.dispatcher.catch_up(seen.or_shown_by(gateway), deadline).await?;
        Ok(Self(deadline))
    }
}

/// Sees to it that what is read next reflects all that the shard had committed before this call.
pub async fn await_present(gateway: &Gateway) -> Answer<()> {
    gateway.dispatcher.client.pulse_of(gateway.dispatcher.cooperative).await?;
    Ok(())
}

pub fn stamp(gateway: &Gateway, mut response: Response) -> Response {
    response.headers_mut().insert(SEEN, gateway.dispatcher.seen().into());
    response
}
