//! Making room on a full disk.
//!
//! A full disk ends a replica, and the next start would fail on the same write. Only an upload frees
//! room, and that takes longer than failing. So a replica whose disk is full first does nothing but
//! upload its files and drop them, which takes no write to the disk.

use std::time::Duration;

use futures::future::join_all;
use tallyport_store::StoreError;

use super::{
    History,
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
        Ok(())
    }
}
