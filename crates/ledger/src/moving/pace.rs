//! How fast a copy goes into its stream, from format 4 on.
//!
//! Transfers wait behind all that is in the stream, and the destination's leader sends each part to six peers within its
//! view. So a copy goes in *rounds*. A round adds so many bytes, and the next begins when its first part is acknowledged.
//! Rounds grow while that takes no longer than it ever has, and shrink when it takes longer. The copy thus finds the width
//! of the narrowest line, or the spare time of the busiest machine, and delays a transfer by about two blocks.
//!
//! A round waits only for itself, so no other traffic can starve it. Liars lose slices, and dead leaders lengthen some
//! rounds, so a few late ones shrink nothing.

use std::collections::BTreeMap;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{Network, Part, ShardId};

use crate::{Ledger, books::Books, format_4::Format4, stream::Stream};

/// The size of a round. A leader sends the least to six peers in 40 ms on 10 Mbit/s.
const LEAST_BYTES: u32 = 8 << 10;
const MOST_BYTES: u32 = 1 << 20;

/// An acknowledgement takes about so many blocks, and its delay is measured in those. They count as no shorter than the second number.
const ROUND_BLOCKS: u64 = 4;
const LEAST_BLOCK_MS: u64 = 50;

/// Rounds shrink after so many late ones in a row, or after two if the second is so many blocks late.
const LATE_ROUNDS: u8 = 4;
const VERY_LATE_BLOCKS: u64 = 16;

/// The pace of the copies in one stream.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Pace {
    round_bytes: u32,
    /// How many of those have yet to be added.
    spare_bytes: u32,
    /// How many batches the stream had after this round's first block, and that block's elapsed time.
    awaited: Option<(u64, u64)>,
    /// The shortest round since the last one of the least size.
    shortest_ms: u64,
    /// How many in a row have been late.
    late_rounds: u8,
}

/// How far the cursors of one block's copies may still move.
pub(super) struct Budget {
    block_bytes: usize,
    /// What each paced stream was allowed, and how much of that it has had.
    streams: BTreeMap<ShardId, (usize, usize)>,
}

impl Budget {
    pub fn spare_bytes(&self, destination: ShardId) -> usize {
        let own = self.streams.get(&destination).map(|(allowed, spent)| allowed - spent);
        own.unwrap_or(usize::MAX).min(self.block_bytes)
    }

    pub fn spend(&mut self, destination: ShardId, bytes: usize) {
        self.block_bytes -= bytes;
        self.streams.entry(destination).and_modify(|(_, spent)| *spent += bytes);
    }
}

impl Books {
    /// This block's. A stream has a pace for as long as a copy in it is not complete.
    pub(super) fn budget(&mut self, network: &Network) -> Budget {
        let block_bytes = network.rules().block_weight as usize / 8 * Part::BYTES_PER_WEIGHT;
        let mut streams = BTreeMap::new();
        if let Some(Format4 { paces, .. }) = self.format_4.as_mut() {
            let copies = self.cooperatives.iter().filter_map(|own| own.added.role.copying());
            for to in copies.filter(|it| !it.is_complete).map(|it| it.destination()) {
                let (pace, stream) = (paces.entry(to).or_default(), &self.streams[to.index()]);
                streams.insert(to, (pace.allowance(stream, self.timers.elapsed_ms()), 0));
            }
            paces.retain(|to, _| streams.contains_key(to));
        }
        Budget { block_bytes, streams }
    }

    /// Ends the block's copies. The streams must have been flushed.
    pub(super) fn note_spent(&mut self, budget: &Budget) {
        for (to, pace) in self.format_4.iter_mut().flat_map(|it| &mut it.paces) {
            let spent = budget.streams[to].1;
            pace.spare_bytes -= spent as u32;
            if spent > 0 {
                let sent = self.streams[to.index()].unacknowledged().end;
                pace.awaited.get_or_insert((sent, self.timers.elapsed_ms()));
            }
        }
    }
}

impl Ledger {
    /// Whether the stream to that shard has a pace.
    pub fn paces_copy_to(&self, receiver: ShardId) -> bool {
        self.books.format_4.as_ref().is_some_and(|it| it.paces.contains_key(&receiver))
    }
}

impl Default for Pace {
    fn default() -> Self {
        let (round_bytes, spare_bytes) = (LEAST_BYTES, LEAST_BYTES);
        Self { round_bytes, spare_bytes, awaited: None, shortest_ms: 0, late_rounds: 0 }
    }
}

impl Pace {
    /// How much a block at this elapsed time may add.
    fn allowance(&mut self, stream: &Stream, now_ms: u64) -> usize {
        let owed = stream.unacknowledged();
        // A resumed shard's stream may be shorter than it was.
        if let Some((_, since_ms)) = self.awaited.take_if(|it| it.0.min(owed.end) <= owed.start) {
            self.end_round(now_ms.saturating_sub(since_ms));
        }
        self.spare_bytes as usize
    }

    fn end_round(&mut self, took_ms: u64) {
        let is_least = self.round_bytes == LEAST_BYTES;
        self.shortest_ms = if is_least { took_ms } else { self.shortest_ms.min(took_ms) };
        let block_ms = (self.shortest_ms / ROUND_BLOCKS).max(LEAST_BLOCK_MS);
        let late_blocks = (took_ms - self.shortest_ms + block_ms / 2) / block_ms;
        self.late_rounds = if late_blocks > 1 { self.late_rounds.saturating_add(1) } else { 0 };
        let eighths = match (late_blocks, self.late_rounds) {
            (0, _) => 12,
            (1, _) => 9,
            (VERY_LATE_BLOCKS.., 2..) => 4,
            (_, LATE_ROUNDS..) => 6,
            _ => 8,
        };
        self.round_bytes = (self.round_bytes / 8 * eighths).clamp(LEAST_BYTES, MOST_BYTES);
        self.spare_bytes = self.round_bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes in KiB of the hundred rounds that follow the first fifty, if a round takes so long by its number and size.
    fn sizes(took_ms: impl Fn(u64, u64) -> u64) -> std::ops::RangeInclusive<u32> {
        let mut pace = Pace::default();
        let mut sizes = Vec::from_iter((0..150).map(|round| {
            pace.end_round(took_ms(round, pace.round_bytes.into()));
            pace.round_bytes >> 10
        }));
        sizes[50..].sort_unstable();
        sizes[50]..=sizes[149]
    }

    #[test]
    fn a_round_takes_a_leader_about_two_blocks_to_send_whatever_its_line() {
        for mbit_s in [10, 50, 100] {
            let sending_ms = |bytes: u64| 8 * bytes * 8 / (mbit_s * 1_000);
            let sizes = sizes(|_, bytes| 240 + sending_ms(bytes));
            let times_ms = [sizes.start(), sizes.end()].map(|&it| sending_ms(u64::from(it) << 10));
            assert!(times_ms[0] >= 60 && times_ms[1] <= 200, "{times_ms:?} on {mbit_s}");
        }
    }

    #[test]
    fn rounds_are_large_although_three_in_four_wait_for_a_dead_leader() {
        assert!(*sizes(|round, _| if round % 4 == 0 { 600 } else { 1_000 }).start() >= 512);
    }

    #[test]
    fn slices_that_liars_lose_and_blocks_that_have_slowed_leave_the_rounds_large() {
        assert!(*sizes(|round, _| if round % 4 < 2 { 240 } else { 900 }).start() >= 512);
        assert!(*sizes(|round, _| if round < 10 { 240 } else { 900 }).start() >= 512);
    }
}
