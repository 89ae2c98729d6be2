//! The proof of one credit, for a payee to show to anyone.

use axum::{
    http::header::{CONTENT_DISPOSITION, CONTENT_TYPE},
    response::{IntoResponse, Response},
};

use super::{
    Shared,
    feed::check_cursor,
    input::Path,
    problem::{Answer, Kind},
    shapes::File,
};

/// Download the proof of a credit
///
/// Anyone who has the network's manifest can check it offline. It shows that one entry, without the
/// balance, and none of a payroll's other lines. A debit, or an entry from before format 2, is a 404.
#[utoipa::path(
    get, path = "/v1/entries/{cursor}/proof", tag = "entries",
    params(("cursor" = u64, Path, minimum = 1, description = "The entry's `cursor`.")),
    responses((
        status = 200, body = inline(File), content_type = "application/octet-stream",
        description = "Its file.",
    )),
)]
pub async fn get_credit_proof(gateway: Shared, Path(cursor): Path<u64>) -> Answer<Response> {
    let number = check_cursor(&gateway, cursor).await?;
    let cooperative = gateway.dispatcher.cooperative;
    let proof = gateway.dispatcher.client.credit(cooperative, number).await?;
    let proof = proof
        .map_err(|why| Kind::NotFound.because(format!("entry {cursor} has no proof: {why}")))?;
    let name = format!("attachment; filename=\"{cooperative}.{cursor}.credit\"");
    let headers = [(CONTENT_TYPE, "application/octet-stream"), (CONTENT_DISPOSITION, &name)];
    Ok((headers, proof.to_file()).into_response())
}
