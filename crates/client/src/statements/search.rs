//! Finding entries and notices by id. **A search ends as found, proved absent, or with an error.**
//!
//! Replicas keep no index by id, so the reader builds [its own](super::index) from certified entries, which all
//! of its searches share. A search reads what that lacks, outward from the entries that are dated like the id.
//! The date decides only the order, since an outage or a wrong clock can put an entry anywhere.
//! A stay that ended before that date comes late in the order, so what is new is found without any former home.
//!
//! An id is absent once every entry that the network keeps has been ruled out, up to a [pulse](crate::Client::pulse)
//! that was taken during the call. No search has a budget. Its caller drops it when time is up, and the next
//! for that id goes on from there.

use std::{ops::Range, time::Duration};

use tallyport_protocol::{
    Entry, MAX_LIFETIME_MS, PROMISE, RequestId, RequestKey, RequestName, Side,
};

use super::{
    Copies, Statements, dates,
    index::{CELL_ENTRIES, Progress, subject},
    sources::RUN_ENTRIES,
};
use crate::Error;

/// An entry is late far more often than early, so a search reads this many times as far forward as back.
const FORWARD_BIAS: u64 = 4;

/// It reads this many entries of the later stays before it turns to one that ended before the id's date.
const LATER_STAYS_FIRST: u64 = 16 * RUN_ENTRIES;

/// An id that is dated less than this long after the oldest entry that is kept may have had entries that are pruned.
const PRUNING_MARGIN_MS: u64 = 86_400_000;

/// The longest that a [glance](Statements::glance) takes.
const GLANCE_TIME: Duration = Duration::from_secs(2);

/// A search for a credit that has taken this long also follows its account's links.
const LINKS_AFTER: Duration = Duration::from_secs(1);

/// Which entries a search must rule out before it ends with none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scope {
    /// All that were made before the call.
    All,
    /// Those after a cursor, as of a block no older than any that the client has seen.
    After(u64),
    /// The same, from about two minutes before the id's date. So to find none is no proof of absence.
    SinceItsDate,
    /// The same, up to about the last date at which a request with the id is due to be decided.
    AroundItsDate,
}

/// The cursors between which a search reads, and the one from which it goes outward.
#[derive(Clone, Copy)]
struct Bearings {
    floor: u64,
    /// The end of the stays that ended before the id's date.
    departed: u64,
    likeliest: u64,
    latest: u64,
}

impl<C: Copies> Statements<C> {
    /// The entries of the transfer that has this name, or that the cooperative's entries call so.
    /// If there are none, it had made none before this call.
    pub async fn of_transfer(&self, name: RequestName) -> Result<Vec<Entry>, Error> {
        let is_its = |entry: &Entry| self.is_named(entry.key, name);
        let mut found = self.search(name.id, Scope::All, is_its).await?;
        found.retain(is_its);
        Ok(found)
    }

    /// A member's credit among [those](Self::of_transfer).
    pub async fn credit(&self, member: u64, transfer: RequestName) -> Result<Option<Entry>, Error> {
        // A quiet account's links rule out the rest of a large cooperative's entries without reading them.
        let by_links = async {
            self.sleep(LINKS_AFTER).await;
            self.client.pulse_in_time(self.series.cooperative()).await?;
            // All such walks together have one read under way, so they cannot crowd the index's reads out.
            let turn = self.linking.lock().await;
            let account = self.client.balance(self.account(member)).await?.account;
            drop(turn);
            let (mut number, mut found) = (account.last_entry.number(), Vec::new());
            while number > 0 {
                let _turn = self.linking.lock().await;
                let entry = self.sources.entry(number).await?;
                number = entry.previous;
                if self.is_named(entry.key, transfer) {
                    found.insert(0, entry);
                } else if !found.is_empty() {
                    break;
                }
            }
            Ok::<_, Error>(found)
        };
        let entries = tokio::select! {
            biased;
            entries = self.of_transfer(transfer) => entries?,
            Ok(entries) = by_links => entries,
        };
        Ok(entries.into_iter().find(|it| it.side == Side::Credit && it.account.member == member))
    }

    /// The entries of another cooperative's transfer with this name or bare id, if they are quickly found.
    /// **To find none proves nothing,** so this can only add to an answer that is true without it.
    pub async fn glance(&self, name: RequestName) -> Vec<Entry> {
        let is_its = |&Entry { key, .. }: &Entry| {
            key.submitter != self.series.cooperative() && name.key(key.submitter) == key
        };
        let mut found = tokio::select! {
            biased;
            found = self.search(name.id, Scope::SinceItsDate, is_its) => found.unwrap_or_default(),
            () = self.sleep(GLANCE_TIME) => Vec::new(),
        };
        let first = found.iter().find(|it| is_its(it)).map(|it| it.key);
        found.retain(|it| Some(it.key) == first);
        found
    }

    /// Reads until it has a wanted entry and those of the same request beside it, or has ruled out all of `scope`.
    /// Returns all that it then knows to be about this id or alias, wanted or not, in order.
    pub(crate) async fn search(
        &self,
        id: RequestId,
        scope: Scope,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Entry>, Error> {
        let mut progress = self.index().bookmark(id);
        let (mut bearings, mut pulse) = (None, None);
        loop {
            self.index().advance(id, &mut progress);
            let found = self.confirmed(id, &progress).await?;
            let pruned = self.index().pruned;
            let wanted =
                Vec::from_iter(found.iter().filter(|it| is_wanted(it)).map(|it| it.number));
            if let (Some(&first), Some(&last)) = (wanted.first(), wanted.last()) {
                // A request's entries are consecutive, so they are whole once both neighbours are another's.
                let latest = self.latest_known();
                let stay = self.index().stay_of(self.series, first - 1);
                let beside = first.saturating_sub(2).max(pruned).max(stay)..latest.min(last + 1);
                let Some(gap) = nearest_gap(&progress, beside, first) else { return Ok(found) };
                self.read(gap.start..latest.min(gap.end.next_multiple_of(CELL_ENTRIES))).await?;
                continue;
            }
            self.index().set_bookmark(id, &progress);
            let Some(known @ Bearings { floor, departed, likeliest, latest }) = bearings else {
                bearings = Some(self.bearings(id, scope).await?);
                continue;
            };
            let gap_after =
                |after: u64| nearest_gap(&progress, after.max(pruned)..latest, likeliest);
            if scope == Scope::All && pulse.is_none() && gap_after(likeliest).is_none() {
                // The replica that gave the count may be behind, so this does not wait for all the past to be read.
                pulse = Some(self.client.pulse_in_time(self.series.cooperative()).await?);
                bearings = Some(Bearings { latest: self.latest().await?, ..known });
            } else if let Some(gap) = gap_after(floor.max(departed))
                .filter(|gap| gap.start < likeliest + LATER_STAYS_FIRST)
                .or_else(|| gap_after(floor))
            {
                self.read(gap).await?;
            } else if pruned <= floor || matches!(scope, Scope::SinceItsDate | Scope::AroundItsDate)
            {
                return Ok(found);
            } else {
                let pruned_before_ms = match pulse {
                    Some(_) if pruned < latest => self.sources.entry(pruned + 1).await?.time_ms,
                    Some(pulse) => self.retained_ms(pulse.time_ms),
                    None => u64::MAX,
                };
                if pruned_before_ms < id.time_ms().saturating_sub(PRUNING_MARGIN_MS) {
                    return Ok(found);
                }
                let cooperative = self.series.cooperative();
                return Err(Error::TooOld { cooperative, resume_after: pruned });
            }
        }
    }

    async fn bearings(&self, id: RequestId, scope: Scope) -> Result<Bearings, Error> {
        let latest = self.latest().await?;
        let departures = self.index().departures.clone();
        let near = |time_ms| dates::near(&self.sources, &departures, latest, time_ms, CELL_ENTRIES);
        let departed = dates::departed_before(&self.sources, &departures, id.time_ms());
        let floor = match scope {
            Scope::All => 0,
            Scope::After(floor) => {
                return Ok(Bearings { floor, departed, likeliest: floor, latest });
            }
            Scope::SinceItsDate | Scope::AroundItsDate => {
                // Home takes an id before its date, and this shard's date may be behind home's.
                let lead_ms = u64::from(self.client.network().rules().id_lead_ms);
                near(id.time_ms().saturating_sub(lead_ms + MAX_LIFETIME_MS)).await?
            }
        };
        let due_ms = id.time_ms() + MAX_LIFETIME_MS + PROMISE.as_millis() as u64;
        let latest = match scope {
            Scope::AroundItsDate => latest.min(near(due_ms).await? + CELL_ENTRIES),
            _ => latest,
        };
        Ok(Bearings { floor, departed, likeliest: near(id.time_ms()).await?, latest })
    }

    /// Those of the matches that really are about `id`.
    async fn confirmed(&self, id: RequestId, progress: &Progress) -> Result<Vec<Entry>, Error> {
        let numbers = Vec::from_iter(progress.matches.iter().copied());
        let runs = numbers.chunk_by(|a, b| a + 1 == *b).map(|run| run[0] - 1..run[run.len() - 1]);
        let mut found = Vec::new();
        for run in Vec::from_iter(runs) {
            found.extend(self.sources.remembered(run.start, run.end).await?);
        }
        found.retain(|entry| {
            let key = subject(self.series, entry);
            key.id == id || key.alias() == id
        });
        Ok(found)
    }

    /// Adds to the index at least one entry on the way to the first of these, unless another search has.
    async fn read(&self, cursors: Range<u64>) -> Result<(), Error> {
        let _turn = self.indexing.take(cursors.start / RUN_ENTRIES).await;
        let (after, pruned) = {
            let index = self.index();
            (index.resumes_at(self.series, cursors.start), index.pruned)
        };
        if after.max(pruned) > cursors.start {
            return Ok(());
        }
        match self.sources.run(after.max(pruned), cursors.end).await {
            Ok(entries) => self.index().note(self.series, &entries),
            Err(Error::TooOld { resume_after, .. }) if resume_after > after.max(pruned) => {
                self.index().note_pruned(resume_after);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn is_named(&self, key: RequestKey, name: RequestName) -> bool {
        key.id.time_ms() == name.id.time_ms()
            && (key == name.key(self.series.cooperative()) || key.alias() == name.id)
    }

    async fn sleep(&self, time: Duration) {
        self.client.shared.clock.sleep_until(self.sources.now() + time).await;
    }
}

/// What to read next of the unsearched entries `within` some cursors. Reads grow with their distance from `likeliest`.
fn nearest_gap(progress: &Progress, within: Range<u64>, likeliest: u64) -> Option<Range<u64>> {
    let middle = likeliest.max(within.start).min(within.end);
    let gaps = |part: Range<u64>| match part.is_empty() {
        true => Vec::new(),
        false => progress.searched.gaps(&part).collect(),
    };
    let length = |distance: u64| distance.clamp(2 * CELL_ENTRIES, RUN_ENTRIES);
    let forward = gaps(middle..within.end).into_iter().next().map(|Range { start, end }| {
        let distance = start - middle;
        (distance, start..end.min(start + length(FORWARD_BIAS * distance)))
    });
    let back = gaps(within.start..middle).pop().map(|Range { start, end }| {
        let distance = FORWARD_BIAS * (middle - end + CELL_ENTRIES);
        (distance, start.max(end.saturating_sub(length(middle - end)))..end)
    });
    forward.into_iter().chain(back).min_by_key(|(distance, _)| *distance).map(|(_, gap)| gap)
}
