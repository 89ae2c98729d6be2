//! The requests that have been sent and depend on one shard, and whether that is enough of them.
//!
//! A backlog is *shut* when it has more than its [recent rate](Rate) decides in under a second. Further
//! requests are then held in the client, where they cost the replicas nothing and can still be refused. It
//! is *full*, and they are refused at once, when both of these hold besides:
//!
//! - A [`FEW`] of its requests are late. So a burst or a steep climb is not refused while the network
//!   keeps up, and neither is what arrives while a failed leader is replaced.
//! - With those held, it has more than the usual load leaves in a stumble.

use std::{collections::BTreeMap, time::Duration};

use tallyport_protocol::ShardId;

use super::rate::{Rate, STUMBLE};
use crate::clock::Moment;

/// A decision is late after this long, or after this many blocks if that is longer. It needs four.
const LATE: (Duration, u32) = (Duration::from_millis(500), 5);

/// A request is young for this many blocks.
const YOUNG_BLOCKS: u32 = 3;

/// This many may be sent for each that was decided in that time.
const GAIN: f64 = 1.5;

/// Fewer late requests than this are stragglers, and no sign of a queue.
const FEW: usize = 8;

pub struct Backlog {
    /// So many may be sent beyond what the rate allows.
    floor: usize,
    block_time: Duration,
    len: usize,
    /// How many were sent at each moment.
    sent: BTreeMap<Moment, usize>,
    /// How many also visit each other shard.
    also_on: BTreeMap<ShardId, usize>,
    decided: Rate,
    /// A moving average of how long they took.
    delay: Duration,
}

impl Backlog {
    pub fn new(floor: usize, block_time: Duration) -> Self {
        let ((sent, also_on), decided) = (Default::default(), Rate::new(late_after(block_time)));
        Self { floor, block_time, len: 0, sent, also_on, decided, delay: Duration::ZERO }
    }

    pub fn delay(&self) -> Duration {
        self.delay
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// How many count, if those that also visit an `overlooked` shard do not.
    pub fn len_without(&self, overlooked: impl Fn(ShardId) -> bool) -> usize {
        let excused = self.also_on.iter().filter(|&(&shard, _)| overlooked(shard));
        self.len.saturating_sub(excused.map(|(_, count)| count).sum())
    }

    pub fn is_shut(&self, now: Moment, overlooked: impl Fn(ShardId) -> bool) -> bool {
        if self.len < self.floor || self.is_new(now) {
            return false;
        }
        let most = self.floor + (self.decided.recent(now) * GAIN) as usize;
        self.len >= most && self.len_without(overlooked) >= most
    }

    /// Whether a backlog that is shut, and for which this many are `held`, is full.
    pub fn is_full(&self, now: Moment, held: usize) -> bool {
        let is_known = self.decided.is_known(now);
        let patience = if is_known { late_after(self.block_time) } else { STUMBLE };
        let late = self.sent.iter().take_while(|&(&sent, _)| sent + patience <= now);
        late.take(FEW).map(|(_, count)| count).sum::<usize>() >= FEW
            && self.len + held >= 2 * FEW + self.decided.usual(now) as usize
    }

    /// Adds a request that also visits these `others`.
    pub fn enter(&mut self, now: Moment, others: impl Iterator<Item = ShardId>) {
        self.len += 1;
        *self.sent.entry(now).or_default() += 1;
        others.for_each(|shard| *self.also_on.entry(shard).or_default() += 1);
    }

    /// Removes a request that entered at `sent`.
    pub fn leave(&mut self, sent: Moment, others: impl Iterator<Item = ShardId>) {
        self.len -= 1;
        take_one(&mut self.sent, sent);
        others.for_each(|shard| take_one(&mut self.also_on, shard));
        if self.len == 0 {
            self.delay = Duration::ZERO;
        }
    }

    /// Counts the decision on a request that is about to leave.
    pub fn decide(&mut self, now: Moment, sent: Moment, is_any_held: bool) {
        self.decided.add(now, !is_any_held && now - sent < late_after(self.block_time));
        self.delay = (self.delay * 15 + (now - sent)) / 16;
    }

    /// Whether there is no rate to go by yet, and no sign of a queue either. So a client that was idle
    /// sends a burst whole, and starts at full speed.
    fn is_new(&self, now: Moment) -> bool {
        let is_young = |&sent: &Moment| now < sent + self.block_time * YOUNG_BLOCKS;
        !self.decided.is_known(now) && self.sent.keys().next().is_none_or(is_young)
    }
}

pub fn late_after(block_time: Duration) -> Duration {
    LATE.0.max(block_time * LATE.1)
}

fn take_one<K: Ord>(counts: &mut BTreeMap<K, usize>, key: K) {
    let count = counts.get_mut(&key).expect("a request leaves once");
    *count -= 1;
    if *count == 0 {
        counts.remove(&key);
    }
}
