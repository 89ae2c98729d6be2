//! Transfers with payers at several cooperatives.
//!
//! Gateways do not talk to each other: the banking systems carry a proposal one way and a signature
//! back. A co-payer's gateway signs what it makes from the proposal's plain fields, so what was
//! read is what is signed. It needs no idempotency key, since one proposal applies at most once.

use axum::{Json, response::Response};
use serde::{Deserialize, Serialize};
use tallyport_protocol::{Action, CooperativeId, MAX_LIFETIME_MS, Request, Signature, Transfer};
use utoipa::ToSchema;

use super::{
    Shared,
    fresh::Seen,
    input::{Body, Path, Query, Wait},
    names::Name,
    problem::{Answer, Kind},
    requests::{report, shown},
    shapes::{self, Id, NewTransfer, Proposal},
};

/// A signature that could be used later than this would be a standing order. It allows for clocks.
const MAX_VALIDITY_MS: u64 = 2 * MAX_LIFETIME_MS;

/// A co-payer's consent to a proposal.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Consent {
    cooperative: u32,
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
    signature: [u8; 64],
}

/// Sign another cooperative's proposal
///
/// This consents to the debits of this cooperative's accounts. If the transfer commits, they appear
/// in the feed.
#[utoipa::path(
    post, path = "/v1/signatures", tag = "co-payers", request_body = Proposal,
    responses((status = 200, body = Consent, description = "What the submitter's gateway needs.")),
)]
pub async fn sign_proposal(
    gateway: Shared,
    Body(proposal): Body<Proposal>,
) -> Answer<Json<Consent>> {
    let Proposal { id: Id(id), expires_ms, debits, credits, reference, end_to_end, full_vote } =
        proposal;
    let reference = Some(reference);
    let transfer = Transfer::try_from(NewTransfer {
        debits,
        credits,
        reference,
        end_to_end,
        full_vote,
        ..NewTransfer::default()
    })?;
    let (dispatcher, submitter) = (&gateway.dispatcher, transfer.debits[0].account.cooperative);
    let request = Request::new(submitter, id, 0, Action::Transfer(transfer));
    let request = Request { expires_ms, ..request };
    request.check(dispatcher.network())?;

    let own = dispatcher.cooperative;
    // Its own requests are made only by the dispatcher, from their keys.
    if submitter == own || !request.signers(dispatcher.network()).contains(&own) {
        let detail = format!("cooperative {own} is not a co-payer of this proposal");
        return Err(Kind::ForeignAccount.because(detail));
    }
    if expires_ms > dispatcher.date_ms().await? + MAX_VALIDITY_MS {
        return Err(Kind::InvalidRequest.because("the proposal is dated in the future"));
    }
    tracing::info!(%id, %submitter, "signed a proposal");
    Ok(Json(Consent {
        cooperative: own.0,
        signature: dispatcher
            .client
            .cosign(dispatcher.cooperative, &request)
            .expect("it has its own key")
            .0,
    }))
}

/// Add a co-payer's signature
///
/// The last one sends the transfer. Adding one again changes nothing. All of a transfer's
/// signatures go to one gateway. To move to another, post the transfer there first, with its key.
#[utoipa::path(
    post, path = "/v1/transfers/{id}/signatures", tag = "co-payers",
    params(Name, Wait), request_body = Consent,
    responses(
        (status = 200, body = shapes::Request, description = "It is committed."),
        (status = 202, body = shapes::Request, description = "It has no outcome yet."),
    ),
)]
pub async fn add_signature(
    gateway: Shared,
    Path(name): Path<Name>,
    Query(wait): Query<Wait>,
    Seen(seen): Seen,
    Body(consent): Body<Consent>,
) -> Answer<Response> {
    let deadline = wait.of_post(&gateway)?;
    let id = name.own_id(&gateway, deadline).await?;
    let consent = (CooperativeId(consent.cooperative), Signature(consent.signature));
    let record = gateway.dispatcher.add_signature(id, consent, deadline, seen).await?;
    match record {
        Some(record) => Ok(report(shown(&gateway, &record))),
        None => Err(name.not_here(&gateway, deadline).await),
    }
}
