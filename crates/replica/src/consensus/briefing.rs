//! What each follower is sent of a leader's plan.
//!
//! All get the same inputs, which are encoded once. Of each slice's proof a follower gets only its own
//! [excerpt](tallyport_protocol::Excerpt). The leader cannot tell whether the tags in that are true, and liars of the source can spoil them.
//!
//! A follower whose tags fail asks for the whole proofs, and for an hour it is then sent them unasked. However many
//! liars there are, they can therefore cost each follower one round trip to each leader in an hour, and one more for each restart.

use std::{mem, time::Duration};

use tallyport_protocol::{Evidence, Header, REPLICAS};

use super::{Consensus, Context};
use crate::{
    Plan,
    messages::{EncodedPlan, PeerMessage, Post},
};

/// For how long a follower whose MACs have failed is sent whole proofs without asking.
const WHOLE_FOR: Duration = Duration::from_secs(3_600);

#[derive(Default)]
pub(super) struct Briefing {
    latest: Option<Brief>,
    /// Until when each follower gets whole proofs.
    whole_until: [Duration; REPLICAS],
}

/// A plan of ours.
struct Brief {
    view: u64,
    encoded: EncodedPlan,
    proofs: Vec<Evidence>,
    /// What came of it, once that has been proposed.
    header: Option<Header>,
    /// Who has had excerpts, and not the whole proofs since.
    may_ask: [bool; REPLICAS],
}

impl Briefing {
    /// Keeps a plan in place of the last.
    pub fn keep_plan(&mut self, plan: &Plan) {
        let (encoded, proofs) = (EncodedPlan::new(plan), plan.proofs.clone());
        let (header, may_ask) = Default::default();
        self.latest = Some(Brief { view: plan.view, encoded, proofs, header, may_ask });
    }

    /// Keeps the header that came of that plan.
    pub fn keep_header(&mut self, header: &Header) {
        self.latest.iter_mut().for_each(|brief| brief.header = Some(header.clone()));
    }

    /// Sends the plan to these replicas, ourselves excepted.
    pub fn send_plan(&mut self, cx: &Context<'_>, peers: impl Iterator<Item = u8>) {
        let Some(Brief { encoded, proofs, may_ask, .. }) = &mut self.latest else { return };
        let now = cx.host.clock.elapsed();
        for peer in peers.filter(|&peer| peer != cx.host.me.index) {
            let frame = if now < self.whole_until[usize::from(peer)] {
                encoded.with(proofs)
            } else {
                may_ask[usize::from(peer)] = true;
                encoded.with(&Vec::from_iter(proofs.iter().map(|it| it.for_replica(peer))))
            };
            cx.post.encoded_to_peer(peer, frame);
        }
    }

    /// Sends the plan and its header, if they have been proposed in `view`. Returns whether they have.
    pub fn send_proposal(
        &mut self,
        cx: &Context<'_>,
        view: u64,
        peers: impl Iterator<Item = u8> + Clone,
    ) -> bool {
        let header = self.latest.as_ref().and_then(|brief| brief.header.clone());
        let Some(header) = header.filter(|header| header.view == view) else { return false };
        self.send_plan(cx, peers.clone());
        cx.post.to_peers(peers, &PeerMessage::Proposal(Box::new(header)));
        true
    }
}

impl Consensus {
    pub fn on_want_slice_proofs(&mut self, post: &Post, peer: u8, view: u64, now: Duration) {
        let Briefing { latest, whole_until } = &mut self.briefing;
        whole_until[usize::from(peer)] = now + WHOLE_FOR;
        if let Some(brief) = latest.as_mut().filter(|brief| brief.view == view)
            && mem::take(&mut brief.may_ask[usize::from(peer)])
        {
            let proofs = brief.proofs.iter().filter_map(Evidence::whole).cloned().collect();
            post.to_peers([peer], &PeerMessage::SliceProofs(view, proofs));
        }
    }
}
