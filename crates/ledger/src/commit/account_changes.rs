//! Opening, blocking, freezing and closing, none of which may take back a yes vote.
//!
//! A freeze is decided at once. From then on the account is not debited and gets no new yes, but
//! each home may credit it until that home has heeded the withdrawal of its standing vote. A block stops only
//! debits, so it withdraws no vote.
//!
//! A close withdraws those votes too, and *waits* until every home has heeded that. If one has not
//! by the vote deadline, the close is aborted, and names that shard.
//!
//! One answer can free thousands of closes. Of each cooperative's, a block decides at most twice as many
//! as a block can start, the oldest first, and the rest wait on.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_format_1 as format_1;
use tallyport_protocol::{
    AccountChange, AccountId, AccountStatus, Action, Amount, CooperativeId, Decision, Digest,
    Posting, Reason, Refusal, RequestKey, ShardId, SignedRequest,
};

use super::{Execution, Started, outcome_of};
use crate::decisions::Decided;

/// A close that waits for standing votes to be withdrawn.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Closing {
    account: AccountId,
    /// The first home that may still credit the account.
    awaited: ShardId,
    deadline_ms: u64,
    request: Digest,
    signed: Arc<SignedRequest>,
}

impl Closing {
    pub fn key(&self) -> RequestKey {
        self.signed.request.key
    }
}

/// Indexes of the books, which one block makes and uses from its waiting closes to its last request.
#[derive(Default)]
pub(crate) struct Closes {
    /// The accounts that a yes vote names, once a close has asked. No vote ends in that part of a block.
    voted_for: Option<BTreeSet<AccountId>>,
    /// The accounts that a close waits for.
    waiting: BTreeSet<AccountId>,
}

impl Closes {
    /// Notes home's own yes.
    pub(super) fn note_vote(&mut self, postings: &[Posting]) {
        if let Some(accounts) = &mut self.voted_for {
            accounts.extend(postings.iter().map(|posting| posting.account));
        }
    }
}

impl Execution<'_> {
    fn keep_waiting(&mut self, closing: Closing) {
        self.closes.waiting.insert(closing.account);
        self.books.closings.push(closing);
    }

    pub(super) fn change(
        &mut self,
        signed: &SignedRequest,
        request: Digest,
        account: AccountId,
        change: AccountChange,
        deadline_ms: u64,
    ) -> Result<Started, Refusal> {
        self.check_membership(account, 0)?;
        let status = self.status_after(account, change)?;
        if !status.takes_credits() {
            self.books.standing.withdraw(account);
        }
        if status == AccountStatus::Closed
            && let Some(awaited) = self.books.standing.bound_to(account, ShardId(0))
        {
            let signed = Arc::new(signed.clone());
            self.keep_waiting(Closing { account, awaited, deadline_ms, request, signed });
            return Ok(Started::Waiting);
        }
        self.accounts.set_status(account, status);
        self.offer_if_open(account);
        Ok(Started::Committed { shards: 1 })
    }

    /// Decides each close whose account is free of standing votes, or whose time is up.
    pub(super) fn resume_closings(&mut self) {
        let weight = Action::Account(AccountId::new(0, 0), AccountChange::Close).weight();
        let most = 2 * (self.network.rules().block_weight / weight);
        let (mut reprieved, mut counts) = (Vec::new(), BTreeMap::new());
        for closing in mem::take(&mut self.books.closings) {
            let decided = counts.entry(closing.account.cooperative).or_insert(0);
            if *decided == most {
                self.keep_waiting(closing);
                continue;
            }
            let Closing { account, awaited, deadline_ms, request, .. } = closing;
            let key = closing.key();
            let verdict = match self.books.standing.bound_to(account, awaited) {
                _ if self.is_of_another_era(key) => Err(refusal(Reason::Expired)),
                None => self.status_after(account, AccountChange::Close),
                Some(awaited) if self.books.timers.witnessed_ms() < deadline_ms => {
                    self.keep_waiting(Closing { awaited, ..closing });
                    continue;
                }
                Some(silent) => Err(Refusal { reason: Reason::ShardUnavailable, leg: silent.0 }),
            };
            *decided += 1;
            match verdict {
                Ok(status) => self.accounts.set_status(account, status),
                Err(_) => reprieved.push(account),
            }
            let outcome = outcome_of(verdict.map(drop));
            self.decisions.push(Decision { key, request, outcome, shards: 1 });
            self.requests.push(Decided::Later(closing.signed));
        }
        reprieved.into_iter().for_each(|account| self.offer_if_open(account));
    }

    fn status_after(
        &mut self,
        id: AccountId,
        change: AccountChange,
    ) -> Result<AccountStatus, Refusal> {
        let account = self.accounts.get(id);
        match (account.status, change) {
            (AccountStatus::Unknown, AccountChange::Open) if self.may_open(id.cooperative) => {
                Ok(AccountStatus::Open)
            }
            (AccountStatus::Unknown, AccountChange::Open) => Err(refusal(Reason::LimitReached)),
            (AccountStatus::Unknown, _) => Err(refusal(Reason::UnknownAccount)),
            (AccountStatus::Closed, _) => Err(refusal(Reason::AccountClosed)),
            (_, AccountChange::Open) => Err(refusal(Reason::AccountExists)),
            (_, AccountChange::Freeze) => Ok(AccountStatus::Frozen),
            (_, AccountChange::Block) => Ok(AccountStatus::Blocked),
            (_, AccountChange::Unfreeze) => Ok(AccountStatus::Open),
            (_, AccountChange::Close) => {
                // Pending credits are looked for here, not counted on each account, because
                // closing is rare and a count would cost every credit a second write.
                if account.balance != Amount::ZERO || self.has_voted_for(id) {
                    return Err(refusal(Reason::AccountInUse));
                }
                Ok(AccountStatus::Closed)
            }
        }
    }

    /// Whether a resident may open one more account.
    fn may_open(&self, cooperative: CooperativeId) -> bool {
        let slot = self.network.slot(self.shard, cooperative).expect("inputs are verified");
        let stated = self.network.limits(cooperative).map(|limits| limits.accounts);
        Some(self.accounts.count(slot)) < stated.or(self.books.cooperatives[slot].default_limit)
    }

    /// Whether a yes vote names this account.
    fn has_voted_for(&mut self, id: AccountId) -> bool {
        let collect = || self.books.postings().map(|posting| posting.account).collect();
        self.closes.voted_for.get_or_insert_with(collect).contains(&id)
    }

    /// An account gets no new standing vote while a close waits for the old ones to end.
    fn offer_if_open(&mut self, id: AccountId) {
        let is_closing = self.closes.waiting.contains(&id);
        if self.accounts.get(id).status.takes_credits() && !is_closing {
            self.books.standing.offer(id);
        }
    }
}

fn refusal(reason: Reason) -> Refusal {
    Refusal { reason, leg: 0 }
}

impl From<&format_1::commit::account_changes::Closing> for Closing {
    fn from(old: &format_1::commit::account_changes::Closing) -> Self {
        Self {
            account: old.account.into(),
            awaited: old.awaited,
            deadline_ms: old.deadline_ms,
            request: old.request,
            signed: Arc::new(old.signed.cosigned()),
        }
    }
}
