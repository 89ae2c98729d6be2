//! The entries of some dates, found by bisection.
//!
//! Block time steps back when wrong clocks are put right, so all of a cooperative's entries are not
//! in order of date. Those of one era are, and each entry says where its era began. So the search
//! takes the eras one by one, from the latest back, and finds one stretch in each at most.
//!
//! In an era it strides back from the end before it bisects. A recent date thus takes a few recent
//! entries, and nothing from the archive. It reads only at round numbers where it can, so the next
//! page's search finds the same entries at hand.
//!
//! A search begins after the [stays](Departure::before) that ended before its date, so it needs none of those shards.

use std::ops::Range;

use tallyport_protocol::{Departure, Entry};

use super::{
    Selection,
    calendar::Calendar,
    sources::{Copies, Sources},
};
use crate::{Error, Statement};

/// The entries from number `after + 1` to `until`.
pub(super) struct Stretch {
    pub after: u64,
    pub until: u64,
}

/// A time that parts earlier entries from later ones.
#[derive(Clone, Copy)]
struct Cut<'a> {
    time_ms: u64,
    /// With one, entries go by the dates at which they are booked, and otherwise by their own.
    calendar: Option<&'a Calendar>,
}

impl From<u64> for Cut<'_> {
    fn from(time_ms: u64) -> Self {
        Self { time_ms, calendar: None }
    }
}

impl Cut<'_> {
    fn is_after(self, entry: &Entry) -> bool {
        self.calendar.map_or(entry.time_ms, |it| it.booked_ms(entry)) < self.time_ms
    }
}

/// The stretches between `after` and a count whose entries have these dates, in order. No entry that is dated
/// `retained_ms` or later can have been pruned by the count's date. `furthest_ms` is the shard's furthest date so far.
pub(super) async fn stretches(
    sources: &Sources<impl Copies>,
    after: u64,
    count @ &Statement { latest, time_ms, .. }: &Statement,
    dates_ms: &Range<u64>,
    retained_ms: u64,
    furthest_ms: impl Future<Output = Result<u64, Error>>,
) -> Result<Vec<Stretch>, Error> {
    if *dates_ms == Selection::default().dates_ms {
        return Ok(vec![Stretch { after, until: latest }]);
    }
    let after = after.max(departed_before(sources, &count.departures, dates_ms.start));
    // What was pruned is older than the oldest entry that is kept, unless time stepped back before that one.
    let hides_nothing = |oldest: Entry| {
        oldest.time_ms < dates_ms.start && (oldest.era <= after || retained_ms <= dates_ms.start)
    };
    // A quiet cooperative has no such entry. But no prune has gone by a later date than the furthest.
    let is_retained = async {
        let Some(slack_ms) = dates_ms.start.checked_sub(retained_ms) else { return Ok(false) };
        furthest_ms.await.map(|it| it - time_ms <= slack_ms)
    };
    match search(sources, after, latest, dates_ms).await {
        Err(Error::TooOld { resume_after, .. })
            if (after..=latest).contains(&resume_after)
                && (resume_after < latest
                    && hides_nothing(sources.entry(resume_after + 1).await?)
                    || is_retained.await?) =>
        {
            search(sources, resume_after, latest, dates_ms).await
        }
        found => found,
    }
}

/// The last entry of a count that is booked before `time_ms`, or 0. Every entry that can have been pruned is booked before `pruned_ms`.
pub(super) async fn cursor(
    sources: &Sources<impl Copies>,
    calendar: &Calendar,
    count @ &Statement { latest, .. }: &Statement,
    time_ms: u64,
    pruned_ms: impl Future<Output = Result<u64, Error>>,
) -> Result<u64, Error> {
    let cut = Cut { time_ms, calendar: Some(calendar) };
    match last_of_any_era(
        sources,
        cut,
        departed_before(sources, &count.departures, time_ms),
        latest,
        1,
    )
    .await
    {
        Err(error @ Error::TooOld { resume_after, .. }) if resume_after <= latest => {
            let found = last_of_any_era(sources, cut, resume_after, latest, 1).await?;
            if found > resume_after || pruned_ms.await? <= time_ms { Ok(found) } else { Err(error) }
        }
        found => found,
    }
}

/// The last entry of the stays that ended before a date, or 0.
pub(super) fn departed_before(
    sources: &Sources<impl Copies>,
    all: &[Departure],
    date_ms: u64,
) -> u64 {
    Departure::before(all, date_ms).last().map_or(0, |it| it.count(sources.series))
}

/// Like [`cursor`], among the entries that are kept, or up to `grain` entries before it. Searches for any dates read the same few entries.
pub(super) async fn near(
    sources: &Sources<impl Copies>,
    departures: &[Departure],
    latest: u64,
    time_ms: u64,
    grain: u64,
) -> Result<u64, Error> {
    let mut after = departed_before(sources, departures, time_ms).min(latest);
    loop {
        match last_of_any_era(sources, time_ms.into(), after, latest, grain).await {
            Err(Error::TooOld { resume_after, .. }) if resume_after > after => after = resume_after,
            found => return found,
        }
    }
}

/// Like [`last_before`], for entries in any order of date.
async fn last_of_any_era(
    sources: &Sources<impl Copies>,
    cut: Cut<'_>,
    after: u64,
    mut end: u64,
    grain: u64,
) -> Result<u64, Error> {
    while end > after && cut.time_ms > 0 {
        let start = sources.entry(end).await?.era.max(after);
        end = last_before(sources, cut, start, end, grain).await?;
        if end > start {
            return Ok(end);
        }
    }
    Ok(after)
}

async fn search(
    sources: &Sources<impl Copies>,
    after: u64,
    latest: u64,
    dates_ms: &Range<u64>,
) -> Result<Vec<Stretch>, Error> {
    let (mut found, mut end) = (Vec::new(), latest);
    while end > after {
        let start = sources.entry(end).await?.era.max(after);
        let until = last_before(sources, dates_ms.end.into(), start, end, 1).await?;
        let after = last_before(sources, dates_ms.start.into(), start, until, 1).await?;
        found.extend((after < until).then_some(Stretch { after, until }));
        end = start;
    }
    found.reverse();
    Ok(found)
}

/// Of the entries from `start + 1` to `end`, which are in order of date, the last that is
/// before the cut. If there is none, `start`. The answer may be less than `grain` too low.
async fn last_before(
    sources: &Sources<impl Copies>,
    cut: Cut<'_>,
    start: u64,
    end: u64,
    grain: u64,
) -> Result<u64, Error> {
    let (mut low, mut high) = (start, if cut.time_ms == 0 { start } else { end });
    let strides = (0..u64::BITS).step_by(2).map(|bits| (end >> bits).saturating_sub(1) << bits);
    let mut strides = [end].into_iter().chain(strides);
    while low + grain <= high {
        // No later stride is above one that has found an earlier date.
        let number = strides.find(|&number| low < number && number <= high);
        let number = number.unwrap_or_else(|| roundest(low, high));
        if cut.is_after(&sources.entry(number).await?) {
            low = number;
        } else {
            high = number - 1;
        }
    }
    Ok(low)
}

/// The number from `low + 1` to `high` that ends in the most binary zeros.
fn roundest(low: u64, high: u64) -> u64 {
    let bits = (low ^ high).ilog2();
    high >> bits << bits
}
