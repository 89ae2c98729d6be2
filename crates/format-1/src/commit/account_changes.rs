//! Opening, freezing and closing, none of which may take back a yes vote.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    AccountChange, AccountStatus, Amount, Decision, Digest, Reason, RequestKey, ShardId,
};

use crate::data::{AccountId, Action, Posting, Refusal, SignedRequest};

use super::{Execution, Started, outcome_of};

#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub struct Closing {
    pub account: AccountId,
    pub awaited: ShardId,
    pub deadline_ms: u64,
    pub request: Digest,
    pub signed: Arc<SignedRequest>,
}

impl Closing {
    pub(crate) fn key(&self) -> RequestKey {
        self.signed.request.key
    }
}

#[derive(Default)]
pub(crate) struct Closes {
    voted_for: Option<BTreeSet<AccountId>>,
    waiting: BTreeSet<AccountId>,
}

impl Closes {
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
    ) -> Result<Started, Refusal> {
        let status = self.status_after(account, change)?;
        if status != AccountStatus::Open {
            self.books.standing.withdraw(account);
        }
        if status == AccountStatus::Closed
            && let Some(awaited) = self.books.standing.bound_to(account, ShardId(0))
        {
            let deadline_ms = self.deadline_ms(signed.request.key);
            let signed = Arc::new(signed.without_tags());
            self.keep_waiting(Closing { account, awaited, deadline_ms, request, signed });
            return Ok(Started::Waiting);
        }
        self.accounts.edit(account).status = status;
        self.offer_if_open(account);
        Ok(Started::Committed { shards: 1 })
    }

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
                Ok(status) => self.accounts.edit(account).status = status,
                Err(_) => reprieved.push(account),
            }
            let outcome = outcome_of(verdict.map(drop));
            self.decisions.push(Decision { key, request, outcome, shards: 1 });
            self.requests.push(Arc::unwrap_or_clone(closing.signed));
        }
        reprieved.into_iter().for_each(|account| self.offer_if_open(account));
    }

    fn status_after(
        &mut self,
        id: AccountId,
        change: AccountChange,
    ) -> Result<AccountStatus, Refusal> {
        let account = self.accounts.get(id);
        let possible = id.member < self.network.rules().member_limit;
        match (account.status, change) {
            (AccountStatus::Unknown, AccountChange::Open) if possible => Ok(AccountStatus::Open),
            // No block of format 1 has such a request.
            (AccountStatus::Unknown, _) | (_, AccountChange::Block) => {
                Err(refusal(Reason::UnknownAccount))
            }
            (AccountStatus::Closed, _) => Err(refusal(Reason::AccountClosed)),
            (_, AccountChange::Open) => Err(refusal(Reason::AccountExists)),
            (_, AccountChange::Freeze) => Ok(AccountStatus::Frozen),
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

    fn has_voted_for(&mut self, id: AccountId) -> bool {
        let collect = || self.books.postings().map(|posting| posting.account).collect();
        self.closes.voted_for.get_or_insert_with(collect).contains(&id)
    }

    fn offer_if_open(&mut self, id: AccountId) {
        let is_closing = self.closes.waiting.contains(&id);
        if self.accounts.get(id).status == AccountStatus::Open && !is_closing {
            self.books.standing.offer(id);
        }
    }
}

fn refusal(reason: Reason) -> Refusal {
    Refusal { reason, leg: 0 }
}
