//! How a term ends: when a seat changes hands, and when a shard leaves format 1.
//!
//! Two liars sign everything, so a certificate needs three of the five correct seats. A vote depends
//! only on its voter's own votes in that view, and on some certificates existing. So any run can be
//! sorted by view, and one step here is all of a view's votes: every way in which they can fall.
//!
//! Who holds a certificate, and so whether a shard gets on, is left to the simulator.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{assert_breaks, assert_sound};

const NO_FORK: &str = "all final blocks are on one chain";

/// Keys, as bits. Four seats keep theirs, and the fifth changes hands.
const STAYING: u8 = 0b1111;
const OLD: u8 = 1 << 4;
const NEW: u8 = 1 << 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Change {
    Seat,
    /// Each replica is upgraded at a moment of its own.
    Upgrade,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// One run of Simplex goes on, and either of a seat's keys counts for it.
    BothKeysCount,
    /// The old keys go on with new blocks after the last.
    NoLastBlock,
    /// The next term begins once its genesis is notarized.
    NotarizedIsEnough,
    /// Any final block ends format 1, though it is no repeat.
    AnyCertificateEnds,
    /// An upgrade loses the votes of the view that the replica is in.
    UpgradeForgetsVotes,
}

/// A block, as the names of its ancestors and itself. Genesis is empty.
type Chain = Vec<Name>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Name {
    view: u8,
    /// Which of a lying leader's two it is.
    twin: bool,
    has_amendment: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Proposal {
    chain: Chain,
    is_repeat: bool,
}

/// The certificates that one view has left.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct View {
    notarized: BTreeSet<Proposal>,
    finalized: BTreeSet<Proposal>,
    is_nullified: bool,
    /// How many correct replicas are upgraded by its end. They are alike, so these are the lowest.
    upgraded: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The blocks that the next view may extend.
    parents: BTreeSet<Chain>,
    finals: BTreeSet<Chain>,
    /// The blocks from which some replica may begin the next term.
    geneses: BTreeSet<Chain>,
    views: u8,
    upgraded: u8,
    ended_by_repeat: bool,
}

struct Terms {
    change: Change,
    flaw: Option<Flaw>,
    views: u8,
}

impl Terms {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn keys(&self) -> u8 {
        STAYING | OLD | if self.has(Flaw::BothKeysCount) { NEW } else { 0 }
    }

    /// Each set of keys that makes a certificate with the liars'.
    fn quorums(&self) -> impl Iterator<Item = u8> + Clone {
        let seats = |keys: u8| (keys & STAYING).count_ones() + u32::from(keys & (OLD | NEW) != 0);
        (0..=self.keys()).filter(move |&keys| keys.count_ones() == 3 && seats(keys) == 3)
    }

    fn is_last(&self, chain: &Chain) -> bool {
        chain.last().is_some_and(|name| name.has_amendment) && !self.has(Flaw::BothKeysCount)
    }

    /// Each proposal for the next view, with the keys that may vote for it.
    fn proposals(&self, state: &State, upgraded: u8) -> Vec<(Proposal, u8)> {
        let (before, after) = ((1 << state.upgraded) - 1, (1 << upgraded) - 1);
        let mut proposals = Vec::new();
        for parent in &state.parents {
            let (may_repeat, may_extend) = match self.change {
                Change::Upgrade => (after, self.keys() & !before),
                Change::Seat if self.is_last(parent) && !self.has(Flaw::NoLastBlock) => {
                    (self.keys(), 0)
                }
                Change::Seat => (0, self.keys()),
            };
            proposals.push((Proposal { chain: parent.clone(), is_repeat: true }, may_repeat));
            let is_due = self.change == Change::Seat && !parent.iter().any(|it| it.has_amendment);
            for (twin, has_amendment) in [(false, false), (true, is_due)] {
                let name = Name { view: state.views, twin, has_amendment };
                let chain = [&parent[..], &[name]].concat();
                proposals.push((Proposal { chain, is_repeat: false }, may_extend));
            }
        }
        proposals
    }

    /// Every set of certificates that the next view can leave.
    fn outcomes(&self, state: &State, upgraded: u8, outcomes: &mut BTreeSet<View>) {
        let changing: u8 = (1 << upgraded) - (1 << state.upgraded);
        let forgetful = if self.has(Flaw::UpgradeForgetsVotes) { changing } else { 0 };
        // A key notarizes once in a view, and never both finalizes and nullifies.
        let are_compatible = |a: u8, b: u8| a & b & !forgetful == 0;
        let can_be_split = self.quorums().any(|a| self.quorums().any(|b| are_compatible(a, b)));

        let mut backed = Vec::new();
        for (proposal, willing) in self.proposals(state, upgraded) {
            let quorums = self.quorums().filter(|quorum| quorum & !willing == 0);
            backed.extend(quorums.map(|quorum| (proposal.clone(), quorum)));
        }
        let mut notarizations = BTreeSet::from([BTreeSet::new()]);
        for (a, for_a) in &backed {
            let rivals =
                backed.iter().filter(|(b, for_b)| a == b || are_compatible(*for_a, *for_b));
            notarizations.extend(rivals.map(|(b, _)| BTreeSet::from([a.clone(), b.clone()])));
        }
        for notarized in notarizations {
            let view = |finalized, is_nullified| View {
                notarized: notarized.clone(),
                finalized,
                is_nullified,
                upgraded,
            };
            outcomes.insert(view(BTreeSet::new(), true));
            for block in &notarized {
                let one = BTreeSet::from([block.clone()]);
                outcomes.extend([view(BTreeSet::new(), false), view(one.clone(), false)]);
                if can_be_split {
                    outcomes.extend([view(one, true), view(notarized.clone(), false)]);
                }
            }
        }
    }

    fn ends_term(&self, proposal: &Proposal) -> bool {
        match self.change {
            Change::Seat => self.is_last(&proposal.chain),
            Change::Upgrade => proposal.is_repeat || self.has(Flaw::AnyCertificateEnds),
        }
    }
}

impl Model for Terms {
    type State = State;
    type Action = View;

    fn init_states(&self) -> Vec<State> {
        vec![State { parents: [Chain::new()].into(), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<View>) {
        let most = if self.change == Change::Upgrade { 5 } else { 0 };
        let mut outcomes = BTreeSet::new();
        for upgraded in (state.upgraded..=most).filter(|_| state.views < self.views) {
            self.outcomes(state, upgraded, &mut outcomes);
        }
        actions.extend(outcomes);
    }

    fn next_state(&self, state: &State, view: View) -> Option<State> {
        let mut next = State { views: state.views + 1, upgraded: view.upgraded, ..state.clone() };
        if !view.is_nullified {
            next.parents.clear();
        }
        next.parents.extend(view.notarized.iter().map(|it| it.chain.clone()));
        next.finals.extend(view.finalized.iter().map(|it| it.chain.clone()));
        let enough =
            if self.has(Flaw::NotarizedIsEnough) { view.notarized } else { view.finalized };
        for ending in enough.into_iter().filter(|it| self.ends_term(it)) {
            next.ended_by_repeat |= ending.is_repeat && !state.finals.contains(&ending.chain);
            next.geneses.insert(ending.chain);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // The next term is plain Simplex, so it may finalize a child of its genesis and no rival of that.
            Property::always(NO_FORK, |_, state: &State| {
                let State { finals, geneses, .. } = state;
                finals.iter().all(|a| finals.iter().all(|b| a.starts_with(b) || b.starts_with(a)))
                    && geneses.len() <= 1
                    && geneses.iter().all(|last| finals.iter().all(|it| last.starts_with(it)))
            }),
            Property::sometimes("only a repeat makes the last block final", |_, state: &State| {
                state.ended_by_repeat && state.geneses.iter().any(|last| last.len() > 1)
            }),
        ]
    }
}

fn terms(change: Change, flaw: impl Into<Option<Flaw>>) -> Terms {
    Terms { change, flaw: flaw.into(), views: 5 }
}

#[test]
fn a_seat_changes_hands_without_a_fork() {
    assert_sound(terms(Change::Seat, None));
}

#[test]
fn two_liars_and_a_correct_old_holder_fork_a_shard_in_which_both_keys_count() {
    assert_breaks(terms(Change::Seat, Flaw::BothKeysCount), NO_FORK);
}

#[test]
fn old_keys_that_go_on_after_the_last_block_fork_it() {
    assert_breaks(terms(Change::Seat, Flaw::NoLastBlock), NO_FORK);
}

#[test]
fn so_does_a_term_that_begins_at_a_block_which_is_only_notarized() {
    assert_breaks(terms(Change::Seat, Flaw::NotarizedIsEnough), NO_FORK);
    assert_breaks(terms(Change::Upgrade, Flaw::NotarizedIsEnough), NO_FORK);
}

#[test]
fn an_upgrade_keeps_every_final_block_whenever_each_replica_is_stopped() {
    assert_sound(terms(Change::Upgrade, None));
}

#[test]
fn an_upgrade_from_the_latest_certificate_at_hand_loses_a_final_block() {
    assert_breaks(terms(Change::Upgrade, Flaw::AnyCertificateEnds), NO_FORK);
}

#[test]
fn so_does_one_that_drops_the_votes() {
    assert_breaks(terms(Change::Upgrade, Flaw::UpgradeForgetsVotes), NO_FORK);
}
