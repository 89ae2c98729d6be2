//! Moving a cooperative from one shard to another.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::CooperativeId;

use crate::{Ledger, books::Books};

/// What a slot is to its shard.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) enum Role {
    /// The shard serves its cooperative.
    #[default]
    Home,
    /// It has a copy, which has not been handed over.
    Shadow,
}

impl Books {
    /// Whether the shard does not serve this slot, whatever the directory says.
    pub fn is_shadow(&self, slot: usize) -> bool {
        !matches!(self.cooperatives[slot].added.role, Role::Home)
    }
}

impl Ledger {
    /// The slot of a cooperative that this shard serves.
    pub(crate) fn slot(&self, id: CooperativeId) -> Option<usize> {
        self.network.slot(self.header.shard, id).filter(|&slot| !self.books.is_shadow(slot))
    }

    /// All such cooperatives, ascending, each after its slot.
    pub(crate) fn served(&self) -> impl Iterator<Item = (usize, CooperativeId)> {
        let residents = self.network.resident_slots(self.header.shard);
        residents.filter(|&(slot, _)| !self.books.is_shadow(slot))
    }
}
