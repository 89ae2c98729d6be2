//! Whether a shard is getting on, and so whether to ask it again for what is late.
//!
//! Time cannot tell a lost request from a queued one: when a shard slows down, all that is outstanding
//! becomes late at once, and asking again for all of it takes the time that the shard needs to decide it.
//! Order can, as in TCP's RACK. A late decision is asked for again if:
//!
//! | It is | Because |
//! |---|---|
//! | Overtaken by a later one, and there is credit | It is not just waiting its turn. Each answer earns one retry, so an overloaded shard gets no storm |
//! | The last one awaited, or a probe | Its answer overtakes all that were lost before it |
//! | A repeat, or unasked for [`LONGEST_SILENCE`], unless the shard is silent | Nothing may ever overtake it |

use std::time::Duration;

use crate::clock::Moment;

/// A shard has *stalled* once this long has passed without a new header. That is more than a failed leader costs.
const STALLED_AFTER: Duration = Duration::from_secs(2);

/// It leaves a second in which to replace an attempt before that lapses.
const LONGEST_SILENCE: Duration = Duration::from_secs(2);

/// The most retries that answers can earn in advance.
const MOST_CREDIT: i64 = 1_024;

/// The pause after a probe is the first, or the second for each of its requests if that is longer.
const PROBE_PAUSE: Duration = Duration::from_millis(100);
const PROBE_PAUSE_EACH: Duration = Duration::from_millis(4);

/// A decision's place among those that have been awaited from one shard.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(u64);

#[derive(Default)]
pub struct Progress {
    awaited: Place,
    /// The latest place whose decision has come.
    answered: Place,
    answered_at: Moment,
    /// How much of [`MOST_CREDIT`] has been spent.
    spent: i64,
    next_probe: Moment,
    /// When the latest header came.
    advanced_at: Moment,
    /// The [running time](Self::running_time) at that moment.
    ran_for: Duration,
}

impl Progress {
    /// Gives a place to a decision that is the shard's to make from now on.
    pub fn expect(&mut self) -> Place {
        self.awaited.0 += 1;
        self.awaited
    }

    /// Notes that an awaited decision has come. A repeat has no place, since it may have had its turn.
    pub fn answered(&mut self, now: Moment, place: Option<Place>) {
        self.answered = self.answered.max(place.unwrap_or_default());
        (self.answered_at, self.spent) = (now, (self.spent - 1).max(0));
    }

    /// For how long no awaited decision has come.
    pub fn silence(&self, now: Moment) -> Duration {
        now - self.answered_at
    }

    /// Notes a new header. Returns whether that ends a stall.
    pub fn advanced(&mut self, now: Moment) -> bool {
        let was_stalled = self.is_stalled(now);
        (self.ran_for, self.advanced_at) = (self.running_time(now), now);
        was_stalled
    }

    pub fn is_stalled(&self, now: Moment) -> bool {
        self.advanced_at + STALLED_AFTER <= now
    }

    /// A clock that stands still while the shard is stalled.
    pub fn running_time(&self, now: Moment) -> Duration {
        self.ran_for + (now - self.advanced_at).min(STALLED_AFTER)
    }

    pub fn is_overtaken(&self, place: Place) -> bool {
        place < self.answered
    }

    /// Whether to ask again for `count` late decisions, which were last asked for so long ago.
    pub fn allows_retry(
        &mut self,
        now: Moment,
        place: Option<Place>,
        count: usize,
        unasked_for: Duration,
    ) -> bool {
        let is_silent = self.is_stalled(now) && self.silence(now) >= STALLED_AFTER;
        if place == Some(self.awaited)
            || (!is_silent && (place.is_none() || unasked_for >= LONGEST_SILENCE))
        {
            return true;
        }
        if place.is_some_and(|it| self.is_overtaken(it)) && self.spent < MOST_CREDIT {
            self.spent += count as i64;
        } else if self.next_probe <= now {
            self.next_probe = now + PROBE_PAUSE.max(PROBE_PAUSE_EACH * count as u32);
        } else {
            return false;
        }
        true
    }
}
