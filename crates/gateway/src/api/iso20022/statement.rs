//! An account's statement, as a camt.053.

use axum::{
    Extension,
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use jiff::Timestamp;
use serde::Deserialize;
use tallyport_client::{PeriodStatement, cursor_of};
use tallyport_protocol::{Amount, Domain, Entry, Network, Side};
use utoipa::IntoParams;

use super::{
    Iban, MEDIA_TYPE, currency,
    values::{Currency, account, created, end_to_end, header, money, new_id, reference},
    xml::{self, Element, branch, leaf},
};
use crate::api::{
    Shared, accounts,
    fresh::{Fresh, Seen},
    guard::check_own,
    input::{Path, Query, dates_ms},
    problem::Answer,
    shapes::{AccountNumber, File},
};
use crate::{Opened, PartyNames, server::unsent::Backlog};

const STATEMENT: Domain = Domain::new("tallyport iso 20022 statement");

const SEALED: &str = "Its names are sealed, and this gateway cannot open them.";

/// A statement is made in memory, where each of its entries takes about this much.
const ENTRY_BYTES: usize = 11 << 10;

const MAX_ENTRIES: usize = 10_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Dates {
    /// The period's start. Without it, the statement begins with the account.
    #[param(nullable = false)]
    from_ms: Option<u64>,
    /// The period's end. Until that has come, the last balance is `ITBD` and not `CLBD`.
    #[param(nullable = false)]
    before_ms: Option<u64>,
}

/// Export an account's statement in ISO 20022
///
/// It is a camt.053.001.08, with the opening and closing balances and at most 10,000 entries.
#[utoipa::path(
    get, path = "/v1/accounts/{account}/statement.xml", tag = "entries",
    params(("account" = AccountNumber, Path), Dates, Seen),
    responses((status = 200, body = inline(File), content_type = MEDIA_TYPE, description = "The message.")),
)]
pub async fn export_camt053(
    gateway: Shared,
    Extension(backlog): Extension<Backlog>,
    Path(AccountNumber(owner)): Path<AccountNumber>,
    Query(Dates { from_ms, before_ms }): Query<Dates>,
    _: Fresh,
) -> Answer<Response> {
    check_own(&gateway, owner)?;
    let (dates_ms, currency) = (dates_ms(from_ms, before_ms)?, currency(&gateway)?);
    let statements = &gateway.known().entries.statements;
    let period = statements.period(&dates_ms).await?;
    let _turn = gateway.known().entries.turn_to_report().await;
    let statement = statements.of_period(period, Some(owner.member), MAX_ENTRIES).await?;
    let PeriodStatement { opening, entries, closing } =
        statement.ok_or_else(|| accounts::unknown(owner))?;

    // A period of ISO 20022 includes its end.
    let (kind, last_ms) = match period.is_over {
        true => ("CLBD", dates_ms.end.saturating_sub(1)),
        false => ("ITBD", period.time_ms),
    };
    let first_ms = dates_ms.start.min(last_ms);
    // Every gateway gives a final statement one id. Only a resume can change its entries, and so its id.
    let keys = Vec::from_iter(entries.iter().map(|it| it.key));
    let contents =
        (gateway.dispatcher.network().id(), owner, first_ms, last_ms, opening, closing, keys);
    let id = hex::encode(&STATEMENT.hash(&contents).0[..16]);
    let heading = [
        if period.is_over { leaf("Id", id) } else { new_id("Id") },
        created(),
        branch("FrToDt", [time("FrDtTm", first_ms), time("ToDtTm", last_ms)]),
        branch("Acct", [leaf("Id/IBAN", Iban(owner)), leaf("Ccy", currency.code)]),
        balance("OPBD", opening, first_ms, currency),
        balance(kind, closing, last_ms, currency),
    ];
    let entries = gateway.names.open(gateway.client().network(), entries).await;
    let _room = backlog.borrow(entries.len() * ENTRY_BYTES)?;
    let parts = heading
        .into_iter()
        .chain(entries.iter().map(|it| entry(gateway.client().network(), it, currency)));
    let body = branch("BkToCstmrStmt", [header(), branch("Stmt", parts)]);
    Ok(([(CONTENT_TYPE, MEDIA_TYPE)], xml::write("camt.053.001.08", body)).into_response())
}

fn balance(kind: &str, amount: Amount, time_ms: u64, currency: Currency) -> Option<Element> {
    let (kind, amount) = (leaf("Tp/CdOrPrtry/Cd", kind), money("Amt", amount, currency));
    branch("Bal", [kind, amount, leaf("CdtDbtInd", "CRDT"), time("Dt/DtTm", time_ms)])
}

fn entry(network: &Network, opened: &Opened, currency: Currency) -> Option<Element> {
    let entry @ Entry { memo, key, .. } = &opened.entry;
    let PartyNames { payer, payee } = opened.names.clone().unwrap_or_default();
    let name = |path, name: String| leaf(path, &name).filter(|_| !name.is_empty());
    let returned = memo.purpose.as_return();
    let (side, mut parties) = match entry.side {
        Side::Debit => ("DBIT", [Some(entry.account), entry.other]),
        Side::Credit => ("CRDT", [entry.other, Some(entry.account)]),
    };
    // The parties to a return keep the roles that they had in its payment, and so their families of codes.
    if returned.is_some() {
        parties.reverse();
    }
    let is_debtors = (entry.side == Side::Debit) != returned.is_some();
    let family = if is_debtors { "ICDT" } else { "RCDT" };
    let kind = if returned.is_some() { "RRTN" } else { "DMCT" };
    let family = branch("Fmly", [leaf("Cd", family), leaf("SubFmlyCd", kind)]);
    let codes =
        [branch("Domn", [leaf("Cd", "PMNT"), family]), leaf("Prtry/Cd", memo.purpose.name())];
    let original =
        returned.map(|it| [leaf("Tp", "OrgnlClrSysRef"), reference("Ref", it.of.alias())]);
    let references = [
        leaf("EndToEndId", end_to_end(&memo.end_to_end)),
        reference("ClrSysRef", key.alias()),
        original.and_then(|it| branch("Prtry", it)),
    ];
    let details = [
        branch("Refs", references),
        branch(
            "RltdPties",
            [
                name("Dbtr/Pty/Nm", payer),
                account("DbtrAcct", parties[0]),
                name("Cdtr/Pty/Nm", payee),
                account("CdtrAcct", parties[1]),
            ],
        ),
        leaf("RmtInf/Ustrd", &memo.reference).filter(|_| !memo.reference.is_empty()),
        returned.and_then(|it| leaf("RtrInf/Rsn/Cd", it.reason)),
        leaf("AddtlTxInf", SEALED).filter(|_| opened.is_sealed()),
    ];
    let parts = [
        leaf("NtryRef", cursor_of(network, entry.account.cooperative, entry.number, entry.height)),
        money("Amt", entry.amount, currency),
        leaf("CdtDbtInd", side),
        leaf("Sts/Cd", "BOOK"),
        time("BookgDt/DtTm", entry.booked_ms),
        time("ValDt/DtTm", entry.booked_ms),
        reference("AcctSvcrRef", key.id_at(entry.account.cooperative)),
        branch("BkTxCd", codes),
        branch("NtryDtls/TxDtls", details),
    ];
    branch("Ntry", parts)
}

fn time(path: &str, time_ms: u64) -> Option<Element> {
    leaf(path, Timestamp::from_millisecond(time_ms as i64).unwrap_or(Timestamp::MAX))
}
