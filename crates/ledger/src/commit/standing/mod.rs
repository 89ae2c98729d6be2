//! Standing votes, with which a commit takes two blocks and holds nothing.
//!
//! ```text
//!        home                              a giver, which is only credited
//!   keep the vote          ◀── Standing ──  "these accounts can be paid"
//!                          ─── Heeded ───▶
//!   start: apply own legs  ─── Credit ───▶  apply
//! ```
//!
//! The only reason to refuse a credit is its account's status, so a shard can say yes in advance.
//! If standing votes cover all of a transfer's legs on other shards, home commits it in its first
//! block. Any other transfer takes the full vote. So home never aborts for want of a standing vote,
//! and a giver can be lazy: it votes only for homes that ask it something.
//!
//! | Rule | Why | In |
//! |---|---|---|
//! | A vote counts only in the block that decides | It may be withdrawn in the next | `relying.rs` |
//! | It binds its giver until home has heeded the next | Credits may be on their way | `giving.rs` |
//! | It counts only while its giver is known to be up | A commit cannot be taken back | `lease.rs` |
//! | Its stream has a window | Nor can a giver turn credits away | `../room.rs` |
//!
//! The first two keep the invariant *Covered*. The others only limit how long money is in flight.

mod covers;
mod giving;
mod lease;
mod relying;
mod shared;

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_format_1 as format_1;
use tallyport_protocol::{AccountStatus, CooperativeId, Cover, Domain, Network, ShardId};

use self::{covers::Covers, giving::Given, lease::Lease, shared::SharedList};
use crate::accounts::Table;

const GIVEN: Domain = Domain::new("tallyport given votes");
const HELD: Domain = Domain::new("tallyport held votes");

/// The standing votes between this shard and all others.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Standing {
    /// The accounts that this shard would vote for now. All take credits.
    offer: Covers,
    /// By home.
    given: SharedList<Given>,
    /// Whether each home is to be told of any change in the offer.
    is_due: Vec<bool>,
    /// What each giver's votes cover.
    held: SharedList<Covers>,
    /// By giver.
    leases: Vec<Lease>,
}

impl Standing {
    /// The state at genesis, when every account is on offer and no vote has been given.
    pub fn new(network: &Network, shard: ShardId, accounts: &Table) -> Self {
        let mut offer = Covers::default();
        for (slot, cooperative) in network.resident_slots(shard) {
            let members = accounts.registers()[slot].iter();
            let open = members.filter(|(_, it)| it.status == AccountStatus::Open);
            offer.replace(Cover::new(cooperative, open.map(|(member, _)| member)).into());
        }
        let (given, is_due, held, leases) = Default::default();
        let mut standing = Self { offer, given, is_due, held, leases };
        standing.grow(network.shards().len());
        standing
    }

    /// Makes room for this many shards. No vote stands between this shard and a new one.
    pub fn grow(&mut self, shards: usize) {
        if self.leases.len() < shards {
            self.given.edit().resize_with(shards, Given::default);
            self.is_due.resize(shards, false);
            self.held.edit().resize_with(shards, Covers::default);
            self.leases.resize_with(shards, Lease::default);
        }
    }

    /// Begins the offer of a cooperative that has no account yet.
    pub fn admit(&mut self, cooperative: CooperativeId) {
        self.offer.replace(Cover::new(cooperative, []).into());
    }

    /// What is on offer of a resident.
    pub fn offer_of(&self, cooperative: CooperativeId) -> Option<Arc<Cover>> {
        self.offer.of(cooperative).cloned()
    }

    /// Goes on with the offer of a cooperative that has moved here.
    pub fn adopt(&mut self, cover: Arc<Cover>) {
        self.offer.replace(cover);
    }

    /// Ends every vote on a cooperative that has moved. One that was left could cover a closed account once it came back.
    pub fn forget(&mut self, cooperative: CooperativeId) {
        self.offer.remove(cooperative);
        self.given.edit().iter_mut().for_each(|given| given.forget(cooperative));
        self.held.edit().iter_mut().for_each(|held| held.remove(cooperative));
    }

    /// Whether it is for a network of this many shards.
    pub fn fits(&self, shards: usize) -> bool {
        [self.given.len(), self.is_due.len(), self.held.len(), self.leases.len()] == [shards; 4]
    }

    /// Commits to its leases.
    pub fn leases(&self) -> impl BorshSerialize {
        &self.leases
    }

    /// The same without their views, which matter only to a leader that calls some view stale.
    pub fn lease_times(&self) -> impl BorshSerialize {
        Vec::from_iter(self.leases.iter().map(Lease::times))
    }

    /// Commits to all the rest of it.
    pub fn summary(&self) -> impl BorshSerialize {
        let given = |all: &[Given]| GIVEN.hash(&Vec::from_iter(all.iter().map(Given::summary)));
        let held = |all: &[Covers]| HELD.hash(&Vec::from_iter(all.iter().map(Covers::digest)));
        (self.offer.digest(), self.given.digest(given), &self.is_due, self.held.digest(held))
    }
}

impl From<&format_1::commit::standing::Standing> for Standing {
    fn from(old: &format_1::commit::standing::Standing) -> Self {
        Self {
            offer: (&old.offer).into(),
            given: old.given.iter().map(Given::from).collect(),
            is_due: old.given.iter().map(|given| given.is_due).collect(),
            held: old.held.iter().map(|held| Covers::from(&held.covers)).collect(),
            leases: old.held.iter().map(|held| Lease::from(&held.lease)).collect(),
        }
    }
}
