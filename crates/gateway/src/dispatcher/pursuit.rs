//! Seeing one id through to the ledger's word on it. No caller's leaving ends that. Only a want of room does, before anything has been sent or promised.

use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{FusedFuture, OptionFuture},
};
use tallyport_client::{self as client, Decided};

use super::{Dispatcher, Record, Stage, cases::Case, record::Consents};

/// The pause before a request that the client gave up on is sent again.
const RESEND_PAUSE: Duration = Duration::from_millis(250);

/// Dates step when clocks are put right, so a wait for one looks again this often.
const LONGEST_SLEEP: Duration = Duration::from_secs(2);

impl Dispatcher {
    /// `taken_ms` is the gateway's date when it admitted the request. One from the request store has none.
    pub(super) async fn pursue(self: Arc<Self>, case: Arc<Case>, taken_ms: Option<u64>) {
        let (mut pause, mut cannot_start) = (None, false);
        let key = case.record.get().request.key;
        let mut misdated = pin!(self.client.until_misdated(key, taken_ms).fuse());
        let ended = loop {
            let gives_up = cannot_start || misdated.is_terminated();
            let attempt = async {
                OptionFuture::from(pause.map(|pause| self.sleep(pause))).await;
                if gives_up { self.cancel(&case).await } else { self.attempt(&case).await }
            };
            let answer = tokio::select! {
                biased;
                answer = attempt => answer,
                () = &mut misdated => continue,
            };
            let record = case.record.get();
            let stage = match answer {
                Ok(decided) => break Record::decided(record.key.clone(), decided),
                Err(client::Error::NeverDecided(_)) => Stage::TooLate,
                Err(client::Error::Unknown { too_old: true, .. }) => Stage::Forgotten,
                // A return needs the proof of its credit, which has been pruned.
                Err(client::Error::TooOld { .. }) if !cannot_start => {
                    cannot_start = true;
                    continue;
                }
                Err(client::Error::Refused) => {
                    if self.cases().drop_unsent(&case) {
                        self.metrics.pursued.dec();
                        return;
                    }
                    cannot_start = true;
                    continue;
                }
                Err(_) => {
                    self.cases().owe(&case);
                    pause = Some(RESEND_PAUSE);
                    continue;
                }
            };
            break Record { stage, ..Record::clone(&record) };
        };
        let id = ended.id();
        self.metrics.count_outcome(&ended);
        self.metrics.pursued.dec();
        self.cases().close(&ended);
        case.record.update(|record| *record = ended.into());
        if case.filed.load(SeqCst) > 0 {
            self.request_store.remove(id).await;
        }
    }

    async fn attempt(&self, case: &Case) -> Result<Decided, client::Error> {
        let record = case.record.get();
        if record.is_collecting() {
            let _vigil = self.vigils.keep();
            tokio::select! {
                biased;
                _ = case.record.once(|record| !record.is_collecting()) => {}
                () = self.until(record.request.expires_ms) => {
                    case.record.update(|record| Arc::make_mut(record).stop_collecting());
                }
                // Another gateway may have been given the signatures.
                found = self.client.lookup(record.request.key) => return found,
            }
        }
        // Format 2 takes fewer early ids than a gateway does, and the others would only be cancelled.
        let lead_ms = self.network().rules().id_lead_ms.into();
        let due_ms = record.id().time_ms().saturating_sub(lead_ms);
        if !self.network().has_format_3() && self.now().await.shard_ms < due_ms {
            tokio::select! {
                biased;
                () = self.until(due_ms) => {}
                // It may have been decided while the shard's date was ahead.
                found = self.client.lookup(record.request.key) => return found,
            }
        }
        self.send(&case.record.get()).await
    }

    /// Sends the request or, if a signature is missing or it has expired, its cancellation. A lying leader
    /// can date a block a little behind, so it must not get hold of a late key's request.
    /// Signatures are taken only in time, so a request that has them all is never late.
    async fn send(&self, record: &Record) -> Result<Decided, client::Error> {
        let is_late =
            record.consents.is_empty() && Self::is_late(&record.request, self.now().await);
        let request = match record.missing(self.network()).next() {
            None if is_late => record.request.clone().cancellation(),
            None => record.request.clone(),
            Some(_) if self.network().has_format_3() => {
                record.request.clone().cancellation_for_want_of_signatures()
            }
            Some(_) => record.request.clone().cancellation(),
        };
        let signed = self.client.sign_request(request, &record.consents)?;
        self.client.decide_admitted(signed).await
    }

    /// Ends a request that can never be sent, has found no room, or would wait for as long as the clocks were ahead.
    async fn cancel(&self, case: &Case) -> Result<Decided, client::Error> {
        case.record.update(|record| Arc::make_mut(record).stop_collecting());
        let request = case.record.get().request.clone().cancellation();
        let signed = self.client.sign_request(request, &Consents::new())?;
        self.client.decide(signed).await
    }

    /// Resolves once the shard's date has reached `time_ms`.
    async fn until(&self, time_ms: u64) {
        while let left_ms @ 1.. = time_ms.saturating_sub(self.now().await.shard_ms) {
            self.sleep(Duration::from_millis(left_ms).min(LONGEST_SLEEP)).await;
        }
    }
}
