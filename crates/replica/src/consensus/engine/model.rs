//! Checks the [`Voter`] in every order of events, in the smallest shard that can bear a liar.
//!
//! Three replicas are correct, and the fourth signs anything, so two correct votes make a quorum. Every leader may
//! be a liar, and offer each replica any block on any parent. A certificate reaches any replica at any time, or never.
//! A replica may restart at any time, with its own votes, and has to learn the rest again.
//!
//! A state is only the votes that have been sent. What a replica may know is found by letting it restart, and then learn
//! and certify in every order. That covers one that has not restarted, which is checked at every step.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use itertools::{Itertools, iproduct};
use parking_lot::Mutex;
use stateright::{Checker, HasDiscoveries, Model, Property};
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

/// Votes, each with its view.
type Votes = BTreeSet<(u64, Cast)>;

/// What each correct replica has sent. They are alike, so they are kept in order.
type Shard = [Votes; CORRECT];

struct Simplex {
    views: u64,
    /// How many blocks a leader has for each parent.
    rivals: u8,
    /// The votes that a restart forgets.
    forgets: fn(Cast) -> bool,
    /// What a replica can send next, by what it has sent and what quorums have.
    known: Mutex<BTreeMap<[Votes; 2], Arc<Votes>>>,
}

impl Simplex {
    /// Every state that a replica can be in without a further vote, and each vote that it can cast, with the state after that.
    fn explore(&self, sent: &Votes, quorums: &Votes) -> (BTreeSet<Voter>, Vec<(u64, Cast, Voter)>) {
        let mut restarted = Voter::new(0, Digest::ZERO);
        let saved = sent.iter().filter(|&&(_, it)| !(self.forgets)(it));
        saved.for_each(|&(view, it)| restarted.recall(view, it.into()));
        let (mut seen, mut open, mut votes) = (BTreeSet::new(), vec![restarted], Vec::new());
        while let Some(before) = open.pop() {
            if !seen.insert(before.clone()) {
                continue;
            }
            let mut step = |view, event: &dyn Fn(&mut Voter) -> Option<VoteKind>| {
                let mut after = before.clone();
                match event(&mut after).map(Cast::from).filter(|&it| !sent.contains(&(view, it))) {
                    Some(cast) => votes.push((view, cast, after)),
                    None => open.push(after),
                }
            };
            for &(view, quorum) in quorums {
                step(view, &|voter| {
                    voter.learn(view, quorum.into());
                    None
                });
            }
            (1..=self.views).for_each(|view| step(view, &|voter| voter.certify(view)));
            if before.view() <= self.views {
                step(before.view(), &|voter| Some(voter.nullify()));
                for (parent_view, rival) in iproduct!(0..=self.views, 0..self.rivals) {
                    let proposal = Proposal { parent_view, block: Digest([rival; 32]) };
                    step(before.view(), &|voter| voter.notarize(proposal));
                }
            }
        }
        (seen, votes)
    }

    fn next_votes(&self, sent: &Votes, quorums: &Votes) -> Votes {
        let mut restarts = BTreeMap::new();
        for (view, cast, after) in self.explore(sent, quorums).1 {
            let restart = || self.explore(&(sent | &[(view, cast)].into()), quorums).0;
            let restart = restarts.entry((view, cast)).or_insert_with(restart);
            let forgets = sent.iter().map(|it| it.1).chain([cast]).any(self.forgets);
            assert!(forgets || restart.contains(&after), "no restart leads to {after:?}");
        }
        restarts.into_keys().collect()
    }
}

fn quorums(shard: &Shard) -> Votes {
    let sent = shard.iter().flatten().copied().sorted();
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
    type Action = (usize, (u64, Cast));

    fn init_states(&self) -> Vec<Shard> {
        vec![Shard::default()]
    }

    fn actions(&self, shard: &Shard, actions: &mut Vec<Self::Action>) {
        let (quorums, mut known) = (quorums(shard), self.known.lock());
        for (index, sent) in shard.iter().enumerate() {
            let next = known.entry([sent.clone(), quorums.clone()]);
            let next = next.or_insert_with(|| self.next_votes(sent, &quorums).into());
            actions.extend(next.iter().map(|&vote| (index, vote)));
        }
    }

    fn next_state(&self, shard: &Shard, (index, vote): Self::Action) -> Option<Shard> {
        let mut shard = shard.clone();
        shard[index].insert(vote);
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
                quorums.iter().any(skips) && matches!(quorums.first(), Some((1, Cast::Notarize(_))))
            }),
        ]
    }
}

fn check(views: u64, rivals: u8, forgets: fn(Cast) -> bool) -> impl Checker<Simplex> {
    let checker = Simplex { views, rivals, forgets, known: Mutex::default() }.checker();
    checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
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
