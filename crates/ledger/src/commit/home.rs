//! Home's part: ask for votes, count them, and decide.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    AccountId, Credit, Decision, Digest, Few, Message, Posting, Reason, Refusal, RequestKey,
    ShardId, Side, SignedRequest, Ticket, Transfer,
};

use super::{
    Execution,
    early::{self, Taken},
    outcome_of,
};

/// A transfer whose home is this shard, and whose votes are not all in.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Undecided {
    pub key: RequestKey,
    request: Digest,
    deadline_ms: u64,
    /// Home's own legs, which it holds.
    pub postings: Few<Posting>,
    /// History keeps it with the decision.
    signed: Arc<SignedRequest>,
    participants: Few<Participant>,
}

/// Another shard that a transfer involves.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
struct Participant {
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

impl Undecided {
    /// The weight of its prepare to each shard.
    pub(super) fn prepares(&self) -> impl Iterator<Item = (ShardId, u32)> {
        self.participants.iter().map(|participant| (participant.shard, participant.weight))
    }
}

/// How far a request got in its first block.
pub(super) enum Started {
    Committed { shards: u16 },
    Waiting,
}

impl Execution<'_> {
    /// Casts home's own vote and, unless that and standing votes settle it, asks the other shards for theirs.
    pub(super) fn start(
        &mut self,
        signed: &SignedRequest,
        request: Digest,
        transfer: &Transfer,
    ) -> Result<Started, Refusal> {
        let key = signed.request.key;
        let (postings, elsewhere) = self.split(transfer)?;
        self.accounts.check(&postings)?;
        for (shard, postings) in &elsewhere {
            if !self.has_room(key.submitter, *shard) {
                return Err(Refusal { reason: Reason::ShardUnavailable, leg: postings[0].leg });
            }
        }
        self.accounts.hold(&postings);
        let shards = 1 + elsewhere.len() as u16;
        elsewhere.keys().for_each(|&shard| self.keep_warm(shard));
        if elsewhere.iter().all(|(&it, legs)| !transfer.full_vote && self.can_rely_on(it, legs)) {
            self.post(&postings, &transfer.reference);
            for (shard, postings) in elsewhere {
                let reference = transfer.reference.clone();
                self.credit(shard, Credit { key, request, shards, postings, reference });
            }
            return Ok(Started::Committed { shards });
        }

        let ticket = self.books.next_ticket();
        let ask = |(shard, postings): (ShardId, Few<Posting>)| {
            let (first_leg, net) = (postings[0].leg, postings.iter().map(net).sum());
            let payees = early::payees(&postings);
            let reference = transfer.reference.clone();
            let prepare = Message::Prepare { ticket, key, request, shards, postings, reference };
            let weight = prepare.weight();
            self.take_room(key.submitter, shard, weight);
            self.send(shard, prepare);
            Participant { shard, first_leg, weight, net, payees, said_yes: false }
        };
        let participants = elsewhere.into_iter().map(ask).collect();
        let deadline_ms = self.deadline_ms(key);
        let signed = Arc::new(signed.without_tags());
        let undecided = Undecided { key, request, deadline_ms, postings, signed, participants };
        self.books.undecided.insert(ticket, undecided);
        Ok(Started::Waiting)
    }

    /// When the votes on a transfer that starts now will be late.
    ///
    /// A commit must still reach its participants, and all within the 10 s that are promised. So
    /// the time since the id was made comes off the wait, though never more than half of it.
    pub(super) fn deadline_ms(&self, key: RequestKey) -> u64 {
        let wait_ms = u64::from(self.network.rules().vote_deadline_ms);
        let age_ms = self.now_ms.saturating_sub(key.id.time_ms());
        self.books.timers.elapsed_ms() + wait_ms - age_ms.min(wait_ms / 2)
    }

    /// Counts a vote. One that comes after the decision changes nothing: the abort that will
    /// release its sender's holds is already on its way.
    pub(super) fn count(&mut self, shard: ShardId, ticket: Ticket, refusal: Option<Refusal>) {
        let Some(undecided) = self.books.undecided.get_mut(&ticket) else { return };
        let participants = &mut undecided.participants;
        let Some(sender) = participants.iter_mut().find(|each| each.shard == shard) else { return };
        if let Some(refusal) = refusal {
            return self.decide(ticket, Err(refusal));
        }
        sender.said_yes = true;
        if participants.iter().all(|each| each.said_yes) {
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
                let sender = undecided.participants.iter().find(|each| each.shard == shard);
                if sender.is_some_and(|sender| sender.payees.as_ref() == Some(&vote.accounts)) {
                    yeses.push((shard, ticket));
                }
            }
        }
        yeses.into_iter().for_each(|(shard, ticket)| self.count(shard, ticket, None));
    }

    /// Gives up on late votes.
    pub(super) fn abort_overdue(&mut self) {
        let elapsed_ms = self.books.timers.elapsed_ms();
        let overdue = self.books.undecided.iter().filter(|(_, u)| u.deadline_ms <= elapsed_ms);
        let blamed = overdue.map(|(&ticket, undecided)| {
            let silent = undecided.participants.iter().find(|each| !each.said_yes);
            (ticket, silent.expect("all yes would have decided it").first_leg)
        });
        for (ticket, leg) in Vec::from_iter(blamed) {
            self.decide(ticket, Err(Refusal { reason: Reason::ShardUnavailable, leg }));
        }
    }

    /// Gives up on the transfers whose ids are bound to the era that has just ended.
    pub(super) fn abort_era_bound(&mut self) {
        let bound = self.books.undecided.iter().filter(|(_, u)| u.key.id.era().is_some());
        for ticket in Vec::from_iter(bound.map(|(&ticket, _)| ticket)) {
            self.decide(ticket, Err(Refusal { reason: Reason::Expired, leg: 0 }));
        }
    }

    /// The one step that fixes a cross-shard transfer's outcome.
    fn decide(&mut self, ticket: Ticket, verdict: Result<(), Refusal>) {
        let undecided = self.books.undecided.remove(&ticket).expect("a ticket is decided once");
        let transfer = undecided.signed.request.transfer().expect("only transfers wait for votes");
        match verdict {
            Ok(()) => self.post(&undecided.postings, &transfer.reference),
            Err(_) => self.accounts.release(&undecided.postings),
        }
        for participant in &undecided.participants {
            let stream = &mut self.books.streams[participant.shard.index()];
            stream.unreserve(participant.weight);
            match verdict {
                Ok(()) => stream.send(Message::Commit(ticket), participant.net),
                Err(_) => stream.send(Message::Abort(ticket), 0),
            }
        }
        let Undecided { key, request, signed, participants, .. } = undecided;
        let shards = if verdict.is_ok() { 1 + participants.len() as u16 } else { 1 };
        self.decisions.push(Decision { key, request, outcome: outcome_of(verdict), shards });
        self.requests.push(Arc::unwrap_or_clone(signed));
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

type ByShard = BTreeMap<ShardId, Few<Posting>>;

fn net(posting: &Posting) -> i128 {
    match posting.side {
        Side::Credit => i128::from(posting.amount.0),
        Side::Debit => -i128::from(posting.amount.0),
    }
}
