//! The feed: every entry from a cursor on, as server-sent events.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    http::HeaderMap,
    response::{
        IntoResponse, Response, Sse,
        sse::{Event, KeepAlive},
    },
};
use futures::{StreamExt, stream};
use serde::Deserialize;
use tallyport_client as client;
use tallyport_protocol as protocol;
use tokio::time::{sleep, timeout};
use utoipa::{IntoParams, ToSchema};

use super::{
    Shared,
    entry::Fields,
    fresh::await_present,
    input::Query,
    problem::{Answer, Kind},
};
use crate::{Gateway, entries::Progress};

/// The most entries that are held in memory for a slow reader.
const BATCH_ENTRIES: u64 = 1_000;

/// How long a gateway that has just started may take to hear from its shard.
const START_TIMEOUT: Duration = Duration::from_secs(15);

/// The pause before entries that could not be fetched are asked for again.
const FETCH_PAUSE: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Beginning {
    /// The cursor to begin after.
    #[param(nullable = false)]
    after: Option<u64>,
    /// Where to begin without a cursor.
    #[param(inline, nullable = false)]
    start: Option<Start>,
}

/// `first`, the default, is the cooperative's first entry. `now` is the one after its latest.
#[derive(Clone, Copy, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Start {
    First,
    Now,
}

/// Follow the cooperative's debits and credits
///
/// Each is an event of type `entry`, whose `id` is its cursor. None is ever left out: the stream
/// would wait or end instead, and the next try say why.
#[utoipa::path(
    get, path = "/v1/feed", tag = "entries",
    params(
        Beginning,
        ("Last-Event-ID" = Option<u64>, Header, nullable = false, description = "Overrides `after`."),
        Fields,
    ),
    responses((status = 200, content_type = "text/event-stream", description = "It never ends.")),
)]
pub async fn follow_feed(
    gateway: Shared,
    headers: HeaderMap,
    Query(Beginning { after, start }): Query<Beginning>,
    Query(fields): Query<Fields>,
) -> Answer<Response> {
    let given = last_event_id(&headers)?.or(after);
    let latest = latest(&gateway).await?;
    let from_now = given.is_none() && start == Some(Start::Now);
    let after = if from_now { present_cursor(&gateway).await? } else { given.unwrap_or(0) };
    check_cursor(&gateway, after).await?;
    let first = if after < latest { next_batch(&gateway, after).await? } else { Vec::new() };

    // A reader that loses its connection before any entry must still resume from the right place.
    let place = from_now.then(|| Ok(Event::default().id(after.to_string())));
    let rest = stream::unfold((gateway.0, after + first.len() as u64), go_on);
    let entries = stream::iter([first]).chain(rest).flat_map(stream::iter).map(move |entry| {
        let event = Event::default().event("entry").id(entry.number.to_string());
        event.json_data(fields.show(entry))
    });
    let events = stream::iter(place).chain(entries);
    Ok(Sse::new(events).keep_alive(KeepAlive::default()).into_response())
}

/// See how far the gateway has caught up
///
/// Statements and the feed are whole meanwhile. What has not been copied only takes longer.
#[utoipa::path(
    get, path = "/v1/entries/progress", tag = "entries",
    responses((status = 200, body = Progress, description = "Its progress.")),
)]
pub async fn get_progress(gateway: Shared) -> Answer<Json<Progress>> {
    latest(&gateway).await?;
    let present = present_cursor(&gateway).await?;
    let progress = gateway.entries.progress().expect("the follower has started");
    Ok(Json(Progress { latest: progress.latest.max(present), ..progress }))
}

/// Refuses a cursor that no gateway can have shown.
pub async fn check_cursor(gateway: &Gateway, cursor: u64) -> Answer<()> {
    if cursor <= latest(gateway).await? {
        return Ok(());
    }
    if cursor <= count(gateway).await? {
        return Ok(());
    }
    // The replica that answered may be behind the one that told another gateway.
    match present_cursor(gateway).await? {
        latest if cursor <= latest => Ok(()),
        latest => Err(Kind::InvalidRequest.because(format!("the latest cursor is {latest}"))),
    }
}

/// A cursor that no entry from before this call is beyond. The follower's may be any one replica's, and old.
pub async fn present_cursor(gateway: &Gateway) -> Answer<u64> {
    await_present(gateway).await?;
    count(gateway).await
}

/// The latest cursor, as of a block no older than any that the gateway has seen.
async fn count(gateway: &Gateway) -> Answer<u64> {
    let dispatcher = &gateway.dispatcher;
    Ok(dispatcher.client.statement(dispatcher.cooperative, u64::MAX).await?.latest)
}

async fn latest(gateway: &Gateway) -> Answer<u64> {
    let latest = timeout(START_TIMEOUT, gateway.entries.reaches(0)).await;
    Ok(latest.map_err(|_| client::Error::Unavailable(gateway.shard))?)
}

fn last_event_id(headers: &HeaderMap) -> Answer<Option<u64>> {
    let Some(value) = headers.get("last-event-id") else { return Ok(None) };
    let cursor = value.to_str().ok().and_then(|text| text.parse().ok());
    cursor.map(Some).ok_or_else(|| Kind::InvalidRequest.because("Last-Event-ID is not a cursor"))
}

/// A reader, and its cursor.
type Place = (Arc<Gateway>, u64);

/// The next entries, however long they take. There are none if the network no longer keeps them.
async fn go_on((gateway, after): Place) -> Option<(Vec<protocol::Entry>, Place)> {
    loop {
        match next_batch(&gateway, after).await {
            Ok(entries) => {
                let after = after + entries.len() as u64;
                return Some((entries, (gateway, after)));
            }
            Err(client::Error::Unavailable(_)) => sleep(FETCH_PAUSE).await,
            Err(_) => return None,
        }
    }
}

async fn next_batch(gateway: &Gateway, after: u64) -> Result<Vec<protocol::Entry>, client::Error> {
    let latest = gateway.entries.reaches(after + 1).await;
    gateway.entries.statements.consecutive(after, latest.min(after + BATCH_ENTRIES)).await
}
