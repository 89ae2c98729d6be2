//! ISO 20022, as an adapter over the calls that the JSON routes make. `docs/iso-20022.md` has the subset.
//!
//! | File | Knows |
//! |---|---|
//! | `messages.rs` | Which elements are supported, and a transaction's key |
//! | `passed_over.rs` | Which elements are taken, and have no effect |
//! | `names.rs` | A transaction's once-keys |
//! | `judging.rs`, `verdict.rs` | Which status a transaction gets |
//! | `questions.rs` | Which status a pacs.028 gets |
//! | `stand_ins.rs` | What holds the keys of one that is not sent |
//! | `register/` | What takes the place of once-keys in format 2, and is read for five days after it |
//! | `report.rs` | pacs.002 |
//! | `statement.rs` | camt.053 |
//! | `reasons.rs` | The reason codes |
//! | `values.rs`, `iban.rs`, `xml.rs` | How things are spelled |

mod iban;
mod judging;
mod messages;
mod names;
mod passed_over;
mod questions;
mod reasons;
mod register;
mod report;
mod stand_ins;
pub mod statement;
mod values;
mod verdict;
mod xml;

use std::time::{Duration, Instant};

use axum::{
    body::Body,
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures::future::join_all;
use tokio::time::sleep;

pub use self::{
    iban::Iban,
    register::{Register, count_iso_keys},
    values::Currency,
};
use self::{
    judging::Call,
    messages::Reader,
    reasons::*,
    verdict::{Status, Verdict},
};
use super::{
    Shared,
    fresh::Seen,
    input::{Query, Wait, read_body},
    problem::{Answer, Kind},
    shapes::File,
};
use crate::{Gateway, dispatcher::Refusal};

const MEDIA_TYPE: &str = "application/xml";

/// The pauses of the transactions for which the gateway had no CPU are spread over this long.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Send a message of ISO 20022
///
/// It is a pacs.008.001.08, a pacs.004.001.09 or a pacs.028.001.03, with up to 100 transactions, alone or in an envelope with its business header. The answer is a
/// pacs.002.001.10, which has `ACSC`, `RJCT` or `PDNG` for each. A `TxId`, an `RtrId` or a `UETR` has
/// one outcome for five days, at any gateway. A body that no pacs.002 could answer is a 400.
#[utoipa::path(
    post, path = "/v1/iso20022", tag = "transfers", params(Wait),
    request_body(content = inline(File), content_type = "application/xml"),
    responses(
        (status = 200, body = inline(File), content_type = MEDIA_TYPE, description = "Each is `ACSC` or `RJCT`."),
        (status = 202, body = inline(File), content_type = MEDIA_TYPE, description = "Some are `PDNG`. Send those again."),
    ),
)]
pub async fn send_message(
    gateway: Shared,
    Query(wait): Query<Wait>,
    Seen(seen): Seen,
    body: Body,
) -> Answer<Response> {
    let (bytes, currency) = (read_body(body).await?, currency(&gateway)?);
    let deadline = wait.of_post(&gateway)?;
    let message = Reader { cooperative: gateway.dispatcher.cooperative, currency }.message(&bytes);
    let message = message.map_err(|Fault { code, words }| {
        Kind::InvalidRequest.because(format!("{}, the body is not taken: {words:.300}", code.0))
    })?;
    let places = gateway.batch_places.take_for_transfers(message.transactions.len());
    let call = Call { gateway: &gateway, deadline, seen };
    let queue_ends = Instant::now() + gateway.dispatcher.left_until(deadline.wait_ends) / 3;
    // One turn for the whole message, which leaves the line to the payments that are ready to be sent.
    let catch_up = || gateway.dispatcher.catch_up(seen.unwrap_or(0), deadline);
    let admitted = match places {
        Ok(_) => patiently(queue_ends, catch_up).await,
        Err(_) => Err(Refusal::Overloaded),
    };
    let again = |refusal: &Refusal| Verdict::pending(format!("send it again: {refusal}"));
    let judge = async |transaction| {
        let verdict = match &admitted {
            Ok(()) if message.only_asks() => call.answer(transaction).await,
            Ok(()) => patiently(queue_ends, || call.judge(transaction)).await,
            Err(refusal) => return again(refusal),
        };
        verdict.unwrap_or_else(|refusal| again(&refusal))
    };
    let verdicts = join_all(message.transactions.iter().map(judge)).await;
    let is_open = verdicts.iter().any(|it| it.status == Status::Pending);
    let status = if is_open { StatusCode::ACCEPTED } else { StatusCode::OK };
    let report = report::write(&message, &verdicts, currency);
    Ok((status, [(CONTENT_TYPE, MEDIA_TYPE)], report).into_response())
}

/// Repeats a step for which the gateway has no CPU, or its window no room. A message has its places, which bound how many wait like this,
/// and a bank's resend would cost more.
async fn patiently<T, F>(until: Instant, step: impl Fn() -> F) -> Result<T, Refusal>
where
    F: Future<Output = Result<T, Refusal>>,
{
    loop {
        match step().await {
            Err(Refusal::Behind | Refusal::Overloaded) if Instant::now() < until => {}
            done => return done,
        }
        sleep(LONGEST_PAUSE.mul_f64(rand::random())).await;
    }
}

fn currency(gateway: &Gateway) -> Answer<Currency<'_>> {
    let unnamed =
        "ISO 20022 needs a currency. The council names one with `tallyport amend currency`";
    let network = gateway.dispatcher.network();
    let code = network
        .bylaws()
        .currency
        .as_deref()
        .ok_or_else(|| Kind::InvalidRequest.because(unnamed))?;
    Ok(Currency { code, exponent: network.exponent() })
}
