//! How a client that talks only to its home gets the other shards' proofs of a commit.
//!
//! | The commit is | The client |
//! |---|---|
//! | Recent | Waits for its [relay](crate::core::relay) |
//! | Recent, and a proof is overdue | Looks it up at other replicas of home, which then fetch the proofs |
//! | Overdue for [`DIAL_AFTER`], or overdue and older than its call | Also asks the other shard itself, when it has a [link](crate::core::visits) to spare |
//! | Older than its call, and over [`RECENT`] old | Asks only the other shards, all at once |
//! | Across more shards than there are links, and overdue for [`RECENT`] | Also asks the other shards, all at once |
//!
//! Replicas relay only from memory, and a commit leaves that when its segment ends, however young it is.
//! So a lookup or a repeat of an old commit is a read of history, and does not wait for a spare link.
//! A call that ends in flight leaves its proofs to the [next](super::leftovers).

use std::{collections::BTreeSet, time::Duration};

use tallyport_protocol::{FAULTS, ShardId};

use super::{INTERVAL_STEP, WaitId, Waits, on_tick};
use crate::{
    clock::Moment,
    core::{ReplicaSet, routes::Routes, visits::LINKS},
};

/// How long after home's proof another shard's may be fetched through home alone.
const DIAL_AFTER: Duration = Duration::from_millis(1_500);

/// Replicas are unlikely to have in memory a commit that is older than this.
const RECENT: Duration = Duration::from_secs(3);

/// The shards that wait for a link, the next one first, each with the waits that need it.
pub type Queue = Vec<(ShardId, BTreeSet<WaitId>)>;

impl Waits {
    /// Starts the wait for the other shards, when home's commit and its request are known.
    pub(super) fn await_relay(&mut self, now: Moment, id: WaitId, routes: &mut Routes) {
        let wait = self.waits.get_mut(&id).expect("only waits await proofs");
        self.leftovers.give_to(wait);
        if wait.is_settled() {
            return self.end(now, id).conclude();
        }
        let mut wait = self.unfile(id);
        let home = wait.parts.iter_mut().find(|part| part.shard == wait.path.home);
        let home = home.expect("home is involved");
        let committed_ms = home.evidence.as_ref().map_or(0, |it| it.finality.header().time_ms);
        let age_ms = if wait.repeat { wait.date_ms.saturating_sub(committed_ms) } else { 0 };
        let age = Duration::from_millis(age_ms);
        let is_old = age > RECENT;
        home.asked = ReplicaSet::default();
        routes.relay().into_iter().for_each(|relay| _ = home.asked.insert(relay));

        // The relay asks other replicas when a proof is late, and is given the time for that too.
        let timing = self.network.timing();
        let patience_ms = timing.proof_delay_ms() * 5 / 4 + 4 * timing.crossing_ms();
        wait.due = on_tick(now + Duration::from_millis(patience_ms)).min(wait.deadline);
        wait.dials_from = Some(if age_ms > 0 { now } else { now + DIAL_AFTER });
        let is_wide = wait.parts.len() - 1 > LINKS;
        wait.unrationed_from = (age_ms > 0 || is_wide).then(|| now + RECENT.saturating_sub(age));
        (wait.retries, wait.is_old) = (0, is_old);
        if is_old {
            let answered = now + routes.visits.dial_time() + INTERVAL_STEP;
            wait.due = wait.due.max(on_tick(answered)).min(wait.deadline);
        }
        self.file(id, wait);
        if is_old {
            self.chase_abroad(now, id, routes);
        }
    }

    /// Asks again for the other shards' proofs.
    pub(super) fn chase_abroad(&mut self, now: Moment, id: WaitId, routes: &mut Routes) {
        let wait = self.waits.get_mut(&id).expect("only waits are chased");
        let (is_first, key) = (wait.retries == 0, wait.key);
        let (is_unrationed, home) = (wait.is_unrationed(now), wait.path.home);
        let may_dial = wait.dials_from.is_some_and(|from| from <= now);
        routes.follow(now, home);
        for part in &mut wait.parts {
            let is_lacking = part.evidence.is_none() && may_dial;
            if (part.shard == home && !wait.is_old) || (is_lacking && is_unrationed) {
                // Of the first replica and the next f, one is correct.
                let is_first = is_first && (part.shard == home || part.asked.len() == 0);
                for _ in 0..if is_first { 1 } else { FAULTS } {
                    let standby = routes.followed(part.shard).into_iter().flatten();
                    let known = { standby }.find(|&replica| part.asked.insert(replica));
                    let open = || routes.visits.open_to(part.shard, part.asked);
                    let next = known.or_else(open).inspect(|&it| _ = part.asked.insert(it));
                    let next = next.or_else(|| routes.rotate(now, part.shard, &mut part.asked));
                    let Some(replica) = next else { break };
                    routes.look_up(now, replica, key);
                    routes.visits.exempt(replica);
                }
            } else if is_lacking {
                match routes.visits.open_to(part.shard, part.asked) {
                    Some(replica) => {
                        part.asked.insert(replica);
                        routes.look_up(now, replica, key);
                    }
                    None => match self.queue.iter_mut().find(|(shard, _)| *shard == part.shard) {
                        Some((_, waits)) => _ = waits.insert(id),
                        None => self.queue.push((part.shard, [id].into())),
                    },
                }
            }
        }
    }

    /// Dials the shards at the head of the queue, for as long as there are links to spare.
    pub(super) fn pay_visits(&mut self, now: Moment, routes: &mut Routes) {
        routes.visits.close_idle(now, &mut routes.outbox);
        while !self.queue.is_empty() && routes.visits.room_at() <= now {
            let (shard, ids) = self.queue.remove(0);
            let mut host = None;
            for id in ids {
                let wait = self.waits.get_mut(&id).filter(|it| !it.is_unrationed(now));
                let Some(part) = wait.and_then(|it| it.missing(shard)) else { continue };
                host = host.or_else(|| routes.rotate(now, shard, &mut part.asked));
                let Some(replica) = host else { break };
                part.asked.insert(replica);
                routes.visits.make_room(replica, &mut routes.outbox);
                routes.look_up(now, replica, id.0);
            }
        }
    }

    /// When the next shard in the queue can be dialled.
    pub fn next_visit(&self, routes: &Routes) -> Option<Moment> {
        (!self.queue.is_empty()).then(|| routes.visits.room_at())
    }
}
