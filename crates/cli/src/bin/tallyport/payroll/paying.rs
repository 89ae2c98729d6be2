//! Taking a payroll's name over, and paying what it has not paid.
//!
//! A run *opens* the name with a cancellation that takes its key [`OPENING`] from the
//! holder that it has listed. Every attempt at a line names an opening, and home starts it only while that
//! holds the key. So once a run has opened, a new list has all that earlier runs can ever pay. That keeps two
//! files from each paying their own version of a line, and a delayed request from paying a declined one.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::OptionFuture, stream};
use indicatif::ProgressBar;
use tallyport_protocol::{
    Amount, Leg, Once, OnceRecord, OnceState, Outcome, Reason, Receipt, RequestId, Transfer, Void,
};
use tokio::time::{Instant, timeout, timeout_at};

use super::{
    equal_lines,
    home::Home,
    listing::{Listing, may_pay},
    plan::{Line, OPENING, Plan},
    stop::Stop,
};
use crate::ending::Doubt;

/// How often one run sends a transfer whose aborts are nobody's fault.
const TRIES: usize = 3;

/// How many lines are under way at once.
pub const WINDOW: usize = 256;

/// What a run knows of one of its plan's lines.
#[derive(Clone, Default)]
pub struct Payment {
    pub progress: Progress,
    /// This run's attempts.
    pub sent: Vec<RequestId>,
    tries: usize,
}

#[derive(Clone, Default)]
pub enum Progress {
    #[default]
    Unknown,
    /// No request had taken its key when this run looked, nothing else can have paid it, and this run has sent none.
    Unsent,
    /// Home has committed this request, whose receipt has yet to come.
    InFlight(RequestId),
    Ended(Holder),
}

/// A request that has held a line's key, and has been decided.
#[derive(Clone)]
pub struct Holder {
    pub id: RequestId,
    pub abort: Option<Reason>,
    pub tag: u64,
    /// It has none if it has been pruned, or was decided on an earlier network.
    pub receipt: Option<Box<Receipt>>,
}

impl Holder {
    fn of_receipt(receipt: Receipt) -> Option<Self> {
        let abort = match receipt.claimed_outcome()? {
            Outcome::Committed => None,
            Outcome::Aborted { reason, .. } => Some(reason),
            Outcome::Void(_) => return None,
        };
        let (id, tag) = (receipt.request.key.id, receipt.request.once.as_ref()?.tag);
        Some(Self { id, abort, tag, receipt: Some(receipt.into()) })
    }

    fn of_record(record: &OnceRecord) -> Option<Self> {
        let abort = match record.state {
            OnceState::Committed => None,
            OnceState::Aborted(reason) => Some(reason),
            OnceState::Undecided | OnceState::Alias => return None,
        };
        Some(Self { id: record.holder, abort, tag: record.tag, receipt: None })
    }

    fn once(&self) -> Option<&Once> {
        self.receipt.as_ref()?.request.once.as_deref()
    }

    /// The end-to-end id that it has paid with, unless its receipt is gone.
    pub fn end_to_end(&self) -> Option<&str> {
        Some(&self.receipt.as_ref()?.request.transfer()?.end_to_end)
    }

    /// Whether its abort says something against the payment itself.
    pub fn is_decline(&self) -> bool {
        self.abort.is_some_and(|reason| !reason.is_transient())
    }
}

/// Makes a run, and begins it again from nothing after each resume, which may have undone all that it had learnt.
pub async fn across_resumes(
    home: &impl Home,
    payments: &mut [Payment],
    mut run: impl AsyncFnMut(&mut [Payment]) -> Result<(), Stop>,
) -> Result<(), Stop> {
    loop {
        if let Some(ended) = home.unless_resumed(Box::pin(run(payments))).await {
            return ended;
        }
        for payment in &mut *payments {
            (payment.progress, payment.tries) = (Progress::Unknown, 0);
        }
    }
}

/// One run of a payroll. Any of its futures may be dropped at any time, which is the same as a kill.
pub struct Payer<'a, H> {
    pub home: &'a H,
    pub plan: &'a Plan,
    /// How long it waits for each answer.
    pub patience: Duration,
}

/// What the lines of one run have in common.
struct Round<'a> {
    under: Option<RequestId>,
    /// By their tags, or `None` if the run is to try them again.
    declines: Option<&'a HashMap<u64, Holder>>,
}

impl<H: Home> Payer<'_, H> {
    /// Lists the name, and notes the lines that this alone shows paid.
    pub async fn list(&self, payments: &mut [Payment]) -> Result<Listing, Stop> {
        let listed = timeout(self.patience, self.home.list(self.plan.once().name)).await??;
        let mut listing = Listing::new(listed);
        let grouped = HashSet::<_>::from_iter(self.plan.groups.iter().flatten());
        for (number, (line, payment)) in self.plan.lines.iter().zip(payments).enumerate() {
            let is_own = !grouped.contains(&number) && listing.has_paid(line.key);
            let id = is_own.then(|| listing.records[&line.key].holder);
            payment.progress = match (&payment.progress, id) {
                (Progress::Ended(Holder { abort: None, .. }), _) => continue,
                (_, Some(id)) => Progress::InFlight(id),
                _ => Progress::Unknown,
            };
        }
        listing.was_exact = self.was_exact(&listing).await?;
        Ok(listing)
    }

    /// Whether a figure that has no key is just what was unpaid when this file took the name from another. Each opening
    /// names the one before it, and each payment names its opening.
    async fn was_exact(&self, listing: &Listing) -> Result<bool, Stop> {
        let plan = self.plan;
        let is_in_doubt = listing.is_of(plan)
            && listing.unnoted_figure(plan).is_some()
            && plan.unpaid > Some(plan.sum(|key| !listing.has_paid(key)));
        let (mut next, mut own) =
            (listing.opening.as_ref().filter(|_| is_in_doubt).map(|it| it.holder), HashSet::new());
        loop {
            let Some(id) = next else { return Ok(false) };
            let Some(opening) = self.fetch(id).await? else { return Ok(false) };
            if opening.tag != plan.tag {
                break;
            }
            own.insert(id);
            next = opening.once().and_then(|it| it.after);
        }
        let paid = listing.records.iter().filter(|it| listing.has_paid(*it.0));
        let openings = stream::iter(paid).map(async |(&key, record)| {
            let holder = self.fetch(record.holder).await?;
            Ok::<_, Stop>((key, holder.and_then(|it| it.once()?.under)))
        });
        let openings: HashMap<_, _> = openings.buffer_unordered(WINDOW).try_collect().await?;
        let was_unpaid =
            |key| openings.get(&key).is_none_or(|it| it.is_some_and(|it| own.contains(&it)));
        Ok(openings.values().all(Option::is_some) && plan.unpaid == Some(plan.sum(was_unpaid)))
    }

    /// Gives each line its key, and notes which are unsent. Only a listing that has admitted the plan can show that.
    async fn assign(
        &self,
        listing: &Listing,
        payments: &mut [Payment],
    ) -> Result<Vec<Option<u64>>, Stop> {
        let grouped = Vec::from_iter(self.plan.groups.iter().flatten().copied());
        let known = HashMap::<_, _>::from_iter(grouped.iter().filter_map(|&it| {
            let Progress::Ended(holder) = &payments[it].progress else { return None };
            Some((holder.id, holder))
        }));
        let records = grouped.iter().filter_map(|&it| {
            listing.records.get_key_value(&self.plan.lines[it].key).filter(|it| may_pay(it.1))
        });
        let holders = stream::iter(records).map(async |(&key, record)| {
            let holder = match known.get(&record.holder) {
                Some(&holder) => holder.clone(),
                None => self.with_receipt(self.holder_of(record).await?).await?,
            };
            Ok::<_, Stop>((key, holder))
        });
        let mut paid: HashMap<_, _> = holders.buffer_unordered(WINDOW).try_collect().await?;
        paid.retain(|_, it| it.abort.is_none());
        let keys = equal_lines::assign(self.plan, &paid);
        for number in grouped {
            payments[number].progress = keys[number]
                .and_then(|it| paid.remove(&it))
                .map_or(Progress::Unknown, Progress::Ended);
        }
        for (payment, key) in payments.iter_mut().zip(&keys) {
            if payment.sent.is_empty() && key.is_some_and(|it| !listing.records.contains_key(&it)) {
                payment.progress = Progress::Unsent;
            }
        }
        Ok(keys)
    }

    /// Ends every line, given a listing that has [admitted](Listing::admit) the plan.
    pub async fn pay(
        &self,
        mut listing: Listing,
        payments: &mut [Payment],
        retry_declined: bool,
        bar: &ProgressBar,
    ) -> Result<(), Stop> {
        if !listing.is_finished(self.plan) {
            self.assign(&listing, payments).await?;
            listing = self.take_over(listing, payments).await?;
        }
        let declines = if retry_declined { None } else { Some(self.declines(&listing).await?) };
        loop {
            let keys = self.assign(&listing, payments).await?;
            let under = listing.opening.as_ref().map(|it| it.holder);
            let round = Round { under, declines: declines.as_ref() };
            bar.reset();
            let lines = self.plan.lines.iter().zip(&keys).zip(&mut *payments);
            let paying = stream::iter(lines).map(async |((line, key), payment)| {
                if let Some(key) = key
                    && !matches!(payment.progress, Progress::Ended(_))
                {
                    let record = listing.records.get(key);
                    let holder = self.end_line(line, *key, record, &round, payment).await?;
                    payment.progress = Progress::Ended(self.with_receipt(holder).await?);
                }
                bar.inc(1);
                Ok(())
            });
            match paying.buffer_unordered(WINDOW).try_collect().await {
                Err(Stop::Superseded) => listing = self.list_again(payments).await?,
                paid => return paid.and_then(|()| equal_lines::check_told(&keys)),
            }
        }
    }

    /// Opens the name, and returns a list from after that.
    async fn take_over(
        &self,
        mut listing: Listing,
        payments: &mut [Payment],
    ) -> Result<Listing, Stop> {
        let deadline = Instant::now() + self.patience;
        loop {
            let earlier = listing.opening.as_ref().map(|it| (it.holder, it.tag));
            let opening = async {
                if let Some(key) = listing.unnoted_figure(self.plan)
                    && self.take(key, self.plan.tag, None).await?.is_none()
                {
                    return Ok(None);
                }
                self.take(OPENING, self.plan.tag, earlier.map(|it| it.0)).await
            };
            if let Some(own) = timeout_at(deadline, opening).await?? {
                let listed = self.list_again(payments).await;
                // A line has started meanwhile that this file lacks, so the other file keeps the name.
                if let (Err(Stop::Refusal(_)), Some((_, tag))) = (&listed, earlier) {
                    _ = timeout(self.patience, self.take(OPENING, tag, Some(own))).await;
                }
                return listed;
            }
            listing = self.list(payments).await?;
            listing.admit(self.plan)?;
        }
    }

    /// Takes a key with a cancellation, and returns its id unless another has come first.
    async fn take(
        &self,
        line: u64,
        tag: u64,
        after: Option<RequestId>,
    ) -> Result<Option<RequestId>, Stop> {
        // A cancellation needs a body, which nothing looks at.
        let leg = Leg { account: self.plan.occasion.employer, amount: Amount(1) };
        let once = Once { line, tag, after, ..self.plan.once() };
        let opening =
            self.home.new_request(Transfer::redemption(leg))?.with_once(once).cancellation();
        let id = opening.key.id;
        match self.home.settle(opening.into()).await?.and_then(|it| it.claimed_outcome()) {
            None | Some(Outcome::Void(Void::Held { .. })) => Ok(None),
            Some(Outcome::Void(void)) => Err(Stop::of_void(void)),
            Some(_) => Ok(Some(id)),
        }
    }

    /// A run that has opened goes on under any later opening of the same plan, so two can run at once.
    async fn list_again(&self, payments: &mut [Payment]) -> Result<Listing, Stop> {
        let listing = self.list(payments).await?;
        if !listing.is_of(self.plan) {
            return Err(Stop::Superseded);
        }
        listing.admit(self.plan).map(|()| listing)
    }

    /// The name's declines of what it has not paid. A later try that came to nothing has not lifted one,
    /// and nor has the payment of an equal line. So this follows those keys back through their earlier holders.
    async fn declines(&self, listing: &Listing) -> Result<HashMap<u64, Holder>, Stop> {
        let unpaid = listing.records.iter().filter(|it| !listing.has_paid(*it.0)).map(|it| it.1);
        let (paid, owed): (Vec<_>, Vec<_>) =
            self.plan.lines.iter().partition(|it| listing.has_paid(it.key));
        let owed = HashSet::<_>::from_iter(owed.iter().map(|it| it.due));
        let equal = paid.iter().filter(|it| owed.contains(&it.due));
        let equal = equal.map(|it| &listing.records[&it.key]);
        let chains = stream::iter(unpaid.chain(equal)).map(async |record| {
            let latest = self.with_receipt(self.holder_of(record).await?).await?;
            let (mut next, mut declines) = (Some(latest), Vec::new());
            while let Some(holder) = next.take() {
                if let Some(earlier) = holder.once().and_then(|it| it.after) {
                    next = self.fetch(earlier).await?;
                }
                declines.extend(holder.is_decline().then_some((holder.tag, holder)));
            }
            Ok::<_, Stop>(declines)
        });
        // The latest decline of a payment is the one that is reported.
        Ok(chains.buffered(WINDOW).try_concat().await?.into_iter().rev().collect())
    }

    /// Makes attempts until the line is paid, or until an abort stands.
    async fn end_line(
        &self,
        line: &Line,
        key: u64,
        record: Option<&OnceRecord>,
        round: &Round<'_>,
        payment: &mut Payment,
    ) -> Result<Holder, Stop> {
        let holder = OptionFuture::from(record.map(|it| self.holder_of(it)));
        let mut holder = holder.await.transpose()?;
        let mut deadline = Instant::now() + self.patience;
        loop {
            let may_retry = round.declines.is_none() && payment.tries == 0;
            let stands = |it: &mut Holder| match it.is_decline() {
                true => it.tag == line.tag && !may_retry,
                false => it.abort.is_none() || payment.tries >= TRIES,
            };
            let declined = || round.declines?.get(&line.tag).cloned();
            if let Some(last) = holder.take_if(stands).or_else(declined) {
                return Ok(last);
            }
            let (after, under) = (holder.as_ref().map(|it| it.id), round.under);
            let once = Once { line: key, tag: line.tag, after, under, ..self.plan.once() };
            let mut request = self.home.new_request(line.transfer.clone())?.with_once(once);
            equal_lines::stamp(&mut request.key.id, key, &line.transfer.end_to_end);
            let attempt = self.home.sign(request)?;
            payment.sent.push(attempt.request.key.id);
            payment.progress = Progress::Unknown;
            let Some(receipt) = timeout_at(deadline, self.home.settle(attempt)).await?? else {
                continue;
            };
            // What home has no room for is cancelled, which is no try. Those attempts share one patience.
            let is_try = !receipt.request.is_cancellation();
            holder = match receipt.claimed_outcome() {
                Some(Outcome::Void(Void::Held { holder })) => {
                    let holder = self.fetch(holder).await?.ok_or(Stop::Doubt(Doubt::TooOld))?;
                    // Its run has given equal lines other keys, so this one must list again.
                    let its = (holder.tag, holder.end_to_end());
                    if holder.abort.is_none() && its != (line.tag, Some(&line.transfer.end_to_end))
                    {
                        return Err(Stop::Superseded);
                    }
                    Some(holder)
                }
                Some(Outcome::Void(void)) => return Err(Stop::of_void(void)),
                _ => {
                    payment.tries += usize::from(is_try);
                    Holder::of_receipt(receipt)
                }
            };
            if is_try {
                deadline = Instant::now() + self.patience;
            }
        }
    }

    /// Waits for it only if it was undecided.
    async fn holder_of(&self, record: &OnceRecord) -> Result<Holder, Stop> {
        match Holder::of_record(record) {
            Some(holder) => Ok(holder),
            None => self.fetch(record.holder).await?.ok_or(Stop::Doubt(Doubt::TooOld)),
        }
    }

    /// A commit at home may still be in flight, so a line is reported by its receipt.
    async fn with_receipt(&self, holder: Holder) -> Result<Holder, Stop> {
        if holder.receipt.is_some() {
            return Ok(holder);
        }
        Ok(self.fetch(holder.id).await?.unwrap_or(holder))
    }

    async fn fetch(&self, id: RequestId) -> Result<Option<Holder>, Stop> {
        Ok(timeout(self.patience, self.home.receipt(id)).await??.and_then(Holder::of_receipt))
    }
}
