//! Reservations: holds that outlast their transfers, until the payee has had its say or their time is up.
//!
//! ```text
//!        the payer's shard                            the payee's shard
//!   reserve: hold, and keep a record ─── Credit ───▶  a notice
//!   promise the record               ◀── Prepare ───  accept or reject: it is home
//!                                    ──── Vote ────▶  decide
//!   pay, and release the rest        ◀─── Commit ───
//!
//!   or expire: release               ─── Credit ───▶  a notice
//! ```
//!
//! Each step is a transfer from the payer to the payee with its own [`Purpose`], and takes the commit protocol as it is.
//! Its commit gives both cooperatives a notice, and only an acceptance's moves money.
//!
//! **Only the payer's shard ends a reservation**, since only it has the record. The record stands in for the payer's signature.
//! That shard's yes *promises* it, and the debit takes its hold from the record. A promised record neither expires nor
//! gets another yes. A commit removes it, and an abort opens it again. That keeps the invariant *One end*.
//!
//! A reservation is itself a yes, so no later freeze, block, cap or suspension of the payer stops its acceptance. A freeze or a
//! suspension of the payee does. Nothing stops a rejection or an expiry.

use std::{io, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use tallyport_protocol::{
    AccountId, Amount, CooperativeId, Credit, Decision, Digest, Domain, Few, Memo, Message,
    Outcome, Parties, Posting, Purpose, Reason, Refusal, Request, RequestId, RequestKey, Side,
    Transfer,
};

use super::Execution;
use crate::{cooperative::CooperativeState, decisions::Decided, records::Records};

const TEXTS: Domain = Domain::new("tallyport reservation texts");

/// One block looks at no more reservations whose time is up. Each cooperative's part is at least one.
const EXPIRIES_PER_BLOCK: usize = 256;

/// An expiry that finds no room in its stream, or a move under way, releases the money. Its notices are put off for this long.
const PUT_OFF_MS: u64 = 1_000;

/// Reservations by their deadlines.
type Queue = Records<(u64, RequestId), ()>;

/// One cooperative's reservations that have not ended.
#[derive(Clone, Default)]
pub(crate) struct Reservations {
    by_id: Records<RequestId, Reservation>,
    /// Those of them that are open.
    open: Queue,
    /// Those whose notices are put off.
    put_off: Queue,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Reservation {
    /// The payer.
    member: u64,
    payee: AccountId,
    /// The [digest](texts_of) of its texts. An answer must repeat them, since the payer's debit shows the answer's.
    texts: Digest,
    /// What it holds, apart from the debit that it is promised to.
    amount: Amount,
    /// By its cooperative's steady clock.
    deadline_ms: u64,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
enum State {
    Open,
    Promised,
    /// Its time is up, and it holds nothing. Its deadline says when to look again for room to tell the payee's shard.
    PutOff,
}

fn texts_of(memo: &Memo) -> Digest {
    TEXTS.hash(&(&memo.reference, &memo.end_to_end))
}

impl Reservations {
    /// [`tallyport_protocol::Resident::reservations`].
    pub fn digest(&self) -> Option<Digest> {
        self.by_id.digest()
    }

    pub fn count(&self) -> usize {
        self.by_id.len()
    }

    /// What each holds, of which member.
    pub fn holds(&self) -> impl Iterator<Item = (u64, Amount)> {
        let holding = self.by_id.iter().filter(|(_, it)| it.state != State::PutOff);
        holding.map(|(_, it)| (it.member, it.amount))
    }

    /// What they hold for other cooperatives than this one.
    pub fn held_beyond(&self, own: CooperativeId) -> Amount {
        let all = self.by_id.iter().map(|(_, it)| it);
        let holding = all.filter(|it| it.state != State::PutOff && it.payee.cooperative != own);
        holding.map(|it| it.amount).fold(Amount::ZERO, Amount::saturating_add)
    }

    /// When the steady clock will next find one whose time is up.
    pub fn next_deadline_ms(&self) -> Option<u64> {
        self.firsts().map(|(deadline_ms, _)| deadline_ms).min()
    }

    /// The date in the oldest one's id.
    pub fn oldest_ms(&self) -> Option<u64> {
        self.by_id.iter().map(|(id, _)| id.time_ms()).min()
    }

    pub fn records(&self) -> &Records<RequestId, Reservation> {
        &self.by_id
    }

    /// Gives an id this reservation, or none, in a copy.
    pub fn set(&mut self, id: RequestId, reservation: Option<Reservation>) {
        if self.by_id.get(id).is_some() {
            self.remove(id);
        }
        reservation.into_iter().for_each(|it| self.insert(id, it));
    }

    fn firsts(&self) -> impl Iterator<Item = (u64, RequestId)> {
        self.open.first().into_iter().chain(self.put_off.first())
    }

    /// From format 4, one that still holds money comes before any that is put off.
    fn first_due(&self, clock_ms: u64, has_format_4: bool) -> Option<RequestId> {
        let mut due = self.firsts().filter(|it| it.0 <= clock_ms);
        if has_format_4 { due.next() } else { due.min() }.map(|(_, id)| id)
    }

    fn queue(&mut self, state: State) -> Option<&mut Queue> {
        match state {
            State::Open => Some(&mut self.open),
            State::Promised => None,
            State::PutOff => Some(&mut self.put_off),
        }
    }

    fn insert(&mut self, id: RequestId, reservation: Reservation) {
        self.by_id.insert(id, reservation);
        if let Some(queue) = self.queue(reservation.state) {
            queue.insert((reservation.deadline_ms, id), ());
        }
    }

    fn remove(&mut self, id: RequestId) -> Reservation {
        let reservation = self.by_id.remove(id).expect("a reservation ends once");
        if let Some(queue) = self.queue(reservation.state) {
            queue.remove((reservation.deadline_ms, id));
        }
        reservation
    }
}

impl BorshSerialize for Reservations {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.by_id.serialize(writer)
    }
}

impl BorshDeserializeBounded for Reservations {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let by_id = Records::<_, Reservation>::deserialize_bounded_alloc(reader, budget)?;
        let [open, put_off] = [State::Open, State::PutOff].map(|state| {
            let such = by_id.iter().filter(|(_, it)| it.state == state);
            such.map(|&(id, it)| ((it.deadline_ms, id), ())).collect()
        });
        Ok(Self { by_id, open, put_off })
    }
}

impl Execution<'_> {
    /// Refuses a reservation of a cooperative that has as many as it may. Home asks this as it commits.
    pub(super) fn check_room_to_reserve(
        &self,
        key: RequestKey,
        purpose: Purpose,
    ) -> Result<(), Refusal> {
        let is_full =
            matches!(purpose, Purpose::Reserve { .. }) && !self.has_room_for_record(key.submitter);
        if is_full { Err(Refusal { reason: Reason::LimitReached, leg: 0 }) } else { Ok(()) }
    }

    /// This shard's vote on its own legs of a transfer to `payee` that answers the reservation `of`.
    pub(super) fn check_answer(
        &self,
        postings: &[Posting],
        of: RequestKey,
        payee: Option<AccountId>,
        memo: &Memo,
    ) -> Result<(), Refusal> {
        postings.iter().try_for_each(|posting| match posting.side {
            Side::Debit => self
                .check_reserved(posting, of, payee, memo)
                .map_err(|reason| Refusal { reason, leg: posting.leg }),
            Side::Credit if memo.purpose.moves_money() => self.check(&[*posting]),
            Side::Credit => Ok(()),
        })
    }

    fn check_reserved(
        &self,
        debit: &Posting,
        of: RequestKey,
        payee: Option<AccountId>,
        memo: &Memo,
    ) -> Result<(), Reason> {
        let slot =
            self.network.slot(self.shard, of.submitter).filter(|&it| !self.books.is_shadow(it));
        let found =
            slot.and_then(|slot| self.books.cooperatives[slot].reservations.by_id.get(of.id));
        let is_meant = |it: &&Reservation| {
            debit.account == AccountId { cooperative: of.submitter, member: it.member }
                && payee == Some(it.payee)
                && texts_of(memo) == it.texts
        };
        let reservation = found.filter(is_meant).ok_or(Reason::NoSuchReservation)?;
        let is_in_time =
            self.books.own_witnessed_ms(self.slot(of.submitter)) < reservation.deadline_ms;
        match reservation.state {
            State::Promised => Err(Reason::FundsHeld),
            State::Open if is_in_time && debit.amount > reservation.amount => {
                Err(Reason::InsufficientFunds)
            }
            // A rejection is of the whole, so that its notices say what was released.
            State::Open
                if is_in_time
                    && (memo.purpose.moves_money() || debit.amount == reservation.amount) =>
            {
                Ok(())
            }
            State::Open | State::PutOff => Err(Reason::NoSuchReservation),
        }
    }

    /// Promises a reservation to a debit that has [passed](Self::check_answer).
    pub(super) fn promise_reservation(&mut self, of: RequestKey, debit: &Posting) {
        let all = self.reservations(of.submitter);
        let was = all.remove(of.id);
        let amount = was.amount - debit.amount;
        all.insert(of.id, Reservation { amount, state: State::Promised, ..was });
    }

    /// Undoes that.
    pub(super) fn reopen_reservation(&mut self, of: RequestKey, debit: &Posting) {
        let all = self.reservations(of.submitter);
        let mut reservation = Reservation { state: State::Open, ..all.remove(of.id) };
        reservation.amount += debit.amount;
        all.insert(of.id, reservation);
    }

    /// Gives notice of this shard's legs of a commit that makes or ends a reservation, and keeps or drops its record.
    pub(super) fn post_reservation(
        &mut self,
        key: RequestKey,
        postings: &[Posting],
        parties: Parties,
        memo: &Memo,
    ) {
        let (position, purpose) = (self.decisions.len() as u32, memo.purpose);
        for posting in postings {
            let balance = self.accounts.get(posting.account).balance;
            self.daybook.notify(position, posting, parties.other(posting.side), balance);
        }
        let Some(&Posting { side: Side::Debit, account, amount, .. }) = postings.first() else {
            return;
        };
        if let Purpose::Reserve { seconds } = purpose {
            let (member, payee) = (account.member, parties.payee.expect("it has one credit"));
            let deadline_ms =
                self.books.own_now_ms(self.slot(key.submitter)) + 1_000 * u64::from(seconds);
            let (texts, state) = (texts_of(memo), State::Open);
            let reservation = Reservation { member, payee, texts, amount, deadline_ms, state };
            self.reservations(key.submitter).insert(key.id, reservation);
            self.count_reserved(key.submitter, payee.cooperative, amount.0.cast_signed());
        } else if let Some(of) = purpose.answered_reservation() {
            let Reservation { amount: rest, payee, .. } =
                self.reservations(of.submitter).remove(of.id);
            self.count_reserved(of.submitter, payee.cooperative, -(amount + rest).0.cast_signed());
            self.accounts.edit(account).held -= rest;
            if let Purpose::Reject { .. } = purpose {
                self.accounts.edit(account).held -= amount;
            }
        }
    }

    /// Ends reservations whose time is up. One leader's word for the time is not enough, or a liar could end any.
    pub(super) fn expire_reservations(&mut self) {
        let (residents, clock_ms) =
            (self.network.slots(self.shard), self.books.steady_clock().witnessed_ms());
        let has_format_4 = self.network.has_format_4();
        let first_due = |own: &CooperativeState| {
            own.reservations
                .first_due(own.added.clock.at(clock_ms), has_format_4)
                .filter(|_| !own.is_shadow())
        };
        let due = self.books.cooperatives.iter().filter_map(first_due).count();
        for (slot, &submitter) in residents.iter().enumerate().filter(|_| due > 0) {
            for _ in 0..EXPIRIES_PER_BLOCK.div_ceil(due) {
                let Some(id) = first_due(&self.books.cooperatives[slot]) else { break };
                self.expire(RequestKey { submitter, id });
            }
        }
    }

    /// Commits the ledger's own request to end a reservation, or puts that off.
    fn expire(&mut self, of: RequestKey) {
        let reservation = self.reservations(of.submitter).remove(of.id);
        let Reservation { member, payee, amount, state, .. } = reservation;
        let payer = AccountId { cooperative: of.submitter, member };
        if state == State::Open {
            self.accounts.edit(payer).held -= amount;
            self.count_reserved(of.submitter, payee.cooperative, -amount.0.cast_signed());
        }
        let abroad = self.network.shard_of(payee.cooperative).filter(|&it| it != self.shard);
        if abroad.is_some_and(|shard| !self.has_room_for_credit(of.submitter, shard))
            || [of.submitter, payee.cooperative].iter().any(|&it| self.books.added.pauses.holds(it))
        {
            let deadline_ms = self.books.own_witnessed_ms(self.slot(of.submitter)) + PUT_OFF_MS;
            let put_off = Reservation { deadline_ms, state: State::PutOff, ..reservation };
            return self.reservations(of.submitter).insert(of.id, put_off);
        }
        let transfer = Transfer::between(payer, payee, amount, Purpose::Expire { of });
        let (parties, memo) = (Parties::of(&transfer), Memo::of(&transfer));
        let legs = Few::from_iter(transfer.postings());
        let expiry = Request::expiry(of, self.now_ms, transfer);
        let (key, request) = (expiry.key, expiry.digest(self.network));
        let shards = 1 + u16::from(abroad.is_some());
        let (own, elsewhere) = legs.split_at(if abroad.is_some() { 1 } else { 2 });
        self.post(key, own, parties, &memo);
        if let Some(shard) = abroad {
            let (postings, payer) = (elsewhere.iter().copied().collect(), parties.payer);
            self.send(
                shard,
                Message::Credit(Credit { key, request, shards, postings, payer, memo }),
            );
        }
        self.decisions.push(Decision { key, request, outcome: Outcome::Committed, shards });
        self.requests.push(Decided::Later(Arc::new(expiry.into())));
    }

    fn reservations(&mut self, payer: CooperativeId) -> &mut Reservations {
        let slot = self.slot(payer);
        &mut self.books.cooperatives[slot].reservations
    }
}
