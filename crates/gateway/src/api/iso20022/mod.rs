//! ISO 20022, as an adapter over the calls that the JSON routes make. `docs/iso-20022.md` has the subset.
//!
//! A bank pays again when it is told `RJCT`. So that needs a proof that the transaction never pays, and whatever
//! is not known is `PDNG`. A faulty transaction may be a resend of one that was sound, so its key is
//! looked up before it is rejected.
//!
//! | File | Knows |
//! |---|---|
//! | This one | Which status a transaction gets |
//! | `messages.rs` | Which elements are supported, and a transaction's key |
//! | `report.rs` | pacs.002 |
//! | `statement.rs` | camt.053 |
//! | `reasons.rs` | The reason codes |
//! | `values.rs`, `iban.rs`, `xml.rs` | How things are spelled |

mod iban;
mod messages;
mod reasons;
mod report;
pub mod statement;
mod values;
mod xml;

use std::time::{Duration, Instant};

use axum::{
    body::Body,
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures::future::join_all;
use tallyport_client::IdempotencyKey;
use tallyport_protocol::{Action, Entry, Transfer};

pub use self::iban::Iban;
use self::{
    messages::{Carried, Order, Reader, Return, Transaction},
    reasons::*,
    report::{Status, Verdict},
    values::{Read, end_to_end},
};
use super::{
    Shared,
    fresh::Seen,
    input::{Query, Wait, read_body},
    problem::{Answer, Kind},
    returns::find_credit,
    shapes::{self, File},
};
use crate::{
    Gateway,
    dispatcher::{Record, Refusal, USUAL_WAIT},
};

const MEDIA_TYPE: &str = "application/xml";

/// Send a message of ISO 20022
///
/// It is a pacs.008.001.08, a pacs.004.001.09 or a pacs.028.001.03, with up to 100 transactions. The answer is a
/// pacs.002.001.10, which has `ACSC`, `RJCT` or `PDNG` for each. A payment's key is its `AccptncDtTm` and its
/// `TxId`: with those two unchanged it never pays twice. A body that no pacs.002 could answer is a 400.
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
    let call = Call { gateway: &gateway, wait: wait.or(USUAL_WAIT)?, seen };
    let (bytes, currency) = (read_body(body).await?, currency(&gateway)?);
    let message = Reader { cooperative: gateway.dispatcher.cooperative, currency }.message(&bytes);
    let message = message.map_err(|Fault { code, words }| {
        Kind::InvalidRequest.because(format!("{}, the body is not taken: {words:.300}", code.0))
    })?;
    let places =
        gateway.batch_places.take_for_transfers(Instant::now(), message.transactions.len());
    let judge = async |transaction| {
        let verdict = match places.is_ok() {
            true => call.judge(transaction, message.only_asks()).await,
            false => Err(Refusal::Overloaded),
        };
        verdict.unwrap_or_else(Verdict::from)
    };
    let verdicts = join_all(message.transactions.iter().map(judge)).await;
    let is_open = verdicts.iter().any(|it| it.status == Status::Pending);
    let status = if is_open { StatusCode::ACCEPTED } else { StatusCode::OK };
    let report = report::write(&message, &verdicts, currency);
    Ok((status, [(CONTENT_TYPE, MEDIA_TYPE)], report).into_response())
}

fn currency(gateway: &Gateway) -> Answer<&str> {
    let unnamed =
        "ISO 20022 needs a currency. The council names one with `tallyport amend currency`";
    let currency = gateway.dispatcher.network().bylaws().currency.as_deref();
    currency.ok_or_else(|| Kind::InvalidRequest.because(unnamed))
}

struct Call<'a> {
    gateway: &'a Gateway,
    wait: Duration,
    seen: Option<u64>,
}

impl Call<'_> {
    async fn judge(&self, transaction: &Transaction, only_asks: bool) -> Result<Verdict, Refusal> {
        let Transaction { carried, key, order, .. } = transaction;
        let (key, transfer) = match (key, order) {
            (Err(fault), _) | (_, Err(fault)) if only_asks => {
                return Ok(Status::Pending.because(fault.clone()));
            }
            (Err(fault), _) => return Ok(Status::Rejected.because(fault.clone())),
            (Ok(key), Ok(Order::Ask)) => return self.answer(key, carried).await,
            (Ok(key), Ok(Order::Pay(transfer))) => (key, Ok(transfer.clone())),
            (Ok(key), Ok(Order::Return(order))) => {
                self.catch_up().await?;
                let credit = find_credit(self.gateway, order.account.member, order.of).await?;
                (key, returning(credit, order, carried))
            }
            (Ok(key), Err(fault)) => (key, Err(fault.clone())),
        };
        let action = match transfer {
            Ok(transfer) => Action::Transfer(transfer),
            Err(fault) => return self.reject(key, fault).await,
        };
        let sent =
            self.gateway.dispatcher.submit(key.clone(), action, self.wait, self.seen).await?;
        Ok(self.verdict(&sent.record))
    }

    /// Answers a pacs.028.
    async fn answer(&self, key: &IdempotencyKey, carried: &Carried) -> Result<Verdict, Refusal> {
        let Some(verdict) = self.look_up(key, self.wait).await? else {
            let words = "it is not decided, and may be on its way: send it again, unchanged";
            return Ok(Status::Pending.because(NARRATIVE.because(words)));
        };
        let check = |transfer: &Transfer| check_end_to_end(carried, &transfer.end_to_end).err();
        let fault = verdict.transfer.as_ref().and_then(check);
        Ok(fault.map_or(verdict, |fault| Status::Pending.because(fault)))
    }

    /// Rejects a transaction that was not sent, unless its key has paid or is open.
    async fn reject(&self, key: &IdempotencyKey, fault: Fault) -> Result<Verdict, Refusal> {
        let found = self.look_up(key, Duration::ZERO).await?;
        if found.is_none_or(|it| it.status == Status::Rejected) {
            return Ok(Status::Rejected.because(fault));
        }
        let words =
            format!("its key may have paid, so ask by pacs.028. Not taken: {}", fault.words);
        Ok(Status::Pending.because(fault.code.because(words)))
    }

    /// How a key stands, with all that was decided before this call through any gateway.
    async fn look_up(
        &self,
        key: &IdempotencyKey,
        wait: Duration,
    ) -> Result<Option<Verdict>, Refusal> {
        let dispatcher = &self.gateway.dispatcher;
        self.catch_up().await?;
        let present = dispatcher.client.pulse(dispatcher.shard).await?.height;
        match dispatcher.find(key.id(), wait, Some(present)).await {
            Err(never @ Refusal::NeverDecided(_)) => Ok(Some(never.into())),
            found => Ok(found?.map(|record| self.verdict(&record))),
        }
    }

    async fn catch_up(&self) -> Result<(), Refusal> {
        self.gateway.dispatcher.catch_up(self.seen.unwrap_or(0)).await
    }

    /// What the JSON routes would say of a request.
    fn verdict(&self, record: &Record) -> Verdict {
        let shown = shapes::Request::new(self.gateway.dispatcher.network(), record);
        let is_debtors =
            shown.account_at_fault.map(|it| it.0) == record.request.action.first_account().ok();
        let verdict = match (shown.reason, shown.status) {
            (Some(reason), _) => {
                let name = serde_json::to_value(reason).unwrap_or_default();
                let code = Code::of_abort(reason, is_debtors);
                Status::Rejected.because(code.because(name.as_str().unwrap_or_default()))
            }
            (_, shapes::Status::Committed)
                if record.request.transfer().is_some_and(|it| it.purpose.moves_money()) =>
            {
                Verdict { status: Status::Settled, ..Verdict::default() }
            }
            (_, shapes::Status::Committed) => Refusal::KeyReused(record.id()).into(),
            (_, shapes::Status::Unknown) => {
                let words = "it is older than the network or its history, and may have paid";
                Status::Pending.because(NARRATIVE.because(words))
            }
            _ => Verdict::default(),
        };
        Verdict {
            request: Some(record.request.key),
            transfer: record.request.transfer().cloned(),
            ..verdict
        }
    }
}

impl From<Refusal> for Verdict {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::KeyReused(_) => Status::Rejected.because(KEY_REUSED.because(refusal)),
            Refusal::NeverDecided(_) => Status::Rejected.because(TIMEOUT.because(refusal)),
            _ => Status::Pending.because(NARRATIVE.because(format!("send it again: {refusal}"))),
        }
    }
}

fn returning(credit: Option<Entry>, order: &Return, carried: &Carried) -> Read<Transfer> {
    let Return { account, of, credited, amount, reason, words } = order;
    let missing = || NO_ORIGINAL.because(format!("account {account} has no credit by {of}"));
    let credit = credit.ok_or_else(missing)?;
    check_end_to_end(carried, &credit.memo.end_to_end)?;
    let is_right = credited.is_none_or(|it| it == credit.amount);
    WRONG_AMOUNT.unless(is_right, format_args!("the credit was of {}", credit.amount))?;
    let bare = Transfer::returning(&credit, Some(*amount), &reason.to_string())?;
    let transfer = Transfer { reference: words.clone(), ..bare };
    transfer.check()?;
    Ok(transfer)
}

/// Fails if a message is about another payment than the one that was found.
fn check_end_to_end(carried: &Carried, found: &str) -> Read<()> {
    let found = xml::legal(end_to_end(found));
    let is_same = carried.end_to_end.as_ref().is_none_or(|it| *it == found);
    WRONG_END_TO_END.unless(is_same, format_args!("that payment's EndToEndId is {found}"))
}

#[cfg(test)]
mod tests {
    use tallyport_protocol::{RequestId, ShardId};

    use super::*;

    #[test]
    fn a_refusal_that_is_no_outcome_is_never_a_rejection() {
        let id = RequestId::default();
        for refusal in [
            Refusal::Lapsed(id),
            Refusal::Overloaded,
            Refusal::Behind,
            Refusal::Full,
            Refusal::KeyContested(id),
            Refusal::KeyPremature { ahead_ms: 70_000 },
            tallyport_client::Error::Unavailable(ShardId(0)).into(),
        ] {
            assert!(Verdict::from(refusal).status == Status::Pending);
        }
    }
}
