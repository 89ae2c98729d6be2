//! How fast some requests are being decided.
//!
//! By Little's law, a request behind as many as were decided in the last second waits a second. So the
//! limits on a backlog are counts of decisions, and there are two:
//!
//! - The *recent* count more than doubles with each round trip while the network keeps up, and falls
//!   within half a second when it does not.
//! - The *usual* count is that of the [`STUMBLE`] before all was last well, and holds for as long after
//!   that. So a stumble of the network, as on a slow disk, does not lower it, and a surge does not raise it.

use std::time::Duration;

use crate::clock::Moment;

/// For how long a network that has stopped is still offered its usual load.
pub const STUMBLE: Duration = Duration::from_secs(2);

/// A count takes several times its span to reach a steady rate, so the usual one is raised a little.
const SLACK: f64 = 1.05;

/// After decisions for this long their rate is known, and after none for this long it is not.
const KNOWN_AFTER: Duration = Duration::from_secs(3);

pub struct Rate {
    /// When the first decision of the latest run came.
    began: Option<Moment>,
    recent: Count,
    steady: Count,
    when_last_well: Count,
}

/// A count of decisions that fades over its span.
#[derive(Clone, Copy)]
struct Count {
    value: f64,
    as_of: Moment,
    span: Duration,
}

impl Rate {
    /// The recent count is for this `span`.
    pub fn new(span: Duration) -> Self {
        let count = |span| Count { value: 0.0, as_of: Moment::ZERO, span };
        let steady = count(STUMBLE);
        Self { began: None, recent: count(span), steady, when_last_well: steady }
    }

    pub fn add(&mut self, now: Moment, is_all_well: bool) {
        if self.is_cold(now) {
            self.began = Some(now);
        }
        self.recent.add(now);
        self.steady.add(now);
        if is_all_well {
            self.when_last_well = self.steady;
        }
    }

    /// Whether there has been no decision lately.
    fn is_cold(&self, now: Moment) -> bool {
        self.began.is_none() || self.steady.as_of + KNOWN_AFTER < now
    }

    pub fn is_known(&self, now: Moment) -> bool {
        !self.is_cold(now) && self.began.is_some_and(|began| began + KNOWN_AFTER <= now)
    }

    pub fn recent(&self, now: Moment) -> f64 {
        self.recent.at(now)
    }

    pub fn usual(&self, now: Moment) -> f64 {
        let Count { value, as_of, .. } = self.when_last_well;
        if now < as_of + STUMBLE { value * SLACK } else { 0.0 }
    }
}

impl Count {
    fn add(&mut self, now: Moment) {
        (self.value, self.as_of) = (self.at(now) + 1.0, now);
    }

    fn at(self, now: Moment) -> f64 {
        self.value * (-(now - self.as_of).div_duration_f64(self.span)).exp()
    }
}
