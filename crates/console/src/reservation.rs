//! How a reservation stands now. Its own receipt proves only that it was made.

use serde::Serialize;
use tallyport_client::{Client, Error};
use tallyport_protocol::{Amount, CooperativeId, NoticeKind, RequestKey, RequestName};

#[derive(Serialize)]
pub struct Standing {
    status: &'static str,
    amount: String,
    paid: String,
    acceptance: Option<RequestName>,
}

/// By the notices of its payer's or its payee's cooperative, with all that were given before this call.
pub async fn standing(
    client: &Client,
    own: CooperativeId,
    reservation: RequestKey,
) -> Result<Option<Standing>, Error> {
    let network = client.network();
    client.pulse_of(own).await?;
    let (found, end) = client.reservations(own)?.state(reservation.name()).await?;
    let status = match end.as_ref().map(|it| it.kind) {
        None | Some(NoticeKind::Reserved) => "open",
        Some(NoticeKind::Accepted) => "accepted",
        Some(NoticeKind::Rejected) => "rejected",
        Some(NoticeKind::Expired) => "expired",
    };
    let accepted = end.filter(|it| it.kind == NoticeKind::Accepted);
    Ok(found.first().map(|made| Standing {
        status,
        amount: network.exponent().show(made.amount),
        paid: network.exponent().show(accepted.as_ref().map_or(Amount::ZERO, |it| it.amount)),
        acceptance: accepted.map(|it| it.request.name()),
    }))
}
