//! How fast some requests are being decided, and so how many of them may be outstanding.
//!
//! By Little's law, a request behind more than were decided in the last [`TARGET`] will wait longer
//! than that. But such a count also falls when the network only stumbles, as on a slow disk, and a
//! stumble is no reason to refuse the usual load. So the count at the last quick decision holds for
//! as long again. A surge gains little by that, since it is the count of the old load.

use std::time::Duration;

use crate::clock::Moment;

/// The wait that overload settles at.
const TARGET: Duration = Duration::from_secs(2);

/// A count takes several times [`TARGET`] to reach a steady rate, so one that holds is raised a little.
const SLACK: f64 = 1.05;

/// After decisions for this long their rate is known, and after none for this long it is not.
const KNOWN_AFTER: Duration = Duration::from_secs(3);

/// Fewer requests never outrun it. If they are late, the queue is of someone else's making.
const MODEST: usize = 64;

#[derive(Clone, Default)]
pub struct Rate {
    /// When the first decision of the present run came.
    began: Option<Moment>,
    latest: Count,
    at_last_quick: Count,
}

/// A count of decisions that fades over [`TARGET`].
#[derive(Clone, Copy, Default)]
struct Count {
    value: f64,
    as_of: Moment,
}

impl Rate {
    pub fn add(&mut self, now: Moment, was_quick: bool) {
        if self.began.is_none() || self.latest.as_of + KNOWN_AFTER < now {
            self.began = Some(now);
        }
        self.latest = Count { value: self.latest.at(now) + 1.0, as_of: now };
        if was_quick {
            self.at_last_quick = self.latest;
        }
    }

    pub fn is_known(&self, now: Moment) -> bool {
        self.began.is_some_and(|began| began + KNOWN_AFTER <= now)
            && now <= self.latest.as_of + KNOWN_AFTER
    }

    /// Whether this many requests are as many as may be outstanding.
    pub fn is_outrun_by(&self, outstanding: usize, now: Moment) -> bool {
        let Count { value, as_of } = self.at_last_quick;
        let usual = if now < as_of + TARGET { value * SLACK } else { 0.0 };
        outstanding >= MODEST && outstanding as f64 >= self.latest.at(now).max(usual)
    }
}

impl Count {
    fn at(self, now: Moment) -> f64 {
        self.value * (-(now - self.as_of).div_duration_f64(TARGET)).exp()
    }
}
