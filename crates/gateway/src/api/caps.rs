//! The cooperative's caps, and how much room they leave.

use axum::Json;
use serde::Serialize;
use tallyport_client::ProvedPosition;
use tallyport_protocol::Cap;
use utoipa::ToSchema;

use super::{
    Shared,
    fresh::{Fresh, Seen},
    problem::{Answer, Kind},
};
use crate::dispatcher::Refusal;

/// The caps in force, and the position that they bound, as of a certified block.
#[derive(Serialize, ToSchema)]
pub struct Caps {
    /// The most that one transfer may pay to one account of another cooperative, if there is such a cap.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    max_payment: Option<u64>,
    /// The most that `net_debit` may be after a new payment or reservation, if there is such a cap.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    net_debit_cap: Option<u64>,
    /// `net_debit_cap - net_debit`. It is negative if the cooperative is beyond its cap.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    headroom: Option<i64>,
    /// `paid + held - settled`. It and `headroom` stop at 2^53 - 1 either way, while those three are always exact.
    net_debit: i64,
    /// What the cooperative has paid to others, less the credits from them that its shard has applied.
    paid: i64,
    /// What its reservations and its transfers under way hold for others.
    held: u64,
    /// The sum of the settlements that the agent has recorded. What the cooperative has paid in is positive.
    settled: i64,
    /// How many there have been.
    settlements: u64,
    /// The block.
    height: u64,
}

/// Read the caps and the headroom
///
/// It reflects all that the cooperative's shard had committed before the call. Before format 3 it is a 404.
#[utoipa::path(
    get, path = "/v1/caps", tag = "accounts", params(Seen),
    responses((status = 200, body = Caps, description = "The caps and the position.")),
)]
pub async fn get_caps(gateway: Shared, Fresh(deadline): Fresh) -> Answer<Json<Caps>> {
    let dispatcher = &gateway.dispatcher;
    let read = dispatcher.client.present_position(dispatcher.cooperative);
    let read = dispatcher.in_time(deadline, read).await?.map_err(Refusal::from)?;
    let ProvedPosition { position, height } = read.ok_or_else(|| {
        Kind::NotFound.because("the network has no caps until its council switches format 3 on")
    })?;
    let [max_payment, net_debit_cap] = Cap::ALL.map(|it| Some(position.cap(it)?.0));
    let (net_debit, headroom) = position.for_json();
    Ok(Json(Caps {
        max_payment,
        net_debit_cap,
        headroom,
        net_debit,
        paid: position.paid,
        held: position.held.0,
        settled: position.settled,
        settlements: position.settlements,
        height,
    }))
}
