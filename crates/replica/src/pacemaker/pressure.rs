//! How much is added to the interval between blocks, because the machines are short of CPU.
//!
//! The evidence is how long a finalize vote takes to come back as a certificate. Unlike a block's
//! latency, that does not grow with the blocks, so slowing down cannot feed on itself.
//!
//! From it each replica forms a *wish*, which jumps up and settles down. Wishes are noisy, and a
//! transfer waits longest for an uneven interval. So each leader tells its peers its wish, and all go by
//! the median of the seven, which f liars cannot move beyond the correct ones. That takes four blocks
//! to follow a change, so a leader does not wait for it when its own evidence is grave.

use std::time::Duration;

use tallyport_protocol::{REPLICAS, Timing, typical::Typical};

/// A round trip may be this much longer than the best seen, and a quarter of that more, without
/// meaning anything. Over a distance it may also double: fewer blocks would not shorten the queues
/// on the way by as much as they cost. Each block adds half of any excess to the wish, and takes
/// half of any shortfall off it again.
const USUAL_QUEUEING: Duration = Duration::from_micros(1_750);

/// The share of the wish that every block takes off, and the further share with no queueing.
const LEAK: f32 = 1.0 / 64.0;
const DRAIN: f32 = 1.0 / 8.0;

/// The most that the interval grows.
pub(crate) const MAX_PRESSURE: Duration = Duration::from_millis(400);

/// The highest wish, in intervals. It saves seven eighths of the blocks' fixed cost. More would save
/// little, and a wish drains by the block, so it would outlast a surge by many seconds.
const HIGHEST_WISH: u32 = 7;

/// The highest that a wish jumps, in intervals. It has the evidence of only f + 1 blocks.
const HIGHEST_JUMP: f32 = 2.0;

/// A jump of this many intervals is grave.
const GRAVE: f32 = 0.5;

/// A smaller pressure, in intervals, is not worth leaving the timetable for.
const SLIGHT: f32 = 0.1;

#[derive(Debug)]
pub(crate) struct Pressure {
    interval: Duration,
    /// What the manifest says that a round trip takes.
    declared_round_trip: Duration,
    round_trip: Typical,
    /// The least that the round trip has been: the network's part of it.
    best_round_trip: Duration,
    /// What the latest few round trips call for.
    jump: Duration,
    wish: Duration,
    /// The latest of each peer.
    wishes: [Option<Duration>; REPLICAS],
}

impl Pressure {
    pub fn new(timing: &Timing) -> Self {
        Self {
            interval: Duration::from_millis(timing.block_interval_ms.into()),
            declared_round_trip: Duration::from_millis(timing.crossing_ms() * 2),
            round_trip: Typical::default(),
            best_round_trip: Duration::MAX,
            jump: Duration::ZERO,
            wish: Duration::ZERO,
            wishes: [None; REPLICAS],
        }
    }

    /// What is added. A peer that has not been heard counts as wishing what we do.
    pub fn agreed(&self) -> Duration {
        let at_least =
            |intervals, it| Some(it).filter(|&it| it >= self.interval.mul_f32(intervals));
        let mut wishes = self.wishes.map(|wish| wish.unwrap_or(self.wish));
        let median = *wishes.select_nth_unstable(REPLICAS / 2).1;
        at_least(SLIGHT, median).max(at_least(GRAVE, self.jump)).unwrap_or_default()
    }

    pub fn wish(&self) -> Duration {
        self.wish
    }

    pub fn wish_ms(&self) -> u16 {
        self.wish.as_millis() as u16
    }

    pub fn heard(&mut self, peer: u8, wish_ms: u16) {
        let wish = Duration::from_millis(wish_ms.into());
        self.wishes[usize::from(peer)] = Some(wish.min(MAX_PRESSURE));
    }

    /// Takes a sample, which counts for at most `step` more than twice the typical one.
    pub fn vote_came_back(&mut self, leader: u8, round_trip: Duration, step: Duration) {
        self.round_trip.add(leader, round_trip, step);
        if !self.round_trip.is_full() {
            return;
        }
        // A replica that lags votes when the certificate is already on its way, so its round trips
        // seem shorter than the network allows.
        let round_trip = self.round_trip.value.max(self.declared_round_trip);
        self.best_round_trip = self.best_round_trip.min(round_trip);
        let usual = USUAL_QUEUEING + self.best_round_trip / 4 + self.declared_round_trip;
        self.jump = self.called_for(usual).min(MAX_PRESSURE);
        let settled = self.settled(round_trip - self.best_round_trip, usual);
        self.wish = settled.clamp(self.jump, (self.interval * HIGHEST_WISH).min(MAX_PRESSURE));
    }

    /// What is needed at once. Settling takes seconds, in which a machine that is short of CPU would
    /// spend what it has on timeouts.
    fn called_for(&self, usual: Duration) -> Duration {
        let excess = self.round_trip.latest().saturating_sub(self.best_round_trip + usual);
        self.interval.mul_f32((excess.div_duration_f32(usual) / 2.0).min(HIGHEST_JUMP))
    }

    /// The wish, one step nearer to that at which the queueing is about as usual. It drains whenever
    /// there is less than would sustain it, or a surge would be felt long after its end.
    fn settled(&self, queueing: Duration, usual: Duration) -> Duration {
        let sustaining = usual + self.wish.mul_f32(2.0 * LEAK);
        let calm = 1.0 - queueing.div_duration_f32(sustaining).min(1.0);
        let kept = self.wish.mul_f32(1.0 - LEAK - calm * DRAIN);
        (kept + queueing / 2).saturating_sub(usual / 2)
    }
}
