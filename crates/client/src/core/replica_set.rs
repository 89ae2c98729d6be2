//! Some of one shard's replicas.

use tallyport_protocol::ReplicaId;

/// A bit for each replica, by its index.
#[derive(Clone, Copy, Default)]
pub struct ReplicaSet(pub u8);

impl ReplicaSet {
    pub fn contains(self, replica: ReplicaId) -> bool {
        self.0 & (1 << replica.index) != 0
    }

    /// Returns whether the replica is new to the set.
    pub fn insert(&mut self, replica: ReplicaId) -> bool {
        let new = !self.contains(replica);
        self.0 |= 1 << replica.index;
        new
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }
}
