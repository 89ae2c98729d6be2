//! The giver's part: vote, stand by the vote until home has heeded the next, and apply credits.

use std::{collections::BTreeSet, mem};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{CooperativeId, Decision, Network, Outcome, ShardId, Side};

use crate::data::{AccountId, Cover, Credit, Message, Posting, StandingVote};

use super::{Covers, Standing};
use crate::commit::Execution;

const WINDOW_BLOCKS: u32 = 4;

const SUSPENSION: u64 = 0;

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Given {
    pub number: u64,
    pub heeded: Covers,
    pub unheeded: Option<Covers>,
    pub is_due: bool,
    pub outdated: BTreeSet<CooperativeId>,
    pub suspended: BTreeSet<CooperativeId>,
}

impl Given {
    fn latest(&self) -> &Covers {
        self.unheeded.as_ref().unwrap_or(&self.heeded)
    }

    fn binds(&self, id: AccountId) -> bool {
        self.heeded.contains(id) || self.unheeded.as_ref().is_some_and(|it| it.contains(id))
    }

    pub(crate) fn summary(&self) -> impl BorshSerialize {
        let covers = (self.heeded.digest(), self.unheeded.as_ref().map(Covers::digest));
        (self.number, covers, self.is_due, self.outdated.clone(), self.suspended.clone())
    }
}

impl Standing {
    pub(crate) fn offer(&mut self, id: AccountId) {
        self.offer.edit(id.cooperative).insert(id.member);
    }

    pub(crate) fn withdraw(&mut self, id: AccountId) {
        self.offer.edit(id.cooperative).remove(id.member);
        self.given.iter_mut().for_each(|given| given.is_due |= given.latest().contains(id));
        for given in &mut self.given {
            if given.unheeded.as_ref().is_some_and(|it| it.contains(id)) {
                given.outdated.insert(id.cooperative);
            }
        }
    }

    pub(crate) fn bound_to(&self, id: AccountId, first: ShardId) -> Option<ShardId> {
        let mut homes = (first.0..).map(ShardId).zip(&self.given[first.index()..]);
        homes.find(|(_, given)| given.binds(id)).map(|(home, _)| home)
    }

    pub(crate) fn invite(&mut self, home: ShardId) {
        self.given[home.index()].is_due = true;
    }

    pub(crate) fn heeded(&mut self, home: ShardId, number: u64) {
        let given = &mut self.given[home.index()];
        if let Some(covers) = given.unheeded.take_if(|_| number == given.number) {
            given.heeded = covers;
            given.outdated.clear();
        }
    }
}

impl Execution<'_> {
    pub(in crate::commit) fn give_standing_votes(&mut self) {
        let Standing { offer, given, .. } = &mut self.books.standing;
        for (given, stream) in given.iter_mut().zip(&mut self.books.streams) {
            if !given.is_due || given.unheeded.is_some() {
                continue;
            }
            given.is_due = false;
            let suspended = mem::take(&mut given.suspended);
            let changed = offer.beyond(&given.heeded);
            let changed = changed.filter(|cover| !suspended.contains(&cover.cooperative()));
            for cover in changed.chain(suspended.iter().filter_map(|&it| offer.of(it))).cloned() {
                given.number += 1;
                given.unheeded = Some(offer.clone());
                let (number, window) = (given.number, window(self.network));
                stream.send(Message::Standing(StandingVote { number, window, cover }), 0);
            }
        }
    }

    pub(in crate::commit) fn suspend_outdated_votes(&mut self, home: ShardId) {
        let given = &mut self.books.standing.given[home.index()];
        for &cooperative in &given.outdated {
            if given.suspended.insert(cooperative) {
                let (window, cover) = (window(self.network), Cover::new(cooperative, []).into());
                let vote = StandingVote { number: SUSPENSION, window, cover };
                self.books.streams[home.index()].send(Message::Standing(vote), 0);
            }
        }
    }

    pub(in crate::commit) fn obey_credit(&mut self, home: ShardId, credit: &Credit) {
        let &Credit { key, request, shards, ref postings, ref reference } = credit;
        let given = &self.books.standing.given[home.index()];
        if postings.iter().all(|it: &Posting| it.side == Side::Credit && given.binds(it.account)) {
            self.post(postings, reference);
            self.decisions.push(Decision { key, request, outcome: Outcome::Committed, shards });
        }
    }
}

fn window(network: &Network) -> u32 {
    let (rules, homes) = (network.rules(), network.shards().len() as u32 - 1);
    (WINDOW_BLOCKS * rules.block_weight / homes).min(rules.stream_weight / 2)
}
