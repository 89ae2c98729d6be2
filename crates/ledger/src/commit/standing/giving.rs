//! The giver's part: vote, stand by the vote until home has heeded the next, and apply credits.
//!
//! There is no clock here. Home's answer follows, in its stream, every credit that it made under
//! the earlier vote, and nothing else shows that there will be no more.
//!
//! A home is told nothing new until it has answered. So however many accounts change while it is
//! away, the giver keeps two sets of accounts for it, and their stream does not grow.
//!
//! But an acknowledgement renews home's lease, so none may leave ahead of a withdrawal. If home sends
//! something else before its answer, the vote on each cooperative that has lost an account meanwhile is
//! **suspended**: home is told, once, that it covers nothing. The next vote ends that.

use std::{collections::BTreeSet, mem};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_format_1 as format_1;
use tallyport_protocol::{
    AccountId, CooperativeId, Cover, Credit, Decision, Message, Outcome, Parties, Posting, Purpose,
    ShardId, Side, StandingVote,
};

use super::{Covers, Standing};
use crate::{books::Books, commit::Execution};

/// The number of a vote that only suspends another. No handshake has it, so its answer ends none.
const SUSPENSION: u64 = 0;

/// What this shard has told one home.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(super) struct Given {
    /// The number of the latest vote.
    number: u64,
    /// What the votes that home has answered cover.
    heeded: Covers,
    /// What the votes cover with those that it has not answered, if there are any.
    unheeded: Option<Covers>,
    /// The cooperatives of which the unanswered votes cover an account that has since been withdrawn.
    outdated: BTreeSet<CooperativeId>,
    /// Those of them whose votes have been suspended.
    suspended: BTreeSet<CooperativeId>,
}

impl Given {
    fn latest(&self) -> &Covers {
        self.unheeded.as_ref().unwrap_or(&self.heeded)
    }

    /// Whether a credit to this account may yet come from home.
    fn binds(&self, id: AccountId) -> bool {
        self.heeded.contains(id) || self.unheeded.as_ref().is_some_and(|it| it.contains(id))
    }

    pub fn forget(&mut self, cooperative: CooperativeId) {
        self.heeded.remove(cooperative);
        self.unheeded.iter_mut().for_each(|covers| covers.remove(cooperative));
        self.outdated.remove(&cooperative);
        self.suspended.remove(&cooperative);
    }

    pub fn summary(&self) -> impl BorshSerialize {
        let covers = (self.heeded.digest(), self.unheeded.as_ref().map(Covers::digest));
        (self.number, covers, self.outdated.clone(), self.suspended.clone())
    }
}

impl Standing {
    /// Puts an open account on offer. Each home is told when it next pays this shard.
    pub fn offer(&mut self, id: AccountId) {
        self.offer.edit(id.cooperative, |it| it.insert(id.member));
    }

    /// Takes an account off the offer, and has every home told that holds a vote for it.
    pub fn withdraw(&mut self, id: AccountId) {
        self.offer.edit(id.cooperative, |it| it.remove(id.member));
        for (given, is_due) in self.given.edit().iter_mut().zip(&mut self.is_due) {
            *is_due |= given.latest().contains(id);
            if given.unheeded.as_ref().is_some_and(|it| it.contains(id)) {
                given.outdated.insert(id.cooperative);
            }
        }
    }

    /// The first home, from `first` on, whose credit to this account may yet come.
    pub fn bound_to(&self, id: AccountId, first: ShardId) -> Option<ShardId> {
        let mut homes = (first.0..).map(ShardId).zip(&self.given[first.index()..]);
        homes.find(|(_, given)| given.binds(id)).map(|(home, _)| home)
    }

    /// Notes that a home pays this shard's accounts, and so has a use for its vote.
    pub fn invite(&mut self, home: ShardId) {
        self.is_due[home.index()] = true;
    }

    /// Takes home's answer. The one to the latest vote ends the handshake.
    pub fn heeded(&mut self, home: ShardId, number: u64) {
        let given = &mut self.given.edit()[home.index()];
        if let Some(covers) = given.unheeded.take_if(|_| number == given.number) {
            given.heeded = covers;
            given.outdated.clear();
        }
    }
}

impl Books {
    /// Votes on each cooperative whose offer has changed, for each home that is due to be told.
    pub fn give_standing_votes(&mut self) {
        let Standing { offer, given, is_due, .. } = &mut self.standing;
        for (home, stream) in self.streams.iter_mut().enumerate() {
            if !is_due[home] || given[home].unheeded.is_some() {
                continue;
            }
            is_due[home] = false;
            if given[home].suspended.is_empty() && given[home].heeded.digest() == offer.digest() {
                continue;
            }
            let given = &mut given.edit()[home];
            let suspended = mem::take(&mut given.suspended);
            let changed = offer.beyond(&given.heeded);
            let changed = changed.filter(|cover| !suspended.contains(&cover.cooperative()));
            for cover in changed.chain(suspended.iter().filter_map(|&it| offer.of(it))).cloned() {
                given.number += 1;
                given.unheeded = Some(offer.clone());
                stream.send(Message::Standing(StandingVote { number: given.number, cover }), 0);
            }
        }
    }
}

impl Execution<'_> {
    /// Keeps this block's acknowledgement from renewing a vote whose withdrawal has to wait.
    pub(in crate::commit) fn suspend_outdated_votes(&mut self, home: ShardId) {
        let given = &self.books.standing.given[home.index()];
        if given.outdated.is_subset(&given.suspended) {
            return;
        }
        let given = &mut self.books.standing.given.edit()[home.index()];
        for &cooperative in &given.outdated {
            if given.suspended.insert(cooperative) {
                let cover = Cover::new(cooperative, []).into();
                let vote = StandingVote { number: SUSPENSION, cover };
                self.books.streams[home.index()].send(Message::Standing(vote), 0);
            }
        }
    }

    /// Applies a transfer that home has committed, and records that for the receipt.
    ///
    /// On the final chain a vote always covers it. Only a block that will never be final, or a
    /// shard with more than f liars, can bring another, and neither may stop the replica.
    pub(in crate::commit) fn obey_credit(&mut self, home: ShardId, credit: &Credit) {
        let &Credit { key, request, shards, ref postings, payer, ref memo } = credit;
        let given = &self.books.standing.given[home.index()];
        let is_allowed = |account: AccountId| match memo.purpose {
            // It only gives notice, so it needs no vote.
            Purpose::Expire { .. } => self.network.slot(self.shard, account.cooperative).is_some(),
            _ => given.binds(account),
        };
        if postings.iter().all(|it: &Posting| it.side == Side::Credit && is_allowed(it.account)) {
            self.post(key, postings, Parties::paid_by(payer), memo);
            self.decisions.push(Decision { key, request, outcome: Outcome::Committed, shards });
        }
    }
}

impl From<&format_1::commit::standing::giving::Given> for Given {
    fn from(old: &format_1::commit::standing::giving::Given) -> Self {
        Self {
            number: old.number,
            heeded: (&old.heeded).into(),
            unheeded: old.unheeded.as_ref().map(Covers::from),
            outdated: old.outdated.clone(),
            suspended: old.suspended.clone(),
        }
    }
}
