//! Whether a shard is getting on, and so whether to ask it again for what is late.
//!
//! Time cannot tell a lost request from a queued one: when a shard slows down, all that is outstanding
//! becomes late at once, and asking again for all of it takes the time that the shard needs to decide it.
//! Order can, as in TCP's RACK. A late decision is asked for again if:
//!
//! | It is | Because |
//! |---|---|
//! | Overtaken by a later one, or unasked for [`LONGEST_SILENCE`], and there is credit | It is not just waiting its turn. Each answer earns one retry, so an overloaded shard gets no storm |
//! | The last one awaited, or a probe, and its queue is not moving | Its answer overtakes all that were lost before it |
//! | A repeat, or older than the end of a stall, unless the shard is silent | Nothing says that it is in a queue |

use std::{collections::VecDeque, mem, time::Duration};

use crate::clock::{Moment, on_tick};

/// A shard has *stalled* once this long has passed without a new header. That is more than a failed leader costs.
const STALLED_AFTER: Duration = Duration::from_secs(2);

/// It leaves a second in which to replace an attempt before that lapses.
const LONGEST_SILENCE: Duration = Duration::from_secs(2);

/// A decision that has been awaited for longer says nothing of the present [lag](Progress::lag).
const LONGEST_LAG: Duration = Duration::from_secs(2);

/// Credit fades in about this time, so it is for no more than the shard can do in that.
const CREDIT_LASTS: Duration = Duration::from_secs(2);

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
    /// The places beyond that: for each [tick](on_tick) in which any were given, the last one.
    front: VecDeque<(Moment, Place)>,
    /// How many answers had lately come by then, and how many retries they have paid for. Both fade.
    answers: f64,
    retries: f64,
    next_probe: Moment,
    /// When the latest header came.
    advanced_at: Moment,
    /// The [running time](Self::running_time) at that moment.
    ran_for: Duration,
    /// When its last stall ended, and whether a link to it has closed since the latest header.
    resumed_at: Moment,
    has_lost_link: bool,
}

impl Progress {
    /// Gives a place to a decision that is the shard's to make from now on.
    pub fn expect(&mut self, now: Moment) -> Place {
        self.awaited.0 += 1;
        while self.front.pop_front_if(|(since, _)| *since + LONGEST_LAG < now).is_some() {}
        self.front.pop_back_if(|(since, _)| *since == on_tick(now));
        self.front.push_back((on_tick(now), self.awaited));
        self.awaited
    }

    /// Notes that an awaited decision has come. A repeat has no place, since it may have had its turn.
    pub fn answered(&mut self, now: Moment, place: Option<Place>) {
        self.answered = self.answered.max(place.unwrap_or_default());
        while self.front.pop_front_if(|(_, last)| *last <= self.answered).is_some() {}
        let kept = 1.0 - self.silence(now).div_duration_f64(CREDIT_LASTS).min(1.0);
        (self.answers, self.retries) = (self.answers * kept + 1.0, self.retries * kept);
        self.answered_at = now;
    }

    /// How long the oldest recent decision that nothing has overtaken has been awaited, since any stall ended.
    /// So stragglers do not count.
    pub fn lag(&self, now: Moment) -> Duration {
        let oldest =
            self.front.get(self.front.partition_point(|(since, _)| *since + LONGEST_LAG < now));
        oldest.map_or(Duration::ZERO, |&(since, _)| now.saturating_sub(since.max(self.resumed_at)))
    }

    /// For how long no awaited decision has come.
    pub fn silence(&self, now: Moment) -> Duration {
        now - self.answered_at
    }

    pub fn lost_link(&mut self) {
        self.has_lost_link = true;
    }

    /// Notes a newer header. Returns whether that ends an *outage*: a stall in which links closed, so that the
    /// replicas may have lost all that they had been sent.
    pub fn advanced(&mut self, now: Moment) -> bool {
        let was_stalled = self.is_stalled(now);
        (self.ran_for, self.advanced_at) = (self.running_time(now), now);
        if was_stalled {
            self.resumed_at = now;
        }
        mem::take(&mut self.has_lost_link) && was_stalled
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
        if !is_silent && (place.is_none() || now < self.resumed_at + unasked_for) {
            return true;
        }
        let is_suspect =
            place.is_some_and(|it| self.is_overtaken(it)) || unasked_for >= LONGEST_SILENCE;
        if is_suspect && !is_silent && self.retries < self.answers {
            self.retries += count as f64;
            return true;
        }
        let may_probe = is_suspect || self.silence(now) >= 2 * PROBE_PAUSE;
        if may_probe && place != Some(self.awaited) && self.next_probe <= now {
            self.next_probe = now + PROBE_PAUSE.max(PROBE_PAUSE_EACH * count as u32);
            return true;
        }
        may_probe && place == Some(self.awaited)
    }
}
