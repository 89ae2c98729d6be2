//! Executing a leader's block while the leader does.
//!
//! A leader sends its [`Plan`] before it executes it, and the header afterwards. The two make a
//! proposal, which is judged like any other. But if the plan's parent is at hand the work is done at
//! once, and when the header comes it only has to be the same.

use std::{sync::Arc, time::Duration};

use tallyport_ledger::Draft;
use tallyport_protocol::{Block, Header, REPLICAS, leaders};

use crate::{Plan, node::Node, unvouched};

#[derive(Default)]
pub(crate) struct Rehearsals {
    /// Each peer's last plan, until its header comes.
    waiting: [Option<Rehearsal>; REPLICAS],
    /// The latest view for which a plan has been executed. No view gets a second.
    view: u64,
}

struct Rehearsal {
    plan: Plan,
    frame_bytes: usize,
    memory_bytes: usize,
    /// When we had done what we could with it.
    ready: Duration,
    /// What came of it, if it could be executed and is valid.
    draft: Option<Draft>,
}

impl Rehearsals {
    /// Since when we have held a valid plan for this view, and waited for its header.
    pub fn ready_since(&self, view: u64) -> Option<Duration> {
        let mut valid = self.waiting.iter().flatten().filter(|held| held.draft.is_some());
        valid.find(|held| held.plan.view == view).map(|held| held.ready)
    }

    /// All the plans share one room, and when it is full the largest goes.
    fn keep(&mut self, peer: u8, rehearsal: Rehearsal) {
        self.waiting[usize::from(peer)] = Some(rehearsal);
        let bytes = |place: &Option<Rehearsal>| place.as_ref().map_or(0, |held| held.memory_bytes);
        while self.waiting.iter().map(bytes).sum::<usize>() > unvouched::BYTES {
            self.waiting.iter_mut().max_by_key(|place| bytes(place)).and_then(Option::take);
        }
    }
}

impl Node {
    pub(crate) fn on_plan(&mut self, peer: u8, plan: Arc<Plan>, frame_bytes: usize) {
        if peer != leaders::leader(self.me.shard, plan.view) {
            return;
        }
        let is_now = self.rehearsals.view < plan.view && plan.view <= self.consensus.view + 1;
        let mut draft = None;
        if is_now && !self.is_future(plan.time_ms) {
            self.rehearsals.view = plan.view;
            let overhear = |proofs: &[_]| self.courier.overhear(proofs);
            draft = self.chain.rehearse(&plan, &self.tag_keys, &mut self.rng, overhear);
        }
        let plan = Arc::unwrap_or_clone(plan);
        let memory_bytes = unvouched::footprint(&plan.inputs, &plan.proofs, frame_bytes);
        let ready = self.clock.elapsed();
        self.rehearsals.keep(peer, Rehearsal { plan, frame_bytes, memory_bytes, ready, draft });
    }

    pub(crate) fn on_proposal(&mut self, peer: u8, header: Header) {
        let (view, waiting) = (header.view, &mut self.rehearsals.waiting[usize::from(peer)]);
        let Some(rehearsal) = waiting.take_if(|rehearsal| rehearsal.plan.view == view) else {
            return;
        };
        let Rehearsal { plan: Plan { inputs, proofs, .. }, frame_bytes, draft, .. } = rehearsal;
        let (block, now) = (Arc::new(Block { header, inputs }), self.clock.elapsed());
        // What is left to do starts now, while the leader's vote is on its way to its disk.
        if let Some(digest) = self.chain.add_proposal(block, proofs, draft, frame_bytes, now)
            && view <= self.consensus.view + 1
            && self.examine(digest) == Some(true)
            && view == self.consensus.view
        {
            _ = self.chain.realize(digest, Some(&self.log));
        }
    }
}
