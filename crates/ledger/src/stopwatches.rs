//! From format 4 on, the [steady clock](SteadyClock) counts only time that has passed by the leaders' monotonic clocks.
//!
//! Dates cannot tell a short jump from a slow block. So each block has a reading of its leader's **stopwatch**, and each
//! leader has its own count of the steady time, which gains no more between its turns than its stopwatch has.
//! That count is the most that it claims, so a jump brings no deadline nearer.
//!
//! New deadlines are set from the sum of the date's steps. Once f + 1 leaders find that sum ahead of their counts, it stands
//! still for as long. Liars can neither hasten a deadline nor hold the sum back by more than a correct leader would.
//!
//! A stopwatch that has started again shows too little, which can only put a deadline off.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{FAULTS, REPLICAS};

use crate::timers::{OUTAGE_MS, SteadyClock, Timers};

/// A lag of up to this is left standing. Otherwise the jitter of dates would add up, and slow the clock.
const JITTER_MS: u64 = 1_000;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Stopwatches {
    /// Whether the last step was forward, by more than [`OUTAGE_MS`].
    was_long: bool,
    /// For how long the sum has yet to stand still.
    surplus_ms: u64,
    /// Each leader's latest turn, if it told a reading then.
    turns: [Option<Turn>; REPLICAS],
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserializeBounded)]
struct Turn {
    /// The reading, plus the outages since, which are not to count.
    reading_ms: u64,
    /// The leader's count of the steady time.
    count_ms: u64,
    /// How far it found the sum ahead of that, beyond the surplus.
    lag_ms: u64,
}

impl Stopwatches {
    /// Moves the clock on from one block's date to the next one's, which `timers` have witnessed.
    pub fn step(
        &mut self,
        clock: &mut SteadyClock,
        (parent_ms, date_ms): (u64, u64),
        (leader, reading_ms): (u8, Option<u64>),
        timers: &Timers,
    ) {
        let step_ms = self.without_outage(parent_ms, date_ms);
        let stood_ms = self.surplus_ms.min(step_ms);
        self.surplus_ms -= stood_ms;
        clock.advance(step_ms - stood_ms);

        let summed_ms = clock.now_ms().saturating_sub(self.surplus_ms);
        let dated_ms = summed_ms.saturating_sub(timers.ahead_ms());
        let turn = &mut self.turns[usize::from(leader)];
        let count_ms = turn.zip(reading_ms).map_or(dated_ms, |(last, reading_ms)| {
            let timed_ms = last.count_ms.saturating_add(reading_ms.saturating_sub(last.reading_ms));
            timed_ms.max(clock.witnessed_ms()).min(summed_ms)
        });
        let lag_ms = dated_ms.saturating_sub(count_ms);
        *turn = reading_ms.map(|reading_ms| Turn { reading_ms, count_ms, lag_ms });
        // Its count keeps what it has timed, although its clock has fallen behind the date.
        clock.claim(leader, count_ms.min(dated_ms));
        self.agree_on_surplus();
    }

    /// A long step counts only after another, as when all of a shard's blocks are that far apart. The one from genesis says nothing of that.
    fn without_outage(&mut self, parent_ms: u64, date_ms: u64) -> u64 {
        let elapsed_ms = date_ms.saturating_sub(parent_ms);
        let is_long = elapsed_ms > OUTAGE_MS;
        let was_long = std::mem::replace(&mut self.was_long, is_long && parent_ms > 0);
        let step_ms = if is_long && !was_long { 0 } else { SteadyClock::step_ms(elapsed_ms) };
        for turn in self.turns.iter_mut().flatten() {
            turn.reading_ms = turn.reading_ms.saturating_add(elapsed_ms - step_ms);
        }
        step_ms
    }

    fn agree_on_surplus(&mut self) {
        let mut lags_ms = self.turns.map(|turn| turn.map_or(0, |it| it.lag_ms));
        let agreed_ms = *lags_ms.select_nth_unstable(REPLICAS - 1 - FAULTS).1;
        if agreed_ms > JITTER_MS {
            self.surplus_ms += agreed_ms;
            for turn in self.turns.iter_mut().flatten() {
                turn.lag_ms = turn.lag_ms.saturating_sub(agreed_ms);
            }
        }
    }
}
