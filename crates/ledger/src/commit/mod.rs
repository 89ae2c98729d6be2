//! Atomic commit across shards.
//!
//! ```text
//!        home                              each participant
//!   start: hold own debits ── Prepare ──▶  check the legs; if they pass, hold the debits
//!   count the votes        ◀─── Vote ────  and promise to wait
//!   decide: apply or release ─ Commit ──▶  apply
//!                            or Abort ──▶  release
//! ```
//!
//! *Home* is the shard of the first debit, and every other shard involved is a *participant*. Home
//! commits on all yes, and aborts on any no or when a vote is late. It is the only shard that ever
//! decides or times out: a participant that has voted yes waits. A transfer with no participant
//! commits in its first step. So does one whose participants have all said yes in advance, as most have.
//!
//! Nothing is locked. A yes vote reserves amounts, so transfers never wait for each other. Each
//! [`Message`] arrives exactly once and in order (`../stream.rs`), and names a [`Ticket`](tallyport_protocol::Ticket) that home
//! never uses again, so no old message can pass for a new one.
//!
//! # Reading order
//!
//! | File | What it adds |
//! |---|---|
//! | This one | The order in which a block takes its inputs |
//! | `holds.rs` | What checking, holding, applying and releasing do to accounts |
//! | `home.rs` | Starting a transfer, counting its votes, and deciding |
//! | `participant.rs` | Voting, and obeying the decision |
//! | `consent.rs` | Why no other shard can spend a participant's money |
//! | `pledge.rs` | A short cut: a participant that is debited may hold and vote before it is asked |
//! | `standing/` | The usual way: a shard votes in advance on credits, and home only tells it |
//! | `account_changes.rs` | Why no freeze or close can take back a yes |
//! | `reservations.rs` | Holds that last until the payee has had its say |
//! | `returns.rs` | Counting what has been paid back of a credit |
//! | `once.rs` | Keys that let one payment be sent under many ids |
//! | `caps.rs` | Bounding what a cooperative pays to the others |
//! | `declines.rs` | Which refusals of a debit are final |
//! | `supply.rs` | Issuing and redeeming, which alone change how much money there is |
//!
//! `room.rs` is back-pressure, and `prefetch.rs` and `cosigning.rs` are speed. None bears on the invariants. A transfer runs wholly before a
//! cooperative's move or wholly after it, which `../moving/pause.rs` sees to.
//!
//! # Invariants
//!
//! - **One outcome.** An id starts at most once, and a started id is decided exactly once.
//! - **Once.** Two requests with one once-key and one `until` never both commit.
//! - **Lapsed.** No attempt starts once the ledger's clock has passed its frame's deadline.
//! - **One era.** An id that is bound to an era commits in that era or never. Another shard
//!   holds a debit for it only in an era of its own that the payer has named.
//! - **Backed.** An account's `held` is the sum of its undecided debits and its reservations, and at most its balance.
//! - **Able.** A yes vote can always be applied: its debits are held, and an account that is owed a
//!   credit cannot close.
//! - **Covered.** Home commits on a standing vote only while that vote binds its giver, and an
//!   account that a vote binds cannot close.
//! - **Consented.** A shard debits an account only for a request that its owner signed or has reserved for, and once.
//! - **Returned once.** The returns of a credit that are committed or undecided add up to at most that credit.
//! - **Answered.** Home sends a draw or a release for every pledge, and only those end it.
//! - **Obedient.** A promise ends only by home's decision on its ticket.
//! - **One end.** A reservation is accepted, is rejected or expires, once.

mod account_changes;
mod caps;
mod consent;
pub(crate) mod cosigning;
mod declines;
mod holds;
mod home;
mod once;
mod participant;
mod pledge;
mod prefetch;
mod reservations;
mod returns;
mod room;
mod standing;
mod supply;

use std::sync::OnceLock;

use tallyport_protocol::{
    Action, CooperativeId, Decision, Delivery, Digest, Frame, Header, Inputs, Memo, Message,
    Network, OnceState, Outcome, Parties, Posting, Reason, Refusal, Request, RequestId, RequestKey,
    ShardId, Side, SignedRequest, Step,
};

pub(crate) use self::{
    account_changes::{Closes, Closing},
    consent::Claim,
    home::Undecided,
    once::KeyTable,
    participant::Promise,
    reservations::{Reservation, Reservations},
    returns::{Payee, ReturnDays, ReturnWindow},
    room::{Room, Turns, Waiting, Window, demands},
    standing::Standing,
};
use self::{declines::Released, home::Started, pledge::Uncounted};
use crate::{
    Admission, ShelfLife,
    accounts::Workspace,
    books::Books,
    decisions::Decided,
    entries::Daybook,
    ids,
    stream::{Stream, light_load},
};

/// The most returns and reservations of a cooperative whose limits no council has stated.
const DEFAULT_RECORDS: u64 = 100_000;

/// One block being executed.
pub(crate) struct Execution<'a> {
    pub network: &'a Network,
    pub shard: ShardId,
    /// The block's date. Deadlines go by the books' timers instead.
    pub now_ms: u64,
    /// Its view.
    pub view: u64,
    /// See [`Inputs::stale_view`].
    pub stale_view: u64,
    /// The accounts, with its edits so far.
    pub accounts: Workspace<'a>,
    /// The ids that have been used.
    pub ids: ids::Workspace<'a>,
    /// The rest of the state: undecided transfers, promises and streams.
    pub books: Books,
    /// The outcomes that it has recorded so far.
    pub decisions: Vec<Decision>,
    /// The requests of those of them whose home is this shard.
    pub requests: Vec<Decided<'a>>,
    /// The entries that it has made so far.
    pub daybook: Daybook<'a>,
    /// What its closes would otherwise each search the books for.
    pub closes: Closes,
    /// What the undecided transfers hold, once a refusal has needed that.
    pub released: Option<Released>,
    /// The signatures that a worker checks ahead, once it has listed them.
    pub cosigned: &'a OnceLock<cosigning::Cosigned<'a>>,
    /// How soon voters must have it.
    pub shelf_life: ShelfLife,
}

impl<'a> Execution<'a> {
    /// Executes the block, given the digest of each of its requests.
    pub fn run(&mut self, parent: &Header, leader: u8, inputs: &'a Inputs, mut digests: &[Digest]) {
        let (rules, parent_ms) = (self.network.rules(), parent.time_ms);
        self.follow_moves(parent);
        self.follow_beginnings(parent);
        let is_switch = self.books.has_format_3 && !parent.has_format_3();
        if is_switch {
            self.begin_positions();
        }
        self.books.follow_caps(self.network, self.shard);
        if let Some(Step::Order(order)) = inputs.amendment.as_deref() {
            self.obey_order(order);
        }
        let step_ms = self.books.timers.step(parent_ms, self.now_ms, rules);
        if self.network.resumed_from(parent).is_some() {
            self.books.timers.resume();
        }
        self.books.timers.witness(leader, inputs.ahead_ms, self.now_ms != parent_ms);
        if self.network.has_format_3() {
            let (clock, timers) = (&mut self.books.added.steady_clock, &self.books.timers);
            match &mut self.books.format_4 {
                Some(added) => {
                    let dates_ms = (parent_ms, self.now_ms);
                    added.stopwatches.step(clock, dates_ms, (leader, inputs.stopwatch_ms), timers)
                }
                None => clock.step(step_ms, leader, timers),
            }
        }
        self.rest_from_moves(parent, step_ms);
        self.books.streams.iter_mut().for_each(|it| it.wait(step_ms));
        self.books.age_returns(self.books.steady_clock().now_ms());
        if parent.height == 0 {
            self.begin_leases();
        }
        if self.now_ms < parent_ms {
            self.books.begin_era(parent_ms, rules);
            self.abort_era_bound();
        }
        if is_switch {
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

        for frame in &inputs.frames {
            let own = digests.split_off(..frame.requests().count()).expect("each has a digest");
            self.take_frame(frame, own);
        }
        self.count_pledges(&mut pledges);
        self.release_pledges(pledges);
        inputs.previews.iter().for_each(|signed| self.pledge(signed));
        self.expire_reservations();
        self.sweep_keys(parent.height);
        self.finish_launch();

        if rules.standing_vote_ms > 0 {
            self.books.give_standing_votes();
        }
        self.tend_pause(parent, inputs.amendment.as_deref());
        self.tend_leases();
        Stream::flush(&mut self.books.streams);

        if self.books.timers.is_steady() {
            self.ids.forget(&mut self.books.ids, self.now_ms, rules);
        }
    }

    /// Acts on a delivery's messages, but for pledges, which it collects.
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
                Message::Prepare {
                    ticket,
                    key,
                    request,
                    shards,
                    ref postings,
                    other,
                    ref memo,
                } => {
                    let parties = match postings.first() {
                        Some(Posting { side: Side::Debit, .. }) => {
                            Parties { payer: None, payee: other }
                        }
                        _ => Parties::paid_by(other),
                    };
                    let (postings, memo) = (postings.clone(), memo.clone());
                    let promise = Promise { key, request, shards, postings, parties, memo };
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
                Message::Pausing(ref step) => {
                    self.books.added.pauses.take(self.network, source, step)
                }
                Message::Part(ref part) => self.take_part(source, part),
                Message::Booked { epoch, booked_ms } => self.take_booked_date(epoch, booked_ms),
                Message::Heartbeat => {}
            }
        }
        self.renew_lease(source, delivery.sent);
        if !batches.is_empty() {
            self.suspend_outdated_votes(source);
        }
    }

    /// Starts those of a frame's requests that can start, given their digests.
    fn take_frame(&mut self, frame: &'a Frame, digests: &[Digest]) {
        if !self.books.timers.allow_start(frame.start_by_ms) {
            return;
        }
        let mut has_started = false;
        for (signed, &digest) in frame.requests().zip(digests) {
            has_started |= self.admit(signed, digest, frame.start_by_ms);
        }
        if has_started {
            self.books.frames.push(frame.kept(digests));
        }
    }

    /// Uses up the request's id and starts on it, if it is fresh and has room. Any other id has no effect
    /// and gets no decision: it may have committed long ago, and only history can say. Returns whether it started.
    fn admit(&mut self, signed: &'a SignedRequest, digest: Digest, start_by_ms: u64) -> bool {
        let Request { key, action, .. } = &signed.request;
        let taken = (&self.books.streams[..], &self.books, &self.books.added.pauses);
        if Room::find(self.network, self.shard, taken, signed, self.now_ms) > Room::InTurn {
            return false;
        }
        let slot =
            ids::slot_of_ids(self.network, self.shard, key.submitter).expect("inputs are verified");
        if self.books.has_outlived(key.id) || self.books.added.pauses.awaits(key.submitter) {
            return false;
        }
        let (tally, rules) = (&mut self.books.ids[slot], self.network.rules());
        if self.ids.of(slot).admission_of(tally, &signed.request, self.now_ms, self.network)
            != Admission::Fresh
        {
            return false;
        }
        self.ids.remember(slot, tally, key.id);
        tally.note_if_early(key.id, self.now_ms, rules);
        if let Err(void) = self.check_keys(&signed.request) {
            self.record(Decided::AtOnce(signed), digest, Outcome::Void(void), 1);
            return true;
        }

        let deadline_ms = self.deadline_ms(start_by_ms);
        let started = if signed.request.wants_signatures() && self.network.has_format_3() {
            Err(Refusal { reason: Reason::NotSigned, leg: 0 })
        } else if signed.request.has_expired(self.now_ms) || self.is_of_another_era(*key) {
            Err(Refusal { reason: Reason::Expired, leg: 0 })
        } else if let Some(leg) = self.unsigned_leg(signed, &digest) {
            Err(Refusal { reason: Reason::NotSigned, leg })
        } else if let Err(refusal) = self.mark_co_payers(signed, digest) {
            Err(refusal)
        } else {
            match *action {
                Action::Account(id, change) => self.change(signed, digest, id, change, deadline_ms),
                Action::Transfer(ref transfer) => self.start(signed, digest, transfer, deadline_ms),
            }
        };
        if started.is_ok() {
            self.end_turn(signed);
            self.shelf_life.until_ms = self.shelf_life.until_ms.min(signed.request.expires_ms);
        }
        let decided = Decided::AtOnce(signed);
        match started {
            Ok(Started::Waiting) => self.hold_keys(&signed.request, OnceState::Undecided),
            Ok(Started::Committed { shards }) => {
                self.record(decided, digest, Outcome::Committed, shards)
            }
            Err(refusal) => self.record(decided, digest, outcome_of(Err(refusal)), 1),
        }
        true
    }

    /// Records home's decision on a request that has this digest.
    fn record(&mut self, decided: Decided<'a>, digest: Digest, outcome: Outcome, shards: u16) {
        let request = decided.request();
        if let Some(state) = OnceState::of(outcome) {
            self.hold_keys(request, state);
        }
        self.decisions.push(Decision { key: request.key, request: digest, outcome, shards });
        self.requests.push(decided);
    }

    fn is_of_another_era(&self, key: RequestKey) -> bool {
        key.id.era().is_some_and(|era| era != self.books.era || self.is_ambiguous(key.id))
    }

    /// Whether a bound id may be meant for an earlier era that had the same number as this one.
    fn is_ambiguous(&self, id: RequestId) -> bool {
        id.time_ms() < self.books.ambiguous_until_ms
    }

    /// Applies this shard's legs of a transfer, and makes an entry of each. The transfer's decision
    /// must be the next to be recorded.
    fn post(&mut self, key: RequestKey, postings: &[Posting], parties: Parties, memo: &Memo) {
        let (position, purpose) = (self.decisions.len() as u32, memo.purpose);
        self.daybook.describe(position, memo);
        if purpose.reservation(key).is_some() {
            self.post_reservation(key, postings, parties, memo);
        }
        if !purpose.moves_money() {
            return;
        }
        let is_counted = self.books.has_format_3 && !purpose.changes_supply();
        for posting in postings {
            let (other, after) = (parties.other(posting.side), self.accounts.apply(posting));
            let slot = self.daybook.enter(&self.books, position, posting, other, after);
            if is_counted {
                self.count_paid(slot, posting);
            }
        }
    }

    /// Whether the ledger may remember one more return or reservation of a resident.
    fn has_room_for_record(&self, cooperative: CooperativeId) -> bool {
        let limit = self.network.limits(cooperative).map_or(DEFAULT_RECORDS, |it| it.records);
        let slot = self.slot(cooperative);
        let own = &self.books.cooperatives[slot];
        own.reservations.count() as u64 + own.returns.count() < limit
    }

    fn slot(&self, resident: CooperativeId) -> usize {
        self.network.slot(self.shard, resident).expect("it is a resident")
    }

    pub(crate) fn send(&mut self, receiver: ShardId, message: Message) {
        self.books.streams[receiver.index()].send(message, 0);
    }
}

fn outcome_of(verdict: Result<(), Refusal>) -> Outcome {
    match verdict {
        Ok(()) => Outcome::Committed,
        Err(Refusal { reason, leg }) => Outcome::Aborted { reason, leg },
    }
}
