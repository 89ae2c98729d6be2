//! Early votes, which take one block out of a commit.
//!
//! ```text
//!        home                              a participant that is only credited
//!   start: hold own debits ── Prepare ─╮ ╭─ EarlyVote ──  a notice names open accounts
//!   count it, and decide   ◀───────────┼─╯
//!                                      ╰──────────────▶   promise
//!                          ─────── Commit ────────────▶   apply
//! ```
//!
//! An early vote says "these accounts can be paid by the transfer with this digest". That is true
//! whoever made the notice up, and home alone knows whether there is such a transfer. Home counts
//! the vote in the block that takes it from the stream, or never, so it keeps no record of it.
//!
//! The participant cannot tell at once whether its vote was counted. If it was, home had sent the
//! prepare by the end of that block. So the vote **binds** until the participant holds an
//! acknowledgement of it *and* has taken every batch that home had sent by then (`../stream.rs`).
//! While it binds, its accounts cannot close, and the prepare that it covers gets a promise even if
//! they have been frozen.

use tallyport_protocol::{
    AccountId, AccountStatus, Digest, Few, Message, Notice, Posting, ShardId, Side,
};

use super::Execution;
use crate::stream::{Heard, Stream};

impl Execution<'_> {
    /// Votes yes on a notice, or says nothing. A no can wait for the prepare.
    pub(super) fn vote_early(&mut self, notice: &Notice) {
        let home = self.network.shard_of(notice.submitter).filter(|&home| home != self.shard);
        let Some(stream) = home.map(|home| &mut self.books.streams[home.index()]) else { return };
        let is_open = |&account| self.accounts.get(account).status == AccountStatus::Open;
        if notice.weight() <= stream.early_room(self.network) && notice.accounts.iter().all(is_open)
        {
            stream.send(Message::EarlyVote(notice.clone()), 0);
        }
    }
}

/// The early votes that bind this shard to one home, sorted for searching.
pub(super) struct Given(Vec<(Notice, Heard)>);

impl Given {
    pub fn on(stream: &Stream) -> Self {
        let mut votes = Vec::from_iter(stream.early_votes().map(|(v, heard)| (v.clone(), heard)));
        votes.sort_by(|a, b| subject(&a.0).cmp(&subject(&b.0)));
        Self(votes)
    }

    /// Whether home has heard the latest vote that covers these legs, if any does.
    pub fn covering(&self, request: Digest, postings: &[Posting]) -> Option<Heard> {
        let wanted = (request, &payees(postings)?[..]);
        let end = self.0.partition_point(|(vote, _)| subject(vote) <= wanted);
        let (vote, heard) = self.0[..end].last()?;
        (subject(vote) == wanted).then_some(*heard)
    }
}

fn subject(vote: &Notice) -> (Digest, &[AccountId]) {
    (vote.request, &vote.accounts)
}

/// The early votes that one block has taken from other shards, sorted for searching.
pub(super) struct Taken<'a>(Vec<(ShardId, &'a Notice)>);

impl<'a> Taken<'a> {
    pub fn new(mut votes: Vec<(ShardId, &'a Notice)>) -> Self {
        votes.sort_unstable_by_key(|(_, vote)| vote.request);
        Self(votes)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those on the transfer with this digest.
    pub fn on(&self, request: Digest) -> impl Iterator<Item = (ShardId, &'a Notice)> {
        let first = self.0.partition_point(|(_, vote)| vote.request < request);
        self.0[first..].iter().copied().take_while(move |(_, vote)| vote.request == request)
    }
}

/// The accounts that an early vote on these legs must name. A debit rules one out: it needs a hold.
pub(super) fn payees(postings: &[Posting]) -> Option<Few<AccountId>> {
    postings
        .iter()
        .map(|posting| (posting.side == Side::Credit).then_some(posting.account))
        .collect()
}
