//! The status of a transaction that the register speaks for. `None` leaves it to its once-keys.
//!
//! **A transaction's status is that of the request under which the register has its names.** The first copy to come
//! decides which request that is. A sound copy is sent under it. A first copy that has a fault is cancelled under it,
//! so that no later copy can pay.
//!
//! The switch to format 3 closes the register. A name that was filed by then still pays only by its filed request, and
//! any other only by its once-key. A gateway that has not heard of the switch cannot file, so it cannot pay a new name.

use tallyport_client::IdempotencyKey;
use tallyport_protocol::{Action, RequestId, RequestKey, Transfer, Void};

use super::{Found, pages::Filing};
use crate::{
    api::iso20022::{
        judging::{Call, Sending},
        messages::Transaction,
        names::{Name, PERIOD_MS},
        stand_ins::{self, Pointer},
        verdict::{Status, Verdict},
    },
    dispatcher::{KEY_LEAD_MS, Refusal},
};

/// No id is filed this far ahead, and clocks that are not [wrong](Refusal::WrongClock) cannot make it seem so.
/// So the date has stepped back, and the id would wait for as long as that step was.
const STRANDED_MS: u64 = KEY_LEAD_MS + 30_000;

/// What has become of a transaction's names.
enum Filed {
    /// Each has its filing, which this call may have made.
    All { filings: Vec<Filing>, is_first: bool },
    /// The register is closed, and the transaction is none of its business.
    None,
    /// The register is closed, and a name that it lacks is a once-key with this verdict.
    Elsewhere(Box<Verdict>),
}

/// Answers a payment or a return.
pub async fn judge(
    call: &Call<'_>,
    transaction: &Transaction,
    it: Sending<'_>,
) -> Result<Option<Verdict>, Refusal> {
    let (register, Sending { names, own, transfer, fault, .. }) = (&call.gateway.register, it);
    if register.is_over_at(it.time_ms) {
        return Ok(None);
    }
    if own.is_some_and(|own| call.is_old(own)) {
        return call.of_old_key(it).await;
    }
    let found = call.filings(names).await?;
    // The register may have gone by a far later block than any that the gateway had seen.
    if own.is_some_and(|own| call.is_old(own)) {
        return call.of_old_key(it).await;
    }
    let legs = transfer.or(transaction.legs.as_ref());
    let (filings, is_first) = match call.in_time(call.file(transaction, it, found, legs)).await? {
        Filed::All { filings, is_first } => (filings, is_first),
        Filed::None => return Ok(None),
        Filed::Elsewhere(verdict) => return Ok(Some(*verdict)),
    };
    // What a key has paid stays paid, even once its name stands for another.
    if let Some(own) = own.filter(|&own| own != filings[0].id)
        && let Some(paid) = call.look_up(own).await?
        && paid.status != Status::Rejected
        && paid.request.is_some()
    {
        return Ok(Some(paid));
    }

    let (dispatcher, id) = (&call.gateway.dispatcher, filings[0].id);
    let is_copy = call.is_of_copies(filings[0]);
    let other = filings.last().map(|it| it.id).filter(|&other| other != id);
    if let (Some(transfer), true, None, None) = (transfer, is_copy, fault, other) {
        let action = Action::Transfer(transfer.clone());
        match dispatcher.submit(id.into(), action, call.deadline, call.seen).await {
            Err(Refusal::KeyReused(_)) => {}
            Err(Refusal::KeyPremature { ahead_ms }) if ahead_ms > STRANDED_MS => {}
            sent => return Ok(Some(call.verdict(&sent?.record))),
        }
    }
    let verdict = call.conclude(id, is_first || own == Some(id)).await?;
    if let (Status::Rejected, Some(other)) = (verdict.status, other) {
        let verdict = call.conclude(other, false).await?;
        if verdict.status != Status::Rejected {
            return Ok(Some(verdict.told_to_another()));
        }
    }
    Ok(Some(if is_copy { verdict } else { verdict.told_to_another() }))
}

/// Answers a pacs.028.
pub async fn answer(
    call: &Call<'_>,
    question: &Transaction,
    it: Sending<'_>,
) -> Result<Option<Verdict>, Refusal> {
    let register = &call.gateway.register;
    let Some(own) = it.own.filter(|_| !register.is_over_at(it.time_ms)) else { return Ok(None) };
    let is_of_its_kind = |verdict: &Verdict| it.names.iter().any(|name| verdict.may_be_of(name));
    if call.is_old(own) {
        let found = call.of_old_key(it).await?;
        return Ok(found.map(|it| if is_of_its_kind(&it) { it } else { Verdict::forgotten() }));
    }
    let verdict = match call.look_up(own).await?.filter(is_of_its_kind) {
        Some(verdict) if verdict.status != Status::Rejected && verdict.request.is_some() => verdict,
        // It may have been sent without being filed. Its rejection is final only once it is.
        Some(Verdict { transfer: Some(transfer), .. }) if !register.is_closed() => {
            let kind = usize::from(transfer.purpose.as_return().is_some());
            let it = Sending { names: &question.names[kind..=kind], ..it };
            let found = call.filings(it.names).await?;
            match call.in_time(call.file(question, it, found, Some(&transfer))).await? {
                Filed::All { filings, .. } => call.report(filings[0]).await?,
                Filed::None => return Ok(None),
                Filed::Elsewhere(verdict) => *verdict,
            }
        }
        _ => {
            let Found { filings, is_closed } = call.filings(it.names).await?;
            match filings.into_iter().flatten().find(|found| it.names.len() == 1 || found.id == own)
            {
                Some(filing) => call.report(filing).await?,
                None if is_closed => return Ok(None),
                None => Verdict::undecided(),
            }
        }
    };
    Ok(Some(if is_of_its_kind(&verdict) { verdict } else { verdict.told_to_another() }))
}

/// What a transaction is told that is known by this name alone, if the register has that.
pub async fn of_name(
    call: &Call<'_>,
    name: &Name,
    time_ms: u64,
) -> Result<Option<Verdict>, Refusal> {
    let register = &call.gateway.register;
    if register.is_over_at(time_ms) {
        return Ok(None);
    }
    match call.filings(std::slice::from_ref(name)).await?.filings[0] {
        Some(filing) => call.report(filing).await.map(Some),
        None => Ok(None),
    }
}

impl Call<'_> {
    /// What the register has under these names. Its pages stay on the shard that decided them, so a silence may be any home's.
    async fn filings(&self, names: &[Name]) -> Result<Found, Refusal> {
        let found = self.in_time(self.gateway.register.find(names)).await;
        let dispatcher = &self.gateway.dispatcher;
        let former = dispatcher.network().former_homes(dispatcher.cooperative);
        match found {
            Err(Refusal::Client(tallyport_client::Error::Unavailable(home)))
                if !former.is_empty() =>
            {
                let former = Vec::from_iter(former.iter().map(ToString::to_string)).join(" or ");
                Err(Refusal::RegisterUnread { former, home })
            }
            found => found,
        }
    }

    /// Whether an id is older than the register's period.
    fn is_old(&self, id: RequestId) -> bool {
        let latest = self.gateway.dispatcher.client.latest(self.gateway.shard());
        latest.is_some_and(|it| id.time_ms() + PERIOD_MS <= it.header.time_ms)
    }

    /// Whether a like transaction with a filing's name is a copy of its request. A filing can outlast its request's
    /// period, above all if that paid unfiled, and the name may then have a new use.
    fn is_of_copies(&self, filing: Filing) -> bool {
        !filing.is_borrowed && !self.is_old(filing.id)
    }

    /// How a key stands that is older than the register's period. Its names are free for
    /// another transaction by then. So they must neither answer for it, nor be filed under it again.
    async fn of_old_key(&self, it: Sending<'_>) -> Result<Option<Verdict>, Refusal> {
        let Some(own) = it.own.filter(|_| !self.gateway.register.is_closed()) else {
            return Ok(None);
        };
        Ok(Some(match self.find(own).await {
            Ok(None) | Err(Refusal::NeverDecided(_)) => Verdict::forgotten(),
            Ok(Some(record)) => self.verdict(&record),
            Err(refusal) => return Err(refusal),
        }))
    }

    /// What a question is told of a filed name.
    async fn report(&self, filing: Filing) -> Result<Verdict, Refusal> {
        let verdict = self.conclude(filing.id, false).await?;
        Ok(if self.is_of_copies(filing) { verdict } else { verdict.told_to_another() })
    }

    /// Files those of a transaction's names that the register has just been `found` to lack.
    async fn file(
        &self,
        Transaction { carried, .. }: &Transaction,
        it: Sending<'_>,
        mut found: Found,
        legs: Option<&Transfer>,
    ) -> Result<Filed, Refusal> {
        let register = &self.gateway.register;
        if let Some(filings) = found.all() {
            return Ok(Filed::All { filings, is_first: false });
        }
        let date_ms = self.gateway.dispatcher.date_ms().await?;
        let known = found.first();
        let paid = match (known, &carried.id, legs) {
            (None, Some(name), Some(legs)) if register.is_young() => {
                let name = (name.trim_ascii(), carried.time);
                register
                    .unfiled
                    .find(self.gateway, name, legs, register.without_leaps(date_ms))
                    .await?
            }
            _ => None,
        };
        if !found.is_closed {
            let id = known.or(paid).or(it.own).unwrap_or_else(|| stand_ins::new_id(date_ms));
            // Filed under a wrong time, it could not be put right.
            let ahead_ms = id.time_ms().saturating_sub(date_ms);
            if known.or(paid).is_none() && ahead_ms > KEY_LEAD_MS {
                return Err(Refusal::KeyPremature { ahead_ms });
            }
            found = register.file(it.names, id).await?;
            if let Some(filings) = found.all() {
                let is_first = known.is_none() && filings[0].id == id;
                return Ok(Filed::All { filings, is_first });
            }
        }
        match (found.first(), paid) {
            (Some(to), _) => self.file_as_keys(it, found, Pointer { to, is_copy: false }).await,
            (_, Some(to)) => self.file_as_keys(it, found, Pointer { to, is_copy: true }).await,
            (None, None) => Ok(Filed::None),
        }
    }

    /// Takes the names that a closed register lacks as once-keys, which point to the request that they would have been filed under.
    async fn file_as_keys(
        &self,
        it: Sending<'_>,
        Found { filings, .. }: Found,
        pointer: Pointer,
    ) -> Result<Filed, Refusal> {
        let lacking = it.names.iter().zip(&filings).filter(|(_, filing)| filing.is_none());
        let lacking: Vec<Name> = lacking.map(|(name, _)| name.clone()).collect();
        let mut borrowed = Filing { id: pointer.to, is_borrowed: !pointer.is_copy };
        match self.point(&lacking, pointer, self.gateway.dispatcher.date_ms().await?).await? {
            None => {}
            Some(Void::Held { holder }) => {
                let verdict = self.of_holder(holder, lacking[0].hash(), it).await?;
                if let Some(other) = verdict.request.filter(|it| it.id != pointer.to)
                    && verdict.status != Status::Rejected
                {
                    if filings[0].is_none() {
                        return Ok(Filed::Elsewhere(verdict.into()));
                    }
                    borrowed.id = other.id;
                }
            }
            Some(void) => return Ok(Filed::Elsewhere(Verdict::pending(void.explanation()).into())),
        }
        let filings = filings.into_iter().map(|it| it.unwrap_or(borrowed)).collect();
        Ok(Filed::All { filings, is_first: false })
    }

    /// How a filed id stands, for a call that sends no payment under it. An unused one is cancelled if it
    /// `is_own`, or if it has expired or is [stranded](STRANDED_MS): whoever filed it may have died.
    async fn conclude(&self, id: RequestId, is_own: bool) -> Result<Verdict, Refusal> {
        if let Some(verdict) = self.look_up(id).await? {
            return Ok(verdict);
        }
        let (dispatcher, cooperative) =
            (&self.gateway.dispatcher, self.gateway.dispatcher.cooperative);
        let body = Action::Transfer(stand_ins::not_sent(cooperative));
        let request = IdempotencyKey::from(id).request(cooperative, body);
        let is_untimely =
            |date_ms| request.has_expired(date_ms) || id.time_ms() > date_ms + STRANDED_MS;
        // Whatever comes of these, the lookup below has the ledger's word.
        if is_own || is_untimely(self.in_time(dispatcher.compared_date_ms()).await?) {
            let cancellation = dispatcher.client.decide(request.cancellation().into());
            _ = dispatcher.by(self.deadline.ends, cancellation).await;
        } else {
            let key = RequestKey { submitter: cooperative, id };
            let ends = self.deadline.wait_ends.min(self.deadline.history_ends());
            _ = dispatcher.client.lookup_within(key, dispatcher.left_until(ends)).await;
        }
        if dispatcher.left_until(self.deadline.ends).is_zero() {
            return Ok(Verdict::undecided());
        }
        Ok(self.look_up(id).await?.unwrap_or_else(Verdict::undecided))
    }
}
