//! The council's motions, cooperatives' rekeys and the settlement agent's orders that wait for a block.
//!
//! An amendment that any shard has executed comes first, and needs no submission here. Otherwise a
//! leader takes what has been submitted: a fence, or an amendment that no fence bars. An order, or else a rekey, goes in a block that has neither.
//!
//! Only its source proposes a submitted move, and does so in every block of a try. The ledger says which of them executes it.

use std::{mem::discriminant, sync::Arc};

use rand::CryptoRng;
use tallyport_ledger::Branch;
use tallyport_protocol::{
    Amendment, Fence, LiveNetwork, Motion, Order, Rekey, Rekeys, ShardId, Signed, Step,
};

use super::seating::Seating;

pub(crate) struct Steps {
    pub seating: Seating,
    known: LiveNetwork,
    /// The latest of those submitted, by number and then by round. Their signatures are true and enough.
    amendment: Option<Arc<Signed<Amendment>>>,
    /// Its source, if it is a move.
    source: Option<ShardId>,
    fence: Option<Signed<Fence>>,
    /// The rekeys that `known` had, and how many the final state had, at the last look.
    seen: (Rekeys, u32),
    /// Each cooperative's latest, until a final block has it.
    rekeys: Vec<Rekey>,
    /// True orders that were the next of their kind when they came. A resident has at most one of each kind.
    orders: Vec<Order>,
}

fn rank(amendment: &Signed<Amendment>) -> (u32, u32) {
    (amendment.motion.number, amendment.motion.round)
}

impl Steps {
    pub fn new(known: LiveNetwork) -> Self {
        Self {
            seating: Seating::default(),
            known,
            amendment: None,
            source: None,
            fence: None,
            seen: Default::default(),
            rekeys: Vec::new(),
            orders: Vec::new(),
        }
    }

    /// Shares the rekeys of the final state, and queues those that it lacks. Returns the ones that it has queued.
    pub fn follow_rekeys(&mut self, settled: Branch<'_>) -> Vec<Rekey> {
        let executed = settled.next_network();
        if (self.seen.0.count(), self.seen.1)
            == (self.known.rekeys().count(), executed.rekeys().count())
        {
            return Vec::new();
        }
        self.known.adopt_rekeys(executed);
        let known = self.known.latest();
        let is_open = |it: &Rekey| {
            known.rekey_of(it.cooperative) == Some(it)
                && executed.rekey_of(it.cooperative) != Some(it)
        };
        let new =
            Vec::from_iter(known.rekeys().beyond(&self.seen.0).filter(|it| is_open(it)).cloned());
        self.rekeys.retain(is_open);
        self.rekeys.extend_from_slice(&new);
        self.seen = (known.rekeys().clone(), executed.rekeys().count());
        new
    }

    /// Keeps a submitted step if it is new and true, and returns whether it did.
    pub fn take(&mut self, step: &Step, settled: Branch<'_>, rng: &mut impl CryptoRng) -> bool {
        let is_held = match step {
            Step::Rekey(_) => return false,
            Step::Order(order) => {
                self.orders.retain(|it| settled.wants_order(it));
                let place = |it: &Order| (it.cooperative, discriminant(&it.instruction));
                !settled.wants_order(order)
                    || self.orders.iter().any(|it| place(it) == place(order))
            }
            Step::Fence(signed) => {
                self.fence.as_ref().is_some_and(|it| it.motion.covers(&signed.motion))
            }
            Step::Amendment { signed, .. } => {
                Some(rank(signed)) <= self.amendment.as_deref().map(rank)
            }
        };
        if is_held || step.check(&self.known, rng).is_err() {
            return false;
        }
        match step {
            Step::Fence(signed) => self.fence = Some(signed.clone()),
            Step::Amendment { signed, .. } => {
                self.source = self.known.source_of(&signed.motion);
                self.amendment = Some(signed.clone());
            }
            Step::Order(order) => self.orders.push(Order::clone(order)),
            Step::Rekey(_) => {}
        }
        true
    }

    /// The step for a child of `parent` that has this date.
    pub fn next(&self, parent: Branch<'_>, date_ms: u64) -> Option<Step> {
        let rekey = || self.rekeys.iter().find(|it| it.check_turn(parent.next_network()).is_ok());
        let order = || self.orders.iter().find(|it| parent.wants_order(it));
        self.next_motion(parent, date_ms)
            .or_else(|| Some(Step::Order(order()?.clone().into())))
            .or_else(|| Some(Step::Rekey(rekey()?.clone().into())))
    }

    fn next_motion(&self, parent: Branch<'_>, date_ms: u64) -> Option<Step> {
        let (network, fence) = (parent.next_network(), parent.fence());
        if let Ok(next) = self.known.at(network.epoch() + 1) {
            let signed =
                next.amendment().filter(|it| it.motion.check_turn(network).is_ok())?.clone();
            let mut executed_by = None;
            let fence = fence.filter(|_| signed.motion.is_barred_by(fence));
            if fence.is_some() || signed.motion.moved().next().is_some() {
                let enactment = self.known.enactment(next.epoch())?;
                let is_heeded = fence.is_none_or(|it| it.yields_to(&enactment));
                executed_by = Some(is_heeded.then_some(enactment)?.into());
            }
            return Some(Step::Amendment { signed, executed_by });
        }
        let is_news = |it: &&Signed<Fence>| {
            it.motion.check_turn(network).is_ok()
                && fence.is_none_or(|fence| !fence.covers(&it.motion))
                && !parent.defers(&it.motion)
        };
        if let Some(signed) = self.fence.as_ref().filter(is_news) {
            return Some(Step::Fence(signed.clone()));
        }
        let signed = self.amendment.as_ref()?;
        let is_wanted =
            |source| source == parent.header().shard && parent.wants_move(&signed.motion, date_ms);
        (signed.motion.check_turn(network).is_ok() && !signed.motion.is_barred_by(fence))
            .then(|| Step::Amendment { signed: signed.clone(), executed_by: None })
            .filter(|step| !self.must_wait(step) && self.source.is_none_or(is_wanted))
    }

    /// Whether this shard would be the first to execute it, and it changes a seat [too soon](super::seating). It then gets no vote.
    pub fn must_wait(&self, step: &Step) -> bool {
        let Step::Amendment { signed, executed_by: None } = step else { return false };
        self.known.epoch() < signed.motion.number
            && !self.seating.allows(&self.known, &signed.motion)
    }

    /// Whether a child of `parent` would have a step, go on with a pause, or be the first block of an epoch.
    pub fn has_work(&self, parent: Branch<'_>, date_ms: u64) -> bool {
        parent.next_network().epoch() > parent.header().epoch()
            || parent.is_pause_due()
            || self.next(parent, date_ms).is_some()
    }
}
