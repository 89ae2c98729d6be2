//! Paying a payroll, wave by wave: read the trail, sign, put on record, make the claims, send, and put
//! the outcomes on record. Last, fence off what was aborted, and note what was declined.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Range,
    path::Path,
    time::Duration,
};

use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use indicatif::ProgressBar;
use tallyport_client::Error;
use tallyport_protocol::{
    Outcome, Reason, Receipt, Request, RequestId, RequestKey, ShardProof, SignedRequest, Transfer,
};
use tokio::time::{Instant, sleep};

use super::{
    attempts::{Attempt, MINUTE_MS, Place},
    changes,
    claims::{self, Claims, Step},
    declines::{self, is_passing},
    plan::Plan,
    record::{Payment, Progress, Record},
    roll::Roll,
    shards::{Shards, settle},
    stop::{Obstacle, Refusal, Stop},
    trail::Trail,
};

/// How often one call sends a transfer whose aborts are nobody's fault.
const TRIES: usize = 3;

/// How often a wave that is unanswered looks whether its shard's date has stepped back.
const ERA_PATIENCE: Duration = Duration::from_secs(2);

/// How often a run looks whether an obstacle has gone.
const OBSTACLE_PAUSE: Duration = Duration::from_millis(500);

/// One run of a payroll.
pub struct Payer<'a, S> {
    shards: &'a S,
    /// How long it waits for each answer.
    patience: Duration,
    trail: Trail<'a, S>,
    claims: Claims,
    /// Whether it must read the notes of declines before it sends an attempt.
    awaits_notes: bool,
    /// Whether the ledger has shown for good that the plan [may go on](changes) under its name.
    is_admitted: bool,
    roll: Roll,
    /// The attempts that it has sent without knowing them to have paid.
    sent: BTreeSet<RequestKey>,
    pub record: Record,
}

impl<'a, S: Shards> Payer<'a, S> {
    /// Opens the payroll's record in `payrolls`, and reads what that cannot know. Sends nothing.
    /// No run of the payroll was before `since_ms`.
    pub async fn begin(
        shards: &'a S,
        plan: &'a Plan,
        payrolls: &Path,
        since_ms: Option<u64>,
        patience: Duration,
    ) -> Result<Self, Stop> {
        let mut trail = Trail::new(shards, plan, since_ms);
        let mut is_admitted = false;
        // A record that is begun for a file that is refused would stand in the way of the original.
        let is_new = Record::is_new(payrolls, plan, shards)?;
        if is_new {
            trail.catch_up().await?;
            is_admitted = trail.is_present() && changes::admit(&trail).await?;
        }
        let mut record = Record::open(payrolls, plan, shards)?;
        if !is_new {
            trail.latest().await?;
        }
        record.forget_void(shards.network());
        // Another machine may since have paid the rest.
        if !is_new && !record.payments.iter().all(Payment::is_paid) {
            trail.catch_up().await?;
        }
        let (claims, awaits_notes, roll, sent) = Default::default();
        Ok(Self { shards, patience, trail, claims, awaits_notes, is_admitted, roll, sent, record })
    }

    /// For each transfer, whether it is known to be paid, and not by this run.
    pub fn paid_before(&self) -> Vec<bool> {
        let is_earlier = |(number, it): (usize, &Payment)| {
            let key = it.progress.request().filter(|_| it.is_paid()).map(|it| it.key);
            let key = key.or_else(|| Some(self.trail.paid(number)?.request().key));
            key.is_some_and(|it| !self.sent.contains(&it))
        };
        self.record.payments.iter().enumerate().map(is_earlier).collect()
    }

    /// For each transfer, whether this run has read the trail, and found no payment of it there.
    pub fn seem_unpaid(&self) -> Vec<bool> {
        let is_read = !self.trail.open.is_empty();
        let numbers = 0..self.record.payments.len();
        numbers.map(|number| is_read && self.trail.paid(number).is_none()).collect()
    }

    /// [Takes](super::key::take) the payroll's key, if it has one.
    pub async fn take_key(&self, key: Option<RequestId>) -> Result<(), Stop> {
        let Some(key) = key else { return Ok(()) };
        super::key::take(&self.trail, key, self.patience).await
    }

    /// Pays what is still owed. It begins no wave while the network owes an answer to the last.
    /// The future may be dropped at any time, which is the same as a kill.
    pub async fn pay(&mut self, retry_declined: bool, bar: &ProgressBar) -> Result<(), Stop> {
        self.awaits_notes = !retry_declined;
        // From here on, no abort is reported of a transfer that the trail shows to have been paid.
        for number in 0..self.record.payments.len() {
            if self.record.payments[number].is_aborted() {
                self.sign(number, false)?;
            }
        }
        let began_ms = self.shards.now_ms();
        for wave in self.record.waves() {
            let (mut tries, mut fruitless) = (vec![0; wave.len()], Duration::ZERO);
            loop {
                let is_owed =
                    |&number: &usize| match self.record.payments[number].progress.outcome() {
                        Some(Outcome::Aborted { reason, .. }) => {
                            let tries = tries[number - wave.start];
                            (retry_declined && tries == 0) || (is_passing(reason) && tries < TRIES)
                        }
                        outcome => outcome.is_none(),
                    };
                let owed = Vec::from_iter(wave.clone().filter(is_owed));
                bar.set_position((wave.end - owed.len()) as u64);
                if owed.is_empty() {
                    break;
                }
                self.prepare(&wave, &owed).await?;
                let sent = Instant::now();
                // What home has no room for is withdrawn and tried again, so those sendings share one patience.
                self.send_wave(&wave, self.patience.saturating_sub(fruitless), bar).await?;
                fruitless += sent.elapsed();
                // To step over a withdrawal, an earlier run's abort, or a minute that was over already, is no try.
                for number in owed {
                    if let Progress::Decided(receipt) = &self.record.payments[number].progress {
                        let is_try = self.trail.is_news(receipt) && !had_expired(receipt, began_ms);
                        tries[number - wave.start] += usize::from(is_try);
                        fruitless = Duration::ZERO;
                    }
                }
            }
        }
        for wave in self.record.waves() {
            self.fence(&wave).await?;
            // A new era cuts the sending short.
            while !attempts_in_doubt(&self.record.payments[wave.clone()]).is_empty() {
                self.send_wave(&wave, self.patience, bar).await?;
            }
        }
        let payments = &self.record.payments;
        // No fence holds against a cooperative that this run cannot read.
        if payments.iter().any(Payment::is_aborted) {
            self.roll.call(&self.trail, self.patience).await?;
        }
        let own = Vec::from_iter(payments.iter().filter_map(|it| it.progress.decline()));
        declines::note(&self.trail, &own, self.patience).await
    }

    /// Another run may have tried again what this one saw aborted, and a liar may be keeping that back.
    /// So this follows each such chain, and withdraws the first link that nobody has used. Then no attempt
    /// that was sent before can pay. One that has paid is put in doubt.
    async fn fence(&mut self, wave: &Range<usize>) -> Result<(), Stop> {
        let next = |number: usize| {
            Some((number, self.record.payments[number].progress.next_attempt(number)?))
        };
        // Each link is with whether this run has withdrawn it.
        let mut links =
            BTreeMap::from_iter(wave.clone().filter_map(next).map(|(n, it)| (n, (it, false))));
        let mut blocked_since = None;
        while !links.is_empty() {
            self.trail.catch_up().await?;
            for (number, (link, is_withdrawn)) in mem::take(&mut links) {
                let open = self.trail.first_open(&self.record.payments[number].transfer);
                if self.trail.paid(number).is_some() {
                    self.sign(number, false)?;
                } else if !is_withdrawn || link.era != open.era {
                    links.insert(number, (link.at_least(open), false));
                }
            }
            // A withdrawal would also do as a permit, so it obeys the claims as an attempt does.
            let transfer = |number: usize| &self.record.payments[number].transfer;
            let attempts = Vec::from_iter(links.iter().map(|(&n, &(link, _))| (link, transfer(n))));
            match self.claims.step(&self.trail, &attempts) {
                Step::Claim(claims) => self.claim(wave, &claims).await?,
                Step::Wait(obstacle) => self.wait(obstacle, &mut blocked_since).await?,
                Step::Send => {
                    let (Trail { shards, plan, name, .. }, patience) = (&self.trail, self.patience);
                    let (shards, name) = (*shards, *name);
                    try_join_all(links.iter_mut().map(async |(&number, link)| {
                        let place = Place { name, transfer: number as u16, attempt: link.0 };
                        let fence = shards.sign(claims::fence(place, transfer(number)))?;
                        let receipt = settle(shards, &fence, patience).await?;
                        *link = beyond(&fence.request, plan, receipt);
                        Ok::<_, Stop>(())
                    }))
                    .await?;
                }
            }
        }
        Ok(())
    }

    /// Puts the wave's next attempts on record, and returns once the claims allow them to be sent.
    async fn prepare(&mut self, wave: &Range<usize>, owed: &[usize]) -> Result<(), Stop> {
        let mut blocked_since = None;
        loop {
            self.trail.catch_up().await?;
            let mut replaced = Vec::new();
            for number in wave.clone() {
                let earlier = self.sign(number, owed.binary_search(&number).is_ok())?;
                replaced.extend(earlier.map(|progress| (number, progress)));
            }
            let payments = wave.clone().zip(&self.record.payments[wave.clone()]);
            let unpaid = payments.filter(|(number, _)| self.trail.paid(*number).is_none());
            let mut attempts = Vec::from_iter(unpaid.filter_map(|(_, it)| in_doubt(it)));
            attempts.retain(|(attempt, transfer)| !self.trail.is_over(*attempt, transfer));
            let (mut step, is_paying) =
                (Ok(self.claims.step(&self.trail, &attempts)), !attempts.is_empty());
            // Another file may have used the name while this run waited for its claims.
            if matches!(step, Ok(Step::Send)) && !self.is_admitted {
                match changes::admit(&self.trail).await {
                    Ok(is_admitted) => self.is_admitted = is_admitted,
                    Err(stop) => step = Err(stop),
                }
            }
            if matches!(step, Ok(Step::Send)) && is_paying {
                step = self.roll.call(&self.trail, self.patience).await.and(step);
            }
            match &step {
                Ok(Step::Send) => {
                    let unpaid = wave.clone().filter(|&it| self.trail.paid(it).is_none());
                    let sent =
                        unpaid.map(|it| &self.record.payments[it]).filter(|it| !it.is_paid());
                    self.sent.extend(sent.filter_map(|it| Some(it.progress.request()?.key)));
                    self.record.save(wave)?;
                    // The claims show that the shard is deciding, so no answer here is an old one.
                    if is_paying && mem::take(&mut self.awaits_notes) {
                        self.record.adopt(declines::read(&self.trail).await?.iter())?;
                    }
                    return Ok(());
                }
                // If the claims go unanswered the attempts stay in doubt, as any other run of this
                // plan may be sending the same.
                Ok(Step::Claim(claims)) => self.claim(wave, claims).await?,
                Ok(Step::Wait(_)) | Err(_) => {}
            }
            // They have not been sent, and must not keep the plan that has the name from this machine.
            for (number, progress) in replaced {
                self.record.payments[number].progress = progress;
            }
            self.record.save(wave)?;
            if let Step::Wait(obstacle) = step? {
                self.wait(obstacle, &mut blocked_since).await?;
            }
        }
    }

    /// Puts in doubt the attempt that the trail shows to have paid, since sending it fetches its
    /// receipt. If there is none and the payment is owed, it does so with the next attempt.
    /// Returns what that has replaced.
    fn sign(&mut self, number: usize, is_owed: bool) -> Result<Option<Progress>, Error> {
        let (Payment { transfer, progress }, trail) =
            (&mut self.record.payments[number], &self.trail);
        let has_outlived = |attempt| trail.has_outlived(attempt, transfer);
        let own = |attempt| {
            Place { name: trail.name, transfer: number as u16, attempt }.request(transfer)
        };
        let request = match (trail.paid(number), progress.next_attempt(number)) {
            _ if progress.outcome() == Some(Outcome::Committed) => return Ok(None),
            (Some(paid), _) => paid.request(),
            (None, Some(next)) if is_owed => own(next.at_least(trail.first_open(transfer))),
            // Home would not even abort an attempt that a wrong clock dated, until its date came.
            (None, None) if progress.id().map(Attempt::of).is_some_and(has_outlived) => {
                own(trail.first_open(transfer))
            }
            (None, _) => return Ok(None),
        };
        Ok(Some(mem::replace(
            progress,
            Progress::InDoubt(Box::new(self.shards.sign(request)?.into())),
        )))
    }

    /// Has claims decided, unless the era of the wave's attempts ends first.
    async fn claim(&mut self, wave: &Range<usize>, claims: &[Request]) -> Result<(), Stop> {
        self.record.save(wave)?;
        self.roll.is_current = false;
        let (shards, patience) = (self.shards, self.patience);
        let deciding = try_join_all(
            claims
                .iter()
                .map(async |claim| settle(shards, &shards.sign(claim.clone())?, patience).await),
        );
        let attempts = attempts_in_doubt(&self.record.payments[wave.clone()]);
        let receipts = tokio::select! {
            biased;
            receipts = deciding => receipts?,
            () = await_new_era(&mut self.trail, &attempts) => return Ok(()),
        };
        for (claim, receipt) in claims.iter().zip(&receipts) {
            self.claims.note(claim, receipt.as_ref().map(|receipt| &receipt.request));
        }
        Ok(())
    }

    async fn wait(&mut self, obstacle: Obstacle, since: &mut Option<Instant>) -> Result<(), Stop> {
        let since = since.get_or_insert_with(|| {
            self.shards.warn(format!("waiting, because {obstacle}"));
            Instant::now()
        });
        let lasts_ms = match obstacle {
            // A run that has ended may have claimed this minute and the next.
            Obstacle::OtherPlan => {
                2 * MINUTE_MS + u64::from(self.shards.network().rules().vote_deadline_ms)
            }
            Obstacle::Hold(_) | Obstacle::OldBlock(_) => 0,
        };
        if since.elapsed() >= self.patience + Duration::from_millis(lasts_ms) {
            return Err(Stop::Obstacle(obstacle));
        }
        sleep(OBSTACLE_PAUSE).await;
        // An idle shard makes no block unasked, and a liar would go on showing an old one.
        self.trail.find_present().await;
        Ok(())
    }

    /// Sends every request that is in doubt, and notes each outcome as it comes.
    async fn send_wave(
        &mut self,
        wave: &Range<usize>,
        patience: Duration,
        bar: &ProgressBar,
    ) -> Result<(), Stop> {
        let (shards, plan) = (self.shards, self.trail.plan);
        let payments = &mut self.record.payments[wave.clone()];
        let attempts = attempts_in_doubt(payments);
        let settling = async {
            let mut sending =
                FuturesUnordered::from_iter(payments.iter_mut().map(async |payment| {
                    if let Progress::InDoubt(filed) = &payment.progress {
                        let signed = &filed.signed();
                        payment.progress =
                            progress_of(signed, plan, settle(shards, signed, patience).await?)?;
                        bar.inc(1);
                    }
                    Ok(())
                }));
            let mut stop = None;
            while let Some(sent) = sending.next().await {
                stop = stop.or(sent.err());
            }
            stop.map_or(Ok(()), Err)
        };
        let settled = tokio::select! {
            biased;
            settled = settling => settled,
            () = await_new_era(&mut self.trail, &attempts) => Ok(()),
        };
        self.record.save(wave)?;
        settled
    }
}

fn in_doubt(payment: &Payment) -> Option<(Attempt, &Transfer)> {
    let Progress::InDoubt(signed) = &payment.progress else { return None };
    Some((Attempt::of(signed.request.key.id), &payment.transfer))
}

fn attempts_in_doubt(payments: &[Payment]) -> Vec<(Attempt, Transfer)> {
    payments.iter().filter_map(in_doubt).map(|(attempt, it)| (attempt, it.clone())).collect()
}

/// Resolves once the era of one of these attempts has ended. If the date stepped back, home will not
/// answer such an attempt until its date comes again, so it must be replaced.
async fn await_new_era<S: Shards>(trail: &mut Trail<'_, S>, attempts: &[(Attempt, Transfer)]) {
    // One that the trail had outlived already is sent only to fetch its receipt.
    let is_over =
        |trail: &Trail<S>, (attempt, transfer): &(_, _)| trail.has_outlived(*attempt, transfer);
    let current = Vec::from_iter(attempts.iter().filter(|it| !is_over(trail, it)));
    loop {
        sleep(ERA_PATIENCE).await;
        if trail.catch_up().await.is_ok() && current.iter().any(|it| is_over(trail, it)) {
            return;
        }
    }
}

/// Whether an attempt ended its minute by expiring, and that minute was over at this date.
fn had_expired(receipt: &Receipt, date_ms: u64) -> bool {
    matches!(receipt.claimed_outcome(), Some(Outcome::Aborted { reason: Reason::Expired, .. }))
        && !receipt.request.is_withdrawal()
        && receipt.request.has_expired(date_ms)
}

/// Where a chain goes on from a fence, given the receipt of its id, and whether it ends there.
fn beyond(fence: &Request, plan: &Plan, receipt: Option<Receipt>) -> (Attempt, bool) {
    let link = Attempt::of(fence.key.id);
    let Some(receipt) = receipt else { return (link.after(Reason::Expired), false) };
    let is_late = |proof: &ShardProof| proof.finality.header().time_ms / MINUTE_MS > link.minute;
    match receipt.claimed_outcome() {
        // Other runs may have gone on to the next minute without this link.
        _ if receipt.request == *fence && receipt.proofs.iter().any(is_late) => {
            (link.after(Reason::Expired), false)
        }
        _ if receipt.request == *fence => (link, true),
        Some(Outcome::Aborted { reason, .. }) => {
            (link.after_abort(&receipt.request, reason), false)
        }
        _ if is_anothers(&receipt, plan) => (link.after_another(), false),
        // The trail will show it.
        _ => (link, false),
    }
}

/// Another version of the file, or a fence, may have used the id.
fn progress_of(
    sent: &SignedRequest,
    plan: &Plan,
    receipt: Option<Receipt>,
) -> Result<Progress, Stop> {
    let link = Attempt::of(sent.request.key.id);
    let Some(receipt) = receipt else { return Ok(Progress::Unsent(link.after(Reason::Expired))) };
    match receipt.claimed_outcome() {
        _ if receipt.request == sent.request => Ok(Progress::Decided(receipt.into())),
        Some(Outcome::Aborted { reason, .. }) => {
            Ok(Progress::Unsent(link.after_abort(&receipt.request, reason)))
        }
        _ if is_anothers(&receipt, plan) => Ok(Progress::Unsent(link.after_another())),
        // The trail will show it.
        _ if receipt.request.transfer().is_some_and(|it| !plan.numbers_of(it).is_empty()) => {
            Ok(Progress::Unsent(link))
        }
        _ => Err(Stop::Refusal(Refusal::lacks(plan, receipt.request))),
    }
}

/// Whether a commit is of another employer's payroll with the same name.
fn is_anothers(commit: &Receipt, plan: &Plan) -> bool {
    commit.request.transfer().is_some_and(|it| plan.is_anothers(it))
}
