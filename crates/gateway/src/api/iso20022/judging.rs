//! Which status a transaction gets.
//!
//! A bank pays again when it is told `RJCT`. So that needs a proof that the transaction never pays, and whatever
//! is not known is `PDNG`. There is one rule: **a transaction's status is that of the request which holds its
//! [names] as once-keys.**
//!
//! Every copy goes to the ledger under the id `TIME/ID`: a sound one as its transfer, and a faulty one as a cancellation.
//! The first to arrive holds the names. Any other is void, and its decision names the holder for ever. If that id
//! can give no answer, because it is too late or has had another use, a cancellation with a fresh id takes the names.

use std::sync::Arc;

use tallyport_client::{self as client, IdempotencyKey};
use tallyport_protocol::{
    Action, Entry, Exponent, Once, OnceName, OnceRecord, OnceState, OnceTable, Outcome, Request,
    RequestId, RequestKey, Transfer, Void,
};

use super::{
    messages::{Carried, Order, Return, Transaction},
    names::{self, NO_TAG, Name, PERIOD_MS, POINTER_TAG},
    reasons::*,
    register,
    stand_ins::{self, Pointer},
    values::{Read, end_to_end},
    verdict::{Status, Verdict},
    xml,
};
use crate::{
    Gateway, PartyNames,
    api::{returns::find_credit, shapes::AbortReason},
    dispatcher::{Deadline, KEY_LEAD_MS, Record, Refusal, Stage},
};

/// What a predecessor had taken in may have paid this much later.
const MARGIN_MS: u64 = 15 * 60_000;

/// One message's call, at a gateway that has caught up with what the caller has `seen`.
pub struct Call<'a> {
    pub gateway: &'a Gateway,
    pub deadline: Deadline,
    pub seen: Option<u64>,
}

/// A payment or a return as it has come this time, or else a question about one.
#[derive(Clone, Copy)]
pub struct Sending<'a> {
    pub names: &'a [Name],
    pub uetr: Option<OnceName>,
    /// The id that its key makes.
    pub own: Option<RequestId>,
    /// Its own time, or else the shard's date.
    pub time_ms: u64,
    pub transfer: Option<&'a Transfer>,
    pub fault: Option<&'a Fault>,
}

impl Call<'_> {
    /// Answers a payment or a return.
    pub async fn judge(&self, transaction: &Transaction) -> Result<Verdict, Refusal> {
        let Transaction { carried, names, uetr, key, order, fault, .. } = transaction;
        let own = key.as_ref().ok().map(IdempotencyKey::id);
        let transfer = match order {
            Ok(Order::Pay(transfer)) => {
                let names = PartyNames::given(carried.debtor.clone(), carried.creditor.clone());
                let names =
                    names.and_then(|it| it.seal(self.gateway.dispatcher.network(), transfer));
                Ok(Transfer { names, ..transfer.clone() })
            }
            Ok(Order::Return(order)) => {
                let credit =
                    find_credit(self.gateway, order.account.member, order.of, own, self.deadline)
                        .await?;
                returning(credit, order, carried, self.gateway.dispatcher.network().exponent())
            }
            Ok(Order::Ask) => unreachable!("only a pacs.028 asks"),
            Err(fault) => Err(fault.clone()),
        };
        let fault = key.as_ref().err().or(transfer.as_ref().err()).or(fault.as_ref());
        if let Some(fault) = fault.filter(|_| names.is_empty()) {
            return Ok(Status::Rejected.because(fault.clone()));
        }
        let time_ms = match own {
            Some(own) => own.time_ms(),
            None => self.in_time(self.gateway.dispatcher.date_ms()).await?,
        };
        let uetr = uetr.as_ref().map(Name::hash);
        let it = Sending { names, uetr, own, time_ms, transfer: transfer.as_ref().ok(), fault };
        let verdict = match register::judge(self, transaction, it).await? {
            Some(verdict) => verdict,
            None => match self.hindrance(it).await {
                None => self.send(it).await?,
                Some(why) => {
                    let found = self.standing(Sending { names: &names[..1], ..it }, true).await?;
                    found.unwrap_or_else(|| Verdict::pending(why))
                }
            },
        };
        Ok(verdict.told_to(it.transfer, fault))
    }

    /// Why a transaction must neither be sent nor take its names, if that is so.
    async fn hindrance(&self, it: Sending<'_>) -> Option<String> {
        let dispatcher = &self.gateway.dispatcher;
        let network = dispatcher.network();
        if it.own.is_some_and(|own| network.predates(own)) {
            return Some(
                "it is older than the network, and may have paid on the earlier one".into(),
            );
        }
        let blind_ms = network.keys_since_ms() + PERIOD_MS + MARGIN_MS;
        if it.time_ms < blind_ms && network.manifest().successor {
            let time = jiff::Timestamp::from_millisecond(blind_ms as i64).unwrap_or_default();
            return Some(format!(
                "it may have paid on the earlier network, which has not handed its ids over. None is new before {time}"
            ));
        }
        let refusal = match self.in_time(dispatcher.date_ms()).await {
            // Otherwise a wrong time zone would hold its names for hours longer.
            Ok(date_ms) => match it.time_ms.saturating_sub(date_ms) {
                ..=KEY_LEAD_MS => return None,
                ahead_ms => Refusal::KeyPremature { ahead_ms },
            },
            Err(refusal) => refusal,
        };
        Some(format!("send it again: {refusal}"))
    }

    /// Sees to it that a transaction's names are held, and returns their holder's verdict.
    async fn send(&self, it: Sending<'_>) -> Result<Verdict, Refusal> {
        let cooperative = self.gateway.dispatcher.cooperative;
        let sound = it.transfer.filter(|_| it.fault.is_none());
        let body = sound.cloned().unwrap_or_else(|| stand_ins::not_sent(cooperative));
        let once = names::once(it.names, sound.map_or(NO_TAG, names::tag), it.time_ms);
        let mut earlier = None;
        if let Some(own) = it.own {
            let request =
                IdempotencyKey::from(own).request(cooperative, Action::Transfer(body.clone()));
            let request = request.with_once(once);
            let record =
                self.submit(if sound.is_some() { request } else { request.cancellation() }).await?;
            let has_its_names =
                record.request.once.as_ref().is_some_and(|it| it.keys().eq(once.keys()));
            match record.outcome() {
                Some(Outcome::Void(Void::Held { holder })) if has_its_names => {
                    return self.of_either_holder(holder, &it.names[0], it).await;
                }
                Some(Outcome::Void(_)) => {}
                Some(_) if !has_its_names => {}
                None if matches!(record.stage, Stage::TooLate) => {}
                _ => return Ok(self.verdict(&record)),
            }
            earlier = Some(record);
        }

        // Its id has paid without these names, such as by a JSON call with its key.
        let paid = earlier.as_ref().filter(|it| it.outcome() == Some(Outcome::Committed));
        let taken = match paid {
            Some(paid) => {
                let is_copy =
                    paid.request.transfer().zip(it.transfer).is_some_and(|(a, b)| a.is_like(b));
                self.point(it.names, Pointer { to: paid.id(), is_copy }, it.time_ms).await?
            }
            None => self.take(body.clone(), once).await?,
        };
        Ok(match (taken, paid) {
            (Some(Void::Full), _) => Verdict::pending(
                "it was not sent, since the cooperative's table of once-keys is full. Send it again \
                 once the council has raised that limit, or older keys have lapsed",
            ),
            (_, Some(paid)) => self.verdict(paid),
            (Some(Void::Held { holder }), _) => {
                self.of_either_holder(holder, &it.names[0], it).await?
            }
            (Some(_), _) => {
                let its = Sending { names: &it.names[..1], ..it };
                self.standing(its, true).await?.unwrap_or_else(Verdict::forgotten)
            }
            (None, _) => {
                // Home has judged its age by its own time, but its five days begin only now.
                let date_ms = self.in_time(self.gateway.dispatcher.date_ms()).await?;
                if it.time_ms + KEY_LEAD_MS < date_ms {
                    self.take(body, names::once(it.names, once.tag, date_ms)).await?;
                }
                let aborted = earlier.map(|it| self.verdict(&it));
                aborted.filter(|it| it.status == Status::Rejected).unwrap_or_else(|| {
                    Status::Rejected.because(TIMEOUT.because("it did not get its id in time"))
                })
            }
        })
    }

    /// Sends a request, and returns the record of its id, which another body may have used.
    async fn submit(&self, request: Request) -> Result<Arc<Record>, Refusal> {
        let (dispatcher, id) = (&self.gateway.dispatcher, request.key.id);
        match dispatcher.submit_request(id.into(), request, self.deadline, self.seen).await {
            Err(reused @ Refusal::KeyReused(_)) => self.find(id).await?.ok_or(reused),
            sent => Ok(sent?.record),
        }
    }

    /// Has a cancellation with a fresh id take a once-key. Returns why it has not, if it has not.
    async fn take(&self, body: Transfer, once: Once) -> Result<Option<Void>, Refusal> {
        let dispatcher = &self.gateway.dispatcher;
        let key =
            IdempotencyKey::from(stand_ins::new_id(self.in_time(dispatcher.date_ms()).await?));
        let request = key.request(dispatcher.cooperative, Action::Transfer(body));
        let cancellation = dispatcher.client.decide(request.with_once(once).cancellation().into());
        Ok(match dispatcher.in_time(self.deadline, cancellation).await??.outcome() {
            Outcome::Void(void) => Some(void),
            _ => None,
        })
    }

    /// The same, so that these names have the outcome of a request that lacks them.
    pub async fn point(
        &self,
        names: &[Name],
        pointer: Pointer,
        time_ms: u64,
    ) -> Result<Option<Void>, Refusal> {
        let body = pointer.body(self.gateway.dispatcher.cooperative);
        self.take(body, names::once(names, POINTER_TAG, time_ms)).await
    }

    /// How a transaction stands, if the ledger knows it. This writes nothing. Any of its names may be the one that it is
    /// known by, and unless it `is_named` for certain, only its very key counts.
    pub async fn standing(
        &self,
        it: Sending<'_>,
        is_named: bool,
    ) -> Result<Option<Verdict>, Refusal> {
        let dispatcher = &self.gateway.dispatcher;
        let is_old = |date_ms| it.time_ms + PERIOD_MS <= date_ms;
        let mut without_names = None;
        let own = match it.own.filter(|&own| !dispatcher.network().predates(own)) {
            Some(own) => self.find(own).await,
            None => Ok(None),
        };
        match own {
            Ok(None) | Err(Refusal::NeverDecided(_)) => {}
            Ok(Some(record)) if matches!(record.stage, Stage::TooLate) => {}
            Err(refusal) => return Err(refusal),
            Ok(Some(record)) => {
                let once = record.request.once.as_deref();
                let name = once.and_then(|once| it.names.iter().find(|it| it.hash() == once.name));
                match (name, record.outcome()) {
                    (Some(name), Some(Outcome::Void(Void::Held { holder }))) => {
                        return self.of_either_holder(holder, name, it).await.map(Some);
                    }
                    (_, Some(Outcome::Void(_))) => {}
                    (Some(_), _) => return Ok(Some(self.verdict(&record))),
                    (None, _) if once.is_none() => {
                        let verdict = self.verdict(&record);
                        without_names =
                            it.names.iter().any(|it| verdict.may_be_of(it)).then_some(verdict);
                    }
                    (None, _) => {}
                }
            }
        }
        // The abort of a request that took no name does not keep a copy from paying.
        if let Some(verdict) = without_names.take_if(|it| it.status != Status::Rejected) {
            return Ok(Some(verdict));
        }
        for name in it.names {
            let (record, date_ms) = self.record_of(name.hash()).await?;
            // Its name may have a new use by now.
            if is_old(date_ms) {
                return Ok(Some(without_names.unwrap_or_else(Verdict::forgotten)));
            }
            if let Some(record) = record.filter(|found| is_named || Some(found.holder) == it.own) {
                return self.of_either_holder(record.holder, name, it).await.map(Some);
            }
        }
        Ok(None)
    }

    /// The verdict of the holder that home has named. If that was rejected, its `UETR` may have paid under another `TxId`.
    async fn of_either_holder(
        &self,
        holder: RequestId,
        name: &Name,
        it: Sending<'_>,
    ) -> Result<Verdict, Refusal> {
        let verdict = self.of_holder(holder, name.hash(), it).await?;
        if let (Status::Rejected, Some(uetr)) = (verdict.status, it.uetr)
            && let (Some(record), _) = self.record_of(uetr).await?
            && record.holder != holder
        {
            let other = self.of_holder(record.holder, uetr, it).await?.told_to_another();
            if other.status == Status::Pending || other.is_duplicate() {
                return Ok(other);
            }
        }
        Ok(verdict)
    }

    /// What a transaction that is known by `name` is told of a holder. Only a copy of that is told that it has paid.
    pub async fn of_holder(
        &self,
        holder: RequestId,
        name: OnceName,
        it: Sending<'_>,
    ) -> Result<Verdict, Refusal> {
        let (verdict, is_copy) = if self.gateway.dispatcher.network().predates(holder) {
            self.inherited(holder, name, it).await?
        } else {
            let record = self.find(holder).await?.ok_or_else(|| self.unavailable())?;
            let has_name = names::has(&record.request, name);
            match Pointer::of(&record.request) {
                None => (self.verdict(&record), has_name),
                Some(Pointer { to, is_copy }) => (
                    self.look_up(to).await?.unwrap_or_else(Verdict::undecided),
                    has_name && is_copy,
                ),
            }
        };
        // A record outlasts its period after an outage or a late copy, and its name may have a new use by then.
        let is_in_period =
            verdict.request.is_none_or(|paid| it.time_ms < paid.id.time_ms() + PERIOD_MS);
        Ok(if is_copy && is_in_period { verdict } else { verdict.told_to_another() })
    }

    /// The verdict of a holder of the earlier network, of which this one has only the record, and whether that is of `name`.
    async fn inherited(
        &self,
        holder: RequestId,
        name: OnceName,
        it: Sending<'_>,
    ) -> Result<(Verdict, bool), Refusal> {
        let has_state = |it: &OnceRecord| it.holder == holder && it.state != OnceState::Alias;
        let mut record = self.record_of(name).await?.0.filter(has_state);
        let has_name = record.is_some();
        if let (None, Some(uetr)) = (record, it.uetr) {
            record = self.record_of(uetr).await?.0.filter(has_state);
        }
        let request =
            Some(RequestKey { submitter: self.gateway.dispatcher.cooperative, id: holder });
        Ok(match record.filter(|it| it.tag != POINTER_TAG).map(|it| (it.state, it.tag)) {
            Some((OnceState::Committed, tag)) => {
                let transfer = it.transfer.filter(|it| names::tag(it) == tag).cloned();
                let verdict = Verdict { status: Status::Settled, request, transfer, reason: None };
                (verdict, has_name && tag != NO_TAG)
            }
            Some((OnceState::Aborted(_), NO_TAG)) => (Verdict::not_sent(), true),
            Some((OnceState::Aborted(reason), _)) => {
                let code = Code::of_abort(AbortReason::Certified(reason), false);
                (
                    Status::Rejected
                        .because(code.because(format!("{reason}, on the earlier network"))),
                    true,
                )
            }
            _ => (
                Verdict::pending(format!(
                    "its id or UETR is that of the earlier network's request {holder}, which may have paid"
                )),
                false,
            ),
        })
    }

    /// A name's record, and the date of the block that has it.
    pub async fn record_of(&self, name: OnceName) -> Result<(Option<OnceRecord>, u64), Refusal> {
        let dispatcher = &self.gateway.dispatcher;
        let key = name.line(0);
        let question =
            dispatcher.client.once_record(dispatcher.cooperative, OnceTable::Payments, key);
        let found = dispatcher.in_time(self.deadline, question).await??;
        Ok((found.records.get(&key).copied(), found.date_ms))
    }

    /// An id's record, as of every block that the gateway has seen.
    pub async fn find(&self, id: RequestId) -> Result<Option<Arc<Record>>, Refusal> {
        let dispatcher = &self.gateway.dispatcher;
        dispatcher.find(id, self.deadline, Some(dispatcher.seen())).await
    }

    /// The same as a verdict.
    pub async fn look_up(&self, id: RequestId) -> Result<Option<Verdict>, Refusal> {
        match self.find(id).await {
            Err(never @ Refusal::NeverDecided(_)) => {
                Ok(Some(Status::Rejected.because(TIMEOUT.because(never))))
            }
            found => Ok(found?.map(|record| self.verdict(&record))),
        }
    }

    pub fn verdict(&self, record: &Record) -> Verdict {
        Verdict::of(self.gateway.dispatcher.network(), record)
    }

    pub async fn in_time<T>(
        &self,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        self.gateway.dispatcher.in_time(self.deadline, work).await?
    }

    fn unavailable(&self) -> Refusal {
        client::Error::Unavailable(self.gateway.shard()).into()
    }
}

fn returning(
    credit: Option<Entry>,
    order: &Return,
    carried: &Carried,
    exponent: Exponent,
) -> Read<Transfer> {
    let Return { account, of, credited, amount, reason, words } = order;
    let missing = || NO_ORIGINAL.because(format!("account {account} has no credit by {of}"));
    let credit = credit.ok_or_else(missing)?;
    check_end_to_end(carried, &credit.memo.end_to_end)?;
    let is_right = credited.is_none_or(|it| it == credit.amount);
    WRONG_AMOUNT
        .unless(is_right, format_args!("the credit was of {}", exponent.show(credit.amount)))?;
    let bare = Transfer::returning(&credit, Some(*amount), &reason.to_string())?;
    let transfer = Transfer { reference: words.clone(), ..bare };
    transfer.check()?;
    Ok(transfer)
}

/// Fails if a message is about another payment than the one that was found.
pub fn check_end_to_end(carried: &Carried, found: &str) -> Read<()> {
    let found = xml::legal(&end_to_end(found));
    let is_same = carried.end_to_end.as_ref().is_none_or(|it| *it == found);
    WRONG_END_TO_END.unless(is_same, format_args!("that payment's EndToEndId is {found}"))
}
