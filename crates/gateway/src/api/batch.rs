//! Many transfers in one call. A batch is only an envelope: it has no key and no outcome of its own.
//!
//! Each transfer runs the [single call](pay), and its line is made from that call's answer. One task runs them
//! all, and does not wait for the caller to read. If it did, they would keep their places in the dispatcher's
//! line, and the gateway would seem to be behind. It ends with the connection, as single calls do.

use std::{convert::Infallible, sync::Arc, time::Instant};

use axum::{
    body::{Body, to_bytes},
    http::header::{CONTENT_TYPE, LOCATION, RETRY_AFTER},
    response::{IntoResponse, Response},
};
use futures::{StreamExt, channel::mpsc, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::{JoinSet, unconstrained},
};
use utoipa::ToSchema;

use super::{
    Shared,
    fresh::{SEEN, Seen, stamp},
    input::{IdempotencyKey, Query, Wait, parse, read_up_to},
    problem::{Answer, Kind},
    requests::{REPLAYED, pay},
    shapes::{File, Leg, NewTransfer},
};

/// A longer batch gets a 400, and nothing of it is sent.
const MAX_TRANSFERS: usize = 1_000;

/// What nginx lets through unless it is told otherwise.
const MAX_BODY_BYTES: usize = 1 << 20;

/// How many batches may be under way, from the start of the body to the end of the answer.
const BATCHES: usize = 1_024;

/// How many of all batches' transfers may be without their lines. Single calls have half as many places.
pub const TRANSFERS: usize = 32_768;

/// How many lines that are ready are written together.
const LINES_AT_ONCE: usize = 64;

const MEDIA_TYPE: &str = "application/x-ndjson";

/// The `route` under which each line is counted in the metrics.
const LINE_ROUTE: &str = "batch_line";

/// What all batches share.
pub struct BatchPlaces {
    batches: Arc<Semaphore>,
    transfers: Arc<Semaphore>,
}

impl Default for BatchPlaces {
    fn default() -> Self {
        let [batches, transfers] = [BATCHES, TRANSFERS].map(Semaphore::new).map(Arc::new);
        Self { batches, transfers }
    }
}

impl BatchPlaces {
    pub fn take_for_transfers(&self, count: usize) -> Answer<OwnedSemaphorePermit> {
        take(&self.transfers, count, "transfers of batches")
    }
}

/// Transfers that have nothing to do with each other. They are decided in any order.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    #[schema(value_type = Vec<KeyedTransfer>, min_items = 1, max_items = 1000)]
    transfers: Vec<Box<RawValue>>,
}

/// A `NewTransfer`, with the key that its own call would have in `Idempotency-Key`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct KeyedTransfer {
    #[schema(value_type = String, required, pattern = "^[!-~]+$", min_length = 1)]
    #[schema(examples("2027-05-31T09:00:00Z/payroll-05"))]
    idempotency_key: Option<String>,
    #[schema(min_items = 1, max_items = 999)]
    debits: Vec<Leg>,
    #[schema(min_items = 1, max_items = 999)]
    credits: Vec<Leg>,
    #[schema(max_length = 140)]
    reference: Option<String>,
    #[schema(max_length = 36)]
    end_to_end: Option<String>,
    #[serde(default)]
    full_vote: bool,
    #[schema(max_length = 140)]
    payer_name: Option<String>,
    #[schema(max_length = 140)]
    payee_name: Option<String>,
}

/// What a line has before the fields of its call's body: the call's status and its headers.
#[derive(Serialize)]
struct Heading<'a> {
    index: usize,
    http_status: u16,
    seen: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    location: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_s: Option<u64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    replayed: bool,
}

/// Make many transfers
///
/// Each is answered in a line of JSON as it is decided. The line is the body that its own call would get, a
/// `Request` or a `Problem`, with `index`, from 0, and `http_status`. That call's headers are `seen`, `location`,
/// `retry_after_s` and `replayed`. A transfer that is not valid gets a line with a 400, and spoils no other.
/// If a transfer gets no line, repeat it with its key, in any batch or alone.
#[utoipa::path(
    post, path = "/v1/transfers/batch", tag = "transfers", params(Wait), request_body = Batch,
    responses((
        status = 200, body = inline(File), content_type = MEDIA_TYPE,
        description = "A line for each transfer, in any order. This status says nothing of their outcomes.",
    )),
)]
pub async fn create_transfers(
    gateway: Shared,
    Query(wait): Query<Wait>,
    Seen(seen): Seen,
    body: Body,
) -> Answer<Response> {
    let began = Instant::now();
    let batch_place = take(&gateway.batch_places.batches, 1, "batches")?;
    let Batch { transfers } = parse(&read_up_to(MAX_BODY_BYTES, body).await?)?;
    let (deadline, count) = (wait.of_post(&gateway)?, transfers.len());
    if !(1..=MAX_TRANSFERS).contains(&count) {
        let detail = format!("a batch has 1 to {MAX_TRANSFERS} transfers, and this has {count}");
        return Err(Kind::InvalidRequest.because(detail));
    }
    let mut places = gateway.batch_places.take_for_transfers(count)?;

    let threads = gateway.threads.clone();
    let under_way = threads.begin(count);
    let (thread, (sender, pieces)) =
        (threads.of(under_way.lane(threads.next_number())), mpsc::unbounded());
    let work = async move {
        let gateway = &**gateway;
        let call = |(index, transfer): (usize, Box<RawValue>)| async move {
            let answer = match read(&transfer) {
                Ok((key, transfer)) => pay(gateway, key, transfer, deadline, seen).await,
                Err(problem) => Err(problem),
            };
            let answer = stamp(gateway, answer.into_response());
            gateway.metrics.count_answer(LINE_ROUTE, answer.status().as_u16(), began.elapsed());
            line(index, answer).await
        };
        let calls = FuturesUnordered::from_iter(transfers.into_iter().enumerate().map(call));
        let mut ready = calls.ready_chunks(LINES_AT_ONCE);
        while let Some(lines) = ready.next().await {
            drop(places.split(lines.len()));
            let _ = sender.unbounded_send(lines.concat());
        }
        drop(under_way);
    };
    let mut task = JoinSet::new();
    task.spawn_on(unconstrained(work), thread);
    let pieces = pieces.map(move |piece| {
        let _kept = (&batch_place, &task);
        Ok::<_, Infallible>(piece)
    });
    Ok(([(CONTENT_TYPE, MEDIA_TYPE)], Body::from_stream(pieces)).into_response())
}

fn take(places: &Arc<Semaphore>, count: usize, what: &str) -> Answer<OwnedSemaphorePermit> {
    let taken = places.clone().try_acquire_many_owned(count as u32);
    taken.map_err(|_| Kind::Overloaded.because(format!("too many {what} are under way")))
}

fn read(json: &RawValue) -> Answer<(IdempotencyKey, NewTransfer)> {
    let KeyedTransfer {
        idempotency_key,
        debits,
        credits,
        reference,
        end_to_end,
        full_vote,
        payer_name,
        payee_name,
    } = parse(json.get().as_bytes())?;
    let key = IdempotencyKey::read(idempotency_key.as_deref())?;
    Ok((
        key,
        NewTransfer { debits, credits, reference, end_to_end, full_vote, payer_name, payee_name },
    ))
}

/// Joins a heading and an answer's body, which is an object on one line, into one object.
async fn line(index: usize, answer: Response) -> Vec<u8> {
    let (head, body) = answer.into_parts();
    let body = to_bytes(body, usize::MAX).await.expect("the body is in memory");
    let text = |name: &str| head.headers.get(name)?.to_str().ok();
    let heading = Heading {
        index,
        http_status: head.status.as_u16(),
        seen: text(SEEN).and_then(|it| it.parse().ok()),
        location: text(LOCATION.as_str()),
        retry_after_s: text(RETRY_AFTER.as_str()).and_then(|it| it.parse().ok()),
        replayed: head.headers.contains_key(REPLAYED),
    };
    let mut line = Vec::with_capacity(body.len() + 160);
    serde_json::to_writer(&mut line, &heading).expect("it has only what JSON can carry");
    line.pop();
    line.push(b',');
    line.extend_from_slice(body.strip_prefix(b"{").expect("every answer is an object"));
    line.push(b'\n');
    line
}
