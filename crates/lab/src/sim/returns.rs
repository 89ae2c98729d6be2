//! Both gateways return one credit at once, under keys of their own, again and again.
//!
//! The check uses only what was asked and how the shards decided it. No credit may be overpaid, and no return may be
//! called `not_returnable` unless its rivals could have taken its part. The tills' balances are checked too.

use std::cell::RefCell;

use futures::future::join;
use rand::{RngExt, seq::IndexedRandom};
use tallyport_protocol::{
    Action, Amount, Entry, Outcome, RETURN_WINDOW_DAYS, Reason, RequestId, RequestKey, Transfer,
};

use super::{
    clients::{Cooperative, PAUSE},
    findings::RarePath,
    gateways::{COOPERATIVE, Gateways},
    readers::reference,
    tills::Tills,
    world::World,
};

/// What each credit is worth.
const CREDIT: u64 = 3;

pub struct Returns<'a> {
    world: &'a World,
    /// For each credit, its returns with their amounts.
    races: RefCell<Vec<Vec<(RequestKey, u64)>>>,
}

impl<'a> Returns<'a> {
    pub fn new(world: &'a World) -> Self {
        Self { world, races: RefCell::default() }
    }

    /// Goes on for as long as there is traffic.
    pub async fn play(&self, tills: &Tills<'_>, gateways: &Gateways<'_>, all: &[Cooperative<'_>]) {
        let World { scenario, time, .. } = self.world;
        while time.now_us() < scenario.trace.last_us() {
            let payer = all.choose(&mut self.world.rng()).expect("there are some");
            if let Some((of, account)) =
                tills.pay(payer, &all[COOPERATIVE.0 as usize], CREDIT).await
            {
                let find = |place| gateways.credit(place, account, of);
                if let (Some(one), Some(other)) = join(find(0), find(1)).await {
                    self.races.borrow_mut().push(Vec::new());
                    let send = |place, credit| self.send(tills, gateways, place, credit);
                    for _ in 0..2 {
                        join(send(0, &one), send(1, &other)).await;
                    }
                }
            }
            time.sleep(PAUSE).await;
        }
    }

    async fn send(&self, tills: &Tills<'_>, gateways: &Gateways<'_>, place: usize, credit: &Entry) {
        let (World { scenario, time, .. }, mut rng) = (self.world, self.world.rng());
        let id = RequestId::new(time.date_ms(scenario.auditor_host()), &mut rng);
        let amount = rng.random_range(1..=CREDIT);
        let transfer =
            Transfer::returning(credit, Some(Amount(amount)), "AM09").expect("it has a payer");
        let action = Action::Transfer(Transfer {
            reference: reference(id),
            full_vote: rng.random(),
            ..transfer
        });
        let request = tallyport_client::IdempotencyKey::from(id).request(COOPERATIVE, action);
        self.races.borrow_mut().last_mut().expect("it has begun").push((request.key, amount));
        tills.note(request.clone());
        gateways.submit_at(place, &request).await;
    }

    pub fn check(&self) {
        let World { watch, findings, .. } = self.world;
        let chains = &watch.lock().chains;
        let may_be_old = chains.moves.age_ms(COOPERATIVE) >= RETURN_WINDOW_DAYS as u64 * 86_400_000;
        let refused = Some(Outcome::Aborted { reason: Reason::NotReturnable, leg: 0 });
        for race in self.races.borrow().iter() {
            let mut paid = 0;
            for pair in race.chunks(2) {
                let sum = |outcome| -> u64 {
                    pair.iter().filter(|it| chains.outcome(it.0) == outcome).map(|it| it.1).sum()
                };
                let rivals = pair.iter().map(|it| it.1).sum::<u64>() - sum(refused);
                for (key, amount) in
                    pair.iter().filter(|it| chains.outcome(it.0) == refused && !may_be_old)
                {
                    if paid + rivals + amount <= CREDIT {
                        findings.violation(format_args!(
                            "return {} was refused, and would have fitted",
                            key.id
                        ));
                    } else if paid + amount <= CREDIT {
                        findings.reached(RarePath::ReturnLostRace);
                    }
                }
                paid += sum(Some(Outcome::Committed));
            }
            if paid > CREDIT {
                findings.violation(format_args!("{paid} was returned of a credit of {CREDIT}"));
            }
        }
    }
}
