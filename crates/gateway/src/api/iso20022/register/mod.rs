//! Which request each `TxId`, `RtrId` and `UETR` of the last five days stands for, in format 2.
//!
//! Format 3 has once-keys. The switch to it closes the register, which is then read for five days beyond its furthest date. A release that
//! needs format 3 can delete this folder, with the calls of its three functions.
//!
//! The ledger decides an id once, but an id has a time, and those names have none. So before a transaction is
//! sent or rejected, its names are **filed** under its id, in a log of [pages] that the ledger keeps.
//!
//! - **One order.** A page counts only if a block of its own minute decided it. So a block's date closes all
//!   earlier minutes, and a few lookups find all that they will ever have.
//! - **One filing.** A gateway writes the page after the last that it has read. If another was first, home answers
//!   with that one's page. A nearer gateway would always be first, so the loser tries ever more places at once.
//!   At most one of those copies [counts](Minute::admit).
//! - **Nothing to lose.** What a gateway has, in memory and [on disk](minutes), is a copy. It follows the log from
//!   its first message of ISO 20022 on, and reads all again if the shard's date steps back or the shard resumes.
//! - **Wrong dates.** Pages may be dated ahead of the present, and of the switch. So the five days before each
//!   [peak](EarlierDates) of the date are read too. A leap of the date after the switch counts for nothing.

mod judging;
mod minutes;
mod pages;
mod traffic;
mod unfiled;

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    iter, mem,
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use tallyport_client::{Client, Decided, EarlierDates, Error, Statement};
use tallyport_protocol::{CooperativeId, Digest, Era, Jump, RequestId, RequestKey, ShardId};
use tokio::{
    sync::{mpsc, oneshot},
    time::{sleep, timeout},
};

pub(super) use self::judging::{answer, judge, of_name};
pub use self::traffic::count_iso_keys;
use self::{
    minutes::{Minute, Minutes, Sheet},
    pages::{Filing, MAX_LINES, MINUTE_MS, Name, Page, Place},
    unfiled::Unfiled,
};
use super::names;
use crate::{
    api::batch::TRANSFERS,
    dispatcher::{Dispatcher, Refusal},
};

/// A replica of 0.2.0 notes no step back, and a rejection leaves no entry to show one. So this much is read ahead after any.
const DAY_MINUTES: u64 = 24 * 60;

/// A name's period, and the time that an outcome may take after its filing.
const KEPT_MINUTES: u64 = names::PERIOD_MS / MINUTE_MS + 10;

/// Each takes roughly 100 bytes.
const MAX_NAMES: usize = 1 << 24;

/// How many minutes are looked up at once.
const LOOKUPS: usize = 128;

/// How many pages are, of all those minutes together. A minute gets its share once it has shown as many.
const PAGE_LOOKUPS: u32 = 2_048;

/// The most that one minute gets. It must be far more than a nearer gateway writes in a round trip, or no reading ends.
const MOST_OF_A_MINUTE: u32 = 256;

/// In how many places a page is tried, each time that other gateways were first. These too must outrun a nearer gateway.
const PLACES_AT_ONCE: [u32; 10] = [1, 2, 4, 8, 16, 32, 64, 128, 256, 256];

/// The pause after the shard has failed to answer.
const PAUSE: Duration = Duration::from_millis(200);

pub struct Register {
    ledger: Ledger,
    folder: Arc<Path>,
    questions: OnceLock<mpsc::Sender<Question>>,
    unfiled: Unfiled,
    early_ids: EarlyIds,
    closed: Closed,
}

/// How far format 2 has gone, once the clerk has seen its end.
type Closed = Arc<Mutex<Option<Closing>>>;

struct Closing {
    dates: EarlierDates,
    /// The date of the latest block that the clerk has gone by.
    seen_ms: u64,
    /// How far leaps had put the register's end off by then.
    leapt_ms: u64,
}

/// What the register has of some names.
struct Found {
    filings: Vec<Option<Filing>>,
    /// Whether it will never have more.
    is_closed: bool,
}

impl Found {
    fn all(&self) -> Option<Vec<Filing>> {
        self.filings.iter().copied().collect()
    }

    fn first(&self) -> Option<RequestId> {
        self.filings.iter().flatten().next().map(|it| it.id)
    }
}

/// The ids that have been filed, for as long as the register is younger than its period.
type EarlyIds = Arc<Mutex<Option<BTreeSet<RequestId>>>>;

struct Question {
    names: Vec<Name>,
    /// What to file them under, if none is filed.
    id: Option<RequestId>,
    reply: oneshot::Sender<Result<Found, Refusal>>,
}

impl Register {
    pub fn new(dispatcher: &Dispatcher, folder: &Path) -> Self {
        let Dispatcher { cooperative, ref client, .. } = *dispatcher;
        let (questions, unfiled, early_ids, closed) = Default::default();
        let ledger = Ledger { client: client.clone(), cooperative };
        let register =
            Self { ledger, folder: folder.into(), questions, unfiled, early_ids, closed };
        if folder.exists() {
            register.clerk();
        }
        register
    }

    /// Whether it has nothing to say of a transaction with this time.
    fn is_over_at(&self, time_ms: u64) -> bool {
        let is_over = |it: &Closing| {
            let oldest_ms = time_ms.min(it.seen_ms).saturating_sub(it.leapt_ms);
            it.dates.furthest_ms() < oldest_ms.saturating_sub((KEPT_MINUTES + 1) * MINUTE_MS)
        };
        self.ledger.client.network().first().has_format_3()
            || self.closed.lock().as_ref().is_some_and(is_over)
    }

    /// A date without the leaps since the switch, as of the register's latest answer.
    fn without_leaps(&self, date_ms: u64) -> u64 {
        date_ms.saturating_sub(self.closed.lock().as_ref().map_or(0, |it| it.leapt_ms))
    }

    /// Whether the gateway has seen the switch. Only [`Found::is_closed`] says that every page has been read.
    fn is_closed(&self) -> bool {
        self.ledger.has_switched()
    }

    async fn find(&self, names: &[names::Name]) -> Result<Found, Refusal> {
        self.ask(names, None).await
    }

    /// The filing of each of a transaction's one or two names. New ones get `id`, or else borrow the other's, unless it closes first.
    async fn file(&self, names: &[names::Name], id: RequestId) -> Result<Found, Refusal> {
        self.ask(names, Some(id)).await
    }

    /// Whether some of the last five days are from before the register, as of its latest answer.
    fn is_young(&self) -> bool {
        self.early_ids.lock().is_some()
    }

    /// Whether a young register lacks a debit's id, and format 2 has made that debit, or can have held it at the switch.
    fn may_be_unfiled(&self, debit: &tallyport_protocol::Entry) -> bool {
        let id = debit.key.id;
        let is_earlier = |Closing { dates: it, .. }: &Closing| {
            debit.number <= it.entries || id.time_ms().saturating_sub(MINUTE_MS) <= it.furthest_ms()
        };
        self.closed.lock().as_ref().is_none_or(is_earlier)
            && !self.early_ids.lock().as_ref().is_some_and(|ids| ids.contains(&id))
    }

    /// The way to the clerk, which starts if it has not.
    fn clerk(&self) -> &mpsc::Sender<Question> {
        self.questions.get_or_init(|| {
            let (sender, questions) = mpsc::channel(TRANSFERS);
            let (ledger, early_ids) = (self.ledger.clone(), self.early_ids.clone());
            let (folder, copy) = (self.folder.clone(), Transcript::default());
            let (closed, dates) = (self.closed.clone(), None);
            tokio::spawn(Clerk { ledger, folder, early_ids, closed, dates, copy }.run(questions));
            sender
        })
    }

    async fn ask(&self, names: &[names::Name], id: Option<RequestId>) -> Result<Found, Refusal> {
        let (reply, answer) = oneshot::channel();
        _ = self
            .clerk()
            .send(Question { names: names.iter().map(Name::of).collect(), id, reply })
            .await;
        answer.await.map_err(|_| Error::Unavailable(self.ledger.shard()))?
    }
}

/// The one task that reads and writes. A long first reading outlasts its callers.
struct Clerk {
    ledger: Ledger,
    folder: Arc<Path>,
    early_ids: EarlyIds,
    closed: Closed,
    /// The latest reading of the dates, with all that it depends on.
    dates: Option<(Epoch, EarlierDates)>,
    copy: Transcript,
}

/// The shard's last resume, and its era for as long as it is in format 2.
type Epoch = (Option<Digest>, Option<Era>);

/// What has been read.
#[derive(Default)]
struct Transcript {
    /// The shard's era and last resume at the time.
    under: Option<(Era, Option<Digest>)>,
    /// Every page before this one has been read.
    next: Place,
    /// Those of its minute.
    minute: Minute,
    first_minute: Option<u64>,
    /// The last minute of the period whose pages may have been pruned.
    lost_minute: Option<u64>,
    /// Each with the height of its page.
    names: BTreeMap<Name, (Filing, u64)>,
    by_minute: BTreeMap<u64, Vec<Name>>,
}

impl Clerk {
    /// Every round takes all the questions that have come, so none waits behind pages that it does not need.
    async fn run(mut self, mut questions: mpsc::Receiver<Question>) {
        let mut open = Vec::new();
        let mut idle = Duration::ZERO;
        loop {
            match timeout(idle, questions.recv_many(&mut open, TRANSFERS)).await {
                Ok(0) => return,
                Ok(_) => {}
                // Other gateways go on writing, and the next caller must not wait for all of that.
                Err(_) => _ = self.catch_up().await,
            }
            idle = Duration::from_millis(MINUTE_MS);
            while !open.is_empty() {
                if let Err(error) = self.attend(&mut open).await {
                    tracing::debug!(%error, "the register of ISO 20022 is held up");
                    sleep(PAUSE).await;
                }
                open.extend(iter::from_fn(|| questions.try_recv().ok()).take(TRANSFERS));
                open.retain(|it| !it.reply.is_closed());
            }
        }
    }

    /// Answers what the ledger's pages answer, and tries to write a page for the oldest of the rest.
    async fn attend(&mut self, open: &mut Vec<Question>) -> Result<(), Error> {
        let is_closed = self.catch_up().await?;
        let Transcript { names, next, first_minute, lost_minute, .. } = &self.copy;
        let filed = |name: &Name| names.get(name).map(|&(filing, _)| filing);
        if lost_minute.is_some() {
            let is_unknown = |it: &mut Question| it.names.iter().any(|it| filed(it).is_none());
            for Question { reply, .. } in open.extract_if(.., is_unknown) {
                _ = reply.send(Err(Refusal::RegisterPruned));
            }
        }
        let is_answered = |it: &mut Question| {
            is_closed || it.id.is_none() || it.names.iter().all(|it| filed(it).is_some())
        };
        for Question { names, reply, .. } in open.extract_if(.., is_answered) {
            _ = reply.send(Ok(Found { filings: names.iter().map(filed).collect(), is_closed }));
        }
        if names.len() >= MAX_NAMES {
            open.drain(..).for_each(|it| _ = it.reply.send(Err(Refusal::Overloaded)));
        }
        let mut lines = BTreeMap::new();
        for Question { names, id, .. } in open.iter().filter(|it| !it.reply.is_closed()) {
            if lines.len() + names.len() > MAX_LINES {
                break;
            }
            let known = names.iter().find_map(|it| filed(it).or(lines.get(it).copied()));
            let id = known.map(|it| it.id).or(*id).expect("any other is answered");
            for &name in names.iter().filter(|it| filed(it).is_none()) {
                lines.entry(name).or_insert(Filing { id, is_borrowed: known.is_some() });
            }
        }
        if !lines.is_empty() {
            let first_minute = first_minute.unwrap_or(next.minute);
            let page = Page { first_minute, lines: Vec::from_iter(lines) };
            // Format 3 decides no page.
            let ledger = self.ledger.clone();
            let switch = async {
                while !ledger.has_switched() {
                    sleep(PAUSE).await;
                }
            };
            tokio::select! {
                written = self.write(&page) => written?,
                () = switch => {}
            }
        }
        Ok(())
    }

    /// Tries the next places until one of the page's names is filed, or their minute is over.
    async fn write(&mut self, page: &Page) -> Result<(), Error> {
        for count in PLACES_AT_ONCE {
            let (Place { minute, number: first }, mut is_over) = (self.copy.next, false);
            tracing::debug!(minute, first, count, "trying places in the register of ISO 20022");
            let places = (first..first + count).map(|number| Place { minute, number });
            for sheet in join_all(places.map(|it| self.ledger.write(it, page))).await {
                let sheet = sheet?;
                is_over |= sheet.page.lines.is_empty();
                self.take_in(minute, [sheet]);
                self.copy.next.number += 1;
            }
            if is_over || page.lines.iter().any(|(name, _)| self.copy.names.contains_key(name)) {
                break;
            }
        }
        Ok(())
    }

    /// Reads every page of the period, as of a block no older than any that the gateway has seen. Returns whether that block is of format 3.
    async fn catch_up(&mut self) -> Result<bool, Error> {
        let Ledger { client, cooperative } = &self.ledger;
        let resume = client.network().last_resume_of(*cooperative);
        let block = client.statement(*cooperative, u64::MAX).await?;
        let (seen_ms, under) = (block.time_ms, Some((block.era, resume)));
        let dates = self.dates(&block, resume).await?;
        let leapt_ms = self.leapt_ms(&block, &dates).await?;
        let present = seen_ms.saturating_sub(leapt_ms) / MINUTE_MS;
        let oldest = present.saturating_sub(KEPT_MINUTES);
        *self.closed.lock() =
            block.switch.map(|_| Closing { dates: dates.clone(), seen_ms, leapt_ms });
        let last = block.switch.map_or(u64::MAX, |_| dates.furthest_ms() / MINUTE_MS);
        if last < oldest {
            (self.copy, *self.early_ids.lock()) = Default::default();
            return Ok(true);
        }
        let EarlierDates { mut peaks_ms, last_ms, .. } = dates;
        let may_follow_a_peak = peaks_ms.iter().any(|it| it / MINUTE_MS >= oldest);
        let Ledger { client, cooperative } = &self.ledger;
        let kept = Minutes::new(self.folder.clone(), &(client.network().id(), cooperative, under));
        let retained =
            seen_ms.saturating_sub(client.network().shortest_retention_ms(0)) / MINUTE_MS;
        if self.copy.under != under {
            self.copy = Transcript::default();
            *self.early_ids.lock() = Some(BTreeSet::new());
            // The date has stepped back, so some pages may be dated ahead.
            if block.era != Era::default() || !peaks_ms.is_empty() {
                peaks_ms.push((present + DAY_MINUTES) * MINUTE_MS);
            }
            peaks_ms.push(last_ms);
            peaks_ms.sort_unstable();
            let mut read_until = present;
            for peak in peaks_ms.into_iter().map(|it| it / MINUTE_MS) {
                let first = (read_until + 1).max(peak.saturating_sub(KEPT_MINUTES));
                self.read(Place::first_of(first), peak, retained, None).await?;
                read_until = read_until.max(peak);
            }
            (self.copy.under, self.copy.next) = (under, Place::default());
        }
        self.copy.lost_minute.take_if(|it| *it < oldest);
        while let Some(minute) = self.copy.by_minute.first_entry().filter(|it| *it.key() < oldest) {
            minute.remove().iter().for_each(|name| _ = self.copy.names.remove(name));
        }
        // No page comes after the switch, so a closed register is read to its end once.
        let from = self.copy.next.max(Place::first_of(oldest));
        self.read(from, present.min(last.saturating_add(1)), retained, Some(kept)).await?;
        if last < present {
            self.copy.next = Place::first_of(last + 2);
        }
        // The gateway may have learnt of a resume only by asking.
        if self.ledger.client.network().last_resume_of(self.ledger.cooperative) != resume {
            return Err(Error::Unavailable(self.ledger.shard()));
        }
        // A first page with an old date may have been written under slow clocks, after the peak.
        if self.copy.first_minute.is_some_and(|first| first < oldest) && !may_follow_a_peak {
            *self.early_ids.lock() = None;
        }
        Ok(block.switch.is_some())
    }

    /// How far leaps have put the register's end off, as of a block. Shards are asked only if the date may have jumped.
    async fn leapt_ms(&self, block: &Statement, dates: &EarlierDates) -> Result<u64, Error> {
        let is_current = |it: &&Closing| {
            block.time_ms.checked_sub(it.seen_ms).is_some_and(|step_ms| step_ms <= Jump::LEAP_MS)
        };
        let known_ms = self.closed.lock().as_ref().filter(is_current).map(|it| it.leapt_ms);
        if let Some(leapt_ms) = known_ms.or(block.switch.is_none().then_some(0)) {
            return Ok(leapt_ms);
        }
        let Ledger { client, cooperative } = &self.ledger;
        let (network, mut leapt_ms) = (client.network(), 0);
        // Its time on each home began no later than these dates. The older homes matter only within five days of that.
        let began =
            iter::once(dates.furthest_ms()).chain(block.departures.iter().map(|it| it.last_ms));
        let stays = Vec::from_iter(network.stays(*cooperative).iter().zip(began));
        for (stay, began_ms) in stays.into_iter().rev() {
            let height = match client.latest(stay.shard) {
                Some(seen) if stay.shard == self.ledger.shard() => seen.header.height,
                _ => client.pulse(stay.shard).await?.height,
            };
            let end_ms = began_ms.saturating_add((KEPT_MINUTES + 1) * MINUTE_MS);
            leapt_ms += client.leapt_ms(stay.shard, height, end_ms).await?;
            if end_ms.saturating_add(leapt_ms) < block.time_ms {
                break;
            }
        }
        Ok(leapt_ms)
    }

    /// The dates of format 2 as of a block, as far as they still matter.
    async fn dates(
        &mut self,
        block: &Statement,
        resume: Option<Digest>,
    ) -> Result<EarlierDates, Error> {
        let epoch = (resume, block.switch.is_none().then_some(block.era));
        if let Some((_, dates)) = self.dates.as_ref().filter(|it| it.0 == epoch) {
            return Ok(dates.clone());
        }
        // No date of its first shard was beyond its departure, so that shard is not needed for ever.
        if let Some(left) = block.departures.first() {
            let bound = EarlierDates { last_ms: left.last_ms, ..EarlierDates::default() };
            let date_ms = block.time_ms.saturating_sub(self.leapt_ms(block, &bound).await?);
            if left.last_ms / MINUTE_MS + KEPT_MINUTES < date_ms / MINUTE_MS {
                return Ok(bound);
            }
        }
        let Ledger { client, cooperative } = &self.ledger;
        let dates = client.statements(*cooperative, ())?.earlier_dates(block).await?;
        Ok(self.dates.insert((epoch, dates)).1.clone())
    }

    /// With `kept`, every minute before the last is closed. No prune has reached any after `retained`.
    async fn read(
        &mut self,
        from: Place,
        last: u64,
        retained: u64,
        kept: Option<Minutes>,
    ) -> Result<(), Error> {
        let ledger = self.ledger.clone();
        let minutes_at_once = (last.saturating_sub(from.minute) + 1).min(LOOKUPS as u64);
        let share = (PAGE_LOOKUPS / minutes_at_once as u32).min(MOST_OF_A_MINUTE);
        let read = move |minute| {
            let (ledger, kept) = (ledger.clone(), kept.clone().filter(|_| minute < last));
            async move {
                let start = from.max(Place::first_of(minute));
                if let Some(kept) = &kept
                    && let Some(sheets) = kept.get(minute).await
                {
                    return Ok((minute, (sheets, Place::first_of(minute + 1), false), None));
                }
                ledger.read(start, share).await.map(|read| (minute, read, kept))
            }
        };
        let mut minutes = stream::iter(from.minute..=last).map(read).buffered(LOOKUPS);
        while let Some((minute, (sheets, end, is_too_old), to_keep)) =
            minutes.next().await.transpose()?
        {
            if from <= Place::first_of(minute) {
                self.copy.minute = Minute::default();
            }
            self.take_in(minute, sheets);
            self.copy.next = end;
            if is_too_old && minute <= retained {
                self.copy.lost_minute = Some(minute);
            } else if let Some(kept) = to_keep {
                kept.put(minute, mem::take(&mut self.copy.minute).sheets);
                self.copy.next = Place::first_of(minute + 1);
            }
        }
        Ok(())
    }

    fn take_in(&mut self, minute: u64, sheets: impl IntoIterator<Item = Sheet>) {
        let copy = &mut self.copy;
        for sheet in sheets {
            let Some(sheet) = copy.minute.admit(sheet) else { continue };
            let Sheet { height, page: Page { first_minute, ref lines } } = *sheet;
            copy.first_minute = Some(first_minute.min(copy.first_minute.unwrap_or(u64::MAX)));
            if let Some(ids) = &mut *self.early_ids.lock() {
                ids.extend(lines.iter().map(|(_, filing)| filing.id));
            }
            for &(name, filing) in lines {
                match copy.names.entry(name) {
                    Entry::Vacant(vacant) => {
                        vacant.insert((filing, height));
                        copy.by_minute.entry(minute).or_default().push(name);
                    }
                    // A page that was on its way while the date stepped back can repeat a name.
                    Entry::Occupied(mut later) if height < later.get().1 => {
                        later.insert((filing, height));
                    }
                    Entry::Occupied(_) => {}
                }
            }
        }
    }
}

/// The page that has a place. It is blank unless a block of format 2 and of its own minute decided it.
fn sheet(place: Place, decided: &Decided) -> Sheet {
    let receipt = decided.receipt();
    let block = receipt.proofs[0].finality.header();
    let counts = block.time_ms / MINUTE_MS == place.minute && !block.has_format_3();
    let page = Page::of(&receipt.request).filter(|_| counts);
    let blank = Page { first_minute: place.minute, lines: Vec::new() };
    Sheet { height: block.height, page: page.unwrap_or(blank) }
}

#[derive(Clone)]
struct Ledger {
    client: Client,
    cooperative: CooperativeId,
}

impl Ledger {
    fn shard(&self) -> ShardId {
        self.client.network().shard_of(self.cooperative).expect("no cooperative is removed")
    }

    /// Only a shard in format 3 lets a cooperative move.
    fn has_switched(&self) -> bool {
        self.client.network().has_moved_since(self.cooperative, 0)
            || self.client.latest(self.shard()).is_some_and(|it| it.header.has_format_3())
    }

    /// One minute's pages from a place on, the first place that a quorum says has none, and whether that one may be pruned.
    async fn read(
        self,
        mut place: Place,
        at_once: u32,
    ) -> Result<(Vec<Sheet>, Place, bool), Error> {
        let (first, mut sheets) = (place, Vec::new());
        let key =
            |number| RequestKey { submitter: self.cooperative, id: Place { number, ..first }.id() };
        loop {
            let count = (place.number - first.number).clamp(1, at_once);
            let lookups = (place.number..place.number + count).map(|it| self.client.find(key(it)));
            for found in join_all(lookups).await {
                match found {
                    Ok(Some(page)) => sheets.push(sheet(place, &page)),
                    Ok(None) | Err(Error::NeverDecided(_)) => return Ok((sheets, place, false)),
                    Err(Error::Unknown { too_old: true, key }) => {
                        // The period ends at the network's opening.
                        return Ok((sheets, place, !self.client.network().predates(key.id)));
                    }
                    Err(error) => return Err(error),
                }
                place.number += 1;
            }
        }
    }

    /// Returns the page that has the place, which is another gateway's if that was first.
    async fn write(&self, place: Place, page: &Page) -> Result<Sheet, Error> {
        Ok(sheet(place, &self.client.decide(page.request(self.cooperative, place).into()).await?))
    }
}
