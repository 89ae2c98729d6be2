//! Random transfers, reservations and returns race against caps, while messages are late, votes time out, shards restart
//! and cooperatives move.
//!
//! A model keeps each position from what the shards decide and say, and shares no code with the ledger. It judges each new
//! debit at the moment of its check: none that is beyond a cap may be taken, and none that fits may be refused for one.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyport_protocol::{
    AccountId, Action, Amount, Cap, Change, CooperativeId, Inputs, Instruction, Leg, Message,
    Outcome, Purpose, Reason, Refusal, Request, RequestKey, ShardId, SignedRequest, Step, Ticket,
    Transfer, Verified,
};

use crate::{
    caps::with_agent,
    harness::{World, council::step},
};

const SEEDS: u64 = 24;
const STEPS: usize = 400;

#[derive(Default)]
struct Member {
    paid: i64,
    /// By the request that holds it. A reservation keeps its request's.
    holds: BTreeMap<RequestKey, i64>,
    /// The reservations that have been made.
    reserved: BTreeSet<RequestKey>,
    settlements: Vec<i64>,
    /// The council's two, and the agent's two.
    caps: [[Option<i64>; 2]; 2],
    cap_orders: u64,
}

impl Member {
    fn net_debit(&self) -> i64 {
        self.paid + self.holds.values().sum::<i64>() - self.settlements.iter().sum::<i64>()
    }

    /// What its undecided transfers hold.
    fn undecided(&self) -> i64 {
        self.holds.iter().filter(|(key, _)| !self.reserved.contains(key)).map(|it| it.1).sum()
    }

    fn cap(&self, cap: Cap) -> i64 {
        self.caps.iter().filter_map(|it| it[cap.index()]).min().unwrap_or(i64::MAX)
    }
}

/// What a transfer takes from a cooperative, less what it gives it.
fn taken(transfer: &Transfer, id: CooperativeId) -> i64 {
    let sum = |legs: &[Leg]| -> i64 {
        legs.iter().filter(|it| it.account.cooperative == id).map(|it| it.amount.0 as i64).sum()
    };
    sum(&transfer.debits) - sum(&transfer.credits)
}

struct Race {
    world: World,
    rng: ChaCha8Rng,
    members: [Member; 6],
    requests: BTreeMap<RequestKey, SignedRequest>,
    /// The draws that each shard has had from each home.
    draws: BTreeMap<(ShardId, ShardId, Ticket), RequestKey>,
    /// The pledges that no draw has met.
    pledges: BTreeSet<(ShardId, RequestKey)>,
    /// The decisions that the model has taken in, and how many of each shard's blocks.
    heeded: BTreeSet<(ShardId, RequestKey)>,
    blocks: [usize; 3],
    /// How often each case of interest has come up.
    seen: BTreeMap<&'static str, u32>,
}

impl Race {
    fn note(&mut self, case: &'static str) {
        *self.seen.entry(case).or_default() += 1;
    }

    fn residents(&self, shard: ShardId) -> Vec<CooperativeId> {
        self.world.network.residents(shard).to_vec()
    }

    /// Judges a shard's check of a request's debits, and holds them if it has passed.
    fn judge(&mut self, shard: ShardId, request: &Request, refusal: Option<Refusal>) {
        let (transfer, mut true_refusals) = (request.transfer().unwrap(), Vec::new());
        let is_new = matches!(transfer.purpose, Purpose::Payment | Purpose::Reserve { .. });
        let (has_format_4, mut is_crowded_out) = (self.world.network.has_format_4(), false);
        for id in self.residents(shard).into_iter().filter(|&it| taken(transfer, it) > 0) {
            let (amount, member) = (taken(transfer, id), &mut self.members[id.0 as usize]);
            let over = (member.net_debit() + amount).saturating_sub(member.cap(Cap::NetDebitCap));
            for (leg, it) in (0..).zip(transfer.legs()).filter(|_| is_new) {
                let (is_debit, is_own) =
                    (usize::from(leg) < transfer.debits.len(), it.account.cooperative == id);
                if is_debit && is_own && has_format_4 && (1..=member.undecided()).contains(&over) {
                    is_crowded_out = true;
                } else if is_debit && is_own && over > 0 {
                    true_refusals.push(Refusal { reason: Reason::OverNetDebitCap, leg });
                } else if !is_debit
                    && !is_own
                    && amount.min(it.amount.0 as i64) > member.cap(Cap::MaxPayment)
                {
                    true_refusals.push(Refusal { reason: Reason::OverMaxPayment, leg });
                }
            }
            if refusal.is_none() && transfer.purpose.answered_reservation().is_none() {
                let is_racing = !member.holds.is_empty();
                member.holds.insert(request.key, amount);
                match over {
                    0 if is_racing => self.note("an exact fit beside other holds"),
                    1.. => self.note("a return beyond the cap"),
                    _ => {}
                }
            }
        }
        match refusal {
            None => {
                assert!(true_refusals.is_empty() && !is_crowded_out, "{request:?} has passed a cap")
            }
            Some(Refusal { reason: Reason::FundsHeld, .. }) if has_format_4 => {
                assert_eq!(true_refusals, [], "{request:?} would never fit");
                if is_crowded_out {
                    self.note("a refusal for undecided transfers alone");
                }
            }
            Some(it @ Refusal { reason: Reason::OverNetDebitCap | Reason::OverMaxPayment, .. }) => {
                assert!(true_refusals.contains(&it), "{request:?} fits, and got {it:?}");
                self.note(match (it.reason, self.world.home(request.key) == shard) {
                    (Reason::OverMaxPayment, _) => "a payment that is too large",
                    (_, true) if transfer.purpose == Purpose::Payment => "a refusal at home",
                    (_, true) => "a refusal of a reservation",
                    (_, false) => "a refusal of a draw",
                });
            }
            Some(_) => {}
        }
    }

    /// Takes in a shard's decision, once.
    fn end(&mut self, shard: ShardId, request: &Request, has_committed: bool) {
        if !self.heeded.insert((shard, request.key)) {
            return;
        }
        let transfer = request.transfer().unwrap();
        for id in self.residents(shard) {
            let member = &mut self.members[id.0 as usize];
            let is_beyond = member.net_debit() > member.cap(Cap::NetDebitCap);
            match transfer.purpose.reservation(request.key).filter(|_| has_committed) {
                Some(of) if of == request.key => _ = member.reserved.insert(of),
                of => _ = member.holds.remove(&of.unwrap_or(request.key)),
            }
            if has_committed && transfer.purpose.moves_money() {
                member.paid += taken(transfer, id);
                if is_beyond
                    && taken(transfer, id) > 0
                    && transfer.purpose.answered_reservation().is_some()
                {
                    self.note("an acceptance beyond the cap");
                }
            }
        }
    }

    fn release(&mut self, shard: ShardId, key: RequestKey) {
        self.residents(shard)
            .iter()
            .for_each(|id| _ = self.members[id.0 as usize].holds.remove(&key));
    }

    /// Takes in the new blocks' decisions that pass a test.
    fn heed(&mut self, shard: ShardId, is_wanted: impl Fn(&Request) -> bool) {
        let blocks = self.world.history[shard.index()][self.blocks[shard.index()]..].iter();
        for decision in Vec::from_iter(blocks.flat_map(|it| &it.decisions).copied()) {
            let mut all = self.world.submitted.iter().rev();
            let request = all.find(|it| it.key == decision.key).unwrap().clone();
            if let Outcome::Aborted { reason: Reason::ShardUnavailable, .. } = decision.outcome {
                self.note("a vote that timed out");
            }
            if is_wanted(&request) {
                self.end(shard, &request, decision.outcome == Outcome::Committed);
            }
        }
    }

    /// Takes in all that is left, and holds each certified position against the model's.
    fn compare(&mut self) {
        for shard in self.world.network.shards() {
            self.heed(shard, |_| true);
            self.blocks[shard.index()] = self.world.history[shard.index()].len();
            let (ledger, tip) = (&self.world.ledgers[shard.index()], self.world.tip(shard));
            for id in self.residents(shard) {
                let Some(proof) = ledger.prove_entry_count(id, &tip.certificate) else { continue };
                let (found, member) = (proof.resident.position, &self.members[id.0 as usize]);
                assert_eq!(
                    (found.paid, found.net_debit()),
                    (member.paid, member.net_debit()),
                    "cooperative {id}"
                );
            }
        }
    }

    /// An earlier transfer that has committed, and passes a test.
    fn committed(&mut self, test: impl Fn(&Transfer) -> bool) -> Option<(RequestKey, Transfer)> {
        let all = self.requests.iter().map(|(&key, it)| (key, it.request.transfer().unwrap()));
        let fit = Vec::from_iter(all.filter(|(_, it)| test(it)));
        let recent = &fit[fit.len().saturating_sub(40)..];
        let mut chosen = recent.sample(&mut self.rng, 8);
        let found = chosen.find(|it| self.world.outcome(it.0) == Some(Outcome::Committed));
        found.map(|&(key, it)| (key, it.clone()))
    }

    fn sign(&mut self) -> Option<SignedRequest> {
        let accounts = Vec::from_iter(
            (0..6).flat_map(|it| (0..10).map(move |member| AccountId::new(it, member))),
        );
        let parties: [_; 4] = accounts.sample_array(&mut self.rng).unwrap();
        let [a, b] = [(); 2].map(|()| self.rng.random_range(1..8));
        let leg = |place: usize, amount| Leg { account: parties[place], amount: Amount(amount) };
        let of = |debits: &[Leg], credits: &[Leg]| Transfer {
            debits: debits.iter().copied().collect(),
            credits: credits.iter().copied().collect(),
            ..Transfer::default()
        };
        let mut transfer = match self.rng.random_range(0..12) {
            0..=2 => of(&[leg(0, a)], &[leg(1, a)]),
            3 => of(&[leg(0, a + b)], &[leg(1, a), leg(2, b)]),
            4..=5 => of(&[leg(0, a), leg(1, b)], &[leg(2, b), leg(3, a)]),
            6..=7 => {
                let seconds = self.rng.random_range(1..30);
                Transfer { purpose: Purpose::Reserve { seconds }, ..of(&[leg(0, a)], &[leg(1, a)]) }
            }
            8..=9 => {
                let (of, it) =
                    self.committed(|it| matches!(it.purpose, Purpose::Reserve { .. }))?;
                let Leg { account, amount } = it.debits[0];
                let (purpose, amount) = match self.rng.random_ratio(3, 4) {
                    true => (Purpose::Accept { of }, amount.min(Amount(a))),
                    false => (Purpose::Reject { of }, amount),
                };
                Transfer::between(account, it.credits[0].account, amount, purpose)
            }
            _ => {
                let (of, it) =
                    self.committed(|it| it.purpose == Purpose::Payment && it.debits.len() == 1)?;
                let credit = it.credits[0];
                let payees = self.world.network.shard_of(credit.account.cooperative)?;
                let is_served = self.world.ledgers[payees.index()]
                    .entry_count(credit.account.cooperative)
                    .is_some();
                let is_applied = is_served && self.heeded.contains(&(payees, of));
                return is_applied.then(|| self.world.returning(of, credit));
            }
        };
        transfer.full_vote = self.rng.random_ratio(1, 3);
        let request = self.world.request(Action::Transfer(transfer));
        Some(self.world.sign(request))
    }

    /// Puts several new requests in one block of each home. Some are previewed first.
    fn submit(&mut self) {
        let all = Vec::from_iter((0..6).filter_map(|_| self.sign()));
        self.requests.extend(all.iter().map(|it| (it.request.key, it.clone())));
        all.iter().step_by(2).for_each(|it| self.preview(it));
        for shard in self.world.network.shards() {
            let own = Vec::from_iter(
                all.iter().filter(|it| self.world.home(it.request.key) == shard).cloned(),
            );
            self.world.block(shard, &own, &[]);
            // A block gives up on late votes before it starts anything, and ends reservations afterwards.
            let is_new = |it: &Request| own.iter().any(|new| new.request.key == it.key);
            self.heed(shard, |it| !is_new(it) && !matches!(it.purpose(), Purpose::Expire { .. }));
            for SignedRequest { request, .. } in &own {
                let is_undecided = self.world.ledgers[shard.index()]
                    .settled()
                    .undecided()
                    .any(|it| it == request.key);
                match self.world.outcome(request.key) {
                    Some(Outcome::Aborted { reason, leg }) => {
                        self.judge(shard, request, Some(Refusal { reason, leg }))
                    }
                    Some(_) => {
                        self.judge(shard, request, None);
                        self.end(shard, request, true);
                    }
                    None if is_undecided => self.judge(shard, request, None),
                    None => self.note("a request that a move held back"),
                }
            }
            self.compare();
        }
    }

    fn preview(&mut self, signed: &SignedRequest) {
        let (request, digest) = (&signed.request, signed.request.digest(&self.world.network));
        for shard in request.co_paying_shards(&self.world.network) {
            self.world.preview(shard, vec![signed.clone()]).unwrap();
            self.heed(shard, |it| !matches!(it.purpose(), Purpose::Expire { .. }));
            if self.world.ledgers[shard.index()].settled().voted().any(|it| it == digest) {
                self.note("a pledge");
                self.pledges.insert((shard, request.key));
                self.judge(shard, request, None);
            }
            self.compare();
        }
    }

    /// Gives a shard the next batch of another. A batch is of one block, so its draws come with no vote and no commit.
    fn deliver(&mut self, source: ShardId, shard: ShardId) {
        let mut delivery = self.world.slice(source, shard).delivery;
        let settled = self.world.ledgers[shard.index()].settled();
        let taken = (settled.received(source) - delivery.first) as usize;
        delivery.batches.truncate(taken + 1);
        let messages =
            delivery.batches.get(taken).map(|it| it.messages.clone()).unwrap_or_default();
        let inputs = Inputs { deliveries: vec![delivery], ..Inputs::default() };
        let view = settled.header().view + 1;
        let draft = settled.execute(view, self.world.now_ms, Verified::vouched_by_quorum(&inputs));
        self.world.finalize(draft);
        for message in &messages {
            match *message {
                Message::Draw { ticket, ref signed } => {
                    self.draws.insert((shard, source, ticket), signed.request.key);
                    if !self.pledges.remove(&(shard, signed.request.key)) {
                        let vote =
                            self.world.said(shard.0, source.0).into_iter().find_map(
                                |it| match it {
                                    Message::Vote { ticket: its, refusal } if its == ticket => {
                                        Some(refusal)
                                    }
                                    _ => None,
                                },
                            );
                        self.judge(shard, &signed.request, vote.unwrap());
                    }
                }
                Message::Abort(ticket) => {
                    if let Some(&key) = self.draws.get(&(shard, source, ticket)) {
                        self.release(shard, key);
                    }
                }
                Message::Release(digest) => {
                    let is_it = |it: &&(ShardId, RequestKey)| {
                        it.0 == shard
                            && self.requests[&it.1].request.digest(&self.world.network) == digest
                    };
                    if let Some(&pledge) = self.pledges.iter().find(is_it) {
                        self.pledges.remove(&pledge);
                        self.release(shard, pledge.1);
                    }
                }
                Message::Credit(ref credit) => self.heed(shard, |it| it.key == credit.key),
                _ => {}
            }
        }
        self.world.audit();
        self.compare();
    }

    fn deliver_any(&mut self) {
        let [source, shard] = [0, 1, 2].sample_array(&mut self.rng).unwrap().map(ShardId);
        (0..self.rng.random_range(1..6)).for_each(|_| self.deliver(source, shard));
    }

    /// Gives any shard an order, which may be an old number or an early one.
    fn order(&mut self) {
        let (id, rng) = (self.rng.random_range(0..6), &mut self.rng);
        let member = &mut self.members[id as usize];
        let (cap, amount) = (*Cap::ALL.choose(rng).unwrap(), rng.random_range(4..30));
        let (instruction, done) = match rng.random() {
            true => {
                (Instruction::Settle(rng.random_range(-15..15)), member.settlements.len() as u64)
            }
            false => (Instruction::Cap(cap, Amount(amount)), member.cap_orders),
        };
        let (number, shard) = (done + [0, 1, 1, 1, 2].choose(rng).unwrap(), rng.random_range(0..3));
        let is_served =
            self.world.ledgers[usize::from(shard)].entry_count(CooperativeId(id)).is_some();
        match instruction {
            _ if number != done + 1 || !is_served => {}
            Instruction::Settle(amount) => member.settlements.push(amount),
            Instruction::Cap(..) => {
                (member.cap_orders, member.caps[1][cap.index()]) = (number, Some(amount as i64))
            }
        }
        let order = self.world.agents_order(id, number, instruction);
        self.world.try_step(shard, Step::Order(order.into())).unwrap();
    }

    fn amend(&mut self, id: u32) {
        let (cap, amount) = match self.rng.random_ratio(3, 4) {
            true => (Cap::NetDebitCap, self.rng.random_range(0..20)),
            false => (Cap::MaxPayment, self.rng.random_range(4..8)),
        };
        self.members[id as usize].caps[0][cap.index()] = Some(amount as i64);
        self.world.cap(id, cap, amount);
    }

    /// One thing that can happen at any time.
    fn step(&mut self) {
        match self.rng.random_range(0..16) {
            0..=1 => self.submit(),
            2..=3 => self.order(),
            4 => self.world.restart(ShardId(self.rng.random_range(0..3))),
            _ => self.deliver_any(),
        }
        self.compare();
    }

    /// Moves a cooperative amid all that. The clock stands still in the pause, since an expiry there has no decision to go by.
    fn relocate(&mut self) {
        let cooperative = CooperativeId(self.rng.random_range(0..6));
        let source = self.world.network.shard_of(cooperative).unwrap();
        self.world.play("block 0 0 0 1 1 1 2 2 2");
        self.compare();
        self.world.copy(cooperative.0, (source.0 + self.rng.random_range(1..3)) % 3);
        let signed = self.world.amendment(0, Change::Move { cooperative });
        while self.world.ledgers[source.index()].settled().next_network().epoch()
            < signed.motion.number
        {
            // From format 4 on a source rests after a move or an outage.
            let is_paused = self.world.ledgers.iter().any(|it| it.move_progress().is_paused);
            if self.world.network.has_format_4() && !is_paused {
                self.world.now_ms += 100;
                self.world.play("block 0 0 0 1 1 1 2 2 2");
                self.compare();
            }
            self.step();
            self.world.try_step(source.0, step(&signed)).unwrap();
            self.compare();
        }
        self.world.network = self.world.network.amended(signed).unwrap().into();
        self.world.follow_move(source.0);
        while self.world.ledgers.iter().any(|it| it.move_progress().awaits_arrival) {
            self.step();
        }
        self.note("a move");
    }
}

#[test]
fn no_new_debit_or_hold_passes_a_cap_and_none_that_fits_is_refused() {
    race_in(3, 11);
}

#[test]
fn from_format_4_a_cap_declines_just_what_would_not_fit_without_the_undecided_transfers() {
    race_in(4, 12);
}

fn race_in(format: u32, cases: usize) {
    let mut seen = BTreeMap::new();
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let (members, requests, draws, pledges, heeded, blocks) = Default::default();
        let (world, rng) = (with_agent(format), ChaCha8Rng::seed_from_u64(seed));
        let mut race = Race { world, rng, members, requests, draws, pledges, heeded, blocks, seen };
        (0..6).for_each(|id| race.amend(id));
        for step in 1..=STEPS {
            match race.rng.random_range(0..100) {
                _ if step % 150 == 0 => race.relocate(),
                0 => race.amend(step as u32 % 6),
                1 => race.world.now_ms += 6_000,
                2..10 => race.world.now_ms += 100,
                _ => {}
            }
            race.compare();
            race.step();
        }
        // From format 4 on a step of over 10 s ages no reservation.
        let step_ms = if format < 4 { 20_000 } else { 10_000 };
        let round = format!("settle \n wait {step_ms} \n block 0 0 0 1 1 1 2 2 2 \n");
        race.world.play(&round.repeat(4)).aftermath();
        seen = race.seen;
    }
    println!("{seen:#?}");
    assert!(
        seen.len() == cases && seen.values().all(|&it| it >= 10),
        "a case has hardly come up: {seen:#?}"
    );
}
