//! A copy in the store of a segment that has not ended.
//!
//! A backup has the blocks since its first snapshot. If that is in the open segment, the blocks before it are only on
//! disks, and a stalled shard never ends the segment. A resume would keep their payments, and lose their outcomes and entries.
//!
//! So a replica copies its open segment to `unended/INDEX` once that stops growing: at once if it is this run's first,
//! since the store may be new, and otherwise once the shard stalls. The refill reads it when no peer has those blocks.

use std::{convert::Infallible, ops::Range, time::Duration};

use tallyport_protocol::{BlockDecisions, decode, encode, encode_large};

use super::History;

/// The time from one look at the open segment to the next.
const PAUSE: Duration = Duration::from_secs(1);

/// A shard without a block for this long has stalled. The copy must be made within the 7 s that its last block takes to reach the backup.
const STALLED_AFTER: Duration = Duration::from_secs(3);

/// No more is read of a copy than so many times `[rules]` `segment_bytes`, and one long block.
const MAX_SEGMENT_SIZES: u64 = 8;
const SPARE_BYTES: u64 = 8 << 20;

impl History {
    pub(super) async fn copy_unended(&self) -> Infallible {
        let (mut seen, mut copied) = (0..0, 0..0);
        loop {
            self.sleep(PAUSE).await;
            let (number, decisions) = self.holdings().open_decisions();
            if seen != decisions {
                seen = decisions;
                continue;
            }
            let is_first = self.holdings().first_recorded.is_none_or(|first| first >= number);
            let is_stalled = *self.0.followed.lock() + STALLED_AFTER <= self.now();
            let is_due = !seen.is_empty() && seen != copied && (is_first || is_stalled);
            // The copy that is there may be all that is left of what is missing.
            if !is_due || self.health().missing_segments > 0 {
                continue;
            }
            let Some(loose) = self.holdings().loose.get(&number).cloned() else { continue };
            let blocks = Vec::from_iter(loose.blocks().map(|block| &block.contents));
            let bytes = encode_large(&(number, blocks));
            match self.archive().store().put(&self.unended_name(), bytes.into()).await {
                Ok(()) => copied = decisions,
                Err(failure) => self.failed(&failure),
            }
        }
    }

    /// The copy's blocks with these decisions, if it is of this segment. They have not been checked.
    pub(super) async fn unended(
        &self,
        number: u64,
        wanted: &Range<u64>,
    ) -> Option<Vec<BlockDecisions>> {
        let (store, name, label) = (self.archive().store(), self.unended_name(), encode(&number));
        store.get_range(&name, 0..label.len() as u64).await.ok()?.filter(|it| *it == label)?;
        let most_bytes =
            MAX_SEGMENT_SIZES * u64::from(self.network().rules().segment_bytes) + SPARE_BYTES;
        let bytes = store.get(&name, most_bytes).await.ok()??;
        let (_, mut blocks): (u64, Vec<BlockDecisions>) = decode(&bytes).ok()?;
        blocks.retain(|it| (wanted.start + 1..=wanted.end).contains(&it.finality.header().decided));
        Some(blocks)
    }

    fn unended_name(&self) -> String {
        self.archive().name(&format!("unended/{}", self.0.setup.index))
    }
}
