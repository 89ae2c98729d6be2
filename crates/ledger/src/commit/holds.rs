//! What one shard's legs of a transfer do to its accounts.
//!
//! Such a leg is a [`Posting`]. Postings are checked, then held, then either applied or released.
//! Credits commute, so they need no hold, and a hot payee is never contended.

use tallyport_protocol::{
    Account, AccountId, AccountStatus, Amount, Posting, Purpose, Reason, Refusal, Side,
};

use super::{Claim, Execution, declines::Released};
use crate::accounts::Workspace;

impl Execution<'_> {
    /// This shard's vote on its own legs.
    pub(super) fn check(&self, postings: &[Posting]) -> Result<(), Refusal> {
        self.check_members(postings)?;
        self.accounts.check_legs(postings, false)
    }

    fn check_members(&self, postings: &[Posting]) -> Result<(), Refusal> {
        postings.iter().try_for_each(|it| self.check_membership(it.account, it.leg))?;
        self.check_arrived(postings)
    }

    /// The same for the legs of a payment that debits this shard from another home.
    pub(super) fn check_claim(&mut self, claim: &Claim<'_>) -> Result<(), Refusal> {
        let transfer = claim.signed.request.transfer().expect("only a transfer claims anything");
        self.check_members(&claim.promise.postings)?;
        self.check_fit(transfer, &claim.promise.postings)
    }

    /// Refuses a leg of a cooperative that is still on its way here. Only a shard that was added after the move asks about one.
    pub(super) fn check_arrived(&self, postings: &[Posting]) -> Result<(), Refusal> {
        let awaited =
            postings.iter().find(|it| self.books.added.pauses.awaits(it.account.cooperative));
        awaited.map_or(Ok(()), |it| Err(Refusal { reason: Reason::ShardUnavailable, leg: it.leg }))
    }

    /// Holds the debits that this shard has voted for. One that answers a reservation takes its hold from that.
    pub(super) fn hold(&mut self, postings: &[Posting], purpose: Purpose) {
        match purpose.answered_reservation() {
            Some(of) => debits(postings).for_each(|debit| self.promise_reservation(of, debit)),
            None => self.accounts.hold(postings),
        }
    }

    /// Undoes that.
    pub(super) fn release(&mut self, postings: &[Posting], purpose: Purpose) {
        match purpose.answered_reservation() {
            Some(of) => debits(postings).for_each(|debit| self.reopen_reservation(of, debit)),
            None => self.accounts.release(postings),
        }
    }

    /// Refuses an account of a suspended cooperative, whichever shard it is on. So a suspension withdraws
    /// no standing vote: no home could take that message before it had the amendment itself.
    pub(super) fn check_membership(&self, account: AccountId, leg: u16) -> Result<(), Refusal> {
        let is_suspended = self.network.is_suspended(account.cooperative);
        if is_suspended {
            Err(Refusal { reason: Reason::CooperativeSuspended, leg })
        } else {
            Ok(())
        }
    }
}

impl Workspace<'_> {
    /// What the accounts allow. A transfer names each account once, so each posting stands alone.
    pub(super) fn check_legs(&self, postings: &[Posting], is_return: bool) -> Result<(), Refusal> {
        postings.iter().try_for_each(|it| allows(self.seen_by(it, is_return), it))
    }

    /// What they would allow if only reservations held anything. Each refusal is final.
    pub(super) fn check_released(
        &self,
        postings: &[Posting],
        is_return: bool,
        released: &Released,
    ) -> Result<(), Refusal> {
        postings.iter().try_for_each(|it| {
            let account = self.seen_by(it, is_return);
            let reserved = account.held - released.of_account(it.account);
            allows(
                Account { balance: account.balance - reserved, held: Amount::ZERO, ..account },
                it,
            )
        })
    }

    /// A leg's account. A return can only undo a credit, so no freeze or block stops its debit.
    #[inline]
    fn seen_by(&self, posting: &Posting, is_return: bool) -> Account {
        let mut account = self.get(posting.account);
        let is_stopped = matches!(account.status, AccountStatus::Frozen | AccountStatus::Blocked);
        if is_return && is_stopped && posting.side == Side::Debit {
            account.status = AccountStatus::Open;
        }
        account
    }

    /// Holds the debits of postings that have passed [`Self::check_legs`].
    pub(super) fn hold(&mut self, postings: &[Posting]) {
        for debit in debits(postings) {
            self.edit(debit.account).held += debit.amount;
        }
    }

    /// Ends the holds and moves nothing.
    pub(super) fn release(&mut self, postings: &[Posting]) {
        for debit in debits(postings) {
            self.edit(debit.account).held -= debit.amount;
        }
    }

    /// Ends a posting's hold and moves the money, even on an account that has been frozen since.
    /// Returns the account.
    ///
    /// On the final chain a credit never overflows. But a slow replica may execute a block that will
    /// never be final, in which a ticket means another transfer than the one that was voted on. That
    /// block can commit any amount, and must not stop the replica, so the sum saturates.
    pub(super) fn apply(&mut self, posting: &Posting) -> &mut Account {
        let account = self.edit(posting.account);
        match posting.side {
            Side::Credit => account.balance = account.balance.saturating_add(posting.amount),
            Side::Debit => {
                account.held -= posting.amount;
                account.balance -= posting.amount;
            }
        }
        account
    }
}

#[inline]
fn allows(account: Account, &Posting { leg, side, amount, .. }: &Posting) -> Result<(), Refusal> {
    let reason = match account.status {
        AccountStatus::Unknown => Reason::UnknownAccount,
        AccountStatus::Frozen => Reason::AccountFrozen,
        AccountStatus::Closed => Reason::AccountClosed,
        AccountStatus::Open | AccountStatus::Blocked if side == Side::Credit => return Ok(()),
        AccountStatus::Blocked => Reason::AccountBlocked,
        AccountStatus::Open if account.balance < amount => Reason::InsufficientFunds,
        AccountStatus::Open if account.balance - account.held < amount => Reason::FundsHeld,
        AccountStatus::Open => return Ok(()),
    };
    Err(Refusal { reason, leg })
}

fn debits(postings: &[Posting]) -> impl Iterator<Item = &Posting> {
    postings.iter().filter(|posting| posting.side == Side::Debit)
}
