//! The seal, which vouches for the log's last write as a later sector would.
//!
//! It is written once a write is durable, and before anyone hears of that. It is never synced, so a power cut can
//! leave an earlier one, or none. Either says nothing false.

use crate::{Disk, StoreError, checksum};

/// The file that holds the number of the first sector that was not durable.
pub const SEAL_FILE: &str = "log.end";

pub async fn write(disk: &dyn Disk, durable: u64) -> Result<(), StoreError> {
    disk.jot(SEAL_FILE, checksum::encode(&durable).into()).await
}

/// Every sector below this number was once durable. A seal that cannot be read counts as none.
pub async fn read(disk: &dyn Disk) -> u64 {
    let bytes = disk.read(SEAL_FILE).await.ok().flatten();
    bytes.and_then(|bytes| checksum::decode(&bytes)).unwrap_or(0)
}
