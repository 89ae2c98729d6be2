//! Back-pressure on one cooperative's requests to its home.
//!
//! A new request is refused while the [`Backlog`] on exactly its shards is full, or that on home
//! alone, which speaks for the many sets of shards too rare to measure. No request in either waits
//! for a shard that the new one avoids, so a stalled shard holds up only those who need it.
//!
//! It is also refused while the window, which bounds them all, is full. The window halves when more
//! than f replicas have lately said that they are busy, since at least one of them means it, and then
//! doubles every second until it is whole again.
//!
//! "Refused" promises that the request does not apply, so it cannot be said of one that may have
//! been sent before. Such repeats go beyond the window, into room kept for them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_protocol::{FAULTS, REPLICAS, ReplicaId, RequestId, Rules, ShardId};

use super::backlog::Backlog;
use crate::clock::Moment;

/// Busy answers never shrink a window below this.
const SMALLEST: usize = 16;

/// One backlog across shards may hold this many places for each that is free. So it never takes the
/// last, however long it waits.
const SHARE: usize = 3;

/// How long a busy answer counts.
const BUSY_FOR: Duration = Duration::from_secs(1);

/// The least time between two cuts: answers to what was sent before a cut say nothing about it.
const CUT_SPACING: Duration = Duration::from_millis(250);

const DOUBLING_MS: u128 = 1_000;

/// How many of the newest ids sent are remembered. Any older id may have been sent.
const REMEMBERED_IDS: usize = 4_096;

pub struct Window {
    /// By the shards involved, ascending. Only that on home alone is kept while empty, for its rate.
    backlogs: BTreeMap<Vec<ShardId>, Backlog>,
    home: ShardId,
    whole: usize,
    /// The bound on all requests, repeats included.
    ceiling: usize,
    outstanding: usize,
    /// When the window was last cut, and to what.
    cut: Option<(Moment, usize)>,
    busy_until: [Moment; REPLICAS],
    sent: BTreeSet<RequestId>,
    newest_forgotten: Option<RequestId>,
}

impl Window {
    pub fn new(home: ShardId, size: usize, rules: &Rules) -> Self {
        let remembered = rules.remembered_ids as usize;
        Self {
            backlogs: BTreeMap::new(),
            home,
            whole: size.min(remembered * 3 / 4).max(1),
            ceiling: remembered.saturating_sub(1).max(1),
            outstanding: 0,
            cut: None,
            busy_until: [Moment::ZERO; REPLICAS],
            sent: BTreeSet::new(),
            newest_forgotten: None,
        }
    }

    pub fn may_have_sent(&self, id: RequestId) -> bool {
        Some(id) <= self.newest_forgotten || self.sent.contains(&id)
    }

    /// Whether a request on these shards that was never sent before would get a place.
    pub fn has_room(&self, now: Moment, shards: &[ShardId]) -> bool {
        let free = self.size(now).saturating_sub(self.outstanding);
        let taken = self.backlogs.get(shards).filter(|_| shards.len() > 1).map_or(0, Backlog::len);
        taken < free * SHARE && !self.ahead_of(shards).any(|backlog| backlog.is_full(now))
    }

    /// How long requests like one on these shards have lately taken.
    pub fn delay(&self, shards: &[ShardId]) -> Duration {
        self.ahead_of(shards).map(Backlog::delay).max().unwrap_or_default()
    }

    /// Takes a place for a request, if there is one.
    pub fn enter(&mut self, now: Moment, id: RequestId, shards: &[ShardId]) -> bool {
        let repeat = self.may_have_sent(id);
        let fits =
            if repeat { self.outstanding < self.ceiling } else { self.has_room(now, shards) };
        if !fits {
            return false;
        }
        self.outstanding += 1;
        match self.backlogs.get_mut(shards) {
            Some(backlog) => backlog.enter(now),
            None => self.backlogs.entry(shards.to_vec()).or_default().enter(now),
        }
        if !repeat && self.sent.insert(id) && self.sent.len() > REMEMBERED_IDS {
            self.newest_forgotten = self.sent.pop_first();
        }
        true
    }

    /// Frees the place of a request that entered at `sent`, and was decided or given up on.
    pub fn leave(&mut self, shards: &[ShardId], sent: Moment, decided: Option<Moment>) {
        self.outstanding -= 1;
        let backlog = self.backlogs.get_mut(shards).expect("a request leaves once");
        backlog.leave(sent, decided);
        if backlog.len() == 0 && shards.len() > 1 {
            self.backlogs.remove(shards);
        }
    }

    /// Notes that a replica of home had no room for an outstanding request.
    pub fn busy(&mut self, now: Moment, from: ReplicaId) {
        if self.cut.is_some_and(|(at, _)| now < at + CUT_SPACING) {
            return;
        }
        self.busy_until[usize::from(from.index)] = now + BUSY_FOR;
        if self.busy_until.iter().filter(|&&until| now < until).count() > FAULTS {
            let in_use = self.size(now).min(self.outstanding);
            self.cut = Some((now, (in_use / 2).max(SMALLEST)));
            self.busy_until = [Moment::ZERO; REPLICAS];
        }
    }

    fn ahead_of(&self, shards: &[ShardId]) -> impl Iterator<Item = &Backlog> {
        [self.backlogs.get(&[self.home][..]), self.backlogs.get(shards)].into_iter().flatten()
    }

    fn size(&self, now: Moment) -> usize {
        let Some((at, size)) = self.cut else { return self.whole };
        let elapsed_ms = (now - at).as_millis();
        let doubled = (size as u128) << (elapsed_ms / DOUBLING_MS).min(32);
        let grown = doubled + doubled * (elapsed_ms % DOUBLING_MS) / DOUBLING_MS;
        grown.min(self.whole as u128) as usize
    }
}
