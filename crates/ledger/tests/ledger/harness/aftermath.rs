//! What must be true at the end of every test, whatever happened in it.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_ledger::{
    Ledger,
    audit::{Totals, reconcile},
};
use tallyport_protocol::{
    AccountId, Digest, Entry, Leg, Notice, Outcome, Request, Series, Side, Transfer,
};

use super::{World, rng};

impl World {
    /// Checks that money is conserved and that every hold is backed.
    pub fn audit(&self) -> Totals {
        let positions = Vec::from_iter(self.ledgers.iter().map(|l| l.position().unwrap()));
        reconcile(&self.network, &positions).unwrap()
    }

    /// Lets the streams drain, and checks that every hold has ended, that every id has one outcome
    /// on every shard, and that exactly the committed transfers have moved money and
    /// made entries.
    pub fn aftermath(&mut self) {
        self.settle(&Vec::from_iter(self.network.shards()));
        let totals = self.audit();
        assert_eq!((totals.held, totals.in_flight), (0, 0), "money is still held or in flight");
        assert!(totals.positions.iter().all(|p| p.undecided == 0), "a transfer is undecided");
        assert!(
            self.ledgers.iter().all(|l| l.settled().voted().count() == 0),
            "a vote still binds"
        );
        let mut committed = self.committed();
        self.check_notices(&committed);
        committed.retain(|it| it.transfer().is_some_and(|it| it.purpose.moves_money()));
        self.check_balances(&committed);
        self.check_entries(&committed);
    }

    /// Verifies the receipt of every decision, and returns the requests that committed.
    fn committed(&self) -> Vec<&Request> {
        let bodies = BTreeMap::from_iter(self.submitted.iter().map(|r| (self.digest(r), r)));
        let (mut committed, mut at_home) = (Vec::new(), BTreeSet::new());
        for shard in self.network.shards() {
            let mut decided = BTreeSet::new();
            for decision in self.decisions(shard) {
                assert!(decided.insert(decision.key), "shard {shard} decided an id twice");
                assert_eq!(Some(decision.outcome), self.outcome(decision.key), "shards disagree");
            }
            for decision in self.own_decisions(shard) {
                assert!(at_home.insert(decision.key), "two homes decided one id");
                let request = bodies[&decision.request];
                let proved = self.receipt(request).verify(&self.network, &mut rng());
                assert_eq!(proved.unwrap(), decision.outcome);
                committed.extend((decision.outcome == Outcome::Committed).then_some(request));
            }
        }
        committed
    }

    fn check_balances(&self, committed: &[&Request]) {
        let genesis = |shard| Ledger::genesis(self.network.clone(), shard, None).unwrap();
        let mut expected = balances(&Vec::from_iter(self.network.shards().map(genesis)));
        for transfer in committed.iter().filter_map(|request| request.transfer()) {
            for (legs, sign) in [(&transfer.debits, -1), (&transfer.credits, 1)] {
                for leg in legs {
                    *expected.entry(leg.account).or_default() += sign * i128::from(leg.amount.0);
                }
            }
        }
        expected.retain(|_, balance| *balance != 0);
        assert_eq!(balances(&self.ledgers), expected, "balances are not what the receipts say");
    }

    fn check_entries(&self, committed: &[&Request]) {
        let mut owed = BTreeMap::new();
        for request in committed {
            let (digest, Some(transfer)) = (self.digest(request), request.transfer()) else {
                continue;
            };
            for (number, leg) in (0_u16..).zip(transfer.legs()) {
                let side = if transfer.debits.contains(leg) { Side::Debit } else { Side::Credit };
                let others = if side == Side::Debit { &transfer.credits } else { &transfer.debits };
                let other = (others.len() == 1).then(|| others[0].account);
                owed.insert(
                    (request.key, number),
                    (
                        (side == Side::Debit).then_some(digest),
                        *leg,
                        side,
                        other,
                        transfer.reference.clone(),
                    ),
                );
            }
        }
        let cooperatives = self.network.shards().flat_map(|shard| self.network.residents(shard));
        let mut latest = BTreeMap::new();
        for entry in cooperatives.flat_map(|&cooperative| self.entries(cooperative)) {
            let Entry { key, leg, request, account, amount, side, other, memo, balance, .. } =
                entry;
            let told = (request, Leg { account, amount }, side, other, memo.reference.clone());
            assert_eq!(owed.remove(&(key, leg)), Some(told), "an entry is not a committed leg");
            let before = latest.insert(account, (entry.number, balance));
            assert_eq!(entry.previous, before.map_or(0, |(number, _)| number), "a link is wrong");
        }
        assert!(owed.is_empty(), "a committed leg has no entry");
        assert!(latest.into_iter().all(|(id, last)| {
            let account = self.account(id);
            (account.last_entry.number(), account.balance) == last
        }));
    }

    /// Each reservation was made once and ended once, and both sides were told of just that, in that order.
    fn check_notices(&self, committed: &[&Request]) {
        let mut owed = BTreeMap::<_, Vec<_>>::new();
        for request in committed {
            let Some(Transfer { purpose, debits, credits, .. }) = request.transfer() else {
                continue;
            };
            let Some(reservation) = purpose.reservation(request.key) else { continue };
            let steps = owed.entry(reservation).or_default();
            steps.push((request.key, debits[0].account, credits[0].account, debits[0].amount));
            steps.sort_by_key(|step| step.0 != reservation);
        }
        assert!(
            owed.iter().all(|(key, it)| it.len() == 2 && it[0].0 == *key),
            "a reservation has not one end"
        );
        for side in [Side::Debit, Side::Credit] {
            let mut told = BTreeMap::<_, Vec<_>>::new();
            let cooperatives =
                self.network.shards().flat_map(|shard| self.network.residents(shard));
            let notices = cooperatives.flat_map(|&it| self.entries(Series::notices(it)));
            for it in notices.filter(|it| it.side == side).map(|it| Notice::of(it).unwrap()) {
                told.entry(it.reservation)
                    .or_default()
                    .push((it.request, it.payer, it.payee, it.amount));
            }
            assert_eq!(told, owed, "the notices are not what the receipts say");
        }
    }

    fn digest(&self, request: &Request) -> Digest {
        request.digest(&self.network)
    }
}

/// Every balance that is not zero.
fn balances(ledgers: &[Ledger]) -> BTreeMap<AccountId, i128> {
    let accounts = ledgers.iter().flat_map(Ledger::accounts);
    accounts.map(|(id, account)| (id, account.balance.0.into())).filter(|a| a.1 != 0).collect()
}
