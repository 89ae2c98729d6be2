//! One frame for each block of home, which [leaves](crate::core::routes::Departure) just in time for it.
//!
//! A packet costs more than the requests in it, and a request that reaches a proposer early only waits
//! there. So requests wait here instead. Each rides in the frames of up to f + 1 proposers, of which one
//! is correct, and gets off once home has decided it.
//!
//! | A request that | Goes |
//! |---|---|
//! | Is the only one aboard | At once |
//! | Has other payers | At once, and also to a near replica, which sends their shards its previews |
//! | Has not been sent | In the next frame |
//! | Has been sent, and could not have been decided yet | As a spare, in any frame that goes anyway |
//! | Should have been decided | In the next frame |
//!
//! Without a forecast, or with no seat left, a request goes straight to two likely proposers. Both may lie,
//! and where blocks are slow a transfer across shards has no time to find that out. It then goes to a third replica too.

use std::mem;

use tallyport_protocol::{FAULTS, Header, ReplicaId, ShardId, SignedRequest};

use super::{
    WaitId, Waits,
    wait::{Call, Wait},
};
use crate::{
    clock::Moment,
    core::routes::{Departure, Routes},
};

/// So many requests share the cost of any packet. More would mean a queue, which copies only lengthen.
const SEATS: usize = 512;

/// Two forecasts that are this close are of one block.
const SAME_SLOT_MS: u64 = 10;

/// Blocks are slow if they are this far apart though they have this much room, so that it is not for want of CPU.
const SLOW_BEAT_MS: u16 = 250;
const AMPLE_PERCENT: u8 = 75;

/// The requests on their way to home. Only a client that has one home takes soundings.
#[derive(Default)]
pub(super) struct Shuttle {
    /// Each with the moment from which it is worth a frame of its own.
    riders: Vec<(WaitId, Moment)>,
    /// The slot of the last block whose frame has left.
    served_ms: u64,
    /// When the next frame leaves.
    due: Option<Moment>,
}

impl Shuttle {
    pub fn due(&self) -> Option<Moment> {
        self.due
    }

    /// Those of the blocks after the last that has had its frame.
    fn departures<'a>(
        &self,
        now: Moment,
        home: ShardId,
        routes: &'a Routes,
    ) -> impl Iterator<Item = Departure> + use<'a> {
        let served_ms = self.served_ms;
        routes.departures(now, home).filter(move |it| it.due_ms.abs_diff(served_ms) > SAME_SLOT_MS)
    }
}

impl Waits {
    /// Starts a request that has been filed on its way to home.
    pub(super) fn dispatch(&mut self, now: Moment, id: WaitId, routes: &mut Routes) {
        self.run_shuttle(now, routes);
        let Self { waits, shuttle, .. } = self;
        let wait = waits.get_mut(&id).expect("it has been filed");
        let next = shuttle.departures(now, wait.path.home, routes).next();
        let Some(next) = next.filter(|_| shuttle.riders.len() < SEATS) else {
            return wait.send_to_two(now, routes);
        };
        // Home tells the other payers' shards as soon as it has the request, and they too need blocks.
        let has_other_payers = wait.signed().is_some_and(|it| it.signatures.len() > 1);
        let mut wanted = Moment::ZERO;
        if shuttle.riders.is_empty() || has_other_payers {
            wanted = next.decided_by;
            wait.send_to(now, next.to, routes);
        }
        if has_other_payers {
            // The next two proposers coalesce their wake-ups until their block is due, and may be far away.
            let asleep =
                Vec::from_iter(routes.departures(now, wait.path.home).take(2).map(|it| it.to));
            let mut near = routes.relay().into_iter().chain(routes.ranked(now, wait.path.home));
            if let Some(awake) = near.find(|it| !asleep.contains(it)) {
                wait.send_to(now, awake, routes);
            }
        }
        shuttle.riders.push((id, wanted));
        let due = next.at.max(wanted);
        shuttle.due = Some(shuttle.due.map_or(due, |old| old.min(due)));
    }

    /// When the next frame for `home` would leave, if there is a forecast.
    pub fn next_departure(&self, now: Moment, home: ShardId, routes: &Routes) -> Option<Moment> {
        Some(self.shuttle.departures(now, home, routes).next()?.at)
    }

    /// Sends the frame that is due, if one is, and sets the time of the next.
    pub(super) fn run_shuttle(&mut self, now: Moment, routes: &mut Routes) {
        let Self { waits, shuttle, .. } = self;
        while shuttle.due.take_if(|due| *due <= now).is_some() {
            shuttle
                .riders
                .retain(|(id, _)| waits.get_mut(id).is_some_and(|it| it.needs_a_proposer()));
            let Some(home) = shuttle.riders.first().map(|(id, _)| waits[id].path.home) else {
                return;
            };
            let is_wanted = |Departure { to, at, .. }: &Departure| {
                shuttle.riders.iter().any(|(id, from)| from <= at && !waits[id].was_sent_to(*to))
            };
            let Some(next) = shuttle.departures(now, home, routes).find(is_wanted) else {
                for (id, _) in mem::take(&mut shuttle.riders) {
                    waits.entry(id).and_modify(|wait| wait.send_to_two(now, routes));
                }
                return;
            };
            shuttle.due = Some(next.at);
            if next.at <= now {
                shuttle.served_ms = next.due_ms;
                for (id, wanted) in &mut shuttle.riders {
                    let Some(wait) = waits.get_mut(id) else { continue };
                    if *wanted <= next.at {
                        *wanted = next.decided_by;
                        wait.send_to(now, next.to, routes);
                    } else if let Some(signed) = wait.entrust(next.to) {
                        routes.outbox.spare(next.to, signed);
                    }
                }
            }
        }
    }
}

impl Wait {
    fn signed(&self) -> Option<&SignedRequest> {
        match &self.call {
            Call::Submit { signed, .. } => Some(signed),
            Call::Lookup { .. } => None,
        }
    }

    fn needs_a_proposer(&mut self) -> bool {
        self.missing(self.path.home).is_some_and(|home| home.asked.len() <= FAULTS)
    }

    fn was_sent_to(&self, replica: ReplicaId) -> bool {
        self.parts.iter().any(|part| part.shard == replica.shard && part.asked.contains(replica))
    }

    /// The request, for a replica of home that has not been sent it.
    fn entrust(&mut self, replica: ReplicaId) -> Option<&SignedRequest> {
        let is_new = self.missing(replica.shard).is_none_or(|home| home.asked.insert(replica));
        self.signed().filter(|_| is_new)
    }

    fn send_to(&mut self, due: Moment, replica: ReplicaId, routes: &mut Routes) {
        self.entrust(replica).inspect(|signed| routes.outbox.submit(replica, signed, due));
    }

    fn send_to_two(&mut self, now: Moment, routes: &mut Routes) {
        let now_ms = self.date_ms + (now - self.began).as_millis() as u64;
        for (replica, due) in routes.proposers(now, now_ms, self.path.home).into_iter().flatten() {
            self.send_to(due, replica, routes);
        }
        let is_slow = |tip: &Header| {
            tip.beat_ms >= SLOW_BEAT_MS && tip.grant().spare_percent >= AMPLE_PERCENT
        };
        if self.path.shards.len() > 1 && routes.tip(self.path.home).is_some_and(is_slow) {
            let mut ranked = routes.ranked(now, self.path.home).into_iter();
            if let Some(third) =
                ranked.find(|&it| !self.was_sent_to(it)).filter(|_| self.needs_a_proposer())
            {
                self.send_to(now, third, routes);
            }
        }
    }
}
