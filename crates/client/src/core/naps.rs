//! For how long a [quiet](crate::Config::quiet_calls) client's thread may sleep, though it has something to read.
//!
//! Waking costs more than a call does, since every cache is cold. So do a frame, a sync and a lone certificate.
//!
//! | Home | The thread | Which delays a transfer by |
//! |---|---|---|
//! | Keeps to its [timetable](super::timetable) | Leaves its callers unread until just before the next departure, and wakes for replicas | Nothing |
//! | Is [pressed](super::routes::Routes::pressed_beat) | Works in *rounds*, [`ROUNDS`] for each block, and wakes for nothing in between | One round, on average |
//!
//! A round reads all that has come, checks its certificates in one batch, syncs once, and ends with one departure.
//! The slower the blocks, the more calls share a round. So a transfer gets cheaper as CPU gets shorter.

use std::time::Duration;

use tallyport_protocol::Timing;

use super::Core;
use crate::clock::Moment;

/// Reading more calls than this together could take so long that they miss their frame.
const GATHERED_CALLS: u32 = 48;

/// How many rounds there are for each block of a pressed shard.
const ROUNDS: u32 = 2;

/// A longer sleep would save little more, and make requests late.
const LONGEST_ROUND: Duration = Duration::from_millis(150);

/// What a thread that has nothing else to do may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Nap {
    /// Sleep for so long, or until a replica has sent something.
    Light(Duration),
    /// Sleep for so long, whatever comes.
    Deep(Duration),
    /// Sleep for so long, or until the [keeper](crate::Keeper) has written what answers wait for.
    UntilKept(Duration),
}

impl Core {
    /// The open calls that are new. Those that only wait for a slow shard cost nothing.
    pub(super) fn load(&self, now: Moment) -> usize {
        self.new_calls.among(self.waits.len(), now)
    }

    /// See [`Client::lull`](crate::Client::lull).
    pub fn lull(&self, now: Moment) -> Option<Duration> {
        let Timing { read_ahead_ms, block_interval_ms, .. } = *self.network.timing();
        let departure = self.batchers.values().map(|it| it.next_slot(now, &self.routes)).min()?;
        let [ahead, block] =
            [read_ahead_ms, block_interval_ms].map(|ms| Duration::from_millis(ms.into()));
        let until = departure.filter(|_| !ahead.is_zero())?.checked_sub(ahead)?.min(now + block);
        self.next_due().map_or(until, |due| due.min(until)).checked_sub(now)
    }

    /// Says that the thread has done all that it can. Returns whether a turn is needed, in which those requests leave.
    pub fn end_round(&mut self, now: Moment) -> bool {
        self.batchers.values_mut().fold(false, |is_due, it| it.end_round(now) | is_due)
    }

    /// A deep nap begins a round.
    pub fn nap(&mut self, now: Moment, awaits_keeper: bool) -> Option<Nap> {
        // A caller that waits for each answer before its next call would only be slowed.
        let is_alone =
            self.waits.len() <= 1 && !self.batchers.values().any(|it| it.is_crowded(now));
        let load = self.load(now).max(1);
        if is_alone || load > self.quiet_calls {
            return None;
        }
        let beat = self.batchers.keys().map(|&it| self.routes.pressed_beat(now, it)).min()?;
        let length = match beat {
            Some(beat) => (beat / ROUNDS).min(LONGEST_ROUND),
            None => {
                // A call is open for about one block, so that many come in each.
                let block = Duration::from_millis(self.network.timing().block_interval_ms.into());
                self.lull(now)?.min(block * GATHERED_CALLS / load as u32)
            }
        };
        if awaits_keeper {
            return Some(Nap::UntilKept(length));
        }
        if beat.is_none() {
            return Some(Nap::Light(length));
        }
        self.batchers.values_mut().for_each(|it| it.begin_round(now + 2 * length));
        Some(Nap::Deep(length))
    }
}
