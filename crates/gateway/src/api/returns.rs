//! Paying a credit back.
//!
//! The request follows from the key, the body and the credit's entry, which never changes. So every gateway makes the same one.

use axum::response::Response;
use serde::Deserialize;
use tallyport_client as client;
use tallyport_protocol::{Action, Amount, Entry, RequestId, RequestName, Transfer};
use utoipa::ToSchema;

use super::{
    Shared,
    fresh::Seen,
    guard::check_own,
    input::{Body, IdempotencyKey, Query, Wait, present},
    names::in_time,
    problem::{Answer, Kind},
    requests::submit,
    shapes::{AccountNumber, Id, Request},
};
use crate::{
    Gateway,
    dispatcher::{Deadline, Refusal},
};

/// All or part of a credit, to be paid back.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewReturn {
    /// The `transfer` of the credit's entry. Its `name` is taken too.
    #[schema(value_type = Id)]
    transfer: RequestName,
    account: AccountNumber,
    /// Minor units. Without it, the whole credit.
    #[serde(default, deserialize_with = "present")]
    #[schema(minimum = 1, maximum = 9007199254740991_u64, nullable = false)]
    amount: Option<u64>,
    /// A code of ISO 20022. Any other text, of at most 140 bytes, becomes the reference, under the code `NARR`.
    #[schema(max_length = 140, examples("AC04"))]
    reason: String,
}

/// Return a credit
///
/// It pays the credit's payer from the account that was credited, and is then a transfer like any other. It is aborted as
/// `not_returnable` if the credit's returns would add up to more than the credit, or if that is over 30 days old.
/// A credit that the account does not have is a 404.
#[utoipa::path(
    post, path = "/v1/returns", tag = "transfers",
    params(IdempotencyKey, Wait), request_body = NewReturn,
    responses(
        (status = 200, body = Request, description = "It is committed."),
        (status = 202, body = Request, description = "It has no outcome yet. This is no failure."),
    ),
)]
pub async fn create_return(
    gateway: Shared,
    key: IdempotencyKey,
    Query(wait): Query<Wait>,
    seen: Seen,
    Body(body): Body<NewReturn>,
) -> Answer<Response> {
    let NewReturn { transfer, account: AccountNumber(account), amount, reason } = body;
    let deadline = wait.of_post(&gateway)?;
    check_own(&gateway, account)?;
    gateway.dispatcher.catch_up(seen.or_shown_by(&gateway), deadline).await?;
    let id = if let client::Key::Dated(key) = &key.0 { Some(key.id()) } else { None };
    let credit = find_credit(&gateway, account.member, transfer, id, deadline).await?;
    let missing = || {
        Kind::NotFound.because(format!(
            "account {account} has no credit by transfer {transfer} that the network still keeps"
        ))
    };
    let transfer = Transfer::returning(&credit.ok_or_else(missing)?, amount.map(Amount), &reason)?;
    submit(&gateway, key, Action::Transfer(transfer), deadline, seen.0).await
}

/// The credit that the return with this id pays back.
pub async fn find_credit(
    gateway: &Gateway,
    member: u64,
    transfer: RequestName,
    id: Option<RequestId>,
    deadline: Deadline,
) -> Result<Option<Entry>, Refusal> {
    let found = in_time(gateway, deadline, |known| async move {
        known.entries.statements.credit(member, transfer).await
    });
    match found.await {
        Err(client::Error::TooOld { .. }) => {}
        found => return Ok(found?),
    }
    // All that is kept has been ruled out. A credit that is pruned cannot be returned now, but this id may have done so.
    let (Some(id), dispatcher) = (id, &gateway.dispatcher) else { return Ok(None) };
    match dispatcher.find(id, deadline.without_wait(), Some(dispatcher.seen())).await {
        Ok(Some(record)) if !record.request.is_cancellation() => Err(Refusal::CreditPruned(id)),
        Ok(_) | Err(Refusal::NeverDecided(_)) => Ok(None),
        Err(refusal) => Err(refusal),
    }
}
