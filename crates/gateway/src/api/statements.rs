//! Statements: the entries of an account or of the cooperative, in pages or as one file.
//!
//! A page has every selected entry up to its `next`. An answer that cannot be whole is a problem,
//! and a file that cannot be finished is shorter than its `Content-Length`. No other sign gets through
//! every proxy when the gateway is killed, so a file is measured before it is sent.
//!
//! A caller who has the whole of a period that ends does not ask for it again, and a file does not say
//! as of which block it is whole. So those are served only after a pulse.

use std::{io, sync::Arc, time::Duration};

use axum::{
    Json,
    body::Body,
    http::header::{CONTENT_LENGTH, CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tallyport_client::{Page, Selection};
use tallyport_protocol::{self as protocol, AccountId, MAX_EXACT};
use tokio::time::{sleep, timeout};
use utoipa::{IntoParams, ToSchema};

use super::{
    Shared, accounts,
    entry::{Entry, Fields},
    feed::{check_cursor, present_cursor},
    fresh::{Fresh, Seen, await_present},
    guard::check_own,
    input::{Path, Query},
    problem::{Answer, Kind},
    shapes::AccountNumber,
    spreadsheet,
};
use crate::Gateway;

const USUAL_LIMIT: usize = 100;

/// The most entries in a page, which is also all that is held in memory for a slow reader.
const MAX_LIMIT: usize = 1_000;

/// How long a page may take, with its waits behind other pages.
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);

/// The last line of a file that cannot be finished, for a reader that ignores its length. Its quote is
/// never closed, and it is shorter than any entry's line.
const CUT_SHORT: &str = "\"THIS STATEMENT IS CUT SHORT";

/// How long that line is given to leave. Breaking a connection drops what has yet to be written.
const FAREWELL: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// The cursor to begin after. Without one, it begins with the first entry.
    #[param(nullable = false)]
    after: Option<u64>,
    /// Only entries whose `time_ms` is this or later.
    #[param(nullable = false)]
    from_ms: Option<u64>,
    /// Only entries whose `time_ms` is before this.
    #[param(nullable = false)]
    before_ms: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The `next` of the page before. Without it, this is the first page.
    #[param(nullable = false)]
    after: Option<u64>,
    #[param(minimum = 1, maximum = 1000, default = 100, nullable = false)]
    limit: Option<usize>,
    /// Only entries whose `time_ms` is this or later. Give the same for every page.
    #[param(nullable = false)]
    from_ms: Option<u64>,
    /// Only entries whose `time_ms` is before this. Give the same for every page.
    #[param(nullable = false)]
    before_ms: Option<u64>,
}

/// Every selected entry up to the cursor `next`, in order.
#[derive(Serialize, ToSchema)]
pub struct Statement {
    data: Vec<Entry>,
    /// Whether the statement goes on. A page may be short, or empty, and still not be the last.
    has_more: bool,
    /// The `after` of the next page, now or whenever there is more.
    next: u64,
    /// The block as of which the last page is the last.
    height: u64,
}

/// Page through an account's statement
///
/// The last page has every transfer that this gateway has shown as committed. An account that
/// does not exist is a 404.
#[utoipa::path(
    get, path = "/v1/accounts/{account}/statement", tag = "entries",
    params(("account" = AccountNumber, Path), Paging, Seen, Fields),
    responses((status = 200, body = Statement, description = "A page.")),
)]
pub async fn get_statement(
    gateway: Shared,
    Path(AccountNumber(account)): Path<AccountNumber>,
    Query(paging): Query<Paging>,
    Query(fields): Query<Fields>,
    _: Fresh,
) -> Answer<Json<Statement>> {
    show(&gateway, Some(account), paging, fields).await
}

/// Page through the cooperative's statement
///
/// It has the entries of all of the cooperative's accounts.
#[utoipa::path(
    get, path = "/v1/statement", tag = "entries", params(Paging, Seen, Fields),
    responses((status = 200, body = Statement, description = "A page.")),
)]
pub async fn get_cooperative_statement(
    gateway: Shared,
    Query(paging): Query<Paging>,
    Query(fields): Query<Fields>,
    _: Fresh,
) -> Answer<Json<Statement>> {
    show(&gateway, None, paging, fields).await
}

/// Export an account's statement
///
/// Wherever a spreadsheet could take part of a reference for a formula, `'` is put before the sign. To undo
/// that, replace each match of `'(['=+@＝＋－＠-])` with its group. If the file cannot
/// be finished, the connection is broken before its `Content-Length` has come.
#[utoipa::path(
    get, path = "/v1/accounts/{account}/statement.csv", tag = "entries",
    params(("account" = AccountNumber, Path), Period, Seen, Fields),
    responses((status = 200, body = String, content_type = "text/csv", description = "An entry a line.")),
)]
pub async fn export_statement(
    gateway: Shared,
    Path(AccountNumber(account)): Path<AccountNumber>,
    Query(period): Query<Period>,
    Query(fields): Query<Fields>,
    _: Fresh,
) -> Answer<Response> {
    export(gateway.0, Some(account), period, fields).await
}

/// Export the cooperative's statement
///
/// It is written like an account's.
#[utoipa::path(
    get, path = "/v1/statement.csv", tag = "entries", params(Period, Seen, Fields),
    responses((status = 200, body = String, content_type = "text/csv", description = "An entry a line.")),
)]
pub async fn export_cooperative_statement(
    gateway: Shared,
    Query(period): Query<Period>,
    Query(fields): Query<Fields>,
    _: Fresh,
) -> Answer<Response> {
    export(gateway.0, None, period, fields).await
}

async fn show(
    gateway: &Gateway,
    account: Option<AccountId>,
    Paging { after, limit, from_ms, before_ms }: Paging,
    fields: Fields,
) -> Answer<Json<Statement>> {
    let limit @ 1..=MAX_LIMIT = limit.unwrap_or(USUAL_LIMIT) else {
        return Err(Kind::InvalidRequest.because(format!("limit is 1 to {MAX_LIMIT}")));
    };
    let selection = select(gateway, account, Period { after, from_ms, before_ms }).await?;
    let mut page = read(gateway, &selection, limit).await?;
    if before_ms.is_some() && !page.has_more() {
        await_present(gateway).await?;
        page = read(gateway, &selection, limit).await?;
    }
    if let Some(account) = account.filter(|_| page.entries.is_empty()) {
        accounts::read(gateway, account).await?;
    }
    let (has_more, Page { entries, next, height, .. }) = (page.has_more(), page);
    let data = entries.into_iter().map(|entry| fields.show(entry)).collect();
    Ok(Json(Statement { data, has_more, next, height }))
}

async fn export(
    gateway: Arc<Gateway>,
    account: Option<AccountId>,
    period: Period,
    fields: Fields,
) -> Answer<Response> {
    let selection = select(&gateway, account, period).await?;
    let end = present_cursor(&gateway).await?;
    if let Some(account) = account {
        accounts::read(&gateway, account).await?;
    }
    let measure = async |length, lines: Vec<u8>| Ok(length + lines.len());
    let length =
        lines(gateway.clone(), selection.clone(), end, fields).try_fold(0, measure).await?;
    let file = lines(gateway, selection, end, fields).flat_map(|lines| match lines {
        Ok(lines) => stream::iter([Ok(lines)]).left_stream(),
        Err(_) => {
            let breaking =
                sleep(FAREWELL).map(|()| Err(io::Error::other("the statement cannot be finished")));
            stream::iter([Ok(CUT_SHORT.into())]).chain(stream::once(breaking)).right_stream()
        }
    });
    let (kind, length) = ([(CONTENT_TYPE, "text/csv; charset=utf-8")], [(CONTENT_LENGTH, length)]);
    Ok((kind, length, Body::from_stream(file)).into_response())
}

/// The file of the selected entries up to the cursor `end`, a page at a time. It is always the same.
fn lines(
    gateway: Arc<Gateway>,
    selection: Selection,
    end: u64,
    fields: Fields,
) -> impl Stream<Item = Answer<Vec<u8>>> {
    let pages = stream::try_unfold(selection.after, move |after| {
        let (gateway, selection) = (gateway.clone(), Selection { after, ..selection.clone() });
        async move {
            if after >= end {
                return Ok(None);
            }
            let Page { mut entries, next, .. } = read(&gateway, &selection, MAX_LIMIT).await?;
            entries.retain(|entry| entry.number <= end);
            let lines =
                to_csv(entries, fields).map_err(|error| Kind::Unavailable.because(error))?;
            Ok(Some((lines, next)))
        }
    });
    stream::iter([Ok(fields.heading().into())]).chain(pages)
}

async fn select(
    gateway: &Gateway,
    account: Option<AccountId>,
    period: Period,
) -> Answer<Selection> {
    account.map_or(Ok(()), |account| check_own(gateway, account))?;
    let after = period.after.unwrap_or(0);
    if period.from_ms.max(period.before_ms) > Some(MAX_EXACT) {
        return Err(Kind::InvalidRequest.because("a time is below 2^53"));
    }
    let dates_ms = period.from_ms.unwrap_or(0)..period.before_ms.unwrap_or(u64::MAX);
    if dates_ms.start > dates_ms.end {
        return Err(Kind::InvalidRequest.because("from_ms is later than before_ms"));
    }
    check_cursor(gateway, after).await?;
    Ok(Selection { member: account.map(|account| account.member), after, dates_ms })
}

async fn read(gateway: &Gateway, selection: &Selection, limit: usize) -> Answer<Page> {
    let page = timeout(PAGE_TIMEOUT, gateway.entries.statements.page(selection, limit)).await;
    Ok(page.map_err(|_| Kind::Unavailable.because("the entries are still being fetched"))??)
}

fn to_csv(entries: Vec<protocol::Entry>, fields: Fields) -> io::Result<Vec<u8>> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    for mut entry in entries.into_iter().map(|entry| fields.show(entry)) {
        entry.reference = spreadsheet::as_text(&entry.reference);
        entry.end_to_end = spreadsheet::as_text(&entry.end_to_end);
        writer.serialize(entry)?;
    }
    writer.into_inner().map_err(csv::IntoInnerError::into_error)
}
