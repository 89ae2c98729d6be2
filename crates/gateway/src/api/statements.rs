//! Statements: the entries of an account or of the cooperative, in pages or as one file.
//!
//! A page has every selected entry up to its `next`. An answer that cannot be whole is a problem,
//! and a file that cannot be finished is shorter than its `Content-Length`. No other sign gets through
//! every proxy when the gateway is killed, so a file is measured before it is sent.
//!
//! A caller who has the whole of a period that ends does not ask for it again, and a file does not say
//! as of which block it is whole. So those are served only after a pulse.

use std::{io, ops::Range, sync::Arc, time::Duration};

use axum::{
    Json,
    body::Body,
    http::header::{CONTENT_LENGTH, CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tallyport_client::{Page, Selection, Walk, check_opened};
use tallyport_protocol::{self as protocol, AccountId, Network};
use tokio::time::{sleep, timeout};
use utoipa::{IntoParams, ToSchema};

use super::{
    Shared, accounts,
    entry::{Entry, Fields},
    feed::{check_cursor, cursor_at},
    fresh::{Fresh, Seen, await_present},
    guard::check_own,
    input::{Path, Query, dates_ms},
    problem::{Answer, Kind},
    shapes::AccountNumber,
    spreadsheet,
};
use crate::{Gateway, knowledge::Knowledge};

const USUAL_LIMIT: usize = 100;

/// The most entries in a page.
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
    /// Whether the file begins and ends with a balance. Their `side` is `opening` and `closing`, or
    /// `interim` if the period is not over.
    #[serde(default)]
    #[param(required = false)]
    balances: bool,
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
    /// Whether the first page has `opening_balance`, and the last `closing_balance`. Give the same for every page.
    #[serde(default)]
    #[param(required = false)]
    balances: bool,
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
    /// With `balances=true`, on the first page: the account's balance at the period's start, or the cooperative's total.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    opening_balance: Option<u64>,
    /// The same at the period's end, on the last page.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    closing_balance: Option<u64>,
    /// With `closing_balance`: whether the period is over. If not, that is the present balance.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    is_final: Option<bool>,
}

/// What a file is made of. Each reading of it gives the same bytes.
#[derive(Clone)]
struct Contents {
    known: Arc<Knowledge>,
    fields: Fields,
    member: Option<u64>,
    /// The lines before the entries.
    head: String,
    /// The cursors between which its entries lie.
    stretches: Vec<Range<u64>>,
    /// The lines after them.
    foot: String,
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
    Paging { after, limit, from_ms, before_ms, balances }: Paging,
    fields: Fields,
) -> Answer<Json<Statement>> {
    let limit @ 1..=MAX_LIMIT = limit.unwrap_or(USUAL_LIMIT) else {
        return Err(Kind::InvalidRequest.because(format!("limit is 1 to {MAX_LIMIT}")));
    };
    let selection =
        select(gateway, account, Period { after, from_ms, before_ms, balances }).await?;
    if balances {
        return show_with_balances(gateway, account, selection, limit, fields).await.map(Json);
    }
    let mut page = read(gateway, &selection, limit).await?;
    if before_ms.is_some() && !page.has_more() {
        await_present(gateway).await?;
        page = read(gateway, &selection, limit).await?;
    }
    if let Some(account) = account.filter(|_| page.entries.is_empty()) {
        accounts::read(gateway, account).await?;
    }
    let (has_more, Page { entries, next, height, .. }) = (page.has_more(), page);
    let (next, network) = (cursor_at(gateway, next).await?, gateway.client().network());
    let data = entries.into_iter().map(|entry| fields.show(network, entry)).collect();
    let (opening_balance, closing_balance, is_final) = (None, None, None);
    Ok(Json(Statement { data, has_more, next, height, opening_balance, closing_balance, is_final }))
}

async fn show_with_balances(
    gateway: &Gateway,
    account: Option<AccountId>,
    Selection { member, after, dates_ms }: Selection,
    limit: usize,
    fields: Fields,
) -> Answer<Statement> {
    let period = gateway.known().entries.statements.period(&dates_ms).await?;
    let page =
        in_time(gateway.known().entries.statements.page_of(period, member, after, limit)).await?;
    let has_more = page.has_more();
    let balance_if = async |is_due, cursor| match is_due {
        true => balance_at(gateway, account, cursor).await.map(Some),
        false => Ok(None),
    };
    Ok(Statement {
        opening_balance: balance_if(after <= period.after, period.after).await?,
        closing_balance: balance_if(!has_more, period.until).await?,
        is_final: (!has_more).then_some(period.is_over),
        data: page
            .entries
            .into_iter()
            .map(|entry| fields.show(gateway.client().network(), entry))
            .collect(),
        has_more,
        next: cursor_at(gateway, page.next).await?,
        height: page.height,
    })
}

/// An account's balance at a cursor, or else the cooperative's total.
async fn balance_at(gateway: &Gateway, account: Option<AccountId>, cursor: u64) -> Answer<u64> {
    let statements = &gateway.known().entries.statements;
    let Some(account) = account else {
        let _turn = gateway.known().entries.turn_to_report().await;
        return Ok(statements.total_at(cursor).await?.0);
    };
    let balance = statements.balance_at(account.member, cursor).await?;
    Ok(balance.ok_or_else(|| accounts::unknown(account))?.0)
}

async fn export(
    gateway: Arc<Gateway>,
    account: Option<AccountId>,
    period: Period,
    fields: Fields,
) -> Answer<Response> {
    let contents = Contents::find(&gateway, account, period, fields).await?;
    let measure = async |length, lines: Vec<u8>| Ok(length + lines.len());
    let length = contents.clone().lines(gateway.clone()).try_fold(0, measure).await?;
    let file = contents.lines(gateway).flat_map(|lines| match lines {
        Ok(lines) => stream::iter([Ok(lines)]).left_stream(),
        Err(_) => {
            let breaking =
                sleep(FAREWELL).map(|()| Err(io::Error::other("the statement cannot be finished")));
            stream::iter([Ok(CUT_SHORT.into())]).chain(stream::once(breaking)).right_stream()
        }
    });
    let (kind, length) = ([(CONTENT_TYPE, spreadsheet::MEDIA_TYPE)], [(CONTENT_LENGTH, length)]);
    Ok((kind, length, Body::from_stream(file)).into_response())
}

impl Contents {
    async fn find(
        gateway: &Gateway,
        account: Option<AccountId>,
        period: Period,
        fields: Fields,
    ) -> Answer<Self> {
        let (balances, statements) = (period.balances, &gateway.known().entries.statements);
        let Selection { member, after, dates_ms } = select(gateway, account, period).await?;
        let (mut head, mut foot) = (fields.heading(), String::new());
        let stretches = if balances {
            let period = statements.period(&dates_ms).await?;
            let cursors = after.clamp(period.after, period.until)..period.until;
            let closing = if period.is_over { "closing" } else { "interim" };
            for (lines, cursor, kind) in
                [(&mut head, cursors.start, "opening"), (&mut foot, cursors.end, closing)]
            {
                let balance = balance_at(gateway, account, cursor).await?;
                *lines +=
                    &fields.balance_line(cursor_at(gateway, cursor).await?, account, kind, balance);
            }
            vec![cursors]
        } else {
            await_present(gateway).await?;
            if let Some(account) = account {
                accounts::read(gateway, account).await?;
            }
            statements.stretches(after, &dates_ms).await?
        };
        Ok(Self { known: gateway.known(), fields, member, head, stretches, foot })
    }

    /// The file, some thousands of lines at a time.
    fn lines(self, gateway: Arc<Gateway>) -> impl Stream<Item = Answer<Vec<u8>>> {
        let Self { known, fields, member, head, stretches, foot } = self;
        let entries = stream::iter(stretches).flat_map(move |cursors| {
            let (gateway, known) = (gateway.clone(), known.clone());
            stream::try_unfold(None, move |walk: Option<Walk>| {
                let (gateway, known, cursors) = (gateway.clone(), known.clone(), cursors.clone());
                async move {
                    let (network, statements) = (&known.network, &known.entries.statements);
                    let read = async {
                        let mut walk = match walk {
                            Some(walk) => walk,
                            None => statements.walk(member, cursors).await?,
                        };
                        let lines = to_csv(network, statements.next(&mut walk).await?, fields)?;
                        Ok((!lines.is_empty()).then_some((lines, Some(walk))))
                    };
                    gateway.client().unless_resumed(network, read).await?
                }
            })
        });
        let text = |lines: String| stream::iter((!lines.is_empty()).then(|| Ok(lines.into())));
        text(head).chain(entries).chain(text(foot))
    }
}

async fn select(
    gateway: &Gateway,
    account: Option<AccountId>,
    period: Period,
) -> Answer<Selection> {
    account.map_or(Ok(()), |account| check_own(gateway, account))?;
    let dates_ms = dates_ms(period.from_ms, period.before_ms)?;
    check_opened(gateway.client().network(), &dates_ms)?;
    let after = check_cursor(gateway, period.after.unwrap_or(0)).await?;
    Ok(Selection { member: account.map(|account| account.member), after, dates_ms })
}

async fn read(gateway: &Gateway, selection: &Selection, limit: usize) -> Answer<Page> {
    in_time(gateway.known().entries.statements.page(selection, limit)).await
}

async fn in_time(
    page: impl Future<Output = Result<Page, tallyport_client::Error>>,
) -> Answer<Page> {
    let page = timeout(PAGE_TIMEOUT, page).await;
    Ok(page.map_err(|_| Kind::Unavailable.because("the entries are still being fetched"))??)
}

fn to_csv(network: &Network, entries: Vec<protocol::Entry>, fields: Fields) -> Answer<Vec<u8>> {
    spreadsheet::lines(entries.into_iter().map(|entry| {
        let mut entry = fields.show(network, entry);
        entry.reference = spreadsheet::as_text(&entry.reference);
        entry.end_to_end = spreadsheet::as_text(&entry.end_to_end);
        entry
    }))
}
