//! What pings and headers have shown of one shard's clocks. The client's own date plays no part.
//!
//! | Figure | For | Why no liar can spoil it |
//! |---|---|---|
//! | The date on a replica's clock when a message reaches it | [Timing](super::timetable) a frame | It counts only near the median |
//! | The shard's elapsed time | A frame's deadline | It is what a certified header proves, and up to 2 s more if more than f replicas say so |

use std::time::Duration;

use tallyport_protocol::{FAULTS, Frame, Header, QUORUM, REPLICAS, wire::Serial};

use crate::clock::Moment;

/// The time between two pings of a shard in use. The first two are closer, since the first includes the dials.
pub const PERIOD: Duration = Duration::from_secs(5);
const FIRST_PERIOD: Duration = Duration::from_secs(1);

/// The same for a shard that decides nothing.
pub const SHORT_PERIOD: Duration = Duration::from_millis(400);

/// The elapsed time is not run on for longer than this, or drifting clocks could give an attempt a far deadline.
const GOOD_FOR: Duration = Duration::from_secs(60);

/// How much later than their latest block the replicas' clocks are believed to be. That covers an idle shard.
/// Beyond it they may all be wrong, and a deadline that is far off could not lapse in time.
const MOST_UNPROVED_MS: u64 = 2_000;

/// The ledger counts no step of the date for more, so only a ping shows what has come of a longer one.
const LONGEST_STEP_MS: u64 = u32::MAX as u64;

#[derive(Default)]
pub struct ClockOffsets {
    /// The latest ping.
    serial: Serial,
    pinged_at: Moment,
    /// When the next regular one is due.
    next: Moment,
    answers: [Option<ClockOffset>; REPLICAS],
    round_trip: Option<Duration>,
}

/// One replica's latest answer. Each figure is less the client's [`Moment`], so it stays true as time passes.
#[derive(Clone, Copy)]
struct ClockOffset {
    serial: Serial,
    at: Moment,
    /// By this ping and the one before. A slow answer gives too much, so the lesser counts.
    dates_ms: [i64; 2],
    /// The elapsed time of its certified header, and the present one by its word.
    elapsed_ms: Option<(i64, i64)>,
    tip: Option<Times>,
}

/// The times of a certified header.
#[derive(Clone, Copy)]
pub struct Times {
    pub height: u64,
    pub date_ms: u64,
    pub elapsed_ms: u64,
}

impl ClockOffsets {
    /// Begins a regular ping if one is due, and returns its serial.
    pub fn regular_ping(&mut self, now: Moment) -> Option<Serial> {
        (self.next <= now).then(|| {
            self.next = now + if self.serial == 0 { FIRST_PERIOD } else { PERIOD };
            self.ping(now)
        })
    }

    /// The same for a shard that decides nothing.
    pub fn extra_ping(&mut self, now: Moment) -> Option<Serial> {
        (self.pinged_at + SHORT_PERIOD <= now).then(|| self.ping(now))
    }

    pub fn ping(&mut self, now: Moment) -> Serial {
        (self.serial, self.pinged_at) = (self.serial + 1, now);
        self.serial
    }

    /// Whether this replica has yet to answer that ping.
    pub fn awaits(&self, index: u8, serial: Serial) -> bool {
        let answered = self.answers[usize::from(index)].map_or(0, |it| it.serial);
        answered < serial && serial <= self.serial
    }

    /// Takes an answer that is [awaited](Self::awaits), with the replica's date and its verified tip.
    pub fn answered(
        &mut self,
        now: Moment,
        index: u8,
        serial: Serial,
        date_ms: u64,
        tip: Option<Times>,
    ) {
        let elapsed_ms = tip.map(|tip| {
            let present_ms =
                tip.elapsed_ms + date_ms.saturating_sub(tip.date_ms).min(MOST_UNPROVED_MS);
            (less(tip.elapsed_ms, now), less(present_ms, now))
        });
        if serial == self.serial {
            let took = now - self.pinged_at;
            self.round_trip = Some(self.round_trip.map_or(took, |it| it.min(took)));
        }
        let date_ms = less(date_ms, if serial == self.serial { self.pinged_at } else { now });
        let answer = &mut self.answers[usize::from(index)];
        let dates_ms = [date_ms, answer.map_or(date_ms, |it| it.dates_ms[0])];
        *answer = Some(ClockOffset { serial, at: now, dates_ms, elapsed_ms, tip });
    }

    /// Takes the latest verified header. The elapsed time has grown by at least as much as the date has since an
    /// earlier one. So the first block after an outage shows the leap, and no frame waits for a ping to be dated well.
    pub fn saw(&mut self, now: Moment, header: &Header) {
        for ClockOffset { elapsed_ms, tip, .. } in self.answers.iter_mut().flatten() {
            if let (Some((proved_ms, _)), Some(tip)) = (elapsed_ms, tip)
                && let step_ms @ ..=LONGEST_STEP_MS = header.time_ms.saturating_sub(tip.date_ms)
                && tip.height < header.height
            {
                *proved_ms = less(tip.elapsed_ms + step_ms, now).max(*proved_ms);
            }
        }
    }

    /// The shortest time that any ping has taken. Neither a queue nor a liar can lengthen it.
    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default()
    }

    /// What a replica's clock shows when a message reaches it, less the moment at which that left.
    pub fn date_offset_ms(&self, index: u8) -> Option<i64> {
        self.answers[usize::from(index)].map(|it| it.dates_ms[0].min(it.dates_ms[1]))
    }

    /// With a quorum of answers, it lies between those of two correct replicas.
    pub fn median_date_offset_ms(&self) -> Option<i64> {
        let mut known =
            Vec::from_iter((0..REPLICAS as u8).filter_map(|it| self.date_offset_ms(it)));
        let count = known.len();
        (count >= QUORUM).then(|| *known.select_nth_unstable(count / 2).1)
    }

    /// Whether the [elapsed time](Self::elapsed_ms) has just become known, or has moved by a frame's whole life.
    pub fn has_leapt_from(&self, before_ms: Option<u64>, now: Moment) -> bool {
        self.elapsed_ms(now).is_some_and(|after_ms| {
            before_ms.is_none_or(|it| after_ms.abs_diff(it) >= Frame::START_WITHIN_MS)
        })
    }

    /// The elapsed time that a block would have now, by the answers to the last two pings that had any.
    pub fn elapsed_ms(&self, now: Moment) -> Option<u64> {
        let answers = self.answers.iter().flatten().filter(|it| now < it.at + GOOD_FOR);
        let latest = answers.clone().map(|it| it.serial).max()?;
        let recent = answers.filter(|it| it.serial + 1 >= latest).filter_map(|it| it.elapsed_ms);
        let (proved, mut said): (Vec<_>, Vec<_>) = recent.unzip();
        said.sort_unstable_by(|a, b| b.cmp(a));
        let seconded = said.get(FAULTS.max(said.len() / 2));
        let offset_ms = *proved.iter().chain(seconded).max()?;
        Some((now.as_millis() as u64).saturating_add_signed(offset_ms))
    }
}

fn less(time_ms: u64, at: Moment) -> i64 {
    time_ms.min(1 << 60) as i64 - at.as_millis() as i64
}
