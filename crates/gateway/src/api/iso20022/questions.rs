//! Which status a pacs.028 gets. **A question is a resend that writes nothing.**
//!
//! It has no accounts and no amount, so the request of its key lends it those, and its `UETR` if it has none. It is then told
//! what a resend of that request would be. Neither an id nor a `UETR` says which transfer is meant, since a bank may have used
//! both twice. So `ACSC` needs that request, and a `UETR` can only speak against it.

use tallyport_protocol::{Request, Transfer};

use super::{
    judging::{Call, Sending, check_end_to_end},
    messages::Transaction,
    names::{self, Name},
    register, stand_ins,
    verdict::{Status, Verdict},
};
use crate::dispatcher::{Refusal, Stage};

impl Call<'_> {
    /// Answers a pacs.028.
    pub async fn answer(&self, question: &Transaction) -> Result<Verdict, Refusal> {
        let Transaction { carried, names, uetr, key, order, fault, .. } = question;
        let own = match (key, order, fault) {
            (Err(fault), ..) | (_, Err(fault), _) | (.., Some(fault)) => {
                return Ok(Status::Pending.because(fault.clone()));
            }
            (Ok(key), ..) => key.id(),
        };
        let dispatcher = &self.gateway.dispatcher;
        dispatcher
            .in_time(self.deadline, dispatcher.client.pulse_of(dispatcher.cooperative))
            .await??;
        // A `TxId` and an `RtrId` may be alike. If a question does not say which it has, only its very key does.
        let kind = carried.asks_of_return().map(usize::from);
        let names = kind.map_or(&names[..], |it| &names[it..=it]);
        // A question about a return may have the `UETR` of the payment that was returned.
        let uetr = uetr.as_ref().filter(|_| kind != Some(1));
        let record = match dispatcher.network().predates(own) {
            true => None,
            false => match self.find(own).await {
                Err(Refusal::NeverDecided(_)) => None,
                found => found?.filter(|it| !matches!(it.stage, Stage::TooLate | Stage::Forgotten)),
            },
        };
        let request = record.as_ref().map(|it| &it.request);
        let is_return = |it: &Transfer| it.purpose.as_return().is_some();
        let is_of_its_kind =
            |it: &&Transfer| names.iter().any(|name| name.is_returns() == is_return(it));
        let transfer = request.filter(|it| !stand_ins::is_not_sent(it)).and_then(Request::transfer);
        let transfer = transfer.filter(is_of_its_kind);
        let sent_uetr = request.and_then(|it| it.once.as_ref()?.also);
        let it = Sending {
            names,
            uetr: uetr.map(Name::hash).or(sent_uetr),
            own: Some(own),
            time_ms: own.time_ms(),
            transfer,
            fault: None,
        };
        let mut verdict = match register::answer(self, question, it).await? {
            Some(verdict) => verdict,
            None => self.standing(it, kind.is_some()).await?.unwrap_or_else(Verdict::undecided),
        };
        if transfer.is_some() {
            verdict = verdict.told_to(transfer, None);
        }
        let check = |transfer: &Transfer| check_end_to_end(carried, &transfer.end_to_end).err();
        if let Some(fault) = verdict.transfer.as_ref().and_then(check) {
            return Ok(Status::Pending.because(fault));
        }
        let uetr = uetr.filter(|_| !verdict.transfer.as_ref().is_some_and(is_return));
        self.if_meant(verdict, uetr, request, it).await
    }

    /// Holds the verdict of a question's id against its `OrgnlUETR`, and the request of its key.
    async fn if_meant(
        &self,
        verdict: Verdict,
        uetr: Option<&Name>,
        request: Option<&Request>,
        it: Sending<'_>,
    ) -> Result<Verdict, Refusal> {
        if verdict.status == Status::Pending || verdict.is_duplicate() {
            return Ok(verdict);
        }
        let is_of_key = it.transfer.is_some() || verdict.request.map(|it| it.id) == it.own;
        let came_with =
            |uetr: &&Name| is_of_key && request.is_some_and(|it| names::has(it, uetr.hash()));
        let uetr = uetr.filter(|it| !came_with(it));
        let of_uetr = match uetr {
            Some(uetr) => self.of_uetr(uetr, it).await?,
            None => None,
        };
        if verdict.status == Status::Rejected {
            let other = of_uetr.map(Verdict::told_to_another);
            return Ok(other
                .filter(|it| it.status == Status::Pending || it.is_duplicate())
                .unwrap_or(verdict));
        }
        let has_another_uetr = uetr.is_some()
            && request.is_some_and(|it| it.once.as_ref().is_some_and(|it| it.also.is_some()));
        let is_meant = is_of_key
            && of_uetr.map_or(!has_another_uetr, |other| {
                other.status == Status::Settled && other.request == verdict.request
            });
        let doubt = "its id has paid, but maybe for another transfer: send the transaction again, unchanged";
        Ok(if is_meant { verdict } else { Verdict::pending(doubt) })
    }

    /// What a transaction would be told that had only this `UETR`, if anything is known of that.
    async fn of_uetr(&self, uetr: &Name, it: Sending<'_>) -> Result<Option<Verdict>, Refusal> {
        let filed = register::of_name(self, uetr, it.time_ms).await?;
        if filed.is_some() || !self.gateway.dispatcher.network().has_once_keys() {
            return Ok(filed);
        }
        let (Some(record), date_ms) = self.record_of(uetr.hash()).await? else { return Ok(None) };
        // It may have a new use by now.
        if it.time_ms + names::PERIOD_MS <= date_ms {
            return Ok(None);
        }
        self.of_holder(record.holder, uetr.hash(), it).await.map(Some)
    }
}
