//! Speculative execution: executing a leader's block while the leader does.
//!
//! A leader sends its [`Plan`] before it executes it, and the header afterwards. The two make a
//! proposal, which is judged like any other. But if the plan's parent is at hand the work is done at
//! once, and when the header comes it only has to be the same.
//!
//! The leader has not checked the plan's signatures either. If one is false it sends another plan.

use std::{sync::Arc, time::Duration};

use tallyport_ledger::Draft;
use tallyport_protocol::{Block, Digest, Header, REPLICAS, leaders};

use crate::{Plan, chain::pending, node::Node};

#[derive(Default)]
pub(crate) struct Speculations {
    /// Each peer's last plan, until its header comes.
    waiting: [Option<Speculation>; REPLICAS],
    /// The latest view for which a plan has been executed, and how many were. A correct leader
    /// sends two at most.
    tried: (u64, u8),
}

struct Speculation {
    plan: Plan,
    frame_bytes: usize,
    memory_bytes: usize,
    /// What came of it, if it could be executed and is valid.
    done: Option<Speculated>,
}

pub(crate) struct Speculated {
    draft: Draft,
    pub digest: Digest,
    /// The weight of its requests and deliveries.
    pub weight: u32,
    /// When it had been executed.
    pub ready: Duration,
}

impl Speculations {
    /// A valid plan for this view that waits for its header.
    pub fn valid(&self, view: u64) -> Option<&Speculated> {
        self.done().find(|done| done.draft.header().view == view)
    }

    /// The draft of this block, if it is such a plan's.
    pub fn draft(&self, digest: Digest) -> Option<&Draft> {
        self.done().find(|done| done.digest == digest).map(|done| &done.draft)
    }

    fn done(&self) -> impl Iterator<Item = &Speculated> {
        self.waiting.iter().flatten().filter_map(|held| held.done.as_ref())
    }

    /// All the plans share one room, and when it is full the largest goes.
    fn keep(&mut self, peer: u8, speculation: Speculation) {
        self.waiting[usize::from(peer)] = Some(speculation);
        let bytes =
            |place: &Option<Speculation>| place.as_ref().map_or(0, |held| held.memory_bytes);
        while self.waiting.iter().map(bytes).sum::<usize>() > pending::BYTES {
            self.waiting.iter_mut().max_by_key(|place| bytes(place)).and_then(Option::take);
        }
    }
}

impl Node {
    pub(crate) fn on_plan(&mut self, peer: u8, plan: Arc<Plan>, frame_bytes: usize) {
        if peer != leaders::leader(self.me.shard, plan.view) {
            return;
        }
        let (latest, count) = self.speculations.tried;
        let is_now = (latest, count) < (plan.view, 2) && plan.view <= self.consensus.view + 1;
        let mut done = None;
        if is_now {
            self.speculations.tried = (plan.view, if latest == plan.view { count + 1 } else { 1 });
            let overhear = |proofs: &[_]| self.relayer.overhear(proofs);
            let (parent, began) = (self.speculations.draft(plan.parent), self.clock.elapsed());
            let draft =
                self.chain.speculate(&plan, parent, &self.tag_keys, &mut self.rng, overhear);
            if let Some(draft) = draft {
                self.clock.worked(plan.inputs.weight(), 0);
                let (weight, ready) = (plan.inputs.weight(), self.clock.elapsed());
                self.pace.executed(weight, self.is_full(weight), ready - began);
                done = Some(Speculated { digest: draft.header().digest(), draft, weight, ready });
            }
        }
        let plan = Arc::unwrap_or_clone(plan);
        let memory_bytes = pending::footprint(&plan.inputs, &plan.proofs, frame_bytes);
        self.speculations.keep(peer, Speculation { plan, frame_bytes, memory_bytes, done });
    }

    pub(crate) fn on_proposal(&mut self, peer: u8, header: Header) {
        let (view, waiting) = (header.view, &mut self.speculations.waiting[usize::from(peer)]);
        let Some(speculation) = waiting.take_if(|speculation| speculation.plan.view == view) else {
            return;
        };
        let Speculation { plan: Plan { inputs, proofs, .. }, frame_bytes, done, .. } = speculation;
        let draft = done.map(|done| done.draft);
        let (block, now) = (Arc::new(Block { header, inputs }), self.clock.elapsed());
        // What is left to do starts now, while the leader's vote is on its way to its disk.
        if let Some(digest) = self.chain.add_proposal(block, proofs, draft, frame_bytes, now)
            && view <= self.consensus.view + 1
            && self.validate(digest) == Some(true)
            && view == self.consensus.view
        {
            _ = self.chain.execute(digest, Some(&self.log));
        }
    }
}
