//! A client's links to replicas of shards that are not its home.
//!
//! When a shard stalls, every client finds its proofs overdue at once. So a client has only [`LINKS`]
//! such links, shards queue for them, and a link is kept for a while before it makes room for another.
//! That bounds the dials as well as the connections.
//!
//! A proof that no relay will bring cannot wait in that queue. Its link is *unrationed*: it takes none
//! of those places, and never makes room. Either kind is closed once it has been idle.

use std::{collections::BTreeMap, time::Duration};

use tallyport_protocol::{ReplicaId, ShardId, Timing};

use super::{outbox::Outbox, replica_set::ReplicaSet};
use crate::clock::Moment;

/// The most links that overdue proofs may take. With home's seven, 400 clients have 4,400.
pub const LINKS: usize = 4;

/// How long a link keeps its place if its replica answers, and if it does not. The dial is on top of the second.
const SHORTEST_STAY: Duration = Duration::from_millis(250);
const LONGEST_STAY: Duration = Duration::from_secs(1);

/// A link on which nothing has been asked for this long is closed.
const IDLE: Duration = Duration::from_secs(5);

/// The round trips before a new link has brought an answer: TCP's, the handshake's, the welcome's and
/// the question's.
const DIAL_ROUND_TRIPS: u64 = 4;

pub struct Visits {
    links: BTreeMap<ReplicaId, Visit>,
    dial_time: Duration,
}

struct Visit {
    opened: Moment,
    /// Until when it keeps its place, unless it is unrationed.
    stays_until: Option<Moment>,
    last_asked: Moment,
}

impl Visits {
    pub fn new(timing: &Timing) -> Self {
        let dial_ms = DIAL_ROUND_TRIPS * u64::from(timing.round_trip_ms);
        Self { links: BTreeMap::new(), dial_time: Duration::from_millis(dial_ms) }
    }

    /// The least time that a replica which must be dialled takes to answer.
    pub fn dial_time(&self) -> Duration {
        self.dial_time
    }

    /// Notes that a replica is being asked, which dials it if need be.
    pub fn asked(&mut self, now: Moment, replica: ReplicaId) {
        let stays_until = Some(now + self.dial_time + LONGEST_STAY);
        let new = Visit { opened: now, stays_until, last_asked: now };
        self.links.entry(replica).or_insert(new).last_asked = now;
    }

    /// Makes the link to a replica unrationed, if there is one.
    pub fn exempt(&mut self, replica: ReplicaId) {
        self.links.entry(replica).and_modify(|visit| visit.stays_until = None);
    }

    pub fn answered(&mut self, replica: ReplicaId) {
        if let Some(visit) = self.links.get_mut(&replica) {
            visit.stays_until = visit.stays_until.map(|_| visit.opened + SHORTEST_STAY);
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
        self.first_to_leave().map_or(Moment::ZERO, |(stays_until, _)| stays_until)
    }

    /// The rationed link whose stay ends first, if all places are taken.
    fn first_to_leave(&self) -> Option<(Moment, ReplicaId)> {
        let stays = self.links.iter().filter_map(|(&to, visit)| Some((visit.stays_until?, to)));
        stays.clone().min().filter(|_| stays.count() >= LINKS)
    }

    /// Makes [room](Self::room_at) for a link to `replica`, by closing the one whose stay ended first.
    pub fn make_room(&mut self, replica: ReplicaId, outbox: &mut Outbox) {
        if !self.links.contains_key(&replica)
            && let Some((_, first)) = self.first_to_leave()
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
