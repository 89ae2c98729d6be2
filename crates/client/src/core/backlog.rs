//! One cooperative's outstanding requests on one set of shards, and how fast they are being decided.
//!
//! A backlog is *full* when both of these hold:
//!
//! - A [`FEW`] of its requests have waited [`PATIENCE`]. So a burst or a steep climb is never refused
//!   while the network keeps up, and neither is what arrives while a failed leader is replaced.
//! - It holds more than has been decided in the last [`TARGET`]. By Little's law a new request would
//!   then wait longer than that. So under overload each decision makes room for one request, which
//!   keeps the network busy.
//!
//! All that is offered during that patience is admitted, and at five times capacity takes most of the
//! 10 s that are promised. So a backlog whose rate is [known](KNOWN_AFTER) has less of it.

use std::{collections::BTreeMap, time::Duration};

use crate::clock::Moment;

const PATIENCE: Duration = Duration::from_secs(1);

/// A backlog that has had decisions for this long has measured their rate.
const KNOWN_AFTER: Duration = Duration::from_secs(3);

pub const PATIENCE_WHEN_KNOWN: Duration = Duration::from_millis(500);

/// The wait that overload settles at.
const TARGET: Duration = Duration::from_secs(2);

/// Fewer late requests than this are stragglers, and no sign of a queue.
pub const FEW: usize = 16;

/// A smaller backlog is never full. If it is late, the queue is of someone else's making.
const MODEST: usize = 64;

#[derive(Default)]
pub struct Backlog {
    /// How many were sent at each moment.
    sent: BTreeMap<Moment, usize>,
    len: usize,
    decided: Rate,
    /// When the first was.
    first_decided: Option<Moment>,
    /// A moving average of how long they took.
    delay: Duration,
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn delay(&self) -> Duration {
        self.delay
    }

    pub fn is_full(&self, now: Moment) -> bool {
        let is_known = self.first_decided.is_some_and(|first| first + KNOWN_AFTER <= now);
        let patience = if is_known { PATIENCE_WHEN_KNOWN } else { PATIENCE };
        let late = self.sent.iter().take_while(|&(&sent, _)| sent + patience <= now);
        late.take(FEW).map(|(_, count)| count).sum::<usize>() >= FEW
            && self.decided.is_outrun_by(self.len, now)
    }

    pub fn enter(&mut self, now: Moment) {
        *self.sent.entry(now).or_default() += 1;
        self.len += 1;
    }

    /// Removes a request that entered at `sent`, and was decided or given up on.
    pub fn leave(&mut self, sent: Moment, decided: Option<Moment>) {
        let count = self.sent.get_mut(&sent).expect("a request leaves once");
        *count -= 1;
        if *count == 0 {
            self.sent.remove(&sent);
        }
        self.len -= 1;
        if let Some(now) = decided {
            self.decided.add(now);
            self.first_decided.get_or_insert(now);
            self.delay = (self.delay * 15 + (now - sent)) / 16;
        }
    }
}

/// A count of decisions that fades over [`TARGET`].
#[derive(Clone, Default)]
pub struct Rate {
    count: f64,
    as_of: Moment,
}

impl Rate {
    pub fn add(&mut self, now: Moment) {
        *self = Self { count: self.lately(now) + 1.0, as_of: now };
    }

    /// Whether one more than this many requests would wait longer than [`TARGET`].
    pub fn is_outrun_by(&self, outstanding: usize, now: Moment) -> bool {
        outstanding >= MODEST && outstanding as f64 >= self.lately(now)
    }

    fn lately(&self, now: Moment) -> f64 {
        self.count * (-(now - self.as_of).div_duration_f64(TARGET)).exp()
    }
}
