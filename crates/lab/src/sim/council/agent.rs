//! A settlement agent that records settlements all through the storm, while the council replaces its key.
//!
//! It tells one replica at a time, and sends its old orders to all again. With quorums an order must apply within 10 s, and
//! at the end each position must have each settlement once.

use std::collections::BTreeMap;

use rand::{RngExt, seq::IteratorRandom};
use tallyport_protocol::{CooperativeId, Instruction, Order, Step, wire::ToReplica};

use super::{Council, PAUSE, World, millis};

/// The amounts of each cooperative's settlements, in order.
pub type Settlements = BTreeMap<CooperativeId, Vec<i64>>;

impl Council<'_> {
    /// Settles until the storm is over, if the scenario has an agent.
    pub async fn settle(&self) {
        let (World { scenario, time, latest, watch, findings, .. }, mut sent) =
            (self.world, Vec::new());
        if !scenario.has_agent {
            return;
        }
        let (mut rng, everyone) = (self.world.rng(), scenario.machines.iter().map(|it| it.id));
        while time.now() < scenario.calm || sent.is_empty() {
            time.sleep(millis(&mut rng, 1..500)).await;
            if latest.bylaws().agent.is_none() || !latest.has_format_3() {
                if self.is_overdue_by(scenario.calm, 3 * super::PROMISE) {
                    return findings.violation("there never was a settlement agent");
                }
                continue;
            }
            let id = self.cooperatives().choose(&mut rng).expect("there are cooperatives");
            let (amount, began) = (rng.random_range(-1_000..1_000), time.now());
            let number = 1 + self.settlements.borrow().get(&id).map_or(0, Vec::len) as u64;
            while watch.lock().chains.net_position(id).settlements < number {
                if self.is_overdue(began) {
                    return findings
                        .violation(format_args!("an order of {began:.3?} has had no effect"));
                }
                let own = everyone.clone().filter(|it| Some(it.shard) == latest.shard_of(id));
                self.offer(sent.push_mut(self.order(id, number, amount)), own.choose(&mut rng));
                self.offer(sent.iter().choose(&mut rng).expect("there is one"), everyone.clone());
                time.sleep(PAUSE).await;
            }
            self.settlements.borrow_mut().entry(id).or_default().push(amount);
        }
    }

    fn order(&self, id: CooperativeId, number: u64, amount: i64) -> ToReplica {
        let World { latest, keys, .. } = self.world;
        let keys = keys.lock();
        let key = keys.iter().find(|it| Some(it.public()) == latest.bylaws().agent);
        let order = Order::sign(
            latest,
            id,
            number,
            Instruction::Settle(amount),
            key.expect("all are kept"),
        );
        ToReplica::Step(Step::Order(order.into()).into())
    }

    /// Checks the positions, once the network is quiet. If all have counted from genesis, what they have paid adds up to 0.
    pub fn check_positions(&self) {
        let World { watch, findings, latest, .. } = self.world;
        let (settlements, mut paid) = (self.settlements.borrow(), 0);
        for id in self.cooperatives() {
            let (found, due) = (watch.lock().chains.net_position(id), settlements.get(&id));
            let due = due.map_or((0, 0), |it| (it.len() as u64, it.iter().sum()));
            if (found.settlements, found.settled) != due {
                findings.violation(format_args!(
                    "cooperative {id} has settled {due:?}, and has {found:?}"
                ));
            }
            paid += found.paid;
        }
        if latest.first().has_format_3() && paid != 0 {
            findings.violation(format_args!("what the cooperatives have paid adds up to {paid}"));
        }
    }
}
