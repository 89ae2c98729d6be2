//! How fast some requests are being decided, and so how many of them may be outstanding.
//!
//! By Little's law, a request behind as many as were decided in the last second waits a second. So each
//! limit is a count of decisions:
//!
//! | Count of | Allows | Because |
//! |---|---|---|
//! | The last half second | Half as many again to be sent | It grows with each round trip while the network keeps up, and falls at once when it does not |
//! | The time that even the quickest now take, up to a [`STUMBLE`] | The same | Sending less would not make a slow path quicker |
//! | The last half second, at the usual load | Three times as many more, if as many have been overtaken | Those are in no queue that the next would join |
//! | The last [`STUMBLE`] | As many to wait, sent or not | That is the wait that overload settles at |
//! | The one before all was last well | The same, for that long | A stumble of the network does not lower it, and a surge does not raise it |

use std::time::Duration;

use crate::clock::Moment;

/// For how long a network that has stopped is still offered its usual load.
pub const STUMBLE: Duration = Duration::from_secs(2);

/// This many may be sent for each that was decided.
const GAIN: f64 = 1.5;

/// A load of this many times the usual one is a surge.
const SURGE: f64 = 1.5;

/// At any less, each decision excuses up to this many that it has overtaken. Without a bound, a liar
/// that let the newest through could hide any queue.
const OVERTAKEN: f64 = 3.0;

/// The quickest decision counts as this much slower with each second since. Any faster, and the queue
/// of a surge would soon pass for a slow path.
const DRIFT: f64 = 0.25;

/// A count takes several times its span to reach a steady rate, so the usual one is raised a little.
const SLACK: f64 = 1.05;

/// After decisions for this long their rate is known, and after none for this long it is not.
const KNOWN_AFTER: Duration = Duration::from_secs(3);

pub struct Rate {
    /// When the first decision of the latest run came.
    began: Option<Moment>,
    recent: Count,
    steady: Count,
    /// Like `steady`, with the requests that may wait here but do not count once they are sent.
    served: Count,
    when_last_well: Count,
    /// Of the requests that were accepted or refused.
    offered: Count,
    quickest: Duration,
    /// A moving average of how long they took.
    delay: Duration,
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
        let (recent, steady) = (count(span), count(STUMBLE));
        let ([served, when_last_well, offered], [quickest, delay]) =
            ([steady; 3], [Duration::ZERO; 2]);
        Self { began: None, recent, steady, served, when_last_well, offered, quickest, delay }
    }

    pub fn add_offered(&mut self, now: Moment) {
        self.offered.add(now);
    }

    pub fn add(&mut self, now: Moment, took: Duration) {
        if self.is_cold(now) {
            self.began = Some(now);
        }
        self.quickest = took.min(self.quickest + (now - self.latest()).mul_f64(DRIFT));
        self.delay = (self.delay * 15 + took) / 16;
        self.recent.add(now);
        self.steady.add(now);
    }

    pub fn add_served(&mut self, now: Moment, is_all_well: bool) {
        self.served.add(now);
        if is_all_well {
            self.when_last_well = self.served;
        }
    }

    /// When the latest decision came.
    pub fn latest(&self) -> Moment {
        self.steady.as_of
    }

    /// How long the quickest of the latest decisions took.
    pub fn quickest(&self) -> Duration {
        self.quickest
    }

    pub fn delay(&self) -> Duration {
        self.delay
    }

    pub fn forget_delay(&mut self) {
        self.delay = Duration::ZERO;
    }

    pub fn is_known(&self, now: Moment) -> bool {
        !self.is_cold(now) && self.began.is_some_and(|began| began + KNOWN_AFTER <= now)
    }

    /// How many more may be sent, in place of as many that have been overtaken.
    pub fn most_overtaken(&self, now: Moment) -> usize {
        let is_surge = self.offered.at(now) > self.when_last_well.value * SURGE;
        if is_surge { 0 } else { (self.recent.at(now) * OVERTAKEN) as usize }
    }

    pub fn most_sent(&self, now: Moment) -> usize {
        let on_the_way = (self.quickest.div_duration_f64(STUMBLE) * GAIN).min(1.0);
        (self.recent.at(now) * GAIN).max(self.steady.at(now) * on_the_way) as usize
    }

    /// How many may wait, sent or not.
    pub fn most_waiting(&self, now: Moment) -> usize {
        let Count { value, as_of, .. } = self.when_last_well;
        let usual = if now < as_of + STUMBLE { value * SLACK } else { 0.0 };
        self.served.at(now).max(usual) as usize
    }

    fn is_cold(&self, now: Moment) -> bool {
        self.began.is_none() || self.latest() + KNOWN_AFTER < now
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
