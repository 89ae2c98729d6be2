//! Home's part: ask for votes, count them, and decide.

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_format_1 as format_1;
use tallyport_protocol::{
    Credit, Digest, Few, Frame, Memo, Message, Parties, Posting, Purpose, Reason, Refusal,
    RequestKey, ShardId, Short, Side, SignedRequest, Ticket, Transfer,
};

use super::{Execution, outcome_of};
use crate::decisions::Decided;

/// A transfer whose home is this shard, and whose votes are not all in.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Undecided {
    pub key: RequestKey,
    pub(super) request: Digest,
    deadline_ms: u64,
    /// Home's own legs, which it holds.
    pub postings: Few<Posting>,
    /// History keeps it with the decision.
    pub signed: Arc<SignedRequest>,
    participants: Few<Participant>,
}

/// Another shard that a transfer involves.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
struct Participant {
    shard: ShardId,
    /// Its legs, of which the first is blamed if it is silent.
    postings: Few<Posting>,
    vote: Vote,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
enum Vote {
    /// It has been sent no prepare. Its standing vote may do, if it still stands when all else is in.
    Unasked,
    Awaited,
    Yes,
}

impl Undecided {
    /// The shards that have been asked, and have not answered.
    pub(super) fn awaited(&self) -> impl Iterator<Item = ShardId> {
        self.participants.iter().filter(|each| each.vote == Vote::Awaited).map(|each| each.shard)
    }

    fn transfer(&self) -> &Transfer {
        self.signed.request.transfer().expect("only transfers wait for votes")
    }

    fn shards(&self) -> u16 {
        1 + self.participants.len() as u16
    }

    /// What asks a participant for its vote.
    fn prepare(&self, ticket: Ticket, Participant { postings, .. }: &Participant) -> Message {
        if is_debited(postings) && self.transfer().purpose.answered_reservation().is_none() {
            return Message::Draw { ticket, signed: self.signed.clone() };
        }
        let (key, request, shards) = (self.key, self.request, self.shards());
        let (other, memo) =
            (Parties::of(self.transfer()).other(postings[0].side), Memo::of(self.transfer()));
        Message::Prepare { ticket, key, request, shards, postings: postings.clone(), other, memo }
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
        deadline_ms: u64,
    ) -> Result<Started, Refusal> {
        let key = signed.request.key;
        let (postings, elsewhere) = self.split(transfer)?;
        self.check_return(signed)?;
        match transfer.purpose.answered_reservation() {
            Some(of) => {
                self.check_answer(&postings, of, Parties::of(transfer).payee, &Memo::of(transfer))?
            }
            None => self.check_fit(transfer, &postings)?,
        }
        self.check_room_to_reserve(key, transfer.purpose)?;
        if transfer.purpose.changes_supply() {
            // Its one leg is here, so nothing below can refuse it.
            self.change_supply(&postings[0])?;
        }
        for (shard, postings) in &elsewhere {
            if self.books.streams[shard.index()].is_gone(self.network.rules()) {
                return Err(Refusal { reason: Reason::ShardUnavailable, leg: postings[0].leg });
            }
        }
        let is_covered = elsewhere
            .iter()
            .all(|(it, legs)| !transfer.full_vote && self.can_rely_on(key, *it, legs));
        self.hold(&postings, transfer.purpose);
        self.count_return(&signed.request);
        let shards = 1 + elsewhere.len() as u16;
        elsewhere.iter().for_each(|&(shard, _)| self.keep_warm(shard));
        if is_covered {
            let (parties, memo) = (Parties::of(transfer), Memo::of(transfer));
            self.post(key, &postings, parties, &memo);
            for (shard, postings) in elsewhere {
                let (payer, memo) = (parties.payer, memo.clone());
                self.credit(shard, Credit { key, request, shards, postings, payer, memo });
            }
            return Ok(Started::Committed { shards });
        }

        self.closes.note_vote(&postings);
        self.count_hold(&postings, transfer.purpose);
        self.books.waiting.add(signed);
        let (ticket, signed) = (self.books.next_ticket(), Arc::new(signed.kept()));
        let enlist = |(shard, postings)| Participant { shard, postings, vote: Vote::Unasked };
        let participants = elsewhere.into_iter().map(enlist).collect();
        let postings = postings.iter().copied().collect();
        let undecided = Undecided { key, request, deadline_ms, postings, signed, participants };
        self.books.undecided.insert(ticket, undecided);
        self.ask(ticket);
        Ok(Started::Waiting)
    }

    /// Prepares each participant that has not been asked, and that no standing vote speaks for in this
    /// block. Returns whether there was any.
    fn ask(&mut self, ticket: Ticket) -> bool {
        let undecided = self.books.undecided.get(&ticket).expect("it is undecided");
        let is_needed = |each: &Participant| {
            each.vote == Vote::Unasked
                && (undecided.transfer().full_vote
                    || !self.can_rely_on(undecided.key, each.shard, &each.postings))
        };
        let needed = undecided.participants.iter().enumerate().filter(|(_, each)| is_needed(each));
        let prepares =
            Vec::from_iter(needed.map(|(at, each)| (at, undecided.prepare(ticket, each))));
        let any = !prepares.is_empty();
        let undecided = self.books.undecided.get_mut(&ticket).expect("it is undecided");
        for (at, prepare) in prepares {
            let participant = &mut undecided.participants[at];
            participant.vote = Vote::Awaited;
            self.books.streams[participant.shard.index()].send(prepare, 0);
        }
        any
    }

    /// When the votes will be late on a transfer that starts now, in a frame with this deadline.
    ///
    /// A commit must still reach its participants, and all within the 10 s that are promised. So the
    /// wait counts from the making of the frame. After a stall, two fifths of it are still left.
    pub(super) fn deadline_ms(&self, start_by_ms: u64) -> u64 {
        let wait_ms = u64::from(self.network.rules().vote_deadline_ms);
        let made_ms = start_by_ms.saturating_sub(Frame::START_WITHIN_MS);
        let now_ms = self.books.timers.elapsed_ms();
        (made_ms + wait_ms).clamp(now_ms + wait_ms * 2 / 5, now_ms + wait_ms)
    }

    /// Counts a vote. One that comes after the decision changes nothing: the abort that will
    /// release its sender's holds is already on its way.
    pub(super) fn count(&mut self, shard: ShardId, ticket: Ticket, refusal: Option<Refusal>) {
        let Some(undecided) = self.books.undecided.get_mut(&ticket) else { return };
        let participants = &mut undecided.participants;
        let is_sender = |each: &&mut Participant| each.shard == shard && each.vote != Vote::Unasked;
        let Some(sender) = participants.iter_mut().find(is_sender) else { return };
        if let Some(refusal) = refusal {
            return self.decide(ticket, Err(refusal));
        }
        sender.vote = Vote::Yes;
        // A standing vote counts only in the block that decides, so the unasked are looked at afresh.
        if undecided.awaited().next().is_none() && !self.ask(ticket) {
            self.decide(ticket, Ok(()));
        }
    }

    /// Gives up on late votes. One leader's word for the time is not enough, or a liar could abort any transfer.
    pub(super) fn abort_overdue(&mut self) {
        let now_ms = self.books.timers.witnessed_ms();
        let overdue = self.books.undecided.iter().filter(|(_, u)| u.deadline_ms <= now_ms);
        let blamed = overdue.map(|(&ticket, undecided)| {
            let silent = undecided.participants.iter().find(|each| each.vote == Vote::Awaited);
            (ticket, silent.expect("all yes would have decided it").postings[0].leg)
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
        let (key, request, transfer) = (undecided.key, undecided.request, undecided.transfer());
        self.books.waiting.remove(&undecided.signed);
        self.discount_hold(&undecided.postings, transfer.purpose);
        let verdict = verdict.and(self.check_room_to_reserve(key, transfer.purpose));
        let shards = if verdict.is_ok() { undecided.shards() } else { 1 };
        let (parties, memo) = (Parties::of(transfer), Memo::of(transfer));
        match verdict {
            Ok(()) => self.post(key, &undecided.postings, parties, &memo),
            Err(_) => self.release(&undecided.postings, transfer.purpose),
        }
        if verdict.is_err() {
            self.discount_return(&undecided.signed.request);
        }
        for Participant { shard, postings, vote } in &undecided.participants {
            let stream = &mut self.books.streams[shard.index()];
            match (verdict, vote) {
                (Ok(()), Vote::Unasked) => {
                    let (postings, payer, memo) = (postings.clone(), parties.payer, memo.clone());
                    self.credit(*shard, Credit { key, request, shards, postings, payer, memo });
                }
                (Ok(()), _) => {
                    stream.send(Message::Commit(ticket), net(postings, transfer.purpose))
                }
                (Err(_), Vote::Unasked) => {}
                (Err(_), _) => stream.send(Message::Abort(ticket), 0),
            }
        }
        self.record(Decided::Later(undecided.signed), request, outcome_of(verdict), shards);
    }

    /// Sorts a transfer's legs into home's and those of each other shard.
    fn split(&self, transfer: &Transfer) -> Result<(Short<Posting, 2>, ByShard), Refusal> {
        let (mut own, mut elsewhere) = (Short::default(), ByShard::new());
        for posting @ Posting { leg, account, .. } in transfer.postings() {
            if transfer.purpose.answered_reservation().is_none() {
                self.check_membership(account, leg)?;
            }
            match self.network.shard_of(account.cooperative) {
                None => return Err(Refusal { reason: Reason::UnknownAccount, leg }),
                Some(shard) if shard == self.shard => own.push(posting),
                Some(shard) => match elsewhere.binary_search_by_key(&shard, |it| it.0) {
                    Ok(at) => elsewhere[at].1.push(posting),
                    Err(at) => elsewhere.insert(at, (shard, Few::from_iter([posting]))),
                },
            }
        }
        Ok((own, elsewhere))
    }
}

/// Ascending.
type ByShard = Vec<(ShardId, Few<Posting>)>;

/// Debits come first among a shard's legs.
fn is_debited(postings: &[Posting]) -> bool {
    postings[0].side == Side::Debit
}

/// What a commit adds to the accounts of these legs.
pub(super) fn net(postings: &[Posting], purpose: Purpose) -> i128 {
    let signed = |posting: &Posting| match posting.side {
        Side::Credit => i128::from(posting.amount.0),
        Side::Debit => -i128::from(posting.amount.0),
    };
    if purpose.moves_money() { postings.iter().map(signed).sum() } else { 0 }
}

impl From<&format_1::commit::home::Undecided> for Undecided {
    fn from(old: &format_1::commit::home::Undecided) -> Self {
        let participant = |old: &format_1::commit::home::Participant| Participant {
            shard: old.shard,
            postings: old.postings.iter().map(Posting::from).collect(),
            vote: format_1::recode(&old.vote),
        };
        Self {
            key: old.key,
            request: old.request,
            deadline_ms: old.deadline_ms,
            postings: old.postings.iter().map(Posting::from).collect(),
            signed: Arc::new(old.signed.cosigned()),
            participants: old.participants.iter().map(participant).collect(),
        }
    }
}
