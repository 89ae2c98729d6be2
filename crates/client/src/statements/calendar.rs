//! Which periods are over, and in which an entry counts, whatever the shard's date has done.
//!
//! **A period ends with the first block that is dated at its end or later.** So an entry is *booked* at the furthest
//! date that its shard has had. That is its own date, unless the date has stepped back and has yet to catch up.
//!
//! By that rule alone one block of the year 2090 would end every day until then. So a [leap](Jump::LEAP_MS) that is
//! taken back has ended no period, and a reader calls none over by a leap that its own clock has not made.
//!
//! Both follow from the shard's certified [jumps](tallyport_protocol::Jumps), so every reader finds the same.

use std::{ops::Range, time::Duration};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use tallyport_protocol::{Entry, Jump, QUORUM, ReplicaId, ShardId};

use crate::{Client, Error};

/// How far a leap may land beyond a reader's clock. One that is taken back has landed twice as far beyond the truth.
const CREDIBLE_MS: u64 = Jump::LEAP_MS / 2;

/// The first wire that has the question for jumps. A replica that lacks it has noted none.
const WIRE_WITH_JUMPS: u8 = 8;

/// How long a replica has to answer, before it is asked what it runs.
const PATIENCE: Duration = Duration::from_secs(1);

/// The pause before one that is behind, or away, is asked again.
const PAUSE: Duration = Duration::from_millis(100);

/// What a shard's jumps up to some block come to.
#[derive(Default)]
pub(super) struct Calendar {
    /// Each jump's block, and the furthest date before it that still counts.
    floors: Vec<(u64, u64)>,
    /// The dates that were leapt over and not returned to, ascending.
    leaps: Vec<Range<u64>>,
}

impl Calendar {
    /// Adds the next jump, by its block's height.
    fn add(&mut self, height: u64, from_ms: u64, to_ms: u64) {
        let mut furthest_ms = self.floor_ms(height).max(from_ms);
        // A leap stands for good once the shard has gone on beyond it for as long again. It was an outage.
        while let Some(leap) = self.leaps.pop_if(|it| {
            it.end.saturating_sub(to_ms) > Jump::LEAP_MS
                && furthest_ms.saturating_sub(it.end) < it.end - it.start
        }) {
            furthest_ms = leap.start;
        }
        if to_ms.saturating_sub(furthest_ms) > Jump::LEAP_MS {
            self.leaps.push(furthest_ms..to_ms);
        }
        self.floors.push((height, furthest_ms));
    }

    fn floor_ms(&self, height: u64) -> u64 {
        self.floors[..self.floors.partition_point(|it| it.0 <= height)].last().map_or(0, |it| it.1)
    }

    /// The date at which an entry counts. Within one era it never falls.
    pub fn booked_ms(&self, entry: &Entry) -> u64 {
        self.floor_ms(entry.height).max(entry.time_ms)
    }

    /// The latest end of a period that is over, given the last block's date and the reader's clock.
    pub fn closed_ms(&self, date_ms: u64, own_ms: u64) -> u64 {
        let doubted = self.leaps.iter().find(|it| !is_credible(it.end, own_ms));
        doubted.map_or(self.floor_ms(u64::MAX).max(date_ms), |it| it.start)
    }
}

/// Whether a reader would believe a leap to this date.
pub(super) fn is_credible(date_ms: u64, own_ms: u64) -> bool {
    date_ms.saturating_sub(own_ms) <= CREDIBLE_MS
}

impl Client {
    /// A shard's calendar as of a block, by all that a quorum knows.
    pub(super) async fn calendar(&self, shard: ShardId, height: u64) -> Result<Calendar, Error> {
        let asked = shard.replicas().map(|replica| self.learn_jumps(replica, height));
        let told = FuturesUnordered::from_iter(asked).filter(|&has_told| ready(has_told));
        if told.take(QUORUM).count().await < QUORUM {
            return Err(Error::Unavailable(shard));
        }
        let mut calendar = Calendar::default();
        self.shared.with_core(|core, _| {
            for Jump { from, to } in core.jumps(shard).iter().filter(|it| it.from.height < height) {
                calendar.add(to.header().height, from.time_ms, to.header().time_ms);
            }
        });
        Ok(calendar)
    }

    /// Returns whether the replica has told what it knows up to this height.
    async fn learn_jumps(&self, replica: ReplicaId, height: u64) -> bool {
        let clock = &self.shared.clock;
        let (deadline, mut patience) = (clock.elapsed().saturating_add(self.deadline), PATIENCE);
        while clock.elapsed() < deadline {
            let has_told =
                match self.start(|core, now| core.ask_for_jumps(now, replica, patience)).await {
                    Ok(its) => its >= height,
                    Err(_) => (self.status(replica).await)
                        .is_ok_and(|it| it.program.wires.newest < WIRE_WITH_JUMPS),
                };
            if has_told {
                return true;
            }
            clock.sleep_until(clock.elapsed() + PAUSE).await;
            patience = patience.saturating_mul(2).min(deadline.saturating_sub(clock.elapsed()));
        }
        false
    }
}
