//! The cooperative's positions against the others, for a period.

use axum::{Json, response::Response};
use serde::{Deserialize, Serialize};
use tallyport_client::{self as client, Flow};
use tallyport_protocol::CooperativeId;
use utoipa::{IntoParams, ToSchema};

use super::{
    Shared,
    fresh::{Fresh, Seen},
    input::{Query, dates_ms},
    problem::Answer,
    spreadsheet,
};
use crate::Gateway;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Dates {
    /// The period's start. Without it, that is the network's opening.
    #[param(nullable = false)]
    from_ms: Option<u64>,
    /// The first moment after the period. Without it, the period reaches to the present.
    #[param(nullable = false)]
    before_ms: Option<u64>,
}

/// A period's positions. `credits - debits` equals `net + issued - redeemed`.
#[derive(Serialize, ToSchema)]
pub struct Positions {
    /// One for each other cooperative that was paid or has paid, ascending.
    data: Vec<Position>,
    /// The sum of their `net`.
    net: i64,
    issued: u64,
    redeemed: u64,
    /// The sum of all of the period's debits, including those of transfers within the cooperative.
    debits: u64,
    credits: u64,
    /// The period has the entries after this cursor.
    after: u64,
    /// The cursor of the period's last entry.
    cursor: u64,
    /// Whether the period is over. If not, the figures reach to the present, and may grow.
    is_final: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Position {
    /// The other cooperative.
    cooperative: u32,
    paid: u64,
    received: u64,
    /// `received - paid`.
    net: i64,
}

/// Read the positions against the other cooperatives
///
/// Each leg counts between its account's cooperative and the transfer's submitter. A transfer is in the
/// period of this cooperative's entries of it, so one that is in flight at a period's end is in the next
/// period for the other side.
#[utoipa::path(
    get, path = "/v1/positions", tag = "entries", params(Dates, Seen),
    responses((status = 200, body = Positions, description = "All of the positions.")),
)]
pub async fn get_positions(
    gateway: Shared,
    Query(dates): Query<Dates>,
    _: Fresh,
) -> Answer<Json<Positions>> {
    read(&gateway, dates).await.map(Json)
}

/// Export the positions against the other cooperatives
#[utoipa::path(
    get, path = "/v1/positions.csv", tag = "entries", params(Dates, Seen),
    responses((status = 200, body = String, content_type = "text/csv", description = "A cooperative a line.")),
)]
pub async fn export_positions(
    gateway: Shared,
    Query(dates): Query<Dates>,
    _: Fresh,
) -> Answer<Response> {
    let Positions { data, is_final, .. } = read(&gateway, dates).await?;
    let lines = data.into_iter().map(move |position| (position, is_final));
    spreadsheet::file("cooperative,paid,received,net,is_final", lines).await
}

async fn read(gateway: &Gateway, Dates { from_ms, before_ms }: Dates) -> Answer<Positions> {
    let statements = &gateway.known().entries.statements;
    let period = statements.period(&dates_ms(from_ms, before_ms)?).await?;
    let _turn = gateway.known().entries.turn_to_report().await;
    let client::Positions { against, supply, turnover, .. } = statements.positions(period).await?;
    let position = |(CooperativeId(cooperative), flow @ Flow { paid, received })| Position {
        cooperative,
        paid,
        received,
        net: flow.net(),
    };
    Ok(Positions {
        net: against.values().map(|flow| flow.net()).sum(),
        data: against.into_iter().map(position).collect(),
        issued: supply.received,
        redeemed: supply.paid,
        debits: turnover.paid,
        credits: turnover.received,
        after: statements.cursor(period.after).await?,
        cursor: statements.cursor(period.until).await?,
        is_final: period.is_over,
    })
}
