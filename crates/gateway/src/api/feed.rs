//! The feed: every entry from a cursor on, as server-sent events.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    http::HeaderMap,
    response::{
        IntoResponse, Response, Sse,
        sse::{Event, KeepAlive},
    },
};
use futures::{StreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use tallyport_client as client;
use tokio::time::{sleep, timeout};
use utoipa::{IntoParams, ToSchema};

use super::{
    Shared,
    entry::Fields,
    fresh::await_present,
    input::Query,
    problem::{Answer, Kind},
};
use crate::{
    Gateway,
    entries::Progress,
    knowledge::Knowledge,
    server::unsent::{Backlog, Charge},
};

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
/// would wait or end instead, and the next try say why. If a resume undoes entries that it has sent,
/// it ends with an event of type `undone`, whose `resume_after` is the cursor of the last that was kept.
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
    Extension(backlog): Extension<Backlog>,
    headers: HeaderMap,
    Query(Beginning { after, start }): Query<Beginning>,
    Query(fields): Query<Fields>,
) -> Answer<Response> {
    let given = last_event_id(&headers)?.or(after);
    let latest = latest(&gateway).await?;
    let from_now = given.is_none() && start == Some(Start::Now);
    let cursor = match from_now {
        true => cursor_at(&gateway, present_number(&gateway).await?).await?,
        false => given.unwrap_or(0),
    };
    let is_behind = check_cursor(&gateway, cursor).await? < latest;
    let mut reader = Reader { gateway: gateway.0, fields, cursor, backlog, charge: None };
    let first = if is_behind { reader.next_batch().await? } else { Vec::new() };

    // A reader that loses its connection before any entry must still resume from the right place.
    let place = from_now.then(|| Event::default().id(cursor.to_string()));
    let rest = stream::unfold(Some(reader), async |reader| reader?.go_on().await);
    let events =
        stream::iter(place).chain(stream::iter([first]).chain(rest).flat_map(stream::iter));
    Ok(Sse::new(events.map(Ok::<_, Infallible>)).keep_alive(KeepAlive::default()).into_response())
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
    let present = present_number(&gateway).await?;
    let progress = gateway.known().entries.progress().ok_or(client::Error::Resumed)?;
    let latest = cursor_at(&gateway, progress.latest.max(present)).await?;
    Ok(Json(Progress { latest, ..progress }))
}

/// The number of the entry at a caller's cursor. It refuses one that is undone, or that no gateway can have shown.
pub async fn check_cursor(gateway: &Gateway, cursor: u64) -> Answer<u64> {
    let followed = latest(gateway).await?;
    let number = gateway.known().entries.statements.number(cursor).await?;
    if number <= followed || number <= count(gateway).await? {
        return Ok(number);
    }
    // The replica that answered may be behind the one that told another gateway.
    let latest = present_number(gateway).await?;
    if number <= latest {
        return Ok(number);
    }
    let latest = cursor_at(gateway, latest).await?;
    Err(Kind::InvalidRequest.because(format!("the latest cursor is {latest}")))
}

/// The cursor of the entry with this number.
pub async fn cursor_at(gateway: &Gateway, number: u64) -> Answer<u64> {
    Ok(gateway.known().entries.statements.cursor(number).await?)
}

/// A number that no entry from before this call is beyond. The follower's may be any one replica's, and old.
pub async fn present_number(gateway: &Gateway) -> Answer<u64> {
    await_present(gateway).await?;
    count(gateway).await
}

/// The latest number, as of a block no older than any that the gateway has seen.
async fn count(gateway: &Gateway) -> Answer<u64> {
    let dispatcher = &gateway.dispatcher;
    Ok(dispatcher.client.statement(dispatcher.cooperative, u64::MAX).await?.latest)
}

async fn latest(gateway: &Gateway) -> Answer<u64> {
    let latest = timeout(START_TIMEOUT, gateway.known().entries.reaches(0)).await;
    Ok(latest.map_err(|_| client::Error::Unavailable(gateway.shard()))?)
}

fn last_event_id(headers: &HeaderMap) -> Answer<Option<u64>> {
    let Some(value) = headers.get("last-event-id") else { return Ok(None) };
    let cursor = value.to_str().ok().and_then(|text| text.parse().ok());
    cursor.map(Some).ok_or_else(|| Kind::InvalidRequest.because("Last-Event-ID is not a cursor"))
}

/// It holds only its cursor, so it goes on just as one that connects again would.
struct Reader {
    gateway: Arc<Gateway>,
    fields: Fields,
    cursor: u64,
    backlog: Backlog,
    /// That of its latest batch, until the last of those events has been taken.
    charge: Option<Arc<Charge>>,
}

impl Reader {
    /// The next events, however long they take. There are none if the network no longer keeps the entries.
    async fn go_on(mut self) -> Option<(Vec<Event>, Option<Self>)> {
        loop {
            match self.next_batch().await {
                Ok(events) => return Some((events, Some(self))),
                Err(client::Error::Undone { resume_after }) => {
                    let data = json!({ "resume_after": resume_after }).to_string();
                    return Some((vec![Event::default().event("undone").data(data)], None));
                }
                Err(client::Error::Unavailable(_) | client::Error::Resumed) => {
                    sleep(FETCH_PAUSE).await
                }
                Err(_) => return None,
            }
        }
    }

    async fn next_batch(&mut self) -> Result<Vec<Event>, client::Error> {
        let Knowledge { network, entries, .. } = &*self.gateway.known();
        self.charge = None;
        let read = async {
            let after = entries.statements.number(self.cursor).await?;
            let latest = entries.reaches(after + 1).await;
            let (count, charge) = self.backlog.take_entries((latest - after).min(BATCH_ENTRIES));
            Ok::<_, client::Error>((
                entries.statements.consecutive(after, after + count).await?,
                charge,
            ))
        };
        let (batch, charge) = self.gateway.client().unless_resumed(network, read).await??;
        self.charge = Some(charge);
        let batch = self.gateway.names.open(network, batch).await;
        let event = |entry| {
            let entry = self.fields.show(network, entry);
            self.cursor = entry.cursor;
            let event = Event::default().event("entry").id(entry.cursor.to_string());
            event.json_data(entry).expect("it has only what JSON can carry")
        };
        // Collecting would keep the entries' larger allocation.
        let mut events = Vec::with_capacity(batch.len());
        events.extend(batch.into_iter().map(event));
        Ok(events)
    }
}
