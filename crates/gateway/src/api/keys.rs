//! Keys that have no date, and finding a transfer by any key.
//!
//! The gateway keeps nothing of an undated key. The [client](tallyport_client::Client::pay_once) makes its attempts, and each is
//! an ordinary request to the dispatcher. An attempt's id is shown as the transfer's only once its outcome is the key's for good.

use axum::{Json, response::Response};
use parking_lot::Mutex;
use serde::Deserialize;
use tallyport_client::{Fate, IdempotencyKey, Key, KeyRecord, KeyRefusal, Standing, UndatedKey};
use tallyport_protocol::{self as protocol, Action, RequestKey};
use utoipa::IntoParams;

use super::{
    Shared,
    fresh::Seen,
    input::{self, Query, Wait},
    names::{Name, unanswered},
    problem::{Answer, Kind},
    requests::{answer, look_up, shown},
    shapes::Request,
};
use crate::{
    Gateway,
    dispatcher::{Consents, Deadline, Record, Refusal, Stage},
};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Sought {
    /// The `Idempotency-Key` with which it was sent.
    #[param(pattern = "^[!-~]+$", min_length = 1, example = "CBS-000123")]
    key: String,
}

/// Answers a `POST` whose key has no date.
pub async fn submit(
    gateway: &Gateway,
    key: UndatedKey,
    action: Action,
    deadline: Deadline,
    seen: Option<u64>,
) -> Answer<Response> {
    UndatedKey::check_suits(&action)?;
    // Even a repeat needs a block, so a call that did not wait would never hear an outcome.
    let (dispatcher, deadline) = (&gateway.dispatcher, deadline.with_longest_wait());
    let date_ms = dispatcher.in_time(deadline, dispatcher.date_ms()).await??;
    let latest = &Mutex::new(None);
    let send = |attempt: protocol::Request| async move {
        let sent = dispatcher.submit_request(attempt.key.id.into(), attempt, deadline, seen);
        let record = sent.await?.record;
        *latest.lock() = Some(record.request.clone());
        match record.decision() {
            Some(decided) => Ok(Fate::Decided(decided.clone().into())),
            None if record.is_open() => {
                Ok(dispatcher.in_flight_to(&record).map_or(Fate::Open, Fate::InFlight))
            }
            // A 202 would say that it goes on.
            None => Err(Refusal::Lapsed(record.id())),
        }
    };
    let patience = dispatcher.left_until(deadline.ends);
    let Standing { fate, remembered_until_ms, is_replay } =
        gateway.client().pay_once(&key, &action, date_ms, patience, send).await?;
    let undecided = |stage| {
        let request: protocol::Request = latest.lock().take().expect("an attempt was made");
        Record { key: request.key.id.into(), request, consents: Consents::new(), stage }
    };
    let (record, awaited) = match fate {
        Fate::Decided(it) => (Record::decided(it.request().key.id.into(), *it), None),
        Fate::Open => (undecided(Stage::Sending), None),
        Fate::InFlight(shards) => (undecided(Stage::Sending), Some(shards)),
        Fate::Forgotten => (undecided(Stage::Forgotten), None),
        Fate::Reused(holder) => return Err(Refusal::KeyReused(holder.id).into()),
        Fate::Refused(refusal) => return Err(refusal.into()),
    };
    let mut request = Request::new(dispatcher.network(), &record).of_key(&key, remembered_until_ms);
    request.in_flight_to = awaited.map(|shards| shards.iter().map(|shard| shard.0).collect());
    Ok(answer(request, is_replay))
}

/// Find a transfer by its key
///
/// This sends nothing, and does not make the network remember the key for longer. A 404 is no outcome, since an attempt may be on its
/// way. Its `known_since_ms` says from when the network would know.
#[utoipa::path(
    get, path = "/v1/transfers", tag = "transfers", params(Sought, Wait, Seen),
    responses((status = 200, body = Request, description = "The transfer, whatever its status.")),
)]
pub async fn find_transfer(
    gateway: Shared,
    Query(Sought { key }): Query<Sought>,
    Query(wait): Query<Wait>,
    seen: Seen,
) -> Answer<Json<Request>> {
    match input::IdempotencyKey::read(Some(&key))?.0 {
        Key::Dated(key) => find_dated(&gateway, key, wait, seen).await,
        Key::Undated(key) => find_undated(&gateway, key, wait.of_get(&gateway)?).await,
    }
    .map(Json)
}

async fn find_dated(
    gateway: &Gateway,
    key: IdempotencyKey,
    wait: Wait,
    seen: Seen,
) -> Answer<Request> {
    let name = RequestKey { submitter: gateway.dispatcher.cooperative, id: key.id() }.name();
    let opened_ms = gateway.dispatcher.network().manifest().opened_ms.unwrap_or(0);
    let found =
        look_up(gateway, Name::from(name), wait, seen, |it| matches!(it, Action::Transfer(_)));
    let Json(mut request) = found.await.map_err(|it| it.knowing_since(opened_ms))?;
    request.idempotency_key = key.to_string();
    Ok(request)
}

async fn find_undated(gateway: &Gateway, key: UndatedKey, deadline: Deadline) -> Answer<Request> {
    let (dispatcher, client) = (&gateway.dispatcher, gateway.client());
    let read = client.key_record(dispatcher.cooperative, &key);
    let found = dispatcher.in_time(deadline, read).await?.map_err(unanswered)?;
    let KeyRecord { record, known_since_ms, .. } = found.ok_or(KeyRefusal::EarlierFormat)?;
    let Some(record) = record else {
        let detail = "the network has decided no attempt with this key since `known_since_ms`";
        return Err(Kind::NotFound.because(detail).knowing_since(known_since_ms));
    };
    // The record proves that its holder exists, so no failure here is a 404.
    let request = match dispatcher.find(record.holder, deadline, None).await {
        Ok(Some(holder)) if !matches!(holder.stage, Stage::TooLate) => shown(gateway, &holder),
        // A record outlives its holder in a successor network, and beyond the retention.
        Err(Refusal::Client(tallyport_client::Error::Unknown { key, too_old: true })) => {
            Request::forgotten(dispatcher.network(), key)
        }
        Ok(_) | Err(Refusal::NeverDecided(_)) => {
            return Err(Kind::Unavailable.because("the attempt that holds the key was not found"));
        }
        Err(refusal) => return Err(refusal.into()),
    };
    let mut request = request.of_key(&key, Some(record.kept_until_ms));
    request.known_since_ms = Some(known_since_ms);
    Ok(request)
}
