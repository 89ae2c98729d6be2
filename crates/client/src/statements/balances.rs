//! A cooperative's accounts and their total, at one cursor.
//!
//! Replicas prove only their latest state, a part at a time, so the parts are of different blocks. The entries
//! after the cursor then undo whatever has happened since. That costs a reading of all of those entries.

use std::collections::BTreeMap;

use tallyport_protocol::{AccountId, AccountStatus, Amount, ListingProof, Resident};

use super::{Copies, Statements};
use crate::{Error, answers::Listing};

/// Some of a cooperative's accounts, in the order of their numbers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Balances {
    /// The accounts.
    pub accounts: Vec<ListedAccount>,
    /// Whether there are others after them.
    pub has_more: bool,
    /// The money in all of the cooperative's accounts at the cursor.
    pub total: Amount,
}

/// An account in a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListedAccount {
    /// Which one.
    pub account: AccountId,
    /// Its money at the cursor, including what was held. It is 0 if the account was opened later.
    pub balance: Amount,
    /// Its status when it was read. No entry records a change of that.
    pub status: AccountStatus,
}

impl<C: Copies> Statements<C> {
    /// At most `limit` accounts from the member `first` on, at a cursor that the client has seen proved.
    pub async fn balances(&self, cursor: u64, first: u64, limit: usize) -> Result<Balances, Error> {
        let (mut accounts, mut changed, mut next) = (Vec::new(), BTreeMap::new(), first);
        let resident = loop {
            let Listing { resident, accounts: part } = self.client.list(self.account(next)).await?;
            let last = part.get(ListingProof::ACCOUNTS - 1).map(|&(member, _)| member);
            for (member, it) in part {
                changed
                    .extend((it.last_entry.number() > cursor).then_some((member, accounts.len())));
                let (account, balance, status) = (self.account(member), it.balance, it.status);
                accounts.push(ListedAccount { account, balance, status });
            }
            match last.and_then(|last| last.checked_add(1)) {
                Some(member) if accounts.len() <= limit => next = member,
                _ => break resident,
            }
        };
        let undo = |member, before| {
            changed.remove(&member).into_iter().for_each(|at| accounts[at].balance = before);
        };
        let total = self.rewind(&resident, cursor, undo).await?;
        let has_more = accounts.len() > limit;
        accounts.truncate(limit);
        Ok(Balances { accounts, has_more, total })
    }

    /// The money in all of the cooperative's accounts, at a cursor that the client has seen proved.
    pub async fn total_at(&self, cursor: u64) -> Result<Amount, Error> {
        // The proof of any number has the cooperative's leaf, even if there is no such account.
        let (resident, _) = self.client.balance(self.account(0)).await?.proof.resident;
        self.rewind(&resident, cursor, |_, _| ()).await
    }

    /// The total at a cursor. Tells `undo` each later entry's member and the balance before it, oldest first.
    async fn rewind(
        &self,
        resident: &Resident,
        cursor: u64,
        mut undo: impl FnMut(u64, Amount),
    ) -> Result<Amount, Error> {
        let (mut walk, mut total) =
            (self.walk(None, cursor..resident.entries).await?, resident.total.0);
        while !walk.is_over() {
            for entry in self.next(&mut walk).await? {
                undo(entry.account.member, entry.balance_before());
                // They are undone in the order in which they were made, so only the result is a real total.
                total = total.wrapping_sub_signed(entry.change());
            }
        }
        Ok(Amount(total))
    }
}
