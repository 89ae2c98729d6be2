//! Moving a cooperative from one shard, the *source*, to another, the *destination*.
//!
//! ```text
//!   the source:       Home ── copy ──▶ Source ── move ──▶ Leaving ── sends the handover ──▶ Vacant
//!   the destination:          copy ──▶ Shadow ─────────────────── takes the handover ──▶ Home
//! ```
//!
//! A slot's [`Role`] follows from comparing the state with the directory, and never from executing an amendment, because a
//! resumed shard skips epochs.
//!
//! | File | What it adds |
//! |---|---|
//! | `pieces.rs` | What the source sends |
//! | `copy.rs` | How it copies a cooperative that goes on paying |
//! | `pace.rs` | How fast it does so |
//! | `shadow.rs` | How the destination keeps, checks and installs that |
//! | `pause.rs` | How the shards find a moment at which no transfer names the cooperative |
//! | `times.rs` | Why no deadline comes early on another shard's clock |
//!
//! # Invariants
//!
//! - **One server.** The source changes a cooperative only up to the block that executes the move. The destination does so only
//!   after the handover, which follows that block.
//! - **Whole.** The destination installs the source's last state, and refuses every id that the source has used.

mod copy;
mod pace;
mod pause;
mod pieces;
mod shadow;
mod times;

use std::mem;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{CooperativeId, Departure, Header, Network, Rekey, ShardId, Stay};

pub use self::pause::MoveProgress;
use self::{copy::Copying, pieces::Queue, shadow::Shadow};
pub(crate) use self::{
    pace::Pace,
    pause::{Pauses, names},
    times::OwnClock,
};
use crate::{
    Ledger,
    accounts::View,
    books::Books,
    cooperative::CooperativeState,
    ids::{self, Turnover},
    stream::Stream,
};

/// What a slot is to its shard.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) enum Role {
    /// The shard serves its cooperative.
    #[default]
    Home,
    /// It does so, and sends a copy to another shard.
    Source(Box<Copying>),
    /// The cooperative has moved, and has yet to be handed over. That outlasts a block only if the copy is not complete.
    Leaving(Box<Copying>),
    /// It has a copy, which has not been installed.
    Shadow(Shadow),
    /// The cooperative has been handed over, or its copy called off.
    Vacant,
}

/// A block whose accounts and ids have been sealed.
pub(crate) struct Sealed<'a> {
    pub network: &'a Network,
    pub parent: &'a Header,
    pub date_ms: u64,
    /// The books after its parent.
    pub before: &'a Books,
    pub accounts: View<'a>,
    pub ids: ids::Workspace<'a>,
    /// What it has done to each queue of ids.
    pub turnovers: &'a [Turnover],
}

/// What the end of a block has done to more than the books.
#[derive(Default)]
pub(crate) struct Moved {
    /// The slots whose accounts and ids are to be dropped.
    pub vacated: Vec<usize>,
    /// Those of the cooperatives that have arrived.
    pub rekeys: Vec<Rekey>,
}

/// How far a cooperative's copy has got, as one of its two shards knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyProgress {
    /// How many accounts the source has sent, or the destination has taken.
    pub copied_accounts: u64,
    /// Whether the source has sent all, or the destination has found that it has all.
    pub is_complete: bool,
    /// Whether the destination has found that its copy differs from the source's state, which takes a bug.
    pub differs: bool,
}

/// Where the cooperative in a slot that is or was its home goes next.
fn destination(network: &Network, shard: ShardId, slot: usize, id: CooperativeId) -> Option<Stay> {
    let stays = network.stays(id).iter().copied().chain(network.copy_of(id));
    stays.skip_while(|it| (it.shard, it.slot) != (shard, slot)).nth(1)
}

impl Role {
    /// That of a slot which the directory has just added.
    pub fn of_new(network: &Network, shard: ShardId, slot: usize, id: CooperativeId) -> Self {
        let first = network.stays(id)[0];
        if (first.shard, first.slot) == (shard, slot) {
            Self::Home
        } else {
            Self::Shadow(Shadow::default())
        }
    }
}

impl Books {
    /// Brings the role of each slot that the shard has served into line with the directory, at the start of a block.
    pub fn follow_placement(&mut self, network: &Network, shard: ShardId) {
        for (slot, (own, &id)) in self.cooperatives.iter_mut().zip(network.slots(shard)).enumerate()
        {
            if own.is_shadow() {
                continue;
            }
            let Some(stay) = destination(network, shard, slot, id) else {
                own.added.role = Role::Home;
                continue;
            };
            let copying = match mem::take(&mut own.added.role) {
                Role::Source(copying) if copying.is_to(stay) => copying,
                _ => Copying::to(stay).into(),
            };
            let stays = network.slot(shard, id) == Some(slot);
            own.added.role = if stays { Role::Source(copying) } else { Role::Leaving(copying) };
        }
    }

    /// Whether the end of a block has anything to do for moves.
    pub fn has_copies(&self) -> bool {
        self.cooperatives.iter().any(|own| !matches!(own.added.role, Role::Home | Role::Vacant))
    }

    /// Does that: sends, compares, hands over and installs.
    pub fn tend_copies(&mut self, block: &Sealed<'_>) -> Moved {
        let (network, shard, mut moved) = (block.network, block.parent.shard, Moved::default());
        let mut budget = self.budget(network);
        for (slot, &id) in network.slots(shard).iter().enumerate() {
            match self.cooperatives[slot].added.role.clone() {
                Role::Home | Role::Vacant => {}
                Role::Source(mut copying) => {
                    self.copy(block, slot, &mut copying, &mut budget);
                    self.cooperatives[slot].added.role = Role::Source(copying);
                }
                Role::Leaving(mut copying) => {
                    // Its ids are still being forgotten, so even this block may have something to send.
                    self.copy(block, slot, &mut copying, &mut budget);
                    if copying.is_complete {
                        self.hand_over(block, slot, id, &copying);
                        moved.vacated.push(slot);
                    } else {
                        self.cooperatives[slot].added.role = Role::Leaving(copying);
                    }
                }
                Role::Shadow(_) if shadow::source_of(network, shard, slot).is_none() => {
                    self.vacate(slot);
                    moved.vacated.push(slot);
                }
                Role::Shadow(_) => moved.rekeys.extend(self.compare(block, slot, id)),
            }
        }
        Stream::flush(&mut self.streams);
        self.note_spent(&budget);
        moved
    }

    /// Drops a slot's books, but for what speaks of the shard's own past.
    fn vacate(&mut self, slot: usize) {
        let was = mem::take(&mut self.cooperatives[slot]);
        let own = &mut self.cooperatives[slot];
        (own.default_limit, own.added.switched_ms) = (was.default_limit, was.added.switched_ms);
        own.added.role = Role::Vacant;
        Queue::BOTH.into_iter().for_each(|queue| self.ids[queue.at(slot)] = Default::default());
        self.return_window.forget_digest();
    }

    /// Whether a copy could go on in the next block, or needs one to take an acknowledgement.
    pub fn is_copy_due(&self, network: &Network) -> bool {
        let mut copies = self.cooperatives.iter().filter_map(|own| own.added.role.copying());
        copies.any(|it| !it.is_complete && !network.is_halted(it.destination()))
    }

    /// Whether the destination has been sent all of this slot, as of the end of the latest block that [tended](Self::tend_copies) it.
    pub fn is_copied(&self, slot: usize) -> bool {
        self.cooperatives[slot].added.role.copying().is_some_and(|it| it.is_complete)
    }

    /// Whether this copy was whole at the last comparison.
    pub fn is_shadow_sound(&self, slot: usize) -> bool {
        matches!(&self.cooperatives[slot].added.role, Role::Shadow(it) if it.has_matched == Some(true))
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
        !matches!(self.added.role, Role::Home | Role::Source(_))
    }
}

impl Ledger {
    /// The slot of a cooperative that this shard serves.
    pub(crate) fn slot(&self, id: CooperativeId) -> Option<usize> {
        self.network.slot(self.header.shard, id).filter(|&slot| !self.books.is_shadow(slot))
    }

    /// The cooperatives whose money this shard has, ascending, each after its slot.
    pub(crate) fn held(&self) -> Vec<(usize, CooperativeId)> {
        let has = |&(slot, _): &(usize, _)| {
            !matches!(self.books.cooperatives[slot].added.role, Role::Shadow(_) | Role::Vacant)
        };
        let mut held = Vec::from_iter(
            self.network.slots(self.header.shard).iter().copied().enumerate().filter(has),
        );
        held.sort_by_key(|&(_, id)| id);
        held
    }

    /// How far the copy of a cooperative has got, if this shard sends it or takes it.
    pub fn copy_progress(&self, id: CooperativeId) -> Option<CopyProgress> {
        let slot = self.network.slots(self.header.shard).iter().rposition(|&it| it == id)?;
        let (rows, is_complete, differs) = match &self.books.cooperatives[slot].added.role {
            Role::Source(it) | Role::Leaving(it) => (it.rows, it.is_complete, false),
            Role::Shadow(Shadow { has_matched, .. }) => {
                let rows = self.accounts.summaries()[slot].account_count;
                (rows, *has_matched == Some(true), *has_matched == Some(false))
            }
            Role::Home | Role::Vacant => return None,
        };
        Some(CopyProgress { copied_accounts: rows.into(), is_complete, differs })
    }

    /// Whether the other shard is sending this one a copy.
    pub fn takes_copy_from(&self, source: ShardId) -> bool {
        self.books.cooperatives.iter().enumerate().any(|(slot, own)| {
            matches!(own.added.role, Role::Shadow(_))
                && shadow::source_of(&self.network, self.header.shard, slot) == Some(source)
        })
    }

    /// How a cooperative's earlier stays ended, as far as this shard knows. It knows of its own.
    pub fn departures(&self, id: CooperativeId) -> &[Departure] {
        let own = self.network.stays(id).iter().filter(|it| it.shard == self.header.shard);
        let known = own.map(|it| &self.books.cooperatives[it.slot].added.departures[..]);
        known.max_by_key(|it| it.len()).unwrap_or_default()
    }

    /// The cooperatives whose accounts this shard has, ascending.
    pub fn cooperatives(&self) -> impl Iterator<Item = CooperativeId> + use<> {
        self.held().into_iter().map(|(_, id)| id)
    }

    /// A cooperative that has left this shard in `network`, by a move that this state has not executed. The shard can never
    /// go on from here, since it would hand over a state that the cooperative no longer has.
    pub fn predates_move(&self, network: &Network) -> Option<CooperativeId> {
        let (shard, digest) = (self.header.shard, self.books.amending.next);
        let executed =
            self.next_network.epochs().find(|it| it.amendment_digest() == digest)?.epoch();
        network.slots(shard).iter().copied().find(|&id| {
            network
                .stays(id)
                .array_windows()
                .any(|[from, to]| from.shard == shard && to.epoch > executed)
        })
    }
}
