//! Atomic commit across shards.

pub mod account_changes;
mod consent;
mod holds;
pub mod home;
pub mod participant;
mod pledge;
pub mod room;
pub mod standing;

use tallyport_protocol::{
    Decision, Digest, Header, Network, Outcome, Reason, RequestId, RequestKey, ShardId,
};

use crate::data::{Action, Delivery, Inputs, Message, Posting, Refusal, Request, SignedRequest};

pub(crate) use self::{
    account_changes::{Closes, Closing},
    home::Undecided,
    participant::Promise,
    room::{Asked, HomeLegs},
    standing::{Outstanding, Standing},
};
use self::{home::Started, pledge::Uncounted};
use crate::{
    accounts::Workspace,
    books::Books,
    entries::Daybook,
    ids,
    ids::Admission,
    stream::{Stream, light_load},
};

pub(crate) struct Execution<'a> {
    pub network: &'a Network,
    pub shard: ShardId,
    pub now_ms: u64,
    pub view: u64,
    pub stale_view: u64,
    pub accounts: Workspace<'a>,
    pub ids: ids::Workspace<'a>,
    pub books: Books,
    pub decisions: Vec<Decision>,
    pub requests: Vec<SignedRequest>,
    pub daybook: Daybook<'a>,
    pub shares: Option<room::Shares>,
    pub closes: Closes,
}

impl Execution<'_> {
    pub(crate) fn run(&mut self, parent: &Header, leader: u8, inputs: &Inputs) {
        let (rules, parent_ms) = (self.network.rules(), parent.time_ms);
        let step_ms = self.books.timers.step(parent_ms, self.now_ms, rules);
        self.books.timers.witness(leader, inputs.ahead_ms, self.now_ms != parent_ms);
        self.books.streams.iter_mut().for_each(|it| it.wait(step_ms, &self.books.timers, leader));
        if parent.height == 0 {
            self.begin_leases();
        }
        if self.now_ms < parent_ms {
            self.books.begin_era(parent_ms, rules);
            self.abort_era_bound();
        }

        // Deliveries come first, so that a vote which has arrived is not called late, and money
        // which has been released is there for the block's requests.
        let mut pledges = Uncounted::new();
        inputs.deliveries.iter().for_each(|delivery| self.deliver(delivery, &mut pledges));
        self.count_pledges(&mut pledges);
        self.abort_overdue();
        self.resume_closings();

        // A pledge also counts for a transfer that starts in this same block.
        let requests = inputs.requests.iter().map(|signed| &signed.request);
        let digests = Request::digests(self.network, requests);
        inputs.requests.iter().zip(digests).for_each(|(signed, digest)| self.admit(signed, digest));
        self.count_pledges(&mut pledges);
        self.release_pledges(pledges);
        inputs.previews.iter().for_each(|signed| self.pledge(signed));

        if rules.standing_vote_ms > 0 {
            self.give_standing_votes();
        }
        self.tend_leases();
        Stream::flush(&mut self.books.streams);

        if self.books.timers.is_steady() {
            self.ids.forget(&mut self.books.ids, self.now_ms, rules);
        }
    }

    fn deliver(&mut self, delivery: &Delivery, pledges: &mut Uncounted) {
        let source = delivery.source;
        let stream = &mut self.books.streams[source.index()];
        let batches = stream.receive(delivery, light_load(self.network), &self.books.timers);
        for message in batches.iter().flat_map(|batch| &batch.messages) {
            if matches!(
                message,
                Message::Prepare { .. } | Message::Draw { .. } | Message::Credit(_)
            ) {
                self.books.standing.invite(source);
            }
            match *message {
                Message::Prepare { ticket, key, request, shards, ref postings, ref reference } => {
                    let (postings, reference) = (postings.clone(), reference.clone());
                    let promise = Promise { key, request, shards, postings, reference };
                    self.vote(source, ticket, promise);
                }
                Message::Draw { ticket, ref signed } => self.vote_on_draw(source, ticket, signed),
                Message::Pledge(request) => _ = pledges.insert((request, source)),
                Message::Release(request) => self.obey_release(source, request),
                Message::Vote { ticket, refusal } => self.count(source, ticket, refusal),
                Message::Commit(ticket) => self.obey_commit(source, ticket),
                Message::Abort(ticket) => self.obey_abort(source, ticket),
                Message::Standing(ref vote) => self.heed(source, vote),
                Message::Heeded(number) => self.books.standing.heeded(source, number),
                Message::Credit(ref credit) => self.obey_credit(source, credit),
                Message::Heartbeat => {}
            }
        }
        self.renew_lease(source, delivery.sent);
        if !batches.is_empty() {
            self.suspend_outdated_votes(source);
        }
    }

    fn admit(&mut self, signed: &SignedRequest, digest: Digest) {
        let Request { key, action, .. } = &signed.request;
        if self.books.defers(self.network, &signed.request, self.now_ms, self.now_ms) {
            return;
        }
        let slot = self.network.slot(self.shard, key.submitter).expect("inputs are verified");
        let (tally, rules) = (&mut self.books.ids[slot], self.network.rules());
        if self.ids.of(slot).admission_of(tally, &signed.request, self.now_ms, rules)
            != Admission::Fresh
        {
            return;
        }
        self.ids.remember(slot, tally, key.id);
        tally.note_if_early(key.id, self.now_ms, rules);

        let started = match action {
            _ if signed.request.has_expired(self.now_ms) || self.is_of_another_era(*key) => {
                Err(Refusal { reason: Reason::Expired, leg: 0 })
            }
            Action::Account(account, change) => self.change(signed, digest, *account, *change),
            Action::Transfer(transfer) => self.start(signed, digest, transfer),
        };
        let (outcome, shards) = match started {
            Ok(Started::Waiting) => return,
            Ok(Started::Committed { shards }) => (Outcome::Committed, shards),
            Err(refusal) => (outcome_of(Err(refusal)), 1),
        };
        self.decisions.push(Decision { key: *key, request: digest, outcome, shards });
        self.requests.push(signed.without_tags());
    }

    fn is_of_another_era(&self, key: RequestKey) -> bool {
        key.id.era().is_some_and(|era| era != self.books.era || self.is_ambiguous(key.id))
    }

    fn is_ambiguous(&self, id: RequestId) -> bool {
        id.time_ms() < self.books.ambiguous_until_ms
    }

    fn post(&mut self, postings: &[Posting], reference: &str) {
        let position = self.decisions.len() as u32;
        self.daybook.describe(position, reference);
        for posting in postings {
            self.daybook.enter(&self.books, position, posting, self.accounts.apply(posting));
        }
    }

    fn send(&mut self, receiver: ShardId, message: Message) {
        self.books.streams[receiver.index()].send(message, 0);
    }
}

fn outcome_of(verdict: Result<(), Refusal>) -> Outcome {
    match verdict {
        Ok(()) => Outcome::Committed,
        Err(Refusal { reason, leg }) => Outcome::Aborted { reason, leg },
    }
}
