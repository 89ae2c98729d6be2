//! Which dates a cooperative has had before format 3, for readers of what is addressed by date.
//!
//! The date of the switch bounds nothing, since clocks may have been fast before it, or slow at it. Two things show how far the
//! date had come when it stepped back. The shard's [jumps](tallyport_protocol::Jumps) show that exactly, but 0.2.0 noted none.
//! The [eras](tallyport_protocol::Entry::era) of the entries up to the switch show it for every date at which anything was paid.

use tallyport_protocol::{Era, Jump};

use super::{Copies, Statements};
use crate::{Error, Statement};

/// Where a cooperative's dates have broken off, in the formats before 3.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EarlierDates {
    /// The dates from which its shard has stepped back, as far as anything shows them.
    pub peaks_ms: Vec<u64>,
    /// The date of the last block of those formats so far, or 0 if it has known none.
    pub last_ms: u64,
    /// The number of its last entry in those formats.
    pub entries: u64,
}

impl EarlierDates {
    /// No block of those formats is known to have a later date.
    pub fn furthest_ms(&self) -> u64 {
        self.peaks_ms.iter().copied().fold(self.last_ms, u64::max)
    }
}

impl<C: Copies> Statements<C> {
    /// They are final if the count is of format 3. After a move, this asks the cooperative's first shard.
    pub async fn earlier_dates(&self, count: &Statement) -> Result<EarlierDates, Error> {
        #[expect(clippy::disallowed_fields, reason = "it is only one of the dates")]
        let (last_ms, entries) = match count.switch {
            Some(switch) => (switch.date_ms, switch.earlier_entries),
            None => (count.time_ms, count.latest),
        };
        let mut peaks_ms = Vec::new();
        if last_ms > 0 && (count.era != Era::default() || !count.departures.is_empty()) {
            let peaks = |jumps: &[&Jump]| {
                let earlier = jumps.iter().filter(|it| !it.to.header().has_format_3());
                // A leap counts too, if the date has come back to before it.
                let is_peak = |it: &Jump| it.from.time_ms > it.to.header().time_ms.min(last_ms);
                Vec::from_iter(earlier.filter(|it| is_peak(it)).map(|it| it.from.time_ms))
            };
            peaks_ms = self.client.with_first_jumps(self.cooperative(), count, peaks).await?;
            let mut end = entries;
            while end > 0 {
                let entry = match self.sources.entry(end).await {
                    Err(Error::TooOld { .. }) => break,
                    entry => entry?,
                };
                if end < entries || entry.time_ms > last_ms {
                    peaks_ms.push(entry.time_ms);
                }
                end = entry.era;
            }
        }
        Ok(EarlierDates { peaks_ms, last_ms, entries })
    }
}
