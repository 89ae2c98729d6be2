//! Reading the whole archive, slowly and for ever, to find what has gone missing or bad.
//!
//! Most segments are checked only by their checksums, which catch accidents. A sample is proved.
//! A replica begins at a random place, so it needs no record of its progress, and those that share a
//! store divide the work.

use std::{convert::Infallible, time::Duration};

use rand::RngExt;
use tallyport_protocol::{catalog::Summary, encode};

use super::{
    History, Reach,
    walk::{Step, Walk},
};
use crate::{ArchiveError, Segment, StoreFailure};

/// No segment counts as less, since each costs a request.
const LEAST_BYTES: u64 = 64 << 10;

/// One segment in this many is proved.
const PROVED_ONE_IN: u32 = 64;

/// The pause before each pass.
const PAUSE: Duration = Duration::from_secs(2);

impl History {
    pub(super) async fn scrub(&self) -> Infallible {
        let (mut rng, bytes_per_s) = (self.rng(), self.0.setup.scrub_bytes_per_s.max(1));
        loop {
            self.sleep(PAUSE).await;
            self.learn_horizon().await;
            let (horizon, end) = {
                let holdings = self.holdings();
                (holdings.horizon, holdings.catalog.open_segment().max(holdings.horizon))
            };
            let start = rng.random_range(horizon..=end);
            for number in (start..end).chain(horizon..start) {
                let bytes = self.inspect(number, rng.random_ratio(1, PROVED_ONE_IN)).await;
                let bytes = bytes.unwrap_or(0).max(LEAST_BYTES);
                self.sleep(Duration::from_millis(bytes * 1_000 / bytes_per_s)).await;
            }
        }
    }

    /// Finds out how much has been pruned. The store's word counts only for segments that the
    /// catalog dates beyond the retention, and a date counts only with the store's word.
    pub(super) async fn learn_horizon(&self) {
        let pruned = self.archive().pruned().await.inspect_err(|it| self.failed(it)).unwrap_or(0);
        if pruned <= self.holdings().horizon {
            return;
        }
        let retention = self.archive().retention_below_ms(pruned, &mut self.rng()).await;
        let Ok(retention_ms) = retention.inspect_err(|it| self.failed(it)) else { return };
        let catalog = self.holdings().catalog.clone();
        let oldest_ms = self.0.setup.clock.unix_ms().saturating_sub(retention_ms);
        let is_kept = |it: &Summary| {
            it.segments.end > pruned.min(catalog.open_segment()) || it.dates.latest_ms >= oldest_ms
        };
        let step = Walk::oldest_first(&catalog, Reach::Store, is_kept).next(self, is_kept).await;
        if let Some(Step::Segment(first, _) | Step::Blocked(first)) = step {
            self.holdings().prune(first.segments.start);
        }
    }

    /// Checks one segment, if the store should have it. Returns how much was read, unless the store failed.
    pub(super) async fn inspect(&self, number: u64, is_thorough: bool) -> Option<u64> {
        if !self.holdings().is_archived(number) || number < self.holdings().horizon {
            return Some(0);
        }
        let summary = if is_thorough { self.summary(number).await } else { None };
        let read = match summary {
            Some(summary) => self.fetch(&summary).await.map(|(segment, _)| segment),
            None => self.get(number).await,
        };
        if let Err(ArchiveError::Missing(_)) = read {
            self.learn_horizon().await;
        }
        if let Ok(segment) = &read {
            let has_indexes = self.archive().has_indexes(segment).await;
            if let Ok(false) | Err(StoreFailure::BrokenOff(_)) =
                has_indexes.inspect_err(|failure| self.failed(failure))
            {
                self.mend_indexes(segment).await;
            }
        }
        match read.inspect_err(|error| self.lose(number, error)) {
            Err(error) if !error.needs_repair() => None,
            read => Some(read.map_or(0, |it| it.bytes().len() as u64)),
        }
    }

    /// Copies a segment's indexes again, if they are the catalog's and it is not being pruned.
    async fn mend_indexes(&self, segment: &Segment) {
        let number = segment.head().number;
        let indexes = self.carried_by(number).await;
        self.learn_horizon().await;
        let is_kept = number >= self.holdings().horizon;
        if is_kept && indexes.is_some_and(|it| segment.indexes().eq(it.iter().map(Vec::as_slice))) {
            let copied = self.archive().copy_indexes(segment).await;
            copied.unwrap_or_else(|failure| self.failed(&failure));
        }
    }

    /// The encoded indexes that the catalog says a segment carries, the narrowest first.
    async fn carried_by(&self, number: u64) -> Option<Vec<Vec<u8>>> {
        let has_it = |summary: &&Summary| summary.segments.contains(&number);
        let mut summary = self.holdings().catalog.summaries().find(has_it)?.clone();
        let mut carried = Vec::new();
        while let Some(digest) = summary.index() {
            let index = self.index(summary.last_segment(), digest, Reach::Store).await?;
            if summary.last_segment() == number {
                carried.insert(0, encode(&*index));
            }
            summary = index.0.iter().find(has_it)?.clone();
        }
        Some(carried)
    }

    async fn summary(&self, number: u64) -> Option<Summary> {
        let has_it = |summary: &Summary| summary.segments.contains(&number);
        let mut walk = Walk::oldest_first(&self.holdings().catalog, Reach::Store, has_it);
        let Step::Segment(summary, _) = walk.next(self, has_it).await? else { return None };
        Some(summary)
    }
}
