//! Statements: the entries of an account or of the cooperative, as one file or [in pages](super::paging).
//!
//! An answer that cannot be whole is a problem,
//! and a file that cannot be finished is shorter than its `Content-Length`. No other sign gets through
//! every proxy when the gateway is killed, so a file is measured before it is sent.
//!
//! A caller who has the whole of a period that ends does not ask for it again, and a file does not say
//! as of which block it is whole. So those are served only after a pulse.

use std::{io, ops::Range, sync::Arc, time::Duration};

use axum::{
    Extension,
    body::Body,
    http::header::{CONTENT_LENGTH, CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use tallyport_client::{Selection, Walk, check_opened};
use tallyport_protocol::{AccountId, Network};
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;

use super::{
    Shared, accounts,
    entry::Fields,
    feed::{check_cursor, cursor_at},
    fresh::{Fresh, Seen, await_present},
    guard::check_own,
    input::{Path, Query, dates_ms},
    problem::Answer,
    shapes::AccountNumber,
    spreadsheet,
};
use crate::{
    Gateway, NameKeys, Opened,
    knowledge::Knowledge,
    server::unsent::{Backlog, no_room},
};

/// The last line of a file that cannot be finished, for a reader that ignores its length. Its quote is
/// never closed, and it is shorter than any entry's line.
const CUT_SHORT: &str = "\"THIS STATEMENT IS CUT SHORT";

/// How long that line is given to leave. Breaking a connection drops what has yet to be written.
const FAREWELL: Duration = Duration::from_secs(1);

/// How long a file that has not begun waits for room for its next lines. One that has begun waits for as long as it takes.
const ROOM_PATIENCE: Duration = Duration::from_secs(15);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// The cursor to begin after. Without one, it begins with the first entry.
    #[param(nullable = false)]
    pub after: Option<u64>,
    /// Only entries whose `time_ms` is this or later.
    #[param(nullable = false)]
    pub from_ms: Option<u64>,
    /// Only entries whose `time_ms` is before this.
    #[param(nullable = false)]
    pub before_ms: Option<u64>,
    /// Whether the file begins and ends with a balance. Their `side` is `opening` and `closing`, or
    /// `interim` if the period is not over.
    #[serde(default)]
    #[param(required = false)]
    pub balances: bool,
}

/// It is the last parameter, since generated clients may take them by position.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Columns {
    /// Whether the file also has the columns `payer_name`, `payee_name` and `names_sealed`.
    #[serde(default)]
    #[param(required = false)]
    party_names: bool,
}

/// What a file is made of. Each reading of it gives the same bytes.
#[derive(Clone)]
struct Contents {
    known: Arc<Knowledge>,
    fields: Fields,
    /// The keys for its names, if it has those columns.
    keys: Option<NameKeys>,
    member: Option<u64>,
    /// The lines before the entries.
    head: String,
    /// The cursors between which its entries lie.
    stretches: Vec<Range<u64>>,
    /// The lines after them.
    foot: String,
}

/// Export an account's statement
///
/// Wherever a spreadsheet could take part of a reference for a formula, `'` is put before the sign. To undo
/// that, replace each match of `'(['=+@＝＋－＠-])` with its group. If the file cannot
/// be finished, the connection is broken before its `Content-Length` has come.
#[utoipa::path(
    get, path = "/v1/accounts/{account}/statement.csv", tag = "entries",
    params(("account" = AccountNumber, Path), Period, Seen, Fields, Columns),
    responses((status = 200, body = String, content_type = "text/csv", description = "An entry a line.")),
)]
pub async fn export_statement(
    gateway: Shared,
    Extension(backlog): Extension<Backlog>,
    Path(AccountNumber(account)): Path<AccountNumber>,
    Query(period): Query<Period>,
    Query(fields): Query<Fields>,
    Query(columns): Query<Columns>,
    _: Fresh,
) -> Answer<Response> {
    export(gateway.0, backlog, Some(account), period, fields, columns).await
}

/// Export the cooperative's statement
///
/// It is written like an account's.
#[utoipa::path(
    get, path = "/v1/statement.csv", tag = "entries", params(Period, Seen, Fields, Columns),
    responses((status = 200, body = String, content_type = "text/csv", description = "An entry a line.")),
)]
pub async fn export_cooperative_statement(
    gateway: Shared,
    Extension(backlog): Extension<Backlog>,
    Query(period): Query<Period>,
    Query(fields): Query<Fields>,
    Query(columns): Query<Columns>,
    _: Fresh,
) -> Answer<Response> {
    export(gateway.0, backlog, None, period, fields, columns).await
}

/// An account's balance at a cursor, or else the cooperative's total.
pub async fn balance_at(gateway: &Gateway, account: Option<AccountId>, cursor: u64) -> Answer<u64> {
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
    backlog: Backlog,
    account: Option<AccountId>,
    period: Period,
    fields: Fields,
    Columns { party_names }: Columns,
) -> Answer<Response> {
    let keys = if party_names { Some(gateway.names.keys().await) } else { None };
    let contents = Contents::find(&gateway, account, period, fields, keys).await?;
    let measure = async |length, lines: Vec<u8>| Ok(length + lines.len());
    let lines = contents.clone().lines(gateway.clone(), backlog.clone(), ROOM_PATIENCE);
    let length = lines.try_fold(0, measure).await?;
    let file = contents.lines(gateway, backlog, Duration::MAX).flat_map(|lines| match lines {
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
        keys: Option<NameKeys>,
    ) -> Answer<Self> {
        let (balances, statements) = (period.balances, &gateway.known().entries.statements);
        let Selection { member, after, dates_ms, .. } = select(gateway, account, period).await?;
        let heading = fields.heading(keys.is_some());
        let (mut head, mut foot) = (heading.clone(), String::new());
        let stretches = if balances {
            let period = statements.period(&dates_ms).await?;
            let cursors = after.clamp(period.after, period.until)..period.until;
            let closing = if period.is_over { "closing" } else { "interim" };
            for (lines, cursor, kind) in
                [(&mut head, cursors.start, "opening"), (&mut foot, cursors.end, closing)]
            {
                let balance = balance_at(gateway, account, cursor).await?;
                *lines += &Fields::balance_line(
                    &heading,
                    cursor_at(gateway, cursor).await?,
                    account,
                    kind,
                    balance,
                );
            }
            vec![cursors]
        } else {
            await_present(gateway).await?;
            if let Some(account) = account {
                accounts::read(gateway, account).await?;
            }
            statements.stretches(after, &dates_ms).await?
        };
        Ok(Self { known: gateway.known(), fields, keys, member, head, stretches, foot })
    }

    /// The file, some thousands of lines at a time. Each step first waits for room in the backlog.
    fn lines(
        self,
        gateway: Arc<Gateway>,
        backlog: Backlog,
        patience: Duration,
    ) -> impl Stream<Item = Answer<Vec<u8>>> {
        let Self { known, fields, keys, member, head, stretches, foot } = self;
        let entries = stream::iter(stretches).flat_map(move |cursors| {
            let (gateway, known, keys) = (gateway.clone(), known.clone(), keys.clone());
            let backlog = backlog.clone();
            stream::try_unfold(None, move |walk: Option<Walk>| {
                let (gateway, known, cursors) = (gateway.clone(), known.clone(), cursors.clone());
                let (keys, backlog) = (keys.clone(), backlog.clone());
                async move {
                    let (network, statements) = (&known.network, &known.entries.statements);
                    let read = async {
                        let mut walk = match walk {
                            Some(walk) => walk,
                            None => statements.walk(member, cursors).await?,
                        };
                        let room = timeout(patience, backlog.await_entries(walk.most_in_a_step()));
                        let _room = if walk.is_over() {
                            None
                        } else {
                            Some(room.await.map_err(|_| no_room())?)
                        };
                        let entries = statements.next(&mut walk).await?;
                        let entries = keys.clone().unwrap_or_default().open(network, entries).await;
                        let lines = to_csv(network, entries, fields, keys.is_some())?;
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

pub async fn select(
    gateway: &Gateway,
    account: Option<AccountId>,
    period: Period,
) -> Answer<Selection> {
    account.map_or(Ok(()), |account| check_own(gateway, account))?;
    let dates_ms = dates_ms(period.from_ms, period.before_ms)?;
    check_opened(gateway.client().network(), &dates_ms)?;
    let after = check_cursor(gateway, period.after.unwrap_or(0)).await?;
    Ok(Selection {
        member: account.map(|account| account.member),
        after,
        dates_ms,
        ..Selection::default()
    })
}

fn to_csv(
    network: &Network,
    entries: Vec<Opened>,
    fields: Fields,
    has_party_names: bool,
) -> Answer<Vec<u8>> {
    spreadsheet::lines(entries.into_iter().map(|entry| {
        let mut entry = fields.show(network, entry);
        entry.booked_ms = None;
        entry.reference = spreadsheet::as_text(&entry.reference);
        entry.end_to_end = spreadsheet::as_text(&entry.end_to_end);
        for name in [&mut entry.payer_name, &mut entry.payee_name] {
            *name =
                has_party_names.then(|| spreadsheet::as_text(name.as_deref().unwrap_or_default()));
        }
        entry.names_sealed = has_party_names.then_some(entry.names_sealed.is_some());
        entry
    }))
}
