//! Which file holds which segment.

use std::{collections::VecDeque, ops::Range};

use borsh::{BorshDeserializeBounded, BorshSerialize};

use super::{LogConfig, SECTOR};
use crate::{Disk, StoreError, checksum};

/// The file that holds the [`Layout`].
pub const LAYOUT_FILE: &str = "log";

const SEGMENT_PREFIX: &str = "log-";

/// The segments that the log has: those in use, then the spare ones. It is replaced atomically, so
/// a listed file that is missing is damage, and a file that is not listed is litter.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub struct Layout {
    segment_sectors: u64,
    first_segment: u64,
    /// Each file is named for the segment that it was first made for.
    files: VecDeque<u64>,
}

/// Consecutive sectors of one file.
pub struct Extent {
    pub file: String,
    /// Their numbers in the log.
    pub sectors: Range<u64>,
    /// Their place in the file.
    pub bytes: Range<u64>,
}

impl Layout {
    pub fn empty(config: LogConfig) -> Self {
        let segment_sectors = config.segment_bytes.div_ceil(SECTOR).max(1);
        Self { segment_sectors, first_segment: 0, files: VecDeque::new() }
    }

    pub async fn save(&self, disk: &dyn Disk) -> Result<(), StoreError> {
        disk.replace(LAYOUT_FILE, checksum::encode(self).into()).await
    }

    pub fn segment_bytes(&self) -> u64 {
        self.segment_sectors * SECTOR
    }

    /// The sectors that have a file.
    pub fn sectors(&self) -> Range<u64> {
        let end_segment = self.first_segment + self.files.len() as u64;
        self.first_segment * self.segment_sectors..end_segment * self.segment_sectors
    }

    /// The first sector in the same segment as this one.
    pub fn segment_start(&self, sector: u64) -> u64 {
        sector - sector % self.segment_sectors
    }

    /// Where the first of these sectors is, with as many of the others as share its segment.
    pub fn extent(&self, sectors: Range<u64>) -> Option<Extent> {
        let index = (sectors.start / self.segment_sectors).checked_sub(self.first_segment)?;
        let file = file_name(*self.files.get(index as usize)?);
        let base = self.segment_start(sectors.start);
        let sectors = sectors.start..sectors.end.min(base + self.segment_sectors);
        let bytes = (sectors.start - base) * SECTOR..(sectors.end - base) * SECTOR;
        Some(Extent { file, sectors, bytes })
    }

    /// How many whole segments are ready from this sector on.
    pub fn spares(&self, sector: u64) -> usize {
        (self.sectors().end.saturating_sub(sector) / self.segment_sectors) as usize
    }

    /// Adds a segment, and returns the name of the file to allocate for it.
    pub fn grow(&mut self) -> String {
        let segment = self.first_segment + self.files.len() as u64;
        self.files.push_back(segment);
        file_name(segment)
    }

    /// Drops the segments wholly below `sector`. Up to `reuse` of their files become spare
    /// segments, and the rest are returned for removal.
    pub fn prune(&mut self, sector: u64, reuse: usize) -> Vec<String> {
        let count = (sector / self.segment_sectors).saturating_sub(self.first_segment);
        self.first_segment += count;
        let mut freed = Vec::from_iter(self.files.drain(..count as usize)).into_iter();
        self.files.extend(freed.by_ref().take(reuse));
        freed.map(file_name).collect()
    }

    /// Removes the segment files that are not listed.
    pub async fn remove_litter(&self, disk: &dyn Disk) -> Result<(), StoreError> {
        for (name, _) in disk.list().await? {
            if is_segment(&name) && !self.files.iter().any(|&file| file_name(file) == name) {
                disk.remove(&name).await?;
            }
        }
        Ok(())
    }
}

pub fn is_segment(name: &str) -> bool {
    name.starts_with(SEGMENT_PREFIX)
}

fn file_name(file: u64) -> String {
    format!("{SEGMENT_PREFIX}{file:010}")
}
