//! Business that a trace cannot express, on accounts that the history checker is not shown.
//!
//! Each cooperative has one funded account beyond the trace's, its *till*. During the storm new
//! accounts are opened, and are frozen, thawed and closed while tills on other shards pay them.
//! Afterwards each till pays all the others, and that must *commit*: a network that answered
//! everything with an abort would keep every other promise.

use std::{cell::RefCell, collections::BTreeSet};

use futures::future::join_all;
use rand::seq::IndexedRandom;
use tallyport_protocol::{
    AccountChange, AccountId, Action, Amount, Leg, MAX_LIFETIME_MS, Outcome, Purpose, Request,
    RequestKey, Rules, Transfer,
};

use super::{
    PROMISE,
    clients::{Cooperative, PAUSE},
    findings::RarePath,
    scenario::{millis, pick},
    world::World,
};
use crate::{balances::Balance, translate::account_id};

/// How many member numbers of each cooperative are kept for its till and its new accounts.
pub const MEMBERS: u32 = 24;

pub struct Tills<'a> {
    world: &'a World,
    /// All that may have been sent.
    sent: RefCell<Vec<Request>>,
    closed: RefCell<BTreeSet<AccountId>>,
}

impl<'a> Tills<'a> {
    pub fn new(world: &'a World) -> Self {
        Self { world, sent: RefCell::default(), closed: RefCell::default() }
    }

    /// Puts one new account after another through its changes, for as long as there is traffic.
    pub async fn change_accounts(&self, cooperatives: &[Cooperative<'_>]) {
        let World { scenario, time, .. } = self.world;
        for number in 1..MEMBERS {
            if time.now_us() > scenario.trace.last_us() {
                return;
            }
            let owner = cooperatives.choose(&mut self.world.rng()).expect("there are some");
            let account = AccountId {
                member: till(self.world, owner).member + u64::from(number),
                cooperative: owner.id,
            };
            match self.commits(owner, Action::Account(account, AccountChange::Open)).await {
                true => self.race(cooperatives, owner, account).await,
                false => time.sleep(PAUSE).await,
            }
        }
    }

    /// Changes race payments to and from an account. Once it is frozen or closed, none may commit.
    ///
    /// A freeze stops a credit on a standing vote only once the payer's shard has been told. So a
    /// payment that is sent before then asks for the full vote, and another follows it.
    async fn race(&self, all: &[Cooperative<'_>], owner: &Cooperative<'_>, account: AccountId) {
        use AccountChange::{Close, Freeze, Unfreeze};
        let World { time, findings, watch, .. } = self.world;
        let mut rng = self.world.rng();
        let changes =
            pick(&mut rng, [&[Close][..], &[Freeze], &[Freeze, Close], &[Freeze, Unfreeze]]);
        let mut credit = || {
            let payer = all.choose(&mut rng).expect("there are some");
            (payer, payment(till(self.world, payer), [account]))
        };
        let (early, (payer, late)) = (credit(), credit());
        let changing = changes.iter().map(|&change| (owner, Action::Account(account, change)));
        let moves = changing.chain([early, (owner, payment(account, [till(self.world, owner)]))]);
        let staggered = moves.map(|(cooperative, action)| {
            let pause = time.sleep(millis(&mut rng, 0..500));
            async move {
                pause.await;
                self.commits(cooperative, action).await
            }
        });
        let committed = join_all(staggered).await;
        let is_done = |change| changes.iter().zip(&committed).any(|it| it == (&change, &true));
        if is_done(Close) {
            self.closed.borrow_mut().insert(account);
            findings.reached(RarePath::AccountClosed);
        }
        let is_shut = is_done(Close) || (is_done(Freeze) && !changes.contains(&Unfreeze));
        let is_untold =
            || !is_done(Close) && watch.lock().chains.is_in_handshake(owner.id, payer.id);
        let pay = async |full_vote| {
            let mut late = late.clone();
            if let Action::Transfer(transfer) = &mut late {
                transfer.full_vote = full_vote;
            }
            if self.commits(payer, late).await && is_shut {
                findings
                    .violation(format_args!("{account} was paid after it was frozen or closed"));
            }
        };
        if is_shut && is_untold() {
            pay(true).await;
        }
        // The full vote's answer has usually outlasted the handshake.
        pay(is_shut && is_untold()).await;
    }

    /// Has a cooperative that has just been admitted open its till, which starts empty. For as long as
    /// there is traffic, it is then paid and pays back.
    pub async fn welcome(&self, newcomer: &Cooperative<'_>, others: &[Cooperative<'_>]) {
        let World { scenario, time, findings, .. } = self.world;
        let (own, end) = (till(self.world, newcomer), time.now().max(scenario.calm) + 4 * PROMISE);
        while !self.commits(newcomer, Action::Account(own, AccountChange::Open)).await {
            if time.now() > end {
                return findings.violation("the newcomer cannot open an account");
            }
            time.sleep(PAUSE).await;
        }
        while time.now_us() < scenario.trace.last_us() {
            let other = others.choose(&mut self.world.rng()).expect("there are some");
            let theirs = till(self.world, other);
            if self.commits(other, payment(theirs, [own])).await
                && self.commits(newcomer, payment(own, [theirs])).await
            {
                findings.reached(RarePath::NewcomerPaid);
            }
            time.sleep(PAUSE).await;
        }
    }

    /// Has each cooperative pay every other, as often as it takes within 10 s.
    ///
    /// Liars can move block time by the clock tolerance. So under rules that give a vote less time
    /// than the usual ones do, only what home decides alone must commit.
    pub async fn pay_everyone(&self, cooperatives: &[&Cooperative<'_>]) {
        let World { scenario, time, findings, .. } = self.world;
        let deadline = time.now() + PROMISE;
        let is_hasty =
            scenario.network.rules().vote_deadline_ms < Rules::new(0, 0).vote_deadline_ms;
        let pay = async |payer: &Cooperative<'_>| {
            let others = cooperatives.iter().filter(|other| other.id != payer.id);
            let own = till(self.world, payer);
            let action = match is_hasty {
                true => Action::Account(own, AccountChange::Unfreeze),
                false => payment(own, others.map(|other| till(self.world, other))),
            };
            while !self.commits(payer, action.clone()).await {
                if time.now() >= deadline {
                    return findings.violation(format_args!("cooperative {} cannot pay", payer.id));
                }
                time.sleep(PAUSE).await;
            }
        };
        join_all(cooperatives.iter().copied().map(pay)).await;
    }

    /// Has one till pay another. Returns the transfer and its payee, if it commits.
    pub async fn pay(
        &self,
        payer: &Cooperative<'_>,
        payee: &Cooperative<'_>,
        amount: u64,
    ) -> Option<(RequestKey, AccountId)> {
        let tills @ [from, to] = [payer, payee].map(|it| till(self.world, it));
        let [debits, credits] =
            tills.map(|account| vec![Leg { account, amount: Amount(amount) }].into());
        let transfer = (from != to).then(|| Transfer { debits, credits, ..Default::default() })?;
        Some((self.committed(payer, Action::Transfer(transfer)).await?, to))
    }

    /// Notes a request that may move the tills' money.
    pub fn note(&self, request: Request) {
        self.sent.borrow_mut().push(request);
    }

    pub fn sent(&self) -> Vec<Request> {
        self.sent.borrow().clone()
    }

    /// Checks that each of these accounts has what its committed legs come to.
    pub fn check(&self, balances: impl Iterator<Item = Balance>) {
        let World { scenario, watch, findings, .. } = self.world;
        let (sent, chains) = (self.sent.borrow(), &watch.lock().chains);
        let committed = sent.iter().filter(|it| chains.outcome(it.key) == Some(Outcome::Committed));
        let transfers = Vec::from_iter(committed.filter_map(|request| match &request.action {
            Action::Transfer(transfer) => Some(transfer).filter(|it| {
                !matches!(it.purpose, Purpose::Reserve { .. } | Purpose::Reject { .. })
            }),
            Action::Account(..) => None,
        }));
        for Balance { account, balance, held } in balances {
            let id = account_id(account);
            let sum = |side: fn(&Transfer) -> &[Leg]| -> u64 {
                let legs = transfers.iter().flat_map(|transfer| side(transfer));
                legs.filter(|leg| leg.account == id).map(|leg| leg.amount.0).sum()
            };
            let is_till = account.cooperative < scenario.size.cooperatives
                && account.member == u64::from(scenario.size.accounts_per_cooperative);
            let opening = if is_till { scenario.size.opening_balance } else { 0 };
            if balance + sum(|it| &it.debits) != opening + sum(|it| &it.credits)
                || held != 0
                || (balance != 0 && self.closed.borrow().contains(&id))
            {
                findings.violation(format_args!("{id} ends with {balance}, and {held} held"));
            }
        }
    }

    async fn commits(&self, cooperative: &Cooperative<'_>, action: Action) -> bool {
        self.committed(cooperative, action).await.is_some()
    }

    /// Sends a request, and returns its name if it commits.
    pub async fn committed(
        &self,
        cooperative: &Cooperative<'_>,
        action: Action,
    ) -> Option<RequestKey> {
        if !cooperative.is_present() {
            return None;
        }
        let signed = cooperative.sign(action, MAX_LIFETIME_MS);
        self.note(signed.request.clone());
        let answer = cooperative.send(&signed).await;
        answer.is_ok_and(|it| it.outcome() == Outcome::Committed).then_some(signed.request.key)
    }
}

pub fn till(world: &World, cooperative: &Cooperative<'_>) -> AccountId {
    AccountId {
        cooperative: cooperative.id,
        member: u64::from(world.scenario.size.accounts_per_cooperative),
    }
}

/// One minor unit to each payee.
fn payment(payer: AccountId, payees: impl IntoIterator<Item = AccountId>) -> Action {
    let credits = payees.into_iter().map(|account| Leg { account, amount: Amount(1) });
    let credits = Vec::from_iter(credits);
    let debits = vec![Leg { account: payer, amount: Amount(credits.len() as u64) }];
    let (debits, credits) = (debits.into(), credits.into());
    Action::Transfer(Transfer { debits, credits, ..Default::default() })
}
