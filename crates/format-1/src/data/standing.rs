//! A shard's yes to credits that nobody has asked for yet.

use std::{cmp::Reverse, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize};

use tallyport_protocol::{CooperativeId, Digest, Few, RequestKey};

use crate::data::Posting;

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct StandingVote {
    pub number: u64,
    pub window: u32,
    pub cover: Arc<Cover>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Credit {
    pub key: RequestKey,
    pub request: Digest,
    pub shards: u16,
    pub postings: Few<Posting>,
    pub reference: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Cover {
    pub cooperative: CooperativeId,
    pub runs: Vec<Run>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Run {
    pub first: u32,
    pub end: u32,
}

impl Cover {
    pub(crate) const MAX_RUNS: usize = 1_024;

    pub(crate) fn new(cooperative: CooperativeId, members: impl IntoIterator<Item = u32>) -> Self {
        let mut cover = Self { cooperative, runs: Vec::new() };
        members.into_iter().for_each(|member| cover.add(member));
        cover.trim();
        cover
    }

    pub(crate) fn cooperative(&self) -> CooperativeId {
        self.cooperative
    }

    pub(crate) fn contains(&self, member: u32) -> bool {
        self.runs.get(self.first_beyond(member)).is_some_and(|run| run.first <= member)
    }

    pub(crate) fn insert(&mut self, member: u32) {
        self.add(member);
        self.trim();
    }

    pub(crate) fn remove(&mut self, member: u32) {
        if self.contains(member) {
            let at = self.first_beyond(member);
            let Run { first, end } = self.runs[at];
            let halves = [Run { first, end: member }, Run { first: member + 1, end }];
            self.runs.splice(at..=at, halves.into_iter().filter(|run| run.first < run.end));
            self.trim();
        }
    }

    pub(crate) fn weight(&self) -> u32 {
        self.runs.len() as u32 / 8
    }

    fn add(&mut self, member: u32) {
        let from = self.runs.partition_point(|run| run.end < member);
        let until = self.runs.partition_point(|run| run.first <= member + 1);
        let join = |a: Run, b: &Run| Run { first: a.first.min(b.first), end: a.end.max(b.end) };
        let joined =
            self.runs[from..until].iter().fold(Run { first: member, end: member + 1 }, join);
        self.runs.splice(from..until, [joined]);
    }

    fn first_beyond(&self, member: u32) -> usize {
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
