//! Making room on a full disk.
//!
//! A full disk ends a replica, and the next start would fail on the same write. Only an upload frees
//! room, and that takes longer than failing. So a replica whose disk is full first does nothing but
//! upload its files and drop them, which takes no write to the disk.
//!
//! It then drops the loose blocks that the store has too. A sync writes all loose blocks again before
//! their old copy goes, so a small disk could otherwise never finish the sync that would free it.

use std::time::Duration;

use futures::future::join_all;
use tallyport_protocol::BlockDecisions;
use tallyport_store::StoreError;

use super::{
    History,
    loose::Loose,
    upload::{AT_ONCE, RETRY},
};

/// With so much room a replica can run again, and upload the rest meanwhile.
const AMPLE_BYTES: u64 = 256 << 20;

/// If the disk gains this much by other means, another start is worth a try.
const GAIN_BYTES: u64 = 1 << 20;

/// So it is after this long without an upload, since the disk may have been full only for a moment.
const PATIENCE: Duration = Duration::from_secs(60);

impl History {
    /// Uploads files and drops them, however new they are, until another start is worth a try. It is
    /// for when [`History::keep`] does not run.
    pub async fn make_room(&self) -> Result<(), StoreError> {
        let disk = &self.0.setup.disk;
        let wanted_bytes = disk.free_bytes().await?.map(|free| AMPLE_BYTES.min(free + GAIN_BYTES));
        let (mut first, mut dropped_bytes, mut deadline) = (0, 0, self.now() + PATIENCE);
        while dropped_bytes < AMPLE_BYTES {
            // It goes round, so that files which always fail hold up no others.
            let files = Vec::from_iter(self.holdings().files_round_from(first).take(AT_ONCE));
            let Some(last) = files.last() else { break };
            first = last.number + 1;
            let dropped = files.into_iter().map(async |file| {
                self.secure(file).await.then(|| self.discard(file)).map_or(0, |()| file.bytes)
            });
            let bytes = join_all(dropped).await.into_iter().sum::<u64>();
            self.remove_files().await?;
            if bytes > 0 {
                (dropped_bytes, deadline) = (dropped_bytes + bytes, self.now() + PATIENCE);
            } else if disk.free_bytes().await? >= wanted_bytes || deadline <= self.now() {
                break;
            } else if self.holdings().files_round_from(0).next().is_some() {
                // The only file may have been one that the failed write tore, and that is gone now.
                self.sleep(RETRY).await;
            }
        }
        self.drop_archived_fragments().await
    }

    /// Without a catalog the segments do not count as verified, so the next start reads them again.
    async fn drop_archived_fragments(&self) -> Result<(), StoreError> {
        let (fragments, mut has_dropped) = (self.holdings().loose.clone(), false);
        for (number, fragment) in fragments {
            if self.is_in_store(number, &fragment).await {
                has_dropped |= self.holdings().loose.remove(&number).is_some();
            }
        }
        if has_dropped { self.write_inventory().await } else { Ok(()) }
    }

    /// Whether the store's segment proves itself, is durable, and has each of these blocks.
    async fn is_in_store(&self, number: u64, fragment: &Loose) -> bool {
        let Ok(segment) = self.get(number).await else { return false };
        let Ok(proved) = segment.prove(self.network(), &mut self.rng()) else { return false };
        let has_all = fragment.blocks().map(|block| &block.contents).all(|own| {
            let found =
                proved.blocks.iter().find(|it| it.finality.header() == own.finality.header());
            // Only the certificates may differ.
            found.is_some_and(|it| {
                BlockDecisions { finality: own.finality.clone(), ..it.clone() } == *own
            })
        });
        has_all && self.archive().sync(number).await.is_ok()
    }
}
