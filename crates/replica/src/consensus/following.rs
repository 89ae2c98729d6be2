//! Following a view: the leader's plan is executed as it comes, and its header makes that a proposal.

use std::sync::Arc;

use tallyport_protocol::{Evidence, Header, SliceProof, leaders};

use super::{Consensus, Context, Engine};
use crate::{
    Plan,
    chain::{LOOKAHEAD, Speculated, work::work_of},
    host::timeline::Step,
    messages::PeerMessage,
};

impl Consensus {
    pub fn on_plan(&self, cx: &mut Context<'_>, peer: u8, plan: Arc<Plan>, frame_bytes: usize) {
        if peer != leaders::leader(cx.host.me.shard, plan.view) {
            return;
        }
        Step::Heard.note(plan.view);
        let (clock, mut done) = (&cx.host.clock, None);
        if !cx.pacemaker.bars(plan.view) && cx.chain.may_speculate(plan.view, self.view) {
            let (overhear, began) =
                (|slices: &[_], proofs: &[_]| cx.relay.overhear(slices, proofs), clock.elapsed());
            if let Some(draft) = cx.chain.speculate(&plan, &cx.host.tag_keys, cx.rng, overhear) {
                let weight = work_of(&plan.inputs);
                clock.worked(weight, 0);
                cx.pacemaker.executed(weight, clock.elapsed() - began);
                done = Some(Speculated::new(draft, weight));
            }
        }
        cx.chain.add_plan(peer, Arc::unwrap_or_clone(plan), frame_bytes, done);
    }

    pub fn on_slice_proofs(
        &self,
        cx: &mut Context<'_>,
        peer: u8,
        view: u64,
        proofs: Vec<Arc<SliceProof>>,
        frame_bytes: usize,
    ) {
        if peer == leaders::leader(cx.host.me.shard, view)
            && proofs.len() < cx.host.network.shards().len()
        {
            let proofs = proofs.into_iter().map(Evidence::Whole).collect();
            cx.chain.add_proofs(view, proofs, frame_bytes, self.view);
        }
    }

    pub fn on_proposal(&self, cx: &mut Context<'_>, peer: u8, header: Header) {
        let (view, parent) = (header.view, header.parent);
        cx.pacemaker.heard_proposal(peer);
        let added = cx.chain.add_header(peer, header, self.view, cx.host.clock.elapsed());
        let Some(digest) = added else { return };
        // A correct leader has then seen more become final than we have, and liars can keep that from us.
        if !cx.is_far_behind
            && cx.chain.candidate(&digest).is_some_and(|block| cx.chain.awaits_finality(block))
        {
            cx.post.to_peers([peer], &PeerMessage::WantChain(cx.chain.tip().height));
        }
        // What is left to do starts now, while the leader's vote is on its way to its disk.
        // An early block whose parent has failed stays out of the log, or the second could not replace it.
        if view <= self.view + LOOKAHEAD
            && !cx.pacemaker.bars(view)
            && cx.validate(digest) == Some(true)
            && view == self.view
            && cx.chain.has_logged_parent(&digest)
            && self.engine.as_ref().and_then(Engine::best_parent) == Some(parent)
        {
            cx.chain.log_proposal(digest, cx.storage.log());
        }
    }
}
