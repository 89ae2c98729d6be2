//! The lies of a leader whose plans and headers do not come in matching pairs.
//!
//! A peer executes a plan before it has the header. These try to have that work taken for another
//! block's, or to leave the peer waiting.

use std::sync::Arc;

use rand::{RngExt, seq::SliceRandom};
use tallyport_protocol::{Block, Digest, Header, REPLICAS, ReplicaId};
use tallyport_replica::{Plan, messages::PeerMessage};

use super::{Liar, Lie, leader::HOUR_MS};

/// A replica leads again after this many views.
const ROTATION: u64 = REPLICAS as u64;

#[derive(Default)]
pub(super) struct Memory {
    /// The parent of the last proposal heard. Peers are likely to have it at hand.
    pub grandparent: Digest,
}

impl Liar {
    /// Sends what it likes in place of a true plan and its header. Returns the block that the peer
    /// was shown instead, if there is one.
    pub(super) fn mispair(
        &mut self,
        lie: Lie,
        to: ReplicaId,
        plan: Plan,
        header: Header,
    ) -> Option<Block> {
        let mut forgery = None;
        let (plans, header) = match lie {
            Lie::PlanAlone => (vec![plan], None),
            Lie::TwoPlans => (self.with_twin(plan), Some(header)),
            Lie::StrayPlan => {
                let (time_ms, parent) = self.stray(&header, 1);
                (vec![Plan { time_ms, parent, ..plan }], Some(header))
            }
            Lie::StrayHeader => {
                let (time_ms, parent) = self.stray(&header, HOUR_MS);
                let header = Header { time_ms, parent, ..header };
                forgery = Some(Block { header: header.clone(), inputs: plan.inputs.clone() });
                (vec![plan], Some(header))
            }
            _ => {
                self.send_far_plans(to, &plan, &header);
                (vec![plan], Some(header))
            }
        };
        plans.into_iter().for_each(|plan| self.send(to, &PeerMessage::Plan(Arc::new(plan))));
        header.into_iter().for_each(|header| self.send(to, &PeerMessage::Proposal(header.into())));
        forgery
    }

    /// A plan and another that is as valid, in either order.
    fn with_twin(&mut self, plan: Plan) -> Vec<Plan> {
        let mut plans = vec![plan.clone(), plan];
        plans[0].inputs.nonces.push(self.rng.random());
        plans.shuffle(&mut self.rng);
        plans
    }

    /// A header's time and parent, one of them changed. All peers get the same in one view.
    fn stray(&self, header: &Header, later_ms: u64) -> (u64, Digest) {
        let grandparent = self.planner.grandparent;
        if header.parent.0[0].is_multiple_of(2) || grandparent == header.parent {
            (header.time_ms + later_ms, header.parent)
        } else {
            (header.time_ms, grandparent)
        }
    }

    /// For the next leader's view, its own next and last, and a distant one with its header.
    fn send_far_plans(&mut self, to: ReplicaId, plan: &Plan, header: &Header) {
        let last = u64::MAX - (u64::MAX - plan.view) % ROTATION;
        let distant = plan.view + ROTATION * self.rng.random_range(1 << 20..1 << 60);
        for view in [plan.view + 1, plan.view + ROTATION, last, distant] {
            self.send(to, &PeerMessage::Plan(Arc::new(Plan { view, ..plan.clone() })));
        }
        self.send(to, &PeerMessage::Proposal(Box::new(Header { view: distant, ..header.clone() })));
    }
}
