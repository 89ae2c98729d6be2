//! Paying a payroll, wave by wave: sign, put on record, send, and put the outcomes on record.

use std::{ops::Range, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tallyport_client::{Client, Error};
use tallyport_protocol::{Action, Outcome, Reason, Receipt, SignedRequest};
use tokio::time::{sleep, timeout};

use super::record::{Payment, Progress, Record};
use crate::{ending::Doubt, interrupt::Interrupt, session::Session};

/// How often one call sends a transfer whose aborts are nobody's fault.
const TRIES: usize = 3;

/// How long a request waits when the client has no room for it.
const BACK_OFF: Duration = Duration::from_millis(50);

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
    pub client: Client,
    pub retry_declined: bool,
}

impl Payer<'_> {
    /// Pays what is still owed. It begins no wave while the network owes an answer to the last.
    pub async fn pay(&self, record: &mut Record, mut interrupt: Interrupt) -> Result<(), Stop> {
        let style = ProgressStyle::with_template("{bar:28.green} {pos}/{len} transfers")?;
        let bar = ProgressBar::new(record.payments.len() as u64).with_style(style);
        let bar = bar.with_finish(ProgressFinish::AndClear);
        for wave in record.waves() {
            for earlier_tries in 0..TRIES {
                let declined_too = self.retry_declined && earlier_tries == 0;
                let owed = self.sign(&mut record.payments[wave.clone()], declined_too)?;
                bar.set_position((wave.end - owed) as u64);
                if owed > 0 {
                    self.pay_wave(record, &wave, &bar, &mut interrupt).await?;
                }
            }
        }
        Ok(())
    }

    /// Makes a request for each payment that needs a new one, and counts those now in doubt.
    fn sign(&self, payments: &mut [Payment], declined_too: bool) -> Result<usize, Error> {
        for Payment { transfer, progress } in payments.iter_mut() {
            let needs_request = match progress.outcome() {
                Some(Outcome::Aborted { reason, .. }) => declined_too || is_passing(reason),
                Some(Outcome::Committed) => false,
                None => matches!(progress, Progress::Unsent),
            };
            if needs_request {
                let signed = self.client.sign(Action::Transfer(transfer.clone()))?;
                *progress = Progress::InDoubt(signed.into());
            }
        }
        Ok(payments.iter().filter(|payment| payment.progress.outcome().is_none()).count())
    }

    async fn pay_wave(
        &self,
        record: &mut Record,
        wave: &Range<usize>,
        bar: &ProgressBar,
        interrupt: &mut Interrupt,
    ) -> Result<(), Stop> {
        record.save(wave)?;
        let settling = self.settle(&mut record.payments[wave.clone()], bar);
        let settled = interrupt.unless_raised(settling).await;
        self.session.remember(&self.client);
        record.save(wave)?;
        settled.unwrap_or(Err(Stop::Doubt(Doubt::Interrupted)))
    }

    /// Sends every request that is in doubt, and notes each outcome as it comes.
    async fn settle(&self, payments: &mut [Payment], bar: &ProgressBar) -> Result<(), Stop> {
        let mut sending = FuturesUnordered::from_iter(payments.iter_mut().map(async |payment| {
            if let Progress::InDoubt(signed) = &payment.progress {
                payment.progress = Progress::Decided(self.send(signed).await?.into());
                bar.inc(1);
            }
            Ok(())
        }));
        let mut stop = None;
        while let Some(sent) = sending.next().await {
            // What is too old stays in doubt for good, and must not hold up the rest.
            stop = stop.or(sent.err().filter(|stop| !matches!(stop, Stop::Doubt(Doubt::TooOld))));
        }
        stop.map_or(Ok(()), Err)
    }

    async fn send(&self, signed: &SignedRequest) -> Result<Receipt, Stop> {
        let admitted = async {
            loop {
                match self.client.submit(signed.clone()).await {
                    Err(Error::Refused) => sleep(BACK_OFF).await,
                    answer => return answer,
                }
            }
        };
        match timeout(self.session.timeout, admitted).await {
            Ok(Ok(decided)) => Ok(decided.receipt()),
            Ok(Err(error)) => Err(Stop::Doubt(Doubt::of(error)?)),
            Err(_) => Err(Stop::Doubt(Doubt::Timeout)),
        }
    }
}

/// Whether an abort says nothing against the payment itself.
fn is_passing(reason: Reason) -> bool {
    matches!(reason, Reason::Expired | Reason::ShardUnavailable | Reason::FundsHeld)
}
