//! Zeros that are written ahead of the log, a little at a time.
//!
//! An allocated file has its space, but the first write to each sector still changes the file's
//! metadata, which the sync must then save too. On a file system with a journal that more than doubles
//! a sync. So a write that enters a hole takes some zeros with it, and those after it only overwrite.
//!
//! Zeros go only where the file system reports a hole, which reads as zeros already.

use std::{fs::File, ops::Range};

use rustix::{
    fs::{SeekFrom, seek},
    io::Errno,
};

use super::SECTOR_BYTES;

/// Room for a dozen usual blocks.
const AHEAD_BYTES: usize = 256 << 10;

/// Direct I/O needs memory that starts on a sector's boundary.
#[repr(align(4096))]
struct Aligned([u8; AHEAD_BYTES]);

static ZEROS: Aligned = Aligned([0; AHEAD_BYTES]);

/// A stretch of one file that is known to have no hole.
#[derive(Debug, Default)]
pub(super) struct Filled(Range<u64>);

impl Filled {
    /// The zeros that are to follow a write of these sectors.
    pub fn zeros_after(&mut self, file: &File, Range { start, end }: Range<u64>) -> &'static [u8] {
        if self.0.start <= start && end <= self.0.end {
            return &[];
        }
        self.0 = start..seek(file, SeekFrom::Hole(start)).unwrap_or(u64::MAX);
        if end <= self.0.end {
            return &[];
        }
        let hole_end = match seek(file, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => seek(file, SeekFrom::End(0)),
            found => found,
        };
        let room = hole_end.unwrap_or(end).saturating_sub(end).min(AHEAD_BYTES as u64);
        let zeros = room as usize / SECTOR_BYTES * SECTOR_BYTES;
        self.0.end = end + zeros as u64;
        &ZEROS.0[..zeros]
    }
}
