//! Speculative execution: executing a leader's block while the leader does.
//!
//! A leader sends its [`Plan`] before it executes it, and the header afterwards. The two make a
//! proposal, which is judged like any other. But if the plan's parent is at hand the work is done at
//! once, and when the header comes it only has to be the same.
//!
//! The leader has not checked the plan's signatures either. If one is false it sends another plan.

use std::{sync::Arc, time::Duration};

use tallyport_ledger::Draft;
use tallyport_protocol::{Block, Digest, FAULTS, Header, REPLICAS, leaders};

use super::{Chain, pending};
use crate::Plan;

/// How many views beyond the present one a block is built or executed. The f views between may be skipped.
pub(crate) const LOOKAHEAD: u64 = FAULTS as u64 + 1;

#[derive(Default)]
pub(super) struct Speculations {
    /// Each peer's last plan, until its header comes.
    waiting: [Option<Speculation>; REPLICAS],
    /// Each leader's latest view for which a plan has been executed, and how many were. A correct one
    /// seldom sends more than two.
    tried: [(u64, u8); REPLICAS],
}

struct Speculation {
    plan: Plan,
    frame_bytes: usize,
    memory_bytes: usize,
    /// What came of it, if it could be executed and is valid.
    done: Option<Speculated>,
}

pub(crate) struct Speculated {
    pub(super) draft: Draft,
    pub digest: Digest,
    /// The weight of its requests and deliveries.
    pub weight: u32,
}

impl Speculated {
    pub fn new(draft: Draft, weight: u32) -> Self {
        Self { digest: draft.header().digest(), draft, weight }
    }
}

impl Speculations {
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

impl Chain {
    /// A valid plan for this view that waits for its header.
    pub fn speculated(&self, view: u64) -> Option<&Speculated> {
        self.speculations.done().find(|done| done.draft.header().view == view)
    }

    /// Whether a plan for `view` is to be executed at once. If so, it counts as tried.
    pub fn may_speculate(&mut self, view: u64, present_view: u64) -> bool {
        let leader = leaders::leader(self.tip().shard, view);
        let tried @ &mut (latest, count) = &mut self.speculations.tried[usize::from(leader)];
        let is_now = (latest, count) < (view, 2) && view <= present_view + LOOKAHEAD;
        if is_now {
            *tried = (view, if latest == view { count + 1 } else { 1 });
        }
        is_now
    }

    /// Keeps a leader's plan until its header comes, with what [came of it](Self::speculate).
    pub fn add_plan(&mut self, peer: u8, plan: Plan, frame_bytes: usize, done: Option<Speculated>) {
        let memory_bytes = pending::footprint(&plan.inputs, &plan.proofs, frame_bytes);
        self.speculations.keep(peer, Speculation { plan, frame_bytes, memory_bytes, done });
    }

    /// Makes a proposal of a peer's plan and its header. Returns its digest, if it is kept.
    pub fn add_header(
        &mut self,
        peer: u8,
        header: Header,
        present_view: u64,
        now: Duration,
    ) -> Option<Digest> {
        let waiting = &mut self.speculations.waiting[usize::from(peer)];
        let speculation = waiting.take_if(|speculation| speculation.plan.view == header.view)?;
        let Speculation { plan: Plan { inputs, proofs, .. }, frame_bytes, done, .. } = speculation;
        let block = Arc::new(Block { header, inputs });
        self.add_proposal(block, proofs, done, frame_bytes, present_view, now)
    }
}
