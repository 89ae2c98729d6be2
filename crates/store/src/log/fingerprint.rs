//! A short name for what a log holds, which can be kept elsewhere and checked against a replay.
//!
//! It is made of the sectors' own checksums, so it costs no pass over the bytes. Each segment has a sum of its
//! own, so that a log from which old segments have since been pruned still matches.

use std::{collections::VecDeque, iter::zip};

use borsh::{BorshDeserializeBounded, BorshSerialize};

use super::{Position, layout::Layout};
use crate::SECTOR_BYTES;

/// How many of the newest segments are named.
const SEGMENTS: usize = 64;

/// Any odd number with well-spread bits would do. It makes a sum depend on the order of its sectors.
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;

/// Names a log's contents, up to some sector.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Fingerprint {
    /// The number of the first sector that it leaves out.
    end: u64,
    /// Oldest first. The last is of the segment that has the last sector.
    sums: VecDeque<u64>,
}

impl Fingerprint {
    /// Whether it names no sector. No replay finds such a one.
    pub fn is_empty(&self) -> bool {
        self.end == 0
    }

    /// Whether all that it names lies before the sector of this position.
    pub fn ends_before(&self, position: Position) -> bool {
        self.end <= position.sector()
    }

    /// Takes in stamped sectors, which follow the last, and of which the first has this number.
    pub(super) fn extend(&mut self, layout: &Layout, first: u64, sectors: &[u8]) {
        for (number, sector) in zip(first.., sectors.chunks(SECTOR_BYTES)) {
            if layout.segment_start(number) == number {
                self.sums.push_back(0);
                self.sums.drain(..self.sums.len().saturating_sub(SEGMENTS));
            }
            let checksum = sector.first_chunk().copied().map(u32::from_le_bytes);
            let sum = self.sums.back_mut().expect("a log begins with a whole segment");
            *sum = (*sum ^ u64::from(checksum.expect("it is a sector"))).wrapping_mul(SPREAD);
            self.end = number + 1;
        }
    }

    /// Whether both end at the same sector, and agree on all the segments that both name.
    pub(super) fn matches(&self, other: &Self) -> bool {
        self.end == other.end
            && zip(self.sums.iter().rev(), other.sums.iter().rev()).all(|(one, other)| one == other)
    }
}
