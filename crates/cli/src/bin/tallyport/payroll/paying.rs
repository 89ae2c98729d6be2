//! Paying a payroll, wave by wave: read the trail, sign, put on record, send, and put the outcomes on record.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tallyport_client::{Client, Error, Patience};
use tallyport_protocol::{Outcome, Reason, Receipt, SignedRequest, Transfer};
use tokio::time::{sleep, timeout};

use super::{
    attempts::{Attempt, Place},
    record::{Payment, Progress, Record},
    trail::{Edited, Trail},
};
use crate::{ending::Doubt, interrupt::Interrupt, session::Session};

/// How often one call sends a transfer whose aborts are nobody's fault.
const TRIES: usize = 3;

/// How long a request waits when the client has no room for it.
const BACK_OFF: Duration = Duration::from_millis(50);

/// How often a wave that is unanswered looks whether its shard's date has stepped back.
const ERA_PATIENCE: Duration = Duration::from_secs(2);

/// Why a payroll was left unfinished.
pub enum Stop {
    Doubt(Doubt),
    Failure(anyhow::Error),
}

impl<E: Into<anyhow::Error>> From<E> for Stop {
    fn from(error: E) -> Self {
        Self::Failure(error.into())
    }
}

pub struct Payer<'a> {
    pub session: &'a Session,
    pub client: &'a Client,
    pub retry_declined: bool,
}

impl Payer<'_> {
    /// Pays what is still owed. It begins no wave while the network owes an answer to the last.
    pub async fn pay(
        &self,
        record: &mut Record,
        mut trail: Trail<'_>,
        mut interrupt: Interrupt,
    ) -> Result<(), Stop> {
        let style = ProgressStyle::with_template("{bar:28.green} {pos}/{len} transfers")?;
        let bar = ProgressBar::new(record.payments.len() as u64).with_style(style);
        let bar = bar.with_finish(ProgressFinish::AndClear);
        // From here on, no abort is reported of a transfer that the trail shows to have been paid.
        for (number, payment) in (0..).zip(&mut record.payments).filter(|(_, it)| it.is_aborted()) {
            self.sign(number, false, payment, &trail)?;
        }
        for wave in record.waves() {
            let (mut tries, mut declined_too) = (0, self.retry_declined);
            loop {
                let payments = &mut record.payments[wave.clone()];
                let is_owed = |payment: &Payment| match payment.progress.outcome() {
                    Some(Outcome::Aborted { reason, .. }) => {
                        declined_too || (is_passing(reason) && tries < TRIES)
                    }
                    outcome => outcome.is_none(),
                };
                let owed = payments.iter().filter(|payment| is_owed(payment)).count();
                bar.set_position((wave.end - owed) as u64);
                if owed == 0 {
                    break;
                }
                let reading = interrupt.unless_raised(trail.catch_up()).await;
                reading.ok_or(Stop::Doubt(Doubt::Interrupted))??;
                for (number, payment) in (wave.start as u16..).zip(payments) {
                    self.sign(number, is_owed(payment), payment, &trail)?;
                }
                self.pay_wave(record, &wave, &mut trail, &bar, &mut interrupt).await?;
                (tries, declined_too) = (tries + 1, false);
            }
        }
        Ok(())
    }

    /// Puts in doubt the attempt that the trail shows to have paid, since sending it fetches its
    /// receipt. If there is none and the payment is owed, it does so with the next attempt.
    fn sign(
        &self,
        number: u16,
        is_owed: bool,
        Payment { transfer, progress }: &mut Payment,
        trail: &Trail,
    ) -> Result<(), Error> {
        let has_outlived = |attempt| trail.has_outlived(attempt, transfer);
        let attempt = match (trail.paid(number), progress.next_attempt()) {
            _ if progress.outcome() == Some(Outcome::Committed) => return Ok(()),
            (Some(paid), _) => paid,
            (None, Some(next)) if is_owed => next.at_least(trail.first_open(transfer)),
            // Home would not even abort an attempt that a wrong clock dated, until its date came.
            (None, None) if progress.id().map(Attempt::of).is_some_and(has_outlived) => {
                trail.first_open(transfer)
            }
            (None, _) => return Ok(()),
        };
        let request = Place { name: trail.name, transfer: number, attempt }.request(transfer);
        *progress = Progress::InDoubt(self.client.sign_request(request, &BTreeMap::new())?.into());
        Ok(())
    }

    async fn pay_wave(
        &self,
        record: &mut Record,
        wave: &Range<usize>,
        trail: &mut Trail<'_>,
        bar: &ProgressBar,
        interrupt: &mut Interrupt,
    ) -> Result<(), Stop> {
        record.save(wave)?;
        let payments = &mut record.payments[wave.clone()];
        let in_doubt = Vec::from_iter(payments.iter().filter_map(|it| match &it.progress {
            Progress::InDoubt(signed) => {
                Some((Attempt::of(signed.request.key.id), it.transfer.clone()))
            }
            _ => None,
        }));
        let settling = async {
            tokio::select! {
                biased;
                settled = self.settle(payments, bar) => settled,
                () = await_new_era(trail, &in_doubt) => Ok(()),
            }
        };
        let settled = interrupt.unless_raised(settling).await;
        self.session.remember(self.client);
        record.save(wave)?;
        settled.unwrap_or(Err(Stop::Doubt(Doubt::Interrupted)))
    }

    /// Sends every request that is in doubt, and notes each outcome as it comes.
    async fn settle(&self, payments: &mut [Payment], bar: &ProgressBar) -> Result<(), Stop> {
        let mut sending = FuturesUnordered::from_iter(payments.iter_mut().map(async |payment| {
            if let Progress::InDoubt(signed) = &payment.progress {
                payment.progress = self.send(signed).await?;
                bar.inc(1);
            }
            Ok(())
        }));
        let mut stop = None;
        while let Some(sent) = sending.next().await {
            stop = stop.or(sent.err());
        }
        stop.map_or(Ok(()), Err)
    }

    async fn send(&self, signed: &SignedRequest) -> Result<Progress, Stop> {
        let admitted = async {
            loop {
                match self.client.settle(signed.clone(), Patience::default()).await {
                    Err(Error::Refused) => sleep(BACK_OFF).await,
                    answer => return answer,
                }
            }
        };
        let id = signed.request.key.id;
        match timeout(self.session.timeout, admitted).await {
            Ok(Ok(receipt)) => progress_of(signed, receipt),
            Ok(Err(Error::NeverDecided(_))) => {
                Ok(Progress::Unsent(Attempt::of(id).after(Reason::Expired)))
            }
            Ok(Err(error)) => Err(Stop::Doubt(Doubt::of(error)?)),
            Err(_) => Err(Stop::Doubt(Doubt::Timeout)),
        }
    }
}

/// Resolves once the era of one of these attempts has ended. If the date stepped back, home will not
/// answer such an attempt until its date comes again, so it must be replaced.
async fn await_new_era(trail: &mut Trail<'_>, attempts: &[(Attempt, Transfer)]) {
    // One that the trail had outlived already is sent only to fetch its receipt.
    let is_over =
        |trail: &Trail, (attempt, transfer): &(_, _)| trail.has_outlived(*attempt, transfer);
    let current = Vec::from_iter(attempts.iter().filter(|it| !is_over(trail, it)));
    loop {
        sleep(ERA_PATIENCE).await;
        if trail.catch_up().await.is_ok() && current.iter().any(|it| is_over(trail, it)) {
            return;
        }
    }
}

/// An earlier version of the file may have used the id.
fn progress_of(sent: &SignedRequest, receipt: Receipt) -> Result<Progress, Stop> {
    let id = sent.request.key.id;
    match receipt.claimed_outcome() {
        _ if receipt.request == sent.request => Ok(Progress::Decided(receipt.into())),
        Some(Outcome::Aborted { reason, .. }) => {
            Ok(Progress::Unsent(Attempt::of(id).after(reason)))
        }
        _ => Err(anyhow::Error::msg(Edited(id)).into()),
    }
}

/// Whether an abort says nothing against the payment itself.
fn is_passing(reason: Reason) -> bool {
    matches!(reason, Reason::Expired | Reason::ShardUnavailable | Reason::FundsHeld)
}
