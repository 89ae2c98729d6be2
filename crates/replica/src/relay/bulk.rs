//! The pace of a stream that carries a move's copy.
//!
//! A slice has all that is unacknowledged, and a copy keeps that at over a megabyte. Each slice crosses to the other shard, is
//! passed on there, and goes to six more replicas in a block. So such a stream has one slice on its way at a time.
//! The next goes when that is acknowledged: larger if that was soon, and smaller if not. One that is never acknowledged is
//! repeated at the smallest size. Only while the largest are acknowledged soon does every block send one, as for any stream.
//!
//! Every replica works this out for itself from the final blocks, so they nearly always agree.

use std::time::Duration;

use tallyport_protocol::Batch;

use crate::messages::SLICE_WEIGHT;

/// The weight of the first slice, and of the smallest. Any batch fits.
const LEAST_ROOM: u32 = Batch::MAX_WEIGHT;

/// An acknowledgement that takes so many blocks' time is soon, and one that takes over so many is late.
const SOON_BLOCKS: u32 = 6;
const LATE_BLOCKS: u32 = 10;

#[derive(Clone, Copy)]
pub(super) struct Bulk {
    /// The most weight in a slice, unless it is over [`SLICE_WEIGHT`].
    room: u32,
    /// How many batches had been acknowledged when the last slice went, and when that was.
    sent: (u64, Duration),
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
        Self { room: LEAST_ROOM, sent: (acknowledged, now) }
    }

    /// The most weight in a slice.
    pub fn room(&self) -> u32 {
        if self.room > SLICE_WEIGHT { u32::MAX } else { self.room }
    }

    /// Whether the last slice's acknowledgement is late.
    fn is_late(&self, now: Duration, interval: Duration) -> bool {
        now > self.sent.1 + interval * LATE_BLOCKS
    }

    /// Notes a final block.
    pub fn turn(&mut self, acknowledged: u64, now: Duration, interval: Duration) -> Turn {
        let (has_moved, is_late) = (acknowledged > self.sent.0, self.is_late(now, interval));
        if is_late {
            self.room = if has_moved { (self.room / 2).max(LEAST_ROOM) } else { LEAST_ROOM };
        } else if has_moved && now <= self.sent.1 + interval * SOON_BLOCKS {
            self.room = (self.room + LEAST_ROOM).min(SLICE_WEIGHT + 1);
        }
        if has_moved || is_late {
            self.sent = (acknowledged, now);
        }
        match (has_moved, is_late) {
            _ if self.room > SLICE_WEIGHT => Turn::Free,
            (true, _) => Turn::Next,
            (false, true) => Turn::Repeat,
            (false, false) => Turn::Wait,
        }
    }
}
