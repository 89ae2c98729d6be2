//! One cooperative's outstanding requests on one set of shards, and how fast they are being decided.
//!
//! A backlog is *full* when both of these hold:
//!
//! - A [`FEW`] of its requests have waited [`PATIENCE`]. So a burst or a steep climb is never refused
//!   while the network keeps up, and neither is what arrives while a failed leader is replaced.
//! - It has outrun the [`Rate`] of its decisions. So under overload each decision makes room for one
//!   request, which keeps the network busy.
//!
//! All that is offered during that patience is admitted, and at five times capacity takes most of the
//! 10 s that are promised. So a backlog whose rate is known has less of it.

use std::{collections::BTreeMap, time::Duration};

use super::rate::Rate;
use crate::clock::Moment;

const PATIENCE: Duration = Duration::from_secs(1);

pub const PATIENCE_WHEN_KNOWN: Duration = Duration::from_millis(500);

/// Fewer late requests than this are stragglers, and no sign of a queue.
pub const FEW: usize = 16;

#[derive(Default)]
pub struct Backlog {
    /// How many were sent at each moment.
    sent: BTreeMap<Moment, usize>,
    len: usize,
    decided: Rate,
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
        let patience = if self.decided.is_known(now) { PATIENCE_WHEN_KNOWN } else { PATIENCE };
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
            self.decided.add(now, now - sent < PATIENCE_WHEN_KNOWN);
            self.delay = (self.delay * 15 + (now - sent)) / 16;
        }
        if self.len == 0 {
            self.delay = Duration::ZERO;
        }
    }
}
