//! What one shard's legs of a transfer do to its accounts.

use tallyport_protocol::{AccountStatus, Reason, Side};

use crate::data::{Account, Posting, Refusal};

use crate::accounts::Workspace;

impl Workspace<'_> {
    pub(super) fn check(&self, postings: &[Posting]) -> Result<(), Refusal> {
        postings.iter().try_for_each(|&Posting { leg, side, account, amount }| {
            let account = self.get(account);
            let reason = match account.status {
                AccountStatus::Unknown | AccountStatus::Blocked => Reason::UnknownAccount,
                AccountStatus::Frozen => Reason::AccountFrozen,
                AccountStatus::Closed => Reason::AccountClosed,
                AccountStatus::Open if side == Side::Credit => return Ok(()),
                AccountStatus::Open if account.balance < amount => Reason::InsufficientFunds,
                AccountStatus::Open if account.balance - account.held < amount => Reason::FundsHeld,
                AccountStatus::Open => return Ok(()),
            };
            Err(Refusal { reason, leg })
        })
    }

    pub(super) fn hold(&mut self, postings: &[Posting]) {
        for debit in debits(postings) {
            self.edit(debit.account).held += debit.amount;
        }
    }

    pub(super) fn release(&mut self, postings: &[Posting]) {
        for debit in debits(postings) {
            self.edit(debit.account).held -= debit.amount;
        }
    }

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

fn debits(postings: &[Posting]) -> impl Iterator<Item = &Posting> {
    postings.iter().filter(|posting| posting.side == Side::Debit)
}
