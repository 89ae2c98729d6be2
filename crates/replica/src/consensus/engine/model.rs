//! Checks the [`Voter`] in every order of events, in the smallest shard that can bear a liar.
//!
//! Three replicas are correct, and the fourth signs anything, so two correct votes make a quorum. Every leader may
//! be a liar, and offer each replica any block on any parent. A certificate reaches any replica at any time, or never.
//! A replica may restart at any time, with its own votes and its latest finalization, and has to learn the rest again.

use std::collections::BTreeSet;

use itertools::{Itertools, iproduct};
use stateright::{Checker, Model, Property};
use tallyport_protocol::{Digest, VoteKind};

use super::rules::{Proposal, Voter};

const CORRECT: usize = 3;
const CORRECT_IN_A_QUORUM: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Cast {
    Notarize(Proposal),
    Nullify,
    Finalize(Proposal),
}

impl From<VoteKind> for Cast {
    fn from(kind: VoteKind) -> Self {
        match kind {
            VoteKind::Notarize { parent_view, block } => {
                Self::Notarize(Proposal { parent_view, block })
            }
            VoteKind::Nullify => Self::Nullify,
            VoteKind::Finalize { parent_view, block } => {
                Self::Finalize(Proposal { parent_view, block })
            }
        }
    }
}

impl From<Cast> for VoteKind {
    fn from(cast: Cast) -> Self {
        match cast {
            Cast::Notarize(Proposal { parent_view, block }) => {
                Self::Notarize { parent_view, block }
            }
            Cast::Nullify => Self::Nullify,
            Cast::Finalize(Proposal { parent_view, block }) => {
                Self::Finalize { parent_view, block }
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    voter: Voter,
    /// Every vote that has left it, with its view.
    sent: BTreeSet<(u64, Cast)>,
}

/// The replicas are alike, so they are kept in order.
type Shard = [Replica; CORRECT];

#[derive(Clone, Debug, PartialEq)]
enum Event {
    Offer(Proposal),
    GiveUp,
    Certify(u64),
    Learn(u64, Cast),
    Restart,
}

struct Simplex {
    views: u64,
    /// How many blocks a leader has for each parent.
    rivals: u8,
    /// The votes that a restart forgets.
    forgets: fn(Cast) -> bool,
}

fn quorums(shard: &Shard) -> Vec<(u64, Cast)> {
    let sent = shard.iter().flat_map(|replica| &replica.sent).copied().sorted();
    sent.dedup_with_count().filter(|it| it.0 >= CORRECT_IN_A_QUORUM).map(|it| it.1).collect()
}

/// Whether every final block is notarized, and is an ancestor of each notarized block of its own view or a later one.
fn has_one_chain(shard: &Shard) -> bool {
    let quorums = quorums(shard);
    let notarized = quorums.iter().filter_map(|&(view, cast)| match cast {
        Cast::Notarize(proposal) => Some((view, proposal)),
        _ => None,
    });
    let has_parent = |it: Proposal| {
        it.parent_view == 0
            || notarized.clone().filter(|(at, _)| *at == it.parent_view).count() == 1
    };
    let is_followed = |&(view, cast): &(u64, Cast)| {
        let Cast::Finalize(block) = cast else { return true };
        let follows = |(at, it): (u64, Proposal)| {
            at < view || if at == view { it == block } else { it.parent_view >= view }
        };
        notarized.clone().contains(&(view, block)) && notarized.clone().all(follows)
    };
    notarized.clone().all(|(_, it)| has_parent(it)) && quorums.iter().all(is_followed)
}

impl Model for Simplex {
    type State = Shard;
    type Action = (usize, Event);

    fn init_states(&self) -> Vec<Shard> {
        let replica = |()| Replica { voter: Voter::new(0, Digest::ZERO), sent: BTreeSet::new() };
        vec![[(); CORRECT].map(replica)]
    }

    fn actions(&self, shard: &Shard, actions: &mut Vec<Self::Action>) {
        let quorums = quorums(shard);
        for (index, Replica { voter, .. }) in shard.iter().enumerate() {
            let mut add = |event| actions.push((index, event));
            if voter.view() <= self.views {
                for (parent_view, rival) in iproduct!(0..=voter.view(), 0..self.rivals) {
                    add(Event::Offer(Proposal { parent_view, block: Digest([rival; 32]) }));
                }
                add(Event::GiveUp);
            }
            (1..=self.views).for_each(|view| add(Event::Certify(view)));
            quorums.iter().for_each(|&(view, cast)| add(Event::Learn(view, cast)));
            add(Event::Restart);
        }
    }

    fn next_state(&self, shard: &Shard, (index, event): Self::Action) -> Option<Shard> {
        let (before, mut cast) = (&shard[index], None);
        let (mut voter, present) = (before.voter.clone(), before.voter.view());
        match event {
            Event::Offer(proposal) => cast = voter.notarize(proposal).map(|it| (present, it)),
            Event::GiveUp => cast = Some((present, voter.nullify())),
            Event::Certify(view) => cast = voter.certify(view).map(|it| (view, it)),
            Event::Learn(view, quorum) => voter.learn(view, quorum.into()),
            Event::Restart => {
                voter = Voter::new(0, Digest::ZERO);
                for (view, quorum) in quorums(shard) {
                    if view == before.voter.final_view() && matches!(quorum, Cast::Finalize(_)) {
                        voter.learn(view, quorum.into());
                    }
                }
                let saved = before.sent.iter().filter(|&&(_, it)| !(self.forgets)(it));
                saved.for_each(|&(view, it)| voter.recall(view, it.into()));
            }
        }
        if cast.is_none() && voter == before.voter {
            return None;
        }
        let mut shard = shard.clone();
        shard[index].voter = voter;
        shard[index].sent.extend(cast.map(|(view, it)| (view, it.into())));
        shard.sort();
        Some(shard)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one chain", |_, shard| has_one_chain(shard)),
            Property::sometimes("a final block skips a notarized one", |model: &Self, shard| {
                let quorums = quorums(shard);
                let skips = |&(view, cast): &(u64, Cast)| {
                    view == model.views && matches!(cast, Cast::Finalize(it) if it.parent_view == 0)
                };
                quorums.iter().any(skips) && matches!(quorums[0], (1, Cast::Notarize(_)))
            }),
        ]
    }
}

fn check(views: u64, rivals: u8, forgets: fn(Cast) -> bool) -> impl Checker<Simplex> {
    Simplex { views, rivals, forgets }.checker().threads(4).spawn_dfs().join()
}

#[test]
fn final_blocks_form_one_chain_among_liars_and_restarts() {
    for (views, rivals) in [(2, 2), (3, 1)] {
        let checked = check(views, rivals, |_| false);
        println!("{views} views: {} states", checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn a_restart_that_forgets_any_kind_of_vote_can_fork_the_chain() {
    let kinds: [fn(Cast) -> bool; 3] = [
        |it| matches!(it, Cast::Notarize(_)),
        |it| matches!(it, Cast::Nullify),
        |it| matches!(it, Cast::Finalize(_)),
    ];
    for forgets in kinds {
        check(2, 2, forgets).assert_any_discovery("one chain");
    }
}
