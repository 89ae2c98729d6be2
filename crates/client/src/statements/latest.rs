//! The latest entries, for any number of callers at once.

use tallyport_protocol::Entry;

use super::{Copies, Statements};
use crate::{Error, Statement, clock::Moment};

/// When the shard was asked for its count.
#[derive(Default)]
pub(super) struct Counting {
    /// When the last question began that was answered. Whoever was waiting by then takes that answer.
    began: Option<Moment>,
    /// When the last ended that was not. Whoever was waiting by then fails too.
    failed: Option<Moment>,
}

impl<C: Copies> Statements<C> {
    /// The number of the latest entry, as of a block no older than any that the client has seen of the shard.
    pub(crate) async fn latest(&self) -> Result<u64, Error> {
        let now = || Some(self.sources.now());
        let (asked, mut last) = (now(), self.counting.lock().await);
        if last.began <= asked {
            if asked < last.failed {
                return Err(Error::Unavailable(self.sources.shard));
            }
            let (began, count) = (now(), self.client.statement(self.series, u64::MAX).await);
            self.keep(&count.inspect_err(|_| last.failed = now())?);
            last.began = began;
        }
        Ok(self.latest_known())
    }

    /// The greatest count that has been proved so far.
    pub(crate) fn latest_known(&self) -> u64 {
        self.sources.note_latest(0)
    }

    /// Notes a statement's count, and keeps its entries at hand.
    pub(crate) fn keep(&self, statement: &Statement) {
        self.sources.keep(&statement.entries);
        let departures = &mut self.index().departures;
        if departures.len() < statement.departures.len() {
            departures.clone_from(&statement.departures);
        }
        self.sources.note_latest(statement.latest);
    }

    /// Up to `limit` of the entries after a cursor. There is at least one, if any is known to exist.
    pub(crate) async fn following(&self, after: u64, limit: usize) -> Result<Vec<Entry>, Error> {
        self.sources.run(after, self.latest_known().min(after.saturating_add(limit as u64))).await
    }
}
