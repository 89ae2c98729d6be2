//! Making transfers and account changes, and asking after them.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    http::{
        HeaderValue, StatusCode,
        header::{CONTENT_DISPOSITION, CONTENT_TYPE, LOCATION},
    },
    response::{IntoResponse, Response},
};
use tallyport_client::Key;
use tallyport_protocol::{Action, RequestId, RequestKey, Transfer};

use super::{
    Shared,
    fresh::Seen,
    guard::check_own,
    input::{Body, IdempotencyKey, Path, Query, Wait},
    keys,
    names::{Name, in_time, unanswered},
    problem::{Answer, Kind},
    shapes::{AccountNumber, Change, File, Id, NewTransfer, Request, Status},
};
use crate::{
    Gateway, PartyNames,
    dispatcher::{Accepted, Deadline, Record, Refusal, Stage},
};

/// How long a download waits for a receipt that is on its way.
const RECEIPT_WAIT: Duration = Duration::from_secs(5);

const ANSWER_BYTES: usize = 640;

pub const REPLAYED: &str = "idempotent-replayed";

enum Found {
    Record(Arc<Record>),
    /// The id was never decided, and never will be.
    Never(RequestId),
    /// It is older than the network or its retention, and may have committed.
    Forgotten(RequestKey),
}

/// Make a transfer
///
/// It applies on all of its shards or on none. An abort is a 402, whose `code` is the reason.
/// If the key has no date, an abort for a passing cause is a 503 instead, and a repeat tries again.
/// With a `Tallyport-Seen` header, it is not said to be pending, or to await signatures, as of an older block.
#[utoipa::path(
    post, path = "/v1/transfers", tag = "transfers",
    params(IdempotencyKey, Wait), request_body = NewTransfer,
    responses(
        (status = 200, body = Request, description = "It is committed."),
        (status = 202, body = Request, description = "It has no outcome yet. This is no failure."),
    ),
)]
pub async fn create_transfer(
    gateway: Shared,
    key: IdempotencyKey,
    Query(wait): Query<Wait>,
    Seen(seen): Seen,
    Body(transfer): Body<NewTransfer>,
) -> Answer<Response> {
    pay(&gateway, key, transfer, wait.of_post(&gateway)?, seen).await
}

/// Answers for one transfer, whether it came alone or in a batch.
pub async fn pay(
    gateway: &Gateway,
    key: IdempotencyKey,
    mut body: NewTransfer,
    deadline: Deadline,
    seen: Option<u64>,
) -> Answer<Response> {
    let names = PartyNames::given(body.payer_name.take(), body.payee_name.take());
    let mut transfer = Transfer::try_from(body)?;
    check_own(gateway, transfer.debits[0].account)?;
    if let Some(names) = names {
        names.check(&transfer).map_err(|why| Kind::InvalidRequest.because(why))?;
        // A gateway that has just started may not have heard who has opted in.
        Box::pin(gateway.dispatcher.catch_up(0, deadline)).await?;
        transfer.names = names.seal(gateway.dispatcher.network(), &transfer);
    }
    submit(gateway, key, Action::Transfer(transfer), deadline, seen).await
}

/// Open, block, freeze, unfreeze or close an account
///
/// A block stops its debits, and a freeze stops its credits too. Neither stops a return, and `unfreeze` ends either.
#[utoipa::path(
    post, path = "/v1/accounts/{account}/{change}", tag = "accounts",
    params(("account" = AccountNumber, Path), ("change" = inline(Change), Path), IdempotencyKey, Wait),
    responses(
        (status = 200, body = Request, description = "It is committed."),
        (status = 202, body = Request, description = "It has no outcome yet. This is no failure."),
    ),
)]
pub async fn change_account(
    gateway: Shared,
    Path((AccountNumber(account), change)): Path<(AccountNumber, Change)>,
    key: IdempotencyKey,
    Query(wait): Query<Wait>,
    Seen(seen): Seen,
) -> Answer<Response> {
    check_own(&gateway, account)?;
    submit(&gateway, key, Action::Account(account, change.into()), wait.of_post(&gateway)?, seen)
        .await
}

/// Look up a transfer
///
/// Another cooperative's is a 404 whose `code` is `foreign_request`. Only its submitter can show it.
#[utoipa::path(
    get, path = "/v1/transfers/{id}", tag = "transfers", params(Name, Wait, Seen),
    responses((status = 200, body = Request, description = "The transfer, whatever its status.")),
)]
pub async fn get_transfer(
    gateway: Shared,
    Path(name): Path<Name>,
    Query(wait): Query<Wait>,
    seen: Seen,
) -> Answer<Json<Request>> {
    look_up(&gateway, name, wait, seen, |action| matches!(action, Action::Transfer(_))).await
}

/// Look up an account change
#[utoipa::path(
    get, path = "/v1/account-changes/{id}", tag = "accounts", params(Name, Wait, Seen),
    responses((status = 200, body = Request, description = "The change, whatever its status.")),
)]
pub async fn get_account_change(
    gateway: Shared,
    Path(name): Path<Name>,
    Query(wait): Query<Wait>,
    seen: Seen,
) -> Answer<Json<Request>> {
    look_up(&gateway, name, wait, seen, |action| matches!(action, Action::Account(..))).await
}

/// Download a receipt
///
/// Anyone who has the network's manifest can check it offline. If the request is pending, this waits for it.
/// For an id that came too late, it is a certificate that the cooperative has no such request, and never will.
#[utoipa::path(
    get, path = "/v1/receipts/{id}", tag = "transfers", params(Name, Seen),
    responses((
        status = 200, body = inline(File), content_type = "application/octet-stream",
        description = "Its file.",
    )),
)]
pub async fn get_receipt(gateway: Shared, Path(name): Path<Name>, seen: Seen) -> Answer<Response> {
    let deadline = gateway.dispatcher.deadline(RECEIPT_WAIT).with_time_for_history();
    let (id, stage) = match find(&gateway, name, deadline, seen).await? {
        Found::Record(record) => (record.id(), record.stage.clone()),
        Found::Never(id) => (id, Stage::TooLate),
        Found::Forgotten(key) => (key.id, Stage::Forgotten),
    };
    let file = match stage {
        Stage::Decided(decided) => decided.receipt().to_file(),
        Stage::TooLate => gateway.dispatcher.absence(id, deadline).await?.to_file(),
        Stage::Collecting | Stage::Sending | Stage::Unsent | Stage::Forgotten => {
            return Err(Kind::Unavailable.because(format!("no outcome of request {id} is known")));
        }
    };
    let name = RequestKey { submitter: gateway.dispatcher.cooperative, id }.name();
    let name = format!("attachment; filename=\"{name}.receipt\"");
    let headers = [(CONTENT_TYPE, "application/octet-stream"), (CONTENT_DISPOSITION, &name)];
    Ok((headers, file).into_response())
}

/// Answers for a request of any kind.
pub async fn submit(
    gateway: &Gateway,
    IdempotencyKey(key): IdempotencyKey,
    action: Action,
    deadline: Deadline,
    seen: Option<u64>,
) -> Answer<Response> {
    let key = match key {
        Key::Dated(key) => key,
        Key::Undated(key) => {
            return Box::pin(keys::submit(gateway, key, action, deadline, seen)).await;
        }
    };
    let Accepted { record, is_replay } =
        gateway.dispatcher.submit(key, action, deadline, seen).await?;
    Ok(answer(shown(gateway, &record), is_replay))
}

/// A [report] that says whether its key had been used before.
pub fn answer(request: Request, is_replay: bool) -> Response {
    let mut response = report(request);
    if is_replay {
        response.headers_mut().insert(REPLAYED, HeaderValue::from_static("true"));
    }
    response
}

pub async fn look_up(
    gateway: &Gateway,
    name: Name,
    wait: Wait,
    seen: Seen,
    is_wanted: fn(&Action) -> bool,
) -> Answer<Json<Request>> {
    let record = match find(gateway, name, wait.of_get(gateway)?, seen).await? {
        Found::Record(record) => record,
        Found::Never(id) => return Err(Refusal::NeverDecided(id).into()),
        Found::Forgotten(key) => {
            return Ok(Json(Request::forgotten(gateway.dispatcher.network(), key)));
        }
    };
    if !is_wanted(&record.request.action) {
        return Err(Kind::NotFound.because(format!("request {} is of another kind", record.id())));
    }
    Ok(Json(shown(gateway, &record)))
}

/// An own request, or else the problem that says whose it is.
async fn find(
    gateway: &Gateway,
    name: Name,
    deadline: Deadline,
    Seen(seen): Seen,
) -> Answer<Found> {
    // An alias is looked for in the entries, which must be as new as the caller has seen too.
    let height = Seen(seen).or_shown_by(gateway);
    if height > gateway.dispatcher.seen() {
        gateway.dispatcher.catch_up(height, deadline).await?;
    }
    let id = name.own_id(gateway, deadline).await?;
    match gateway.dispatcher.read(id, deadline, seen).await {
        Ok(Some(record)) if !record.request.is_placeholder() => Ok(Found::Record(record)),
        Ok(_) => Err(name.not_here(gateway, deadline).await),
        Err(Refusal::NeverDecided(_)) if name.may_be_key(gateway, deadline).await? => {
            Err(name.not_here(gateway, deadline).await)
        }
        Err(Refusal::NeverDecided(_)) => {
            let key = RequestKey { submitter: gateway.dispatcher.cooperative, id };
            if !in_time(gateway, deadline, |_| gateway.client().is_no_payrolls_key(key))
                .await
                .map_err(unanswered)?
            {
                return Err(name.not_here(gateway, deadline).await);
            }
            name.check_not_foreign(gateway, deadline).await.map(|()| Found::Never(id))
        }
        Err(Refusal::Client(tallyport_client::Error::Unknown { key, too_old: true })) => {
            Ok(Found::Forgotten(key))
        }
        Err(refusal) => Err(refusal.into()),
    }
}

pub fn shown(gateway: &Gateway, record: &Record) -> Request {
    let mut request = Request::new(gateway.dispatcher.network(), record);
    let awaited = gateway.dispatcher.in_flight_to(record);
    request.in_flight_to = awaited.map(|shards| shards.iter().map(|shard| shard.0).collect());
    request
}

/// The answer to a `POST`. Its status alone tells a commit, an abort and neither apart.
pub fn report(request: Request) -> Response {
    let location = [(LOCATION, request.location())];
    if let Some(attempt) = &request.attempt {
        let detail = format!("the latest attempt was aborted as {}", attempt.reason);
        return (location, Kind::AttemptAborted.because(detail).about(request)).into_response();
    }
    if let (Some(reason), Some(Id(id))) = (request.reason, request.id) {
        let detail = match request.account_at_fault {
            Some(AccountNumber(account)) => format!("request {id} was aborted over {account}"),
            None => format!("request {id} never applied, and never will"),
        };
        return (location, Kind::Aborted(reason).because(detail).about(request)).into_response();
    }
    let is_committed = request.status == Status::Committed;
    let status = if is_committed { StatusCode::OK } else { StatusCode::ACCEPTED };
    // With room for a usual answer, which would otherwise be copied as it grows.
    let mut body = Vec::with_capacity(ANSWER_BYTES);
    serde_json::to_writer(&mut body, &request).expect("it has only what JSON can carry");
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    let [(_, location)] = location;
    response.headers_mut().extend([
        (CONTENT_TYPE, HeaderValue::from_static("application/json")),
        (LOCATION, location.try_into().expect("it is percent-encoded")),
    ]);
    response
}
