//! Reservations: making, accepting and rejecting them, and the notices that tell of them.
//!
//! An answer to a reservation is built from its certified notice. So every gateway makes the same request of
//! the same key and body, at any later time, and none has to remember anything.

use axum::{Json, body, response::Response};
use serde::{Deserialize, Serialize};
use tallyport_client::cursor_of;
use tallyport_protocol::{
    self as protocol, Action, Amount, CooperativeId, NoticeKind, Purpose, RequestName, Side,
    Transfer,
};
use utoipa::{IntoParams, ToSchema};

use super::{
    Shared,
    fresh::{Fresh, Seen, await_present},
    guard::check_own,
    input::{Body, IdempotencyKey, Path, Query, Wait, parse, present, read_body},
    names::{in_time, unanswered},
    problem::{Answer, Kind},
    requests::submit,
    shapes::{AccountNumber, Id, Leg, NewTransfer, Request},
};
use crate::{Gateway, dispatcher::Deadline, knowledge::Knowledge};

/// The most notices in one answer.
const PAGE_NOTICES: usize = 1_000;

/// Money to hold for one payee.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({
    "debits": [{ "account": "1:7", "amount": 1250 }],
    "credits": [{ "account": "2:9", "amount": 1250 }],
    "expires_in_s": 60
})))]
pub struct NewReservation {
    /// The payer, which is one of the cooperative's own accounts.
    #[schema(min_items = 1, max_items = 1)]
    debits: Vec<Leg>,
    /// The payee, with the same amount.
    #[schema(min_items = 1, max_items = 1)]
    credits: Vec<Leg>,
    /// For how many seconds from its commit.
    #[schema(minimum = 1, maximum = 2592000)]
    expires_in_s: u32,
    /// As for a transfer. The entries of an acceptance show it.
    #[schema(max_length = 140)]
    reference: Option<String>,
    /// As for a transfer. The entries of an acceptance show it.
    #[schema(max_length = 36)]
    end_to_end: Option<String>,
    /// As for a transfer.
    #[serde(default)]
    full_vote: bool,
}

/// How much of a reservation to take.
#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Acceptance {
    /// Minor units, if it is less than all. The rest is released.
    #[serde(default, deserialize_with = "present")]
    #[schema(minimum = 1, maximum = 9007199254740991_u64, nullable = false)]
    amount: Option<u64>,
}

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(names("id"), parameter_in = Path)]
pub struct Name(
    /// The reservation's `id`, as the payer or a notice has it. Its `name` is taken too.
    #[param(value_type = Id)]
    RequestName,
);

/// A reservation, as the cooperative's own shard has certified it.
#[derive(Serialize, ToSchema)]
pub struct Reservation {
    /// The id of an own reservation, or the alias of another cooperative's.
    id: Id,
    /// `SUBMITTER.ID`, where `ID` is the id that the payer knows.
    #[schema(value_type = String)]
    name: RequestName,
    #[schema(inline)]
    status: State,
    payer: AccountNumber,
    payee: AccountNumber,
    /// What was reserved.
    amount: u64,
    /// What has been paid, which is 0 unless it is `accepted`.
    paid: u64,
    /// If it is `accepted`: the `transfer` of the cooperative's entry.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    transfer: Option<Id>,
    reference: String,
    end_to_end: String,
    /// When the cooperative's shard recorded it.
    time_ms: u64,
    /// For how long it was made. That counts from when the payer's shard recorded it.
    expires_in_s: u32,
    /// When the cooperative's shard recorded its end.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    ended_ms: Option<u64>,
}

/// Only `accepted` means that money has moved.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum State {
    Open,
    Accepted,
    Rejected,
    Expired,
}

/// One certified step in a reservation's life. It is no debit and no credit.
#[derive(Serialize, ToSchema)]
pub struct Notice {
    /// Its place among all of the cooperative's notices: from 1, without gaps, except that a resume of
    /// its shard adds 10^13 to all later ones.
    cursor: u64,
    /// `reserved`, `accepted`, `rejected` or `expired`. Pass over any other.
    #[schema(value_type = String)]
    kind: NoticeKind,
    /// `payer` or `payee`. A cooperative that is both gets a notice as each.
    role: &'static str,
    /// The id of an own reservation, or the alias of another cooperative's.
    reservation: Id,
    /// The reservation's `SUBMITTER.ID`, where `ID` is the id that the payer knows.
    #[schema(value_type = String)]
    name: RequestName,
    payer: AccountNumber,
    payee: AccountNumber,
    /// What was reserved, or else what was accepted.
    amount: u64,
    /// It is empty for `expired`, and so is `end_to_end`.
    reference: String,
    end_to_end: String,
    /// For `reserved`: for how long, from when the payer's shard recorded it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    expires_in_s: Option<u32>,
    /// For `accepted`: the `transfer` of the cooperative's entry.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    transfer: Option<Id>,
    /// The block that gave it.
    height: u64,
    time_ms: u64,
}

/// Consecutive notices.
#[derive(Serialize, ToSchema)]
pub struct Notices {
    data: Vec<Notice>,
    /// The `after` of the next call.
    next: u64,
    /// The cursor of the latest notice that the gateway knows of.
    latest: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct After {
    /// The cursor to begin after.
    #[param(nullable = false)]
    after: Option<u64>,
}

/// Reserve money for a payee
///
/// Its commit holds the money, and pays nothing. The payee's cooperative then accepts or rejects it, or else it expires.
#[utoipa::path(
    post, path = "/v1/reservations", tag = "reservations",
    params(IdempotencyKey, Wait), request_body = NewReservation,
    responses(
        (status = 200, body = Request, description = "The reservation was made. It may have ended since."),
        (status = 202, body = Request, description = "It has no outcome yet. This is no failure."),
    ),
)]
pub async fn create_reservation(
    gateway: Shared,
    key: IdempotencyKey,
    Query(wait): Query<Wait>,
    Seen(seen): Seen,
    Body(body): Body<NewReservation>,
) -> Answer<Response> {
    let NewReservation { debits, credits, expires_in_s, reference, end_to_end, full_vote } = body;
    let payment =
        NewTransfer { debits, credits, reference, end_to_end, full_vote, ..NewTransfer::default() }
            .try_into()?;
    let transfer = Transfer { purpose: Purpose::Reserve { seconds: expires_in_s }, ..payment };
    send(&gateway, key, transfer, wait.of_post(&gateway)?, seen).await
}

/// Accept a reservation
///
/// It pays the amount, and releases the rest. If the reservation has ended, it is aborted as `no_such_reservation`.
#[utoipa::path(
    post, path = "/v1/reservations/{id}/accept", tag = "reservations",
    params(Name, IdempotencyKey, Wait), request_body = Acceptance,
    responses(
        (status = 200, body = Request, description = "It is committed, and the payee has the money."),
        (status = 202, body = Request, description = "It has no outcome yet. This is no failure."),
    ),
)]
pub async fn accept_reservation(
    gateway: Shared,
    Path(name): Path<Name>,
    key: IdempotencyKey,
    Query(wait): Query<Wait>,
    Seen(seen): Seen,
    body: body::Body,
) -> Answer<Response> {
    let (body, deadline) = (read_body(body).await?, wait.of_post(&gateway)?);
    let Acceptance { amount } = if body.is_empty() { Acceptance::default() } else { parse(&body)? };
    let made = name.find_for_payee(&gateway, deadline).await?;
    send(&gateway, key, made.acceptance(amount.map(Amount)), deadline, seen).await
}

/// Reject a reservation
///
/// It releases all of the payer's money, and takes no amount. If the reservation has ended, it is aborted as `no_such_reservation`.
#[utoipa::path(
    post, path = "/v1/reservations/{id}/reject", tag = "reservations",
    params(Name, IdempotencyKey, Wait),
    responses(
        (status = 200, body = Request, description = "It is committed, and no money has moved."),
        (status = 202, body = Request, description = "It has no outcome yet. This is no failure."),
    ),
)]
pub async fn reject_reservation(
    gateway: Shared,
    Path(name): Path<Name>,
    key: IdempotencyKey,
    Query(wait): Query<Wait>,
    Seen(seen): Seen,
) -> Answer<Response> {
    let deadline = wait.of_post(&gateway)?;
    send(&gateway, key, name.find_for_payee(&gateway, deadline).await?.rejection(), deadline, seen)
        .await
}

/// See whether a reservation is open, or how it ended
///
/// The payer's cooperative can ask, and so can the payee's. For an old one the answer may be a 503, and a repeat then goes on where this stopped.
#[utoipa::path(
    get, path = "/v1/reservations/{id}", tag = "reservations", params(Name, Seen),
    responses((status = 200, body = Reservation, description = "The reservation, whatever its status.")),
)]
pub async fn get_reservation(
    gateway: Shared,
    Path(name): Path<Name>,
    Fresh(deadline): Fresh,
) -> Answer<Json<Reservation>> {
    let found =
        in_time(&gateway, deadline, |known| async move { known.reservations.state(name.0).await });
    let (found, end) = found.await.map_err(unanswered)?;
    let made = name.only(found)?;
    Ok(Json(Reservation::new(gateway.dispatcher.cooperative, &made, end)))
}

/// Read the cooperative's notices, or wait for the next
///
/// Each side of a reservation gets one when it is made, and one when it ends. With `wait`, a call that finds none is answered as soon as there is one.
#[utoipa::path(
    get, path = "/v1/notices", tag = "reservations", params(After, Wait, Seen),
    responses((status = 200, body = Notices, description = "Up to 1,000 notices, with none left out.")),
)]
pub async fn get_notices(
    gateway: Shared,
    Query(After { after }): Query<After>,
    Query(wait): Query<Wait>,
    seen: Seen,
) -> Answer<Json<Notices>> {
    let (deadline, dispatcher) = (wait.of_get(&gateway)?, &gateway.dispatcher);
    dispatcher.catch_up(seen.or_shown_by(&gateway), deadline).await?;
    let Knowledge { network, reservations: reader, notices: cursors, .. } = &*gateway.known();
    let read = async {
        let after = cursors.number(after.unwrap_or(0)).await?;
        let mut latest = reader.latest().await?;
        if latest < after {
            // The replica that answered may be behind the one that told another gateway.
            await_present(&gateway).await?;
            latest = reader.latest().await?;
        }
        if latest < after {
            let latest = cursors.cursor(latest).await?;
            return Err(Kind::InvalidRequest.because(format!("the latest cursor is {latest}")));
        }
        Ok((after, latest))
    };
    let (after, latest) = dispatcher.in_time(deadline, read).await??;
    let page = || async {
        let notices = reader.notices(after, PAGE_NOTICES).await?;
        let next = notices.last().map_or(after, |it| it.number);
        let data = notices
            .iter()
            .map(|it| Notice::new(network, gateway.dispatcher.cooperative, it))
            .collect();
        let (next, latest) = (cursors.cursor(next).await?, cursors.cursor(latest.max(next)).await?);
        Answer::Ok(Json(Notices { data, next, latest }))
    };
    let first = dispatcher.in_time(deadline, page()).await??;
    if !first.data.is_empty() || dispatcher.left_until(deadline.wait_ends).is_zero() {
        return Ok(first);
    }
    let later = async {
        reader.await_notice(after).await?;
        page().await
    };
    dispatcher.by(deadline.wait_ends, later).await.unwrap_or(Ok(first))
}

async fn send(
    gateway: &Gateway,
    key: IdempotencyKey,
    transfer: Transfer,
    deadline: Deadline,
    seen: Option<u64>,
) -> Answer<Response> {
    transfer.check()?;
    let action = Action::Transfer(transfer);
    check_own(gateway, action.first_account()?)?;
    submit(gateway, key, action, deadline, seen).await
}

impl Name {
    /// The reservation to be answered.
    async fn find_for_payee(
        self,
        gateway: &Gateway,
        deadline: Deadline,
    ) -> Answer<protocol::Notice> {
        let found = in_time(gateway, deadline, |known| async move {
            known.reservations.find_to_answer(self.0).await
        });
        self.only(found.await.map_err(unanswered)?)
    }

    fn only(self, mut found: Vec<protocol::Notice>) -> Answer<protocol::Notice> {
        if found.len() > 1 {
            let names = Vec::from_iter(found.iter().map(|it| it.reservation.name().to_string()))
                .join(" or ");
            return Err(Kind::InvalidRequest
                .because(format!("several reservations have this id, so say {names}")));
        }
        let missing = || {
            Kind::NotFound
                .because(format!("the cooperative has no notice of a reservation {}", self.0))
        };
        found.pop().ok_or_else(missing)
    }
}

impl Reservation {
    fn new(own: CooperativeId, made: &protocol::Notice, end: Option<protocol::Notice>) -> Self {
        let (status, paid) = match end.as_ref().map(|it| (it.kind, it.amount.0)) {
            None | Some((NoticeKind::Reserved, _)) => (State::Open, 0),
            Some((NoticeKind::Accepted, paid)) => (State::Accepted, paid),
            Some((NoticeKind::Rejected, _)) => (State::Rejected, 0),
            Some((NoticeKind::Expired, _)) => (State::Expired, 0),
        };
        Self {
            id: Id(made.reservation.id_at(own)),
            name: made.reservation.name(),
            status,
            payer: AccountNumber(made.payer),
            payee: AccountNumber(made.payee),
            amount: made.amount.0,
            paid,
            transfer: end.as_ref().and_then(protocol::Notice::transfer).map(Id),
            reference: made.memo.reference.clone(),
            end_to_end: made.memo.end_to_end.clone(),
            time_ms: made.time_ms,
            expires_in_s: made.seconds().expect("it is the notice of its making"),
            ended_ms: end.map(|it| it.time_ms),
        }
    }
}

impl Notice {
    pub fn new(network: &protocol::Network, own: CooperativeId, notice: &protocol::Notice) -> Self {
        Self {
            cursor: cursor_of(network, own, notice.number, notice.height),
            kind: notice.kind,
            role: if notice.side == Side::Debit { "payer" } else { "payee" },
            reservation: Id(notice.reservation.id_at(own)),
            name: notice.reservation.name(),
            payer: AccountNumber(notice.payer),
            payee: AccountNumber(notice.payee),
            amount: notice.amount.0,
            reference: notice.memo.reference.clone(),
            end_to_end: notice.memo.end_to_end.clone(),
            expires_in_s: notice.seconds(),
            transfer: notice.transfer().map(Id),
            height: notice.height,
            time_ms: notice.time_ms,
        }
    }
}
