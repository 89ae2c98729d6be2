//! Statements: a cooperative's entries, by account and by date, proved whole.
//!
//! Replicas serve entries by number, or by following the links from one. They keep no index by account or by date,
//! so there is none for a liar to leave something out of. The reader finds its own way, by what is
//! certified in each entry:
//!
//! | To find | It follows | In |
//! |---|---|---|
//! | The entries of some dates | Each entry's time and [era](Entry::era) | [`dates`] |
//! | The entries of one account | The account's latest entry, and each one's [link](Entry::previous) | [`account`] |
//! | The entries with one end-to-end id, or one payment's returns | The index of the caller's copies, and otherwise every entry | [`marks`] |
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
mod backwards;
mod balances;
mod calendar;
mod cursors;
mod dates;
mod earlier;
mod index;
mod latest;
mod marks;
mod matrix;
mod periods;
mod positions;
mod search;
mod shelf;
mod sources;
mod trails;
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
use self::{
    account::Trail, backwards::Link, index::Index, latest::Counting, sources::Sources, turns::Turns,
};
pub use self::{
    balances::{Balances, ListedAccount},
    cursors::{CURSOR_STEP, cursor_of},
    earlier::EarlierDates,
    marks::Mark,
    matrix::MatrixRow,
    periods::{Period, PeriodStatement, check_opened},
    positions::{Flow, Positions},
    shelf::Shelf,
    sources::Copies,
    walk::Walk,
};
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
    /// Only those up to this number.
    pub until: u64,
    /// Only those that have this.
    pub mark: Option<Mark>,
    /// Which come first.
    pub order: Order,
}

/// The order of a statement's entries, by their numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Order {
    /// Ascending.
    #[default]
    OldestFirst,
    /// Descending.
    NewestFirst,
}

impl Default for Selection {
    fn default() -> Self {
        Self {
            member: None,
            after: 0,
            dates_ms: 0..u64::MAX,
            until: u64::MAX,
            mark: None,
            order: Order::OldestFirst,
        }
    }
}

impl Selection {
    /// Whether an entry between its cursors and its dates is selected.
    fn has(&self, entry: &Entry) -> bool {
        self.member.is_none_or(|it| it == entry.account.member)
            && self.mark.as_ref().is_none_or(|it| it.is_on(entry))
    }

    /// Leaves only what follows one of its pages.
    pub fn advance(&mut self, page: &Page) {
        match self.order {
            Order::OldestFirst => self.after = page.next,
            Order::NewestFirst => self.until = page.next,
        }
    }
}

/// Every selected entry up to a cursor. It may be short, or empty, and still not be the last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// In the selection's order.
    pub entries: Vec<Entry>,
    /// That cursor, which is the next page's [`Selection::after`], or its `until` if the newest come first.
    pub next: u64,
    /// The number of the cooperative's latest entry, or 0, but at most [`Selection::until`].
    pub latest: u64,
    /// If the newest come first, the cursor at which the statement ends.
    pub floor: Option<u64>,
    /// The block as of which that was the latest.
    pub height: u64,
}

impl Page {
    /// Whether there may be more selected entries already.
    pub fn has_more(&self) -> bool {
        self.floor.map_or(self.next < self.latest, |floor| self.next > floor)
    }
}

/// Where a statement begins that leaves out what has been pruned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Horizon {
    /// It has nothing up to this number.
    pub after: u64,
    /// The date of the oldest entry that is kept. If none is, the date at which the retention begins.
    pub time_ms: u64,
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
        let (latest, height) = (count.latest.min(selection.until), count.height);
        self.sources.note_latest(count.latest);
        let (start, floor) = match selection.order {
            Order::OldestFirst => (selection.after, None),
            Order::NewestFirst => (latest, Some(selection.after)),
        };
        let page = Page { entries: Vec::new(), next: start, latest, floor, height };
        let mut draft = Draft { page, limit, deadline: self.sources.now() + PAGE_TIME };
        match self.fill(&mut draft, selection, &count).await {
            Err(error) if draft.page.next == start => Err(error),
            // The next page meets the error again, if it lasts.
            Ok(()) | Err(_) => Ok(draft.page),
        }
    }

    /// The same, but it passes over what has been pruned, and then says where the rest begins.
    pub async fn page_of_kept(
        &self,
        selection: &Selection,
        limit: usize,
    ) -> Result<(Page, Option<Horizon>), Error> {
        let mut kept = selection.clone();
        let page = loop {
            match self.page(&kept, limit).await {
                Err(Error::TooOld { resume_after, .. }) if resume_after > kept.after => {
                    kept.after = resume_after;
                }
                page => break page?,
            }
        };
        if kept.after == selection.after {
            return Ok((page, None));
        }
        let count = self.client.statement(self.series, u64::MAX).await?;
        let time_ms = match kept.after < count.latest {
            true => self.sources.entry(kept.after + 1).await?.time_ms,
            false => {
                let departed = count.departures.iter().map(|it| it.last_ms.saturating_add(1));
                let since_ms = departed.max().unwrap_or(0);
                let furthest_ms = self.client.furthest_ms(self.cooperative(), &count, since_ms);
                self.retained_ms(furthest_ms.await?).max(since_ms)
            }
        };
        Ok((page, Some(Horizon { after: kept.after, time_ms })))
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
        let furthest_ms = self.client.furthest_ms(self.cooperative(), count, dates_ms.start);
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
        let (&Selection { after, order, .. }, latest) = (selection, draft.page.latest);
        let stretches = self.stretches_as_of(count, after, &selection.dates_ms).await?;
        let mut stretches =
            Vec::from_iter(stretches.iter().map(|it| it.after..it.until.min(latest)));
        stretches.retain(|it| !it.is_empty());
        let last = match selection.member.filter(|_| !stretches.is_empty()) {
            // The client has seen the block of `latest`, so this balance is no older.
            Some(member) => {
                let account = self.client.balance(self.account(member)).await?.account;
                Some((member, account.last_entry.number()))
            }
            None => None,
        };
        let mut way = match (order, last) {
            (Order::OldestFirst, None) => Way::Forward,
            (Order::OldestFirst, Some((member, last))) => Way::Trail(Trail::new(member, last)),
            (Order::NewestFirst, None) => Way::Back,
            (Order::NewestFirst, Some((member, last))) => Way::Links(Link::new(member, last)),
        };
        if order == Order::NewestFirst {
            stretches.reverse();
        }
        for mut left in stretches {
            draft.page.next = *order.front(&mut left);
            while !left.is_empty() {
                let room = draft.limit - draft.page.entries.len();
                let mut step = self.step(&mut way, selection, left.clone(), room).await?;
                step.entries.retain(|entry| selection.has(entry));
                *order.front(&mut left) = step.reached;
                if !draft.take(step, order) || self.sources.now() >= draft.deadline {
                    return Ok(());
                }
            }
        }
        draft.page.next = draft.page.floor.unwrap_or(after.max(latest));
        Ok(())
    }

    /// Goes on through some cursors. The step may have entries that are not selected.
    async fn step(
        &self,
        way: &mut Way,
        Selection { mark, order, .. }: &Selection,
        cursors: Range<u64>,
        room: usize,
    ) -> Result<Step, Error> {
        if let Some(mark) = mark
            && let Some(step) = self
                .sources
                .copies
                .marked(mark, cursors.clone(), *order, room.saturating_add(1))
                .await
        {
            return Ok(step);
        }
        let Range { start: after, end: until } = cursors;
        // Few entries have a mark, so many more are read than the page has room for.
        let room = if mark.is_some() { sources::RUN_ENTRIES as usize } else { room };
        match way {
            Way::Forward => {
                let until = until.min(after.saturating_add(room.max(1) as u64));
                let entries = self.sources.consecutive(after, until).await?;
                Ok(Step { reached: after + entries.len() as u64, entries })
            }
            Way::Trail(trail) => trail.step(&self.sources, after, until, room).await,
            Way::Back => self.step_back(cursors, room).await,
            Way::Links(link) => self.follow(link, cursors, room).await,
        }
    }
}

/// How a page finds its next entries where no index has them.
enum Way {
    Forward,
    Trail(Trail),
    Back,
    Links(Link),
}

/// A part of a statement.
#[derive(Debug, PartialEq, Eq)]
pub struct Step {
    /// Every selected entry on the way from one cursor to the next, in the order in which they were passed.
    pub entries: Vec<Entry>,
    /// That next cursor.
    pub reached: u64,
}

impl Order {
    /// The end of some cursors from which they are read.
    fn front(self, cursors: &mut Range<u64>) -> &mut u64 {
        if self == Self::OldestFirst { &mut cursors.start } else { &mut cursors.end }
    }
}

impl Draft {
    /// Adds as many entries as fit, and returns whether all did.
    fn take(&mut self, Step { mut entries, reached }: Step, order: Order) -> bool {
        let room = self.limit - self.page.entries.len();
        let left_over = entries.get(room).map(|entry| entry.number);
        entries.truncate(room);
        self.page.entries.append(&mut entries);
        let before = |number| number - u64::from(order == Order::OldestFirst);
        self.page.next = left_over.map_or(reached, before);
        left_over.is_none()
    }
}
