//! Which replicas of one shard are followed, and which are avoided.
//!
//! Two are followed, so that a decision arrives on time though one has failed. Each is the other's
//! watchdog: when any replica is first with a decision, the followed ones owe its block or a later one,
//! and one whose debt grows old is replaced. Two liars can pay with blocks that have nothing of use, so
//! both are also replaced when only others are ever first.

use std::{array, time::Duration};

use tallyport_protocol::{Network, REPLICAS, ReplicaId, ShardId};

use super::replica_set::ReplicaSet;
use crate::clock::Moment;

/// How many replicas of a shard are followed.
pub const REDUNDANCY: usize = 2;

/// How long a followed replica may owe a block, or half of what the block's decisions took if that
/// is longer: under load healthy replicas drift apart, and each replacement adds to the load.
const SILENCE: Duration = Duration::from_millis(250);

/// How long other replicas may be first with every decision, or half of what those took if that is longer.
const OUTRUN_FOR: Duration = Duration::from_secs(1);

/// The step between a client's choices in a shard. Neighbours lead one after the other, and so tend
/// to be attacked together.
const STRIDE: usize = 3;

pub struct Following {
    /// This client's order of preference, from a start that is usually random, so that clients spread evenly.
    order: [ReplicaId; REPLICAS],
    /// The replicas that share a site with each.
    neighbours: [ReplicaSet; REPLICAS],
    avoided_until: [Moment; REPLICAS],
    followed: Vec<Followed>,
    /// Since when no followed replica has been first with a decision, though others have.
    outrun_since: Option<Moment>,
    /// The last replica to be first with an answer, which is likeliest to have the newest block.
    pub favourite: Option<ReplicaId>,
}

struct Followed {
    replica: ReplicaId,
    /// The height of a block that another replica has delivered and this one has not, and since when.
    debt: Option<(u64, Moment)>,
    /// When it last delivered a block.
    heard: Moment,
}

impl Following {
    pub fn new(network: &Network, shard: ShardId, start: usize) -> Self {
        let site = |replica| network.replica(replica).map(|entry| &entry.site);
        let neighbours = |index: usize| {
            let near = shard.replicas().filter(|&it| site(it) == site(shard.replica(index as u8)));
            ReplicaSet(near.map(|it| 1 << it.index).sum())
        };
        Self {
            order: array::from_fn(|step| shard.replica(((start + step * STRIDE) % REPLICAS) as u8)),
            neighbours: array::from_fn(neighbours),
            avoided_until: Default::default(),
            followed: Vec::new(),
            outrun_since: None,
            favourite: None,
        }
    }

    pub fn followed(&self) -> [Option<ReplicaId>; REDUNDANCY] {
        array::from_fn(|place| self.followed.get(place).map(|followed| followed.replica))
    }

    pub fn follows(&self, replica: ReplicaId) -> bool {
        self.followed.iter().any(|followed| followed.replica == replica)
    }

    pub fn is_usable(&self, now: Moment, replica: ReplicaId) -> bool {
        self.avoided_until(replica) <= now
    }

    /// Whom to follow next, if too few are. It prefers a replica that is not `absent` from its turns to lead,
    /// then one that would not be lost with the other's site, then the one that failed longest ago.
    pub fn candidate(&self, now: Moment, absent: ReplicaSet) -> Option<ReplicaId> {
        (self.order.into_iter())
            .take_while(|_| self.followed.len() < REDUNDANCY)
            .filter(|&replica| self.is_usable(now, replica) && !self.follows(replica))
            .min_by_key(|&replica| {
                let is_beside =
                    self.followed.iter().any(|it| self.share_a_site(it.replica, replica));
                (absent.contains(replica), is_beside, self.avoided_until(replica))
            })
    }

    /// Who must give way if `replica` is to be followed: one in its own site, or else `otherwise`.
    pub fn in_the_way_of(
        &self,
        replica: ReplicaId,
        otherwise: Option<ReplicaId>,
    ) -> Option<ReplicaId> {
        let followed = self.followed.iter().map(|it| it.replica);
        let worst =
            followed.max_by_key(|&it| (self.share_a_site(it, replica), Some(it) == otherwise));
        worst.filter(|_| self.followed.len() == REDUNDANCY)
    }

    pub fn add(&mut self, now: Moment, replica: ReplicaId) {
        self.followed.push(Followed { replica, debt: None, heard: now });
        self.outrun_since = None;
    }

    /// Returns whether the replica was being followed.
    pub fn remove(&mut self, replica: ReplicaId) -> bool {
        self.followed.extract_if(.., |followed| followed.replica == replica).count() > 0
    }

    pub fn pardon(&mut self, index: usize) {
        self.avoided_until[index] = Moment::default();
    }

    pub fn avoid(&mut self, replica: ReplicaId, until: Moment) {
        self.avoided_until[usize::from(replica.index)] = self.avoided_until(replica).max(until);
        self.favourite.take_if(|favourite| *favourite == replica);
    }

    /// Picks a replica that is not in `asked` and adds it, starting over when all have been. There
    /// is none while the whole shard is being avoided.
    pub fn rotate(&self, now: Moment, asked: &mut ReplicaSet) -> Option<ReplicaId> {
        // The followed replicas come last: had they a decision, they would have sent it.
        let usable = self.order.into_iter().filter(|&replica| self.is_usable(now, replica));
        let next =
            usable.min_by_key(|&replica| (asked.contains(replica), self.follows(replica)))?;
        if !asked.insert(next) {
            *asked = ReplicaSet::default();
            asked.insert(next);
        }
        Some(next)
    }

    /// All of the replicas, the likeliest to answer first.
    pub fn ranked(&self, now: Moment) -> [ReplicaId; REPLICAS] {
        let mut order = self.order;
        order.sort_by_key(|&it| {
            (self.avoided_until(it).max(now), self.favourite != Some(it), !self.follows(it))
        });
        order
    }

    /// Clears a replica's debt if this block is as new. An older one it may never send, having been
    /// followed too late for it.
    pub fn delivered(&mut self, now: Moment, from: ReplicaId, height: u64) {
        if let Some(followed) = self.followed.iter_mut().find(|each| each.replica == from) {
            followed.heard = now;
            followed.debt.take_if(|(owed, _)| *owed <= height);
        }
    }

    /// Notes that `from` was first with a block that every followed replica should send, and for
    /// how long its decisions were awaited. Returns those that must be replaced.
    pub fn delivered_first(
        &mut self,
        now: Moment,
        from: ReplicaId,
        height: u64,
        awaited: Duration,
    ) -> Vec<ReplicaId> {
        self.favourite = Some(from);
        self.outrun_since = (!self.follows(from)).then(|| self.outrun_since.unwrap_or(now));
        let (mut silent, patience) = (Vec::new(), SILENCE.max(awaited / 2));
        let are_useless =
            self.outrun_since.is_some_and(|since| since + OUTRUN_FOR.max(patience) <= now);
        for followed in &mut self.followed {
            if followed.replica == from {
                followed.debt = None;
            } else if are_useless || followed.debt.get_or_insert((height, now)).1 + patience <= now
            {
                silent.push(followed.replica);
            }
        }
        silent
    }

    /// Since when a followed replica has been in debt or, if it owes a block before `height` too, silent.
    pub fn failing_since(&self, replica: ReplicaId, height: u64) -> Option<Moment> {
        let followed = self.followed.iter().find(|it| it.replica == replica)?;
        let (owed, since) = followed.debt?;
        Some(if owed < height { since.min(followed.heard) } else { since })
    }

    fn avoided_until(&self, replica: ReplicaId) -> Moment {
        self.avoided_until[usize::from(replica.index)]
    }

    fn share_a_site(&self, one: ReplicaId, other: ReplicaId) -> bool {
        self.neighbours[usize::from(one.index)].contains(other)
    }
}
