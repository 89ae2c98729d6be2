//! Statements: a cooperative's entries, by account and by date, proved whole.
//!
//! Replicas serve entries by number and in no other way. They keep no index by account or by date,
//! so there is none for a liar to leave something out of. The reader finds its own way, by what is
//! certified in each entry:
//!
//! | To find | It follows | In |
//! |---|---|---|
//! | The entries of some dates | Each entry's time and [era](Entry::era) | [`dates`] |
//! | The entries of one account | The account's latest entry, and each one's [link](Entry::previous) | [`account`] |
//! | The entries of one transfer | Each entry's id, of which it keeps an [`index`] | [`search`] |
//!
//! The end of the day is built on those and on the [`calendar`]: [`periods`], [`balances`], [`positions`] and the auditor's [`matrix`].
//!
//! A [`Page`] has every selected entry up to its cursor. What cannot be read ends the page before
//! it, or is an error. It is never passed over.
//!
//! Entries come from the caller's [`Copies`] where it has them, and otherwise from the network. The
//! same checks apply to both, so copies may have any holes.

mod account;
mod balances;
mod calendar;
mod cursors;
mod dates;
mod index;
mod latest;
mod matrix;
mod periods;
mod positions;
mod search;
mod shelf;
mod sources;
mod turns;
mod walk;

use std::{
    ops::Range,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use tallyport_protocol::{CooperativeId, Entry, Series};
use tokio::sync::Mutex as Turn;

pub(crate) use self::search::Scope;
pub use self::{
    balances::{Balances, ListedAccount},
    cursors::{CURSOR_STEP, cursor_of},
    matrix::MatrixRow,
    periods::{Period, PeriodStatement, check_opened},
    positions::{Flow, Positions},
    shelf::Shelf,
    sources::Copies,
    walk::Walk,
};
use self::{index::Index, latest::Counting, sources::Sources, turns::Turns};
use crate::{Client, Error, Statement, clock::Moment};

/// A page that has taken this long ends where it has got to.
const PAGE_TIME: Duration = Duration::from_secs(5);

/// Which of a cooperative's entries are wanted. The default is all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Selection {
    /// Only this member's.
    pub member: Option<u64>,
    /// Only those after this number.
    pub after: u64,
    /// Only those whose block's time is in this range.
    pub dates_ms: Range<u64>,
}

impl Default for Selection {
    fn default() -> Self {
        Self { member: None, after: 0, dates_ms: 0..u64::MAX }
    }
}

/// Every selected entry up to a cursor. It may be short, or empty, and still not be the last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// In the order of their numbers.
    pub entries: Vec<Entry>,
    /// That cursor, which is the [`Selection::after`] of the next page.
    pub next: u64,
    /// The number of the cooperative's latest entry, or 0.
    pub latest: u64,
    /// The block as of which that was the latest.
    pub height: u64,
}

impl Page {
    /// Whether there may be more selected entries already.
    pub fn has_more(&self) -> bool {
        self.next < self.latest
    }
}

/// A reader of one cooperative's statements. It remembers its searches, so keep it between pages,
/// but [not beyond a resume](crate::Remembered).
pub struct Statements<C> {
    client: Client,
    series: Series,
    sources: Sources<C>,
    index: Mutex<Index>,
    /// Searches that lack the same entries wait for one read.
    indexing: Turns,
    counting: Turn<Counting>,
    linking: Turn<()>,
}

/// A page that is being filled.
struct Draft {
    page: Page,
    limit: usize,
    deadline: Moment,
}

impl Client {
    /// A reader of a cooperative's statements. `copies` is `()` if the caller keeps none.
    pub fn statements<C: Copies>(
        &self,
        series: impl Into<Series>,
        copies: C,
    ) -> Result<Statements<C>, Error> {
        let series = series.into();
        let sources = Sources::new(self.clone(), series, copies)?;
        let (index, indexing, counting, linking) = Default::default();
        Ok(Statements { client: self.clone(), series, sources, index, indexing, counting, linking })
    }
}

impl<C: Copies> Statements<C> {
    /// Whose they are.
    pub fn cooperative(&self) -> CooperativeId {
        self.series.cooperative()
    }

    /// The first `limit` selected entries, or fewer, as of a block no older than any that the client
    /// has seen of the shard.
    ///
    /// Fails with [`Error::TooOld`] if the next one is, or may be, beyond the network's retention.
    pub async fn page(&self, selection: &Selection, limit: usize) -> Result<Page, Error> {
        let count = self.client.statement(self.series, u64::MAX).await?;
        let (next, latest, height) = (selection.after, count.latest, count.height);
        self.sources.note_latest(latest);
        let page = Page { entries: Vec::new(), next, latest, height };
        let mut draft = Draft { page, limit, deadline: self.sources.now() + PAGE_TIME };
        match self.fill(&mut draft, selection, &count).await {
            Err(error) if draft.page.next == selection.after => Err(error),
            // The next page meets the error again, if it lasts.
            Ok(()) | Err(_) => Ok(draft.page),
        }
    }

    /// The cursors between which the entries after `after` have these dates, in order, as of the same block as a page.
    pub async fn stretches(
        &self,
        after: u64,
        dates_ms: &Range<u64>,
    ) -> Result<Vec<Range<u64>>, Error> {
        let count = self.client.statement(self.series, u64::MAX).await?;
        self.sources.note_latest(count.latest);
        let found = self.stretches_as_of(&count, after, dates_ms).await?;
        Ok(found.iter().map(|it| it.after..it.until).collect())
    }

    async fn stretches_as_of(
        &self,
        count: &Statement,
        after: u64,
        dates_ms: &Range<u64>,
    ) -> Result<Vec<dates::Stretch>, Error> {
        let furthest_ms = self.client.furthest_ms(self.sources.shard, count);
        let retained_ms = self.retained_ms(count.time_ms);
        dates::stretches(&self.sources, after, count, dates_ms, retained_ms, furthest_ms).await
    }

    /// No entry of this date or later can have been pruned by `now_ms`.
    fn retained_ms(&self, now_ms: u64) -> u64 {
        now_ms.saturating_sub(self.client.network().shortest_retention_ms(0))
    }

    /// Entry `after + 1`, which must exist, and some of those that follow it up to `until`.
    pub async fn consecutive(&self, after: u64, until: u64) -> Result<Vec<Entry>, Error> {
        self.sources.consecutive(after, until).await
    }

    fn index(&self) -> MutexGuard<'_, Index> {
        self.index.lock().expect("nothing panics while it holds this")
    }

    async fn fill(
        &self,
        draft: &mut Draft,
        selection: &Selection,
        count: &Statement,
    ) -> Result<(), Error> {
        let (after, latest) = (draft.page.next, draft.page.latest);
        let stretches = self.stretches_as_of(count, after, &selection.dates_ms).await?;
        let mut trail = match selection.member.filter(|_| !stretches.is_empty()) {
            // The client has seen the block of `latest`, so this balance is no older.
            Some(member) => {
                let account = self.client.balance(self.account(member)).await?.account;
                Some(account::Trail::new(member, account.last_entry.number()))
            }
            None => None,
        };
        for stretch in stretches {
            draft.page.next = stretch.after;
            while draft.page.next < stretch.until {
                let (after, room) = (draft.page.next, draft.limit - draft.page.entries.len());
                let step = match &mut trail {
                    Some(trail) => trail.step(&self.sources, after, stretch.until, room).await?,
                    None => self.step(after, stretch.until, room).await?,
                };
                if !draft.take(step) || self.sources.now() >= draft.deadline {
                    return Ok(());
                }
            }
        }
        draft.page.next = after.max(latest);
        Ok(())
    }

    async fn step(&self, after: u64, until: u64, room: usize) -> Result<Step, Error> {
        let until = until.min(after.saturating_add(room.max(1) as u64));
        let entries = self.sources.consecutive(after, until).await?;
        Ok(Step { reached: after + entries.len() as u64, entries })
    }
}

/// Every selected entry from a cursor up to the one `reached`.
struct Step {
    entries: Vec<Entry>,
    reached: u64,
}

impl Draft {
    /// Adds as many entries as fit, and returns whether all did.
    fn take(&mut self, Step { mut entries, reached }: Step) -> bool {
        let room = self.limit - self.page.entries.len();
        let left_over = entries.get(room).map(|entry| entry.number);
        entries.truncate(room);
        self.page.entries.append(&mut entries);
        self.page.next = left_over.map_or(reached, |number| number - 1);
        left_over.is_none()
    }
}
