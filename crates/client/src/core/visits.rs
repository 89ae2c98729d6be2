//! The links of a client that talks only to its home, to replicas of other shards.
//!
//! When a shard stalls, every client finds its proofs overdue at once. So a client has only [`LINKS`]
//! such links, shards queue for them, and a link is kept for a while before it makes room for another.
//! That bounds the dials as well as the connections. A link that has been idle is closed.

use std::{collections::BTreeMap, time::Duration};

use tallyport_protocol::{ReplicaId, ShardId};

use super::{ReplicaSet, outbox::Outbox};
use crate::clock::Moment;

/// The most links that overdue proofs may take. With home's seven, 400 clients have 4,400.
const LINKS: usize = 4;

/// How long a link keeps its place if its replica answers, and if it does not.
const SHORTEST_STAY: Duration = Duration::from_millis(250);
const LONGEST_STAY: Duration = Duration::from_secs(1);

/// A link on which nothing has been asked for this long is closed.
const IDLE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Visits {
    links: BTreeMap<ReplicaId, Visit>,
}

struct Visit {
    opened: Moment,
    /// Until when it keeps its place.
    stays_until: Moment,
    last_asked: Moment,
}

impl Visits {
    /// Notes that a replica is being asked, which dials it if need be.
    pub fn asked(&mut self, now: Moment, replica: ReplicaId) {
        let new = Visit { opened: now, stays_until: now + LONGEST_STAY, last_asked: now };
        self.links.entry(replica).or_insert(new).last_asked = now;
    }

    pub fn answered(&mut self, replica: ReplicaId) {
        if let Some(visit) = self.links.get_mut(&replica) {
            visit.stays_until = visit.opened + SHORTEST_STAY;
        }
    }

    pub fn left(&mut self, replica: ReplicaId) {
        self.links.remove(&replica);
    }

    /// A replica of `shard` that needs no dial, and is not among `asked`.
    pub fn open_to(&self, shard: ShardId, asked: ReplicaSet) -> Option<ReplicaId> {
        shard.replicas().find(|it| self.links.contains_key(it) && !asked.contains(*it))
    }

    /// When there is room for another link.
    pub fn room_at(&self) -> Moment {
        let stays = self.links.values().map(|visit| visit.stays_until);
        stays.min().filter(|_| self.links.len() >= LINKS).unwrap_or(Moment::ZERO)
    }

    /// Makes [room](Self::room_at) for a link to `replica`, by closing the one whose stay ended first.
    pub fn make_room(&mut self, replica: ReplicaId, outbox: &mut Outbox) {
        if self.links.len() >= LINKS
            && !self.links.contains_key(&replica)
            && let Some((&first, _)) = self.links.iter().min_by_key(|(_, it)| it.stays_until)
        {
            self.links.remove(&first);
            outbox.disconnect(first);
        }
    }

    pub fn close_idle(&mut self, now: Moment, outbox: &mut Outbox) {
        let idle = self.links.extract_if(.., |_, visit| visit.last_asked + IDLE <= now);
        idle.for_each(|(replica, _)| outbox.disconnect(replica));
    }

    pub fn next_idle(&self) -> Option<Moment> {
        self.links.values().map(|visit| visit.last_asked + IDLE).min()
    }
}
