//! Moving a cooperative from one shard to another.

mod pause;
mod times;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::CooperativeId;

pub use self::pause::MoveProgress;
pub(crate) use self::{pause::Pauses, times::OwnClock};
use crate::{Ledger, books::Books, cooperative::CooperativeState};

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
    /// Whether the destination has been sent all of this slot.
    pub fn is_copied(&self, _: usize) -> bool {
        false
    }

    /// Whether this copy was whole at the last comparison.
    pub fn is_shadow_sound(&self, _: usize) -> bool {
        false
    }

    /// The states of the cooperatives that the shard serves.
    pub fn served(&self) -> impl Iterator<Item = &CooperativeState> + Clone {
        self.cooperatives.iter().filter(|own| !own.is_shadow())
    }

    /// Whether the shard does not serve this slot, whatever the directory says.
    pub fn is_shadow(&self, slot: usize) -> bool {
        self.cooperatives[slot].is_shadow()
    }
}

impl CooperativeState {
    /// See [`Books::is_shadow`].
    pub fn is_shadow(&self) -> bool {
        !matches!(self.added.role, Role::Home)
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
