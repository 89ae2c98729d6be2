//! Issuing and redeeming: transfers of one leg, which the settlement agent has signed.
//!
//! The balance and its cooperative's `issued` change in one block, so the audit adds up at any heights.
//! The directory keeps the opening money and all limits together below 2^53, so no shard asks another.

use tallyport_protocol::{Posting, Reason, Refusal, Side};

use super::Execution;

impl Execution<'_> {
    /// Counts a leg that is about to be applied with no other side. No limit stops a redemption.
    pub(super) fn change_supply(&mut self, posting: &Posting) -> Result<(), Refusal> {
        let &Posting { leg, side, account, amount } = posting;
        let slot = self.network.slot(self.shard, account.cooperative).expect("this is its home");
        let limit = self.network.limits(account.cooperative).map_or(0, |it| it.issued.0);
        let issued = &mut self.books.cooperatives[slot].issued;
        *issued = match side {
            Side::Debit => issued.saturating_sub_unsigned(amount.0),
            Side::Credit => {
                let after = issued.saturating_add_unsigned(amount.0);
                if after > limit.cast_signed() {
                    return Err(Refusal { reason: Reason::LimitReached, leg });
                }
                after
            }
        };
        Ok(())
    }
}
