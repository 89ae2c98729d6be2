//! Which status a transaction gets.
//!
//! A bank pays again when it is told `RJCT`. So that needs a proof that the transaction never pays, and whatever
//! is not known is `PDNG`. There is one rule: **a transaction's status is that of the request under which the
//! [register](super::register) has its names.** The first copy to come decides which request that is. A sound copy is
//! sent under it. A first copy that has a fault is withdrawn under it, so that no later copy can pay.

use tallyport_client::IdempotencyKey;
use tallyport_protocol::{
    AccountId, Action, Amount, Entry, Exponent, Purpose, RequestId, RequestKey, Transfer,
};

use super::{
    messages::{Carried, Order, Return, Transaction},
    pages::{Filing, MINUTE_MS, Name},
    reasons::*,
    register::PERIOD_MINUTES,
    report::{Status, Verdict},
    values::{Read, end_to_end},
    xml,
};
use crate::{
    Gateway,
    api::{returns::find_credit, shapes},
    dispatcher::{Deadline, KEY_LEAD_MS, Record, Refusal},
};

/// The reference of the withdrawal that stands for a transaction which was not sent.
const NOT_SENT: &str = "ISO 20022 transaction, not sent";

/// No id is filed this far ahead, and clocks that are not [wrong](Refusal::WrongClock) cannot make it seem so.
/// So the date has stepped back, and the id would wait for as long as that step was.
const STRANDED_MS: u64 = KEY_LEAD_MS + 30_000;

/// One message's call, at a gateway that has caught up with what the caller has `seen`.
pub struct Call<'a> {
    pub gateway: &'a Gateway,
    pub deadline: Deadline,
    pub seen: Option<u64>,
}

impl Call<'_> {
    /// Answers a payment or a return.
    pub async fn judge(&self, transaction: &Transaction) -> Result<Verdict, Refusal> {
        let Transaction { carried, names, key, order, legs, fault, .. } = transaction;
        let own = key.as_ref().ok().map(IdempotencyKey::id);
        let transfer = match order {
            Ok(Order::Pay(transfer)) => Ok(transfer.clone()),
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
        let transfer = transfer.as_ref().ok();
        if let Some(fault) = fault.filter(|_| names.is_empty()) {
            return Ok(Status::Rejected.because(fault.clone()));
        }
        if let Some(verdict) = self.of_old_key(own).await? {
            return Ok(of_copy(verdict, transfer));
        }
        let known = self.in_time(self.gateway.register.find(names)).await?;
        // The register may have gone by a far later block than any that the gateway had seen.
        if let Some(verdict) = self.of_old_key(own).await? {
            return Ok(of_copy(verdict, transfer));
        }
        let filing = self.file(transaction, names, &known, transfer.or(legs.as_ref()));
        let (filings, is_first) = self.in_time(filing).await?;
        // What a key has paid stays paid, even once its name stands for another.
        if let Some(own) = own.filter(|&own| own != filings[0].id)
            && let Some(paid) = self.look_up(own).await?.filter(|it| it.status != Status::Rejected)
        {
            return Ok(of_copy(paid, transfer));
        }

        let id = filings[0].id;
        let transfer = transfer.filter(|_| self.is_of_copies(filings[0]));
        let other = filings.last().map(|it| it.id).filter(|&other| other != id);
        if let (Some(transfer), None, None) = (transfer, fault, other) {
            let action = Action::Transfer(transfer.clone());
            match self.gateway.dispatcher.submit(id.into(), action, self.deadline, self.seen).await
            {
                Err(Refusal::KeyReused(_)) => {}
                Err(Refusal::KeyPremature { ahead_ms }) if ahead_ms > STRANDED_MS => {}
                sent => return Ok(self.verdict(&sent?.record)),
            }
        }
        let mut verdict = self.conclude(id, is_first || own == Some(id)).await?;
        if verdict.status != Status::Rejected {
            return Ok(of_copy(verdict, transfer));
        }
        if let Some(other) = other {
            let verdict = self.conclude(other, false).await?;
            if verdict.status != Status::Rejected {
                return Ok(of_copy(verdict, None));
            }
        }
        let Fault { code, words } = verdict.reason.take().expect("a rejection has a reason");
        let earlier = code.because(format!("its id or UETR has been rejected already: {words}"));
        Ok(Status::Rejected.because(fault.cloned().unwrap_or(earlier)))
    }

    /// Answers a pacs.028.
    pub async fn answer(&self, question: &Transaction) -> Result<Verdict, Refusal> {
        let Transaction { carried, names, key, order, fault, .. } = question;
        let own = match (key, order, fault) {
            (Err(fault), ..) | (_, Err(fault), _) | (.., Some(fault)) => {
                return Ok(Status::Pending.because(fault.clone()));
            }
            (Ok(key), ..) => key.id(),
        };
        let (dispatcher, register) = (&self.gateway.dispatcher, &self.gateway.register);
        dispatcher.in_time(self.deadline, dispatcher.client.pulse(dispatcher.shard)).await??;
        // A payment and a return have one key if they have one id and one time.
        let is_of_its_kind = |verdict: &Verdict| {
            let is_return = verdict.transfer.as_ref().map(|it| it.purpose.as_return().is_some());
            carried.asks_of_return().zip(is_return).is_none_or(|(asked, found)| asked == found)
        };
        let (found, is_old) = match self.of_old_key(Some(own)).await? {
            None => (self.look_up(own).await?, false),
            found => (found, true),
        };
        let verdict = match found.filter(is_of_its_kind) {
            Some(verdict) if is_old || verdict.status != Status::Rejected => verdict,
            None if is_old => forgotten(),
            // It may have been sent without being filed. Its rejection is final only once it is.
            Some(Verdict { transfer: Some(transfer), .. }) => {
                let name = names[usize::from(transfer.purpose.as_return().is_some())];
                let known = self.in_time(register.find(&[name])).await?;
                let (filings, _) =
                    self.in_time(self.file(question, &[name], &known, Some(&transfer))).await?;
                self.report(filings[0]).await?
            }
            // A `TxId` and an `RtrId` may be alike. If a question does not say which it has, only its very key does.
            _ => {
                let kind = carried.asks_of_return().map(usize::from);
                let names = kind.map_or(&names[..], |it| &names[it..=it]);
                let filings = self.in_time(register.find(names)).await?;
                match filings.into_iter().find(|it| kind.is_some() || it.id == own) {
                    Some(filing) => self.report(filing).await?,
                    None => undecided(),
                }
            }
        };
        let verdict = if is_of_its_kind(&verdict) { verdict } else { of_copy(verdict, None) };
        let check = |transfer: &Transfer| check_end_to_end(carried, &transfer.end_to_end).err();
        let fault = verdict.transfer.as_ref().and_then(check);
        Ok(fault.map_or(verdict, |fault| Status::Pending.because(fault)))
    }

    /// Whether an id is older than the register's period.
    fn is_old(&self, id: RequestId) -> bool {
        let latest = self.gateway.dispatcher.client.latest(self.gateway.shard);
        latest.is_some_and(|it| id.time_ms() + PERIOD_MINUTES * MINUTE_MS <= it.header.time_ms)
    }

    /// Whether a like transaction with a filing's name is a copy of its request. A filing can outlast its request's
    /// period, above all if that paid unfiled, and the name may then have a new use.
    fn is_of_copies(&self, filing: Filing) -> bool {
        !filing.is_borrowed && !self.is_old(filing.id)
    }

    /// How a key stands, if it is older than the register's period. Its names are free for
    /// another transaction by then. So they must neither answer for it, nor be filed under it again.
    async fn of_old_key(&self, own: Option<RequestId>) -> Result<Option<Verdict>, Refusal> {
        let dispatcher = &self.gateway.dispatcher;
        let Some(id) = own.filter(|&it| self.is_old(it)) else { return Ok(None) };
        match dispatcher.find(id, self.deadline, Some(dispatcher.seen())).await {
            Ok(None) | Err(Refusal::NeverDecided(_)) => Ok(Some(forgotten())),
            found => Ok(found?.map(|record| self.verdict(&record))),
        }
    }

    /// What a question is told of a filed name.
    async fn report(&self, filing: Filing) -> Result<Verdict, Refusal> {
        let verdict = self.conclude(filing.id, false).await?;
        Ok(if self.is_of_copies(filing) { verdict } else { of_copy(verdict, None) })
    }

    /// The filing of each of a transaction's names, and whether this call has made them. The register has just found the `known` ones.
    async fn file(
        &self,
        Transaction { carried, key, .. }: &Transaction,
        names: &[Name],
        known: &[Filing],
        transfer: Option<&Transfer>,
    ) -> Result<(Vec<Filing>, bool), Refusal> {
        let register = &self.gateway.register;
        match *known {
            [] => {}
            ref all if all.len() == names.len() => return Ok((all.into(), false)),
            [known, ..] => return Ok((register.file(names, known.id).await?, false)),
        }
        let date_ms = self.gateway.dispatcher.date_ms().await?;
        let paid = match (&carried.id, transfer) {
            (Some(name), Some(transfer)) if register.is_young() => {
                let name = (name.trim_ascii(), carried.time);
                register.unfiled.find(self.gateway, name, transfer, date_ms).await?
            }
            _ => None,
        };
        let id =
            paid.or(key.as_ref().ok().map(IdempotencyKey::id)).unwrap_or_else(|| new_id(date_ms));
        // Filed under a wrong time, it could not be put right.
        let ahead_ms = id.time_ms().saturating_sub(date_ms);
        if paid.is_none() && ahead_ms > KEY_LEAD_MS {
            return Err(Refusal::KeyPremature { ahead_ms });
        }
        let filings = register.file(names, id).await?;
        let is_first = filings[0].id == id;
        Ok((filings, is_first))
    }

    /// How a filed id stands, for a call that sends no payment under it. An unused one is withdrawn if it
    /// `is_own`, or if it has expired or is [stranded](STRANDED_MS): whoever filed it may have died.
    async fn conclude(&self, id: RequestId, is_own: bool) -> Result<Verdict, Refusal> {
        if let Some(verdict) = self.look_up(id).await? {
            return Ok(verdict);
        }
        let (dispatcher, cooperative) =
            (&self.gateway.dispatcher, self.gateway.dispatcher.cooperative);
        let [payer, payee] = [0, 1].map(|member| AccountId { cooperative, member });
        let body = Transfer::between(payer, payee, Amount(1), Purpose::Payment);
        let body = Action::Transfer(Transfer { reference: NOT_SENT.to_owned(), ..body });
        let request = IdempotencyKey::from(id).request(cooperative, body);
        let is_untimely =
            |date_ms| request.has_expired(date_ms) || id.time_ms() > date_ms + STRANDED_MS;
        // Whatever comes of these, the lookup below has the ledger's word.
        if is_own || is_untimely(self.in_time(dispatcher.compared_date_ms()).await?) {
            let withdrawal = dispatcher.client.decide(request.withdrawal().into());
            _ = dispatcher.by(self.deadline.ends, withdrawal).await;
        } else {
            let key = RequestKey { submitter: cooperative, id };
            let ends = self.deadline.wait_ends.min(self.deadline.history_ends());
            _ = dispatcher.client.lookup_within(key, dispatcher.left_until(ends)).await;
        }
        if dispatcher.left_until(self.deadline.ends).is_zero() {
            return Ok(undecided());
        }
        Ok(self.look_up(id).await?.unwrap_or_else(undecided))
    }

    /// How an id stands, as of every block that the gateway has seen.
    async fn look_up(&self, id: RequestId) -> Result<Option<Verdict>, Refusal> {
        let dispatcher = &self.gateway.dispatcher;
        match dispatcher.find(id, self.deadline, Some(dispatcher.seen())).await {
            Err(never @ Refusal::NeverDecided(_)) => {
                Ok(Some(Status::Rejected.because(TIMEOUT.because(never))))
            }
            found => Ok(found?.map(|record| self.verdict(&record))),
        }
    }

    async fn in_time<T>(
        &self,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        self.gateway.dispatcher.in_time(self.deadline, work).await?
    }

    /// What the JSON routes would say of a request.
    fn verdict(&self, record: &Record) -> Verdict {
        let is_stand_in = |it: &Transfer| it.reference == NOT_SENT;
        if record.request.is_withdrawal() && record.request.transfer().is_some_and(is_stand_in) {
            let words = "it had a fault, or was not sent in time. A correction needs new ids";
            return Status::Rejected.because(NARRATIVE.because(words));
        }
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
            (_, shapes::Status::Committed) => {
                Status::Rejected.because(KEY_REUSED.because(Refusal::KeyReused(record.id())))
            }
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

/// What a copy is told of its original. Only the very same transfer is told that it has paid.
fn of_copy(original: Verdict, transfer: Option<&Transfer>) -> Verdict {
    match original.request {
        Some(paid)
            if original.status == Status::Settled && original.transfer.as_ref() != transfer =>
        {
            let words = format!("a duplicate: its id or UETR has paid, by request {}", paid.id);
            Status::Rejected.because(KEY_REUSED.because(words))
        }
        _ => original,
    }
}

/// A UUIDv7 for a transaction that has no key.
fn new_id(date_ms: u64) -> RequestId {
    let random = u128::from(rand::random::<u64>() >> 2);
    RequestId(((u128::from(date_ms) << 80) | (7 << 76) | (0b10 << 62) | random).to_be_bytes())
}

fn undecided() -> Verdict {
    let words = "it is not decided, and may be on its way: send it again, unchanged";
    Status::Pending.because(NARRATIVE.because(words))
}

/// An old key that the ledger never decided may be that of a copy, whose original nothing names any more.
fn forgotten() -> Verdict {
    let words = "it is over five days old, and may have paid under another time: see the statement";
    Status::Pending.because(NARRATIVE.because(words))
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
fn check_end_to_end(carried: &Carried, found: &str) -> Read<()> {
    let found = xml::legal(end_to_end(found));
    let is_same = carried.end_to_end.as_ref().is_none_or(|it| *it == found);
    WRONG_END_TO_END.unless(is_same, format_args!("that payment's EndToEndId is {found}"))
}
