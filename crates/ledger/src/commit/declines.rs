//! Which refusals of a debit are final.
//!
//! From format 4 on, a debit is **declined** if, and only if, it would not fit with every undecided transfer released. That goes
//! for its account's funds and its cooperative's net debit cap alike. Any other debit that does not fit is refused as
//! [`FundsHeld`](Reason::FundsHeld), which is transient: the transfers in its way are decided within seconds.
//!
//! A reservation may last for weeks, so its hold is never released in that count. Nor is that of an undecided answer to one,
//! which would only go back to the reservation.

use std::collections::BTreeMap;

use tallyport_protocol::{
    AccountId, Amount, CooperativeId, Posting, Reason, Refusal, Side, Transfer,
};

use super::{Execution, caps};
use crate::books::Books;

/// What the undecided transfers hold. A block adds that up at its first refusal for a hold, and keeps it up to date from then on.
#[derive(Default)]
pub(crate) struct Released {
    of_accounts: BTreeMap<AccountId, Amount>,
    /// What each cooperative's hold for other cooperatives.
    outflows: BTreeMap<CooperativeId, Amount>,
}

impl Released {
    fn of(books: &Books) -> Self {
        let own = books.undecided.values().map(|it| (&it.postings, it.signed.request.purpose()));
        let mut released = Self::default();
        own.chain(books.yeses().map(|it| (&it.postings, it.memo.purpose)))
            .filter(|(_, purpose)| purpose.answered_reservation().is_none())
            .for_each(|(postings, _)| released.change(postings, 1));
        released
    }

    /// Counts a transfer's legs, or with a negative sign counts them no longer.
    pub(super) fn change(&mut self, postings: &[Posting], sign: i64) {
        let add = |sum: &mut Amount, amount: Amount| {
            sum.0 = sum.0.saturating_add_signed(sign * amount.0.cast_signed());
        };
        for debit in postings.iter().filter(|it| it.side == Side::Debit) {
            add(self.of_accounts.entry(debit.account).or_default(), debit.amount);
        }
        for payer in caps::payers(postings).map(|it| it.account.cooperative) {
            add(self.outflows.entry(payer).or_default(), caps::outflow(postings, payer));
        }
    }

    pub(super) fn of_account(&self, id: AccountId) -> Amount {
        self.of_accounts.get(&id).copied().unwrap_or_default()
    }

    pub(super) fn outflow(&self, id: CooperativeId) -> Amount {
        self.outflows.get(&id).copied().unwrap_or_default()
    }
}

impl Execution<'_> {
    /// This shard's vote on what its legs of a transfer, which answers no reservation, do to their accounts and caps.
    #[inline]
    pub(super) fn check_fit(
        &mut self,
        transfer: &Transfer,
        postings: &[Posting],
    ) -> Result<(), Refusal> {
        let is_return = self.books.has_format_3 && transfer.purpose.as_return().is_some();
        let refusal = match self
            .accounts
            .check_legs(postings, is_return)
            .and_then(|()| self.check_caps(transfer, postings))
        {
            Err(it @ Refusal { reason: Reason::FundsHeld | Reason::OverNetDebitCap, .. })
                if self.network.has_format_4() =>
            {
                it
            }
            verdict => return verdict,
        };
        let released = self.released.take().unwrap_or_else(|| Released::of(&self.books));
        let decline = (self.accounts.check_released(postings, is_return, &released))
            .and_then(|()| self.check_each_payer(transfer, postings, &released));
        self.released = Some(released);
        decline.and(Err(Refusal { reason: Reason::FundsHeld, ..refusal }))
    }
}
