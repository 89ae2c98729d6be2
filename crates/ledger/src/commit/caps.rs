//! Caps, which bound what one failing or breached cooperative can send to the others.
//!
//! A cooperative's own shard keeps its [position](NetPosition), and asks no other. It counts a debit from the moment that it
//! holds it, and a credit only once it has applied it. So racing transfers cannot pass a cap together, and the position is
//! never better than the truth.
//!
//! Only a new payment or reservation is checked. A credit, a promised debit, an acceptance and a return count, and are never
//! refused. What stays within the cooperative, an issue and a redemption neither count nor are refused.
//!
//! # Invariants
//!
//! - **Capped.** A shard holds a new debit only if its cooperative's net debit is then within the cap.
//! - **Counted.** [`NetPosition::held`] is what the undecided transfers and the reservations hold for others. An audit checks that.

use tallyport_protocol::{
    Amount, Cap, CooperativeId, NetPosition, Network, Order, Posting, Purpose, Reason, Refusal,
    ShardId, Side, Transfer,
};

use super::{Execution, declines::Released};
use crate::{Branch, books::Books};

/// The first debit of each cooperative that these legs debit.
pub(super) fn payers(postings: &[Posting]) -> impl Iterator<Item = &Posting> {
    let debits = postings.iter().enumerate().take_while(|(_, it)| it.side == Side::Debit);
    let is_first = |&(place, debit): &(usize, &Posting)| {
        postings[..place].iter().all(|it| it.account.cooperative != debit.account.cooperative)
    };
    debits.filter(is_first).map(|(_, debit)| debit)
}

/// What these legs take from a cooperative, less what they give it. Its shard has all of its legs.
pub(super) fn outflow(postings: &[Posting], payer: CooperativeId) -> Amount {
    let own = postings.iter().filter(|it| it.account.cooperative == payer);
    Amount(own.map(debited).fold(0, i64::saturating_add).max(0).cast_unsigned())
}

fn debited(posting: &Posting) -> i64 {
    let amount = posting.amount.0.cast_signed();
    if posting.side == Side::Debit { amount } else { amount.wrapping_neg() }
}

impl Books {
    /// Brings the caps that the council has stated into the positions.
    pub fn follow_caps(&mut self, network: &Network, shard: ShardId) {
        for (own, &id) in self.cooperatives.iter_mut().zip(network.slots(shard)) {
            let Some(member) = network.membership(id).filter(|_| !own.is_shadow()) else {
                continue;
            };
            for (cap, stated) in own.added.position.caps.iter_mut().zip(member.caps) {
                *cap = stated.map_or(*cap, Cap::stated);
            }
        }
    }

    /// What each slot's [`NetPosition::held`] must be.
    pub fn held_for_others(&self, network: &Network, shard: ShardId) -> Vec<Amount> {
        let slots = self.cooperatives.iter().zip(network.slots(shard));
        let mut held = Vec::from_iter(slots.map(|(own, &id)| own.reservations.held_beyond(id)));
        let undecided = self.undecided.values().map(|it| &it.postings);
        for postings in undecided.chain(self.yeses().map(|it| &it.postings)) {
            for payer in payers(postings).map(|it| it.account.cooperative) {
                if let Some(slot) = network.slot(shard, payer) {
                    held[slot] = held[slot].saturating_add(outflow(postings, payer));
                }
            }
        }
        held
    }

    /// The slot that an order would change, and its position then.
    pub fn after_order(
        &self,
        (network, shard): (&Network, ShardId),
        order: &Order,
    ) -> Option<(usize, NetPosition)> {
        let slot = network.slot(shard, order.cooperative)?;
        let own = self.cooperatives.get(slot).filter(|it| !it.is_shadow())?;
        let after = own.added.position.after(order.number, order.instruction)?;
        order.is_current(network).then_some((slot, after))
    }
}

impl Branch<'_> {
    /// Whether the next block would obey this order, if its signature is true.
    pub fn wants_order(&self, order: &Order) -> bool {
        self.books.after_order((self.next_network(), self.header().shard), order).is_some()
    }
}

impl Execution<'_> {
    /// Begins the positions in the first block of format 3. Nothing that was paid before counts, and all that is held does.
    pub(super) fn begin_positions(&mut self) {
        let held = self.books.held_for_others(self.network, self.shard);
        for (own, held) in self.books.cooperatives.iter_mut().zip(held) {
            own.added.position.held = held;
        }
    }

    /// Obeys the settlement agent, unless the order is out of turn.
    pub(super) fn obey_order(&mut self, order: &Order) {
        if let Some((slot, after)) = self.books.after_order((self.network, self.shard), order) {
            self.books.cooperatives[slot].added.position = after;
        }
    }

    /// This shard's vote on what its legs of a transfer take from each cooperative.
    #[inline]
    pub(super) fn check_caps(
        &self,
        transfer: &Transfer,
        postings: &[Posting],
    ) -> Result<(), Refusal> {
        // Nearly every transfer has one debit that fits whole, whatever the credits give back.
        if let [debit] = &transfer.debits[..]
            && let Some(slot) = self.network.slot(self.shard, debit.account.cooperative)
            && self.books.cooperatives[slot].added.position.allows(debit.amount)
        {
            return Ok(());
        }
        self.check_each_payer(transfer, postings, &Released::default())
    }

    /// The maximum is for each payee, so that a payroll is judged line by line. That refusal names the credit.
    pub(super) fn check_each_payer(
        &self,
        transfer: &Transfer,
        postings: &[Posting],
        released: &Released,
    ) -> Result<(), Refusal> {
        if !matches!(transfer.purpose, Purpose::Payment | Purpose::Reserve { .. }) {
            return Ok(());
        }
        for debit in payers(postings) {
            let payer = debit.account.cooperative;
            let position = &self.books.cooperatives[self.slot(payer)].added.position;
            let amount = outflow(postings, payer);
            if amount == Amount::ZERO {
                continue;
            }
            if let Some(most) = position.cap(Cap::MaxPayment).filter(|&most| amount > most)
                && let Some(Posting { leg, .. }) = transfer.postings().find(|it| {
                    it.side == Side::Credit && it.account.cooperative != payer && it.amount > most
                })
            {
                return Err(Refusal { reason: Reason::OverMaxPayment, leg });
            }
            let room = position.headroom();
            let room = room.map(|it| it.saturating_add_unsigned(released.outflow(payer).0));
            if room.is_some_and(|room| amount.0.cast_signed() > room) {
                return Err(Refusal { reason: Reason::OverNetDebitCap, leg: debit.leg });
            }
        }
        Ok(())
    }

    /// Counts the debits that this shard holds until a decision. An answer's is counted already, as its reservation.
    pub(super) fn count_hold(&mut self, postings: &[Posting], purpose: Purpose) {
        self.change_holds(postings, purpose, 1);
    }

    /// Undoes that, whatever the decision.
    pub(super) fn discount_hold(&mut self, postings: &[Posting], purpose: Purpose) {
        self.change_holds(postings, purpose, -1);
    }

    fn change_holds(&mut self, postings: &[Posting], purpose: Purpose, sign: i64) {
        if purpose.answered_reservation().is_none() {
            self.released.iter_mut().for_each(|it| it.change(postings, sign));
            for payer in payers(postings).map(|it| it.account.cooperative) {
                self.change_held(payer, sign * outflow(postings, payer).0.cast_signed());
            }
        }
    }

    /// Counts a reservation that is made, or with a negative amount one that ends.
    pub(super) fn count_reserved(&mut self, payer: CooperativeId, payee: CooperativeId, by: i64) {
        if payer != payee {
            self.change_held(payer, by);
        }
    }

    fn change_held(&mut self, payer: CooperativeId, by: i64) {
        if let Some(slot) = self.network.slot(self.shard, payer).filter(|_| self.books.has_format_3)
        {
            let position = &mut self.books.cooperatives[slot].added.position;
            position.held = Amount(position.held.0.saturating_add_signed(by));
        }
    }

    /// Counts a leg that has been applied in this slot. Those that stay within a cooperative cancel out.
    #[inline]
    pub(super) fn count_paid(&mut self, slot: usize, posting: &Posting) {
        let paid = &mut self.books.cooperatives[slot].added.position.paid;
        *paid = paid.wrapping_add(debited(posting));
    }
}
