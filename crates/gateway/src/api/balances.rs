//! Balances at a date: one account's, or those of all with their total.

use axum::{Json, response::Response};
use serde::{Deserialize, Serialize};
use tallyport_client::{self as client, Balances};
use tallyport_protocol::AccountStatus;
use utoipa::{IntoParams, ToSchema};

use super::{
    Shared, accounts,
    feed::{check_cursor, cursor_at},
    fresh::{Fresh, Seen},
    guard::check_own,
    input::{Path, Query, dates_ms},
    problem::{Answer, Kind},
    shapes::AccountNumber,
    spreadsheet,
};

/// The most accounts in one page of a list. The caller asks for the next page.
const MAX_PAGE_ACCOUNTS: usize = 100_000;

/// A file is made in memory, where this many take about 40 MB.
const MAX_FILE_ACCOUNTS: usize = 1_000_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Moment {
    /// Count only the entries from before this time. Without it, the answer is of the present.
    #[param(nullable = false)]
    before_ms: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The last account of the page before. It needs `cursor`.
    #[param(nullable = false)]
    after: Option<AccountNumber>,
    /// The `cursor` of the page before, in place of `before_ms`. So all pages are of one moment.
    #[param(nullable = false)]
    cursor: Option<u64>,
    #[param(minimum = 1, maximum = 100_000, default = 100_000, nullable = false)]
    limit: Option<usize>,
}

/// An account's money at a date.
#[derive(Serialize, ToSchema)]
pub struct DatedBalance {
    account: AccountNumber,
    /// It includes what was held, and is 0 if the account was opened later.
    balance: u64,
    /// The cooperative's last entry by then.
    cursor: u64,
    /// Whether the date has come. If not, this is the present balance.
    is_final: bool,
}

/// The cooperative's accounts at one moment, in the order of their numbers.
#[derive(Serialize, ToSchema)]
pub struct AccountList {
    data: Vec<ListedAccount>,
    has_more: bool,
    /// The money in all of its accounts, and not only in this page's.
    total: u64,
    /// The cooperative's last entry by then.
    cursor: u64,
    /// Whether a repeat of the call would be of the same moment.
    is_final: bool,
}

#[derive(Serialize, ToSchema)]
pub struct ListedAccount {
    account: AccountNumber,
    /// Its status now, whatever the date of the list.
    #[schema(value_type = String, pattern = "^(open|blocked|frozen|closed)$")]
    status: AccountStatus,
    /// It includes what was held, and is 0 if the account was opened later.
    balance: u64,
}

impl From<client::ListedAccount> for ListedAccount {
    fn from(client::ListedAccount { account, balance, status }: client::ListedAccount) -> Self {
        Self { account: AccountNumber(account), status, balance: balance.0 }
    }
}

/// Read a balance at a date
#[utoipa::path(
    get, path = "/v1/accounts/{account}/balance", tag = "accounts",
    params(("account" = AccountNumber, Path), Moment, Seen),
    responses((status = 200, body = DatedBalance, description = "The balance.")),
)]
pub async fn get_balance(
    gateway: Shared,
    Path(account): Path<AccountNumber>,
    Query(Moment { before_ms }): Query<Moment>,
    _: Fresh,
) -> Answer<Json<DatedBalance>> {
    check_own(&gateway, account.0)?;
    let statements = &gateway.known().entries.statements;
    let period = statements.period(&dates_ms(None, before_ms)?).await?;
    let balance = statements.balance_at(account.0.member, period.until).await?;
    let balance = balance.ok_or_else(|| accounts::unknown(account.0))?.0;
    Ok(Json(DatedBalance {
        account,
        balance,
        cursor: cursor_at(&gateway, period.until).await?,
        is_final: period.is_over,
    }))
}

/// List the cooperative's accounts, with their total
///
/// All of the balances are of one moment, even while transfers run.
#[utoipa::path(
    get, path = "/v1/accounts", tag = "accounts", params(Moment, Paging, Seen),
    responses((status = 200, body = AccountList, description = "A page.")),
)]
pub async fn list_accounts(
    gateway: Shared,
    Query(Moment { before_ms }): Query<Moment>,
    Query(Paging { after, cursor, limit }): Query<Paging>,
    _: Fresh,
) -> Answer<Json<AccountList>> {
    let refuse = |why: &str| Err(Kind::InvalidRequest.because(why));
    let limit @ 1..=MAX_PAGE_ACCOUNTS = limit.unwrap_or(MAX_PAGE_ACCOUNTS) else {
        return refuse(&format!("limit is 1 to {MAX_PAGE_ACCOUNTS}"));
    };
    let after = after.map(|AccountNumber(account)| account);
    after.map_or(Ok(()), |account| check_own(&gateway, account))?;
    let Some(first) = after.map_or(Some(0), |account| account.member.checked_add(1)) else {
        return refuse("no account can follow that one");
    };
    let statements = &gateway.known().entries.statements;
    let (number, is_final) = match (cursor, before_ms, after) {
        (Some(_), Some(_), _) => return refuse("give cursor or before_ms, and not both"),
        (None, _, Some(_)) => return refuse("after needs the cursor of the page before"),
        (Some(cursor), None, _) => (check_cursor(&gateway, cursor).await?, true),
        (None, _, None) => {
            let period = statements.period(&dates_ms(None, before_ms)?).await?;
            (period.until, period.is_over)
        }
    };
    let _turn = gateway.known().entries.turn_to_report().await;
    let Balances { accounts, has_more, total } = statements.balances(number, first, limit).await?;
    let cursor = cursor_at(&gateway, number).await?;
    let data = accounts.into_iter().map(ListedAccount::from).collect();
    Ok(Json(AccountList { data, has_more, total: total.0, cursor, is_final }))
}

/// Export the cooperative's accounts
#[utoipa::path(
    get, path = "/v1/accounts.csv", tag = "accounts", params(Moment, Seen),
    responses((status = 200, body = String, content_type = "text/csv", description = "An account a line.")),
)]
pub async fn export_accounts(
    gateway: Shared,
    Query(Moment { before_ms }): Query<Moment>,
    _: Fresh,
) -> Answer<Response> {
    let statements = &gateway.known().entries.statements;
    let period = statements.period(&dates_ms(None, before_ms)?).await?;
    let _turn = gateway.known().entries.turn_to_report().await;
    let balances = statements.balances(period.until, 0, MAX_FILE_ACCOUNTS).await?;
    if balances.has_more {
        let why = format!(
            "a file has at most {MAX_FILE_ACCOUNTS} accounts, so page through /v1/accounts"
        );
        return Err(Kind::InvalidRequest.because(why));
    }
    let cursor = cursor_at(&gateway, period.until).await?;
    let line = move |it| (ListedAccount::from(it), cursor, period.is_over);
    let lines = balances.accounts.into_iter().map(line);
    spreadsheet::file("account,status,balance,cursor,is_final", lines).await
}
