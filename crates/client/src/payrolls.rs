//! The ids that payrolls had in formats 1 and 2, and those of their notes. Nothing makes such ids any more. They are
//! read so that no such payroll is paid again, and no lookup denies its key.

use std::{ffi::OsStr, ops::RangeInclusive, os::unix::ffi::OsStrExt};

use futures::{StreamExt, TryStreamExt, future::ready, stream};
use tallyport_protocol::{CooperativeId, Domain, Entry, RequestId, RequestKey};

use crate::{Client, Error, Selection};

const NAME: Domain = Domain::new("tallyport payroll name");

const NAME_MASK: u64 = (1 << 46) - 1;

/// What makes an id a UUID.
const VARIANT: u128 = 0b10 << 62;

/// A payroll's runs are looked for from this long before its key's time, which allows for clocks.
const KEY_MARGIN_MS: u64 = 600_000;

/// The most entries that are read to show that no payroll had a key. With more, that stays unknown.
const KEY_ENTRIES: u64 = 1 << 20;

const PAGE_ENTRIES: usize = 16_384;

/// How many notes are looked up at once.
const LOOKUPS: usize = 64;

/// A note is dated at the end of such a period.
const PERIOD_MS: u64 = 30 * 86_400_000;

/// The number of the first note of the cooperatives that paid.
const ON_ROLL: u16 = u16::MAX;

/// The period in which 2026 began. No program made a note before.
const FIRST_PERIOD: u64 = 681;

/// Those in which a note may have been made between two dates. Another machine's clock may be in the next.
pub fn periods(since_ms: u64, until_ms: u64) -> RangeInclusive<u64> {
    let last = until_ms / PERIOD_MS;
    FIRST_PERIOD.min(last).max(since_ms / PERIOD_MS)..=last + 1
}

/// A payroll's name, as its ids have it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(u64);

impl Name {
    /// That of a `--name`, or of a `--key` as its id is written.
    pub fn of(name: &OsStr) -> Self {
        let hash = NAME.hash(name.as_bytes());
        Self(u64::from_be_bytes(*hash.0.first_chunk().expect("a hash is longer")) & NAME_MASK)
    }

    /// The id of a note that was made in one of the [`periods`]. Those of declines count from 0.
    pub fn note(self, period: u64, number: u16) -> RequestId {
        let time_ms = (period + 1) * PERIOD_MS;
        let [time_ms, name, number] = [time_ms, self.0, number.into()].map(u128::from);
        RequestId(((time_ms << 80) | (7 << 76) | VARIANT | (name << 16) | number).to_be_bytes())
    }

    /// The name that a payroll's id has.
    pub fn in_id(id: RequestId) -> Self {
        Self((u128::from_be_bytes(id.0) >> 16) as u64 & NAME_MASK)
    }
}

impl Client {
    /// Whether a payroll can have been run under a key, which none can since format 3.
    pub async fn may_be_payrolls_key(&self, key: RequestKey) -> Result<bool, Error> {
        Ok(self.dates_of_runs(key).await?.is_some())
    }

    /// Whether the ledger proves that no payroll has paid under an id that home [never decided](Error::NeverDecided).
    pub async fn is_no_payrolls_key(&self, key: RequestKey) -> Result<bool, Error> {
        let Some(dates_ms) = self.dates_of_runs(key).await? else { return Ok(true) };
        let name = Name::of(key.id.to_string().as_ref());
        let has_note = |period| async move {
            match self.find(RequestKey { id: name.note(period, ON_ROLL), ..key }).await {
                Err(Error::NeverDecided(_) | Error::Unknown { too_old: true, .. }) => Ok(false),
                found => found.map(|it| it.is_some()),
            }
        };
        let notes = stream::iter(periods(*dates_ms.start(), *dates_ms.end())).map(has_note);
        if notes.buffer_unordered(LOOKUPS).try_any(ready).await? {
            return Ok(false);
        }
        // Release 0.2.0 left no note.
        match self.has_no_entry_of(name, key.submitter, *dates_ms.start()).await {
            Err(Error::TooOld { .. }) => Ok(false),
            searched => searched,
        }
    }

    /// Whether it has read all of a cooperative's entries since a date, and none is that payroll's.
    async fn has_no_entry_of(
        &self,
        name: Name,
        cooperative: CooperativeId,
        since_ms: u64,
    ) -> Result<bool, Error> {
        let (statements, dates_ms) = (self.statements(cooperative, ())?, since_ms..u64::MAX);
        let stretches = statements.stretches(0, &dates_ms).await?;
        if stretches.iter().map(|it| it.end - it.start).sum::<u64>() > KEY_ENTRIES {
            return Ok(false);
        }
        let is_its = |it: &Entry| it.key.id.era().is_some() && Name::in_id(it.key.id) == name;
        for stretch in stretches {
            let (after, until) = (stretch.start, stretch.end);
            let mut left = Selection { after, until, ..Selection::default() };
            while left.after < until {
                let page = statements.page(&left, PAGE_ENTRIES).await?;
                if page.entries.iter().any(is_its) {
                    return Ok(false);
                }
                left.advance(&page);
            }
        }
        Ok(true)
    }

    /// The dates in which a payroll can have been run under a key, if there are any.
    async fn dates_of_runs(&self, key: RequestKey) -> Result<Option<RangeInclusive<u64>>, Error> {
        if self.network().first().has_format_3() {
            return Ok(None);
        }
        let count = self.statement(key.submitter, u64::MAX).await?;
        let earlier = self.statements(key.submitter, ())?.earlier_dates(&count).await?;
        let dates_ms = key.id.time_ms().saturating_sub(KEY_MARGIN_MS)..=earlier.furthest_ms();
        Ok((count.switch.is_none() || !dates_ms.is_empty()).then_some(dates_ms))
    }
}
