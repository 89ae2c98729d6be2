//! Statements and the feed, which are three ways to read the archive.

use std::{io, sync::Arc, time::Duration};

use axum::{
    Json,
    body::Body,
    http::{HeaderMap, header::CONTENT_TYPE},
    response::{
        IntoResponse, Response, Sse,
        sse::{Event, KeepAlive},
    },
};
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use serde::{Deserialize, Serialize};
use tallyport_protocol::AccountId;
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use super::{
    Shared,
    fresh::Fresh,
    guard::check_own,
    input::{Path, Query},
    problem::{Answer, Kind},
    shapes::AccountNumber,
};
use crate::{
    Gateway,
    archive::{Page, Selection},
    desk::Refusal,
    entry::{COLUMNS, Entry},
};

const USUAL_LIMIT: usize = 100;

/// The most entries in a page, which is also all that is held in memory for a slow reader.
const MAX_LIMIT: usize = 1_000;

/// How long the archive has to catch up with the network.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Start {
    /// The cursor to begin after. Without one, it begins with the oldest entry that is kept.
    #[param(nullable = false)]
    after: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Paging {
    /// The `next` of the page before. Without it, the oldest entry that is kept comes first.
    #[param(nullable = false)]
    after: Option<u64>,
    #[param(minimum = 1, maximum = 1000, default = 100, nullable = false)]
    limit: Option<usize>,
}

/// Some of an account's entries, oldest first.
#[derive(Serialize, ToSchema)]
pub struct Statement {
    data: Vec<Entry>,
    has_more: bool,
    /// The `after` of the next page, now or whenever there is more.
    next: u64,
}

/// Page through a statement
///
/// The last page has every transfer that this gateway has shown as committed.
#[utoipa::path(
    get, path = "/v1/accounts/{account}/statement", tag = "entries",
    params(("account" = AccountNumber, Path), Paging, Fresh),
    responses((status = 200, body = Statement, description = "A page.")),
)]
pub async fn get_statement(
    gateway: Shared,
    Path(AccountNumber(account)): Path<AccountNumber>,
    Query(Paging { after, limit }): Query<Paging>,
    _: Fresh,
) -> Answer<Json<Statement>> {
    let limit @ 1..=MAX_LIMIT = limit.unwrap_or(USUAL_LIMIT) else {
        return Err(Kind::InvalidRequest.because(format!("limit is 1 to {MAX_LIMIT}")));
    };
    let Page { entries, next, has_more, .. } = first_page(&gateway, account, after, limit).await?;
    Ok(Json(Statement { data: entries, has_more, next }))
}

/// Export a statement
///
/// A reference that a spreadsheet would take for a formula has `'` put before it.
#[utoipa::path(
    get, path = "/v1/accounts/{account}/statement.csv", tag = "entries",
    params(("account" = AccountNumber, Path), Start, Fresh),
    responses((status = 200, body = String, content_type = "text/csv", description = "One entry on a line.")),
)]
pub async fn export_statement(
    gateway: Shared,
    Path(AccountNumber(account)): Path<AccountNumber>,
    Query(Start { after }): Query<Start>,
    _: Fresh,
) -> Answer<Response> {
    let first = first_page(&gateway, account, after, MAX_LIMIT).await?;
    if let Some(gap) = first.gap_ahead {
        return Err(gap.into());
    }
    let lines =
        pages(gateway.0, Some(account), first, Until::Now).and_then(async |page| to_csv(page));
    let file = stream::iter([Ok(COLUMNS.into())]).chain(lines);
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], Body::from_stream(file)).into_response())
}

/// Follow the cooperative's debits and credits
///
/// Each is an event of type `entry`, whose `id` is its cursor. None is ever left out: the stream
/// would end instead, and the next try say why.
#[utoipa::path(
    get, path = "/v1/feed", tag = "entries",
    params(
        Start,
        ("Last-Event-ID" = Option<u64>, Header, nullable = false, description = "Overrides `after`."),
    ),
    responses((status = 200, content_type = "text/event-stream", description = "It never ends.")),
)]
pub async fn follow_feed(
    gateway: Shared,
    headers: HeaderMap,
    Query(Start { after }): Query<Start>,
) -> Answer<Response> {
    let after = last_event_id(&headers)?.or(after);
    if after > Some(gateway.archive.head()) {
        catch_up(&gateway, after).await?;
    }
    let first =
        gateway.archive.page(Selection { account: None, after, limit: MAX_LIMIT }).await??;
    let to_event = |entry: Entry| {
        let event = Event::default().event("entry").id(entry.cursor.to_string());
        event.json_data(entry).map_err(io::Error::other)
    };
    let events = pages(gateway.0, None, first, Until::Ever)
        .map_ok(move |entries| stream::iter(entries).map(to_event))
        .try_flatten()
        // Ending, unlike breaking, delivers all that came before.
        .take_while(|event| future::ready(event.is_ok()));
    Ok(Sse::new(events).keep_alive(KeepAlive::default()).into_response())
}

fn last_event_id(headers: &HeaderMap) -> Answer<Option<u64>> {
    let Some(value) = headers.get("last-event-id") else { return Ok(None) };
    let cursor = value.to_str().ok().and_then(|text| text.parse().ok());
    cursor.map(Some).ok_or_else(|| Kind::InvalidRequest.because("Last-Event-ID is not a cursor"))
}

async fn first_page(
    gateway: &Gateway,
    account: AccountId,
    after: Option<u64>,
    limit: usize,
) -> Answer<Page> {
    check_own(gateway, account)?;
    catch_up(gateway, after).await?;
    Ok(gateway.archive.page(Selection { account: Some(account), after, limit }).await??)
}

/// Waits until the archive has all that the network has now, which must include `cursor`.
async fn catch_up(gateway: &Gateway, cursor: Option<u64>) -> Answer<()> {
    let count = gateway.desk.client.statement(gateway.desk.cooperative, u64::MAX);
    let latest = count.await.map_err(Refusal::from)?.latest;
    if cursor > Some(latest) {
        return Err(Kind::InvalidRequest.because(format!("the latest cursor is {latest}")));
    }
    let caught_up = timeout(CATCH_UP_TIMEOUT, gateway.archive.reaches(latest)).await;
    caught_up.map_err(|_| Kind::Unavailable.because("the gateway is still copying entries"))
}

#[derive(Clone, Copy, PartialEq)]
enum Until {
    Now,
    Ever,
}

/// The entries of `first` and of the pages after it. An error breaks an export's connection, so
/// that a part cannot pass for the whole.
fn pages(
    gateway: Arc<Gateway>,
    account: Option<AccountId>,
    first: Page,
    until: Until,
) -> impl Stream<Item = io::Result<Vec<Entry>>> {
    let rest = stream::try_unfold((first.next, first.has_more), move |(after, has_more)| {
        let gateway = gateway.clone();
        async move {
            if !has_more && until == Until::Now {
                return Ok(None);
            }
            gateway.archive.reaches(after + 1).await;
            let selection = Selection { account, after: Some(after), limit: MAX_LIMIT };
            let page = gateway.archive.page(selection).await.map_err(io::Error::other)?;
            let page = page.map_err(|_| io::Error::other("entries are missing"))?;
            Ok(Some((page.entries, (page.next, page.has_more))))
        }
    });
    stream::iter([Ok(first.entries)]).chain(rest)
}

fn to_csv(entries: Vec<Entry>) -> io::Result<Vec<u8>> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    for mut entry in entries {
        // Any cooperative can write a reference, and must not run code in another's spreadsheet.
        if entry.reference.trim_start().starts_with(['=', '+', '-', '@']) {
            entry.reference.insert(0, '\'');
        }
        writer.serialize(entry)?;
    }
    writer.into_inner().map_err(csv::IntoInnerError::into_error)
}
