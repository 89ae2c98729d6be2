//! A shard's yes to credits that nobody has asked for yet.

use std::{cmp::Reverse, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{AccountId, CooperativeId, Digest, Few, Memo, Posting, RequestKey};

/// Tells a home which accounts of one cooperative it may credit without asking. It replaces the
/// last such vote on that cooperative, so it withdraws whatever it leaves out.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct StandingVote {
    /// The giver's count of its standing votes to this home, which home repeats in its answer.
    pub number: u64,
    /// The accounts.
    pub cover: Arc<Cover>,
}

/// A transfer that home has committed on a standing vote, as the giver of that vote must apply it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Credit {
    /// The transfer's id.
    pub key: RequestKey,
    /// The transfer's digest.
    pub request: Digest,
    /// How many shards it involves, home included.
    pub shards: u16,
    /// The legs on the giver, all of them credits.
    pub postings: Few<Posting>,
    /// The transfer's payer, if it has only one.
    pub payer: Option<AccountId>,
    /// What the transfer is for. Both go into the giver's entries.
    pub memo: Memo,
}

/// Some of one cooperative's members, as runs of consecutive numbers.
///
/// Members are mostly numbered in order, so there is one run and another for each frozen or closed
/// account. Beyond [`Self::MAX_RUNS`] the shortest runs are left out, which costs them only time.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Cover {
    cooperative: CooperativeId,
    /// Ascending, and none touches the next.
    runs: Vec<Run>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
struct Run {
    first: u64,
    /// The number after its last.
    end: u64,
}

impl Cover {
    /// The most runs in a cover.
    pub const MAX_RUNS: usize = 1_024;

    /// These members, which are best given in ascending order.
    pub fn new(cooperative: CooperativeId, members: impl IntoIterator<Item = u64>) -> Self {
        let mut cover = Self { cooperative, runs: Vec::new() };
        members.into_iter().for_each(|member| cover.add(member));
        cover.trim();
        cover
    }

    /// Whose members.
    pub fn cooperative(&self) -> CooperativeId {
        self.cooperative
    }

    /// Whether it has this member.
    pub fn contains(&self, member: u64) -> bool {
        self.runs.get(self.first_beyond(member)).is_some_and(|run| run.first <= member)
    }

    /// Adds a member, whose number is below the member limit.
    pub fn insert(&mut self, member: u64) {
        self.add(member);
        self.trim();
    }

    /// Takes a member out.
    pub fn remove(&mut self, member: u64) {
        if self.contains(member) {
            let at = self.first_beyond(member);
            let Run { first, end } = self.runs[at];
            let halves = [Run { first, end: member }, Run { first: member + 1, end }];
            self.runs.splice(at..=at, halves.into_iter().filter(|run| run.first < run.end));
            self.trim();
        }
    }

    /// What it costs to carry, in legs.
    pub fn weight(&self) -> u32 {
        self.runs.len() as u32 / 8
    }

    fn add(&mut self, member: u64) {
        let from = self.runs.partition_point(|run| run.end < member);
        let until = self.runs.partition_point(|run| run.first <= member + 1);
        let join = |a: Run, b: &Run| Run { first: a.first.min(b.first), end: a.end.max(b.end) };
        let joined =
            self.runs[from..until].iter().fold(Run { first: member, end: member + 1 }, join);
        self.runs.splice(from..until, [joined]);
    }

    /// The index of the first run that ends after `member`.
    fn first_beyond(&self, member: u64) -> usize {
        self.runs.partition_point(|run| run.end <= member)
    }

    fn trim(&mut self) {
        let rank = |run: &Run| (Reverse(run.end - run.first), run.first);
        if self.runs.len() > Self::MAX_RUNS {
            let mut ranks = Vec::from_iter(self.runs.iter().map(rank));
            let (_, &mut best_left_out, _) = ranks.select_nth_unstable(Self::MAX_RUNS);
            self.runs.retain(|run| rank(run) < best_left_out);
        }
    }
}
