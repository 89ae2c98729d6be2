//! Home's part: ask for votes, count them, and decide.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tallyport_protocol::{
    AccountId, CooperativeId, Decision, Digest, Few, MAX_LEGS, Message, Posting, Reason, Refusal,
    RequestKey, ShardId, Side, Ticket, Transfer,
};

use super::{
    Execution,
    early::{self, Taken},
    outcome_of,
};

/// A transfer whose home is this shard, and whose votes are not all in.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Undecided {
    pub key: RequestKey,
    request: Digest,
    deadline_ms: u64,
    /// Home's own legs, which it holds.
    pub postings: Few<Posting>,
    reference: String,
    voters: Few<Voter>,
}

/// Another shard that a transfer involves.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Voter {
    shard: ShardId,
    /// The leg to blame if it is silent.
    first_leg: u16,
    /// The weight of its prepare.
    weight: u32,
    /// What a commit adds to its accounts.
    net: i128,
    /// The accounts that its early vote must name, unless it has a debit.
    payees: Option<Few<AccountId>>,
    said_yes: bool,
}

/// How far a transfer got in its first block.
pub(super) enum Started {
    Committed,
    Waiting,
}

impl Execution<'_> {
    /// Casts home's own vote and, unless that settles it, asks the other shards for theirs.
    pub(super) fn start(
        &mut self,
        key: RequestKey,
        request: Digest,
        transfer: &Transfer,
    ) -> Result<Started, Refusal> {
        let (postings, elsewhere) = self.split(transfer)?;
        self.accounts.check(&postings)?;
        for (shard, postings) in &elsewhere {
            if !self.has_room(key.submitter, *shard) {
                return Err(Refusal { reason: Reason::ShardUnavailable, leg: postings[0].leg });
            }
        }
        self.accounts.hold(&postings);
        if elsewhere.is_empty() {
            self.post(&postings, &transfer.reference);
            return Ok(Started::Committed);
        }

        let (ticket, shards) = (self.books.next_ticket(), 1 + elsewhere.len() as u16);
        let ask = |(shard, postings): (ShardId, Few<Posting>)| {
            let (first_leg, net) = (postings[0].leg, postings.iter().map(net).sum());
            let payees = early::payees(&postings);
            let reference = transfer.reference.clone();
            let prepare = Message::Prepare { ticket, key, request, shards, postings, reference };
            let weight = prepare.weight();
            self.books.streams[shard.index()].reserve(weight);
            self.send(shard, prepare);
            if let Some(shares) = &mut self.shares {
                *shares.entry((key.submitter, shard)).or_default() += u64::from(weight);
            }
            Voter { shard, first_leg, weight, net, payees, said_yes: false }
        };
        let voters = elsewhere.into_iter().map(ask).collect();
        let deadline_ms = self.now_ms + u64::from(self.network.rules().vote_deadline_ms);
        let reference = transfer.reference.clone();
        let undecided = Undecided { key, request, deadline_ms, postings, reference, voters };
        self.books.undecided.insert(ticket, undecided);
        Ok(Started::Waiting)
    }

    /// Whether a cooperative may start another transfer to `shard`. The second half of a stream is
    /// only for those who have little in it, so that no flood can fill it against the others.
    fn has_room(&mut self, submitter: CooperativeId, shard: ShardId) -> bool {
        let (stream, rules) = (&self.books.streams[shard.index()], self.network.rules());
        let mut is_modest = || {
            let shares = self.shares.get_or_insert_with(|| shares(self.books.undecided.values()));
            let share = shares.get(&(submitter, shard)).copied().unwrap_or(0);
            share < u64::from(rules.stream_weight / 8).max(2 * MAX_LEGS as u64)
        };
        stream.is_available(rules) && (!stream.is_crowded(rules) || is_modest())
    }

    /// Counts a vote. One that comes after the decision changes nothing: the abort that will
    /// release its sender's holds is already on its way.
    pub(super) fn count(&mut self, shard: ShardId, ticket: Ticket, refusal: Option<Refusal>) {
        let Some(undecided) = self.books.undecided.get_mut(&ticket) else { return };
        let voters = &mut undecided.voters;
        let Some(voter) = voters.iter_mut().find(|voter| voter.shard == shard) else { return };
        if let Some(refusal) = refusal {
            return self.decide(ticket, Err(refusal));
        }
        voter.said_yes = true;
        if voters.iter().all(|voter| voter.said_yes) {
            self.decide(ticket, Ok(()));
        }
    }

    /// Counts each early vote that names an undecided transfer, from ticket `first` on, and exactly
    /// its accounts on the vote's shard.
    ///
    /// The undecided are walked, and not indexed by digest, because every block copies the books.
    pub(super) fn count_early(&mut self, taken: &Taken<'_>, first: Ticket) {
        if taken.is_empty() {
            return;
        }
        let mut yeses = Vec::new();
        for (&ticket, undecided) in self.books.undecided.iter().skip_while(|(t, _)| **t < first) {
            for (shard, vote) in taken.on(undecided.request) {
                let voter = undecided.voters.iter().find(|voter| voter.shard == shard);
                if voter.is_some_and(|voter| voter.payees.as_ref() == Some(&vote.accounts)) {
                    yeses.push((shard, ticket));
                }
            }
        }
        yeses.into_iter().for_each(|(shard, ticket)| self.count(shard, ticket, None));
    }

    /// Gives up on late votes. Deadlines rise with tickets, since block time never goes back.
    pub(super) fn abort_overdue(&mut self) {
        let overdue = self.books.undecided.iter().take_while(|(_, u)| u.deadline_ms <= self.now_ms);
        let blamed = overdue.map(|(&ticket, undecided)| {
            let silent = undecided.voters.iter().find(|voter| !voter.said_yes);
            (ticket, silent.expect("all yes would have decided it").first_leg)
        });
        for (ticket, leg) in Vec::from_iter(blamed) {
            self.decide(ticket, Err(Refusal { reason: Reason::ShardUnavailable, leg }));
        }
    }

    /// The one step that fixes a cross-shard transfer's outcome.
    fn decide(&mut self, ticket: Ticket, verdict: Result<(), Refusal>) {
        let undecided = self.books.undecided.remove(&ticket).expect("a ticket is decided once");
        match verdict {
            Ok(()) => self.post(&undecided.postings, &undecided.reference),
            Err(_) => self.accounts.release(&undecided.postings),
        }
        for voter in &undecided.voters {
            let stream = &mut self.books.streams[voter.shard.index()];
            stream.unreserve(voter.weight);
            match verdict {
                Ok(()) => stream.send(Message::Commit(ticket), voter.net),
                Err(_) => stream.send(Message::Abort(ticket), 0),
            }
        }
        let Undecided { key, request, voters, .. } = undecided;
        let shards = if verdict.is_ok() { 1 + voters.len() as u16 } else { 1 };
        self.decisions.push(Decision { key, request, outcome: outcome_of(verdict), shards });
    }

    /// Sorts a transfer's legs into home's and those of each other shard.
    fn split(&self, transfer: &Transfer) -> Result<(Few<Posting>, ByShard), Refusal> {
        let (mut own, mut elsewhere) = (Few::default(), ByShard::new());
        for (leg, posted) in (0..).zip(transfer.legs()) {
            let is_debit = usize::from(leg) < transfer.debits.len();
            let side = if is_debit { Side::Debit } else { Side::Credit };
            let posting = Posting { leg, side, account: posted.account, amount: posted.amount };
            match self.network.shard_of(posted.account.cooperative) {
                None => return Err(Refusal { reason: Reason::UnknownAccount, leg }),
                Some(shard) if shard == self.shard => own.push(posting),
                Some(shard) => elsewhere.entry(shard).or_default().push(posting),
            }
        }
        Ok((own, elsewhere))
    }
}

/// The weight of each cooperative's undecided prepares to each shard.
pub(crate) type Shares = BTreeMap<(CooperativeId, ShardId), u64>;

fn shares<'a>(undecided: impl Iterator<Item = &'a Undecided>) -> Shares {
    let mut shares = Shares::new();
    for Undecided { key, voters, .. } in undecided {
        for voter in voters {
            *shares.entry((key.submitter, voter.shard)).or_default() += u64::from(voter.weight);
        }
    }
    shares
}

type ByShard = BTreeMap<ShardId, Few<Posting>>;

fn net(posting: &Posting) -> i128 {
    match posting.side {
        Side::Credit => i128::from(posting.amount.0),
        Side::Debit => -i128::from(posting.amount.0),
    }
}
