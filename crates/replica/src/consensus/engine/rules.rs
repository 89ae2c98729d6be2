//! The rules of Simplex: which votes a correct replica may cast. All of the engine's safety is here.
//!
//! | Vote | Is cast | Unless it has cast |
//! |---|---|---|
//! | Notarize | In the present view, for a block whose parent is certified or final, if every view between them is nullified | Any vote in that view |
//! | Nullify | In the present view | |
//! | Finalize | For a notarized block, once that is *certified*: executed and logged here. The replica then leaves the view | Nullify in that view |
//!
//! Two quorums share a correct replica. So a view has at most one notarized block, and is never both final and
//! nullified. No later block can then skip a final one. `model.rs` checks this very code among liars and restarts.

use std::collections::BTreeMap;

use tallyport_protocol::{Digest, VoteKind};

/// A block, and the view of its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Proposal {
    pub parent_view: u64,
    pub block: Digest,
}

/// What one replica knows of quorums, and of its own votes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Voter {
    view: u64,
    final_view: u64,
    final_block: Digest,
    /// The views after the final one.
    rounds: BTreeMap<u64, Round>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Round {
    notarized: Option<Proposal>,
    is_certified: bool,
    is_nullified: bool,
    has_voted: bool,
    has_given_up: bool,
}

/// What changes it.
impl Voter {
    /// One that never votes at or below this view.
    pub fn new(final_view: u64, final_block: Digest) -> Self {
        Self { view: final_view + 1, final_view, final_block, rounds: BTreeMap::new() }
    }

    /// Notes that a quorum has cast this vote.
    pub fn learn(&mut self, view: u64, kind: VoteKind) {
        let Some(round) = self.open(view) else { return };
        match kind {
            VoteKind::Notarize { parent_view, block } => {
                round.notarized = Some(Proposal { parent_view, block });
            }
            VoteKind::Nullify => {
                round.is_nullified = true;
                self.enter(view + 1);
            }
            VoteKind::Finalize { block, .. } => {
                (self.final_view, self.final_block) = (view, block);
                self.rounds.retain(|&its_view, _| its_view > view);
                self.enter(view + 1);
            }
        }
    }

    /// Notes a vote of its own, which may be from before a restart.
    pub fn recall(&mut self, view: u64, kind: VoteKind) {
        let Some(round) = self.open(view) else { return };
        round.has_voted = true;
        round.has_given_up |= kind == VoteKind::Nullify;
        if let VoteKind::Finalize { parent_view, block } = kind {
            (round.notarized, round.is_certified) = (Some(Proposal { parent_view, block }), true);
            self.enter(view + 1);
        }
        self.enter(view);
    }

    /// Votes for a valid block in the present view, if it may.
    pub fn notarize(&mut self, Proposal { parent_view, block }: Proposal) -> Option<VoteKind> {
        let may = !self.has_voted() && self.parent_in(parent_view).is_some();
        may.then(|| self.cast(self.view, VoteKind::Notarize { parent_view, block }))
    }

    /// Gives up on the present view.
    pub fn nullify(&mut self) -> VoteKind {
        assert!(!self.round(self.view).is_certified, "a view is left before it is finalized");
        self.cast(self.view, VoteKind::Nullify)
    }

    /// Notes that a view's notarized block is certified, and votes to finalize it, if it may.
    pub fn certify(&mut self, view: u64) -> Option<VoteKind> {
        let round = self.rounds.get_mut(&view).filter(|round| !round.is_certified)?;
        let Proposal { parent_view, block } = round.notarized?;
        round.is_certified = true;
        let may = !round.has_given_up && !round.is_nullified;
        self.enter(view + 1);
        may.then(|| self.cast(view, VoteKind::Finalize { parent_view, block }))
    }

    fn cast(&mut self, view: u64, kind: VoteKind) -> VoteKind {
        self.recall(view, kind);
        kind
    }

    fn open(&mut self, view: u64) -> Option<&mut Round> {
        (view > self.final_view).then(|| self.rounds.entry(view).or_default())
    }

    fn enter(&mut self, view: u64) {
        self.view = self.view.max(view);
    }
}

/// What it says.
impl Voter {
    pub fn view(&self) -> u64 {
        self.view
    }

    pub fn final_view(&self) -> u64 {
        self.final_view
    }

    /// Whether it has cast any vote in the present view.
    pub fn has_voted(&self) -> bool {
        self.round(self.view).has_voted
    }

    /// A view's block, if that is notarized and not yet certified.
    pub fn uncertified(&self, view: u64) -> Option<Proposal> {
        let round = self.round(view);
        round.notarized.filter(|_| !round.is_certified)
    }

    /// The latest block that one of the present view may follow, with its view.
    pub fn best_parent(&self) -> Option<(u64, Digest)> {
        self.parent_views().find_map(|view| Some((view, self.certified(view)?)))
    }

    /// This view's block, if one of the present view may follow it.
    pub fn parent_in(&self, parent_view: u64) -> Option<Digest> {
        self.certified(self.parent_views().find(|&view| view == parent_view)?)
    }

    /// The views whose certificates it needs in order to vote in the present one, latest first. A block that has
    /// been `offered` says which certificates those are. Without one, either kind will do.
    pub fn gaps(&self, offered: Option<Proposal>) -> impl Iterator<Item = u64> {
        let open = self.final_view..self.view;
        let named = offered.map(|it| it.parent_view).filter(|view| open.contains(view));
        let parent_view = named.unwrap_or_else(|| {
            let mut rounds = self.rounds.range(open).rev();
            rounds.find(|(_, it)| it.notarized.is_some()).map_or(self.final_view, |(&view, _)| view)
        });
        let skipped = (parent_view + 1..self.view).rev();
        let lacks_parent =
            parent_view > self.final_view && self.round(parent_view).notarized.is_none();
        (lacks_parent.then_some(parent_view).into_iter())
            .chain(skipped.filter(|&view| !self.round(view).is_nullified))
    }

    /// The views from which only nullified ones lead to the present, latest first.
    fn parent_views(&self) -> impl Iterator<Item = u64> {
        let is_reached = |&view: &u64| view + 1 == self.view || self.round(view + 1).is_nullified;
        (self.final_view..self.view).rev().take_while(is_reached)
    }

    fn certified(&self, view: u64) -> Option<Digest> {
        let round = self.round(view);
        let block = round.notarized.filter(|_| round.is_certified).map(|it| it.block);
        if view == self.final_view { Some(self.final_block) } else { block }
    }

    fn round(&self, view: u64) -> Round {
        self.rounds.get(&view).copied().unwrap_or_default()
    }
}
