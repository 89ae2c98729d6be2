//! The pace of a stream that carries a move's copy, in format 3. A later ledger paces its copies itself.
//!
//! A slice has all that is unacknowledged, and a copy keeps that at over a megabyte. Each slice crosses to the other shard, is
//! passed on there, and goes to six more replicas in a block. So such a stream has one slice on its way at a time.
//! The next goes when that is acknowledged: larger if that was soon, and smaller if it was late. One that is not acknowledged is
//! repeated, and smaller. Only while the largest are acknowledged soon does every block send one, as for any stream.
//!
//! Every replica works this out for itself from the final blocks, so they nearly always agree.

use std::time::Duration;

use tallyport_protocol::Batch;

use crate::messages::SLICE_WEIGHT;

/// The most weight in a slice at each pace. The first fits any batch, and half of what one block adds to a copy.
const PACES: [u32; 3] = [Batch::MAX_WEIGHT + 500, 4_500, SLICE_WEIGHT];

/// An acknowledgement that takes over so many final blocks is late. After the second number the slice counts as lost.
/// A time would not do, since slow disks and dead leaders lengthen it on any line.
const LATE_BLOCKS: u32 = 9;
const LOST_BLOCKS: u32 = 14;

/// How long a pace that was too much is left untried. It doubles each time, since a block that is too long can cost a view.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(32);

#[derive(Clone, Copy)]
pub(super) struct Bulk {
    /// An index of [`PACES`], or their count while the stream goes as any other.
    pace: usize,
    /// How many batches had been acknowledged when the last slice went, and how many blocks have followed.
    sent: (u64, u32),
    /// When the pace may next rise, and the pause after its next fall.
    rises: Duration,
    pause: Duration,
}

/// What a final block sends of the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turn {
    /// What it would of any other.
    Free,
    Next,
    Repeat,
    /// No batch.
    Wait,
}

impl Bulk {
    /// The first slice goes now.
    pub fn new(acknowledged: u64, now: Duration) -> Self {
        Self { pace: 0, sent: (acknowledged, 0), rises: now, pause: FIRST_PAUSE }
    }

    /// The most weight in a slice.
    pub fn room(&self) -> u32 {
        PACES.get(self.pace).copied().unwrap_or(u32::MAX)
    }

    /// Notes a final block.
    pub fn turn(&mut self, acknowledged: u64, now: Duration) -> Turn {
        self.sent.1 += 1;
        let (has_moved, took) = (acknowledged > self.sent.0, self.sent.1);
        let is_lost = took > LOST_BLOCKS;
        if has_moved || is_lost {
            self.sent = (acknowledged, 0);
            if took <= LATE_BLOCKS {
                self.pace = (self.pace + usize::from(self.rises <= now)).min(PACES.len());
            } else if self.pace > 0 {
                (self.pace, self.rises) = (self.pace.min(PACES.len() - 1) - 1, now + self.pause);
                self.pause = (2 * self.pause).min(LONGEST_PAUSE);
            }
        }
        match (has_moved, is_lost) {
            _ if self.pace == PACES.len() => Turn::Free,
            (true, _) => Turn::Next,
            (false, true) => Turn::Repeat,
            (false, false) => Turn::Wait,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(60);

    /// How many of 100 blocks send a slice, and the last one's room, if something is acknowledged every so many blocks.
    fn sent(every: u32, interval: Duration) -> (usize, u32) {
        let mut bulk = Bulk::new(0, Duration::ZERO);
        let turns = (1..=100).map(|it| bulk.turn((it / every).into(), interval * it));
        (turns.filter(|&it| it != Turn::Wait).count(), bulk.room())
    }

    #[test]
    fn the_later_a_copy_is_acknowledged_the_less_of_it_is_sent() {
        let sent = [4, 10, 1_000].map(|every| sent(every, INTERVAL));
        assert_eq!(sent, [(91, u32::MAX), (10, PACES[0]), (6, PACES[0])]);
    }

    #[test]
    fn slow_blocks_are_not_taken_for_a_narrow_line() {
        assert_eq!(sent(4, 5 * INTERVAL), (91, u32::MAX));
    }
}
