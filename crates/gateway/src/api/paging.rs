//! A statement in pages. A page has every selected entry up to its `next`.
//!
//! Entries can come faster than pages are read, so `next_page` fixes the statement's end. That end has all
//! that the gateway had shown when the first page was asked for.
//!
//! A statement with `before_ms`, or with the balances of a period that is not over, must also have all that
//! the shard had committed by then, which takes a pulse. A page that is not the last does not wait for one.
//! Its `next_page` has `until=now`, so the pulse is taken once, by the next page. So is a search that has found nothing.
//!
//! With the newest entry first, the first page fixes the end, and `next_page` lowers `until`.

use std::{fmt, time::Duration};

use axum::Json;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use tallyport_client::{self as client, Horizon, Mark, Page, Period, Selection};
use tallyport_protocol::{AccountId, RequestName};
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use super::{
    Shared, accounts,
    entry::{Entry, Fields},
    feed::{check_cursor, cursor_at, present_number},
    fresh::{Fresh, Seen},
    input::{Path, Query},
    problem::{Answer, Kind},
    shapes::AccountNumber,
    statements::{self, balance_at, select},
};
use crate::Gateway;

const USUAL_LIMIT: usize = 100;

/// The most entries in a page.
const MAX_LIMIT: usize = 1_000;

/// How long a page may take, with its waits behind other pages.
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Deserialize, IntoParams)]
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

/// These are the last parameters, since generated clients may take them by position.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Search {
    /// The cursor to end at, or `now` for the latest. `next_page` sets it. Without it, the statement goes on
    /// for as long as entries come faster than its pages.
    #[param(value_type = Option<String>, pattern = "^(now|[0-9]+)$", nullable = false)]
    until: Option<End>,
    /// Only the entries with this end-to-end id: those of a payment, and of its returns. A UUID is found with or
    /// without its hyphens, in either case.
    #[param(min_length = 1, max_length = 36, nullable = false)]
    end_to_end: Option<String>,
    /// Only the entries that pay back this transfer, by its id, its name or its alias.
    #[param(value_type = Option<String>, nullable = false)]
    return_of: Option<RequestName>,
    /// Which entries come first. The default is `oldest`.
    #[param(inline, nullable = false)]
    order: Option<Order>,
    /// Whether to pass over entries that have been pruned, in place of a 410. A search does so anyway unless it has
    /// `after` or `from_ms`, and its `next_page` then sets this.
    #[serde(default)]
    #[param(required = false)]
    skip_pruned: bool,
}

#[derive(Clone, Copy, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Order {
    Oldest,
    Newest,
}

/// Every selected entry up to the cursor `next`, in order.
#[derive(Serialize, ToSchema)]
pub struct Statement {
    data: Vec<Entry>,
    /// Whether the statement goes on. A page may be short, or empty, and still not be the last.
    has_more: bool,
    /// The `after` of the next page, now or whenever there is more. With `order=newest` it is its `until`.
    next: u64,
    /// With `has_more`: the path and query of the next page. Those pages end, however fast entries come.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    next_page: Option<String>,
    /// The block as of which the last page is the last, unless it was asked for with `until`.
    height: u64,
    /// With `balances=true`, on the first page: the account's balance at the period's start, or the cooperative's total.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    opening_balance: Option<u64>,
    /// The same at the period's end, on the last page.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    closing_balance: Option<u64>,
    /// With `closing_balance`: whether the period is over. If not, that is the balance at the statement's end.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    is_final: Option<bool>,
    /// With `skip_pruned`, or with `end_to_end`, `return_of` or `order=newest` but neither `after` nor `from_ms`: entries
    /// before this time may not have been searched. They have been pruned, or are an earlier network's. Any of the pages may have it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    known_since_ms: Option<u64>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
enum End {
    Now,
    Cursor(u64),
}

/// Page through an account's statement
///
/// The last page has every transfer that this gateway has shown as committed. An account that
/// does not exist is a 404.
#[utoipa::path(
    get, path = "/v1/accounts/{account}/statement", tag = "entries",
    params(("account" = AccountNumber, Path), Paging, Seen, Fields, Search),
    responses((status = 200, body = Statement, description = "A page.")),
)]
pub async fn get_statement(
    gateway: Shared,
    Path(AccountNumber(account)): Path<AccountNumber>,
    Query(paging): Query<Paging>,
    Query(fields): Query<Fields>,
    Query(search): Query<Search>,
    _: Fresh,
) -> Answer<Json<Statement>> {
    show(&gateway, Some(account), paging, search, fields).await
}

/// Page through the cooperative's statement
///
/// It has the entries of all of the cooperative's accounts.
#[utoipa::path(
    get, path = "/v1/statement", tag = "entries", params(Paging, Seen, Fields, Search),
    responses((status = 200, body = Statement, description = "A page.")),
)]
pub async fn get_cooperative_statement(
    gateway: Shared,
    Query(paging): Query<Paging>,
    Query(fields): Query<Fields>,
    Query(search): Query<Search>,
    _: Fresh,
) -> Answer<Json<Statement>> {
    show(&gateway, None, paging, search, fields).await
}

async fn show(
    gateway: &Gateway,
    account: Option<AccountId>,
    paging: Paging,
    search: Search,
    fields: Fields,
) -> Answer<Json<Statement>> {
    let Paging { after, limit, from_ms, before_ms, balances } = paging;
    let limit @ 1..=MAX_LIMIT = limit.unwrap_or(USUAL_LIMIT) else {
        return Err(Kind::InvalidRequest.because(format!("limit is 1 to {MAX_LIMIT}")));
    };
    let asked = statements::Period { after, from_ms, before_ms, balances };
    let (mark, is_newest) = (search.mark(gateway)?, search.order == Some(Order::Newest));
    if balances && (mark.is_some() || is_newest || search.skip_pruned) {
        let why = "balances cannot go with end_to_end, return_of, order=newest or skip_pruned";
        return Err(Kind::InvalidRequest.because(why));
    }
    let selection = select(gateway, account, asked).await?;
    let until = match search.until {
        Some(End::Now) => Some(present_number(gateway).await?),
        None if is_newest && before_ms.is_some() => Some(present_number(gateway).await?),
        Some(End::Cursor(cursor)) => Some(check_cursor(gateway, cursor).await?),
        None => None,
    };
    let order = if is_newest { client::Order::NewestFirst } else { client::Order::OldestFirst };
    let selection = Selection { until: until.unwrap_or(u64::MAX), mark, order, ..selection };
    let is_search = selection.mark.is_some();
    let kind = match (after, from_ms) {
        _ if balances => Reading::Period,
        _ if search.skip_pruned => Reading::Kept,
        (None, None) if is_search || is_newest => Reading::Kept,
        _ => Reading::Whole,
    };
    let read = || read(gateway, &selection, kind, limit);
    let (mut page, mut period, mut horizon) = read().await?;
    // A search that finds nothing must also have ruled out all that was committed before the call.
    let may_deny = is_search && page.entries.is_empty();
    let mut lacks_pulse =
        until.is_none() && period.map_or(before_ms.is_some() || may_deny, |it| !it.is_over);
    if lacks_pulse && (is_newest || !page.has_more()) {
        gateway.client().pulse_in_time(gateway.dispatcher.cooperative).await?;
        ((page, period, horizon), lacks_pulse) = (read().await?, false);
    }
    if let Some(account) = account.filter(|_| page.entries.is_empty()) {
        accounts::read(gateway, account).await?;
    }

    let (has_more, next) = (page.has_more(), cursor_at(gateway, page.next).await?);
    let next_page = match has_more {
        false => None,
        true if is_newest => Some((after, End::Cursor(next))),
        true if lacks_pulse => Some((Some(next), End::Now)),
        true => Some((Some(next), End::Cursor(cursor_at(gateway, page.latest).await?))),
    };
    let search = Search { skip_pruned: kind == Reading::Kept, ..search };
    let next_page = next_page
        .map(|(after, until)| Paging { after, ..paging }.address(account, fields, &search, until));
    let balance = async |cursor: Option<u64>| match cursor {
        Some(cursor) => balance_at(gateway, account, cursor).await.map(Some),
        None => Ok(None),
    };
    let (begun, ended) =
        (period.filter(|it| selection.after <= it.after), period.filter(|_| !has_more));
    let network = gateway.client().network();
    let manifest = network.manifest();
    let inherited_ms = manifest.opened_ms.filter(|_| manifest.successor && kind == Reading::Kept);
    Ok(Json(Statement {
        known_since_ms: horizon.map(|it| it.time_ms).max(inherited_ms),
        opening_balance: balance(begun.map(|it| it.after)).await?,
        closing_balance: balance(ended.map(|it| it.until)).await?,
        is_final: ended.map(|it| it.is_over),
        data: gateway
            .names
            .open(network, page.entries)
            .await
            .into_iter()
            .map(|entry| fields.show(network, entry))
            .collect(),
        has_more,
        next,
        next_page,
        height: page.height,
    }))
}

/// What a page is a part of.
#[derive(Clone, Copy, PartialEq)]
enum Reading {
    /// All selected entries.
    Whole,
    /// Those that have not been pruned.
    Kept,
    /// A period between its balances.
    Period,
}

/// A page whose `latest` is the statement's end, and its period or its horizon.
async fn read(
    gateway: &Gateway,
    selection: &Selection,
    kind: Reading,
    limit: usize,
) -> Answer<(Page, Option<Period>, Option<Horizon>)> {
    let statements = &gateway.known().entries.statements;
    match kind {
        Reading::Whole => Ok((in_time(statements.page(selection, limit)).await?, None, None)),
        Reading::Kept => {
            let (page, horizon) = in_time(statements.page_of_kept(selection, limit)).await?;
            Ok((page, None, horizon))
        }
        Reading::Period => {
            let &Selection { member, after, until, .. } = selection;
            let mut period = statements.period_as_seen(&selection.dates_ms).await?;
            if until < period.until {
                period = Period { after: period.after.min(until), until, is_over: false, ..period };
            }
            let page = in_time(statements.page_of(period, member, after, limit)).await?;
            Ok((page, Some(period), None))
        }
    }
}

async fn in_time<T>(page: impl Future<Output = Result<T, client::Error>>) -> Answer<T> {
    let page = timeout(PAGE_TIMEOUT, page).await;
    Ok(page.map_err(|_| Kind::Unavailable.because("the entries are still being fetched"))??)
}

impl Search {
    fn mark(&self, gateway: &Gateway) -> Answer<Option<Mark>> {
        let refuse = |why| Kind::InvalidRequest.because(why);
        match (&self.end_to_end, self.return_of) {
            (None, name) => Ok(name.map(|it| Mark::return_of(it, gateway.dispatcher.cooperative))),
            (Some(id), None) => Mark::end_to_end(id)
                .map(Some)
                .ok_or_else(|| refuse("end_to_end has 1 to 35 characters, or is a UUID")),
            (Some(_), Some(_)) => Err(refuse("give end_to_end or return_of, and not both")),
        }
    }
}

impl Paging {
    /// That of the same statement, from this page's `after` to another end.
    fn address(
        self,
        account: Option<AccountId>,
        fields: Fields,
        search: &Search,
        until: End,
    ) -> String {
        let owner = account.map(|it| format!("/accounts/{it}")).unwrap_or_default();
        let id = search.end_to_end.as_deref().map(|it| utf8_percent_encode(it, NON_ALPHANUMERIC));
        let parameters = [
            self.after.map(|it| format!("after={it}")),
            Some(format!("until={until}")),
            self.limit.map(|it| format!("limit={it}")),
            self.from_ms.map(|it| format!("from_ms={it}")),
            self.before_ms.map(|it| format!("before_ms={it}")),
            self.balances.then(|| "balances=true".to_owned()),
            fields.names.then(|| "names=true".to_owned()),
            id.map(|it| format!("end_to_end={it}")),
            search.return_of.map(|it| format!("return_of={it}")),
            (search.order == Some(Order::Newest)).then(|| "order=newest".to_owned()),
            search.skip_pruned.then(|| "skip_pruned=true".to_owned()),
        ];
        let query = Vec::from_iter(parameters.into_iter().flatten()).join("&");
        format!("/v1{owner}/statement?{query}")
    }
}

impl TryFrom<String> for End {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let cursor = || text.parse().map(Self::Cursor).or(Err("it is a cursor, or `now`"));
        if text == "now" { Ok(Self::Now) } else { cursor() }
    }
}

impl fmt::Display for End {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Now => f.write_str("now"),
            Self::Cursor(cursor) => cursor.fmt(f),
        }
    }
}
