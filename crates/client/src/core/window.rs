//! The bound on all of one cooperative's requests, sent or deferred, and which of them may be refused.
//!
//! A new request is refused while the window is full. The window halves when more
//! than f replicas have lately said that they are busy, since at least one of them means it, and then
//! doubles every second until it is whole again.
//!
//! "Refused" promises that the request does not apply, so it cannot be said of one that may have
//! been sent before. Such repeats go beyond the window, into room kept for them.

use std::{collections::BTreeSet, time::Duration};

use tallyport_protocol::{FAULTS, REPLICAS, ReplicaId, RequestId, Rules};

use crate::clock::Moment;

/// Busy answers never shrink a window below this.
const SMALLEST: usize = 16;

/// The requests that wait for one other shard may hold this many places for each that is free. So they
/// never take the last, however long they wait.
const SHARE: usize = 3;

/// How long a busy answer counts.
const BUSY_FOR: Duration = Duration::from_secs(1);

/// The least time between two cuts: answers to what was sent before a cut say nothing about it.
const CUT_SPACING: Duration = Duration::from_millis(250);

const DOUBLING_MS: u128 = 1_000;

/// How many of the newest ids sent are remembered. Any older id may have been sent.
const REMEMBERED_IDS: usize = 4_096;

pub struct Window {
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
    pub fn new(size: usize, rules: &Rules) -> Self {
        let remembered = rules.remembered_ids as usize;
        Self {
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

    /// Notes that an id has left this client, and can no longer be refused.
    pub fn note_sent(&mut self, id: RequestId) {
        if Some(id) > self.newest_forgotten
            && self.sent.insert(id)
            && self.sent.len() > REMEMBERED_IDS
        {
            self.newest_forgotten = self.sent.pop_first();
        }
    }

    /// How many may be waiting for a shard when a new request visits it, unless the window is full.
    pub fn share(&self, now: Moment) -> Option<usize> {
        let share = self.size(now).saturating_sub(self.outstanding) * SHARE;
        // A shard's backlog has other cooperatives' requests too, and those take no place here.
        (share > 0).then_some(if self.outstanding < share { usize::MAX } else { share })
    }

    pub fn has_room_for_a_repeat(&self) -> bool {
        self.outstanding < self.ceiling
    }

    pub fn enter(&mut self) {
        self.outstanding += 1;
    }

    pub fn leave(&mut self) {
        self.outstanding -= 1;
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

    fn size(&self, now: Moment) -> usize {
        let Some((at, size)) = self.cut else { return self.whole };
        let elapsed_ms = (now - at).as_millis();
        let doubled = (size as u128) << (elapsed_ms / DOUBLING_MS).min(32);
        let grown = doubled + doubled * (elapsed_ms % DOUBLING_MS) / DOUBLING_MS;
        grown.min(self.whole as u128) as usize
    }
}
