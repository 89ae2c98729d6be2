//! A cooperative's latest notices, by number and by reservation.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
};

use tallyport_protocol::{Digest, Entry, Notice, RequestId};

use crate::Statement;

/// How many are kept. They take about 12 MB, and more with long texts.
const RECENT_NOTICES: usize = 65_536;

/// A reader that is further behind starts afresh.
const MAX_LAG: u64 = 16_384;
const MAX_LAG_MS: u64 = 3_600_000;

/// Every notice between two cursors.
#[derive(Default)]
pub(super) struct Recent {
    after: u64,
    notices: VecDeque<Entry>,
    /// The id of each one's reservation, and its number.
    places: BTreeSet<(RequestId, u64)>,
    /// No notice before these is dated later, unless the date has stepped back.
    pub earlier_until_ms: u64,
    /// The date of the latest statement.
    read_ms: u64,
}

impl Recent {
    pub fn cursors(&self) -> Range<u64> {
        self.after..self.after + self.notices.len() as u64
    }

    /// Starts afresh after a statement's latest notice, if these end long before it.
    pub fn skip_if_behind(&mut self, &Statement { latest, time_ms, .. }: &Statement) {
        let lag = latest.saturating_sub(self.cursors().end);
        if lag > MAX_LAG || (lag > 0 && time_ms > self.read_ms + MAX_LAG_MS) {
            *self = Self { after: latest, earlier_until_ms: time_ms, ..Self::default() };
        }
        self.read_ms = time_ms;
    }

    /// Takes a statement that begins no later than these end.
    pub fn extend(&mut self, Statement { entries, time_ms, .. }: Statement) {
        self.read_ms = time_ms;
        for entry in entries {
            if entry.number == self.cursors().end + 1 {
                self.places.extend(place(&entry));
                self.notices.push_back(entry);
            }
        }
        for oldest in self.notices.drain(..self.notices.len().saturating_sub(RECENT_NOTICES)) {
            place(&oldest).into_iter().for_each(|it| _ = self.places.remove(&it));
            self.after = oldest.number;
            self.earlier_until_ms = self.earlier_until_ms.max(oldest.time_ms);
        }
    }

    /// The first `limit` after a cursor, unless that is before these.
    pub fn following(&self, cursor: u64, limit: usize) -> Option<Vec<Entry>> {
        let skipped = cursor.checked_sub(self.after)?;
        Some(self.notices.iter().skip(skipped as usize).take(limit).cloned().collect())
    }

    /// Those of the reservations whose ids have the same time as this one.
    pub fn dated_like(&self, id: RequestId) -> impl Iterator<Item = Notice> {
        let [first, last] = [0, u8::MAX].map(|byte| id.with_tail(&Digest([byte; 32])));
        self.between(first, last)
    }

    /// Those of the reservations with these ids, or any between.
    pub fn between(&self, first: RequestId, last: RequestId) -> impl Iterator<Item = Notice> {
        let numbers = self.places.range((first, 0)..=(last, u64::MAX)).map(|&(_, number)| number);
        numbers.filter_map(|it| Notice::of(self.notices[(it - self.after - 1) as usize].clone()))
    }
}

fn place(entry: &Entry) -> Option<(RequestId, u64)> {
    Some((entry.memo.purpose.reservation(entry.key)?.id, entry.number))
}
