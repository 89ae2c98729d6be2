//! A cooperative's notices, and the reservations that they tell of.
//!
//! Both sides of a reservation get a [`Notice`] when it is made, and another when it ends. So each can tell its
//! state from its own shard alone, and no replica keeps an index that a liar could leave something out of.
//!
//! The latest notices are in memory. An older reservation is found by the time in its id, and its end by
//! reading the notices since. Nothing is read, and nothing is kept, until somebody asks.

mod recent;

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
};

use tallyport_protocol::{
    CooperativeId, MAX_LIFETIME_MS, Notice, NoticeKind, PROMISE, RequestKey, RequestName, Series,
    ShardId,
};
use tokio::sync::Mutex as Turn;

use self::recent::Recent;
use crate::{Client, Error, Feed, Selection, Statements, clock::Moment};

/// The most notices that are read at once.
const RUN_NOTICES: usize = 2_048;

/// An outage can make a notice late. So a search reads on for this many beyond the last date at which one is due.
const LATE_NOTICES: usize = 16_384;

/// For how many old reservations it is remembered how far their ends have been looked for.
const BOOKMARKS: usize = 4_096;

/// A reader of one cooperative's notices. Any number of callers may share it, and may drop its futures.
/// Do not keep it [beyond a resume](crate::Remembered).
pub struct Reservations {
    client: Client,
    series: Series,
    shard: ShardId,
    history: Statements<()>,
    memory: Mutex<Memory>,
    /// When the last call began that caught up. Whoever was waiting by then need not.
    caught_up: Turn<Option<Moment>>,
    /// Whoever holds it waits for the next notice on behalf of all.
    feed: Turn<Option<Feed>>,
}

#[derive(Default)]
struct Memory {
    recent: Recent,
    /// A cursor up to which each has not ended, by its first notice.
    bookmarks: BTreeMap<u64, u64>,
}

impl Client {
    /// A reader of a cooperative's notices and reservations.
    pub fn reservations(&self, cooperative: CooperativeId) -> Result<Reservations, Error> {
        let (shard, series) = (self.readable(cooperative)?, Series::notices(cooperative));
        let (memory, caught_up, feed) = Default::default();
        let history = self.statements(series, ())?;
        Ok(Reservations { client: self.clone(), series, shard, history, memory, caught_up, feed })
    }
}

impl Reservations {
    /// The number of the latest notice, as of a block no older than any that the client has seen of the shard.
    pub async fn latest(&self) -> Result<u64, Error> {
        let now = || Some(self.client.shared.clock.elapsed());
        let (asked, mut caught_up) = (now(), self.caught_up.lock().await);
        if *caught_up <= asked {
            // The count comes first, since the notices after the cursor may be many, or even pruned.
            let (began, count) = (now(), self.client.statement(self.series, u64::MAX).await?);
            let latest = count.latest;
            self.memory().recent.skip_if_behind(&count);
            while self.cursor() < latest {
                let statement = self.client.statement(self.series, self.cursor()).await?;
                self.memory().recent.extend(statement);
            }
            *caught_up = began;
        }
        Ok(self.cursor())
    }

    /// Waits until there is a notice after this cursor, which must not be beyond the [latest](Self::latest).
    pub async fn await_notice(&self, after: u64) -> Result<(), Error> {
        while self.cursor() <= after {
            let (mut turn, cursor) = (self.feed.lock().await, self.cursor());
            if cursor <= after {
                turn.take_if(|feed| feed.cursor() + (RUN_NOTICES as u64) < cursor);
                let feed = match &mut *turn {
                    Some(feed) => feed,
                    none => none.insert(self.client.feed(self.series, cursor)?),
                };
                let statement = feed.next().await?;
                self.memory().recent.extend(statement);
            }
        }
        Ok(())
    }

    /// Up to `limit` of the notices after a cursor. There is at least one, if any is known to exist.
    pub async fn notices(&self, after: u64, limit: usize) -> Result<Vec<Notice>, Error> {
        let recent = self.memory().recent.following(after, limit);
        let entries = match recent {
            Some(entries) => entries,
            None => {
                self.history.consecutive(after, self.cursor().min(after + limit as u64)).await?
            }
        };
        Ok(entries.into_iter().filter_map(Notice::of).collect())
    }

    /// The notice of the making of each reservation with this name, alias or bare id. Only a bare id can be that of several.
    pub async fn find(&self, name: RequestName) -> Result<Vec<Notice>, Error> {
        let known = self.find_recent(name);
        if is_unique(name) && !known.is_empty() {
            return Ok(known);
        }
        let found = self.search(name).await?;
        if !found.is_empty() {
            return Ok(found);
        }
        // The replica that answered may be behind the one that told the caller.
        self.client.pulse(self.shard).await?;
        self.search(name).await
    }

    /// The notice of a reservation's end, unless it is open as of a block no older than any that the client has seen.
    pub async fn end_of(&self, made: &Notice) -> Result<Option<Notice>, Error> {
        let RequestKey { id, .. } = made.reservation;
        let is_its =
            |it: &Notice| it.reservation == made.reservation && it.kind != NoticeKind::Reserved;
        self.latest().await?;
        loop {
            let after = {
                let Memory { recent, bookmarks } = &*self.memory();
                let after = *bookmarks.get(&made.number).unwrap_or(&made.number);
                let end = recent.between(id, id).find(is_its);
                if end.is_some() || after >= recent.cursors().start {
                    return Ok(end);
                }
                after
            };
            let entries = self.history.consecutive(after, self.cursor()).await?;
            let until = after + entries.len() as u64;
            if let Some(end) = entries.into_iter().filter_map(Notice::of).find(is_its) {
                return Ok(Some(end));
            }
            let bookmarks = &mut self.memory().bookmarks;
            if bookmarks.len() == BOOKMARKS {
                bookmarks.pop_first();
            }
            bookmarks.insert(made.number, until);
        }
    }

    async fn search(&self, name: RequestName) -> Result<Vec<Notice>, Error> {
        self.latest().await?;
        let made_ms = name.id.time_ms();
        let from_ms = made_ms.saturating_sub(self.client.network().rules().id_lead_ms.into());
        let is_all_recent = || {
            let recent = &self.memory().recent;
            recent.cursors().start == 0 || recent.earlier_until_ms < from_ms
        };
        let mut found = self.find_recent(name);
        if is_all_recent() {
            return Ok(found);
        }
        let due_ms = made_ms + MAX_LIFETIME_MS + PROMISE.as_millis() as u64;
        let mut selection = Selection { dates_ms: from_ms..u64::MAX, ..Selection::default() };
        let mut late = 0;
        while if found.is_empty() { late < LATE_NOTICES } else { late == 0 && !is_unique(name) } {
            let page = self.history.page(&selection, RUN_NOTICES).await?;
            let has_more = page.has_more();
            late += page.entries.iter().filter(|it| it.time_ms > due_ms).count();
            found = makings(
                name,
                found.into_iter().chain(page.entries.into_iter().filter_map(Notice::of)),
            );
            if !has_more {
                break;
            }
            selection.after = page.next;
        }
        Ok(found)
    }

    fn find_recent(&self, name: RequestName) -> Vec<Notice> {
        let recent = &self.memory().recent;
        match name.is_alias() {
            true => makings(name, recent.dated_like(name.id)),
            false => makings(name, recent.between(name.id, name.id)),
        }
    }

    fn cursor(&self) -> u64 {
        self.memory().recent.cursors().end
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("nothing panics while it holds this")
    }
}

fn is_unique(name: RequestName) -> bool {
    name.submitter.is_some() || name.is_alias()
}

/// Those that tell of the making of a reservation with this name, one for each.
fn makings(name: RequestName, notices: impl Iterator<Item = Notice>) -> Vec<Notice> {
    let is_named = |key: RequestKey| match name.is_alias() {
        true => key.id.time_ms() == name.id.time_ms() && key.alias() == name.id,
        false => name.key(key.submitter) == key,
    };
    let wanted = notices.filter(|it| it.kind == NoticeKind::Reserved && is_named(it.reservation));
    BTreeMap::from_iter(wanted.map(|it| (it.reservation, it))).into_values().collect()
}
