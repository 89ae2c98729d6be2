//! The least that a new disk must hold.
//!
//! A full disk can drop history that the store has, but not the log, nor the open segment, of which a sync
//! needs two copies. A disk without room for those would work until the first heavy load, and then fail at every start.
//! A disk that is in service is not measured, since its shard may need every vote that it can still save.

use tallyport_protocol::Rules;
use tallyport_store::{Disk, StoreError};

use crate::Limits;

/// A segment's loose blocks take up to so many times `[rules]` `segment_bytes`.
const LOOSE_SEGMENT_SIZES: u64 = 2;

/// Refuses a disk that is too small, if it can tell its size. The files that it has count as room.
pub(super) async fn check(
    disk: &dyn Disk,
    rules: &Rules,
    limits: &Limits,
) -> Result<(), StoreError> {
    let Some(free_bytes) = disk.free_bytes().await? else { return Ok(()) };
    let own_bytes = disk.list().await?.iter().map(|(_, bytes)| bytes).sum();
    let open_bytes = LOOSE_SEGMENT_SIZES * u64::from(rules.segment_bytes);
    let needed_bytes = limits.snapshot_interval_bytes.saturating_add(open_bytes).saturating_mul(2);
    if free_bytes.saturating_add(own_bytes) >= needed_bytes {
        return Ok(());
    }
    tracing::error!(needed_bytes, free_bytes, "this disk is too small for a replica");
    let action = "find room for the log and two copies of the open segment in";
    Err(StoreError::Full { action, file: "data".into() })
}
